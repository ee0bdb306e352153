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
  size_t window_bytes = 0;       // Of the first copy.
  uint64_t link_sent_bytes = 0;  // Of all frames: chunks, log entries and others.
  Duration min_round_trip{};
  std::optional<Duration> last_round_trip;
  Duration jitter{};           // The mean difference between successive round trips.
  TimePoint epoch_start_time;  // Of the latest copy. It is about the same on all links of one repair.
  bool is_draining = false;
};

/// Limits the row bytes that a copy has in flight to what the bandwidth and CPU time left by training can carry. Any
/// more would wait in a socket, a switch or the joiner, ahead of log entries. The window is resized once per round
/// trip, to keep that wait near a target. Delay from other causes must not starve a repair, so jitter raises the
/// target, and the copy keeps a minimum share of the link's traffic, which is larger for a range with a sole member.
///
/// The wait is the round trip less the shortest one. A copy begins amid the backlog of a failover and then keeps the
/// queue from emptying, so it would take that backlog for the length of the path. All copies of a repair therefore
/// drain the queue at the same times, by briefly using their smallest windows.
///
/// A sole member whose thread is saturated recovers only when its copies end, so they use their largest windows.
class CopyWindow {
 public:
  /// Adds the copy to `queue`, which must outlive it.
  CopyWindow(CopyQueue& queue, CopyQueue::Rank rank, size_t max_bytes, TimePoint epoch_start_time = {});
  ~CopyWindow() { queue_.ranks.erase(position_); }
  CopyWindow(const CopyWindow&) = delete;
  CopyWindow& operator=(const CopyWindow&) = delete;

  [[nodiscard]] size_t get_chunk_bytes() const;
  [[nodiscard]] uint64_t get_sent_chunk_number() const { return sent_chunk_number_; }
  [[nodiscard]] bool is_full() const;
  [[nodiscard]] bool is_first() const { return position_ == queue_.ranks.begin(); }

  void record_chunk(TimePoint now);
  void record_echo(uint64_t chunk_number, TimePoint now);
  /// `total_busy_time` is the ThreadTimes::busy_time of the source.
  void record_busy_time(Duration total_busy_time, TimePoint now);

 private:
  struct Sample {
    uint64_t chunk_number = 0;
    TimePoint send_time;
    uint64_t link_sent_bytes = 0;
    bool is_during_drain = false;  // Then it says nothing about the full window.
  };

  struct LoadSample {
    TimePoint time;
    Duration total_busy_time{};
  };

  [[nodiscard]] bool has_sole_member() const { return position_->first == 1; }
  [[nodiscard]] size_t get_window_bytes() const;
  /// Returns the factor by which the window should change to meet the target delay.
  double record_round_trip(Duration round_trip);
  /// Whether the copy has had its minimum share of the link's traffic since `sample` was sent.
  [[nodiscard]] bool has_min_share(const Sample& sample) const;

  CopyQueue& queue_;
  std::multiset<CopyQueue::Rank>::iterator position_;
  size_t max_bytes_;
  size_t initial_bytes_;
  uint64_t sent_chunk_number_ = 0;
  uint64_t echoed_chunk_number_ = 0;
  std::optional<Sample> sample_;  // The chunk whose round trip is being timed.
  std::optional<LoadSample> load_sample_;
  bool is_urgent_ = false;  // The source is a sole member, and its thread is saturated.
};

}  // namespace chainps
