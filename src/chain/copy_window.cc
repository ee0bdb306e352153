#include "chain/copy_window.h"

#include <algorithm>

#include "base/units.h"

namespace chainps {
namespace {

constexpr size_t kMaxChunkBytes = 32 * kKiB;
constexpr size_t kInitialWindowDivisor = 32;
constexpr Duration kMaxQueueingDelay = 10ms;

}  // namespace

CopyWindow::CopyWindow(CopyQueue& queue, CopyQueue::Rank rank, size_t max_bytes)
    : queue_(queue),
      position_(queue.ranks.insert(rank)),
      max_bytes_(std::max<size_t>(max_bytes, 1)),
      initial_bytes_(max_bytes / kInitialWindowDivisor + 1) {
  if (queue.ranks.size() > 1) return;
  queue.window_bytes = initial_bytes_;
  queue.min_round_trip = Duration::max();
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
  if (!sample_ && is_first() && is_full()) sample_ = Sample{sent_chunk_number_, now};
}

void CopyWindow::record_echo(uint64_t chunk_number, TimePoint now) {
  echoed_chunk_number_ = chunk_number;
  if (!sample_ || chunk_number < sample_->chunk_number) return;
  const Duration round_trip = now - sample_->send_time;
  sample_.reset();
  queue_.min_round_trip = std::min(queue_.min_round_trip, round_trip);
  if (round_trip - queue_.min_round_trip < kMaxQueueingDelay) {
    queue_.window_bytes = std::min(2 * queue_.window_bytes, max_bytes_);
  }
}

}  // namespace chainps
