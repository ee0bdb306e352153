#include "range/fused_read.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include <algorithm>
#include <vector>

#include "base/test_hooks.h"
#include "rows/optimizer_step.h"
#include "wire/sections.h"

namespace chainps {
namespace {

struct RowWrite {
  const SectionHeader* section;
  const float* values;
};
using RowWrites = boost::unordered_flat_map<std::pair<TableId, uint64_t>, RowWrite>;

RowWrites index_writes(const Buffer& fragment, std::vector<Buffer>& storage) {
  RowWrites writes;
  writes.reserve(count_rows(fragment));
  for_each_section(fragment, [&](const Section& section) {
    const SectionHeader& header = section.header;
    const float* values = section.decode_values(storage.emplace_back()).data();
    for (size_t index = 0; index < section.ids.size(); ++index) {
      writes[{header.table, section.ids[index]}] = {&header, values + index * header.dim};
    }
  });
  return writes;
}

/// Applies `write` to `values`, which are a copy of those of row `id`.
void preview_write(const TableSet& tables, const RowTable& table, uint64_t id, const RowWrite& write, float* values,
                   std::vector<float>& scratch_row) {
  const TableSpec& spec = table.get_spec();
  if (write.section->kind == SectionKind::kAssignState) return;
  const bool is_transform = write.section->kind == SectionKind::kTransform;
  if (!write.section->has_gradients() && !is_transform) {
    std::copy_n(write.values, spec.dim, values);
    return;
  }
  scratch_row.resize(spec.dim + get_state_dim(spec));
  float* const row = scratch_row.data();
  std::copy_n(values, spec.dim, row);
  table.read_states({&id, 1}, row + spec.dim);
  if (is_transform) {
    transform_row(spec, row, write.values);
  } else if (write.section->has_flag(kExcludesPadding)) {
    apply_step_without_padding(spec, tables.get_optimizer(*write.section, table), write.section->learning_rate, id, row,
                               write.values);
  } else {
    apply_optimizer_steps(tables.get_optimizer(*write.section, table), write.section->learning_rate, spec.dim,
                          {&row, 1}, write.values);
  }
  std::copy_n(row, spec.dim, values);
}

void preview_fragment(const TableSet& tables, const Buffer& fragment, float* values) {
  std::vector<Buffer> storage;
  const RowWrites writes = index_writes(fragment, storage);
  std::vector<float> scratch_row;
  for_each_read_section(fragment, [&](const Section& section) {
    const RowTable& table = *tables.get_tables().at(section.header.table);
    for (const uint64_t id : section.ids) {
      if (const auto write = writes.find({section.header.table, id}); write != writes.end()) {
        record_probe("previewed_row");
        preview_write(tables, table, id, write->second, values, scratch_row);
      }
      values += section.header.dim;
    }
  });
}

/// Whether only the commit decides what `fragment` does to a row, or it removes one.
bool has_conditional_write(const TableSet& tables, const Buffer& fragment) {
  bool is_found = false;
  for_each_section(fragment, [&](const Section& section) {
    const SectionHeader& header = section.header;
    const RowTable* rows = tables.find_table(header.table);
    const RowAdmission admission = rows != nullptr ? tables.get_admission(header, *rows) : RowAdmission{};
    is_found |= is_conditional(header.kind) || header.kind == SectionKind::kDelete ||
                header.kind == SectionKind::kClamp || admission.min_push_count > 1 ||
                (rows != nullptr && tables.skips_new_rows(header, *rows));
  });
  return is_found;
}

}  // namespace

Buffer answer_fragment(const TableSet& tables, const Buffer& fragment) {
  const auto& request = get_header<RequestHeader>(fragment);
  const bool is_next_push = request.sequence == request.commit.sequence + 1 || is_bug_seeded("fused_read_skips_push");
  if (!is_next_push || count_read_bytes(fragment) == 0) return encode_reply(fragment, {});
  // The condition is evaluated at the commit, so only the pull that follows it can show the result.
  if (has_conditional_write(tables, fragment)) return encode_reply(fragment, {});

  Buffer reply = tables.answer_pull(fragment);
  if (get_header<ReplyHeader>(reply).code != ReplyCode::kOk) return encode_reply(fragment, {});
  if ((request.flags & kApplyOnArrival) == 0 && !is_bug_seeded("no_preview")) {
    preview_fragment(tables, fragment, reinterpret_cast<float*>(get_body<ReplyHeader>(reply).data()));
  }
  return reply;
}

}  // namespace chainps
