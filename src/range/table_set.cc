#include "range/table_set.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "base/test_hooks.h"
#include "range/row_separation.h"
#include "range/section_rows.h"
#include "rows/optimizer_step.h"
#include "rows/prefetch.h"
#include "wire/row_records.h"
#include "wire/sections.h"

namespace chainps {
namespace {

/// Returns how often to apply a section's gradients: once, unless a bug is seeded.
int get_apply_count(const RequestHeader& fragment, const TableSpec& spec) {
  if (fragment.sequence % 8 != 7) return 1;
  if (is_bug_seeded("lose_update")) return 0;
  const bool is_adagrad = spec.optimizer.kind == OptimizerKind::kAdagrad;
  return is_bug_seeded("double_update") || (is_adagrad && is_bug_seeded("double_adagrad_update")) ? 2 : 1;
}

/// Each section header gives the address of the next, so a request that has left the cache costs one dependent miss
/// per section. If the sections are short, it is faster to load all its bytes.
void prefetch_short_sections(const Buffer& request, size_t table_count) {
  constexpr size_t kMaxMeanSectionBytes = 1 * kKiB;
  if (request.size() <= table_count * kMaxMeanSectionBytes) prefetch_bytes(request.data(), request.size());
}

/// Invariant: a row that differs from its expected value stays as it is, so no push that the writer has not read is
/// erased. The condition concerns only that row, so the write commutes with splits and copies like any other.
void replace_expected_rows(const SectionSlice& slice, const float* row_pairs, MissingRows missing) {
  const bool is_state = is_optimizer_state(slice.section.header.kind);
  const size_t dim = slice.section.header.dim / 2;
  std::vector<float> current(dim);
  std::vector<float> coefficients(2 * dim);  // The scales stay 0.
  for (size_t index = 0; index < slice.found.ids.size(); ++index, row_pairs += 2 * dim) {
    const FoundRows row{slice.found.ids.subspan(index, 1), slice.found.rows.subspan(index, 1)};
    if (is_state) {
      slice.table.read_found_states(row, current.data());
      if (std::equal(current.begin(), current.end(), row_pairs)) {
        slice.table.assign_states(row.ids, row_pairs + dim, missing);
      }
    } else {
      slice.table.read_found_rows(row, current.data());
      std::copy_n(row_pairs + dim, dim, coefficients.data() + dim);
      if (std::equal(current.begin(), current.end(), row_pairs)) {
        slice.table.transform_found_rows(row, coefficients.data(), missing);
      }
    }
  }
}

void write_slice(const TableSet& tables, const RequestHeader& fragment, const SectionSlice& slice,
                 MissingRows missing) {
  const auto& [section, table, first_row, found] = slice;
  const SectionHeader& header = section.header;
  Buffer storage;
  const float* values = section.decode_rows(first_row, found.ids.size(), storage).data();
  if (header.has_gradients()) {
    for (int count = get_apply_count(fragment, table.get_spec()); count > 0; --count) {
      table.update_found_rows(found, values, tables.get_optimizer(header, table), header.learning_rate, missing);
    }
  } else if (is_conditional(header.kind)) {
    replace_expected_rows(slice, values, missing);
  } else if (header.kind == SectionKind::kAssignState) {
    table.assign_states(found.ids, values, missing);
  } else if (header.kind == SectionKind::kTransform) {
    table.transform_found_rows(found, values, missing);
  } else {
    table.assign_rows(found.ids, values, missing);
    // The replay of a log must produce the rows that its writer served.
    if (header.kind == SectionKind::kAssignVersion1) table.reset_states(found.ids);
  }
}

/// Returns the header of `fragment`, or those of the fragments that it is the sum of.
std::span<const RequestHeader> list_push_headers(const Buffer& fragment) {
  const auto& header = get_header<RequestHeader>(fragment);
  return header.is_merged() ? std::span(&header + 1, header.get_merged_count()) : std::span(&header, 1);
}

/// An empty table counts against the memory limit too, because every range has its own instance of thousands.
std::shared_ptr<RowTable> allocate_table(const TableSpec& spec, MemorySource& memory) {
  return {new (memory.allocate(sizeof(RowTable))) RowTable(spec, memory), [&memory](RowTable* table) {
            table->~RowTable();
            memory.deallocate(reinterpret_cast<std::byte*>(table), sizeof(RowTable));
          }};
}

}  // namespace

TableSet::TableSet(MemorySource& memory) : memory_(memory) {}

TableSet::TableSet(const TableSet& whole, const Arc& arc)
    : memory_(whole.memory_),
      tables_(whole.tables_),
      table_index_(whole.table_index_),
      altered_records_(whole.altered_records_),
      dropped_tables_(whole.dropped_tables_),
      anonymous_pushes_(whole.anonymous_pushes_),
      separation_(std::make_unique<RowSeparation>(memory_, arc)) {
  for (const auto& [id, table] : tables_) separation_->get_copy().create_table(get_record(id));
}

TableSet::~TableSet() = default;

bool TableSet::separate_rows(size_t byte_limit) {
  if (!separation_) return false;
  if (separation_->copy_rows(*this, byte_limit)) return true;
  TableSet& copy = separation_->get_copy();
  tables_ = std::move(copy.tables_);
  table_index_ = std::move(copy.table_index_);
  row_count_ = copy.row_count_;
  record_bytes_ = copy.record_bytes_;
  separation_.reset();
  return false;
}

const TableSet& TableSet::get_own_rows() const { return separation_ ? separation_->get_copy() : *this; }

RowTable* TableSet::find_table(TableId table) const {
  const auto found = table_index_.find(table);
  return found == table_index_.end() ? nullptr : found->second;
}

const TableRecord* TableSet::find_altered_record(TableId table) const {
  const auto found = altered_records_.find(table);
  return found == altered_records_.end() ? nullptr : &found->second;
}

TableRecord TableSet::get_record(TableId table) const {
  const TableRecord* record = find_altered_record(table);
  return record != nullptr ? *record : TableRecord{table, tables_.at(table)->get_spec()};
}

const Optimizer& TableSet::get_optimizer(const SectionHeader& section, const RowTable& rows) const {
  const TableRecord* record = find_altered_record(section.table);
  if (record == nullptr) return rows.get_spec().optimizer;
  if (is_bug_seeded("apply_with_latest_definition")) return record->spec.optimizer;
  return record->get_optimizer(section.definition_version);
}

void TableSet::create_table(const TableRecord& record) {
  if (dropped_tables_.contains(record.id)) return;
  if (tables_.contains(record.id)) {
    if (!record.supersedes(get_record(record.id))) return;
  } else {
    tables_.emplace(record.id, allocate_table(record.spec, memory_));
    table_index_.emplace(record.id, tables_.at(record.id).get());
  }
  if (record.get_version() > 0) altered_records_[record.id] = record;
  if (separation_) separation_->get_copy().create_table(record);
}

void TableSet::drop_table(TableId table) {
  if (const RowTable* rows = find_table(table)) {
    row_count_ -= rows->get_row_count();
    record_bytes_ -= rows->get_row_count() * rows->get_record_bytes();
    tables_.erase(table);
    table_index_.erase(table);
    altered_records_.erase(table);
  }
  dropped_tables_.insert(table);
  anonymous_pushes_.drop_table(table);
  if (separation_) separation_->get_copy().drop_table(table);
}

uint64_t TableSet::count_new_rows(const RowTable& table, uint64_t previous_row_count) {
  const uint64_t new_row_count = table.get_row_count() - previous_row_count;
  const uint64_t new_bytes = new_row_count * table.get_record_bytes();
  row_count_ += new_row_count;
  record_bytes_ += new_bytes;
  return new_bytes;
}

void TableSet::import_records(TableId table, std::span<const std::byte> records) {
  RowTable* rows = find_table(table);
  CHAINPS_CHECK(rows != nullptr && records.size() % rows->get_record_bytes() == 0);
  const uint64_t previous_row_count = rows->get_row_count();
  rows->import_records(records);
  count_new_rows(*rows, previous_row_count);
}

Outcome TableSet::import_rows(const Buffer& request) {
  const auto [header, records] = view_imported_rows(request);
  RowTable* table = find_table(header.table);
  if (dropped_tables_.contains(header.table)) return {ReplyCode::kDroppedTable, header.table};
  if (table == nullptr) return {ReplyCode::kUnknownTable, std::vector{header.table}};
  if (header.record_bytes != table->get_record_bytes()) {
    return {ReplyCode::kInvalidRequest,
            fmt::format("record_bytes is {}, but table {:?} expects {}", header.record_bytes, table->get_spec().name,
                        table->get_record_bytes())};
  }
  // Invariant: an incomplete copy creates rows only from chunks. It cannot tell a new row from one that has yet to
  // arrive with later pushes, and it must have the rows in the order of its source.
  if (missing_rows_ == MissingRows::kSkip) return {};
  const uint64_t previous_row_count = table->get_row_count();
  table->import_records(records, ExistingRows::kKeep);
  created_bytes_ += count_new_rows(*table, previous_row_count);
  return {};
}

Outcome TableSet::check_sections(const Buffer& request, bool is_read) const {
  prefetch_short_sections(request, tables_.size());
  Outcome outcome;
  std::vector<TableId> unknown_tables;
  for_each_section(request, is_read, [&](const Section& section) {
    const SectionHeader& header = section.header;
    if (!outcome.is_ok() || (header.table == kPlaceholderTable && !header.is_read())) return;
    const RowTable* table = find_table(header.table);
    if (table == nullptr) {
      if (dropped_tables_.contains(header.table)) outcome = {ReplyCode::kDroppedTable, header.table};
      unknown_tables.push_back(header.table);
      return;
    }
    const TableSpec& spec = table->get_spec();
    const uint32_t expected_dim = get_section_dim(spec, header.kind);
    const TableRecord* altered_record = find_altered_record(header.table);
    const DefinitionVersion version = altered_record != nullptr ? altered_record->get_version() : 0;
    if (header.has_gradients() && header.definition_version > version) {
      unknown_tables.push_back(header.table);
    } else if (header.has_gradients() && header.definition_version < version) {
      outcome = {ReplyCode::kAlteredTable, *altered_record};
    } else if (header.kind == SectionKind::kDelete) {
      outcome = {ReplyCode::kInvalidRequest, std::string("this server cannot delete rows")};
    } else if (header.dim != expected_dim) {
      outcome = {ReplyCode::kInvalidRequest,
                 fmt::format("dim is {}, but table {:?} expects {}", header.dim, spec.name, expected_dim)};
    } else if (writes_optimizer_state(header.kind)) {
      Status status = validate_optimizer_states(spec, section.values);
      if (!status.is_ok()) outcome = {ReplyCode::kInvalidRequest, std::move(status.message)};
    }
  });
  if (outcome.is_ok() && !unknown_tables.empty()) outcome = {ReplyCode::kUnknownTable, std::move(unknown_tables)};
  return outcome;
}

void TableSet::apply_fragment(const Buffer& fragment) {
  if (fragment_filter_ && !fragment_filter_(get_header<RequestHeader>(fragment))) return;
  if (separation_) separation_->get_copy().apply_fragment(fragment);
  applied_bytes_ += fragment.size();
  prefetch_short_sections(fragment, tables_.size());
  const std::span<const RequestHeader> pushes = list_push_headers(fragment);
  for_each_section_slice(*this, fragment, /*is_read=*/false, [&](const SectionSlice& slice) {
    const SectionHeader& section = slice.section.header;
    for (const RequestHeader& push : pushes) {
      if (section.has_gradients()) {
        anonymous_pushes_.record_push({section.table, push.worker, push.step});
      } else if (push.step < kFirstAuxiliaryStep) {
        anonymous_pushes_.record_push({make_assignment_key(section.table), push.worker, push.sequence});
      }
    }
    const uint64_t previous_row_count = slice.table.get_row_count();
    write_slice(*this, get_header<RequestHeader>(fragment), slice, missing_rows_);
    created_bytes_ += count_new_rows(slice.table, previous_row_count);
  });
}

Buffer TableSet::answer_pull(const Buffer& request) const {
  if (const Outcome outcome = check_sections(request, /*is_read=*/true); !outcome.is_ok())
    return encode_reply(request, outcome);

  const ReplyHeader header = make_reply_header(get_header<RequestHeader>(request), ReplyCode::kOk);
  Buffer reply = allocate_frame(header, count_read_bytes(request));
  auto* values = reinterpret_cast<float*>(get_body<ReplyHeader>(reply).data());
  for_each_section_slice(*this, request, /*is_read=*/true, [&](const SectionSlice& slice) {
    if (slice.section.header.kind == SectionKind::kReadState) {
      slice.table.read_found_states(slice.found, values);
    } else {
      slice.table.read_found_rows(slice.found, values);
    }
    values += slice.found.ids.size() * slice.section.header.dim;
  });
  if (is_bug_seeded("backward_pull") && get_header<RequestHeader>(request).commit.sequence == 7) {
    std::ranges::fill(get_body<ReplyHeader>(reply), std::byte{0});
  }
  return reply;
}

}  // namespace chainps
