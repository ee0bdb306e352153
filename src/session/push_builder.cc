#include "session/push_builder.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>

#include "base/error.h"
#include "base/value_check.h"
#include "session/row_partition.h"
#include "wire/row_records.h"

namespace chainps {
namespace {

using Row = RowPartition::Row;

RowPartition partition_rows(const RangeIndex& ranges, std::span<const PushPart> parts) {
  std::vector<RowPartition::Part> id_parts;
  id_parts.reserve(parts.size());
  for (const PushPart& part : parts) {
    const TableSpec& spec = part.table->spec;
    const float learning_rate = part.learning_rate.value_or(spec.optimizer.learning_rate);
    id_parts.push_back({{.table = part.table->id,
                         .kind = part.kind,
                         .dim = get_section_dim(spec, part.kind),
                         .learning_rate = learning_rate},
                        part.ids});
  }
  return {ranges, id_parts};
}

void check_push_size(const RowPartition& partition) {
  size_t byte_count = 0;
  for (const Row& row : partition.get_rows()) byte_count += partition.get_row_bytes(row);
  if (byte_count > kMaxPushBytes) {
    throw_error(StatusCode::kInvalidArgument, "the push has {} bytes of distinct ids and values, and the limit is {}",
                byte_count, kMaxPushBytes);
  }
}

void merge_row(const RowPartition& partition, const Row& row, const PushPart& part, std::span<float> output) {
  const auto first = get_matrix_row(part.values, row.id_index, output.size());
  std::fill(std::copy(first.begin(), first.end(), output.begin()), output.end(), 0.0F);
  partition.for_each_duplicate(row, [&](uint32_t id_index) {
    const auto duplicate = get_matrix_row(part.values, id_index, output.size());
    if (part.kind != SectionKind::kGradients) {
      std::copy(duplicate.begin(), duplicate.end(), output.begin());
    } else {
      std::transform(duplicate.begin(), duplicate.end(), output.begin(), output.begin(), std::plus());
    }
  });
}

void check_values(const Section& section, const PushPart& part) {
  const std::optional<size_t> index = find_invalid_value(section.values, section.header.get_magnitude_limit());
  if (!index) return;
  const size_t dim = section.header.dim;
  const uint64_t id = section.ids[*index / dim];
  const std::string location = part.table->spec.tensor_shape.empty()
                                   ? fmt::format("id {}, column {} (after duplicate ids are merged)", id, *index % dim)
                                   : fmt::format("element {}", id * dim + *index % dim);
  throw_error(
      StatusCode::kInvalidArgument,
      "table {:?}: the value of {} is {}; NaN, infinity and gradients whose square overflows float32 are invalid",
      part.table->spec.name, location, section.values[*index]);
}

/// Row-wise Adagrad averages the squares of a whole block's gradients. Padding that has the mean square of the tensor's
/// elements leaves that average unchanged.
void pad_row_wise_gradients(const Section& section, const TableSpec& spec) {
  if (spec.tensor_shape.empty() || spec.optimizer.kind != OptimizerKind::kRowWiseAdagrad) return;
  const uint64_t element_count = count_elements(spec.tensor_shape);
  const auto last_id = std::ranges::find(section.ids, element_count / spec.dim);
  if (last_id == section.ids.end()) return;
  const std::span<float> block = section.values.subspan((last_id - section.ids.begin()) * spec.dim, spec.dim);
  const size_t used_count = element_count % spec.dim;
  double square_sum = 0;
  for (const double gradient : block.first(used_count)) square_sum += gradient * gradient;
  std::ranges::fill(block.subspan(used_count),
                    static_cast<float>(std::sqrt(square_sum / static_cast<double>(used_count))));
}

Buffer build_fragment(const RowPartition& partition, const RequestHeader& header, std::span<const Row> rows,
                      std::span<const PushPart> parts) {
  Buffer request = partition.build_request(header, rows);
  for_each_section(request, [&](const Section& section) {
    const PushPart& part = parts[rows.front().part_index];
    const size_t dim = section.header.dim;
    for (size_t index = 0; index < section.ids.size(); ++index) {
      merge_row(partition, rows[index], part, section.values.subspan(index * dim, dim));
    }
    check_values(section, part);
    if (part.kind == SectionKind::kGradients) pad_row_wise_gradients(section, part.table->spec);
    rows = rows.subspan(section.ids.size());
  });
  return request;
}

/// A few bytes of optimizer state can create a wide row, and a server's work and memory follow the row.
size_t limit_request_bytes(std::span<const PushPart> parts, size_t target_request_bytes) {
  size_t request_bytes = target_request_bytes;
  for (const PushPart& part : parts) {
    if (!is_optimizer_state(part.kind)) continue;
    const TableSpec& spec = part.table->spec;
    const size_t row_count = target_request_bytes / get_record_bytes(spec) + 1;
    request_bytes = std::min(request_bytes, row_count * (sizeof(uint64_t) + sizeof(float) * get_state_dim(spec)));
  }
  return request_bytes;
}

Buffer build_placeholder(const RangeIndex& ranges) {
  const uint64_t id = 0;
  const RowPartition::Part part{{.table = kPlaceholderTable, .kind = SectionKind::kGradients}, {&id, 1}};
  const RowPartition partition(ranges, {&part, 1});
  return partition.build_request(
      {.operation = Operation::kStage, .arc = partition.get_fragments()[0].arc, .total_row_count = 1},
      partition.get_rows());
}

}  // namespace

uint64_t count_elements(const std::vector<uint64_t>& shape) {
  return std::accumulate(shape.begin(), shape.end(), uint64_t{1}, std::multiplies());
}

std::vector<Buffer> build_push(const RangeIndex& ranges, std::span<const PushPart> parts, size_t target_request_bytes) {
  const RowPartition partition = partition_rows(ranges, parts);
  if (partition.get_rows().empty()) return {build_placeholder(ranges)};
  check_push_size(partition);
  const size_t request_bytes = limit_request_bytes(parts, target_request_bytes);

  std::vector<Buffer> requests;
  requests.reserve(partition.get_fragments().size());
  for (const RowPartition::Fragment& fragment : partition.get_fragments()) {
    std::span<const Row> rows = partition.get_rows().subspan(fragment.first_row, fragment.row_count);
    RequestHeader header{.operation = Operation::kStage,
                         .arc = fragment.arc,
                         .total_row_count = static_cast<uint32_t>(partition.get_rows().size())};
    for (; !rows.empty(); ++header.fragment_index) {
      const auto request_rows = partition.get_row_prefix(rows, request_bytes);
      requests.push_back(build_fragment(partition, header, request_rows, parts));
      rows = rows.subspan(request_rows.size());
    }
  }
  return requests;
}

}  // namespace chainps
