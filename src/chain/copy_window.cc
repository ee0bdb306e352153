#include "chain/copy_window.h"

#include <algorithm>
#include <bit>
#include <chrono>
#include <cmath>

#include "base/test_hooks.h"
#include "base/units.h"

namespace chainps {
namespace {

constexpr size_t kMaxChunkBytes = 32 * kKiB;
constexpr size_t kInitialWindowDivisor = 32;
constexpr Duration kTargetQueueingDelay = 1ms;
/// A delay above this at the smallest window is not caused by copies, but by a longer path or a slower machine.
constexpr Duration kPathChangeDelay = 25ms;
constexpr double kMinResizeFactor = 0.75;
constexpr double kMaxResizeFactor = 2;
constexpr double kMinShareResizeFactor = 1.125;
/// The share of a link's traffic below which the window grows regardless of the delay.
constexpr double kMinShare = 0.2;
/// The same for all that the source of a repair sends.
constexpr double kMinInterfaceShare = 0.2;
/// That share is enforced only after a period below this fraction of it. Where training leaves about as much as the
/// share, enforcing it would gain little and build a queue.
constexpr double kStarvationFraction = 0.5;
/// The backlog of a failover also fills the interface, and drains within this period.
constexpr Duration kStarvationPeriod = 2s;
/// On a full interface the round trip includes a call of every worker, so that share needs a window above the maximum.
constexpr size_t kInterfaceShareWindowFactor = 8;
constexpr Duration kFirstDrainDelay = 125ms;
constexpr Duration kDrainDuration = 25ms;
constexpr Duration kLongDrainPeriod = 500ms;
/// The share of a link's traffic above which its queue is the copy's own.
constexpr double kDominantShare = 0.75;
constexpr Duration kLoadPeriod = 50ms;
constexpr double kSaturatedBusyShare = 0.95;

}  // namespace

CopyWindow::CopyWindow(CopyQueue& queue, CopyQueue::Rank rank, size_t max_bytes, TimePoint epoch_start_time,
                       CopySource source)
    : queue_(queue),
      position_(queue.ranks.insert(rank)),
      max_bytes_(std::max<size_t>(max_bytes, 1)),
      initial_bytes_(max_bytes / kInitialWindowDivisor + 1),
      source_(source) {
  queue.epoch_start_time = std::max(queue.epoch_start_time, epoch_start_time);
  if (queue.ranks.size() > 1) return;
  queue.is_draining = false;
  queue.window_bytes = initial_bytes_;
  queue.min_round_trip = Duration::max();
  queue.last_round_trip.reset();
  queue.jitter = {};
  queue.deficit_bytes = 0;
  queue.share_period_start = epoch_start_time;
  queue.is_starved = false;
}

size_t CopyWindow::get_window_bytes() const {
  return is_first() && !queue_.is_draining ? queue_.window_bytes : initial_bytes_ / queue_.ranks.size() + 1;
}

size_t CopyWindow::get_chunk_bytes() const { return std::min(get_window_bytes(), kMaxChunkBytes); }

bool CopyWindow::is_full() const {
  return sent_chunk_number_ - echoed_chunk_number_ >= get_window_bytes() / get_chunk_bytes();
}

void CopyWindow::record_chunk(TimePoint now) {
  ++sent_chunk_number_;
  if (!sample_ && is_first() && is_full()) {
    sample_ = Sample{sent_chunk_number_, now, queue_.link_sent_bytes, source_sent_bytes_, queue_.is_draining};
  }
}

void CopyWindow::record_source_load(const SourceLoad& load, TimePoint now) {
  source_sent_bytes_ = load.sent_bytes;
  if (load_sample_ && now - load_sample_->time < kLoadPeriod) return;
  const std::optional<LoadSample> previous = std::exchange(load_sample_, LoadSample{now, load.busy_time});
  const bool is_saturated =
      previous && load.busy_time - previous->total_busy_time >= kSaturatedBusyShare * (now - previous->time);
  is_urgent_ = is_saturated && source_.is_sole_member && !is_bug_seeded("saturated_sole_member_yields");
  if (is_urgent_) record_probe("urgent_copy");
}

bool CopyWindow::is_drain_due(TimePoint now) const {
  // A shorter round trip hides no queue that matters.
  if (queue_.min_round_trip < kTargetQueueingDelay || is_bug_seeded("copy_never_drains")) return false;
  const Duration age = now - queue_.epoch_start_time;
  // A standing queue in the interface can starve the server's other connections, which stalls all workers.
  if (queue_.min_round_trip > kDrainDuration) {
    return fills_socket_ && age % kLongDrainPeriod < 2 * std::min(queue_.min_round_trip, kLongDrainPeriod / 4) &&
           !is_bug_seeded("copy_takes_its_queue_for_the_path");
  }
  // The intervals between these drains double, so a long copy loses almost no time to them.
  const auto multiple = static_cast<int64_t>(std::bit_floor(static_cast<uint64_t>(age / kFirstDrainDelay)));
  return multiple > 0 && age - multiple * kFirstDrainDelay < kDrainDuration;
}

void CopyWindow::record_echo(uint64_t chunk_number, TimePoint now) {
  echoed_chunk_number_ = chunk_number;
  if (is_first()) queue_.is_draining = !is_urgent_ && is_drain_due(now);
  if (!sample_ || chunk_number < sample_->chunk_number) return;
  const Sample sample = *sample_;
  sample_.reset();
  double factor = record_round_trip(now - sample.send_time);
  if (sample.is_during_drain) return record_probe("copy_queue_drained");
  const double link_share = compute_link_share(sample);
  // A round trip that has always been long is no reason to grow while the link's frames wait in the socket.
  const bool hides_backlog = queue_.min_round_trip > kDrainDuration && queue_.unsent_bytes > queue_.window_bytes / 4;
  fills_socket_ = hides_backlog && link_share > kDominantShare;
  if (hides_backlog && !fills_socket_ && !is_bug_seeded("copy_takes_backlog_for_the_path")) factor = kMinResizeFactor;
  if (link_share < kMinShare && !is_bug_seeded("copy_has_no_min_share"))
    factor = std::max(factor, kMinShareResizeFactor);
  if (is_urgent_) factor = kMaxResizeFactor;
  const auto window_bytes = static_cast<size_t>(factor * static_cast<double>(queue_.window_bytes));
  queue_.window_bytes =
      std::max(std::clamp(window_bytes, initial_bytes_, max_bytes_), record_interface_share(sample, now));
}

size_t CopyWindow::record_interface_share(const Sample& sample, TimePoint now) {
  if (source_.sharing_link_count == 0 || sample.source_sent_bytes == 0 ||
      is_bug_seeded("sole_member_has_no_interface_share"))
    return 0;
  const auto sent_bytes = static_cast<double>(source_sent_bytes_ - sample.source_sent_bytes);
  const double share_bytes = kMinInterfaceShare * sent_bytes / static_cast<double>(source_.sharing_link_count);
  const auto window_bytes = static_cast<double>(queue_.window_bytes);
  queue_.deficit_bytes += (queue_.is_starved ? 1 : kStarvationFraction) * share_bytes - window_bytes;
  if (!queue_.is_starved && now - queue_.share_period_start >= kStarvationPeriod) {
    queue_.is_starved = std::exchange(queue_.deficit_bytes, 0) > 0;
    queue_.share_period_start = now;
  }
  if (!queue_.is_starved || queue_.deficit_bytes <= 0) return 0;
  // The geometric mean halves the step, because one sample is noisy.
  const double next_bytes = std::min(std::sqrt(share_bytes * window_bytes), kMaxResizeFactor * window_bytes);
  return std::min(static_cast<size_t>(next_bytes), kInterfaceShareWindowFactor * max_bytes_);
}

double CopyWindow::record_round_trip(Duration round_trip) {
  const Duration previous = std::exchange(queue_.last_round_trip, round_trip).value_or(round_trip);
  queue_.min_round_trip = std::min(queue_.min_round_trip, round_trip);
  if (queue_.window_bytes == initial_bytes_ && round_trip - queue_.min_round_trip > kPathChangeDelay) {
    queue_.min_round_trip = std::min(round_trip, previous);
  }
  const Duration target = std::max(kTargetQueueingDelay, queue_.jitter * 3 / 2);
  // One pause or retransmission must not raise the target by much.
  queue_.jitter += (std::min(std::chrono::abs(round_trip - previous), 2 * target) - queue_.jitter) / 8;

  const Duration delay = round_trip - queue_.min_round_trip;
  const std::chrono::duration<double> mean = (target + delay) / 2;  // Halves the step, because one sample is noisy.
  return std::clamp(target / mean, kMinResizeFactor, kMaxResizeFactor);
}

double CopyWindow::compute_link_share(const Sample& sample) const {
  const uint64_t chunk_bytes = (sent_chunk_number_ - sample.chunk_number) * get_chunk_bytes();
  const double other_bytes =
      static_cast<double>(queue_.link_sent_bytes - sample.link_sent_bytes) - static_cast<double>(chunk_bytes);
  const auto window_bytes = static_cast<double>(queue_.window_bytes);
  return window_bytes / (window_bytes + std::max(other_bytes, 0.0));
}

}  // namespace chainps
