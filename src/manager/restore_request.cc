#include "manager/restore_request.h"

#include <fmt/ranges.h>

#include <ranges>
#include <thread>

#include "base/check.h"
#include "base/containers.h"
#include "base/log.h"
#include "checkpoint/catalog.h"
#include "checkpoint_tools/directory.h"
#include "checkpoint_tools/remote_files.h"
#include "checkpoint_tools/removal.h"
#include "checkpoint_tools/verification.h"
#include "client/blocking_calls.h"
#include "manager/catalog_record.h"
#include "manager/etcd_records.h"
#include "manager/restore_follow_up.h"
#include "membership/store/map_record.h"
#include "os/location.h"
#include "os/polling.h"
#include "os/random_id.h"
#include "os/unix_time.h"
#include "queue/queue_store.h"
#include "ring/placement.h"
#include "rows/memory_source.h"

namespace chainps {
namespace {

/// Bounds the files that a killed command, or a restore that never finishes, keeps in another cluster's directory.
constexpr int64_t kFileHoldLifetimeS = 86'400;

bool has_common_manager(const ClusterFile& cluster, const CheckpointSource& source) {
  return std::ranges::find_first_of(cluster.managers, source.manager_addresses) != cluster.managers.end();
}

/// Whether the managers of `cluster` once had the map of `source`, and etcd now has the older `stored_map`, or none.
bool is_source_map_lost(const ClusterFile& cluster, const CheckpointSource& source, const ClusterMap& stored_map) {
  // A restore into another deployment replaces none of the servers of `source`.
  if (!has_common_manager(cluster, source)) return false;
  if (stored_map.origin.restore_generation != source.restore_generation)
    return stored_map.origin.restore_generation < source.restore_generation;
  return stored_map.cluster_id != source.cluster_id || stored_map.version < source.map_version;
}

/// One call of submit_restore().
class RestoreSubmission {
 public:
  RestoreSubmission(const ClusterFile& cluster, const RestoreOptions& options) : cluster_(cluster), options_(options) {}
  RestoreSubmission(const RestoreSubmission&) = delete;
  RestoreSubmission& operator=(const RestoreSubmission&) = delete;
  ~RestoreSubmission() {
    if (may_be_submitted_ || !may_have_hold_) return;
    store_file_hold(cluster_, follow_up_.hold, /*is_held=*/false, /*uses_servers=*/!is_offline_);
    if (request_.kept_tables && !has_inherited_tables()) remove_temporary_checkpoint(cluster_, temporary_location_);
    try {
      constexpr Duration kReleaseTimeout = 2s;
      EtcdClient etcd(cluster_, kReleaseTimeout);
      catalog_record_.update_catalog(etcd,
                                     [this](CheckpointCatalog& catalog) { catalog.release_hold(temporary_location_); });
    } catch (const std::exception& error) {
      write_warning("the managers keep {:?} for up to a day: {}", request_.location, error.what());
    }
  }

