#include "membership/manager_node.h"

#include "base/containers.h"
#include "base/error.h"
#include "membership/decision/move_budget.h"
#include "membership/decision/server_actions.h"
#include "membership/decision/voters.h"
#include "membership/prefault_hints.h"
#include "membership/status/cluster_status.h"
#include "membership/store/stored_record.h"
#include "wire/codec.h"
#include "wire/ping.h"

namespace chainps {
namespace {

/// A peer that sends requests but has left this much unread is disconnected.
constexpr size_t kMaxQueuedBytes = 32 * kMiB;
/// How long a new manager waits for the first heartbeats of all servers before it settles for those of some.
constexpr Duration kStartupPeriod = 1s;
constexpr Duration kRegistryLoadInterval = 1s;
/// How long the cluster marker of a silent server prevents a new cluster.
constexpr Duration kMarkerLifetime = 5s;

bool is_valid_heartbeat(const ServerHeartbeat& heartbeat) {
  return heartbeat.server.id != ServerId{} && heartbeat.thread_index < heartbeat.server.thread_count &&
         heartbeat.server.thread_count <= kMaxServerThreadCount &&
         heartbeat.time_offset < get_heartbeat_interval(SIZE_MAX) && heartbeat.time_offset > -24h;
}

// Invariant: a manager that may have missed a restore, because it was paused or cut off from the store, gives a new
// process no map. The first map that a process adopts binds it to that cluster, even if it has inherited an older one.
bool may_send_map(const MapPublisher& publisher, const ServerHeartbeat& heartbeat) {
  const ClusterMap& map = publisher.get_map();
  const bool has_adopted_map = heartbeat.map_version != kNoMapVersion && !heartbeat.is_map_inherited;
  if (has_adopted_map && has_unconfirmed_eviction(map, publisher.get_fence())) return false;
  const bool is_withheld =
      heartbeat.map_version != kNoMapVersion && has_unconfirmed_new_eviction(map, publisher.get_fence());
  if (!is_withheld &&
      (has_adopted_map || publisher.has_recent_store_access() || map.find_server(heartbeat.server.id) != nullptr))
    return true;
  // A server whose map a recovery has abandoned needs the recovered map to report the fork, also without the store.
  return std::ranges::any_of(map.recoveries, [&](const MapRecovery& recovery) {
    return recovery.base_version < heartbeat.map_version &&
           heartbeat.map_version < recovery.base_version + kRecoveryVersionGap;
  });
}

/// Each map costs every server and client time in proportion to its size. A large cluster therefore collects the
/// changes that can wait, such as the ends of copies, for this long: 50 ms with 100 servers, and 500 ms with 1,000.
Duration get_map_interval(const ClusterMap& map) { return std::ssize(map.servers) / 100 * kHeartbeatInterval; }

/// Whether every range serves, and will continue to.
bool can_defer_decision(const ClusterMap& map, const Observations& observations) {
  const auto is_available = std::bind_front(&ClusterMap::is_available, &map);
  const auto is_serving = [&](const RangeConfig& range) {
    return !range.members.empty() && !range.is_sealed && std::ranges::all_of(range.members, is_available) &&
           std::ranges::all_of(range.joiners, is_available);
  };
  const auto is_caught_up = [](const PhaseReport& report) { return report.phase == ReplicaPhase::kCaughtUp; };
  return observations.failures.empty() && std::ranges::all_of(observations.reports, is_caught_up) &&
         std::ranges::all_of(map.ranges, is_serving);
}

}  // namespace

ManagerNode::ManagerNode(Transport& transport, ConfigStore& store, const ManagerNodeOptions& options)
    : transport_(transport),
      store_(store),
      settings_(options.settings),
      start_time_(transport.get_time()),
      publisher_(transport, store, [this](bool is_proposer) { handle_new_map(is_proposer); }),
      owners_(transport, store, registry_),
      catalog_(store, registry_),
      detector_(settings_, options.manager_addresses.size() > 1, start_time_),
      channels_(transport, registry_, get_map()),
      peers_(transport, options.manager_addresses, options.manager_index),
      recoveries_(transport, options.manager_index, options.manager_addresses.size()),
      tick_timer_(transport, [this] { handle_tick(); }),
      decision_timer_(transport, [this] { reconfigure_cluster(); }),
      answer_timer_(transport, [this] { answer_opened_sessions(); }),
      catalog_timer_(transport, [this] { catalog_replies_.send_stored_responses(); }),
      registry_timer_(transport, [this] { load_registry(); }) {
  registry_timer_.fire_within(0ms);
  tick_timer_.fire_within(kHeartbeatInterval);
}

void ManagerNode::handle_frame(ConnectionId connection, Buffer frame) {
  if (get_frame_type(frame) == LinkPing::kType) return answer_ping(transport_, connection);
  const std::optional<ConnectionId> channel = demultiplexer_.route_frame(connection, frame);
  if (!channel) return;
  // The handlers of a server's messages take its thread's channel. That of any other sender is its connection.
  const auto handler = [&](auto& message) { this->handle_message(*channel, message); };
  if (transport_.get_queued_bytes(connection) > kMaxQueuedBytes ||
      !dispatch_message<ServerHeartbeat, StopNotice, MapUpdate, RegistryUpdate, SuspectList, MapRequest,
                        OpenSessionRequest, TableRequest, StatusRequest, ServerActionRequest>(frame, handler)) {
    transport_.close_connection(connection);
    for (const ConnectionId closed : demultiplexer_.remove_connection(connection)) channels_.remove_connection(closed);
  }
}

void ManagerNode::handle_close(ConnectionId connection, CloseReason /*reason*/) {
  catalog_.cancel_changes(connection);
  for (const ConnectionId channel : demultiplexer_.remove_connection(connection)) {
    channels_.remove_connection(channel);
    foreign_servers_.remove_connection(channel);
    early_heartbeats_.erase(channel);
  }
  if (detector_.record_disconnection(connection)) schedule_decision();
}

// Invariant: a manager takes no map, registry or report from a server before the store has told it its own cluster, and
// none from another cluster. It would store them as its own.
bool ManagerNode::screen_heartbeat(ConnectionId connection, ServerHeartbeat& heartbeat) {
  if (!publisher_.has_read_store()) {
    early_heartbeats_[connection] = {transport_.get_time(), std::move(heartbeat)};
    return false;
  }
  const HistoryRelation relation = compare_history(get_map(), heartbeat);
  if (relation == HistoryRelation::kReplaced && heartbeat.is_map_inherited) {
    heartbeat.cluster_id = {};
    heartbeat.map_version = kNoMapVersion;
    heartbeat.registry = {};
    heartbeat.stored_registry.reset();
    heartbeat.promise = {};
  } else if (relation != HistoryRelation::kSame) {
    channels_.remove_connection(connection);
    foreign_servers_.handle_heartbeat(connection, heartbeat, relation, get_map());
    if (relation == HistoryRelation::kSuccessor && successor_map_.version == kNoMapVersion)
      send_on_channel(transport_, connection, encode_message(MapRequest{}));
    return false;
  }
  foreign_servers_.remove_connection(connection);
  if (foreign_servers_.has_fork()) {
    const ServiceSuspension suspension{get_map().cluster_id, foreign_servers_.check_conflicts()};
    send_on_channel(transport_, connection, encode_message(suspension));
  }
  return true;
}

void ManagerNode::handle_message(ConnectionId connection, ServerHeartbeat& heartbeat) {
  if (!is_valid_heartbeat(heartbeat) || !screen_heartbeat(connection, heartbeat)) return;
  channels_.answer_heartbeat(connection, heartbeat, publisher_.get_fence(), may_send_map(publisher_, heartbeat));
  const bool has_other_lineage = heartbeat.map_version == get_map().version
                                     ? !contains_value(get_map().lineage, heartbeat.map_tag)
                                     : channels_.is_rejected(connection);
  if (has_other_lineage && heartbeat.thread_index == 0 && may_give_up_map())
    send_on_channel(transport_, connection, encode_message(MapRequest{}));
  if (channels_.is_rejected(connection)) return;
  const uint32_t common_version = std::min(get_map().active_version, heartbeat.server.protocol_version);
  if (common_version >= ClockGrant::kVersion && publisher_.has_recent_store_access() && publisher_.can_propose())
    channels_.grant_clock(connection);
  if (servers_to_stop_.erase(heartbeat.server.id) > 0)
    send_on_channel(transport_, connection, encode_message(StopRequest{}));
  publisher_.record_reported_version(heartbeat.cluster_id, heartbeat.map_version, heartbeat.promise.fence);
  if (heartbeat.cluster_id == get_map().cluster_id)
    registry_.apply_update({.highest_owner = heartbeat.registry.highest_owner});
  // Invariant: nobody else recovers the sessions that a restore loads. A higher ballot would refuse it and its repeats.
  if (!is_restore_unfinished())
    recoveries_.record_reports(heartbeat.expired_workers, RecoveryGoal::kDeleteRecords, get_map());
  // To a head that is cut off or deposed, all workers seem silent. Recovering them would stall their pushes.
  if (heartbeat.map_version >= get_map().version && detector_.is_witness(transport_.get_time())) {
    recoveries_.record_reports(heartbeat.abandoned_workers, RecoveryGoal::kResolvePushes, get_map());
  }
  if (heartbeat.thread_index == 0) {
    const auto request = detector_.take_survey_request(heartbeat.server.id);
    if (request) send_on_channel(transport_, connection, encode_message(*request));
  }
  if (detector_.record_heartbeat(std::move(heartbeat), get_channel_connection(connection), transport_.get_time()))
    schedule_decision();
  if (catalog_replies_.has_responses()) catalog_timer_.fire_within(get_scan_interval());
  if (!opened_sessions_.empty()) answer_timer_.fire_within(get_scan_interval());
}

// Invariant: the managers give up a stored map only while it is unconfirmed, and no server that it lists is known to
// follow it. The other map is then recovered as after a wipe, so its own witnesses reveal any such server.
bool ManagerNode::may_give_up_map() const {
  const auto follows_map = [&](const ThreadView& thread) {
    return thread.heartbeat.map_version == get_map().version &&
           contains_value(get_map().lineage, thread.heartbeat.map_tag);
  };
  return successor_map_.version == kNoMapVersion && awaits_confirmation(get_map(), publisher_.get_fence()) &&
         std::ranges::none_of(detector_.get_servers(), [&](const auto& entry) {
           return entry.second.state && std::ranges::any_of(entry.second.threads, follows_map);
         });
}

void ManagerNode::handle_message(ConnectionId connection, MapUpdate& update) {
  if (!publisher_.has_read_store()) return;
  const HistoryRelation relation = compare_cluster(get_map(), update.map.cluster_id, update.map.origin);
  const bool is_successor =
      relation == HistoryRelation::kSuccessor || (has_bypassed_map(update.map, get_map()) && may_give_up_map());
  if (is_successor && !update.is_delta() && check_active_version(update.map).is_ok() &&
      validate_successor_map({}, update.map).is_ok())
    successor_map_ = update.map;
  if (relation != HistoryRelation::kSame || update.map.version <= get_map().version) return;
  ClusterMap map;
  if (!expand_map_update(get_map(), std::move(update), map))
    return send_on_channel(transport_, connection, encode_message(MapRequest{}));
  const Status status = publisher_.offer_map(std::move(map));
  if (!status.is_ok()) channels_.reject_connection(connection, status.message);
}

void ManagerNode::handle_message(ConnectionId /*connection*/, const RegistryUpdate& update) {
  if (get_map().version != kNoMapVersion && update.cluster_id == get_map().cluster_id) registry_.apply_update(update);
}

void ManagerNode::handle_message(ConnectionId /*connection*/, const StopNotice& notice) {
  detector_.record_stop(notice, transport_.get_time());
  schedule_decision();
}

void ManagerNode::handle_message(ConnectionId /*connection*/, const SuspectList& list) {
  detector_.record_suspects(list, transport_.get_time());
  schedule_decision();
}

void ManagerNode::handle_message(ConnectionId connection, const MapRequest& request) {
  if (channels_.resend_whole_map(connection)) return;
  const MapVersion known_version = request.cluster_id == get_map().cluster_id ? request.known_version : kNoMapVersion;
  // A client may be the only reachable witness of a map that the store has lost.
  publisher_.record_reported_version(get_map().cluster_id, known_version);
  if (get_map().version > known_version) send_on_channel(transport_, connection, channels_.get_map_frame());
}

void ManagerNode::handle_message(ConnectionId connection, const OpenSessionRequest& request) {
  const auto answer = [this, connection, request](const Status& status, OwnerNumber owner) {
    if (!status.is_ok()) {
      transport_.send_frame(connection, encode_message(OpenSessionResponse{request.call_id, status}));
      return;
    }
    opened_sessions_.push_back({connection, request.call_id, owner, request.creates_records});
    answer_timer_.fire_within(0ms);
  };
  if (const Status status = check_readiness(); !status.is_ok()) return answer(status, 0);
  if (is_restore_unfinished()) return answer({StatusCode::kUnavailable, kUnfinishedRestoreMessage}, 0);
  owners_.allocate_owner(answer);
}

void ManagerNode::handle_message(ConnectionId connection, TableRequest& request) {
  const auto answer = [this, connection, action = request.action](const TableResponse& response) {
    channels_.broadcast_registry();
    catalog_replies_.send_response(connection, action, response);
  };
  Status status = check_readiness();
  if (status.is_ok() && request.restore_generation > get_map().origin.restore_generation)
    status = {StatusCode::kUnavailable, "the manager has missed the restore that created the client's cluster"};
  if (status.is_ok() && request.cluster_id != ClusterId{} && request.cluster_id != get_map().cluster_id) {
    status = make_status(StatusCode::kWrongCluster, "the cluster id has changed from {:016x} to {:016x}",
                         to_underlying(request.cluster_id), to_underlying(get_map().cluster_id));
  }
  if (!status.is_ok()) return transport_.send_frame(connection, encode_message(TableResponse{request.call_id, status}));
  catalog_.handle_request(std::move(request), answer, connection);
}

Status ManagerNode::get_store_status() const {
  if (const Status& status = publisher_.get_store_status(); !status.is_ok()) return status;
  if (!publisher_.get_fence()) return check_lost_cluster();
  return publisher_.get_recovery_status(detector_.get_servers(), foreign_servers_.list_replaced_threads());
}

// Invariant: only a restore starts a cluster with the servers of an earlier one. After a wipe of the store, a silent
// server may still have the model, and workers would train an empty one.
Status ManagerNode::check_lost_cluster() const {
  if (get_map().version != kNoMapVersion || get_map().origin.restore_generation != 0) return {};
  for (const auto& [id, server] : detector_.get_servers()) {
    if (!server.threads.front().heartbeat.has_cluster_marker ||
        !server.is_heard_within(kMarkerLifetime, transport_.get_time()))
      continue;
    return make_status(StatusCode::kDataLoss,
                       "etcd has no cluster, but server {:?} has been part of one; waiting for a server that has its "
                       "map. If none is left, restore a checkpoint, or delete the servers' data directories to start "
                       "an empty cluster",
                       server.info.name);
  }
  return {};
}

// A restore ends by storing the first owner number. Unlike kOwnerDuringRestore, its absence survives a wipe.
bool ManagerNode::is_restore_unfinished() const {
  return get_map().origin.restore_generation != 0 && registry_.get_highest_owner() == 0;
}

std::string ManagerNode::describe_worker_refusal() const {
  if (is_restore_unfinished()) {
    const RestoreStatus& restore = restore_status_;
    return fmt::format("{}: {}", kUnfinishedRestoreMessage,
                       restore.problem.empty()
                           ? fmt::format("{} of {} parts are loaded", restore.loaded_part_count, restore.part_count)
                           : restore.problem);
  }
  return {};
}

StatusResponse ManagerNode::get_status() const {
  StatusResponse response =
      describe_cluster(get_map(), detector_.get_servers(), progress_, settings_, transport_.get_time());
  response.store_status = get_store_status();
  if (Status conflict = foreign_servers_.check_conflicts(); !conflict.is_ok()) {
    response.store_status = std::move(conflict);
    response.is_healthy = false;
  }
  for (ServerStatus& server : response.servers) {
    const ServerHeartbeat& heartbeat = detector_.get_servers().at(server.info.id).threads.front().heartbeat;
    server.stored_owner = heartbeat.stored_registry.value_or(heartbeat.registry).highest_owner;
  }
  if (is_restore_unfinished()) response.restore = restore_status_;
  response.worker_refusal = describe_worker_refusal();
  response.has_healthy_ranges = response.is_healthy;
  if (!response.worker_refusal.empty() || publisher_.get_fence()) response.is_healthy = false;
  response.silent_etcd_endpoints = store_.list_silent_members();
  response.failures = publisher_.get_failure_history().build_summary(transport_.get_time());
  for (const RangeConfig& range : get_map().ranges) {
    if (!range.is_sealed || response.store_status.is_ok() ||
        find_element(response.stalled_ranges, range.id, &StalledRange::range) != nullptr)
      continue;
    response.stalled_ranges.push_back(
        {range.id, "it has paused for a merge, which cannot end until etcd is available"});
    response.is_healthy = response.has_healthy_ranges = false;
  }
  if (publisher_.get_fence()) {
    for (auto& stall : response.stalled_ranges) stall.reason = response.store_status.message;
  }
  if (!checkpoint_.directory.empty()) {
    response.checkpoint = checkpoint_;
    response.checkpoint->age = transport_.get_time() - checkpoint_time_;
  }
  response.catalog = catalog_status_;
  response.needs_checkpoint = needs_checkpoint(get_map(), get_checkpoint_map_version());
  return response;
}

void ManagerNode::handle_message(ConnectionId connection, const StatusRequest& request) {
  StatusResponse response = get_status();
  response.call_id = request.call_id;
  if (request.requires_store && !publisher_.has_read_store())
    response.status = {StatusCode::kUnavailable, response.store_status.message};
  transport_.send_frame(connection, encode_message(response));
}

void ManagerNode::handle_message(ConnectionId connection, const ServerActionRequest& request) {
  transport_.send_frame(connection,
                        encode_message(ServerActionResponse{request.call_id, propose_server_action(request)}));
}

// The caller repeats the request after kUnavailable, so a manager need not remember it.
Status ManagerNode::propose_server_action(const ServerActionRequest& request) {
  if (request.action == ServerAction::kStop) {  // It changes no map, so it works without etcd.
    servers_to_stop_ = {request.servers.begin(), request.servers.end()};
    return {};
  }
  if (publisher_.get_fence() && request.action == ServerAction::kRemove && request.accepts_data_loss) {
    publisher_.advance_recovery(detector_.get_servers(), foreign_servers_.list_replaced_threads(), request.servers);
  }
  if (const Status status = get_store_status(); !status.is_ok()) return {StatusCode::kUnavailable, status.message};
  if (!can_reconfigure()) return {StatusCode::kUnavailable, "the manager is loading the latest map"};
  std::vector<ServerId> heard_servers;
  for (const auto& [id, server] : detector_.get_servers()) {
    if (server.is_heard_within(settings_.failure_timeout, transport_.get_time())) heard_servers.push_back(id);
  }
  MapDecision decision{get_map()};
  const ShareLimits limits = compute_share_limits(get_map(), detector_.get_servers());
  Status status = apply_server_action(decision, request, limits, heard_servers,
                                      list_restored_ranges(get_map(), detector_.get_servers()));
  if (status.is_ok()) status = check_active_version(decision.map);
  if (!status.is_ok() || decision.map == get_map()) return status;
  publisher_.propose_map(std::move(decision));
  return {StatusCode::kUnavailable, "etcd has not confirmed the new map yet"};
}

void ManagerNode::set_checkpoint_status(CheckpointStatus status) {
  checkpoint_time_ = transport_.get_time() - status.age;
  checkpoint_ = std::move(status);
}

MapVersion ManagerNode::get_checkpoint_map_version() const {
  if (settings_.allows_unsaved_model) return MapVersion{UINT64_MAX};
  return checkpoint_.cluster_id == get_map().cluster_id ? checkpoint_.map_version : kNoMapVersion;
}

void ManagerNode::handle_tick() {
  tick_timer_.fire_within(kHeartbeatInterval);
  detector_.handle_tick(transport_.get_time());
  // Most reports are no newer than this interval, and each pass over the servers costs in proportion to it.
  const Duration report_interval = get_heartbeat_interval(get_map().servers.size());
  const bool is_review_due = ++tick_count_ % (report_interval / kHeartbeatInterval) == 0;
  progress_.set_silence_timeout(detector_.get_silence_timeout());
  if (is_review_due) progress_.handle_tick(transport_.get_time(), report_interval);
  peers_.send_suspects(detector_.list_suspects(transport_.get_time()), detector_.get_crash_votes(),
                       detector_.list_suspected_registries(transport_.get_time()));
  if (is_review_due) update_probes();
  recoveries_.handle_tick();
  catalog_replies_.send_stored_responses();
  detector_.set_catalog_stalled(catalog_replies_.get_longest_wait() >= settings_.failure_timeout);
  if (is_review_due) channels_.set_prefault_hints(compute_prefault_hints(get_map(), detector_.get_servers()));
  if (is_review_due || !settled_observations_) reconfigure_cluster();
}

void ManagerNode::load_registry() {
  owners_.load_highest_owner([this](const Status& status, OwnerNumber /*owner*/) {
    if (!status.is_ok()) return registry_timer_.fire_within(kHeartbeatInterval);
    // Any request synchronizes the catalog with the store.
    catalog_.handle_request({.action = TableAction::kGet}, [this](const TableResponse& response) {
      const bool has_failed = response.status.code == StatusCode::kUnavailable;
      registry_timer_.fire_within(has_failed ? kHeartbeatInterval : kRegistryLoadInterval);
    });
  });
}

void ManagerNode::handle_new_map(bool is_proposer) {
  if (successor_map_.cluster_id == get_map().cluster_id) successor_map_ = {};
  channels_.set_map(get_map());
  if (is_proposer && !has_unconfirmed_eviction(get_map(), publisher_.get_fence())) channels_.broadcast_map();
  detector_.update_map(get_map(), transport_.get_time());
  recoveries_.update_map(get_map());
  update_probes();
  settled_observations_.reset();
  map_time_ = transport_.get_time();
  schedule_decision();
  for (auto& [connection, entry] : std::exchange(early_heartbeats_, {})) {
    if (transport_.get_time() - entry.first < settings_.failure_timeout) handle_message(connection, entry.second);
  }
}

void ManagerNode::update_probes() {
  const ServerViews& servers = detector_.get_servers();
  ServerIndex index(servers);
  std::erase_if(probes_, [&](const auto& entry) { return !servers.contains(entry.first); });
  for (const auto& [id, server] : servers) {
    if (!detector_.needs_probe(index, server, transport_.get_time())) {
      probes_.erase(id);
      detector_.record_probe_state(id, ProbeState::kUnknown);
      continue;
    }
    probes_.try_emplace(id, transport_, server.info, [this, server = id](ProbeState state) {
      detector_.record_probe_state(server, state);
      schedule_decision();
    });
  }
}

bool ManagerNode::can_reconfigure() const {
  const auto has_newer_map = [&](const ServerHeartbeat& heartbeat) {
    return heartbeat.map_version > get_map().version;
  };
  return publisher_.can_propose() && is_up_to_date(has_newer_map) && check_lost_cluster().is_ok();
}

void ManagerNode::schedule_decision() {
  decision_timer_.fire_within(std::max<Duration>(decision_time_ + get_scan_interval() - transport_.get_time(), 0s));
}

void ManagerNode::reconfigure_cluster() {
  decision_time_ = transport_.get_time();
  detector_.update_crash_verdicts(transport_.get_time());
  if (publisher_.get_fence())
    publisher_.advance_recovery(detector_.get_servers(), foreign_servers_.list_replaced_threads());
  if (!can_reconfigure()) return;
  Observations observations = detector_.get_observations(get_map(), transport_.get_time());
  progress_.remove_faulty_candidates(observations.candidates);
  for (const auto& thread : foreign_servers_.list_replaced_threads())
    std::erase_if(observations.candidates, [&](const ServerInfo& info) { return info.id == thread.first; });
  observations.checkpoint_map_version = get_checkpoint_map_version();
  observations.slow_servers = progress_.list_slow_servers();
  observations.backoff_domains = progress_.list_backoff_domains();
  // Another failure may be the cause of a stall.
  if (observations.failures.empty() && detector_.is_witness(transport_.get_time()))
    observations.failures = progress_.list_failures();
  observations.voter_change =
      assess_voter_change(get_map(), detector_.get_servers(), settings_.failure_timeout, transport_.get_time());
  if (observations == settled_observations_) return;
  if (transport_.get_time() - map_time_ < get_map_interval(get_map()) && can_defer_decision(get_map(), observations))
    return;
  std::optional<MapDecision> decision = decide_map(get_map(), observations, settings_);
  if (!decision) decision = MapDecision{get_map()};
  update_voters(get_map(), observations, decision->map);
  if (decision->map != get_map()) {
    publisher_.propose_map(std::move(*decision));
  } else {
    settled_observations_ = std::move(observations);
  }
}

// Each response encodes the whole map, so a large batch is spread over many loop iterations.
void ManagerNode::answer_opened_sessions() {
  constexpr int kAnswersPerIteration = 16;
  channels_.broadcast_registry();
  // Invariant: with disk durability, no worker gets an owner number that a power loss could take from etcd and the
  // servers' registries. The ranges would keep it, and refuse the lower number of the worker's next process.
  const OwnerNumber max_owner = get_map().durability == Durability::kDisk
                                    ? catalog_replies_.get_stored_owner(settings_.failure_timeout)
                                    : UINT64_MAX;
  const auto can_answer = [&] { return !opened_sessions_.empty() && opened_sessions_.front().owner <= max_owner; };
  if (!can_answer()) return;
  OpenSessionResponse response{.map = get_map()};
  for (int count = 0; count < kAnswersPerIteration && can_answer(); ++count) {
    const OpenedSession& session = opened_sessions_.front();
    if (session.creates_records) recoveries_.create_records(session.owner, get_map());
    response.call_id = session.call_id;
    response.owner = session.owner;
    transport_.send_frame(session.connection, encode_message(response));
    opened_sessions_.pop_front();
  }
  if (can_answer()) answer_timer_.fire_within(0ms);
}

bool ManagerNode::is_up_to_date(const std::function<bool(const ServerHeartbeat&)>& is_ahead) const {
  const TimePoint now = transport_.get_time();
  bool have_all_reported = true;
  // The crashes of all listed servers do not show that the map is current: a lost one may list others.
  const auto has_reported = [](const auto& entry) { return entry.second.has_reported(); };
  bool have_all_failed =
      get_map().version != kNoMapVersion && std::ranges::any_of(detector_.get_servers(), has_reported);
  for (const auto& [id, server] : detector_.get_servers()) {
    if (server.is_presumed_dead()) continue;
    const bool is_heard = server.is_heard_within(settings_.failure_timeout, now);
    if (is_heard && std::ranges::any_of(server.threads, is_ahead, &ThreadView::heartbeat)) return false;
    if (get_map().version != kNoMapVersion && !server.state) continue;
    have_all_reported = have_all_reported && (server.has_reported() || !server.is_available());
    have_all_failed = have_all_failed && !server.is_available();
  }
  // Servers that the map does not list may have a newer one, so a new manager first lets them connect.
  const bool has_waited = now - start_time_ >= settings_.failure_timeout;
  if (!hears_listed_server()) return (have_all_failed && has_waited) || hears_established_server();
  return have_all_reported || now - start_time_ >= kStartupPeriod;
}

bool ManagerNode::hears_listed_server() const {
  return std::ranges::any_of(detector_.get_servers(), [this](const auto& entry) {
    const ServerView& server = entry.second;
    return (server.state || get_map().version == kNoMapVersion) &&
           server.is_heard_within(settings_.failure_timeout, transport_.get_time());
  });
}

bool ManagerNode::hears_established_server() const {
  const TimePoint now = transport_.get_time();
  return std::ranges::any_of(detector_.get_servers(), [&](const auto& entry) {
    const ServerView& server = entry.second;
    return server.is_heard_within(settings_.failure_timeout, now) && now - server.last_silent_time >= kStartupPeriod;
  });
}

Status ManagerNode::check_readiness() const {
  if (const Status conflict = foreign_servers_.check_conflicts(); !conflict.is_ok())
    return {StatusCode::kUnavailable, conflict.message};
  // During a recovery, a missing witness may also have the only copy of a table's definition.
  if (get_map().ranges.empty() || publisher_.get_fence()) {
    const Status store_status = get_store_status();
    if (!store_status.is_ok()) return {StatusCode::kUnavailable, store_status.message};
    return make_status(StatusCode::kUnavailable, "the cluster waits for {} servers to start",
                       settings_.apply_origin(get_map().origin).server_count);
  }
  // No data is left to protect, and a new worker needs the map to learn that.
  if (std::ranges::all_of(get_map().ranges, &RangeConfig::is_lost)) return {};
  const auto has_newer_registry = [&](const ServerHeartbeat& heartbeat) {
    return !registry_.includes_version(heartbeat.registry);
  };
  if (!hears_listed_server() || !is_up_to_date(has_newer_registry))
    return {StatusCode::kUnavailable, "the manager has not caught up with the servers"};
  return {};
}

}  // namespace chainps
