#include "chain/admission.h"

#include "base/test_hooks.h"
#include "chain/link_set.h"

namespace chainps {
namespace {
constexpr Duration kStallTimeout = 1s;
/// A sync() repeats its barrier within this time for as long as it waits.
constexpr Duration kBarrierRetention = 500ms;
/// Commits, which release memory, must not be admitted one at a time.
constexpr uint64_t kMinRequestShareBytes = 16 * kKiB;
}  // namespace

Admission::Admission(const ServerContext& server, const RangeConfig& config, const RangeLog& log,
                     const ReplyPath& replies, std::function<void(Buffer)> append_entry)
    : server_(server),
      log_(log),
      replies_(replies),
      append_entry_(std::move(append_entry)),
      clock_(server, config, log, append_entry_, [this] { return memory_admission_.has_free_memory(); }),
      memory_admission_(server, config, log, replies, clock_,
                        [this](Buffer request) { merge_or_append_request(std::move(request)); }),
      disk_admission_(server, log, replies, memory_admission_),
      merger_(server.transport, server.limits.merge_delay, append_entry_),
      progress_time_(server.transport.get_time()) {}

void Admission::submit_request(Buffer request, bool is_synced) {
  if (get_header<RequestHeader>(request).operation == Operation::kBarrier)
    barrier_expiry_time_ = server_.transport.get_time() + kBarrierRetention;
  if (const auto refusal = check_request(request, is_synced)) {
    replies_.refuse_request(request, *refusal);
  } else if (is_synced) {
    const Operation operation = get_header<RequestHeader>(request).operation;
    if (operation == Operation::kStage || operation == Operation::kAdvanceWriteTime) clock_.advance_time();
    commit_pacer_.submit_request(std::move(request));
  } else {
    hold_request(std::move(request));
  }
}

std::optional<Outcome> Admission::check_request(const Buffer& request, bool is_synced) const {
  if (is_stalled() || !has_memory_for(request, is_synced)) {
    record_probe("head_retry");
    return Outcome{ReplyCode::kRetry};
  }
  if (Status status = validate_request(request); !status.is_ok()) {
    return Outcome{ReplyCode::kInvalidRequest, std::move(status.message)};
  }
  const auto& header = get_header<RequestHeader>(request);
  if (header.operation == Operation::kAdvanceTime) {
    return Outcome{ReplyCode::kInvalidRequest, std::string("only the head of a range advances its time")};
  }
  // Invariant: no entry that is applied on arrival is refused for one of its rows. A member that divides it at a split
  // would apply the other part, and one that has not split yet would apply nothing.
  if (header.operation == Operation::kStage && (header.flags & kApplyOnArrival) != 0) {
    if (Outcome outcome = log_.get_state().tables.check_sections(request); !outcome.is_ok()) return outcome;
  }
  return std::nullopt;
}

bool Admission::has_memory_for(const Buffer& request, bool is_synced) const {
  const uint64_t limit_bytes = std::min<uint64_t>(
      std::max(disk_admission_.get_memory_share().pending_bytes, kMinRequestShareBytes), server_.limits.retained_bytes);
  // A fragment waits in its PushQueue instead, where a refusal does not cost its payload again and again.
  const bool has_queue = is_synced && classify_request(request) != RequestClass::kOther;
  const size_t retained_bytes = has_queue ? 0 : log_.get_retained_bytes(RequestClass::kOther);
  return retained_bytes + held_bytes_ + commit_pacer_.get_held_bytes() <= limit_bytes;
}

void Admission::hold_request(Buffer request) {
  held_bytes_ += request.size();
  held_requests_.push_back(std::move(request));
}

std::vector<Buffer> Admission::take_held_requests() {
  held_bytes_ = 0;
  return std::exchange(held_requests_, {});
}

void Admission::submit_held_requests() {
  for (Buffer& request : take_held_requests()) commit_pacer_.submit_request(std::move(request));
}

void Admission::merge_or_append_request(Buffer request) {
  if (!merger_.try_add_request(request, log_.get_state().tables)) append_entry_(std::move(request));
}

void Admission::refuse_waiting_requests() {
  refuse_requests(take_held_requests());
  refuse_requests(commit_pacer_.take_held_requests());
  refuse_requests(merger_.take_fragments());
  memory_admission_.refuse_deferred_requests();
  disk_admission_.refuse_waiting_fragments();
}

void Admission::refuse_requests(const std::vector<Buffer>& requests) const {
  for (const Buffer& request : requests) replies_.refuse_request(request, {ReplyCode::kRetry});
}

void Admission::refuse_retained_entries() {
  for (LogIndex index = log_.get_applied_index() + 1; index <= log_.get_last_index(); ++index) {
    replies_.refuse_request(log_.get_entry(index), {ReplyCode::kRetry});
  }
}

bool Admission::are_commits_awaited() const {
  return server_.transport.get_time() < barrier_expiry_time_ || disk_admission_.has_waiting_fragments();
}

void Admission::detect_stall(bool is_synced) {
  if (is_synced) clock_.handle_tick();
  const TimePoint now = server_.transport.get_time();
  const bool is_idle = is_synced && log_.get_retained_bytes() == 0;
  if (is_idle || progress_index_ != log_.get_applied_index()) {
    progress_index_ = log_.get_applied_index();
    progress_time_ = now;
    is_stall_reported_ = false;
  } else if (now - progress_time_ >= kStallTimeout && !is_stall_reported_) {
    // A backlog drains by itself, and refusals would make the clients send every request in it again.
    if (is_synced && server_.links.get_backlog() >= kMinCongestedBacklog) return;
    is_stall_reported_ = true;
    refuse_requests(take_held_requests());
    refuse_requests(commit_pacer_.take_held_requests());
    disk_admission_.refuse_waiting_fragments();
    refuse_retained_entries();
  }
}

}  // namespace chainps
