#include "node/load_shedder.h"

#include <algorithm>
#include <utility>

#include "base/test_hooks.h"

namespace chainps {
namespace {

/// One pause of the thread is one sample, however long it was. Only a repetition is a reason to shed.
constexpr Duration kMaxSampleDuration = 15ms;
/// A queue grows for as long as the pressure takes to rise, and drains slowly at a server that has no reserve.
constexpr Duration kCpuTimeConstant = 40ms;
constexpr double kMaxCpuPressure = 0.9;
/// A copy and the backlog of a failover saturate healthy servers. Only a wait for a CPU reaches this pressure.
constexpr double kMaxCpuPressureDuringCopy = 1.2;
/// Above the neighbours' mean. They need a reserve for the divided groups.
constexpr double kMinExcessPressure = 0.2;
/// The share rises by this times the square of the excess pressure per second. A thread that has lost half of its CPU
/// thus reacts within 100 ms, and one near its limit does not overshoot.
constexpr double kCpuGain = 100;
/// From here on, a loss of half of the CPU would saturate the thread.
constexpr double kMinActivePressure = 0.45;

/// A server tolerates this lag, or this many times that of its fastest neighbour. LinkPacer keeps the lag of a server
/// at its packet limit only a little higher.
constexpr Duration kMinToleratedLag = 4ms;
constexpr double kToleratedLagFactor = 2.5;
/// With these two, a single late ping, which counts for a heartbeat interval, stays below a pressure of 1.
constexpr double kMaxLagPressure = 1.6;
constexpr Duration kLagTimeConstant = 80ms;
constexpr double kLagGain = 10;
/// The long iterations of a busy thread delay its pings too.
constexpr double kMaxBusyShareForLag = 0.7;
constexpr Duration kBaselineTimeConstant = 400ms;

/// Per second. Machines stay slow for 10 s to minutes, in bursts, and each return of a client costs packets.
constexpr double kMinDecreaseRate = 0.05;
/// Clients return quickly only from neighbours with more pressure than this and the thread: by kDecreaseGain times the
/// square of that excess per second.
constexpr double kMaxNeighbourPressure = 0.7;
constexpr double kDecreaseGain = 50;

/// Moves `average` toward `value`, which has held for `elapsed`.
void update_average(double& average, double value, Duration elapsed, Duration time_constant) {
  average += (value - average) * to_seconds(elapsed) / to_seconds(std::max(elapsed, time_constant));
}

}  // namespace

void LoadShedder::adopt_map(const ClusterMap& map, ServerId server) {
  has_joiners_ = std::ranges::any_of(map.ranges, [&](const RangeConfig& range) {
    return !range.joiners.empty() && (range.has_member(server) || range.has_joiner(server));
  });
}

void LoadShedder::update_share(TimePoint now, const ThreadTimes& times, std::span<const NeighbourSample> neighbours) {
  const Duration elapsed = now - update_time_;
  if (elapsed < kActiveInterval / 2) return;  // `times` may be from later in the iteration than `now`.
  update_time_ = now;
  measure_thread(elapsed, times);
  publish_links(neighbours);

  const ServerSample server = combine_threads();
  double lag_pressure = 0;
  if (server.link_count > 0) {
    update_average(min_lag_s_, to_seconds(server.min_lag), elapsed, kBaselineTimeConstant);
    const double tolerated_lag_s =
        std::max(to_seconds(kMinToleratedLag), kToleratedLagFactor * to_seconds(server.min_neighbour_lag));
    if (server.busy_share < kMaxBusyShareForLag) lag_pressure = to_seconds(server.min_lag) / tolerated_lag_s;
  }
  update_average(lag_pressure_, std::min(lag_pressure, kMaxLagPressure), elapsed, kLagTimeConstant);
  const auto min_lag = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(min_lag_s_));
  server_load_ = {static_cast<uint32_t>(100 * std::max(server.cpu_pressure, lag_pressure_)),
                  std::max(min_lag, Duration{1})};

