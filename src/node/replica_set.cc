#include "node/replica_set.h"

#include <set>

#include "base/error.h"
#include "base/log.h"
#include "base/test_hooks.h"

namespace chainps {
namespace {

/// Returns the member index with which `server` can be the gateway of `request`.
std::optional<uint32_t> find_gateway_index(const RequestHeader& request, const RangeConfig& range, ServerId server) {
  const auto index = static_cast<uint32_t>(std::ranges::find(range.members, server) - range.members.begin());
  if (!request.is_addressed_to(range.arc) || index >= range.members.size() || index > GatewayAddress::kMaxMemberIndex) {
    return std::nullopt;
  }
  // A request of a newer epoch could be relayed to a deposed head, and no further map would make its client resend it.
  return request.epoch <= range.epoch ? std::optional(index) : std::nullopt;
}

/// Returns the replicas of `config.merged_parts`, or none unless `replicas` has them all.
template <class Replicas>
std::vector<Replica*> list_merged_parts(const Replicas& replicas, const RangeConfig& config) {
  std::vector<Replica*> parts;
  for (const MergedPart& part : config.merged_parts) {
    const auto is_part = [&](const auto& entry) { return entry.second && entry.second->is_merged_part(part); };
    const auto found = std::ranges::find_if(replicas, is_part);
    if (found == replicas.end()) return {};
    parts.push_back(found->second.get());
  }
  return parts;
}

/// Whether the replica of `previous` holds that of `next`, in the same log.
bool continues_range(const RangeConfig& previous, const RangeConfig& next) {
  return previous.arc.contains(next.arc) && previous.merge_version == next.merge_version;
}

}  // namespace

Replica* ReplicaSet::find_replica(RangeId range) const {
  const auto found = replicas_.find(range);
  return found == replicas_.end() ? nullptr : found->second.get();
}

Status ReplicaSet::validate_memberships(const ClusterMap& map) const {
  const ServerRecord* record = map.find_server(server_.id);
  if (!has_adopted_ranges_ || record == nullptr) return {};
  for (const RangeConfig& config : map.ranges) {
    if (!config.has_member(server_.id) || config.get_thread_index(record->info) != server_.thread_index) continue;
    const RangeConfig& current = server_.map.ranges[server_.map.find_range_index(config.arc.first)];
    const Replica* replica = find_replica(current.id);
    if (replica != nullptr && replica->has_all_rows() && continues_range(current, config)) continue;
    if (!list_merged_parts(replicas_, config).empty()) continue;
    return make_status(StatusCode::kConflict,
                       "map version {}, which etcd has lost, dropped, split or merged its replica of range {}",
                       server_.map.version, to_underlying(config.id));
  }
  return {};
}

void ReplicaSet::adopt_map(const ClusterMap& previous_map) {
  const ServerRecord* record = server_.map.find_server(server_.id);
  Replicas previous = std::exchange(replicas_, {});
  for (const RangeConfig& config : server_.map.ranges) {
    if (record == nullptr || config.get_thread_index(record->info) != server_.thread_index) continue;
    if (!Replica::is_needed(config, server_.id)) continue;
    const auto& replica = replicas_[config.id] = obtain_replica(previous, previous_map, config);
    replica->adopt_config(config);
  }
  for (const auto& [id, replica] : previous) {
    if (!replica) continue;
    replica->leave_chain();
    const RangeConfig& successor = server_.map.ranges[server_.map.find_range_index(replica->get_config().arc.last)];
    if (!replicas_.contains(successor.id))
      write_log("range {}: this server drops its data in map {}", to_underlying(id), server_.map.version);
  }
  has_adopted_ranges_ = !server_.map.ranges.empty();
}

EarlySaveProgress ReplicaSet::advance_early_save(uint32_t max_rank) {
  constexpr uint64_t kMaxUnsyncedBytes = 256 * kMiB;
  ptrdiff_t active_count = 0;
  uint64_t unsynced_bytes = 0;
  EarlySaveProgress progress;
  for (const auto& [id, replica] : replicas_) {
    const uint32_t rank = compute_snapshot_rank(replica->get_config(), server_.id);
    if (active_count < kMaxActiveSaverCount && rank <= max_rank) replica->start_early_snapshot();
    const ReplicaWriter* snapshot = replica->get_early_snapshot();
    if (snapshot == nullptr) continue;
    if (!snapshot->has_complete_snapshot()) {
      ++active_count;
      progress.unfinished_rank = std::min(progress.unfinished_rank, rank);
    }
    unsynced_bytes += snapshot->count_unsynced_bytes();
  }
  progress.is_current = unsynced_bytes <= kMaxUnsyncedBytes;
  return progress;
}

std::vector<std::unique_ptr<Replica>> ReplicaSet::release_replicas() {
  std::vector<std::unique_ptr<Replica>> replicas;
  for (auto& [id, replica] : std::exchange(replicas_, {})) replicas.push_back(std::move(replica));
  return replicas;
}

std::unique_ptr<Replica> ReplicaSet::obtain_replica(Replicas& previous, const ClusterMap& previous_map,
                                                    const RangeConfig& config) const {
  if (const auto found = previous.find(config.id); found != previous.end() && found->second &&
                                                   found->second->get_config().arc == config.arc &&
                                                   continues_range(found->second->get_config(), config)) {
    return std::move(found->second);
  }
  for (auto& [id, replica] : previous) {
    if (!replica || !continues_range(replica->get_config(), config)) continue;
    return replica->get_config().arc == config.arc ? std::move(replica) : replica->split_off(config);
  }
  if (const std::vector<Replica*> parts = list_merged_parts(previous, config); !parts.empty()) {
    return Replica::merge_parts(parts, config);
  }
  if (has_adopted_ranges_) {
    return std::make_unique<Replica>(server_,
                                     previous_map.ranges[previous_map.find_range_index(config.arc.first)].epoch);
  }
  // A promotion needs this thread's report, so a member in its first map has been one since the cluster started,
  // and the range acknowledged nothing while it was.
  auto log = std::make_unique<RangeLog>(server_.memory, server_.limits.initial_index);
  return std::make_unique<Replica>(server_, std::move(log));
}

void ReplicaSet::sweep_rows() {
  // A step takes about a quarter of this. If rows expire faster than that frees them, each step finds more of them.
  constexpr Duration kSweepInterval = 500us;
  auto replica = replicas_.upper_bound(swept_range_);
  for (size_t visited_count = 0; visited_count < replicas_.size(); ++visited_count, ++replica) {
    if (replica == replicas_.end()) replica = replicas_.begin();
    RangeLog* log = replica->second->get_log();
    if (log == nullptr || !log->get_state().tables.needs_sweep()) continue;
    record_probe("rows_swept");
    log->get_state().tables.sweep_rows(server_.limits.sweep_step_record_count);
    swept_range_ = replica->first;
    return sweep_timer_.fire_within(kSweepInterval);
  }
}

void ReplicaSet::route_gateway_request(Buffer request, uint32_t gateway_thread_index) {
  auto& header = get_header<RequestHeader>(request);
  const Replica* replica = find_replica(header.range);
  const auto index = replica != nullptr ? find_gateway_index(header, replica->get_config(), server_.id) : std::nullopt;
  if (!index) {
    const Buffer refusal = server_.clients.build_refusal(request, {ReplyCode::kWrongRoute, server_.map.version});
    return server_.gateway.send_reply(gateway_thread_index, refusal);
  }
  header.set_gateway(GatewayAddress{*index, gateway_thread_index});
  header.epoch = replica->get_config().epoch;
  if (header.is_log_entry()) header.index = kNoLogIndex;
  replica->get_role()->relay_request(std::move(request));
}

void ReplicaSet::route_request(Buffer request) {
  const auto& header = get_header<RequestHeader>(request);
  if (const auto gateway = header.get_gateway())
    return route_gateway_request(std::move(request), gateway->thread_index);
  const Replica* replica = find_replica(header.range);
  if (replica != nullptr && replica->get_head() != nullptr && header.is_addressed_to(replica->get_config().arc)) {
    replica->get_head()->handle_request(std::move(request));
  } else if (is_bug_seeded("pull_straight_to_tail") && header.operation == Operation::kPull && replica != nullptr &&
             replica->get_config().has_member(server_.id)) {
    server_.clients.try_send_reply(replica->get_role()->get_log()->get_state().tables.answer_pull(request));
  } else {
    server_.clients.refuse_request(request, {ReplyCode::kWrongRoute, server_.map.version});
  }
}

void ReplicaSet::route_commit(CommitNotice notice) {
  if (notice.ranges.size() > kMaxRangesPerNotice) return;
  for (; !notice.ranges.empty(); notice.ranges.erase(notice.ranges.begin())) {
    const Replica* replica = find_replica(notice.ranges.front());
    if (replica == nullptr || replica->get_role() == nullptr) continue;
    if (replica->get_head() == nullptr) return replica->get_role()->relay_commit(notice);
    const RequestHeader header{.range = replica->get_config().id,
                               .operation = Operation::kCommit,
                               .flags = kNoReply,
                               .arc = replica->get_config().arc,
                               .worker = notice.worker,
                               .commit = notice.commit};
    replica->get_head()->handle_request(allocate_frame(header, 0));
  }
}

void ReplicaSet::route_link_frame(Link& link, Buffer frame) {
  static_assert(offsetof(RequestHeader, range) == offsetof(ChainHeader, range) &&
                offsetof(RequestHeader, epoch) == offsetof(ChainHeader, epoch));
  const FrameType type = get_frame_type(frame);
  const bool is_request = type == FrameType::kRequest || type == FrameType::kCachedRequest;
  if (is_request ? frame.size() < sizeof(RequestHeader) : !is_valid_chain_message(frame)) return;
  const auto& header = get_header<ChainHeader>(frame);
  const Replica* replica = find_replica(header.range);
  if (replica == nullptr || replica->get_role() == nullptr) return;
  if (replica->get_config().epoch != header.epoch && !is_bug_seeded("no_epoch_check")) return;
  replica->get_role()->handle_link_frame(link, std::move(frame));
}

void ReplicaSet::notify_roles(void (LinkObserver::*handler)(Link&), Link& link) {
  for (const auto& [id, replica] : replicas_) {
    if (Role* role = replica->get_role()) (role->*handler)(link);
  }
}

void ReplicaSet::handle_tick() {
  for (const auto& [id, replica] : replicas_) replica->handle_tick();
  sweep_rows();
}

std::vector<WorkerId> ReplicaSet::sweep_fragments() {
  std::set<WorkerId> workers;
  for (const auto& [id, replica] : replicas_) {
    for (const SessionRecord& session : replica->sweep_fragments()) {
      if (!server_.clients.is_active(ClientId{session.owner})) workers.insert(session.worker);
    }
  }
  return {workers.begin(), workers.end()};
}

std::vector<WorkerId> ReplicaSet::probe_owners() {
  std::vector<WorkerId> workers;
  std::vector<SessionRecord> sessions;
  const auto is_owner_connected = [this](const SessionRecord& session) {
    return server_.clients.is_connected(ClientId{session.owner});
  };
  for (const auto& [id, replica] : replicas_) {
    const Member* head = replica->get_head();
    if (head == nullptr || !head->are_commits_awaited() || is_bug_seeded("no_owner_probe")) continue;
    for (const PushQueue* queue : head->get_disk_admission().get_queues()) {
      if (const auto worker = queue->find_blocking_worker()) workers.push_back(*worker);
      // Paused workers in the queue are found together, and not each once its push is staged.
      queue->add_waiting_sessions(sessions);
    }
    const std::vector<SessionRecord> staging_records = head->get_log()->get_state().sessions.list_staging_records();
    std::ranges::copy(staging_records, std::back_inserter(sessions));
    if (!std::ranges::all_of(staging_records, is_owner_connected) && !is_bug_seeded("no_gateway_probe"))
      head->request_owner_probes();
  }
  for (const auto& [client, owner] : server_.gateway.get_awaited_owners())
    sessions.push_back({owner.worker, to_underlying(client)});
  std::ranges::copy(owner_prober_.probe_owners(sessions), std::back_inserter(workers));
  return workers;
}

std::vector<WorkerId> ReplicaSet::sweep_sessions() {
  const SessionTable* largest = nullptr;
  Arc arc;
  for (const auto& [id, replica] : replicas_) {
    if (replica->get_head() == nullptr) continue;
    const SessionTable& sessions = replica->get_head()->get_log()->get_state().sessions;
    if (largest != nullptr && sessions.get_record_count() <= largest->get_record_count()) continue;
    largest = &sessions;
    arc = replica->get_config().arc;
  }
  return largest != nullptr ? session_expiry_.sweep_sessions(*largest, arc) : std::vector<WorkerId>{};
}

std::vector<ReplicaReport> ReplicaSet::build_reports() const {
  std::vector<ReplicaReport> reports;
  reports.reserve(replicas_.size());
  for (const auto& [id, replica] : replicas_) {
    ReplicaReport& report = reports.emplace_back(replica->build_report());
    if (const Role* role = replica->get_role()) report.awaited_removal = role->find_awaited_removal();
  }
  return reports;
}

}  // namespace chainps
