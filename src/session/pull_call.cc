#include "session/pull_call.h"

#include <algorithm>

#include "session/router.h"
#include "session/row_copy.h"
#include "wire/bfloat16_frames.h"

namespace chainps {
namespace {

/// Bounds the replies that one pull can queue on the servers.
constexpr size_t kWindowBytes = 16 * kMiB;
/// A server may look up a whole window in one iteration of its loop. 16 MiB of single floats took 200 ms, and it was
/// evicted for that.
constexpr size_t kWindowRowCount = size_t{1} << 19;

/// Whether `request` may follow those whose replies of `requested_bytes` are outstanding.
bool is_window_open(const RowPartition& partition, const RowSlice& request, size_t requested_bytes) {
  if (requested_bytes < kWindowRowCount * sizeof(Bfloat16)) return true;
  size_t reply_bytes = 0;
  for (RowSlice rest = request; !rest.rows.empty();) {
    const RowSlice part = rest.take_part();
    reply_bytes += part.rows.size() * partition.get_part(part.get_part_index()).row_bytes;
  }
  return requested_bytes < kWindowBytes && requested_bytes * request.rows.size() <= kWindowRowCount * reply_bytes;
}

bool is_only_fragment_of_range(std::span<const Buffer> fragments, size_t index) {
  const auto is_first = [](const Buffer& fragment) { return !get_header<RequestHeader>(fragment).is_extra_fragment(); };
  return is_first(fragments[index]) && (index + 1 == fragments.size() || is_first(fragments[index + 1]));
}

/// Returns a request with the header of `first`, and the flags and sections of both.
Buffer concatenate_sections(const Buffer& first, const Buffer& second) {
  const auto first_body = get_body<RequestHeader>(first);
  const auto second_body = get_body<RequestHeader>(second);
  Buffer request = allocate_frame(get_header<RequestHeader>(first), first_body.size() + second_body.size());
  get_header<RequestHeader>(request).flags |= get_header<RequestHeader>(second).flags;
  std::ranges::copy(second_body, std::ranges::copy(first_body, get_body<RequestHeader>(request).data()).out);
  return request;
}

PullOrder::Tables list_tables(const PullPlan& plan) {
  PullOrder::Tables tables;
  for (size_t index = 0; index < plan.parts.size() && !plan.requests.empty(); ++index)
    tables.push_back(plan.partition.get_part(index).section.table);
  return tables;
}

}  // namespace

PullPlan plan_pull(const RangeIndex& ranges, std::span<const PullPart> parts, const PullPlanOptions& options) {
  const bool has_bfloat16_replies = std::ranges::all_of(parts, [&](const PullPart& part) {
    return part.kind == SectionKind::kRead && (options.rounds_rows || part.output.empty());
  });
  std::vector<RowPartition::Part> id_parts;
  id_parts.reserve(parts.size());
  for (const PullPart& part : parts) {
    const uint32_t dim = get_section_dim(part.table->spec, part.kind);
    const size_t row_bytes = dim * (has_bfloat16_replies ? sizeof(Bfloat16) : sizeof(float));
    id_parts.push_back({{.table = part.table->id, .kind = part.kind, .dim = dim}, part.ids, row_bytes});
    if (dim == 0) id_parts.back().ids = {};
  }
  PullPlan plan{{ranges, id_parts, options.pool}, {parts.begin(), parts.end()}, {}, has_bfloat16_replies, options.pool};
  for (PullPart& part : plan.parts) part = {.output = part.output, .bfloat16_output = part.bfloat16_output};

  std::vector<RowSlice> remainders(plan.partition.get_ranges().begin(), plan.partition.get_ranges().end());
  plan.requests.reserve(remainders.size());
  while (!remainders.empty()) {
    for (RowSlice& rest : remainders) plan.requests.push_back(plan.partition.take_request(rest, kRowRequestBytes));
    std::erase_if(remainders, [](const RowSlice& rest) { return rest.rows.empty(); });
  }
  return plan;
}

PullCall::PullCall(Router& router, Completion completion, PullOrder& order, PullPlan plan)
    : RangeCall(router, std::move(completion)),
      plan_(std::move(plan)),
      order_entry_(order, list_tables(plan_), plan_.is_blocking, [this] {
        if (is_started_) start();
      }) {}

Buffer PullCall::build_request(const RowSlice& slice) const {
  const uint16_t flags = plan_.has_bfloat16_replies ? kBfloat16Reply : 0;
  return plan_.partition.build_request({.operation = Operation::kPull, .flags = flags}, slice);
}

// A request's tag is its index in the plan.
void PullCall::send_requests() {
  is_started_ = true;
  if (!has_pending_requests() && order_entry_.try_restart()) {
    copies_.emplace(plan_.pool);  // It awaits the copies of the outdated rows.
    fused_reads_.clear();
    next_request_ = 0;
    has_waited_ = true;
  }
  if (!order_entry_.may_send()) {
    has_waited_ = true;
    return;
  }
  if (plan_.pool != nullptr && !bulk_transfer_) bulk_transfer_.emplace(get_router());
  // Pulls that have waited are sent in a burst, in which a direct request would overtake a relayed one.
  std::optional<Router::Batch> batch;
  if (!has_waited_) batch.emplace(get_router());
  for (; next_request_ < plan_.requests.size(); ++next_request_) {
    const RowSlice& slice = plan_.requests[next_request_];
    if (!is_window_open(plan_.partition, slice, requested_bytes_)) return;
    if (const auto read = fused_reads_.find(slice.arc); read != fused_reads_.end() && read->second.is_answered)
      continue;
    Buffer request = build_request(slice);
    requested_bytes_ += count_reply_bytes(request);
    send_request(std::move(request), next_request_);
  }
  order_entry_.mark_sent();
}

bool PullCall::try_complete() {
  if (order_entry_.try_confirm(get_router().get_routes())) return true;
  send_requests();
  return false;
}

void PullCall::handle_success(const Reply& reply) {
  requested_bytes_ -= reply.body.size();
  order_entry_.record_read(reply.arc, reply.index);
  copies_->run_task([this, index = reply.tag, arc = reply.arc, values = reply.body.data(), owner = *reply.frame] {
    copy_rows(plan_.requests[index], arc, values);
  });
  send_requests();
}

void PullCall::fuse_reads(std::span<Buffer> fragments) {
  if (!order_entry_.may_fuse()) return;
  fused_reads_.reserve(plan_.partition.get_ranges().size());
  for (size_t index = 0, fused_bytes = 0; index < fragments.size() && fused_bytes < kWindowBytes; ++index) {
    const RowSlice* read = find_range(get_header<RequestHeader>(fragments[index]).arc);
    if (read == nullptr || !is_only_fragment_of_range(fragments, index)) continue;
    RowSlice rest = *read;
    if (plan_.partition.take_request(rest, kRowRequestBytes).rows.size() < read->rows.size()) continue;

    const Buffer pull = build_request(*read);
    const size_t value_bytes = count_reply_bytes(pull);
    fragments[index] = concatenate_sections(fragments[index], pull);
    fused_reads_[read->arc] = {value_bytes};
    fused_bytes += fragments[index].size() + value_bytes;
  }
  if (fused_reads_.size() == plan_.partition.get_ranges().size()) order_entry_.mark_fused();
}

// A recovery may resend the fragment, and the later reply must win, so these copies stay on the session's thread.
void PullCall::handle_fused_reply(const Reply& reply) {
  const auto position = fused_reads_.find(reply.arc);
  if (position == fused_reads_.end()) return;
  FusedRead& read = position->second;
  RouteTable& routes = get_router().get_routes();
  const RangeProgress& progress =
      routes.get_route(routes.get_range_index()->find_range_index(reply.arc.first)).progress;
  if (reply.body.size() != round_up(read.value_bytes, kFrameAlignment) || reply.index < progress.highest_index) return;
  copy_rows(*find_range(reply.arc), reply.arc, reply.body.data());
  read.is_answered = true;
  order_entry_.record_read(reply.arc, reply.index);
}

const RowSlice* PullCall::find_range(const Arc& arc) const {
  const auto ranges = plan_.partition.get_ranges();
  const auto position = std::ranges::lower_bound(ranges, arc, {}, &RowSlice::arc);
  return position != ranges.end() && position->arc == arc ? &*position : nullptr;
}

void PullCall::copy_rows(RowSlice slice, const Arc& arc, const std::byte* values) const {
  if (arc.contains(slice.arc.first) && arc.contains(slice.arc.last)) {
    while (!slice.rows.empty()) values = copy_part_rows(slice.take_part(), values);
    return;
  }
  // The range has split, so the reply has only some of the request's rows.
  while (!slice.rows.empty()) {
    const RowSlice row = slice.take_rows(1);
    const TableId table = plan_.partition.get_part(row.get_part_index()).section.table;
    if (arc.contains(get_ring_position(table, row.rows.front().id))) values = copy_part_rows(row, values);
  }
}

const std::byte* PullCall::copy_part_rows(const RowSlice& slice, const std::byte* values) const {
  const PullPart& part = plan_.parts[slice.get_part_index()];
  const RowPartition::Part& encoding = plan_.partition.get_part(slice.get_part_index());
  const auto scatter_from = [&](const auto* input) {
    if (part.output.empty()) return scatter_rows(slice, encoding.section.dim, input, part.bfloat16_output);
    scatter_rows(slice, encoding.section.dim, input, part.output);
  };
  if (plan_.has_bfloat16_replies) {
    scatter_from(reinterpret_cast<const Bfloat16*>(values));
  } else {
    scatter_from(reinterpret_cast<const float*>(values));
  }
  return values + slice.rows.size() * encoding.row_bytes;
}

}  // namespace chainps