  SubmittedRestore submit_restore() {
    is_offline_ = options_.is_offline || ((options_.verifies_only || options_.assumes_stopped) && !has_live_manager());
    if (options_.verifies_only) {
      read_manifest();
      verify_checkpoint();
      find_live_servers();
      check_memory(choose_server_count(/*is_in_place=*/count_serving_servers() >= cluster_.replica_count));
      return {manifest_};
    }
    EtcdClient etcd(cluster_, options_.timeout);
    const ClusterMap initial_map = decode_stored_map(etcd.read_record(kMapKey)).map;
    const uint64_t initial_restore_id = initial_map.origin.restore_id;
    if (!options_.location.empty()) {
      read_manifest();
      read_chain(etcd);
      hold_chain(etcd, initial_map.cluster_id);
      store_file_hold(cluster_, follow_up_.hold, /*is_held=*/true, /*uses_servers=*/!is_offline_);
      verify_checkpoint();
      check_catalog_entry(etcd);
    }
    finish_earlier_follow_up(etcd);
    if (options_.select_kept_tables) save_kept_tables(etcd);
    follow_up_.restore_id = request_.id = generate_random_id();
    find_live_servers();
    wait_for_requested_servers();
    read_queues(etcd);
    if (get_encoded_size(follow_up_.queues) > RestoreFollowUp::kMaxQueueBytes) {
      unstored_queues_ = std::exchange(follow_up_.queues, {});
      if (options_.report_progress)
        options_.report_progress("If this command is interrupted, add the queues' shards since the checkpoint again.");
    }
    // Servers that start during the wait below are only the first of a cluster that was down.
    const bool is_in_place = count_serving_servers() >= cluster_.replica_count;
    const TimePoint deadline = TimePoint::clock::now() + options_.timeout;
    for (bool has_reported = false;; std::this_thread::sleep_for(kSharePollInterval), find_live_servers()) {
      const bool is_term_confirmed = etcd.is_term_confirmed();  // A manager fences the map before it confirms a term.
      const StoreResult result = etcd.read_record(kMapKey);
      const MapRecord stored = decode_stored_map(result);
      // Invariant: a command that has stalled replaces no cluster that a later one has restored, and workers may train.
      if (stored.map.origin.restore_id != initial_restore_id)
        throw_error(StatusCode::kConflict, "another restore has replaced the cluster since this one began");
      const std::vector<std::string> silent_names = plan_acknowledgements(etcd, stored, is_term_confirmed);
      if (silent_names.empty()) {
        const ClusterMap map = plan_cluster(stored.map, is_in_place);
        if (!chain_.empty()) hold_chain(etcd, stored.map.cluster_id, /*is_verified=*/true);
        if (try_replace_cluster(etcd, result.value, map, initial_restore_id))
          return {manifest_, map.origin, !has_enough_servers(map), request_.kept_tables.value_or(KeptTables{}).location,
                  std::move(unstored_queues_)};
        continue;
      }
      const std::string names =
          fmt::format("[{}] do not answer, and may still serve workers", fmt::join(silent_names, ", "));
      if (TimePoint::clock::now() >= deadline) {
        throw_error(StatusCode::kConflict,
                    "servers {}; start them on their data directories, or pass --assume-stopped if their machines "
                    "are off. Nothing has been changed",
                    names);
      }
      if (!std::exchange(has_reported, true) && options_.report_progress) {
        options_.report_progress(
            fmt::format("Servers {}. Start the servers on their data directories within {} s, or repeat this with "
                        "--assume-stopped if their machines are off.",
                        names, options_.timeout / 1s));
      }
    }
  }

 private:
  bool has_live_manager() try {
    constexpr Duration kManagerTimeout = 5s;
    fetch_status(cluster_, std::min(options_.timeout, kManagerTimeout));
    return true;
  } catch (const Error& error) {
    if (error.get_code() != StatusCode::kTimeout) throw;
    return false;
  }

  std::vector<ServerInfo> list_reachable_servers() {
    if (!is_offline_) status_ = fetch_status(cluster_, options_.timeout);
    return status_.list_reachable_servers();
  }

  void read_manifest() {
    const std::string location = resolve_location(options_.location);
    manifest_ = is_offline_ ? CheckpointDirectory(location).get_manifest()
                            : find_manifest(cluster_, location, options_.timeout);
    if (options_.expected_id != CheckpointId{} && manifest_.id != options_.expected_id) {
      throw_error(
          StatusCode::kConflict,
          "{:?} has a checkpoint of {}, which is not the one that the catalog lists there; name a checkpoint by "
          "its path. Nothing has been changed",
          location, format_unix_time(manifest_.unix_time_s));
    }
    request_ = {.location = location,
                .checkpoint = manifest_.id,
                .unix_time_s = manifest_.unix_time_s,
                .part_count = count_parts(manifest_),
                .tables = manifest_.tables};
  }

