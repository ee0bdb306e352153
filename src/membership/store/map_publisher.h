#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "membership/status/failure_history.h"
#include "membership/store/config_store.h"
#include "membership/store/map_record.h"
#include "membership/store/map_recovery.h"
#include "wire/transport.h"

namespace chainps {

/// Holds the newest map that a manager knows, and keeps it equal to the stored one: it adopts a newer stored map, and
/// starts the recovery of membership/store/map_recovery.h from an older one, which only a rollback of the store can
/// produce.
class MapPublisher {
 public:
  /// `on_new_map` runs after each adoption, and after the first read even if the store has no map. Its argument tells
  /// whether this manager proposed the map.
  MapPublisher(Transport& transport, ConfigStore& store, std::function<void(bool)> on_new_map);

  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  [[nodiscard]] const FailureHistory& get_failure_history() const { return failure_history_; }
  /// Returns the stored fence, which is present during a recovery.
  [[nodiscard]] const std::optional<MapFence>& get_fence() const { return fence_; }
  /// Returns the outcome of the latest access to the store.
  [[nodiscard]] const Status& get_store_status() const { return store_status_; }
  [[nodiscard]] bool can_propose() const { return can_write() && !fence_ && map_.version >= get_evidence().version; }
  [[nodiscard]] bool has_read_store() const { return has_read_store_; }
  /// Whether the latest access to the store succeeded, and began too recently for a restore to have passed since.
  [[nodiscard]] bool has_recent_store_access() const;

  /// Records that a server or a client has this map, and this fence. Both must have been in the store.
  void record_reported_version(ClusterId cluster, MapVersion version, const MapFence& fence = {});
  /// Tries to store a successor of get_map(). Requires can_propose().
  void propose_map(MapDecision decision);
  /// Returns what the recovery waits for. Requires get_fence().
  [[nodiscard]] Status get_recovery_status(const ServerViews& servers, const ServerThreads& replaced_threads) const;
  /// Takes the next step of a recovery, if it can do without `removed_servers`. Requires get_fence().
  void advance_recovery(const ServerViews& servers, const ServerThreads& replaced_threads,
                        const std::vector<ServerId>& removed_servers = {});
  /// Takes a map that has been stored, unless it is not a successor of get_map(). Requires has_read_store().
  Status offer_map(ClusterMap map);

 private:
  /// What the store is known to have held.
  struct Evidence {
    ClusterId cluster{};  // 0 while this manager has no map, and the reports of all clusters count.
    MapVersion version{};
    std::set<MapFence> fences{MapFence{}};

    /// Whether `record`, which was read later, can only be the result of a rollback.
    [[nodiscard]] bool proves_rollback(const MapRecord& record) const;
  };

  [[nodiscard]] bool can_write() const { return !is_busy_ && store_status_.is_ok() && stored_version_ == map_.version; }
  [[nodiscard]] Evidence get_evidence() const;
  [[nodiscard]] RecoveryCause get_recovery_cause() const;
  Status adopt_map(ClusterMap map);
  /// Adopts the map of `stored` if it is newer. Returns an error if it belongs to another cluster.
  Status adopt_record(const MapRecord& stored);
  void read_map();
  void write_map(const ClusterMap& map, const std::optional<MapFence>& fence);
  void write_successor(MapDecision decision, MapVersion version, const std::optional<MapFence>& fence);
  void write_new_fence();
  /// `evidence` is that at the start of the call.
  void handle_result(const Evidence& evidence, const Status& status, const std::string& record);
  void set_store_status(Status status);

  Transport& transport_;
  ConfigStore& store_;
  TimePoint start_time_ = transport_.get_time();
  std::function<void(bool)> on_new_map_;
  Timer read_timer_;
  TimePoint next_write_check_time_;
  TimePoint pending_call_start_time_;
  TimePoint completed_call_start_time_;
  ClusterMap map_;
  ClusterMap lost_map_;  // While neither the store nor this manager has a map: the newest that a server has offered.
  FailureHistory failure_history_;
  std::map<ClusterId, Evidence> reports_;
  // The latest record read, and its map version, fence and cause.
  std::string stored_record_;
  MapVersion stored_version_{};
  std::optional<MapFence> fence_;
  RecoveryCause stored_cause_ = RecoveryCause::kRollback;
  std::optional<TimePoint> quorum_time_;  // Since when the recovery has had its quorum.
  bool has_read_store_ = false;
  Status store_status_{StatusCode::kUnavailable, "etcd has not answered yet"};
  bool is_busy_ = false;
  // The latest proposal. Its tag identifies it in a later map even if the swap timed out.
  std::optional<uint64_t> proposal_tag_;
  MapVersion proposal_version_{};
  std::vector<std::string> proposal_reasons_;
};

}  // namespace chainps
