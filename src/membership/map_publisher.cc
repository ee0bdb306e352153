#include "membership/map_publisher.h"

#include "base/containers.h"
#include "base/error.h"
#include "base/log.h"
#include "base/test_hooks.h"
#include "membership/stored_record.h"

namespace chainps {
namespace {

constexpr size_t kLineageLength = 32;
/// Heartbeats announce new maps sooner. This read detects an outage or a rollback of the store.
constexpr Duration kReadInterval = 500ms;
constexpr Duration kRetryDelay = 50ms;

}  // namespace

MapPublisher::MapPublisher(Transport& transport, ConfigStore& store, std::function<void(bool)> on_new_map)
    : transport_(transport),
      store_(store),
      on_new_map_(std::move(on_new_map)),
      read_timer_(transport, [this] { read_map(); }) {
  read_timer_.fire_within(0ms);
}

void MapPublisher::propose_map(MapDecision decision) {
  ClusterMap& map = decision.map;
  if (map.version++ == 0) map.cluster_id = ClusterId{transport_.generate_random() | 1};
  if (map.lineage.size() >= kLineageLength) map.lineage.erase(map.lineage.begin());
  map.lineage.push_back(transport_.generate_random());
  proposal_tag_ = map.lineage.back();
  proposal_reasons_ = std::move(decision.reasons);
  write_map(map);
}

Status MapPublisher::adopt_map(ClusterMap map) {
  if (Status status = validate_successor_map(map_, map); !status.is_ok()) return status;
  const bool is_proposer = proposal_tag_ && contains_value(map.lineage, *proposal_tag_);
  if (is_proposer) {
    for (const std::string& reason : proposal_reasons_) write_log("map {}: {}", map_.version + 1, reason);
  }
  proposal_tag_.reset();
  map_ = std::move(map);
  on_new_map_(is_proposer);
  return {};
}

void MapPublisher::record_reported_version(ClusterId cluster, MapVersion version) {
  MapVersion& highest_version = reported_versions_[cluster];
  highest_version = std::max(highest_version, version);
}

MapVersion MapPublisher::get_reported_version() const {
  MapVersion highest_version = 0;
  for (const auto& [cluster, version] : reported_versions_) {
    if (map_.version == 0 || cluster == map_.cluster_id) highest_version = std::max(highest_version, version);
  }
  return highest_version;
}

void MapPublisher::read_map() {
  is_busy_ = true;
  store_.read_record(kMapKey, std::bind_front(&MapPublisher::handle_result, this, get_reported_version()));
}

void MapPublisher::write_map(const ClusterMap& map) {
  is_busy_ = true;
  read_timer_.cancel();
  store_.compare_and_swap(kMapKey, stored_record_, encode_record(map),
                          std::bind_front(&MapPublisher::handle_result, this, get_reported_version()));
}

void MapPublisher::handle_result(MapVersion reported_version, const Status& status, const std::string& record) {
  is_busy_ = false;
  ClusterMap stored;
  Status outcome = decode_record(kMapKey, status, record, stored);
  if (outcome.is_ok()) {
    stored_record_ = record;
    has_read_store_ = true;
    if (stored.version >= map_.version && stored != map_) outcome = adopt_map(stored);
  }
  if (outcome.is_ok() && map_.version < reported_version) {
    outcome = make_status(StatusCode::kDataLoss,
                          "etcd was rolled back to map version {}; waiting for a server that has version {}",
                          stored.version, reported_version);
  }
  set_store_status(std::move(outcome));
  if (store_status_.is_ok() && stored.version < map_.version) {
    // If the result was merely overtaken by a map from a server, this swap fails and returns the current record.
    record_probe("manager_writes_map_back");
    write_map(map_);
  } else {
    read_timer_.fire_within(store_status_.is_ok() ? kReadInterval : kRetryDelay);
  }
}

void MapPublisher::set_store_status(Status status) {
  if (status.code != store_status_.code) {
    write_log("{}", status.is_ok() ? "etcd is available" : "cannot reconfigure: " + status.message);
  }
  store_status_ = std::move(status);
}

}  // namespace chainps
