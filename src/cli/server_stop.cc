#include "cli/server_stop.h"

#include <mutex>
#include <optional>
#include <system_error>
#include <thread>

#include "base/containers.h"
#include "base/error.h"
#include "base/log.h"
#include "checkpoint_tools/last_copies.h"
#include "cli/drain.h"
#include "cli/status_report.h"
#include "client/blocking_calls.h"
#include "membership/decision/server_actions.h"
#include "membership/status/move_progress.h"

namespace chainps {
namespace {

/// The managers are often stopped together with the servers.
constexpr Duration kStopCallTimeout = 2s;
constexpr Duration kDrainProgressTimeout = 10s;
constexpr Duration kSavePollInterval = 10ms;
/// Less than a small cloud volume sustains. It decides only how early a save starts.
constexpr double kMinSaveBytesPerSecond = 50e6;

/// The drain of a server that has received SIGTERM. Its disk may vanish with the machine, so it drains for as long as
/// possible. Its drain may not complete, so it writes its save meanwhile.
///
/// Invariant: the signal and the grace period alone fix the deadline. No map postpones it, since none postpones
/// SIGKILL.
class StopDrain {
 public:
  StopDrain(ServerProcess& process, const TerminationSignals& signals, Duration grace_period)
      : process_(process),
        signals_(signals),
        deadline_(grace_period == kUnlimitedGracePeriod ? TimePoint::max()
                                                        : TimePoint::clock::now() + grace_period - kStopReserve) {}

  /// Returns once the server holds nothing. Throws if the drain has ended earlier.
  void wait_for_completion(const ClusterFile& cluster) {
    enforce_limits();
    throw_if_ended();
    const std::jthread watcher = start_watcher();
    const auto check_status = [this](const StatusResponse& status) {
      has_successors_ = has_successors(status);
      enforce_limits();
      throw_if_ended();
      check_progress(status);
    };
    // A request times out during an outage of etcd. Only the status tells that from managers that have stopped.
    for (Duration timeout = kStopCallTimeout;; timeout = kStopCallTimeout / 2) {
      check_status(fetch_status(cluster, timeout));
      try {
        return drain_servers(cluster, {.action = ServerAction::kDrainForRestart, .servers = {process_.get_id()}},
                             {.manager_call = kStopCallTimeout, .progress = Duration::max()}, check_status);
      } catch (const Error& error) {
        if (error.get_code() != StatusCode::kTimeout) throw;
        write_warning("the drain is delayed: {}", error.what());
      }
    }
  }

  /// Whether the cluster continued without this server, as far as the drain has seen.
  [[nodiscard]] bool has_seen_successors() const { return has_successors_; }

 private:
  /// A call to the managers may take seconds, which the save must not wait for.
  std::jthread start_watcher() {
    try {
      return std::jthread([this](const std::stop_token& stop_token) {
        for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kSavePollInterval)) enforce_limits();
      });
    } catch (const std::system_error&) {
      return {};  // A task limit must not prevent the stop.
    }
  }

  /// Starts the early save when it is due, and begins the stop once the drain must end.
  void enforce_limits() {
    const std::scoped_lock lock(mutex_);
    if (end_reason_) return;
    end_reason_ = find_end_reason();
    if (!end_reason_) return;
    process_.advance_stop();
    write_log("leaving the service, because {}", *end_reason_);
  }

  std::optional<std::string_view> find_end_reason() {
    const Duration remaining_time = deadline_ - TimePoint::clock::now();
    if (remaining_time <= 0s) return "--grace-period is about to end";
    if (signals_.try_take_signal()) return "a second signal has arrived";
    // Until the managers refused its drain, the server would receive the replicas of the other stopping servers.
    if (process_.lacks_drain_targets()) return "too few servers remain for a drain";
    const double save_time_s = static_cast<double>(process_.get_allocated_bytes()) / kMinSaveBytesPerSecond;
    if (to_seconds(remaining_time) <= save_time_s && !std::exchange(is_saving_, true))
      write_log("starting the save while the drain continues");
    if (is_saving_ && !process_.advance_early_save()) return "its disk is slower than the pushes";
    return std::nullopt;
  }

  void throw_if_ended() {
    const std::scoped_lock lock(mutex_);
    if (end_reason_) throw_error(StatusCode::kCancelled, "{}", *end_reason_);
  }

