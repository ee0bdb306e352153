#include "chain/copy_window.h"

#include <algorithm>
#include <chrono>

#include "base/units.h"

namespace chainps {
namespace {

constexpr size_t kMaxChunkBytes = 32 * kKiB;
constexpr size_t kInitialWindowDivisor = 32;
constexpr Duration kTargetQueueingDelay = 2ms;
/// A delay above this at the smallest window is not caused by copies, but by a longer path or a slower machine.
constexpr Duration kPathChangeDelay = 25ms;
constexpr double kMinResizeFactor = 0.75;
constexpr double kMaxResizeFactor = 2;
constexpr double kMinShareResizeFactor = 1.125;
/// The shares of a link's traffic below which the window grows regardless of the delay.
constexpr double kMinShare = 0.2;
constexpr double kSoleMemberMinShare = 0.25;

}  // namespace

CopyWindow::CopyWindow(CopyQueue& queue, CopyQueue::Rank rank, size_t max_bytes)
    : queue_(queue),
      position_(queue.ranks.insert(rank)),
      max_bytes_(std::max<size_t>(max_bytes, 1)),
      initial_bytes_(max_bytes / kInitialWindowDivisor + 1) {
  if (queue.ranks.size() > 1) return;
  queue.window_bytes = initial_bytes_;
  queue.min_round_trip = Duration::max();
  queue.last_round_trip.reset();
  queue.jitter = {};
}

size_t CopyWindow::get_window_bytes() const {
  return is_first() ? queue_.window_bytes : initial_bytes_ / queue_.ranks.size() + 1;
}

size_t CopyWindow::get_chunk_bytes() const { return std::min(get_window_bytes(), kMaxChunkBytes); }

bool CopyWindow::is_full() const {
  return sent_chunk_number_ - echoed_chunk_number_ >= get_window_bytes() / get_chunk_bytes();
}

void CopyWindow::record_chunk(TimePoint now) {
  ++sent_chunk_number_;
  if (!sample_ && is_first() && is_full()) sample_ = Sample{sent_chunk_number_, now, queue_.link_sent_bytes};
}

void CopyWindow::record_echo(uint64_t chunk_number, TimePoint now) {
  echoed_chunk_number_ = chunk_number;
  if (!sample_ || chunk_number < sample_->chunk_number) return;
  double factor = record_round_trip(now - sample_->send_time);
  if (!has_min_share(*sample_)) factor = std::max(factor, kMinShareResizeFactor);
  sample_.reset();
  const auto window_bytes = static_cast<size_t>(factor * static_cast<double>(queue_.window_bytes));
  queue_.window_bytes = std::clamp(window_bytes, initial_bytes_, max_bytes_);
}

double CopyWindow::record_round_trip(Duration round_trip) {
  const Duration previous = std::exchange(queue_.last_round_trip, round_trip).value_or(round_trip);
  queue_.min_round_trip = std::min(queue_.min_round_trip, round_trip);
  if (queue_.window_bytes == initial_bytes_ && round_trip - queue_.min_round_trip > kPathChangeDelay) {
    queue_.min_round_trip = std::min(round_trip, previous);
  }
  const Duration target = std::max(kTargetQueueingDelay, 2 * queue_.jitter);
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
  const size_t member_count = position_->first;
  return window_bytes >= (member_count > 1 ? kMinShare : kSoleMemberMinShare) * (window_bytes + other_bytes);
}

}  // namespace chainps
