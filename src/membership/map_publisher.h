#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "membership/config_store.h"
#include "membership/map_decision.h"
#include "wire/transport.h"

namespace chainps {

/// Holds the newest map that a manager knows, and keeps it equal to the stored one: it adopts a newer stored map, and
/// overwrites an older one, which only a rollback of the store can produce.
class MapPublisher {
 public:
  /// `on_new_map` runs after each adoption. Its argument tells whether this manager proposed the map.
  MapPublisher(Transport& transport, ConfigStore& store, std::function<void(bool)> on_new_map);

  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  /// Returns the outcome of the latest access to the store.
  [[nodiscard]] const Status& get_store_status() const { return store_status_; }
  [[nodiscard]] bool can_propose() const {
    return !is_busy_ && store_status_.is_ok() && map_.version >= get_reported_version();
  }
  [[nodiscard]] bool has_read_store() const { return has_read_store_; }
  /// Whether the store is new or was wiped. The restore of a checkpoint instead leaves a record of version 0.
  [[nodiscard]] bool is_store_empty() const { return map_.version == 0 && stored_record_.empty(); }

  /// Records that a server or a client has this map. No older one gets a successor from now on, even if it fails.
  void record_reported_version(ClusterId cluster, MapVersion version);
  /// Tries to store a successor of get_map(). Requires can_propose().
  void propose_map(MapDecision decision);
  /// Adopts a map that has been stored, unless it is not a successor of get_map().
  Status adopt_map(ClusterMap map);

 private:
  [[nodiscard]] MapVersion get_reported_version() const;
  void read_map();
  void write_map(const ClusterMap& map);
  /// `reported_version` is that at the start of the call, which only a rolled-back store can lack.
  void handle_result(MapVersion reported_version, const Status& status, const std::string& record);
  void set_store_status(Status status);

  Transport& transport_;
  ConfigStore& store_;
  std::function<void(bool)> on_new_map_;
  Timer read_timer_;
  ClusterMap map_;
  std::map<ClusterId, MapVersion> reported_versions_;
  std::string stored_record_;
  bool has_read_store_ = false;
  Status store_status_{StatusCode::kUnavailable, "etcd has not answered yet"};
  bool is_busy_ = false;
  // The latest proposal. Its tag identifies it in a later map even if the swap timed out.
  std::optional<uint64_t> proposal_tag_;
  std::vector<std::string> proposal_reasons_;
};

}  // namespace chainps
