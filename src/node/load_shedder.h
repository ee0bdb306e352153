#pragma once

#include <array>
#include <atomic>
#include <span>

#include "chain/link_set.h"
#include "rows/memory_source.h"
#include "wire/transport.h"

namespace chainps {

/// The latest measurements of all threads of one server. Most of its clients may be on threads that have no link.
struct LoadBoard {
  /// One thread writes it. Readers tolerate a mix of two samples.
  struct alignas(kCacheLineBytes) Slot {
    std::atomic<double> cpu_pressure = 0;
    std::atomic<double> busy_share = 0;
    std::atomic<uint32_t> link_count = 0;  // Of the links whose peers report their load, which the rest describes.
    std::atomic<double> neighbour_pressure_sum = 0;
    std::atomic<Duration> min_lag{};
    std::atomic<Duration> min_neighbour_lag{};
  };

  std::array<Slot, kMaxServerThreadCount> slots;
};

/// Decides which share of a server thread's clients should use other members as their gateways.
///
/// Every call waits for the slowest server, and gateway work is the part of its load that can move without a copy. But
/// moving a range group divides it, which costs the cluster a message. So a thread sheds only on evidence that its
/// chain neighbours do not share, and an overload of the whole cluster moves nothing. See journal/load-shedding.md.
///
/// The evidence is a **pressure**, which is about 1 at a bottleneck. That of the CPU is the share of time in which the
/// thread is busy plus that in which it waits for a CPU. A bottleneck outside the thread, such as a starved virtual
/// network device, shows only as a lag on all links of the server, and its pressure is that lag over the tolerated one.
class LoadShedder {
 public:
  /// The interval of update_share() while is_active(). Otherwise that of the heartbeats suffices.
  static constexpr Duration kActiveInterval = 10ms;

  LoadShedder(LoadBoard& board, uint32_t thread_count, uint32_t thread_index, TimePoint now)
      : slots_(std::span(board.slots).first(thread_count)), slot_(slots_[thread_index]), update_time_(now) {}

  void adopt_map(const ClusterMap& map, ServerId server);
  void update_share(TimePoint now, const ThreadTimes& times, std::span<const NeighbourSample> neighbours);

  [[nodiscard]] double get_share() const { return share_; }
  /// Whether the advice is worth a packet of its own. If packets are the bottleneck, one for each client would raise
  /// the queue above TCP's retransmission timeout.
  [[nodiscard]] bool is_urgent() const { return cpu_pressure_ > lag_pressure_; }
  [[nodiscard]] bool is_active() const;
  [[nodiscard]] const ServerLoad& get_server_load() const { return server_load_; }

 private:
  struct ServerSample {
    double cpu_pressure = 0;  // The highest of the threads.
    double busy_share = 0;    // Likewise.
    uint32_t link_count = 0;
    double neighbour_pressure = 0;  // The mean.
    Duration min_lag = Duration::max();
    Duration min_neighbour_lag = Duration::max();
  };

  void measure_thread(Duration elapsed, const ThreadTimes& times);
  void publish_links(std::span<const NeighbourSample> neighbours);
  [[nodiscard]] ServerSample combine_threads() const;
  /// Returns the change of the share per second.
  [[nodiscard]] double compute_rate(const ServerSample& server) const;
  [[nodiscard]] double get_pressure() const { return std::max(cpu_pressure_, lag_pressure_); }

  std::span<LoadBoard::Slot> slots_;
  LoadBoard::Slot& slot_;
  bool has_joiners_ = false;
  TimePoint update_time_;
  ThreadTimes times_;  // At `update_time_`.
  // These four are smoothed.
  double cpu_pressure_ = 0;
  double busy_share_ = 0;
  double lag_pressure_ = 0;
  double min_lag_s_ = 0;
  ServerLoad server_load_;
  double share_ = 0;
};

}  // namespace chainps
