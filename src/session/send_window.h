#pragma once

#include <algorithm>

#include "session/row_partition.h"
#include "wire/request.h"

namespace chainps {

/// Limits the fragments that a session has in flight on one range, over all its pushes. More would only wait in the
/// head's memory, and delay the commits and heartbeats behind them.
///
/// The window starts with one fragment and doubles as it is used, or hundreds of workers that start together
/// would fill the links for many seconds before a head could stop them. Each fragment that a head refuses or defers
/// halves it. One fragment may always be in flight, so no range waits for another: see PushQueue.
class SendWindow {
 public:
  /// Returns the window of a range that refuses nothing.
  static size_t compute_max_bytes(size_t range_count) {
    constexpr size_t kClusterFragmentCount = 128;
    constexpr size_t kMinRangeFragmentCount = 2;
    constexpr size_t kMaxRangeFragmentCount = 8;
    return std::clamp(kClusterFragmentCount / range_count, kMinRangeFragmentCount, kMaxRangeFragmentCount) *
           kRowRequestBytes;
  }

  /// The last fragment of a range may be small, but its head treats it like the full ones.
  static size_t count_bytes(const Buffer& fragment) {
    return std::max(fragment.size(), get_header<RequestHeader>(fragment).is_extra_fragment() ? kRowRequestBytes : 0);
  }

  [[nodiscard]] bool has_space(size_t byte_count, size_t max_bytes) const {
    return pending_bytes_ == 0 || pending_bytes_ + byte_count <= std::min(limit_bytes_, max_bytes);
  }
  /// A `max_bytes` that doubles with each round trip that uses it.
  [[nodiscard]] size_t get_slow_start_bytes() const { return slow_start_bytes_; }
  void add_bytes(size_t byte_count) { pending_bytes_ += byte_count; }
  void remove_bytes(size_t byte_count) { pending_bytes_ -= byte_count; }
  void clear_bytes() { pending_bytes_ = 0; }

  /// Call it before remove_bytes(). After a refusal the growth is slow, so that few follow while an overload lasts.
  void record_acknowledgement(size_t byte_count) {
    const size_t grown_bytes = std::max(slow_start_bytes_, byte_count) + byte_count;
    slow_start_bytes_ = std::max(slow_start_bytes_, std::min(grown_bytes, 2 * pending_bytes_));
    limit_bytes_ += byte_count / 16;
  }
  void record_refusal(size_t max_bytes) { limit_bytes_ = std::min(limit_bytes_, max_bytes) / 2; }

 private:
  size_t pending_bytes_ = 0;
  size_t slow_start_bytes_ = 0;
  size_t limit_bytes_ = SIZE_MAX / 2;
};

}  // namespace chainps
