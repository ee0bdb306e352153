#include "chain/memory_admission.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "wire/sections.h"

namespace chainps {
namespace {

/// Memory that an aborted push or a dropped table has released is reported within one kHeartbeatInterval. A fragment
/// waits longer than that before it is refused, so that an outdated report fails no push.
constexpr Duration kMaxMemoryDeferral = 2 * kHeartbeatInterval;
constexpr Duration kDeferralPollInterval = 2ms;

/// Whether a suspension of row creation would affect `fragment`.
bool has_skippable_rows(const TableSet& tables, const Buffer& fragment) {
  bool is_found = false;
  for_each_section(fragment, [&](const Section& section) {
    const RowTable* rows = tables.find_table(section.header.table);
    is_found |= rows != nullptr && section.header.has_gradients() &&
                tables.get_row_policy(section.header, *rows).on_memory_limit == MemoryLimitAction::kSkip;
  });
  return is_found && !tables.is_creation_suspended();
}

std::span<MemoryUsage> view_usage_report(const Buffer& message) {
  const Buffer body = get_chain_body(message);
  return {reinterpret_cast<MemoryUsage*>(body.data()), body.size() / sizeof(MemoryUsage)};
}

}  // namespace

MemoryAdmission::MemoryAdmission(const ServerContext& server, const RangeConfig& config, const RangeLog& log,
                                 const ReplyPath& replies, RangeClock& clock, RequestSink handle_admitted)
    : server_(server),
      messages_{config.id, config.epoch},
      log_(log),
      replies_(replies),
      clock_(clock),
      handle_admitted_(std::move(handle_admitted)),
      downstream_members_(std::ranges::find(config.members, server.id) + 1, config.members.end()),
      decision_timer_(server.transport, [this] { decide_deferred_fragments(); }) {
  auto& usages = server_.downstream_memory.usages;
  if (usages.size() > server.map.servers.size()) {
    boost::unordered::erase_if(usages, [&](const auto& entry) { return !server.map.find_server(entry.first); });
  }
}

void MemoryAdmission::submit_request(Buffer request) {
  const Operation operation = get_header<RequestHeader>(request).operation;
  if (operation == Operation::kStage) {
    submit_fragment(std::move(request));
  } else if (operation == Operation::kImportRows) {
    submit_import(std::move(request));
  } else if (operation == Operation::kCreateTable || operation == Operation::kCreateTableVersion3) {
    submit_definition(std::move(request));
  } else {
    handle_admitted_(std::move(request));
  }
}

// A restore has only a few MiB in flight, so its rows need no reservation.
void MemoryAdmission::submit_import(Buffer request) {
  MemberUsage member{server_.id, server_.memory.get_usage()};
  for (const ServerId id : downstream_members_) {
    if (member.usage.can_copy_rows()) member = {id, server_.downstream_memory.usages[id]};
  }
  if (!member.usage.can_copy_rows()) return refuse_for_memory(request, member);
  handle_admitted_(std::move(request));
}

// A range defines a table at its first use, which may be a pull. The tables of any usual model therefore fit in the
// headroom, and only further ones need free memory.
void MemoryAdmission::submit_definition(Buffer request) {
  const TableSet& tables = log_.get_state().tables;
  const TableRecord record = decode_table_record(request).value();
  // An alteration is in the catalog already, and must reach every range.
  if (record.get_version() > 0 || tables.find_table(record.id) != nullptr ||
      tables.get_dropped_tables().contains(record.id))
    return handle_admitted_(std::move(request));
  const MemberUsage member = find_fullest_member();
  const double allowance_bytes = server_.account.get_weight(replies_.get_arc()) *
                                 static_cast<double>(get_tolerated_overhead(member.usage.configured_limit_bytes));
  const bool is_full = member.usage.used_bytes >= member.usage.configured_limit_bytes;
  if (is_full && static_cast<double>(tables.get_tables().size() * sizeof(RowTable)) > allowance_bytes)
    return refuse_for_memory(request, member, "table");
  handle_admitted_(std::move(request));
}

void MemoryAdmission::submit_fragment(Buffer fragment) {
  const RangeState& state = log_.get_state();
  if (const size_t estimate = state.reservations.estimate_growth_bytes(fragment);
      state.reservations.is_memory_ample(fragment, estimate) && fits_window(estimate)) {
    return admit_fragment(std::move(fragment), estimate);
  }
  // The growth depends on the tables' definitions, so the client must send those first.
  if (const Outcome outcome = state.tables.check_sections(fragment); outcome.code == ReplyCode::kUnknownTable) {
    return replies_.refuse_request(fragment, outcome);
  }
  const size_t growth_bytes = state.reservations.compute_growth_bytes(fragment);
  if (can_admit(growth_bytes)) return admit_fragment(std::move(fragment), growth_bytes);
  record_probe("fragment_waits_for_memory");
  if (deferred_bytes_ > server_.limits.retained_bytes) {
    return replies_.refuse_request(fragment, {ReplyCode::kRetry});
  }
  deferred_bytes_ += fragment.size();
  deferred_fragments_.push_back({std::move(fragment), growth_bytes, server_.transport.get_time() + kMaxMemoryDeferral});
  decision_timer_.fire_within(kDeferralPollInterval);
}

void MemoryAdmission::decide_deferred_fragments() {
  const TimePoint now = server_.transport.get_time();
  for (size_t examined_bytes = 0; !deferred_fragments_.empty() && examined_bytes < kTargetRequestBytes;) {
    auto& [fragment, growth_bytes, deadline] = deferred_fragments_.front();
    if (now < deadline && !can_admit(growth_bytes)) break;
    examined_bytes += fragment.size();
    growth_bytes = log_.get_state().reservations.compute_growth_bytes(fragment);
    const bool is_admitted = can_admit(growth_bytes);
    if (now < deadline && !is_admitted) break;
    deferred_bytes_ -= fragment.size();
    if (is_admitted) {
      admit_fragment(std::move(fragment), growth_bytes);
    } else if (const MemberUsage fullest = find_fullest_member(); growth_bytes <= fullest.usage.get_free_bytes()) {
      replies_.refuse_request(fragment, {ReplyCode::kRetry});
    } else if (!has_skippable_rows(log_.get_state().tables, fragment)) {
      server_.memory_refusals = {server_.memory_refusals.count + 1, fullest.server, now};
      refuse_for_memory(fragment, fullest);
    } else {
      clock_.suspend_row_creation();
      replies_.refuse_request(fragment, {ReplyCode::kRetry});
    }
    deferred_fragments_.pop_front();
  }
  if (!deferred_fragments_.empty()) decision_timer_.fire_within(kDeferralPollInterval);
}

void MemoryAdmission::refuse_deferred_requests() {
  deferred_bytes_ = 0;
  for (const DeferredFragment& deferred : std::exchange(deferred_fragments_, {})) {
    replies_.refuse_request(deferred.fragment, {ReplyCode::kRetry});
  }
}

void MemoryAdmission::admit_fragment(Buffer fragment, size_t growth_bytes) {
  if (growth_bytes > 0 && !downstream_members_.empty()) {
    unacknowledged_growth_.push_back({log_.get_last_index() + 1, growth_bytes});
    server_.downstream_memory.unacknowledged_bytes += growth_bytes;
  }
  handle_admitted_(std::move(fragment));
}

void MemoryAdmission::refuse_for_memory(const Buffer& request, const MemberUsage& member,
                                        std::string_view subject) const {
  replies_.refuse_request(
      request, {ReplyCode::kMemoryLimit,
                fmt::format("the new {} would exceed the memory limit of server '{}', whose rows and pending pushes "
                            "take {} of {} bytes: add servers, drop a table, or {}",
                            subject, server_.map.format_names({member.server}), member.usage.used_bytes,
                            member.usage.limit_bytes, member.usage.describe_remedy())});
}

void MemoryAdmission::release_window(LogIndex acknowledged_index) {
  while (!unacknowledged_growth_.empty() && unacknowledged_growth_.front().index <= acknowledged_index) {
    server_.downstream_memory.unacknowledged_bytes -= unacknowledged_growth_.front().byte_count;
    unacknowledged_growth_.pop_front();
  }
}

MemoryAdmission::MemberUsage MemoryAdmission::find_fullest_member() const {
  MemberUsage fullest{server_.id, server_.memory.get_growth_usage()};
  for (const ServerId member : downstream_members_) {
    const MemoryUsage& usage = server_.downstream_memory.usages[member];
    if (usage.get_free_bytes() < fullest.usage.get_free_bytes()) fullest = {member, usage};
  }
  return fullest;
}

bool MemoryAdmission::has_free_memory() const {
  constexpr size_t kResumptionDivisor = 64;
  const MemoryUsage usage = find_fullest_member().usage;
  return usage.get_free_bytes() > usage.limit_bytes / kResumptionDivisor;
}

size_t MemoryAdmission::get_downstream_free_bytes() const {
  size_t free_bytes = SIZE_MAX;
  for (const ServerId member : downstream_members_) {
    free_bytes = std::min(free_bytes, server_.downstream_memory.usages[member].get_free_bytes());
  }
  return free_bytes;
}

bool MemoryAdmission::fits_window(size_t growth_bytes) const {
  return server_.downstream_memory.unacknowledged_bytes + growth_bytes <=
         get_downstream_free_bytes() / kAmpleMemoryDivisor;
}

bool MemoryAdmission::can_admit(size_t growth_bytes) const {
  if (clock_.is_resumption_pending()) return false;
  if (growth_bytes == 0) return true;
  return growth_bytes <= find_fullest_member().usage.get_free_bytes() &&
         (server_.downstream_memory.unacknowledged_bytes == 0 || fits_window(growth_bytes));
}

Buffer MemoryAdmission::build_report_message(FrameType type, LogIndex index) {
  Buffer message = messages_.allocate_message(type, index, (1 + downstream_members_.size()) * sizeof(MemoryUsage));
  const std::span<MemoryUsage> report = view_usage_report(message);
  report.front() = server_.memory.get_growth_usage();
  std::ranges::transform(downstream_members_, report.begin() + 1,
                         [this](ServerId member) { return server_.downstream_memory.usages[member]; });
  reported_free_bytes_ = report.front().get_free_bytes();
  return message;
}

void MemoryAdmission::handle_report_message(const Buffer& message) {
  const std::span<const MemoryUsage> report = view_usage_report(message);
  for (size_t index = 0; index < std::min(report.size(), downstream_members_.size()); ++index) {
    server_.downstream_memory.usages[downstream_members_[index]] = report[index];
  }
  // Every member has reserved the rows of an acknowledged entry, so the report includes them.
  if (get_frame_type(message) == FrameType::kAcknowledge) release_window(get_header<ChainHeader>(message).index);
}

bool MemoryAdmission::is_report_stale() const {
  const size_t free_bytes = server_.memory.get_growth_usage().get_free_bytes();
  const auto [smaller, larger] = std::minmax(free_bytes, reported_free_bytes_);
  return larger - smaller > larger / kAmpleMemoryDivisor;
}

}  // namespace chainps
