#include "chain/copy_window.h"

#include <algorithm>
#include <bit>
#include <chrono>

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
/// The shares of a link's traffic below which the window grows regardless of the delay.
constexpr double kMinShare = 0.2;
constexpr double kSoleMemberMinShare = 0.25;
constexpr Duration kFirstDrainDelay = 125ms;
constexpr Duration kDrainDuration = 25ms;
constexpr Duration kLoadPeriod = 50ms;
constexpr double kSaturatedBusyShare = 0.95;

/// The intervals between drains double, so a long copy loses almost no time to them.
bool is_drain_due(const CopyQueue& queue, TimePoint now) {
  // A shorter round trip hides no queue that matters, and a longer one would end after the drain.
  if (queue.min_round_trip < kTargetQueueingDelay || queue.min_round_trip > kDrainDuration) return false;
  const Duration age = now - queue.epoch_start_time;
  const auto multiple = static_cast<int64_t>(std::bit_floor(static_cast<uint64_t>(age / kFirstDrainDelay)));
  return multiple > 0 && age - multiple * kFirstDrainDelay < kDrainDuration && !is_bug_seeded("copy_never_drains");
}

}  // namespace

CopyWindow::CopyWindow(CopyQueue& queue, CopyQueue::Rank rank, size_t max_bytes, TimePoint epoch_start_time)
    : queue_(queue),
      position_(queue.ranks.insert(rank)),
      max_bytes_(std::max<size_t>(max_bytes, 1)),
      initial_bytes_(max_bytes / kInitialWindowDivisor + 1) {
  queue.epoch_start_time = std::max(queue.epoch_start_time, epoch_start_time);
  if (queue.ranks.size() > 1) return;
  queue.is_draining = false;
  queue.window_bytes = initial_bytes_;
  queue.min_round_trip = Duration::max();
  queue.last_round_trip.reset();
  queue.jitter = {};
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
    sample_ = Sample{sent_chunk_number_, now, queue_.link_sent_bytes, queue_.is_draining};
  }
}

void CopyWindow::record_busy_time(Duration total_busy_time, TimePoint now) {
  if (load_sample_ && now - load_sample_->time < kLoadPeriod) return;
  const std::optional<LoadSample> previous = std::exchange(load_sample_, LoadSample{now, total_busy_time});
  const bool is_saturated =
      previous && total_busy_time - previous->total_busy_time >= kSaturatedBusyShare * (now - previous->time);
  is_urgent_ = is_saturated && has_sole_member() && !is_bug_seeded("saturated_sole_member_yields");
  if (is_urgent_) record_probe("urgent_copy");
}

void CopyWindow::record_echo(uint64_t chunk_number, TimePoint now) {
  echoed_chunk_number_ = chunk_number;
  if (is_first()) queue_.is_draining = !is_urgent_ && is_drain_due(queue_, now);
  if (!sample_ || chunk_number < sample_->chunk_number) return;
  const Sample sample = *sample_;
  sample_.reset();
  double factor = record_round_trip(now - sample.send_time);
  if (sample.is_during_drain) return record_probe("copy_queue_drained");
  if (!has_min_share(sample) && !is_bug_seeded("copy_has_no_min_share"))
    factor = std::max(factor, kMinShareResizeFactor);
  if (is_urgent_) factor = kMaxResizeFactor;
  const auto window_bytes = static_cast<size_t>(factor * static_cast<double>(queue_.window_bytes));
  queue_.window_bytes = std::clamp(window_bytes, initial_bytes_, max_bytes_);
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

bool CopyWindow::has_min_share(const Sample& sample) const {
  const uint64_t chunk_bytes = (sent_chunk_number_ - sample.chunk_number) * get_chunk_bytes();
  const double other_bytes =
      static_cast<double>(queue_.link_sent_bytes - sample.link_sent_bytes) - static_cast<double>(chunk_bytes);
  const auto window_bytes = static_cast<double>(queue_.window_bytes);
  return window_bytes >= (has_sole_member() ? kSoleMemberMinShare : kMinShare) * (window_bytes + other_bytes);
}

}  // namespace chainps
