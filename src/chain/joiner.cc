#include "chain/joiner.h"

#include "base/check.h"
#include "base/log.h"
#include "base/test_hooks.h"
#include "range/stream_messages.h"

namespace chainps {
namespace {

/// From this protocol version on, a tail asks for a new epoch when its replay log is refused.
constexpr uint32_t kReplayRestartVersion = 5;

}  // namespace

Joiner::Joiner(const ServerContext& server, const RangeConfig& config, std::unique_ptr<RangeLog>& former_log,
               JoinerLog& joiner_log, std::unique_ptr<RangeLog> partial_copy)
    : server_(server),
      config_(config),
      former_log_(former_log),
      joiner_log_(joiner_log),
      tail_(server.acquire_link(config, config.members.back(), LinkDirection::kUpstream)),
      echo_timer_(server.transport, [this] { send_echo(); }),
      partial_copy_(std::move(partial_copy)) {}

Joiner::~Joiner() {
  if (copy_ && !is_caught_up_ && !is_copy_abandoned_) log_copy_end("was interrupted");
}

std::unique_ptr<RangeLog> Joiner::release_log() {
  return is_caught_up_ ? std::move(uses_former_member_ ? former_log_ : copy_) : nullptr;
}

std::unique_ptr<RangeLog> Joiner::release_partial_copy() {
  if (is_copy_abandoned_ || uses_former_member_) return nullptr;
  if (partial_copy_ || !copy_) return std::move(partial_copy_);
  if (!is_caught_up_) log_copy_end("continues in the next epoch");
  is_caught_up_ = false;
  catch_up_.reset();
  copy_->set_persistence(nullptr);
  // An entry may commit a staged fragment that has not arrived: see FragmentBacklog.
  if (!has_all_fragments_) copy_->discard_retained_entries();
  return std::move(copy_);
}

void Joiner::resume_partial_copy(LogIndex index) {
  if (!partial_copy_ || !copy_) return;
  // Only the entries up to the start of this stream are known to be acknowledged.
  partial_copy_->apply_entries(copy_->get_applied_index());
  partial_copy_->discard_retained_entries();
  // The previous tail may have applied more than this one.
  if (index < partial_copy_->get_applied_index()) return record_probe("partial_copy_is_ahead");
  const std::unique_ptr<RangeLog> partial_copy = std::move(partial_copy_);
  copy_->apply_entries(partial_copy->get_applied_index());
  TableSet& tables = copy_->get_state().tables;
  TableSet& partial_tables = partial_copy->get_state().tables;
  const RowCursor cursor = partial_tables.get_copy_cursor().value_or(kEndCursor);
  if (copy_->get_applied_index() != partial_copy->get_applied_index() ||
      cursor <= tables.get_copy_cursor().value_or(kEndCursor)) {
    return;
  }
  record_probe("copy_resumed");
  tables.swap_rows(partial_tables);
  tables.set_copy_cursor(cursor);
  resumed_cursor_ = cursor;
  echo_timer_.fire_within(0s);
}

void Joiner::log_copy_end(std::string_view outcome) const {
  const TableSet& tables = get_log()->get_state().tables;
  write_log("range {}: the {} from {} {} after {} ms, with {} rows and {} bytes", to_underlying(config_.id),
            catch_up_ || uses_former_member_ ? "catch-up" : "copy", source_name_, outcome,
            (server_.transport.get_time() - start_time_) / 1ms, tables.get_row_count(), tables.get_state_bytes());
}

ReplicaPhase Joiner::get_phase() const {
  if (is_caught_up_) return ReplicaPhase::kCaughtUp;
  if (server_.map.has_crashed(config_.members.back())) return ReplicaPhase::kSourceCrashed;
  return is_copy_abandoned_ && !awaits_new_stream_ ? ReplicaPhase::kOutOfMemory : ReplicaPhase::kCopying;
}

void Joiner::handle_link_frame(Link& link, Buffer frame) {
  if (&link != tail_.get()) return;
  const FrameType type = get_frame_type(frame);
  count_frame(frame);
  if (is_copy_abandoned_ &&
      (type == FrameType::kStreamChunk || type == FrameType::kStreamReplay || type == FrameType::kStreamEnd))
    return;
  if (catch_up_ && type == FrameType::kStreamEnd) return continue_catch_up();
  if (type == FrameType::kStreamApply || type == FrameType::kStreamChunk || type == FrameType::kStreamEnd) {
    has_all_fragments_ = true;
  }
  if (type == FrameType::kStreamApply) resume_partial_copy(get_header<ChainHeader>(frame).index);
  CHAINPS_CHECK(load_stream_message(frame, server_.memory, uses_former_member_ ? former_log_ : copy_) ||
                get_log() == nullptr);
  if (get_log() == nullptr) return;
  switch (type) {
    case FrameType::kStreamBegin:
      resume_partial_copy(get_log()->get_applied_index());
      break;
    case FrameType::kRequest:
      record_frame(frame);
      if (catch_up_) catch_up_->queue_entry(frame);
      if (log_file_) log_file_->request_sync(get_log()->get_last_index());
      echo_timer_.fire_within(0s);
      break;
    case FrameType::kStreamApply:
      record_frame(frame);
      break;
    case FrameType::kStreamReplay:
      handle_replay_message(frame);
      [[fallthrough]];
    case FrameType::kStreamFragment:
    case FrameType::kStreamChunk:
      received_chunk_number_ = to_underlying(get_header<ChainHeader>(frame).index);
      echo_timer_.fire_within(0s);
      break;
    case FrameType::kStreamEnd:
      finish_copy();
      break;
    default:
      break;
  }
}

void Joiner::record_frame(const Buffer& frame) {
  if (config_.joiner_history.empty() || is_bug_seeded("no_joiner_log")) return;
  if (!config_.is_synced() && joiner_log_.try_append_to_memory(config_, frame)) return;
  if (!log_file_) {
    const auto handle_sync = [this](const LogWriter& writer) {
      joiner_log_.mark_file_synced(config_.epoch, writer.get_synced_bytes());
      echo_timer_.fire_within(0s);
    };
    log_file_ =
        std::make_unique<LogWriter>(server_.transport, server_.directory, joiner_log_.add_file(config_), handle_sync);
  }
  log_file_->append_frame(frame);
}

void Joiner::count_frame(const Buffer& frame) const {
  const FrameType type = get_frame_type(frame);
  if (type == FrameType::kRequest || type == FrameType::kStreamApply) return;
  server_.repair_traffic.total_bytes += frame.size();
  if (type == FrameType::kStreamChunk) server_.repair_traffic.row_bytes += frame.size();
}

void Joiner::handle_replay_message(const Buffer& message) {
  // The replica may have been unloaded, or dropped under a map that etcd has lost or on this server's removal.
  if (!former_log_ || is_bug_seeded("joiner_lacks_standby")) {
    is_copy_abandoned_ = true;
    awaits_new_stream_ = tail_->get_protocol_version() >= kReplayRestartVersion;
    return tail_->send_frame(ChainMessageBuilder{config_.id, config_.epoch}.build_message(FrameType::kReplayRefusal));
  }
  if (!catch_up_) catch_up_.emplace(*former_log_, *copy_);
  catch_up_->replay_message(message);
}

void Joiner::continue_catch_up() {
  if (!catch_up_) return;
  if (!catch_up_->try_finish(server_.limits.apply_step_bytes)) return catch_up_timer_.fire_within(0s);
  catch_up_.reset();
  copy_.reset();
  uses_former_member_ = true;
  finish_copy();
}

void Joiner::finish_copy() {
  CHAINPS_CHECK(!is_copy_abandoned_);  // It lacks rows, so it must never become a member.
  has_all_rows_ = true;
  partial_copy_.reset();
  server_.attach_persistence(*get_log(), config_.arc);
  if (LogPersistence* persistence = get_log()->get_persistence()) {
    persistence->record_epoch(config_.epoch);
    persistence->set_observer([this] { handle_store_sync(); });
  }
  handle_store_sync();
}

void Joiner::handle_store_sync() {
  echo_timer_.fire_within(0s);
  if (is_caught_up_ || get_log()->get_durable_index() < echoed_index_) return;
  is_caught_up_ = true;
  log_copy_end("is complete");
  server_.report_timer.fire_within(0s);
}

LogIndex Joiner::get_safe_index() const {
  // Until its first snapshot is durable the copy cannot become a member, so only the joiner log counts.
  const LogIndex index = get_log()->get_durable_index().value_or(get_log()->get_last_index());
  return log_file_ && !config_.joiner_history.empty()
             ? std::min(index, log_file_->get_synced_index().value_or(kNoLogIndex))
             : index;
}

void Joiner::check_memory() {
  MemoryUsage usage = server_.memory.get_usage();
  // The save of this replica would replace its files, so a directory above the disk limit still gets its ranges back.
  // With disk durability that includes the files of this process, whose former replica stays in memory during the copy.
  const bool replaces_own_files = server_.map.durability == Durability::kDisk &&
                                  std::ranges::count(config_.former_members, server_.id, &FormerMember::server) > 0;
  if (usage.is_limited_by_disk() && (replaces_own_files || server_.map.has_inherited_replica(server_.id, config_)))
    usage.limit_bytes = usage.configured_limit_bytes;
  // Unlike a repair, a move must not take a replica from a disk that can save it to one that other files have filled.
  const MemoryUsage growth = server_.memory.get_growth_usage();
  const bool lacks_disk_space = config_.members.size() >= server_.map.replica_count && growth.get_free_bytes() == 0 &&
                                growth.limit_bytes < server_.memory.get_usage().limit_bytes;
  if (usage.can_copy_rows() && !lacks_disk_space) {
    memory_deadline_.reset();
    echoed_chunk_number_ = received_chunk_number_;
    return;
  }
  const TimePoint now = server_.transport.get_time();
  if (!memory_deadline_) memory_deadline_ = now + server_.limits.copy_memory_timeout;
  if (now >= *memory_deadline_) return abandon_copy();
  echo_timer_.fire_within(kHeartbeatInterval);
}

void Joiner::abandon_copy() {
  record_probe("copy_abandoned");
  const MemoryUsage usage = server_.memory.get_growth_usage();
  write_warning("abandoned the copy of range {}: rows take {} of {} bytes; {}", to_underlying(config_.id),
                usage.used_bytes, usage.limit_bytes, usage.describe_remedy());
  is_copy_abandoned_ = true;
  catch_up_.reset();
  partial_copy_.reset();
  TableSet& tables = get_log()->get_state().tables;
  while (!tables.get_tables().empty()) tables.drop_table(tables.get_tables().rbegin()->first);
  server_.report_timer.fire_within(0s);
}

uint64_t Joiner::get_push_limit() const {
  if (const LogPersistence* persistence = get_log()->get_persistence()) return persistence->get_push_limit();
  if (!log_file_) return UINT64_MAX;
  // With disk durability, the copy ends with a snapshot that releases no file, so the second must fit beside it.
  const uint64_t live_bytes = std::max(count_live_bytes(*get_log()), former_log_ ? count_live_bytes(*former_log_) : 0);
  return server_.directory.get_budget().get_push_limit(server_.is_durable() ? 2 * live_bytes : 0,
                                                       /*awaits_snapshot=*/server_.is_durable());
}

void Joiner::report_push_limit() {
  Buffer report = limit_reporter_.build_report({config_.id, config_.epoch},
                                               {get_push_limit(), server_.account.get_range_share(config_.arc)});
  if (!report.empty()) tail_->send_frame(std::move(report));
}

void Joiner::handle_tick() {
  if (get_log() == nullptr) return;
  report_push_limit();
  // The end of a copy releases the joiner log.
  if (limit_reporter_.get_reported_limit().disk_bytes == 0)
    server_.directory.await_free_space(/*awaits_snapshot=*/!is_copy_abandoned_);
}

void Joiner::send_echo() {
  report_push_limit();
  if (!has_all_rows_ && !is_copy_abandoned_) check_memory();
  echoed_index_ = std::max(echoed_index_, get_safe_index());

  tail_->send_frame(
      build_echo_message({config_.id, config_.epoch}, echoed_index_, {echoed_chunk_number_, resumed_cursor_}));
}

}  // namespace chainps
