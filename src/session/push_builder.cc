#include "session/push_builder.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <cmath>

#include "base/error.h"
#include "base/hash.h"
#include "base/thread_pool.h"
#include "base/value_check.h"
#include "session/row_copy.h"
#include "wire/row_records.h"

namespace chainps {
namespace {

bool needs_real_time_order(const PushPart& part) {
  return part.kind != SectionKind::kGradients && !part.ids.empty() && !is_system_table(part.table->spec.name);
}

bool needs_row_wise_padding(const PushPart& part) {
  return part.kind == SectionKind::kGradients && find_row_wise_partial_block(part.table->spec);
}

RowPartition partition_rows(const RangeIndex& ranges, std::span<const PushPart> parts, ThreadPool* pool) {
  std::vector<RowPartition::Part> id_parts;
  id_parts.reserve(parts.size());
  const bool is_ordered = std::ranges::any_of(parts, needs_real_time_order);
  for (const PushPart& part : parts) {
    const TableSpec& spec = part.table->spec;
    const uint32_t dim = get_section_dim(spec, part.kind);
    const float learning_rate = part.learning_rate.value_or(spec.optimizer.learning_rate);
    const bool excludes_padding = needs_row_wise_padding(part) && ranges.get_active_version() >= kPaddingVersion;
    const auto flags =
        static_cast<uint8_t>((part.learning_rate ? 0 : kDefaultLearningRate) |
                             (excludes_padding ? kExcludesPadding : 0) | (is_ordered ? kOrderedWrite : 0));
    const bool assigns_bounds = part.kind == SectionKind::kClamp && ranges.get_active_version() < kClampVersion;
    id_parts.push_back({{.table = part.table->id,
                         .kind = assigns_bounds ? SectionKind::kTransform : part.kind,
                         .dim = dim,
                         .learning_rate = learning_rate,
                         .definition_version = part.table->get_version(),
                         .flags = flags},
                        part.ids,
                        sizeof(uint64_t) + dim * sizeof(float)});
  }
  return {ranges, id_parts, pool};
}

std::vector<size_t> count_distinct_rows(const RowPartition& partition, size_t part_count) {
  std::vector<size_t> row_counts(part_count);
  for (RowSlice rest : partition.get_ranges()) {
    while (!rest.rows.empty()) {
      const RowSlice slice = rest.take_part();
      row_counts[slice.get_part_index()] += slice.rows.size();
    }
  }
  return row_counts;
}

/// Checks the size of the push, and selects the kind and the row_bytes of each part.
void select_encodings(RowPartition& partition, std::span<const PushPart> parts, bool rounds_gradients) {
  const std::vector<size_t> row_counts = count_distinct_rows(partition, parts.size());
  size_t byte_count = 0;
  for (size_t index = 0; index < parts.size(); ++index) {
    const PushPart& part = parts[index];
    RowPartition::Part& encoding = partition.get_part(index);
    byte_count += row_counts[index] * encoding.row_bytes;
    // The sum of duplicates, and the padding, need more than 8 significant bits.
    const bool is_exact =
        !part.bfloat16_values.empty() && row_counts[index] == part.ids.size() && !needs_row_wise_padding(part);
    if (part.kind == SectionKind::kGradients && (rounds_gradients || is_exact)) {
      encoding.section.kind = SectionKind::kBfloat16Gradients;
      encoding.row_bytes = sizeof(uint64_t) + encoding.section.dim * sizeof(Bfloat16);
    } else if (is_optimizer_state(part.kind) || part.kind == SectionKind::kDelete) {
      // A few bytes can create or delete a wide row, and a server's work and memory follow the row.
      encoding.row_bytes = std::max(encoding.row_bytes, get_record_bytes(part.table->spec));
    }
  }
  if (byte_count > kMaxPushBytes) {
    throw_error(StatusCode::kInvalidArgument,
                "the push has {} bytes of distinct ids and float32 values, and the limit is {}", byte_count,
                kMaxPushBytes);
  }
}

template <class Value>
void check_values(const Section& section, std::span<const Value> values, const PushPart& part) {
  const std::optional<size_t> index = find_invalid_value(values, section.header.get_magnitude_limit());
  if (!index) return;
  const size_t dim = section.header.dim;
  const uint64_t id = section.ids[*index / dim];
  const std::string location = part.table->spec.tensor_shape.empty()
                                   ? fmt::format("id {}, column {} (after duplicate ids are merged)", id, *index % dim)
                                   : fmt::format("element {}", id * dim + *index % dim);
  throw_error(
      StatusCode::kInvalidArgument,
      "table {:?}: the value of {} is {}; NaN, infinity and gradients whose square overflows float32 are invalid",
      part.table->spec.name, location, convert_value<float>(values[*index]));
}

/// Row-wise Adagrad averages the squares of a whole block's gradients. Padding that has the mean square of the tensor's
/// elements leaves that average unchanged. Only a section without kExcludesPadding needs it.
void pad_row_wise_gradients(std::span<const uint64_t> ids, std::span<float> values, const TableSpec& spec) {
  const auto [id, used_count] = find_row_wise_partial_block(spec).value();
  const auto last_id = std::ranges::find(ids, id);
  if (last_id == ids.end()) return;
  const std::span<float> block = values.subspan((last_id - ids.begin()) * spec.dim, spec.dim);
  double square_sum = 0;
  for (const double gradient : block.first(used_count)) square_sum += gradient * gradient;
  std::ranges::fill(block.subspan(used_count),
                    static_cast<float>(std::sqrt(square_sum / static_cast<double>(used_count))));
}

/// Writes and checks the values of `section`. Returns the hash of gather_rows().
uint64_t fill_section(const Section& section, const RowSlice& slice, const PushPart& part) {
  const size_t dim = section.header.dim;
  const size_t value_count = section.header.get_value_count();
  const bool is_bfloat16_input = !part.bfloat16_values.empty();
  auto* const bfloat16_output = reinterpret_cast<Bfloat16*>(section.get_value_bytes().data());
  if (section.header.is_bfloat16() && is_bfloat16_input && slice.duplicates.empty() && !needs_row_wise_padding(part)) {
    const uint64_t hash = gather_rows(slice, dim, part.bfloat16_values, false, bfloat16_output);
    check_values<Bfloat16>(section, {bfloat16_output, value_count}, part);
    return hash;
  }

  std::span<float> values = section.values;
  Buffer storage;
  if (section.header.is_bfloat16()) {
    storage = Buffer::allocate(value_count * sizeof(float));
    values = {reinterpret_cast<float*>(storage.data()), value_count};
  }
  const bool sums_duplicates = part.kind == SectionKind::kGradients;
  const uint64_t hash = is_bfloat16_input
                            ? gather_rows(slice, dim, part.bfloat16_values, sums_duplicates, values.data())
                            : gather_rows(slice, dim, part.values, sums_duplicates, values.data());
  check_values<float>(section, values, part);
  if (needs_row_wise_padding(part) && !section.header.has_flag(kExcludesPadding))
    pad_row_wise_gradients(section.ids, values, part.table->spec);
  if (section.header.is_bfloat16()) encode_bfloat16(values, bfloat16_output);
  return hash;
}

uint64_t hash_part_settings(std::span<const PushPart> parts) {
  uint64_t hash = 0;
  for (const PushPart& part : parts) {
    const uint32_t fields[] = {to_underlying(part.table->id), to_underlying(part.kind),
                               std::bit_cast<uint32_t>(part.learning_rate.value_or(-1))};
    hash = hash_bytes(std::as_bytes(std::span(fields)), hash);
  }
  return hash;
}

Buffer build_placeholder(const RangeIndex& ranges) {
  const uint64_t id = 0;
  const RowPartition::Part part{{.table = kPlaceholderTable, .kind = SectionKind::kGradients}, {&id, 1}};
  const RowPartition partition(ranges, {&part, 1});
  return partition.build_request({.operation = Operation::kStage, .total_row_count = 1}, partition.get_ranges()[0]);
}

}  // namespace

ScaledParts list_scaled_parts(std::span<const PushPart> parts) {
  ScaledParts scaled_parts;
  for (const PushPart& part : parts) {
    if (part.learning_rate && part.learning_rate_scale)
      scaled_parts.push_back({part.table->id, *part.learning_rate, *part.learning_rate_scale});
  }
  return scaled_parts;
}

bool is_ordered_write(const Buffer& fragment) {
  return view_section(get_body<RequestHeader>(fragment).data()).header.has_flag(kOrderedWrite);
}

std::vector<Buffer> build_push(const RangeIndex& ranges, std::span<const PushPart> parts,
                               const PushBuildOptions& options) {
  if (options.fingerprint != nullptr) *options.fingerprint = hash_part_settings(parts);
  RowPartition partition = partition_rows(ranges, parts, options.pool);
  if (partition.get_row_count() == 0) return {build_placeholder(ranges)};
  select_encodings(partition, parts, options.rounds_gradients);

  std::vector<std::pair<RowSlice, uint32_t>> fragments;  // With their fragment_index.
  fragments.reserve(partition.get_ranges().size());
  for (RowSlice rest : partition.get_ranges()) {
    for (uint32_t fragment_index = 0; !rest.rows.empty(); ++fragment_index)
      fragments.emplace_back(partition.take_request(rest, options.request_bytes), fragment_index);
  }

  std::vector<Buffer> requests(fragments.size());
  std::atomic<uint64_t> hash_sum = 0;
  run_parallel(options.pool, fragments.size(), [&](size_t index) {
    RowSlice rest = fragments[index].first;
    requests[index] = partition.build_request({.operation = Operation::kStage,
                                               .total_row_count = static_cast<uint32_t>(partition.get_row_count()),
                                               .fragment_index = fragments[index].second},
                                              rest);
    uint64_t hash = 0;
    for_each_section(requests[index], [&](const Section& section) {
      const RowSlice slice = rest.take_rows(section.ids.size());
      hash += fill_section(section, slice, parts[slice.get_part_index()]);
    });
    hash_sum += hash;
  });
  if (options.fingerprint != nullptr) *options.fingerprint += hash_sum;
  return requests;
}

}  // namespace chainps
