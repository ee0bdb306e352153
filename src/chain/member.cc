#include "chain/member.h"

#include <algorithm>
#include <map>

#include "base/check.h"
#include "base/test_hooks.h"
#include "rows/prefetch.h"
#include "wire/sections.h"

namespace chainps {
namespace {

/// Returns null if this server is the last member in `direction`.
std::shared_ptr<Link> acquire_neighbour_link(const ServerContext& server, const RangeConfig& config,
                                             LinkDirection direction) {
  const bool is_upstream = direction == LinkDirection::kUpstream;
  if (server.id == (is_upstream ? config.members.front() : config.members.back())) return nullptr;
  return server.acquire_link(config, std::ranges::find(config.members, server.id)[is_upstream ? -1 : 1], direction);
}

/// A promoted joiner has no files, so as the tail it would acknowledge while this member's stored map calls its files
/// complete. A copy from a tail that has such files, and awaits its own map, must not wait for the other members,
/// because only the end of the repair frees a full disk.
bool must_await_stored_map(const ServerContext& server, const RangeConfig& config) {
  if (config.joiners.empty()) return true;
  if (is_bug_seeded("joiner_skips_stored_map")) return false;
  return config.members.size() >= server.map.replica_count ||
         (config.has_synced_participant(server.id) && !config.has_synced_participant(config.members.back()));
}

constexpr uint64_t kPrefetchedEntryCount = 8;

/// Starts to load what the entries after the applied index, up to `last_index`, access first. They have left the cache
/// while they awaited their acknowledgement. The iterations of each loop are independent, so their misses overlap.
void prefetch_entries(const RangeLog& log, LogIndex last_index) {
  for (LogIndex index = log.get_applied_index() + 1; index <= last_index; ++index) {
    prefetch_bytes(log.get_entry(index).data(), sizeof(RequestHeader) + sizeof(SectionHeader));
  }
  for (LogIndex index = log.get_applied_index() + 1; index <= last_index; ++index) {
    log.get_state().sessions.prefetch_session(get_header<RequestHeader>(log.get_entry(index)).worker);
  }
}

/// Returns about the number of rows that the reply to `entry` looks up.
uint64_t estimate_read_row_count(const Buffer& entry) {
  constexpr uint64_t kScanRowCount = 1 << 14;  // A scan sorts a whole partition.
  const Operation operation = get_header<RequestHeader>(entry).operation;
  if (operation == Operation::kListRows || operation == Operation::kDigest) return kScanRowCount;
  uint64_t row_count = 0;
  if (operation == Operation::kPull || operation == Operation::kStage)
    for_each_read_section(entry, [&](const Section& section) { row_count += section.ids.size(); });
  return row_count;
}

/// Whether `request` is the retry of a fragment that the tail has not acknowledged yet.
bool retains_original(const RangeLog& log, const RequestHeader& request) {
  const auto get_key = [](const RequestHeader& header) {
    return std::tuple(header.operation, header.worker, header.ballot, header.sequence, header.fragment_index);
  };
  if (request.operation != Operation::kStage) return false;
  for (LogIndex index = log.get_applied_index() + 1; index <= log.get_last_index(); ++index) {
    if (get_key(get_header<RequestHeader>(log.get_entry(index))) == get_key(request)) return true;
  }
  return false;
}

}  // namespace

Member::Member(const ServerContext& server, const RangeConfig& config, std::unique_ptr<RangeLog> log)
    : server_(server),
      messages_{config.id, config.epoch},
      map_version_(server.map.version),
      is_sealed_(config.is_sealed),
      syncs_entries_(server.is_durable() || config.is_synced()),
      awaits_stored_map_(!syncs_entries_ && must_await_stored_map(server, config)),
      log_(std::move(log)),
      predecessor_(acquire_neighbour_link(server, config, LinkDirection::kUpstream)),
      successor_(acquire_neighbour_link(server, config, LinkDirection::kDownstream)),
      replies_(server, config, predecessor_.get(), successor_.get()),
      relay_cache_(server.limits),
      successor_cache_(server.limits, messages_, std::ranges::find(config.members, server.id) - config.members.begin()),
      admission_(server, config, *log_, replies_, [this](Buffer request) { append_request(std::move(request)); }),
      acknowledge_timer_(server.transport, [this] { apply_and_acknowledge(); }) {
  if (LogPersistence* persistence = log_->get_persistence()) persistence->set_observer([this] { propagate_entries(); });
  if (!is_tail()) return;
  for (const ServerId joiner : config.joiners) streams_.emplace_back(server, config, *log_, joiner);
  finish_collection();
}

ReplicaPhase Member::get_phase() const {
  if (std::ranges::any_of(streams_, &CopyStream::is_broken)) return ReplicaPhase::kStreamBroken;
  if (!has_received_sync_) return ReplicaPhase::kSyncing;
  const LogIndex last_index = log_->get_last_index();
  if (is_sealed_ && log_->get_applied_index() == last_index && log_->get_durable_index() == last_index)
    return ReplicaPhase::kSealed;
  const LogPersistence* persistence = log_->get_persistence();
  return persistence != nullptr && persistence->continues_merged_parts() ? ReplicaPhase::kMerging
                                                                         : ReplicaPhase::kServing;
}

void Member::report_seal() {
  if (is_sealed_ && get_phase() == ReplicaPhase::kSealed && !std::exchange(is_seal_reported_, true))
    server_.report_timer.fire_within(0s);
}

void Member::handle_tick() {
  if (!is_collected_ && (is_tail() || successor_index_)) finish_collection();
  if (LogPersistence* persistence = log_->get_persistence()) persistence->compact_if_due();
  if (is_head()) admission_.detect_stall(is_admitting());
  admission_.get_disk_admission().handle_tick();
  if (has_received_sync_) report_push_limit();
  if (has_received_sync_ && admission_.get_memory_admission().is_report_stale()) send_acknowledgement();
  if (Buffer release = successor_cache_.expire_requests(); !release.empty()) successor_->send_frame(std::move(release));
  propagate_entries();  // Resumes the streams that waited for the rows of a split to be separated.
}

void Member::request_owner_probes() const {
  std::map<ClientId, RequestHeader> latest_headers;
  for (const Buffer& fragment : log_->get_state().sessions.list_fragments()) {
    const auto& header = get_header<RequestHeader>(fragment);
    // The gateway is an index into the chain of the fragment's epoch.
    if (header.epoch != messages_.epoch || (header.flags & kApplyOnArrival) != 0 ||
        server_.clients.is_connected(header.client))
      continue;
    RequestHeader& latest_header = latest_headers[header.client];
    if (header.index > latest_header.index) latest_header = header;
  }
  for (const auto& [client, header] : latest_headers) {
    // A report about a superseded process would abort the recovery of its successor.
    const SessionRecord* record = log_->get_state().sessions.find_staging_record(header.worker, header.sequence);
    if (header.get_gateway() && record != nullptr && ClientId{record->owner} == header.client)
      replies_.request_owner_probe(header);
  }
}

void Member::relay_commit(const CommitNotice& notice) {
  if (predecessor_->get_queued_bytes() > server_.account.get_relay_budget()) return;
  record_probe("relayed_commit");
  predecessor_->send_frame(encode_message(notice));
}

void Member::relay_request(Buffer request) {
  if (is_head()) {
    server_.clients.record_activity(get_header<RequestHeader>(request).client);
    handle_request(std::move(request));
  } else if (predecessor_->is_open() && predecessor_->get_queued_bytes() <= server_.account.get_relay_budget()) {
    record_probe("relayed_request");
    relay_cache_.add_request(request, admission_.get_disk_admission().get_memory_share().pending_bytes);
    predecessor_->send_frame(std::move(request));
  } else {
    record_probe("relay_refused");
    replies_.refuse_request(request, {ReplyCode::kRetry});
  }
}

void Member::handle_link_open(Link& link) {
  if (&link == predecessor_.get() && is_collected_) offer_log();
  propagate_entries();
}

void Member::handle_link_close(Link& link) {
  if (&link == predecessor_.get()) {
    relay_cache_.clear();
    limit_reporter_ = {};
  }
  if (&link == successor_.get()) {
    successor_index_.reset();
    successor_cache_.clear();
    admission_.get_disk_admission().set_downstream_limit({});
  }
  for (CopyStream& stream : streams_) {
    if (!stream.uses_link(link)) continue;
    record_probe("broken_stream");
    stream.handle_link_close();
    server_.report_timer.fire_within(0s);
  }
}

void Member::handle_link_frame(Link& link, Buffer frame) {
  if (&link == predecessor_.get()) {
    handle_predecessor_frame(std::move(frame));
  } else if (&link == successor_.get()) {
    handle_successor_frame(std::move(frame));
  } else if (get_frame_type(frame) == FrameType::kReplayRefusal) {
    log_->set_replay_log(nullptr);  // So that the next epoch copies the rows.
    for (CopyStream& stream : streams_) {
      if (stream.uses_link(link)) stream.handle_replay_refusal();
    }
    server_.report_timer.fire_within(0s);
  } else if (get_frame_type(frame) == FrameType::kPushLimit && is_tail()) {
    PushLimit limit;
    for (CopyStream& stream : streams_) {
      if (stream.uses_link(link)) stream.set_push_limit(PushLimit::decode_message(frame));
      limit = limit.intersect(stream.get_push_limit());
    }
    admission_.get_disk_admission().set_downstream_limit(limit);
    report_push_limit();
  } else if (get_frame_type(frame) == FrameType::kStreamEcho) {
    for (CopyStream& stream : streams_) {
      if (stream.uses_link(link)) stream.handle_echo(frame);
    }
    propagate_entries();
  }
}

void Member::handle_predecessor_frame(Buffer frame) {
  if (get_frame_type(frame) == FrameType::kRequest) {
    if (log_->try_append(std::move(frame))) propagate_entries();
  } else if (get_frame_type(frame) == FrameType::kCachedEntry) {
    Buffer entry = relay_cache_.take_entry(frame);
    if (!entry.empty() && log_->try_append(std::move(entry))) propagate_entries();
  } else if (get_frame_type(frame) == FrameType::kSync) {
    // The predecessor has collected this log and sent all that it lacks, so the two logs end at the same entry.
    CHAINPS_CHECK(is_collected_ && log_->get_last_index() == get_header<ChainHeader>(frame).index);
    if (!has_received_sync_) finish_sync();
    send_acknowledgement();
  } else if (get_frame_type(frame) == FrameType::kDurable) {
    upstream_durable_index_ = get_header<ChainHeader>(frame).index;
    propagate_entries();
  } else if (get_frame_type(frame) == FrameType::kRelayedReply) {
    replies_.handle_relayed_reply(frame);
  }
}

void Member::handle_successor_frame(Buffer frame) {
  const auto& header = get_header<ChainHeader>(frame);
  switch (get_frame_type(frame)) {
    case FrameType::kCachedRequest:
      successor_cache_.add_request(frame);
      relay_request(std::move(frame));
      break;
    case FrameType::kRequest:
      if (!get_header<RequestHeader>(frame).is_log_entry()) return relay_request(std::move(frame));
      if (!log_->try_append(std::move(frame))) break;
      record_probe("entry_from_successor");
      // Entries flow only downstream after SYNC, so a successor can be ahead only with those of earlier epochs.
      CHAINPS_CHECK(!has_received_sync_);
      break;
    case FrameType::kLogOffer:
      // The offered entries precede this message, and no member applies an entry before all members hold it.
      CHAINPS_CHECK(header.index <= log_->get_last_index() && header.index >= log_->get_applied_index());
      admission_.get_memory_admission().handle_report_message(frame);
      successor_index_ = header.index;
      announced_durable_index_ = kNoLogIndex;
      if (has_received_sync_) sync_successor();
      if (!is_collected_) finish_collection();
      break;
    case FrameType::kAcknowledge:
      admission_.get_memory_admission().handle_report_message(frame);
      // SYNC and every entry pass this member before the successor can acknowledge them.
      CHAINPS_CHECK(has_received_sync_ && header.index <= log_->get_last_index());
      acknowledged_index_ = header.index;
      acknowledge_timer_.fire_within(0s);
      break;
    case FrameType::kPushLimit:
      admission_.get_disk_admission().set_downstream_limit(PushLimit::decode_message(frame));
      report_push_limit();
      break;
    case FrameType::kRelayedReply:
      replies_.handle_relayed_reply(frame);
      break;
    default:
      break;
  }
}

void Member::finish_collection() {
  if (awaits_stored_map_ && server_.is_stored_map_synced() && server_.stored_map_version < map_version_) return;
  is_collected_ = true;
  if (is_head()) {
    finish_sync();
  } else {
    offer_log();
  }
}

void Member::offer_log() {
  if (!predecessor_->is_open()) return;
  report_push_limit();
  for (LogIndex index = log_->get_applied_index() + 1; index <= log_->get_last_index(); ++index) {
    predecessor_->send_frame(log_->stamp_entry(index, messages_.epoch));
  }
  predecessor_->send_frame(
      admission_.get_memory_admission().build_report_message(FrameType::kLogOffer, log_->get_last_index()));
}

void Member::finish_sync() {
  has_received_sync_ = true;
  sync_successor();
  if (is_admitting()) admission_.submit_held_requests();
}

void Member::sync_successor() {
  propagate_entries();
  if (successor_index_) successor_->send_frame(messages_.build_message(FrameType::kSync, *successor_index_));
}

void Member::append_request(Buffer request) {
  // An index names one entry: only the head assigns indexes, and only once it holds the longest log of the chain.
  CHAINPS_CHECK(is_head() && is_admitting());
  auto& header = get_header<RequestHeader>(request);
  if (is_bug_seeded("head_acknowledges_duplicate") && retains_original(*log_, header)) {
    replies_.refuse_request(request, {ReplyCode::kOk});
  }
  header.epoch = messages_.epoch;
  header.index = log_->get_last_index() + 1;
  log_->try_append(std::move(request));
  propagate_entries();
}

void Member::propagate_entries() {
  if (!has_received_sync_) return;
  if (syncs_entries_) report_push_limit();
  if (is_tail()) apply_replicated_entries();
  while (successor_index_ && *successor_index_ < log_->get_last_index()) {
    successor_->send_frame(successor_cache_.encode_entry(log_->stamp_entry(++*successor_index_, messages_.epoch)));
  }
  if (successor_index_ && syncs_entries_) announce_durable_index();
  report_seal();
}

LogIndex Member::get_durable_index() const {
  // A recovery from an older map could choose a replica that lacks the entries of this epoch.
  const bool has_files =
      syncs_entries_ || server_.is_stored_map_synced() || server_.directory.has_inherited_files(server_.map.cluster_id);
  if (has_files && server_.stored_map_version < map_version_) return kNoLogIndex;
  const LogIndex index = log_->get_durable_index().value_or(kNoLogIndex);
  if (is_head() || !syncs_entries_ || is_bug_seeded("only_tail_syncs")) return index;
  return std::min(index, upstream_durable_index_);
}

void Member::announce_durable_index() {
  if (get_durable_index() <= announced_durable_index_) return;
  announced_durable_index_ = get_durable_index();
  successor_->send_frame(messages_.build_message(FrameType::kDurable, announced_durable_index_));
}

void Member::apply_replicated_entries() {
  // An entry is applied only once every participant of the epoch holds it, which only a synced tail can know.
  CHAINPS_CHECK(is_tail() && has_received_sync_);
  LogIndex index = get_durable_index();
  for (const CopyStream& stream : streams_) index = std::min(index, stream.get_echoed_index());
  if (index > log_->get_applied_index()) {
    while (log_->get_applied_index() < index && apply_task_.try_continue()) apply_next_entry();
    // Deadlines are aligned, so that the acknowledgements of all ranges share one write.
    const Duration period = std::max<Duration>(server_.limits.acknowledge_delay, 1ns);
    if (!is_head()) acknowledge_timer_.fire_within(period - server_.transport.get_time().time_since_epoch() % period);
  }
  for (CopyStream& stream : streams_) {
    stream.advance_stream();
    if (stream.is_start_deferred()) stream_timer_.fire_within(1ms);
  }
}

void Member::apply_and_acknowledge() {
  const TableSet& tables = log_->get_state().tables;
  const uint64_t end_bytes = tables.get_applied_bytes() + server_.limits.apply_step_bytes;
  const auto has_backlog = [this] { return log_->get_applied_index() < acknowledged_index_; };
  for (LogIndex prefetched_index{};
       has_backlog() && tables.get_applied_bytes() < end_bytes && apply_task_.try_continue();) {
    if (log_->get_applied_index() >= prefetched_index) {
      prefetched_index = std::min(acknowledged_index_, log_->get_applied_index() + kPrefetchedEntryCount);
      prefetch_entries(*log_, prefetched_index);
    }
    apply_next_entry();
  }
  if (has_backlog() && tables.get_applied_bytes() >= end_bytes) acknowledge_timer_.fire_within(0s);
  send_acknowledgement();
  report_seal();
}

void Member::apply_next_entry() {
  const TableSet& tables = log_->get_state().tables;
  const uint64_t previous_row_count = tables.get_applied_row_count();
  log_->apply_entries(log_->get_applied_index() + 1, [this](const Buffer& entry, const Outcome& outcome) {
    const auto& request = get_header<RequestHeader>(entry);
    if (is_bug_seeded("diverge_replica") && is_head() && request.sequence == 7) {
      log_->get_state().tables.apply_fragment(entry);
    }
    if (is_bug_seeded("drop_reply") && request.operation == Operation::kPull && request.commit.sequence == 7) return;
    if (replies_.is_responder(request)) {
      replies_.answer_entry(*log_, entry, outcome);
      server_.apply_scheduler.add_rows(estimate_read_row_count(entry));
    } else if (is_tail()) {
      acknowledge_timer_.fire_within(0s);  // The gateway's reply waits for it.
    }
  });
  server_.apply_scheduler.add_rows(tables.get_applied_row_count() - previous_row_count);
  if (log_->get_replay_log() != nullptr && server_.exceeds_replay_log_budget()) log_->set_replay_log(nullptr);
}

void Member::send_acknowledgement() {
  if (is_head()) return;
  predecessor_->send_frame(
      admission_.get_memory_admission().build_report_message(FrameType::kAcknowledge, log_->get_applied_index()));
}

void Member::report_push_limit() {
  if (is_head() || !predecessor_->is_open()) return;
  Buffer report = limit_reporter_.build_report(messages_, admission_.get_disk_admission().get_limit());
  if (!report.empty()) predecessor_->send_frame(std::move(report));
}

}  // namespace chainps
