#include "session/pull_call.h"

#include <algorithm>
#include <cstring>

#include "session/router.h"

namespace chainps {
namespace {

/// Bounds the replies that one pull can queue on the servers.
constexpr size_t kWindowBytes = 16 * kMiB;

bool is_only_fragment_of_range(std::span<const Buffer> fragments, size_t index) {
  const auto is_first = [](const Buffer& fragment) { return !get_header<RequestHeader>(fragment).is_extra_fragment(); };
  return is_first(fragments[index]) && (index + 1 == fragments.size() || is_first(fragments[index + 1]));
}

/// Returns a request with the header of `first` and the sections of both.
Buffer concatenate_sections(const Buffer& first, const Buffer& second) {
  const auto first_body = get_body<RequestHeader>(first);
  const auto second_body = get_body<RequestHeader>(second);
  Buffer request = allocate_frame(get_header<RequestHeader>(first), first_body.size() + second_body.size());
  std::ranges::copy(second_body, std::ranges::copy(first_body, get_body<RequestHeader>(request).data()).out);
  return request;
}

}  // namespace

PullPlan plan_pull(const RangeIndex& ranges, std::span<const PullPart> parts) {
  std::vector<RowPartition::Part> id_parts;
  std::vector<std::span<float>> outputs;
  id_parts.reserve(parts.size());
  outputs.reserve(parts.size());
  for (const PullPart& part : parts) {
    const TableSpec& spec = part.table->spec;
    const uint32_t dim = get_section_dim(spec, part.kind);
    id_parts.push_back({{.table = part.table->id, .kind = part.kind, .dim = dim}, part.ids});
    if (dim == 0) id_parts.back().ids = {};
    outputs.push_back(part.output);
  }
  return {{ranges, id_parts}, std::move(outputs)};
}

// A request's tag is the index of its first row in the partition.
void PullCall::send_requests() {
  const RowPartition& partition = plan_.partition;
  const auto rows = partition.get_rows();
  const Router::Batch batch(get_router());
  while (next_row_ < rows.size() && requested_bytes_ < kWindowBytes) {
    const RowPartition::Fragment& fragment = partition.get_fragments()[next_fragment_];
    const size_t fragment_end = fragment.first_row + fragment.row_count;
    if (const auto read = fused_reads_.find(fragment.arc); read != fused_reads_.end() && read->second.is_answered) {
      next_row_ = fragment_end;
      ++next_fragment_;
      continue;
    }
    const size_t first_row = next_row_;
    const auto request_rows =
        partition.get_row_prefix(rows.subspan(first_row, fragment_end - first_row), kTargetRequestBytes);
    next_row_ += request_rows.size();
    if (next_row_ == fragment_end) ++next_fragment_;
    for (const RowPartition::Row& row : request_rows) requested_bytes_ += partition.get_row_bytes(row);
    send_request(partition.build_request({.operation = Operation::kPull, .arc = fragment.arc}, request_rows),
                 first_row);
  }
}

void PullCall::handle_success(const Reply& reply) {
  requested_bytes_ -= copy_rows(reply.tag, reply.arc, reply.body) * sizeof(uint64_t) + reply.body.size();
  send_requests();
}

void PullCall::fuse_reads(std::span<Buffer> fragments) {
  const RowPartition& partition = plan_.partition;
  fused_reads_.reserve(partition.get_fragments().size());
  for (size_t index = 0, fused_bytes = 0; index < fragments.size() && fused_bytes < kWindowBytes; ++index) {
    const RequestHeader header = get_header<RequestHeader>(fragments[index]);
    const RowPartition::Fragment* read = find_fragment(header.arc);
    if (read == nullptr || !is_only_fragment_of_range(fragments, index)) continue;
    const auto rows = partition.get_rows().subspan(read->first_row, read->row_count);
    if (partition.get_row_prefix(rows, kTargetRequestBytes).size() < rows.size()) continue;

    const Buffer pull = partition.build_request(header, rows);
    const size_t value_bytes = count_read_bytes(pull);
    fragments[index] = concatenate_sections(fragments[index], pull);
    fused_reads_[header.arc] = {read->first_row, value_bytes};
    fused_bytes += fragments[index].size() + value_bytes;
  }
}

void PullCall::handle_fused_reply(const Reply& reply) {
  const auto position = fused_reads_.find(reply.arc);
  if (position == fused_reads_.end()) return;
  FusedRead& read = position->second;
  RouteTable& routes = get_router().get_routes();
  const RangeProgress& progress =
      routes.get_route(routes.get_range_index()->find_range_index(reply.arc.first)).progress;
  if (reply.body.size() != round_up(read.value_bytes, kFrameAlignment) || reply.index < progress.highest_index) return;
  copy_rows(read.first_row, reply.arc, reply.body.first(read.value_bytes));
  read.is_answered = true;
}

const RowPartition::Fragment* PullCall::find_fragment(const Arc& arc) const {
  const auto fragments = plan_.partition.get_fragments();
  const auto position = std::ranges::lower_bound(fragments, arc, {}, &RowPartition::Fragment::arc);
  return position != fragments.end() && position->arc == arc ? &*position : nullptr;
}

size_t PullCall::copy_rows(size_t first_row, const Arc& arc, std::span<const std::byte> values) {
  const RowPartition& partition = plan_.partition;
  size_t row_count = 0;
  for (size_t row_index = first_row; !values.empty(); ++row_index) {
    const RowPartition::Row& row = partition.get_rows()[row_index];
    const SectionHeader& section = partition.get_section(row);
    // If the range has split, the reply has only some of the request's rows.
    if (!arc.contains(get_ring_position(section.table, row.id))) continue;

    const auto copy_values = [&](uint32_t id_index) {
      const std::span<float> output = get_matrix_row(plan_.outputs[row.part_index], id_index, section.dim);
      std::memcpy(output.data(), values.data(), output.size_bytes());
    };
    copy_values(row.id_index);
    partition.for_each_duplicate(row, copy_values);
    values = values.subspan(section.dim * sizeof(float));
    ++row_count;
  }
  return row_count;
}

}  // namespace chainps
