#include "simulation.h"

#include "base/containers.h"
#include "base/test_hooks.h"
#include "checkers/checkers.h"
#include "cluster/descriptions.h"
#include "cluster/power.h"
#include "cluster/server_stops.h"
#include "wire/codec.h"
#include "workload/row_encoding.h"

namespace chainps::simulation {
namespace {
constexpr Duration kProgressTimeout = 1min;
constexpr Duration kPollInterval = 2ms;
/// Lets the last fragments of dead workers arrive, so that none is staged behind the final sync.
constexpr Duration kDrainDuration = 10ms;

/// One server keeps its memory limit after the faults, if the others suffice to repair every range. May return null.
SimulatedServer* find_dispensable_small_server(Cluster& cluster) {
  std::vector<SimulatedServer*> servers = cluster.list_live_servers();
  std::erase_if(servers, [&](const SimulatedServer* server) {
    const ServerRecord* record = cluster.get_map().find_server(server->info.id);
    return record == nullptr || record->is_drain_requested || record->state == ServerState::kRemoved;
  });
  if (servers.size() <= cluster.get_options().replica_count) return nullptr;
  return std::ranges::min(servers, {}, [](const SimulatedServer* server) { return server->memory.get_limit_bytes(); });
}

/// Restarts the dead machines whose data directories have entries of `range` that no live server may have.
void restart_synced_participants(Cluster& cluster, const RangeConfig& range) {
  const auto is_alive = [&](ServerId member) { return cluster.get_server(member).is_alive(); };
  if (std::ranges::any_of(range.members, is_alive)) return;
  for (SimulatedServer* server : cluster.list_stopped_servers()) {
    if (std::ranges::any_of(server->data_disk.users, std::bind_front(&RangeConfig::has_synced_participant, &range)))
      cluster.restart_server(*server);
  }
}

bool has_map_with_lost_range(const Buffer& frame) {
  const auto update = decode_message<MapUpdate>(frame);
  const auto response = decode_message<OpenSessionResponse>(frame);
  return (update || response) &&
         std::ranges::any_of((update ? update->map : response->map).ranges, &RangeConfig::is_lost);
}

bool is_manager_request(const Buffer& frame) {
  constexpr std::array kTypes{FrameType::kTableRequest, FrameType::kServerActionRequest, FrameType::kOpenSessionRequest,
                              FrameType::kMapRequest};
  return contains_value(kTypes, get_frame_type(frame));
}

bool is_idle(Cluster& cluster, const RangeConfig& range) {
  return cluster.is_repaired(range) && std::ranges::all_of(range.members, [&](ServerId member) {
           const RangeLog& log = *cluster.get_server(member).find_role(range)->get_log();
           return log.get_retained_bytes() == 0;
         });
}

}  // namespace

Simulation::Simulation(const SimulationOptions& options, uint64_t seed, bool is_traced)
    : scheduler(seed),
      tracer(scheduler, is_traced),
      network(scheduler, options.network),
      cluster(network, options.cluster),
      workload(network, cluster.get_manager_addresses(), options.workload),
      checks_latency_(options.checks_latency) {
  network.set_observer(std::bind_front(&Simulation::observe_frame, this));
  // Decoding every heartbeat is slow, and with the default limit nobody expires. An expiry then fails check_errors().
  if (options.cluster.limits.disconnected_session_count < ServerLimits{}.disconnected_session_count)
    network.set_send_observer(std::bind_front(&Simulation::observe_sent_frame, this));
}

void Simulation::start() {
  while (!try_load_initial_rows()) record_probe("loader_expired");

  const uint64_t counter_origin = workload.get_history().initial_step = cluster.get_options().counter_origin;
  for (uint32_t index = 0; index < workload.get_options().worker_count; ++index) {
    const std::string name = fmt::format("worker{}", index);
    if (counter_origin != 0) set_session_counters(name, counter_origin);
    workload.start_training(workload.start_worker(name));
  }
}

bool Simulation::try_load_initial_rows() {
  Worker& loader = workload.start_worker("");
  const auto try_call = [&](const Call& call) {
    // check_errors() accepts kConflict only from a push with Atomicity::kRange, which the expiry has interrupted.
    const StatusCode code = wait_for_call(call).code;
    const bool has_expired = workload.get_history().expiry_events.contains(call.worker->id);
    if (has_expired && (code == StatusCode::kSuperseded || code == StatusCode::kConflict)) return false;
    wait_for_success(call);
    return true;
  };
  const auto push_new_rows = [&] {
    TrackedRows rows(workload.get_options().initial_row_count);
    for (TrackedRow*& row : rows) row = workload.create_row();
    return try_call(loader.push(rows));
  };
  const TableSpec spec = make_tracked_table_spec(workload.get_options().get_table_name(0));
  const bool is_loaded = try_call(loader.get_record().get_open_call()) &&
                         try_call(workload.create_table(loader, spec)) && push_new_rows() && try_call(loader.close());
  loader.crash();
  return is_loaded;
}

void Simulation::finish() {
  SimulatedServer* small_server = find_dispensable_small_server(cluster);
  const size_t small_limit_bytes = small_server != nullptr ? small_server->memory.get_limit_bytes() : 0;
  end_faults();
  if (small_server != nullptr) small_server->memory.set_limit_bytes(small_limit_bytes);
  finish_server_stops(*this);
  scheduler.run_for(kDrainDuration);
  wait_for_repair();
  workload.start_burst();
  workload.stop_training();
  History& history = workload.get_history();
  if (cluster.is_repaired()) {
    read_final_state();
  } else {
    wait_for_loss_errors();
  }
  check_exactly_once(history);
  check_freshness(history);
  check_atomicity(history);
  check_errors(history, cluster.has_reported_loss());
  for (const Checkpointer* checkpointer : list_confirmed_checkpoints())
    check_checkpoint(history, *checkpointer, cluster.checkpoint_disk);
  if (checks_latency_) check_latency(history);
  if (history.has_lost_range) return check_available_ranges();
  wait_until("every server has the latest map", [this] { return cluster.is_map_distributed(); });
  wait_for_idle_replicas();
  for (const RangeConfig& range : cluster.get_map().ranges) check_identical_replicas(cluster, range);
  if (cluster.is_map_distributed()) check_memory_reservations(cluster);
}

void Simulation::wait_until(std::string_view description, const Condition& condition) {
  if (!scheduler.run_until(condition, kProgressTimeout)) throw Violation("progress: timeout before {}", description);
}

Status Simulation::wait_for_call(const Call& call) {
  wait_until("the end of " + describe_call(call), [&] { return call.status.has_value(); });
  return *call.status;
}

void Simulation::wait_for_success(const Call& call) {
  if (!wait_for_call(call).is_ok()) throw Violation("{} failed: {}", describe_call(call), call.status->message);
}

std::optional<Delivery> Simulation::wait_for_frame(const FrameFilter& filter, Duration timeout) {
  awaited_frame_filter_ = filter;
  scheduler.run_until([this] { return awaited_delivery_.has_value(); }, timeout);
  awaited_frame_filter_ = nullptr;
  return std::exchange(awaited_delivery_, std::nullopt);
}

void Simulation::exhaust_memory(SimulatedServer& server, size_t free_bytes) {
  server.memory.set_limit_bytes(server.memory.get_allocated_bytes() + free_bytes);
  workload.get_history().had_full_server = true;
}

Worker& Simulation::open_worker(const std::string& name) {
  Worker& worker = workload.start_worker(name);
  wait_for_success(worker.get_record().get_open_call());
  return worker;
}

Checkpointer& Simulation::start_checkpoint(CheckpointOptions options) {
  options.directory = fmt::format("checkpoint{}", checkpointers_.size());
  return checkpointers_.emplace_back(network, cluster.get_manager_addresses(), options,
                                     workload.get_history().last_event);
}

std::vector<const Checkpointer*> Simulation::list_confirmed_checkpoints() const {
  std::vector<const Checkpointer*> confirmed;
  for (size_t index = replaced_checkpoint_count_; index < checkpointers_.size(); ++index) {
    if (checkpointers_[index].has_succeeded()) confirmed.push_back(&checkpointers_[index]);
  }
  return confirmed;
}

void Simulation::replace_cluster(const std::string& directory) {
  write_trace("restore {}", directory);
  for (Checkpointer& checkpointer : checkpointers_) checkpointer.crash();
  replaced_checkpoint_count_ = checkpointers_.size();
  for (const VirtualProcess* process : network.list_processes()) replaced_processes_.insert(process);
  forget_delivered_frames();
  const Manifest manifest = read_manifest(cluster.checkpoint_disk, directory);
  workload.restore_history(manifest, read_saved_rows(cluster.checkpoint_disk, directory));
  cluster.replace_cluster(manifest);
}

void Simulation::observe_frame(const Host& source, const Host& destination, const Buffer& frame) {
  if (Tracer::is_enabled() && !is_periodic_frame(frame))
    write_trace("<- {}: {}", source.address, describe_frame(frame));
  event_hash_ = mix_bits(event_hash_ + scheduler.get_time().time_since_epoch().count()) + get_header<uint64_t>(frame);
  if (!replaced_processes_.contains(destination.process)) frame_monitor_.check_frame(frame);
  if (cluster.has_reported_loss() && has_map_with_lost_range(frame))
    workload.get_history().loss_notice_events.try_emplace(destination.address, workload.get_history().last_event);
  if (is_manager_request(frame) && contains_value(cluster.get_manager_addresses(), destination.address))
    manager_requests_.push_back(frame);
  if (get_frame_type(frame) == FrameType::kRequest) observe_request(destination, frame);
  if (awaited_frame_filter_ && awaited_frame_filter_(frame)) awaited_delivery_ = {&source, &destination};
}

void Simulation::observe_request(const Host& destination, const Buffer& request) {
  constexpr uint64_t kRequestsPerCheck = 8;
  const size_t spare_bytes = cluster.get_options().limits.max_spare_bytes;
  max_request_bytes_ = std::max(max_request_bytes_, request.size());
  if (spare_bytes == SIZE_MAX || ++request_count_ % kRequestsPerCheck != 0) return;
  for (const SimulatedServer* server : cluster.list_live_servers()) {
    if (&server->get_host() == &destination) check_memory_bound(*server, spare_bytes, max_request_bytes_);
  }
}

void Simulation::observe_sent_frame(const VirtualLoop& sender, const Buffer& frame) {
  if (get_frame_type(frame) != FrameType::kServerHeartbeat) return;
  check_expired_workers(workload.get_history(), frame, [&] { return network.list_first_frames(sender); });
}

void Simulation::set_session_counters(const std::string& worker_name, uint64_t value) {
  const RequestHeader fence{.operation = Operation::kFence, .worker = hash_worker_name(worker_name), .ballot = {value}};
  const RequestHeader resolve{
      .operation = Operation::kResolve, .worker = fence.worker, .ballot = {value}, .commit = {value, value}};
  const ClusterMap& map = cluster.get_map();
  for (const RangeConfig& range : map.ranges) {
    for (const Buffer& request : {encode_frame(fence, FenceRequest{.owner = 1}), make_request(resolve)}) {
      while (raw_client.call_head(map, range, request) == ReplyCode::kRetry) scheduler.run_for(kPollInterval);
    }
  }
}

void Simulation::end_faults() {
  write_trace("all faults end");
  network.remove_all_rules();
  cluster.restore_addresses();
  for (VirtualProcess* process : network.list_processes()) process->end_faults();
  for (SimulatedServer* server : cluster.list_live_servers()) server->memory.set_limit_bytes(SIZE_MAX);
  cluster.end_disk_faults();
  cluster.get_store().is_available = true;
  cluster.get_store().ambiguous_percent = 0;
  for (uint32_t index = 0; index < Cluster::kManagerCount; ++index) {
    if (!cluster.get_manager(index).is_alive()) cluster.restart_manager(index);
  }
  if (is_durable(cluster)) restore_power(cluster);
  while (cluster.list_live_servers().size() < cluster.get_options().replica_count) cluster.add_server();
}

bool Simulation::may_stay_unavailable(const RangeConfig& range) {
  return !is_durable(cluster) && !cluster.must_survive(range) &&
         std::ranges::none_of(range.members, [this](ServerId member) { return cluster.get_server(member).is_alive(); });
}

void Simulation::wait_for_repair() {
  const auto is_settled = [this](const RangeConfig& range) {
    if (cluster.is_repaired(range) || may_stay_unavailable(range)) return true;
    restart_synced_participants(cluster, range);
    return false;
  };
  wait_for_ranges("the repair", is_settled);
}

void Simulation::wait_for_idle_replicas() {
  wait_for_ranges("idle replicas", std::bind_front(is_idle, std::ref(cluster)));
}

void Simulation::check_available_ranges() {
  for (Worker* worker : workload.list_live_workers()) worker->crash();  // Their calls may be repeated forever.
  scheduler.run_for(kDrainDuration);
  // A later map may show that the files of dead servers can repair a range after all.
  wait_for_ranges("idle replicas", [this](const RangeConfig& range) {
    if (is_idle(cluster, range) || may_stay_unavailable(range)) return true;
    restart_synced_participants(cluster, range);
    return false;
  });
  for (const RangeConfig& range : cluster.get_map().ranges) {
    if (!is_idle(cluster, range)) continue;
    record_probe("range_checked_beside_unavailable_one");
    check_identical_replicas(cluster, range);
    check_stored_pushes(workload.get_history(), cluster, range);
  }
}

void Simulation::wait_for_ranges(std::string_view description,
                                 const std::function<bool(const RangeConfig&)>& condition) {
  for (const TimePoint deadline = scheduler.get_time() + kProgressTimeout;; scheduler.run_for(kPollInterval)) {
    const ClusterMap& map = cluster.get_map();
    const auto range = std::ranges::find_if_not(map.ranges, condition);
    if (range == map.ranges.end()) return;
    if (scheduler.get_time() > deadline)
      throw Violation("progress: timeout before {} of {}", description, describe_range(map, *range));
  }
}

void Simulation::wait_for_pending_calls() {
  std::vector<const Call*> calls;
  for (const Worker* worker : workload.list_live_workers()) {
    std::ranges::copy_if(worker->get_record().calls, std::back_inserter(calls),
                         [](const Call* call) { return !call->status; });
  }
  for (const Call* call : calls) wait_for_call(*call);
}

void Simulation::wait_for_loss_errors() {
  record_probe("unavailable_range");
  workload.get_history().has_lost_range = true;
  scheduler.run_for(kMaxCallDuration);
  // A range whose servers died silently is not reported lost, because they may return.
  const auto is_decided = [this](const RangeConfig& range) { return range.is_lost || cluster.is_repaired(range); };
  if (std::ranges::all_of(cluster.get_map().ranges, is_decided)) wait_for_pending_calls();
}

void Simulation::read_final_state() {
  wait_for_pending_calls();
  // Its members may be serving while the managers are about to report a range lost.
  wait_until("the withdrawal of the verdicts on live servers", [this] {
    return std::ranges::none_of(cluster.get_map().servers, [this](const ServerRecord& record) {
      return record.state == ServerState::kCrashed && cluster.get_server(record.info.id).is_alive() &&
             cluster.get_map().count_held_ranges(record.info.id) > 0;
    });
  });
  if (cluster.has_reported_loss())
    wait_until("no manager reports the loss", [this] { return cluster.is_map_distributed(); });
  Worker& auditor = open_worker("");
  wait_for_success(auditor.sync());
  History& history = workload.get_history();
  TrackedRows rows;
  for (TrackedRow& row : history.rows) rows.push_back(&row);
  history.final_pull = &auditor.pull(rows);
  wait_for_success(*history.final_pull);
  check_catalog(auditor);
}

void Simulation::check_catalog(Worker& auditor) {
  std::vector<TableRecord> listed_tables;
  const auto record_table = [&](const TableRecord& table) { listed_tables.push_back(table); };
  wait_for_success(auditor.request_tables(TableAction::kList, {}, record_table));
  for (const TableRecord* table : workload.get_tracked_tables()) {
    if (!contains_value(listed_tables, *table)) throw Violation("table catalog: '{}' is missing", table->spec.name);
  }
  check_private_tables(workload.get_history(), listed_tables);
}

}  // namespace chainps::simulation