  /// Sets `chain_`, and gives each location the spelling that the catalog has.
  void read_chain(EtcdClient& etcd) {
    std::vector<CheckpointChain::Checkpoint> chain;
    try {
      chain = CheckpointDirectory(request_.location, manifest_).list_chain();
    } catch (const Error&) {
      if (is_offline_) throw;
      chain = download_chain(cluster_, request_.location, manifest_, options_.timeout);
    }
    const CheckpointCatalog catalog = catalog_record_.read_catalog(etcd);
    for (const auto& [location, manifest] : chain) {
      chain_.push_back(make_saved_entry(find_listed_spelling(catalog, location, manifest.id),
                                        CheckpointOrigin::kRestored, manifest));
      // The catalog's hold does not bind the managers of another cluster.
      const CatalogEntry* entry = find_element(catalog.checkpoints, manifest.id, &CatalogEntry::id);
      if (is_periodic_directory(location) && !has_common_manager(cluster_, manifest.source) &&
          (entry == nullptr || entry->origin != CheckpointOrigin::kPeriodic))
        follow_up_.hold.directories.push_back(location);
    }
    request_.location = chain_.front().directory;
  }

  /// Invariant: the hold precedes the verification, so no verified file is removed before the restore has ended.
  void hold_chain(EtcdClient& etcd, ClusterId cluster_id, bool is_verified = false) {
    may_have_hold_ = true;
    catalog_record_.update_catalog(etcd, [&, unix_time_s = get_unix_time_s()](CheckpointCatalog& catalog) {
      throw_if_error(catalog.record_hold(temporary_location_, cluster_id, unix_time_s, chain_));
      if (is_verified) catalog.record_verified(chain_);
    });
  }

  void verify_checkpoint() {
    verifier_.emplace(cluster_, request_.location, manifest_, [this] { return list_reachable_servers(); });
    row_counts_ = verifier_->verify_files();
  }

  /// The managers may not have added the shards of an interrupted command yet.
  void finish_earlier_follow_up(EtcdClient& etcd) const try {
    constexpr Duration kFollowUpTimeout = 10s;
    if (options_.cluster_file.empty() || is_offline_) return;
    run_restore_follow_up(cluster_, options_.cluster_file, etcd, std::min(options_.timeout, kFollowUpTimeout), {});
  } catch (const Error& error) {
    write_warning("cannot finish the previous restore: {}", error.what());
  }

  /// Invariant: an unfinished restore has no readable queue, so the next takes over the shards of its follow-up.
  void read_queues(EtcdClient& etcd) {
    if (options_.select_kept_tables || select_queue_tables(manifest_.tables).empty()) return;
    follow_up_.checkpoint_cluster = manifest_.source.cluster_id;
    std::string failure = live_servers_.empty() ? "no server runs" : "a restore is unfinished";
    try {
      if (!options_.cluster_file.empty() && !live_servers_.empty() && !is_restore_unfinished(etcd))
        return void(follow_up_.queues = read_current_queues(options_.cluster_file, manifest_, options_.timeout));
    } catch (const Error& error) {
      failure = error.what();
    }
    if (auto earlier = read_record<RestoreFollowUp>(etcd, RestoreFollowUp::kKey);
        earlier.checkpoint_cluster == follow_up_.checkpoint_cluster)
      follow_up_.queues = std::move(earlier.queues);
    if (!options_.report_progress || (!follow_up_.queues.empty() && is_restore_unfinished(etcd))) return;
    options_.report_progress(fmt::format(
        "The queues have only the shards of the checkpoint ({}). Add any later ones, and any later seal, again.",
        failure));
  }

  /// Returns the location of a checkpoint of the current tables. An unfinished rollback has no tables to save, but its
  /// own checkpoint has them.
  std::string locate_kept_tables(EtcdClient& etcd) const {
    if (!is_restore_unfinished(etcd)) return temporary_location_;
    const auto stored = read_record<RestoreRequest>(etcd, RestoreRequest::kKey);
    if (stored.kept_tables && stored.id == decode_stored_map(etcd.read_record(kMapKey)).map.origin.restore_id)
      return stored.kept_tables->location;
    throw Error(StatusCode::kConflict,
                "an unfinished restore has already discarded the queues' positions; omit --skip-data. Nothing has been "
                "changed");
  }

  static bool is_restore_unfinished(EtcdClient& etcd) {
    return read_record<OwnerNumber>(etcd, kOwnersKey) == kOwnerDuringRestore;
  }

