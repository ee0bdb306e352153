#include "client/arguments.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "base/error.h"

namespace chainps {
namespace {

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;

/// Small enough that the hashed blocks of a large tensor load the ranges evenly; ids add less than 1%.
constexpr uint64_t kMaxBlockSize = 256;

uint64_t count_blocks(const TableSpec& spec) {
  return round_up(count_elements(spec.tensor_shape), spec.dim) / spec.dim;
}

const TableHandle& get_handle(ClusterId cluster_id, const Table& table) {
  if (!table.get_handle()) throw_error(kInvalid, "the table handle is empty");
  if (table.get_handle()->cluster_id != cluster_id) {
    throw_error(kInvalid, "table {:?} belongs to another cluster", table.get_spec().name);
  }
  return *table.get_handle();
}

std::span<const uint64_t> get_block_ids(const TableHandle& tensor) {
  std::call_once(tensor.block_ids_flag, [&] {
    tensor.block_ids.resize(count_blocks(tensor.record.spec));
    std::iota(tensor.block_ids.begin(), tensor.block_ids.end(), uint64_t{0});
  });
  return tensor.block_ids;
}

/// Returns the ids of the rows that the array `parameter` holds, after checking its size.
std::span<const uint64_t> select_ids(const TableHandle& table, SectionKind kind, std::span<const uint64_t> ids,
                                     std::string_view parameter, size_t element_count) {
  const TableSpec& spec = table.record.spec;
  const bool is_tensor = !spec.tensor_shape.empty();
  if (is_tensor && kind == SectionKind::kDelete)
    throw_error(kInvalid, "{:?} is a dense tensor, which has no rows to delete", spec.name);
  const bool needs_ids = is_optimizer_state(kind) || is_conditional(kind) || is_transform(kind);
  if (is_tensor && ids.empty() && !needs_ids) {
    if (element_count == count_elements(spec.tensor_shape)) return get_block_ids(table);
    throw_error(kInvalid, "tensor {:?}: {} has {} elements, expected {}", spec.name, parameter, element_count,
                count_elements(spec.tensor_shape));
  }
  if (is_tensor && !ids.empty() && std::ranges::max(ids) >= count_blocks(spec)) {
    throw_error(kInvalid, "tensor {:?} has {} blocks, got block id {}", spec.name, count_blocks(spec),
                std::ranges::max(ids));
  }
  const size_t dim = get_section_dim(spec, kind);
  if (writes_optimizer_state(kind) && dim == 0) {
    throw_error(kInvalid, "table {:?} uses {}, which has no optimizer state", spec.name,
                get_optimizer_name(spec.optimizer.kind));
  }
  if (element_count == ids.size() * dim) return ids;
  throw_error(kInvalid, "table {:?}: {} has {} elements, expected {} ({} ids times dim {})", spec.name, parameter,
              element_count, ids.size() * dim, ids.size(), dim);
}

size_t count_values(const TableHandle& table, std::string_view parameter, size_t float_count, size_t bfloat16_count) {
  if (float_count == 0 || bfloat16_count == 0) return float_count + bfloat16_count;
  throw_error(kInvalid, "table {0:?}: {1} has {2} elements and bfloat16_{1} has {3}, but one must be empty",
              table.record.spec.name, parameter, float_count, bfloat16_count);
}

SectionKind select_section_kind(WriteKind kind, SectionKind default_kind) {
  if (kind == WriteKind::kDefault) return default_kind;
  if (kind == WriteKind::kAssignState) return SectionKind::kAssignState;
  if (kind == WriteKind::kDelete) return SectionKind::kDelete;
  if (kind == WriteKind::kClamp) return SectionKind::kClamp;
  if (kind == WriteKind::kReplace) return SectionKind::kReplace;
  if (kind == WriteKind::kReplaceState) return SectionKind::kReplaceState;
  return kind == WriteKind::kAssign ? SectionKind::kAssign : SectionKind::kTransform;
}

}  // namespace

Table make_table(ClusterId cluster_id, const TableRecord& record) {
  const auto handle = std::make_shared<TableHandle>();
  handle->cluster_id = cluster_id;
  handle->record = record;
  return Table(handle);
}

const TableRecord& get_table_record(ClusterId cluster_id, const Table& table) {
  return get_handle(cluster_id, table).record;
}

uint32_t select_block_size(const std::vector<uint64_t>& shape) {
  return std::clamp(count_elements(shape), uint64_t{1}, kMaxBlockSize);
}

std::vector<PullPart> make_pull_parts(ClusterId cluster_id, const std::vector<TablePull>& pulls, SectionKind kind) {
  std::vector<PullPart> parts;
  parts.reserve(pulls.size());
  for (const TablePull& pull : pulls) {
    const TableHandle& table = get_handle(cluster_id, pull.table);
    const size_t element_count = count_values(table, "output", pull.output.size(), pull.bfloat16_output.size());
    parts.push_back({&table.record,
                     select_ids(table, kind, pull.ids, "output", element_count),
                     pull.output,
                     kind,
                     {reinterpret_cast<Bfloat16*>(pull.bfloat16_output.data()), pull.bfloat16_output.size()}});
  }
  return parts;
}

std::vector<PushPart> make_push_parts(ClusterId cluster_id, const std::vector<TablePush>& pushes, SectionKind kind) {
  std::vector<PushPart> parts;
  parts.reserve(pushes.size());
  for (const TablePush& push : pushes) {
    const TableHandle& table = get_handle(cluster_id, push.table);
    throw_if_error(validate_learning_rate(push.learning_rate.value_or(0)));
    if (push.learning_rate_scale) throw_if_error(validate_learning_rate(push.learning_rate_scale->factor));
    const SectionKind part_kind = select_section_kind(push.kind, kind);
    const size_t element_count = count_values(table, "values", push.values.size(), push.bfloat16_values.size());
    const auto ids = select_ids(table, part_kind, push.ids, "values", element_count);
    parts.push_back({&table.record,
                     ids,
                     push.values,
                     part_kind,
                     push.learning_rate,
                     {reinterpret_cast<const Bfloat16*>(push.bfloat16_values.data()), push.bfloat16_values.size()},
                     push.learning_rate_scale});
  }

  const auto get_table_id = [](const PushPart& part) { return part.table->id; };
  std::ranges::sort(parts, {}, get_table_id);
  if (const auto repeated = std::ranges::adjacent_find(parts, {}, get_table_id); repeated != parts.end()) {
    throw_error(kInvalid, "table {:?} appears more than once in the push", repeated->table->spec.name);
  }
  return parts;
}

}  // namespace chainps
