#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "membership/detection/observations.h"
#include "membership/detection/server_view.h"
#include "membership/detection/slow_servers.h"

namespace chainps {

/// Finds the servers that hold up their ranges although their heartbeats arrive and their links work.
///
///   Fault                                  Told from overload by
///   it adopts no new map                   most other servers have adopted that map
///   its disk hangs or is slow              the other servers' disks are several times faster
///   a range stops at it for another cause  nothing is queued in the range's links or disks
///   its copy breaks again and again        overload closes no connection
///   its network or its CPU is slow         see SlowServerDetector
///
/// It counts time in ticks, so a pause of the manager is no evidence.
class ProgressMonitor {
 public:
  /// `map` and `servers` are the manager's current ones.
  ProgressMonitor(const ClusterMap& map, const ServerViews& servers, Duration failure_timeout)
      : map_(map), servers_(servers), failure_timeout_(failure_timeout) {}

  /// Call it every `interval`.
  void handle_tick(TimePoint now, Duration interval = kHeartbeatInterval);
  /// See FailureDetector::get_silence_timeout().
  void set_silence_timeout(Duration timeout) { silence_timeout_ = timeout; }
  [[nodiscard]] std::vector<ServerFailure> list_failures() const;
  void remove_faulty_candidates(std::vector<ServerInfo>& candidates) const;
  [[nodiscard]] std::set<ServerId> list_slow_servers() const { return slow_servers_.list_replaced_servers(); }
  /// Returns the failure domains in which a serving server has failed recently. An idle server cannot show that it has
  /// recovered from a fault that occurs only while it holds replicas, such as an OOM kill or a full disk.
  [[nodiscard]] std::set<std::string> list_backoff_domains() const;

  /// Returns an empty string unless the configuration or the disk of `server` keeps it from taking part.
  [[nodiscard]] std::string describe_fault(const ServerView& server) const;
  /// Returns an empty string unless `range` has had work but has made no progress for twice the failure timeout.
  [[nodiscard]] std::string describe_stall(const RangeConfig& range) const;

 private:
  struct ServerProgress {
    MapVersion map_version{};           // Of the thread that is furthest behind.
    Duration map_lag{};                 // How long that thread has kept an outdated map.
    Duration store_failure_duration{};  // How long its writes have failed to replace a stale stored map.
    std::string store_error;
    Duration disk_delay{};
    Duration smoothed_disk_delay{};
    bool is_available = false;
    bool has_busy_disk = false;  // `busy_disk_delays_` has its delay.

    [[nodiscard]] Duration get_compared_disk_delay() const { return std::max(disk_delay, smoothed_disk_delay); }
  };

  struct RangeProgress {
    std::vector<ServerId> participants;
    LogIndex applied_index{};  // Of the head.
    Epoch epoch{};
    RingPosition first_position = 0;
    uint32_t restart_count = 0;  // New epochs with these participants. Each restarts the copies.
    Duration stall{};
    Duration unexplained_stall{};  // The end of `stall` in which nothing was queued.
  };

  struct DomainBackoff {
    Duration delay{};
    Duration elapsed_time{};  // Since the failure that started `delay`.
  };

  void update_domain_backoffs();
  void update_servers(TimePoint now);
  void summarize_servers();
  void update_ranges(TimePoint now);
  [[nodiscard]] Duration get_progress_timeout() const;
  [[nodiscard]] Duration get_slow_disk_delay() const { return failure_timeout_ * 2 / 5; }
  [[nodiscard]] std::string describe_map_fault(const ServerView& server, const ServerProgress& progress) const;
  [[nodiscard]] std::string describe_disk_fault(const ServerProgress& progress) const;
  /// Returns another live server with the disk id of `server`, unless that is admitted already. May return null.
  [[nodiscard]] const ServerView* find_server_with_same_disk(const ServerView& server) const;
  [[nodiscard]] std::optional<ServerFailure> find_unexplained_failure() const;

  const ClusterMap& map_;
  const ServerViews& servers_;
  Duration failure_timeout_;
  Duration silence_timeout_ = failure_timeout_;
  Duration tick_interval_{};
  SlowServerDetector slow_servers_{map_, servers_, failure_timeout_};
  std::map<ServerId, ServerProgress> heard_servers_;
  // Summaries of `heard_servers_`, with which each of them is compared.
  std::vector<MapVersion> available_versions_;    // Sorted.
  std::vector<Duration> busy_disk_delays_;        // Sorted. Empty unless some disk is slow.
  std::multimap<DiskId, ServerId> disk_users_;    // Empty unless some server awaits its admission.
  std::map<RangeId, RangeProgress> busy_ranges_;  // Those with a joiner or with pending work.
  std::deque<TimePoint> eviction_times_;          // Recent ones, by any manager, of servers that were heard.

  /// The failure domain of each server that served at the last tick, in the order of the map.
  std::vector<std::pair<ServerId, std::string>> serving_domains_;
  /// By failure domain, because a restart may change the id, name and address of a server.
  std::map<std::string, DomainBackoff> domain_backoffs_;
};

}  // namespace chainps