  const double rate = compute_rate(server);
  share_ = std::clamp(share_ + rate * to_seconds(rate > 0 ? std::min(elapsed, kMaxSampleDuration) : elapsed), 0.0, 1.0);
}

bool LoadShedder::is_active() const { return get_pressure() >= kMinActivePressure; }

void LoadShedder::measure_thread(Duration elapsed, const ThreadTimes& times) {
  const ThreadTimes previous = std::exchange(times_, times);
  const double busy_share = to_seconds(times.busy_time - previous.busy_time) / to_seconds(elapsed);
  const double cpu_share = to_seconds(times.cpu_time - previous.cpu_time) / to_seconds(elapsed);
  const double pressure = busy_share + std::max(busy_share - cpu_share, 0.0);
  update_average(cpu_pressure_, pressure, std::min(elapsed, kMaxSampleDuration), kCpuTimeConstant);
  cpu_pressure_ = std::clamp(cpu_pressure_, 0.0, 2.0);
  // It rises quickly and falls slowly, because the lag that a burst has caused is measured only afterwards.
  update_average(busy_share_, busy_share, elapsed, busy_share > busy_share_ ? kCpuTimeConstant : kBaselineTimeConstant);
  slot_.cpu_pressure = cpu_pressure_;
  slot_.busy_share = busy_share_;
}

void LoadShedder::publish_links(std::span<const NeighbourSample> neighbours) {
  double pressure_sum = 0;
  Duration min_lag = Duration::max();
  Duration min_neighbour_lag = Duration::max();
  for (const NeighbourSample& neighbour : neighbours) {
    pressure_sum += neighbour.load.pressure_percent / 100.0;
    min_lag = std::min(min_lag, neighbour.lag);
    min_neighbour_lag = std::min(min_neighbour_lag, neighbour.load.min_lag);
  }
  slot_.neighbour_pressure_sum = pressure_sum;
  slot_.min_lag = min_lag;
  slot_.min_neighbour_lag = min_neighbour_lag;
  slot_.link_count = neighbours.size();
}

LoadShedder::ServerSample LoadShedder::combine_threads() const {
  ServerSample server;
  for (const LoadBoard::Slot& slot : slots_) {
    server.cpu_pressure = std::max(server.cpu_pressure, slot.cpu_pressure.load());
    server.busy_share = std::max(server.busy_share, slot.busy_share.load());
    const uint32_t link_count = slot.link_count;
    const Duration min_lag = slot.min_lag;
    if (link_count == 0 || min_lag == Duration::max()) continue;
    server.link_count += link_count;
    server.neighbour_pressure += slot.neighbour_pressure_sum;
    server.min_lag = std::min(server.min_lag, min_lag);
    server.min_neighbour_lag = std::min(server.min_neighbour_lag, slot.min_neighbour_lag.load());
  }
  server.neighbour_pressure /= std::max(server.link_count, 1U);
  return server;
}

double LoadShedder::compute_rate(const ServerSample& server) const {
  if (server.link_count == 0) return -kMinDecreaseRate;
  const auto compute_excess = [&](double pressure, double limit) {
    return std::max(pressure - std::max(limit, server.neighbour_pressure + kMinExcessPressure), 0.0);
  };
  const double cpu_excess = compute_excess(cpu_pressure_, has_joiners_ ? kMaxCpuPressureDuringCopy : kMaxCpuPressure);
  const double increase = std::max(kCpuGain * cpu_excess * cpu_excess, kLagGain * compute_excess(lag_pressure_, 1));
  if (increase > 0) return increase;
  const double neighbour_excess =
      std::max(server.neighbour_pressure - std::max(get_pressure(), kMaxNeighbourPressure), 0.0);
  return -kMinDecreaseRate - kDecreaseGain * neighbour_excess * neighbour_excess;
}

}  // namespace chainps
