#include "chain/path_monitor.h"

#include <algorithm>
#include <utility>

#include "base/test_hooks.h"

namespace chainps {
namespace {

constexpr Duration kBacklogRetention = 1s;
constexpr std::chrono::duration<double> kLossTimeConstant = 2500ms;
/// Shorter than the time after which a slow server is evicted, so that a short episode of loss evicts nobody.
constexpr Duration kLossRetention = 1s;
/// A full buffer drops many segments at once, which shows no loss rate.
constexpr double kMinLossySampleCount = 3;

}  // namespace

void PathMonitor::record_sample(Duration ping_round_trip, const PathStatistics& statistics, TimePoint now) {
  // TCP's round trip includes delayed ACKs and ends at a proxy, so it is used only if the ping waited in the socket.
  if (statistics.unsent_bytes > 0 && !is_bug_seeded("backlog_counts_as_delay")) backlog_time_ = now;
  const bool has_backlog = backlog_time_ && now - *backlog_time_ < kBacklogRetention;
  delay_ = has_backlog ? std::min(ping_round_trip, statistics.round_trip) : ping_round_trip;

  const PathStatistics previous = std::exchange(statistics_, statistics);
  const auto lost_count = static_cast<int32_t>(statistics.lost_segment_count - previous.lost_segment_count);
  const double retained_share = std::max(0.0, 1 - (now - std::exchange(sample_time_, now)) / kLossTimeConstant);
  sent_segment_count_ =
      retained_share * sent_segment_count_ + (statistics.sent_segment_count - previous.sent_segment_count);
  lost_segment_count_ = std::max(0.0, retained_share * lost_segment_count_ + lost_count);
  lossy_sample_count_ = retained_share * lossy_sample_count_ + (lost_count > 0 ? 1 : 0);
  if (lost_count > 0) loss_time_ = now;
}

void PathMonitor::record_unanswered_ping(Duration ping_age, const PathStatistics& statistics) {
  if (!is_bug_seeded("delay_waits_for_ping")) delay_ = std::max(delay_, std::min(ping_age, statistics.round_trip));
}

uint32_t PathMonitor::get_loss_ppm(TimePoint now) const {
  const bool is_recurring = lossy_sample_count_ >= kMinLossySampleCount && now - loss_time_ < kLossRetention;
  if (!is_recurring && !is_bug_seeded("loss_burst_counts_as_rate")) return 0;
  return static_cast<uint32_t>(1e6 * lost_segment_count_ / std::max({1.0, sent_segment_count_, lost_segment_count_}));
}

}  // namespace chainps
