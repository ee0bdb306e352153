#include "node/server_node.h"

#include <cmath>

#include "base/check.h"
#include "base/containers.h"
#include "base/error.h"
#include "base/log.h"
#include "base/test_hooks.h"
#include "wire/ping.h"

namespace chainps {
namespace {

constexpr Duration kSweepInterval = 250ms;
/// The eviction of a silent neighbour waits for the heartbeat in which this thread reports the whole timeout.
constexpr Duration kSilenceReportInterval = 10ms;

Status make_malformed_status(const Buffer& frame) {
  return make_status(StatusCode::kInvalidArgument, "frame of type {} and size {} is malformed or unexpected",
                     to_underlying(get_frame_type(frame)), frame.size());
}

void log_availability_change(ServerId server, const ClusterMap& previous_map, const ClusterMap& map) {
  const ServerRecord* record = map.find_server(server);
  if (record == nullptr || record->is_available() == previous_map.is_available(server)) return;
  if (record->is_available()) {
    write_log("this server is admitted in map {}", map.version);
  } else {
    write_warning("this server is out of service in map {}: {}", map.version,
                  record->state == ServerState::kRemoved ? "an operator has removed it" : record->failure_reason);
  }
}

}  // namespace

ServerNode::ServerNode(Transport& transport, MemorySource& memory, FileSystem& file_system, ServerNodeOptions options)
    : transport_(transport),
      options_(std::move(options)),
      map_(std::move(options_.inherited_configuration.map)),
      fence_(options_.inherited_configuration.fence),
      is_map_inherited_(map_.version != kNoMapVersion),
      registry_(options_.inherited_configuration.registry),
      file_system_(file_system, transport),
      directory_(file_system_, options_.data_directory, transport, map_, options_.info.id),
      configuration_file_(directory_, options_.thread_index, std::bind_front(&ServerNode::handle_stored_map, this)),
      cluster_marker_(file_system, options_.data_directory),
      account_(memory, options_.limits, options_.info.thread_count),
      links_(transport, *this, options_.info.id, options_.thread_index),
      siblings_(transport, options_.info.thread_count, options_.limits.retained_bytes, options_.post_batch),
      clients_(transport, siblings_, options_.thread_index, options_.limits.client_queue_bytes),
      gateway_(transport, clients_, siblings_, options_.thread_index,
               [this](Buffer request) { replicas_.route_request(std::move(request)); }),
      managers_(transport, options_.manager_addresses, options_.info, options_.thread_index, map_, options_.post_batch,
                std::bind_front(&ServerNode::handle_manager_frame, this)),
      tick_timer_(transport, [this] { handle_tick(); }),
      last_tick_time_(transport.get_time()),
      context_{
          options_.info.id, options_.thread_index, options_.limits, map_, transport, memory, account_, links_, clients_,
          gateway_,         tick_timer_,           directory_} {
  tick_timer_.fire_within(0s);
}

void ServerNode::handle_frame(ConnectionId connection, Buffer frame) {
  if (links_.has_connection(connection)) {
    links_.handle_frame(connection, std::move(frame));
    return;
  }
  const bool is_client = clients_.record_activity(connection);
  if (!is_client && get_frame_type(frame) == LinkPing::kType) return answer_ping(transport_, connection);
  if (!is_client && get_frame_type(frame) == WorkerListRequest::kType)
    return transport_.send_frame(connection, encode_message(WorkerListResponse{clients_.list_latest_reports()}));
  if (!is_client && service_ != nullptr && service_->try_handle_frame(connection, frame)) return;
  if (!is_client && options_.answer_restore_call) {
    if (Buffer response = options_.answer_restore_call(frame, map_); !response.empty())
      return transport_.send_frame(connection, std::move(response));
  }
  const Status status = is_client ? handle_client_frame(connection, std::move(frame)) : handle_hello(connection, frame);
  if (status.is_ok()) return;
  transport_.send_frame(connection, encode_message(ConnectionError{status}));
  transport_.close_connection(connection);
  clients_.remove_connection(connection);
}

void ServerNode::handle_dropped_request(ConnectionId connection, const Buffer& header) {
  if (clients_.record_activity(connection))
    gateway_.send_reply(options_.thread_index, clients_.build_refusal(header, {ReplyCode::kRetry}));
}

void ServerNode::handle_close(ConnectionId connection, CloseReason reason) {
  if (service_ != nullptr) service_->handle_close(connection);
  if (links_.has_connection(connection)) links_.handle_close(connection, reason);
  map_subscriptions_.remove_subscription(connection);
  // The client may have replaced this connection long ago, and then does not know that replies were lost on it.
  if (reason == CloseReason::kBroken) clients_.disconnect_client(connection);
  clients_.remove_connection(connection);
}

void ServerNode::handle_sibling_frames(const FrameBatch& batch) {
  if (batch.manager_frame) managers_.handle_relayed_frame(*batch.manager_frame);
  for (const ClientEvent& event : batch.client_events) clients_.apply_event(event);
  for (const Buffer& frame : batch.frames) {
    if (get_frame_type(frame) == FrameType::kRequest) {
      clients_.record_sibling_request(get_header<RequestHeader>(frame).client);
      replicas_.route_request(frame);
    } else if (auto notice = decode_message<CommitNotice>(frame)) {
      replicas_.route_commit(*std::move(notice));
    } else {
      gateway_.send_reply(options_.thread_index, frame);
    }
  }
}

OrderlyStop& ServerNode::begin_stop() {
  if (stop_) return *stop_;
  stop_.emplace(context_, replicas_.release_replicas(), is_map_inherited_ ? kNoMapVersion : map_.version);
  clients_.close_connections();
  tick_timer_.fire_within(0s);
  return *stop_;
}

void ServerNode::restart_save() {
  configuration_file_.forget_stored_configuration();
  begin_stop().restart_save();
}

Status ServerNode::handle_hello(ConnectionId connection, const Buffer& frame) {
  if (stop_) return {StatusCode::kUnavailable, "the server is stopping"};
  if (const auto hello = decode_message<LinkHello>(frame)) {
    if (links_.accept_link(connection, *hello)) return {};
    return {StatusCode::kUnavailable, "the link is stale, or is meant for another server incarnation"};
  }
  const auto hello = decode_message<ClientHello>(frame);
  if (!hello) return make_malformed_status(frame);
  if (map_.version == kNoMapVersion || is_map_inherited_)
    return {StatusCode::kUnavailable, "the server has no cluster map yet"};
  // kWrongCluster ends the client, whose cluster is the current one if this server has outlived a restore.
  if (hello->restore_generation > map_.origin.restore_generation)
    return {StatusCode::kUnavailable, "the server belongs to a cluster that a restore has replaced"};
  if (hello->cluster_id != map_.cluster_id) {
    return make_status(StatusCode::kWrongCluster, "server '{}' has cluster id {:x}, but the client has {:x}",
                       options_.info.name, to_underlying(map_.cluster_id), to_underlying(hello->cluster_id));
  }
  if (Status status = history_guard_.check_service(); !status.is_ok()) return status;
  clients_.add_connection(connection, *hello);
  transport_.send_frame(connection, encode_message(MapNotice{map_.version}));
  return {};
}

Status ServerNode::handle_client_frame(ConnectionId connection, Buffer frame) {
  if (get_frame_type(frame) == FrameType::kRequest && frame.size() >= sizeof(RequestHeader)) {
    if (!get_header<RequestHeader>(frame).get_gateway()) clients_.send_due_advice(connection);
    gateway_.handle_request(connection, std::move(frame));
  } else if (const auto request = decode_message<MapRequest>(frame)) {
    answer_client_map_request(connection, *request);
  } else if (auto notice = decode_message<CommitNotice>(frame)) {
    clients_.send_due_advice(connection);
    if (!gateway_.try_pass_commit(*notice)) replicas_.route_commit(*std::move(notice));
  } else if (auto report = decode_message<WorkerReport>(frame); report && report->is_valid()) {
    clients_.record_report(connection, *std::move(report));
  } else if (const auto heartbeat = decode_message<ClientHeartbeat>(frame)) {
    if (heartbeat->is_cut_off) clients_.record_cut(connection);
    clients_.announce_activity(connection);
    // The answer shows the client that it can reach this thread, as any queued frame does.
    if (transport_.get_queued_bytes(connection) == 0) {
      transport_.send_frame(connection, encode_message(MapNotice{map_.version, links_.get_backlog()}));
    }
  } else {
    return make_malformed_status(frame);
  }
  return {};
}

void ServerNode::handle_manager_frame(ConnectionId channel, const Buffer& frame) {
  if (decode_message<StopRequest>(frame)) {
    if (options_.saves_replicas) return options_.on_stop_request();
    managers_.send_frame(
        channel, encode_message(StopNotice{options_.info.id, StopPhase::kRunning, "it was started with --no-save"}));
  } else if (const auto request = decode_message<MapRequest>(frame)) {
    if (map_.version > request->known_version)
      managers_.send_frame(channel, map_frames_.get_frame(request->known_version));
  } else if (const auto fence_request = decode_message<MapFenceRequest>(frame)) {
    accept_fence(*fence_request);
  } else if (const auto survey = decode_message<SurveyRequest>(frame)) {
    peer_survey_.handle_request(*survey);
  } else if (const auto grant = decode_message<ClockGrant>(frame)) {
    if (grant->cluster_id == map_.cluster_id) context_.clock_grant_end = transport_.get_time() + ClockGrant::kDuration;
  } else if (const auto hint = decode_message<PrefaultHint>(frame)) {
    context_.memory.set_prefault_hint(hint->total_bytes);
  } else if (const auto update = decode_message<RegistryUpdate>(frame)) {
    const size_t change_count = registry_.get_changes().size();
    if (update->cluster_id == map_.cluster_id && !history_guard_.get_abandoning_recovery())
      registry_.apply_update(*update);
    // A client waits until the change is stored and reported.
    if (registry_.get_changes().size() > change_count) tick_timer_.fire_within(0s);
  } else if (const auto suspension = decode_message<ServiceSuspension>(frame)) {
    suspend_service(*suspension);
  } else if (const auto query = decode_message<RegistryRequest>(frame)) {
    for (Buffer& reply : registry_.encode_updates(query->known, map_.cluster_id))
      managers_.send_frame(channel, std::move(reply));
  } else {
    // A map ends every rebuild, and only a manager that has a map accepts these updates.
    for (Buffer& drops : std::exchange(context_.rebuilt_drops, {}).encode_updates({}, map_.cluster_id))
      managers_.send_frame(channel, std::move(drops));
    if (!handle_map_frame(frame)) managers_.send_frame(channel, encode_message(MapRequest{}));
  }
}

void ServerNode::answer_client_map_request(ConnectionId connection, const MapRequest& request) {
  if (request.known_version >= map_.version) return map_subscriptions_.add_subscription(connection);
  if (transport_.get_queued_bytes(connection) <= options_.limits.client_queue_bytes)
    transport_.send_frame(connection, map_frames_.get_frame(request.known_version));
}

void ServerNode::handle_link_open(Link& link) {
  if (map_.version != kNoMapVersion) link.send_frame(map_frames_.get_frame());
  replicas_.notify_roles(&LinkObserver::handle_link_open, link);
}

void ServerNode::handle_link_close(Link& link) {
  replicas_.notify_roles(&LinkObserver::handle_link_close, link);
  tick_timer_.fire_within(0s);  // If the peer has crashed, its eviction waits for this server's report.
}

void ServerNode::handle_link_frame(Link& link, Buffer frame) {
  if (get_frame_type(frame) == FrameType::kMapUpdate) {
    // The messages of the new epochs must not precede the map, so the link starts again, with the whole map.
    if (!handle_map_frame(frame)) links_.disconnect_link(link);
  } else if (auto notice = decode_message<CommitNotice>(frame)) {
    replicas_.route_commit(*std::move(notice));
  } else {
    replicas_.route_link_frame(link, std::move(frame));
  }
}

bool ServerNode::replaces_cluster(ClusterId cluster) const { return is_map_inherited_ && cluster != map_.cluster_id; }

Status ServerNode::validate_map(const ClusterMap& map) {
  if (Status status = check_active_version(map); !status.is_ok()) return status;
  if (map.durability != options_.info.durability) {
    return make_status(StatusCode::kConflict,
                       "the cluster was created with durability '{}', but the cluster file differs",
                       kDurabilityNames.at(map.durability == Durability::kDisk));
  }
  if (!replaces_cluster(map.cluster_id)) {
    Status status = map.cluster_id == map_.cluster_id ? history_guard_.check_successor(map) : Status{};
    if (status.is_ok()) status = validate_successor_map(map_, map);
    return status.is_ok() ? replicas_.validate_memberships(map) : status;
  }
  // Invariant: only a later restore takes the data directory from a cluster, whose only map may be stored here.
  if (map.origin.restore_generation <= map_.origin.restore_generation) {
    return make_status(StatusCode::kWrongCluster, "'{}' belongs to cluster {:016x}, which {:016x} has not replaced",
                       directory_.get_path(), to_underlying(map_.cluster_id), to_underlying(map.cluster_id));
  }
  return validate_successor_map({}, map);
}

bool ServerNode::handle_map_frame(const Buffer& frame) {
  const auto version = peek_map_version(frame);
  if (stop_ || !version) return true;  // A new role could acknowledge an entry that the saved files lack.
  // Invariant: no map from below the fence takes effect, because the managers continue as if it had never existed.
  const MapVersion min_version =
      std::max(map_.version + 1, is_bug_seeded("no_map_fence") ? kNoMapVersion : fence_.min_version);
  if (version->second < min_version && !replaces_cluster(version->first)) return true;
  auto update = decode_message<MapUpdate>(frame);
  if (!update || update->map.origin.restore_generation < options_.min_restore_generation) return true;
  if (!expand_map_update(map_, *std::move(update), other_map_)) {
    record_probe("map_delta_does_not_apply");
    return false;
  }
  if (const Status status = validate_map(other_map_); status.is_ok()) {
    adopt_other_map();
  } else {
    map_error_ = status.message;
    if (std::exchange(refused_map_version_, other_map_.version) != other_map_.version) {
      write_error("refused cluster map version {}: {}", other_map_.version, status.message);
    }
    if (history_guard_.get_abandoning_recovery()) clients_.close_connections();
  }
  return true;
}

void ServerNode::adopt_other_map() {
  // The files of a stop are final, so no role may begin after it.
  CHAINPS_CHECK(!stop_.has_value());
  // An earlier map would revive a deposed head. Only a process without replicas may change to another cluster.
  CHAINPS_CHECK(other_map_.cluster_id == map_.cluster_id ? other_map_.version > map_.version
                                                         : is_map_inherited_ || map_.version == kNoMapVersion);
  if (replaces_cluster(other_map_.cluster_id)) {
    configuration_file_.archive_configuration({map_, {registry_.get_highest_owner(), registry_.get_changes()}, fence_});
    registry_ = {};
    context_.rebuilt_drops = {};  // A restore may bring these tables back.
    fence_ = {};
  }
  const bool is_eviction = map_.is_available(options_.info.id) && !other_map_.is_available(options_.info.id);
  std::swap(map_, other_map_);
  const ClusterMap& previous_map = other_map_;
  if (options_.thread_index == 0) log_availability_change(options_.info.id, previous_map, map_);
  prefetch_server_addresses(transport_, map_, is_map_inherited_ ? nullptr : &previous_map);
  // Each neighbour has been sent the previous map, and each subscriber has it.
  const Buffer frame =
      map_frames_.get_frame(previous_map.cluster_id == map_.cluster_id ? previous_map.version : kNoMapVersion);
  is_map_inherited_ = false;
  if (options_.thread_index == 0 && !context_.is_durable()) cluster_marker_.write_once();
  has_synced_range_ = std::ranges::any_of(
      map_.ranges, [this](const RangeConfig& range) { return range.has_synced_participant(options_.info.id); });
  if (has_synced_range_) context_.synced_map_version = map_.version;
  map_error_.clear();
  history_guard_.record_adopted_map();
  // The map precedes this thread's messages of the new epochs on every link, so no neighbour has to buffer them.
  links_.broadcast_frame(frame);
  account_.adopt_map(map_, options_.info.id);
  replicas_.adopt_map(previous_map);
  gateway_.adopt_map(map_, options_.info);
  shedder_.adopt_map(map_, options_.info.id);
  file_survey_.adopt_map();
  map_subscriptions_.publish_map(map_.version, frame);
  // Clients may have closed their ends during a partition. Later replies must not be sent there.
  if (is_eviction) clients_.test_connections();
  directory_.remove_obsolete_inherited_files();
  tick_timer_.fire_within(0s);
}

void ServerNode::suspend_service(const ServiceSuspension& suspension) {
  if (suspension.cluster_id == map_.cluster_id && suspension.reason.code == StatusCode::kWrongCluster)
    options_.on_replacement();
  if (!history_guard_.record_suspension(suspension)) return;
  if (options_.thread_index == 0) write_error("this server refuses clients: {}", suspension.reason.message);
  clients_.close_connections();
}

void ServerNode::accept_fence(const MapFenceRequest& request) {
  if (request.cluster_id != map_.cluster_id || request.fence.min_version <= fence_.min_version) return;
  fence_ = request.fence;
  tick_timer_.fire_within(0s);
}

void ServerNode::handle_stored_map(MapVersion version) {
  // Members and stops wait until their map is stored. The version of a replaced cluster must not end that wait.
  CHAINPS_CHECK(version <= map_.version);
  context_.stored_map_version = version;
  tick_timer_.fire_within(0s);  // Resumes the members that wait for it.
}

bool ServerNode::stores_configuration() const {
  // Only thread 0 has the registry, so it also stores it for the synced files of the other threads.
  return context_.is_durable() || has_synced_range_ || context_.is_stored_map_synced() || stop_ ||
         directory_.has_data_files();
}

void ServerNode::handle_tick() {
  const TimePoint now = transport_.get_time();
  const Duration pause = now - std::exchange(last_tick_time_, now) - kHeartbeatInterval;
  tick_timer_.fire_within(kHeartbeatInterval);
  loop_monitor_.record_delay(pause, now);
  links_.handle_tick(std::max<Duration>(pause, 0s));
  if (links_.has_newly_silent_link()) tick_timer_.fire_within(kSilenceReportInterval);
  load_meter_.handle_tick(transport_);
  update_shedding();
  file_system_.handle_tick();
  account_.update_budgets();
  siblings_.set_queue_limit(account_.get_sibling_budget());
  clients_.set_total_queue_limit(account_.get_reply_budget());
  replicas_.handle_tick();
  gateway_.handle_tick();
  peer_survey_.handle_tick();
  directory_.remove_released_files();
  // The first owner number ends a restore. Only thread 0 receives it.
  if (!is_map_inherited_ && has_admitted_worker()) directory_.remove_replaced_cluster_files();
  directory_.update_budget();
  const bool has_new_registry = registry_.get_version() != inherited_registry_version_;
  if (stores_configuration() && (!is_map_inherited_ || fence_ != MapFence{} || has_new_registry)) {
    configuration_file_.store_changes(map_, fence_, registry_);
  }

  if (stop_) return managers_.send_report(stop_->build_notice());

  ServerHeartbeat heartbeat = build_heartbeat();
  if (now - last_sweep_time_ >= kSweepInterval) {
    last_sweep_time_ = now;
    heartbeat.abandoned_workers = replicas_.sweep_fragments();
    heartbeat.expired_workers = replicas_.sweep_sessions();
  }
  if (now - last_probe_time_ >= OwnerProber::kInterval) {
    last_probe_time_ = now;
    std::ranges::copy(replicas_.probe_owners(), std::back_inserter(heartbeat.abandoned_workers));
  }
  managers_.send_report(std::move(heartbeat));
}

void ServerNode::update_shedding() {
  shedder_.update_share(transport_.get_time(), transport_.get_thread_times(), links_.sample_neighbours());
  links_.set_server_load(shedder_.get_server_load());
  clients_.set_shed_share(shedder_.get_share(), options_.info.id, shedder_.is_urgent());
  if (shedder_.is_active()) shedding_timer_.fire_within(LoadShedder::kActiveInterval);
}

ServerHeartbeat ServerNode::build_heartbeat() const {
  ThreadLoad load = load_meter_.get_load();
  load.shed_percent = static_cast<uint32_t>(std::lround(100 * shedder_.get_share()));
  const MapPromise promise =
      stores_configuration() ? configuration_file_.get_stored_promise() : MapPromise{fence_, map_.version};
  return {.server = options_.info,
          .thread_index = options_.thread_index,
          .cluster_id = map_.cluster_id,
          .map_version = map_.version,
          .allocated_bytes = context_.memory.get_allocated_bytes(),
          .memory_limit_bytes = context_.memory.get_usage().limit_bytes,
          .configured_memory_limit_bytes = context_.memory.get_limit_bytes(),
          .replicas = replicas_.build_reports(),
          .links = links_.build_reports(),
          .registry = registry_.get_version(),
          .write_error = directory_.get_write_error(),
          .is_map_inherited = is_map_inherited_,
          .has_cluster_marker = cluster_marker_.is_inherited(),
          .stored_replicas = file_survey_.get_reports(),
          .disk_delay = file_system_.get_delay(),
          .disk_service_time = file_system_.get_service_time(),
          .map_error = map_error_,
          .map_tag = map_.lineage.empty() ? 0 : map_.lineage.back(),
          .promise = promise,
          .survey_results = peer_survey_.list_results(),
          .repair_traffic = context_.repair_traffic,
          .load = load,
          .origin = map_.origin,
          .abandoning_recovery = history_guard_.get_abandoning_recovery(),
          .stored_registry = context_.is_durable() || has_synced_range_
                                 ? std::optional(configuration_file_.get_stored_registry())
                                 : std::nullopt,
          .is_stored_map_stale = !has_synced_range_ && context_.is_stored_map_synced(),
          .full_server = context_.memory_refusals.find_full_server(context_.transport.get_time()),
          .memory_refusal_count = context_.memory_refusals.count,
          .min_client_version = clients_.get_min_protocol_version(),
          .missing_save_bytes = missing_save_bytes_,
          .late_save_bytes = late_save_bytes_};
}

}  // namespace chainps