  [[nodiscard]] bool has_inherited_tables() const {
    return request_.kept_tables && request_.kept_tables->location != temporary_location_;
  }

  void save_kept_tables(EtcdClient& etcd) {
    request_.skipped_tables = options_.select_kept_tables(request_.tables);
    std::erase_if(request_.tables,
                  [this](const TableRecord& table) { return contains_value(request_.skipped_tables, table.id); });
    CHAINPS_CHECK(may_have_hold_);  // It has the managers remove this checkpoint if the command is interrupted.
    const std::string location = locate_kept_tables(etcd);
    const Manifest current = location == temporary_location_ ? write_checkpoint(cluster_, location, options_.timeout)
                                                             : find_manifest(cluster_, location, options_.timeout);
    KeptTables& kept =
        request_.kept_tables.emplace(KeptTables{location, current.id, static_cast<PartIndex>(current.ranges.size())});
    const std::vector<TableId> kept_ids = options_.select_kept_tables(current.tables);
    for (const TableRecord& table : current.tables) {
      if (!contains_value(kept_ids, table.id)) {
        kept.skipped_tables.push_back(table.id);
      } else if (const TableRecord* other = find_element(request_.tables, table.id, &TableRecord::id)) {
        throw_error(StatusCode::kConflict,
                    "{:?} cannot be kept, because the checkpoint is of another history, in which {:?} has its id. "
                    "Nothing has been changed",
                    table.spec.name, other->spec.name);
      } else {
        request_.tables.push_back(table);
      }
    }
  }

  /// The only reachable copy may be on a server that was down when its path was reused.
  void check_catalog_entry(EtcdClient& etcd) {
    const CheckpointCatalog catalog = catalog_record_.read_catalog(etcd);
    const CatalogEntry* entry = find_element(catalog.checkpoints, request_.location, &CatalogEntry::directory);
    if (entry == nullptr || !entry->is_saved() || entry->holders.empty() || entry->id == CheckpointId{} ||
        entry->id == manifest_.id || entry->unix_time_s < manifest_.unix_time_s)
      return;
    throw_error(StatusCode::kConflict,
                "the reachable files in {:?} are of {}, but the catalog lists another checkpoint there, of {}; start "
                "its holders, or move these files to another path",
                request_.location, format_unix_time(manifest_.unix_time_s), format_unix_time(entry->unix_time_s));
  }

  /// The managers still report a server that has just ended as reachable.
  void find_live_servers() {
    ShareCoordinator coordinator(cluster_, {}, 0);
    coordinator.poll_servers(list_reachable_servers());
    live_servers_ = coordinator.list_live_servers();
  }

  /// A running cluster is not given up for one that could not start.
  void wait_for_requested_servers() {
    const auto has_servers = [this] {
      if (count_serving_servers() < options_.server_count) find_live_servers();
      return count_serving_servers() >= options_.server_count;
    };
    if (live_servers_.empty() || has_servers()) return;
    const auto describe_lack = [this] {
      return fmt::format("--servers is {}, but {} run besides spares", options_.server_count, count_serving_servers());
    };
    if (options_.report_progress)
      options_.report_progress(
          fmt::format("{}. Start the servers within {} s.", describe_lack(), options_.timeout / 1s));
    if (!poll_until(has_servers, options_.timeout, kSharePollInterval))
      throw_error(StatusCode::kInvalidArgument, "{}. Nothing has been changed", describe_lack());
  }

  [[nodiscard]] bool will_serve(const ServerInfo& server) const {
    return contains_value(live_servers_, server) && !is_spare_after_restore(status_.map, server);
  }

  [[nodiscard]] uint32_t count_serving_servers() const {
    return std::ranges::count_if(live_servers_, [this](const ServerInfo& server) { return will_serve(server); });
  }

  [[nodiscard]] bool has_enough_servers(const ClusterMap& map) const {
    return map.origin.server_count != 0 && count_serving_servers() >= map.origin.server_count;
  }

