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
  /// The number of members that the range has before this copy ends, then its id, so that all links agree on the order.
  using Rank = std::pair<size_t, RangeId>;

  std::multiset<Rank> ranks;
  size_t window_bytes = 0;       // Of the first copy.
  uint64_t link_sent_bytes = 0;  // Of all frames: chunks, log entries and others.
  size_t unsent_bytes = 0;       // In the link's socket and before it, at the last tick.
  double deficit_bytes = 0;      // What its copies have lacked of their interface share. Negative for a surplus.
  TimePoint share_period_start;  // Until `is_starved`, `deficit_bytes` covers the time since then.
  bool is_starved = false;       // Its copies have fallen far below their interface share, so that is enforced.
  Duration min_round_trip{};
  std::optional<Duration> last_round_trip;
  Duration jitter{};           // The mean difference between successive round trips.
  TimePoint epoch_start_time;  // Of the latest copy. It is about the same on all links of one repair.
  bool is_draining = false;
};

struct CopySource {
  bool is_sole_member = false;
  /// The links among which the interface share is divided, or 0 if the range has all its members. They are those with a
  /// copy at least as urgent, of the source or, if it has more, of the joiner, which many sources could otherwise
  /// flood.
  size_t sharing_link_count = 0;
};

/// The totals of a copy's source.
struct SourceLoad {
  Duration busy_time{};     // Of its thread: see ThreadTimes.
  uint64_t sent_bytes = 0;  // By all of its threads.
};

/// Limits the row bytes that a copy has in flight to what the bandwidth and CPU time left by training can carry. Any
/// more would wait in a socket, a switch or the joiner, ahead of log entries. The window is resized once per round
/// trip, to keep that wait near a target. Delay from other causes must not starve a repair, so jitter raises the
/// target, and the copy keeps a minimum share of the link's traffic.
///
/// The wait is the round trip less the shortest one. A copy begins amid the backlog of a failover and then keeps the
/// queue from emptying, so it would take that backlog for the length of the path. All copies of a repair therefore
/// drain the queue at the same times, by briefly using their smallest windows. A long path needs no drain, but a
/// copy that has a link almost to itself, and whose bytes wait in the socket, may only take its own queue for one.
///
/// The source also sends replies and the entries of its other ranges, so a share of one link may be almost nothing of
/// its interface. A repair that gets less than half of a share of all that the server sends therefore keeps that share
/// from then on. A sole member whose thread is saturated recovers only when its copies end, so those use their largest
/// windows.
class CopyWindow {
 public:
  /// Adds the copy to `queue`, which must outlive it.
  CopyWindow(CopyQueue& queue, CopyQueue::Rank rank, size_t max_bytes, TimePoint epoch_start_time = {},
             CopySource source = {});
  ~CopyWindow() { queue_.ranks.erase(position_); }
  CopyWindow(const CopyWindow&) = delete;
  CopyWindow& operator=(const CopyWindow&) = delete;

  [[nodiscard]] size_t get_chunk_bytes() const;
  [[nodiscard]] uint64_t get_sent_chunk_number() const { return sent_chunk_number_; }
  [[nodiscard]] bool is_full() const;
  [[nodiscard]] bool is_first() const { return position_ == queue_.ranks.begin(); }

  void record_chunk(TimePoint now);
  void record_echo(uint64_t chunk_number, TimePoint now);
  /// Call it before each record_echo().
  void record_source_load(const SourceLoad& load, TimePoint now);

 private:
  struct Sample {
    uint64_t chunk_number = 0;
    TimePoint send_time;
    uint64_t link_sent_bytes = 0;
    uint64_t source_sent_bytes = 0;
    bool is_during_drain = false;  // Then it says nothing about the full window.
  };

  struct LoadSample {
    TimePoint time;
    Duration total_busy_time{};
  };

  [[nodiscard]] size_t get_window_bytes() const;
  /// Returns the factor by which the window should change to meet the target delay.
  double record_round_trip(Duration round_trip);
  [[nodiscard]] bool is_drain_due(TimePoint now) const;
  /// Returns the copy's share of the link's traffic since `sample` was sent.
  [[nodiscard]] double compute_link_share(const Sample& sample) const;
  /// Returns the smallest window that gives a repair its interface share, or 0 if it has had that share on average.
  size_t record_interface_share(const Sample& sample, TimePoint now);

  CopyQueue& queue_;
  std::multiset<CopyQueue::Rank>::iterator position_;
  size_t max_bytes_;
  size_t initial_bytes_;
  CopySource source_;
  uint64_t source_sent_bytes_ = 0;  // 0 until the first echo.
  uint64_t sent_chunk_number_ = 0;
  uint64_t echoed_chunk_number_ = 0;
  std::optional<Sample> sample_;  // The chunk whose round trip is being timed.
  std::optional<LoadSample> load_sample_;
  bool fills_socket_ = false;  // Its own bytes make up the queue of its link.
  bool is_urgent_ = false;     // The source is a sole member, and its thread is saturated.
};

}  // namespace chainps
