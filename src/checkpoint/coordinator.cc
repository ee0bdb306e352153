#include "checkpoint/coordinator.h"

#include <set>

#include "base/check.h"
#include "base/error.h"
#include "base/test_hooks.h"

namespace chainps {
namespace {

using Peer = CheckpointTaskPoller::Peer;

constexpr Duration kCoordinatorTickInterval = 5ms;
constexpr uint64_t kTicksPerMapRequest = 20;
constexpr uint64_t kTicksPerMergeSuspension = 50;
/// How long a scan waits for the managers to evict a server whose task has failed.
constexpr Duration kEvictionTimeout = 2s;

using WritersByRange = std::map<std::pair<RangeId, Arc>, std::vector<ServerId>>;

/// A range keeps its `previous` writers while they all remain members.
std::vector<ServerId> choose_writers(const RangeConfig& range, const WritersByRange& previous, bool is_shared) {
  const auto found = previous.find({range.id, range.arc});
  if (found != previous.end() &&
      std::ranges::all_of(found->second, std::bind_front(&RangeConfig::has_member, &range))) {
    return found->second;
  }
  if (!previous.empty()) record_probe("checkpoint_range_reassigned");
  return {range.members.begin(), is_shared && !range.members.empty() ? range.members.begin() + 1 : range.members.end()};
}

/// Every thread of every available server takes part, so that a repair during the attempt does not end it.
std::vector<Peer> plan_tasks(const ClusterMap& map, CheckpointId id, const CheckpointOptions& options,
                             std::span<const Peer> previous_peers) {
  WritersByRange previous_writers;
  for (const Peer& peer : previous_peers) {
    for (const RangeAssignment& range : peer.request.ranges) {
      previous_writers[{range.range, range.arc}].push_back(peer.server.id);
    }
  }
  std::map<ServerId, std::vector<const RangeConfig*>> ranges_by_writer;
  for (const RangeConfig& range : map.ranges) {
    for (const ServerId writer : choose_writers(range, previous_writers, options.is_shared)) {
      ranges_by_writer[writer].push_back(&range);
    }
  }
  std::vector<Peer> peers;
  for (const auto& server : map.servers) {
    if (!server.is_available()) continue;
    // A drained server may exit at any time, which must not end the attempt.
    if (server.is_drain_requested && map.count_held_ranges(server.info.id) == 0) continue;
    const ServerInfo& info = server.info;
    const size_t first_index = peers.size();
    for (uint32_t thread_index = 0; thread_index < info.thread_count; ++thread_index) {
      peers.push_back({info, thread_index, {id, info.id, CheckpointPhase::kScan, options.directory}});
      peers.back().request.is_volatile = options.is_volatile;
      if (options.parent) peers.back().request.parent = options.parent->id;
    }
    for (const RangeConfig* range : ranges_by_writer[info.id]) {
      peers[first_index + range->get_thread_index(info)].request.ranges.push_back({range->id, range->arc});
    }
  }
  return peers;
}

std::set<TableId> list_dropped_tables(std::span<const Peer> peers) {
  std::set<TableId> dropped_ids;
  for (const Peer& peer : peers)
    dropped_ids.insert(peer.response.dropped_tables.begin(), peer.response.dropped_tables.end());
  return dropped_ids;
}

/// Adds the replicas' tables to those of the catalog, which may have lost some in a rollback of etcd. The catalog was
/// read after the files ended, so a replica's table replaces one that has taken its name since.
std::vector<TableRecord> list_saved_tables(std::vector<TableRecord> tables, std::span<const Peer> peers) {
  const std::set<TableId> dropped_ids = list_dropped_tables(peers);
  std::erase_if(tables, [&](const TableRecord& table) { return dropped_ids.contains(table.id); });
  std::map<std::string, size_t> indexes;
  for (const TableRecord& table : tables) indexes.emplace(table.spec.name, &table - tables.data());
  std::set<TableId> replica_ids;
  for (const Peer& peer : peers) {
    for (const TableRecord& table : peer.response.tables) replica_ids.insert(table.id);
  }
  for (const Peer& peer : peers) {
    for (const TableRecord& table : peer.response.tables) {
      if (dropped_ids.contains(table.id)) continue;
      const auto [entry, is_new] = indexes.try_emplace(table.spec.name, tables.size());
      if (is_new) tables.push_back(table);
      if (!replica_ids.contains(tables[entry->second].id)) tables[entry->second] = table;
    }
  }
  return tables;
}

void record_source_map(const ClusterMap& map, CheckpointSource& source) {
  source.restore_generation = map.origin.restore_generation;
  source.cluster_id = map.cluster_id;
  source.map_version = map.version;
  for (const ServerRecord& server : map.servers) {
    if (!map.has_crashed(server.info.id)) source.servers.push_back({server.info.name, server.info.address});
  }
}

}  // namespace

CheckpointCoordinator::CheckpointCoordinator(Transport& transport, const std::vector<std::string>& manager_addresses,
                                             CheckpointOptions options)
    : transport_(transport),
      options_(std::move(options)),
      managers_(transport, manager_addresses,
                [this](const ClusterMap& map) {
                  if (router_) router_->update_map(map);
                }),
      manifest_{CheckpointId{transport.generate_random()}},
      tick_timer_(transport, [this] { handle_tick(); }) {
  manifest_.source.manager_addresses = manager_addresses;
  managers_.start_call<OpenSessionResponse>(OpenSessionRequest{},
                                            std::bind_front(&CheckpointCoordinator::start_scan, this));
}

void CheckpointCoordinator::start_scan(const OpenSessionResponse& response) {
  const Status status = response.status.is_ok() ? validate_successor_map({}, response.map) : response.status;
  if (!status.is_ok()) return finish_attempt(status);
  if (options_.cluster_id.value_or(response.map.cluster_id) != response.map.cluster_id)
    return finish_attempt({StatusCode::kWrongCluster, "a restore has replaced the model since the checkpoint began"});
  options_.cluster_id = response.map.cluster_id;
  scan_map_ = response.map;
  router_ = std::make_unique<Router>(
      transport_, scan_map_, RouterOptions{.managers = &managers_, .handle_failure = [this](const Status& failure) {
                                             finish_attempt(failure);
                                           }});
  tasks_ = std::make_unique<CheckpointTaskPoller>(transport_);
  assign_ranges();
  handle_tick();
}

void CheckpointCoordinator::assign_ranges() {
  scan_map_ = router_->get_routes().get_map();
  tasks_->set_peers(plan_tasks(scan_map_, manifest_.id, options_, tasks_->get_peers()));
  for (const Peer& peer : tasks_->get_peers()) {
    for (const RangeAssignment& range : peer.request.ranges) {
      assigned_names_.insert(get_range_file_name(manifest_.id, {range.range, peer.server.id, peer.server.name}));
    }
  }
}

Status CheckpointCoordinator::check_tasks() {
  const Status& status = tasks_->get_status();
  if (status.code != StatusCode::kUnavailable || !is_scanning()) {
    failure_time_.reset();
    return status;
  }
  if (!failure_time_) failure_time_ = transport_.get_time();
  return transport_.get_time() < *failure_time_ + kEvictionTimeout ? Status{} : status;
}

void CheckpointCoordinator::handle_tick() {
  const bool is_publishing = phase_ == CheckpointPhase::kPublish;
  if (is_scanning() && router_->get_routes().get_map().version != scan_map_.version) assign_ranges();
  for (const Status& status : {check_map(), check_tasks()}) {
    if (!status.is_ok() && !is_publishing) return finish_attempt(status);
  }
  tick_timer_.fire_within(kCoordinatorTickInterval);
  if (++tick_count_ % kTicksPerMapRequest == 0) managers_.request_map(router_->get_routes().get_map());
  tasks_->send_requests();
  if (barrier_ && phase_ <= CheckpointPhase::kSync && ++cut_tick_count_ % kTicksPerMergeSuspension == 0)
    suspend_merging();
  if (is_publishing) return check_publication();
  if (tasks_->is_phase_done() && tasks_->get_status().is_ok() && !std::exchange(is_between_phases_, true))
    finish_phase();
}

// The cut cannot divide merged pushes, and a barrier suspends merging for only a second.
void CheckpointCoordinator::suspend_merging() {
  merge_suspension_ = std::make_unique<BatchCall>(
      *router_, [](const Status&) {}, std::vector{make_request({.operation = Operation::kBarrier})});
  merge_suspension_->start();
}

Status CheckpointCoordinator::check_map() {
  const ClusterMap& map = router_->get_routes().get_map();
  const auto is_task = [this](ServerId server) { return scan_map_.is_available(server); };
  for (const RangeConfig& range : map.ranges) {
    if (range.is_lost) return make_status(StatusCode::kDataLoss, "range {} is lost", to_underlying(range.id));
    if (range.members.empty() || !std::ranges::all_of(range.members, is_task)) {
      return make_status(StatusCode::kUnavailable, "range {} is being repaired or moved", to_underlying(range.id));
    }
  }
  if (!std::ranges::equal(map.ranges, scan_map_.ranges, {}, &RangeConfig::arc, &RangeConfig::arc))
    return {StatusCode::kUnavailable, "a range has split"};
  for (const Peer& peer : tasks_->get_peers()) {
    if (!map.is_available(peer.server.id))
      return make_status(StatusCode::kUnavailable, "server {:?} has left", peer.server.name);
  }
  return {};
}

void CheckpointCoordinator::finish_phase() {
  if (phase_ == CheckpointPhase::kScan) {
    dropped_before_cut_ = list_dropped_tables(tasks_->get_peers());
    barrier_ = std::make_unique<BatchCall>(*router_, std::bind_front(&CheckpointCoordinator::start_cut, this),
                                           std::vector{make_request({.operation = Operation::kAdvanceWriteTime})});
    barrier_->start();
  } else if (phase_ == CheckpointPhase::kStop) {
    Cut cut;
    for (const Peer& peer : tasks_->get_peers()) cut.add_commits(peer.response.commits);
    manifest_.cut = cut.list_commits();
    barrier_ = std::make_unique<BatchCall>(*router_, continue_with_phase(CheckpointPhase::kSync),
                                           std::vector{make_request({.operation = Operation::kBarrier})});
    barrier_->start();
  } else if (phase_ == CheckpointPhase::kSync) {
    // The files lack the rows of such a table, although the cut may precede the pushes that were meant to replace them.
    if (!std::ranges::includes(dropped_before_cut_, list_dropped_tables(tasks_->get_peers())))
      return finish_attempt({StatusCode::kUnavailable, "a table was dropped during the cut"});
    catalog_call_id_ = managers_.start_call<TableResponse>(
        TableRequest{.action = TableAction::kList}, std::bind_front(&CheckpointCoordinator::build_manifest, this));
  } else {
    publish_manifest();
  }
}

void CheckpointCoordinator::start_cut(const Status& status) {
  if (!status.is_ok()) return finish_attempt(status);
  if (options_.read_unix_time_s) manifest_.unix_time_s = options_.read_unix_time_s();
  barrier_ = std::make_unique<BarrierCall>(*router_, continue_with_phase(CheckpointPhase::kStop));
  barrier_->start();
}

Completion CheckpointCoordinator::continue_with_phase(CheckpointPhase phase) {
  return [this, phase](const Status& barrier_status) {
    const Status status = barrier_status.is_ok() ? check_map() : barrier_status;
    if (!status.is_ok()) return finish_attempt(status);
    start_phase(phase, [this](Peer& peer) {
      for (RangeAssignment& range : peer.request.ranges) {
        const auto range_index = static_cast<uint32_t>(scan_map_.find_range_index(range.arc.first));
        range.barrier_index = router_->get_routes().get_route(range_index).progress.highest_index;
      }
    });
  };
}

void CheckpointCoordinator::build_manifest(const TableResponse& catalog) {
  for (const Status& status : {catalog.status, tasks_->get_status()}) {
    if (!status.is_ok()) return finish_attempt(status);
  }
  manifest_.tables = list_saved_tables(catalog.tables, tasks_->get_peers());
  for (TableRecord& table : manifest_.tables) table.shorten_history();  // A restore stores them in one etcd record.
  manifest_.ranges.resize(scan_map_.ranges.size());
  std::set<WorkerId> active_workers;
  for (const Peer& peer : tasks_->get_peers()) {
    active_workers.insert(peer.response.active_workers.begin(), peer.response.active_workers.end());
    for (size_t index = 0; index < peer.request.ranges.size(); ++index) {
      const size_t range_index = scan_map_.find_range_index(peer.request.ranges[index].arc.first);
      const RangeFile& file = manifest_.ranges[range_index].emplace_back(peer.response.files.at(index));
      if (file.is_increment) manifest_.parent = options_.parent.value().make_relative(options_.directory);
    }
  }
  // A restore needs a file of every range.
  CHAINPS_CHECK(std::ranges::none_of(manifest_.ranges, [](const auto& files) { return files.empty(); }));
  manifest_.active_workers.assign(active_workers.begin(), active_workers.end());
  record_source_map(scan_map_, manifest_.source);
  if (options_.check_files) {
    if (const Status status = options_.check_files(scan_map_, manifest_); !status.is_ok())
      return finish_attempt(status);
  }
  if (options_.before_publication) options_.before_publication();
  start_phase(CheckpointPhase::kSeal, [](Peer&) {});
}

void CheckpointCoordinator::publish_manifest() {
  const Buffer manifest_file = encode_manifest_file(manifest_);
  for (const std::vector<RangeFile>& files : manifest_.ranges) {
    for (const RangeFile& file : files) assigned_names_.erase(get_range_file_name(manifest_.id, file));
  }
  start_phase(CheckpointPhase::kPublish, [&](Peer& peer) {
    if (peer.thread_index != 0) return;
    peer.request.abandoned_names.assign(assigned_names_.begin(), assigned_names_.end());
    peer.request.manifest_byte_count = manifest_file.size();
    peer.unsent_manifest = manifest_file;
  });
}

// A server that fails now may still write the manifest later. The attempt therefore completes without it, instead of
// making way for another attempt in the same directory.
void CheckpointCoordinator::check_publication() {
  size_t writer_count = 0;
  size_t written_count = 0;
  bool is_pending = false;
  for (const Peer& peer : tasks_->get_peers()) {
    if (peer.thread_index != 0) continue;
    ++writer_count;
    if (peer.response.is_done) {
      ++written_count;
    } else if (peer.status.is_ok()) {
      is_pending = is_pending || router_->get_routes().get_map().is_available(peer.server.id);
    } else if (peer.status.code != StatusCode::kUnavailable) {
      return finish_attempt(peer.status);
    }
  }
  if (is_pending) return;
  const size_t required_count = options_.is_shared ? 1 : std::clamp<size_t>(writer_count - 1, 1, 2);
  if (written_count >= required_count) return finish_attempt({});
  finish_attempt(make_status(StatusCode::kUnavailable, "only {} servers have written the manifest", written_count));
}

void CheckpointCoordinator::start_phase(CheckpointPhase phase, const std::function<void(Peer&)>& edit_request) {
  // Each phase relies on every server having finished the previous one: see the steps in coordinator.h.
  CHAINPS_CHECK(is_between_phases_ && to_underlying(phase) == to_underlying(phase_) + 1);
  phase_ = phase;
  is_between_phases_ = false;
  tasks_->start_phase(phase, edit_request);
}

void CheckpointCoordinator::finish_attempt(const Status& status) {
  if (outcome_) return;
  // After a success the catalog expires earlier checkpoints, so this one must have its manifest.
  CHAINPS_CHECK(!status.is_ok() || phase_ == CheckpointPhase::kPublish);
  outcome_ = status;
  tick_timer_.cancel();
  managers_.cancel_call(catalog_call_id_);
  managers_.close_connections();
  if (!tasks_) return;
  router_->stop();
  if (!status.is_ok())
    tasks_->send_end(phase_ == CheckpointPhase::kPublish ? CheckpointPhase::kRelease : CheckpointPhase::kAbort);
  tasks_.reset();
}

// Entries keep arriving while a barrier is stuck, so bytes count as progress only during a phase.
uint64_t CheckpointCoordinator::get_progress() const {
  uint64_t progress = to_underlying(phase_);
  if (!tasks_ || is_between_phases_) return progress;
  for (const Peer& peer : tasks_->get_peers()) progress += peer.response.is_done ? 1 : peer.response.written_bytes;
  return progress;
}

}  // namespace chainps
