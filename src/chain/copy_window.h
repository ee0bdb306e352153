#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <set>
#include <utility>

#include "base/ids.h"
#include "base/time.h"

namespace chainps {

/// The unfinished copies of one link. The first gets nearly all of its bandwidth, so ranges are repaired one after
/// another instead of all at the end.
struct CopyQueue {
  /// The range's member count, then its id, so that all links agree on the order.
  using Rank = std::pair<size_t, RangeId>;

  std::multiset<Rank> ranks;
  size_t window_bytes = 0;  // Of the first copy.
  Duration min_round_trip{};
};

/// Limits the row bytes that a copy has in flight. Log entries queue behind them, so the window starts small and
/// doubles only after a round trip without queueing delay. It never shrinks: other load must not starve a repair.
class CopyWindow {
 public:
  /// Adds the copy to `queue`, which must outlive it.
  CopyWindow(CopyQueue& queue, CopyQueue::Rank rank, size_t max_bytes);
  ~CopyWindow() { queue_.ranks.erase(position_); }
  CopyWindow(const CopyWindow&) = delete;
  CopyWindow& operator=(const CopyWindow&) = delete;

  [[nodiscard]] size_t get_chunk_bytes() const;
  [[nodiscard]] uint64_t get_sent_chunk_number() const { return sent_chunk_number_; }
  [[nodiscard]] bool is_full() const;

  void record_chunk(TimePoint now);
  void record_echo(uint64_t chunk_number, TimePoint now);

 private:
  struct Sample {
    uint64_t chunk_number = 0;
    TimePoint send_time;
  };

  [[nodiscard]] bool is_first() const { return position_ == queue_.ranks.begin(); }
  [[nodiscard]] size_t get_window_bytes() const;

  CopyQueue& queue_;
  std::multiset<CopyQueue::Rank>::iterator position_;
  size_t max_bytes_;
  size_t initial_bytes_;
  uint64_t sent_chunk_number_ = 0;
  uint64_t echoed_chunk_number_ = 0;
  std::optional<Sample> sample_;  // The chunk whose round trip is being timed.
};

}  // namespace chainps
