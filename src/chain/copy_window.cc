#include "chain/copy_window.h"

#include <algorithm>

#include "base/units.h"

namespace chainps {
namespace {

constexpr size_t kMaxChunkBytes = 32 * kKiB;
constexpr size_t kInitialWindowDivisor = 32;
constexpr Duration kMaxQueueingDelay = 10ms;

}  // namespace

CopyWindow::CopyWindow(size_t max_bytes)
    : max_bytes_(std::max<size_t>(max_bytes, 1)), window_bytes_(max_bytes / kInitialWindowDivisor + 1) {}

size_t CopyWindow::get_chunk_bytes() const { return std::min(window_bytes_, kMaxChunkBytes); }

bool CopyWindow::is_full() const {
  return sent_chunk_number_ - echoed_chunk_number_ >= window_bytes_ / get_chunk_bytes();
}

void CopyWindow::record_chunk(TimePoint now) {
  ++sent_chunk_number_;
  if (!sample_ && is_full()) sample_ = Sample{sent_chunk_number_, now};
}

void CopyWindow::record_echo(uint64_t chunk_number, TimePoint now) {
  echoed_chunk_number_ = chunk_number;
  if (!sample_ || chunk_number < sample_->chunk_number) return;
  const Duration round_trip = now - sample_->send_time;
  sample_.reset();
  min_round_trip_ = std::min(min_round_trip_, round_trip);
  if (round_trip - min_round_trip_ < kMaxQueueingDelay) window_bytes_ = std::min(2 * window_bytes_, max_bytes_);
}

}  // namespace chainps