  /// Sets the request's awaited groups. Returns the names of the servers whose acknowledgements cannot be expected.
  std::vector<std::string> plan_acknowledgements(EtcdClient& etcd, const MapRecord& stored, bool is_term_confirmed) {
    if (options_.assumes_stopped || is_offline_) return {};
    std::vector<AwaitedGroup>& groups = request_.awaited_groups;
    groups = list_awaited_groups(stored.map, !is_term_confirmed || stored.fence.has_value());
    if (stored.map.origin.restore_id != 0 &&
        !read_record<RestoreProgress>(etcd, RestoreProgress::kKey).is_acknowledged) {
      for (AwaitedGroup& group : read_record<RestoreRequest>(etcd, RestoreRequest::kKey).awaited_groups) {
        if (!contains_value(groups, group)) groups.push_back(std::move(group));
      }
    }
    remove_ended_groups(groups, live_servers_);
    std::vector<std::string> names = list_silent_names(groups, live_servers_);
    if (!is_source_map_lost(cluster_, manifest_.source, stored.map)) return names;
    // The chains may have changed since the checkpoint, and only the names of its servers are known.
    for (const CheckpointServer& server : manifest_.source.servers) {
      if (find_element(live_servers_, server.name, &ServerInfo::name) == nullptr && !contains_value(names, server.name))
        names.push_back(server.name);
    }
    return names;
  }

  ClusterMap plan_cluster(const ClusterMap& stored_map, bool is_in_place) {
    ClusterMap map = make_restored_map(stored_map, get_unix_time_s());
    map.origin.restore_id = request_.id;
    map.origin.range_count = options_.range_count;
    map.origin.server_count = choose_server_count(is_in_place);
    check_memory(map.origin.server_count);
    return map;
  }

  /// Returns 0 for that of the managers' cluster file.
  [[nodiscard]] uint32_t choose_server_count(bool is_in_place) const {
    if (options_.server_count != 0) return options_.server_count;
    if (is_in_place) return std::max(count_serving_servers(), cluster_.replica_count);
    // The cluster file does not know of drains, so a cluster that still runs keeps its size.
    const ClusterMap& map = status_.map;
    const auto is_staying = [&](ServerId server) { return !map.find_server(server)->is_drain_requested; };
    const auto is_serving = [&](const ServerInfo& server) { return contains_value(map.ring, server.id); };
    if (std::ranges::none_of(live_servers_, is_serving)) return 0;
    return std::max<uint32_t>(std::ranges::count_if(map.ring, is_staying), cluster_.replica_count);
  }

  /// Invariant: the check uses the placement of the new cluster, because no range moves or splits during the load. That
  /// placement ignores the servers' limits.
  void check_memory(uint32_t server_count) const {
    server_count = std::max(server_count != 0 ? server_count : cluster_.server_count, count_serving_servers());
    const uint32_t range_count = options_.range_count != 0 ? options_.range_count : cluster_.range_count;
    std::vector<ServerInfo> servers;
    std::ranges::copy_if(live_servers_, std::back_inserter(servers),
                         [this](const auto& info) { return will_serve(info); });
    while (servers.size() < server_count) servers.push_back({.id = ServerId{generate_random_id()}});
    for (ServerInfo& server : servers) server.starts_as_spare = false;
    const ClusterMap map = create_initial_map(servers, range_count, cluster_.replica_count, cluster_.shuffles_tokens);
    std::map<ServerId, uint64_t> replica_counts;
    for (const RangeConfig& range : map.ranges) {
      for (const ServerId member : range.members) ++replica_counts[member];
    }
    // Any server may be the fullest, because the order of the ring depends on those that have yet to start.
    const uint64_t share_bytes = std::ranges::max(replica_counts | std::views::values) *
                                 estimate_replica_bytes(manifest_.tables, row_counts_, range_count);
    const auto check_limit = [&](uint64_t limit_bytes, const std::string& owner) {
      if (MemoryUsage{share_bytes, limit_bytes}.can_copy_rows()) return;
      throw_error(
          StatusCode::kResourceExhausted,
          "the checkpoint needs about {} bytes on the fullest of {} servers with {} ranges, but the memory limit "
          "of {} is {} bytes: add servers, to the smallest failure domain first, or raise --memory-limit or "
          "--ranges. Nothing has been changed",
          share_bytes, server_count, range_count, owner, limit_bytes);
    };
    if (options_.memory_limit_bytes != 0) check_limit(options_.memory_limit_bytes, "each");
    for (const ServerStatus& server : status_.servers) {
      if (will_serve(server.info)) check_limit(server.memory_limit_bytes, fmt::format("server {:?}", server.info.name));
    }
  }