  void check_progress(const StatusResponse& status) {
    if (progress_.observe_status(status, TimePoint::clock::now()) < kDrainProgressTimeout) return;
    const std::string handover = describe_handover(status);
    throw_error(StatusCode::kTimeout, "no replica has moved for {} s{}{}", kDrainProgressTimeout / 1s,
                handover.empty() ? "" : "; ", handover);
  }

  ServerProcess& process_;
  const TerminationSignals& signals_;
  const TimePoint deadline_;
  MoveProgress progress_{TimePoint::clock::now(), process_.get_id()};
  bool has_successors_ = false;
  std::mutex mutex_;  // Protects the members below.
  bool is_saving_ = false;
  std::optional<std::string_view> end_reason_;
};

/// Invariant: a stop is not one of the two failures that a range tolerates, so `server` may discard its data only if no
/// rebuild can need it. That other members serve does not suffice, because both may crash before the repair ends.
bool is_dispensable(ServerId server, MapVersion adopted_version, const ClusterFile& cluster) {
  try {
    const StatusResponse status = fetch_status(cluster, kStopCallTimeout);
    const ClusterMap& map = status.map;
    if (map.version < adopted_version || map.find_server(server) == nullptr || map.is_available(server)) return false;
    return std::ranges::all_of(map.ranges, [&](const RangeConfig& range) {
      return !contains_value(range.list_referenced_servers(), server) ||
             (!contains_value(range.list_participants(), server) && has_current_snapshots(status, range));
    });
  } catch (const Error&) {
    return false;
  }
}

/// The managers would take an earlier exit for a crash, and might let the last member serve alone or report a loss.
void wait_until_stop_is_confirmed(ServerId server, const ClusterFile& cluster, TimePoint deadline) {
  for (TimePoint now; (now = TimePoint::clock::now()) < deadline; std::this_thread::sleep_for(kSavePollInterval)) {
    try {
      const ClusterMap map = fetch_status(cluster, deadline - now).map;
      const bool is_unlisted = map.version != kNoMapVersion && map.find_server(server) == nullptr;
      if (is_unlisted || map.is_stopped(server) || map.is_removed(server)) return;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the deadline ends the wait.
    }
  }
}

void save_replicas(ServerProcess& process, const ClusterFile& cluster) {
  write_log("saving the remaining replicas to {:?}", process.get_data_directory());
  const bool holds_data = process.advance_stop().holds_data;  // It sends no further heartbeat.
  const TimePoint deadline = TimePoint::clock::now() + kUnconfirmedStopDuration;
  for (bool has_warned = false;; std::this_thread::sleep_for(kSavePollInterval)) {
    const StopProgress progress = process.advance_stop();
    if (progress.is_stopped) break;
    if (!progress.has_write_error) continue;
    if (!progress.holds_data || is_dispensable(process.get_id(), progress.map_version, cluster)) {
      return write_warning("exiting without saving, because other servers hold every range");
    }
    if (!std::exchange(has_warned, true)) {
      write_error("this may become the last copy of a range, so the server retries until it is saved or replaced");
    }
  }
  std::this_thread::sleep_for(3 * kHeartbeatInterval);  // Lets the StopNotice reach every manager.
  if (holds_data && cluster.durability == Durability::kMemory)
    wait_until_stop_is_confirmed(process.get_id(), cluster, deadline);
  if (holds_data) throw_if_error(process.check_files());
  write_log("stopped");
}

}  // namespace

void stop_server_on_signal(ServerProcess& process, const ClusterFile& cluster, const TerminationSignals& signals,
                           Duration grace_period) {
  bool may_have_last_copy = false;
  if (signals.wait_for_signal() != SIGINT) {
    write_log("draining before the exit; a second signal skips the drain");
    StopDrain drain(process, signals, grace_period);
    try {
      drain.wait_for_completion(cluster);
    } catch (const std::exception& error) {
      write_warning("stopping without a complete drain: {}", error.what());
      may_have_last_copy = drain.has_seen_successors();
    }
  }
  process.saves_replicas() ? save_replicas(process, cluster)
                           : write_warning("exiting without saving, because of --no-save");
  // The managers replace its replicas, after which nothing else tells that its disk is still needed.
  if (may_have_last_copy) check_no_last_copy(cluster, kStopCallTimeout / 2);
}

}  // namespace chainps
