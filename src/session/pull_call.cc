#include "session/pull_call.h"

#include <cstring>

namespace chainps {
namespace {

/// Bounds the replies that one pull can queue on the servers.
constexpr size_t kWindowBytes = 16 * kMiB;

}  // namespace

PullPlan plan_pull(const RangeIndex& ranges, std::span<const PullPart> parts) {
  std::vector<RowPartition::Part> id_parts;
  std::vector<std::span<float>> outputs;
  id_parts.reserve(parts.size());
  outputs.reserve(parts.size());
  for (const PullPart& part : parts) {
    const TableSpec& spec = part.table->spec;
    const uint32_t dim = part.kind == SectionKind::kReadState ? get_state_dim(spec) : spec.dim;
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
  while (next_row_ < rows.size() && requested_bytes_ < kWindowBytes) {
    const RowPartition::Fragment& fragment = partition.get_fragments()[next_fragment_];
    const size_t fragment_end = fragment.first_row + fragment.row_count;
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
  const RowPartition& partition = plan_.partition;
  std::span<const std::byte> values = reply.body;
  for (size_t row_index = reply.tag; !values.empty(); ++row_index) {
    const RowPartition::Row& row = partition.get_rows()[row_index];
    const SectionHeader& section = partition.get_section(row);
    // If the range has split, the reply has only some of the request's rows.
    if (!reply.arc.contains(get_ring_position(section.table, row.id))) continue;

    const auto copy_values = [&](uint32_t id_index) {
      const std::span<float> output = get_matrix_row(plan_.outputs[row.part_index], id_index, section.dim);
      std::memcpy(output.data(), values.data(), output.size_bytes());
    };
    copy_values(row.id_index);
    partition.for_each_duplicate(row, copy_values);
    values = values.subspan(section.dim * sizeof(float));
    requested_bytes_ -= partition.get_row_bytes(row);
  }
  send_requests();
}

}  // namespace chainps