  // Invariant: the files exist when the cluster is replaced. A user or another cluster may have removed them since the
  // verification, whatever the hold.
  bool try_replace_cluster(EtcdClient& etcd, const std::string& stored_record, const ClusterMap& map,
                           uint64_t previous_restore_id) {
    if (!try_store_request(etcd, previous_restore_id)) return false;
    if (verifier_) verifier_->check_files_exist();
    verifier_.reset();  // A retry must be quick, or the map might change again.
    if (has_inherited_tables() && !is_restore_unfinished(etcd))  // Its checkpoint is then removed.
      throw Error(StatusCode::kConflict, "the earlier rollback has finished meanwhile. Nothing has been changed");
    may_be_submitted_ = true;
    may_be_submitted_ = replace_stored_cluster(etcd, stored_record, map, {});
    if (!may_be_submitted_) return false;
    try_store_request(etcd, request_.id);  // Another command may have overwritten it before the transaction.
    return true;
  }

  /// Invariant: a command that has lost to another does not overwrite the request that the managers carry out. It
  /// writes only in the generation in which the stored map has `restore_id`, and otherwise returns false.
  bool try_store_request(EtcdClient& etcd, uint64_t restore_id) const {
    const auto read_token = [&] {
      const StoreResult token = etcd.read_record(kEtcdGenerationKey);
      throw_if_error(token.status);
      return token.value;
    };
    const std::string token = read_token();
    if (decode_stored_map(etcd.read_record(kMapKey)).map.origin.restore_id != restore_id) return false;
    EtcdClient conditional_etcd(cluster_, options_.timeout);
    conditional_etcd.require_generation(token);
    try {
      write_record(conditional_etcd, RestoreRequest::kKey, request_);
      if (!follow_up_.queues.empty() || !follow_up_.hold.directories.empty())
        write_record(conditional_etcd, RestoreFollowUp::kKey, follow_up_);
    } catch (const Error&) {
      if (read_token() == token) throw;
      return false;
    }
    return true;
  }

  const ClusterFile& cluster_;
  const RestoreOptions& options_;
  bool is_offline_ = false;
  bool may_be_submitted_ = false;  // Remains true if the transaction throws.
  bool may_have_hold_ = false;
  /// Names the hold, and the checkpoint of the kept tables.
  std::string temporary_location_ =
      join_location(resolve_location(cluster_.checkpoint_directory.native()),
                    fmt::format("{}{:016x}", kRollbackCheckpointPrefix, generate_random_id()));
  Manifest manifest_;
  std::vector<CatalogEntry> chain_;  // The checkpoint, and then its ancestors.
  std::optional<CheckpointVerifier> verifier_;
  std::vector<uint64_t> row_counts_;
  StatusResponse status_;
  std::vector<ServerInfo> live_servers_;
  RestoreRequest request_;
  RestoreFollowUp follow_up_{.hold = {{}, CheckpointId{generate_random_id()}, get_unix_time_s() + kFileHoldLifetimeS}};
  std::vector<QueueBackup> unstored_queues_;
  CatalogRecord catalog_record_;
};

}  // namespace

SubmittedRestore submit_restore(const ClusterFile& cluster, const RestoreOptions& options) {
  if (options.server_count != 0 && options.server_count < cluster.replica_count) {
    throw_error(StatusCode::kInvalidArgument, "server_count is {}, expected at least replica_count ({})",
                options.server_count, cluster.replica_count);
  }
  if (options.range_count > kMaxRangeCount)
    throw_error(StatusCode::kInvalidArgument, "range_count is {}, expected 1 to {}", options.range_count,
                kMaxRangeCount);
  return RestoreSubmission(cluster, options).submit_restore();
}

}  // namespace chainps
