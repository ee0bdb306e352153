#include "range/table_set.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/check.h"
#include "base/test_hooks.h"
#include "range/gradient_norms.h"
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
void replace_expected_rows(const SectionSlice& slice, const float* row_pairs) {
  const bool is_state = is_optimizer_state(slice.section.header.kind);
  const size_t dim = slice.section.header.dim / 2;
  std::vector<float> current(dim);
  std::vector<float> coefficients(2 * dim);  // The scales stay 0.
  for (size_t index = 0; index < slice.found.ids.size(); ++index, row_pairs += 2 * dim) {
    const FoundRows row{slice.found.ids.subspan(index, 1), slice.found.rows.subspan(index, 1)};
    if (is_state) {
      slice.table.read_found_states(row, current.data());
      if (std::equal(current.begin(), current.end(), row_pairs)) {
        slice.table.assign_found_states(row, row_pairs + dim);
      }
    } else {
      slice.table.read_found_rows(row, current.data());
      std::copy_n(row_pairs + dim, dim, coefficients.data() + dim);
      if (std::equal(current.begin(), current.end(), row_pairs)) {
        slice.table.transform_found_rows(row, coefficients.data());
      }
    }
  }
}

/// Invariant: a value within its bound stays as it is, so no push that the writer has not read is erased.
void clamp_rows(const SectionSlice& slice, const float* row_pairs) {
  const size_t dim = slice.section.header.dim / 2;
  std::vector<float> current(dim);
  std::vector<float> coefficients(2 * dim);
  for (size_t index = 0; index < slice.found.ids.size(); ++index, row_pairs += 2 * dim) {
    const FoundRows row{slice.found.ids.subspan(index, 1), slice.found.rows.subspan(index, 1)};
    slice.table.read_found_rows(row, current.data());
    for (size_t column = 0; column < dim; ++column) {
      const float scale = row_pairs[column];
      const float offset = row_pairs[dim + column];
      const bool is_kept = scale == 0 && (std::signbit(scale) ? current[column] > offset : current[column] < offset);
      coefficients[column] = is_kept ? 1 : scale;
      coefficients[dim + column] = is_kept ? 0 : offset;
    }
    slice.table.transform_found_rows(row, coefficients.data());
  }
}

void write_slice(const TableSet& tables, const RequestHeader& fragment, const SectionSlice& slice, Buffer& storage) {
  const auto& [section, table, first_row, found] = slice;
  const SectionHeader& header = section.header;
  const float* values = section.decode_rows(first_row, found.ids.size(), storage).data();
  if (header.has_gradients()) {
    for (int count = get_apply_count(fragment, table.get_spec()); count > 0; --count) {
      table.update_found_rows(found, values, tables.get_optimizer(header, table), header.learning_rate,
                              tables.get_admission(header, table), header.has_flag(kExcludesPadding));
    }
  } else if (header.kind == SectionKind::kDelete) {
    if (!is_bug_seeded("lose_deletion")) table.delete_rows(found.ids);
  } else if (is_conditional(header.kind)) {
    replace_expected_rows(slice, values);
  } else if (header.kind == SectionKind::kAssignState) {
    table.assign_found_states(found, values);
  } else if (header.kind == SectionKind::kTransform) {
    table.transform_found_rows(found, values);
  } else if (header.kind == SectionKind::kClamp) {
    clamp_rows(slice, values);
  } else {
    // The replay of a log must produce the rows that its writer served.
    table.assign_found_rows(found, values, /*is_warm_start=*/header.kind != SectionKind::kAssignVersion1);
  }
}

/// Invariant: no row expires early. A row of time t outlives the entry that sets the time to t + ttl, and ttl seconds
/// pass between the entries for t + 1 and t + ttl + 1. The cutoff rises in steps, because each needs a sweep.
WriteRank compute_ttl_cutoff(RowTime time, double ttl_s) {
  constexpr RowTime kStepsPerTtl = 32;
  const RowTime ttl = is_bug_seeded("expire_early") ? 0 : static_cast<RowTime>(std::ceil(ttl_s));
  const RowTime step = std::max<RowTime>(ttl / kStepsPerTtl, 1);
  return get_first_rank((time - std::min(ttl, time)) / step * step);
}

/// Returns the header of `fragment`, or those of the fragments that it is the sum of.
std::span<const RequestHeader> list_push_headers(const Buffer& fragment) {
  const auto& header = get_header<RequestHeader>(fragment);
  return header.is_merged() ? std::span(&header + 1, header.get_merged_count()) : std::span(&header, 1);
}

/// `get_write_time` takes a record, whose payload starts at `payload_offset`.
template <class GetWriteTime>
std::vector<ImportedRecord> list_imported_records(std::span<const std::byte> records, size_t record_bytes,
                                                  size_t payload_offset, const GetWriteTime& get_write_time) {
  std::vector<ImportedRecord> imported;
  imported.reserve(records.size() / record_bytes);
  for_each_record(record_bytes, records, [&](uint64_t id, std::span<const std::byte> record) {
    imported.push_back({id, get_write_time(record.data()), record.data() + payload_offset});
  });
  return imported;
}

/// An empty table counts against the memory limit too, because every range has its own instance of thousands.
std::shared_ptr<RowTable> allocate_table(const TableRecord& record, MemorySource& memory) {
  // Its name, its shared pointer, and its entries in the containers of the TableSet.
  const size_t heap_bytes = record.spec.name.size() + 2 * kCacheLineBytes;
  memory.resize_overhead(0, heap_bytes);
  return {new (memory.allocate(sizeof(RowTable))) RowTable(record.spec, memory, record.id),
          [&memory, heap_bytes](RowTable* table) {
            table->~RowTable();
            memory.resize_overhead(heap_bytes, 0);
            memory.deallocate(reinterpret_cast<std::byte*>(table), sizeof(RowTable));
          }};
}

}  // namespace

TableSet::TableSet(MemorySource& memory) : memory_(memory) {}

template <class Change>
uint64_t TableSet::change_table(const RowTable& table, const Change& change) {
  const uint64_t previous_bytes = table.get_stored_bytes();
  row_count_ -= table.get_row_count();
  change();
  const uint64_t byte_count = table.get_stored_bytes();
  row_count_ += table.get_row_count();
  stored_bytes_ += byte_count - previous_bytes;
  return byte_count - std::min(byte_count, previous_bytes);
}

TableSet::TableSet(TableSet& whole, const Arc& arc)
    : memory_(whole.memory_),
      dropped_tables_(whole.dropped_tables_),
      anonymous_pushes_(whole.anonymous_pushes_),
      time_(whole.time_),
      clock_time_(whole.clock_time_),
      changes_(whole.changes_, arc),
      is_creation_suspended_(whole.is_creation_suspended_),
      has_applied_deletion_(whole.has_applied_deletion_) {
  for (const auto& [id, table] : whole.tables_) create_table(whole.get_record(id));
  take_rows(whole, arc);
}

void TableSet::take_rows(TableSet& source, const Arc& arc) {
  for (const auto& [id, source_table] : source.tables_) {
    RowTable& whole = *source_table;
    RowTable& part = *tables_.at(id);
    source.change_table(whole, [&] { change_table(part, [&] { part.take_records(whole, arc); }); });
    if (part.needs_sweep()) unswept_tables_.insert(id);
  }
}

void TableSet::append_rows(TableSet& part, const Arc& arc) {
  for (const auto& [id, part_table] : part.tables_) {
    RowTable& source = *part_table;
    RowTable* rows = find_table(id);
    if (rows == nullptr) continue;  // Another part has applied its drop.
    part.change_table(source, [&] { change_table(*rows, [&] { rows->append_records(source, arc); }); });
    if (rows->needs_sweep()) unswept_tables_.insert(id);
  }
}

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

DefinitionVersion TableSet::get_version(TableId table) const {
  const TableRecord* record = find_altered_record(table);
  return record != nullptr ? record->get_version() : 0;
}

const RowPolicy& TableSet::get_row_policy(TableId table) const {
  const TableRecord* record = find_altered_record(table);
  return (record != nullptr ? record->spec : find_table(table)->get_spec()).row_policy;
}

const RowPolicy& TableSet::get_row_policy(const SectionHeader& section, const RowTable& rows) const {
  const TableRecord* record = find_altered_record(section.table);
  return record != nullptr ? record->get_row_policy(section.definition_version) : rows.get_spec().row_policy;
}

RowAdmission TableSet::get_admission(const SectionHeader& section, const RowTable& rows) const {
  if (!section.has_gradients()) return {};
  return {get_row_policy(section, rows).min_push_count, section.skips_new_rows != 0};
}

bool TableSet::skips_new_rows(const SectionHeader& section, const RowTable& rows) const {
  return is_creation_suspended_ && section.has_gradients() &&
         get_row_policy(section, rows).on_memory_limit == MemoryLimitAction::kSkip;
}

Buffer TableSet::mark_skipped_sections(const Buffer& fragment) const {
  if (!is_creation_suspended_) return fragment;
  Buffer copy = Buffer::copy_from(fragment.get_bytes());  // The log and the links share the original.
  for (size_t offset = get_header<RequestHeader>(copy).get_sections_offset(); offset < copy.size();) {
    auto& section = *reinterpret_cast<SectionHeader*>(copy.data() + offset);
    const RowTable* rows = find_table(section.table);
    if (rows != nullptr && skips_new_rows(section, *rows)) section.skips_new_rows = 1;
    offset += section.get_section_bytes();
  }
  return copy;
}

void TableSet::create_table(const TableRecord& record) {
  if (dropped_tables_.contains(record.id)) return;
  if (tables_.contains(record.id)) {
    if (!record.supersedes(get_record(record.id))) return;
  } else {
    RowTable& rows = *tables_.emplace(record.id, allocate_table(record, memory_)).first->second;
    table_index_.emplace(record.id, &rows);
    rows.set_time(time_);
    apply_copy_cursor(record.id, rows);
  }
  if (record.get_version() > 0) altered_records_[record.id] = record;
  if (record.spec.row_policy.ttl_s || record.spec.row_policy.max_row_count) {
    expiring_tables_.insert(record.id);
  } else {
    expiring_tables_.erase(record.id);
  }
}

void TableSet::drop_table(TableId table) {
  if (const RowTable* rows = find_table(table)) {
    row_count_ -= rows->get_row_count();
    stored_bytes_ -= rows->get_stored_bytes();
    tables_.erase(table);
    table_index_.erase(table);
    altered_records_.erase(table);
    expiring_tables_.erase(table);
    unswept_tables_.erase(table);
  }
  dropped_tables_.insert(table);
  anonymous_pushes_.drop_table(table);
}

void TableSet::apply_time_entry(const TimeEntry& entry) {
  is_creation_suspended_ = entry.is_creation_suspended;
  if (!entry.advances_time) return;
  clock_time_ += 1 + entry.idle_seconds;
  set_write_time(std::max(time_, clock_time_));
  for (const TableId table : expiring_tables_) {
    if (const auto ttl_s = get_row_policy(table).ttl_s) {
      raise_cutoff(table, compute_ttl_cutoff(clock_time_, *ttl_s), ExpiryCause::kTtl);
    }
  }
  for (const auto& [table, version, cutoff] : entry.evictions) {
    if (version == get_version(table)) raise_cutoff(table, cutoff, ExpiryCause::kMaxRowCount);
  }
  for (const TableId table : entry.counter_resets) {
    RowTable* rows = find_table(table);
    if (rows == nullptr) continue;
    change_table(*rows, [rows] { rows->reset_push_counters(); });
    changes_.clear();
  }
}

void TableSet::advance_write_time() {
  constexpr RowTime kMaxLead = 16;  // A row may outlive its TTL by as many seconds.
  if (time_ < clock_time_ + kMaxLead) set_write_time(time_ + 1);
}

void TableSet::set_write_time(RowTime time) {
  time_ = time;
  for (const auto& [id, table] : tables_) table->set_time(time_);
}

void TableSet::raise_cutoff(TableId table, WriteRank cutoff, ExpiryCause cause) {
  RowTable* rows = find_table(table);
  if (rows == nullptr) return;
  rows->raise_cutoff(cutoff, cause);
  if (rows->needs_sweep()) unswept_tables_.insert(table);
}

RangeTimeState TableSet::get_time_state() const {
  RangeTimeState state{time_, is_creation_suspended_, {}, clock_time_};
  for (const auto& [id, table] : tables_) {
    if (table->get_cutoff() > 0) state.cutoffs.push_back({id, table->get_cutoff()});
  }
  return state;
}

void TableSet::restore_time_state(const RangeTimeState& state) {
  set_write_time(state.time);
  clock_time_ = state.clock_time;
  is_creation_suspended_ = state.is_creation_suspended;
  for (const auto& [table, cutoff] : state.cutoffs) raise_cutoff(table, cutoff, ExpiryCause::kTtl);
}

void TableSet::sweep_rows(size_t record_count) {
  for (size_t examined_count = 0; !unswept_tables_.empty() && examined_count < record_count;) {
    auto next = unswept_tables_.upper_bound(swept_table_);
    if (next == unswept_tables_.end()) next = unswept_tables_.begin();
    swept_table_ = *next;
    RowTable& rows = *find_table(swept_table_);
    change_table(rows, [&] { examined_count += 1 + rows.sweep_partition(); });
    if (!rows.needs_sweep()) unswept_tables_.erase(next);
  }
}

void TableSet::apply_copy_cursor(TableId table, RowTable& rows) const {
  const bool is_complete = !copy_cursor_ || table < copy_cursor_->table;
  const bool has_part = !is_complete && table == copy_cursor_->table && !is_bug_seeded("skip_row_behind_cursor");
  rows.set_first_missing_position(is_complete ? std::nullopt : std::optional(has_part ? copy_cursor_->position : 0));
}

void TableSet::set_copy_cursor(std::optional<RowCursor> cursor) {
  const std::optional<RowCursor> previous = std::exchange(copy_cursor_, cursor);
  const bool is_advance = previous && cursor && *previous <= *cursor;
  const auto end = is_advance ? tables_.upper_bound(cursor->table) : tables_.end();
  for (auto table = is_advance ? tables_.lower_bound(previous->table) : tables_.begin(); table != end; ++table) {
    apply_copy_cursor(table->first, *table->second);
  }
}

void TableSet::swap_rows(TableSet& other) {
  CHAINPS_CHECK(time_ == other.time_ && std::ranges::equal(std::views::keys(tables_), std::views::keys(other.tables_)));
  changes_.clear();
  other.changes_.clear();
  std::swap(tables_, other.tables_);
  std::swap(table_index_, other.table_index_);
  std::swap(unswept_tables_, other.unswept_tables_);
  std::swap(copy_cursor_, other.copy_cursor_);
  std::swap(row_count_, other.row_count_);
  std::swap(stored_bytes_, other.stored_bytes_);
}

void TableSet::import_records(TableId table, RecordKind kind, std::span<const std::byte> records) {
  RowTable* rows = find_table(table);
  CHAINPS_CHECK(rows != nullptr && records.size() % rows->get_record_bytes(kind) == 0);
  const auto imported =
      list_imported_records(records, rows->get_record_bytes(kind), kRecordHeaderBytes, read_write_time);
  change_table(*rows, [&] { rows->import_records(kind, imported); });
}

void TableSet::import_plain_records(TableId table, std::span<const std::byte> records) {
  RowTable* rows = find_table(table);
  CHAINPS_CHECK(rows != nullptr && records.size() % get_record_bytes(rows->get_spec()) == 0);
  const auto imported = list_imported_records(records, get_record_bytes(rows->get_spec()), sizeof(uint64_t),
                                              [this](const std::byte* /*record*/) { return time_; });
  change_table(*rows, [&] { rows->import_records(RecordKind::kRow, imported); });
}

Outcome TableSet::import_rows(const Buffer& request) {
  const auto [header, records] = view_imported_rows(request);
  RowTable* table = find_table(header.table);
  if (dropped_tables_.contains(header.table)) return {ReplyCode::kDroppedTable, header.table};
  if (table == nullptr) return {ReplyCode::kUnknownTable, std::vector{header.table}};
  changes_.clear();
  const bool has_ages = header.layout != ImportLayout::kPlainRows;
  const RecordKind kind = header.layout == ImportLayout::kPushCounters ? RecordKind::kPushCounter : RecordKind::kRow;
  const size_t record_bytes = get_record_bytes(table->get_spec(), header.layout);
  if (header.record_bytes != record_bytes) {
    return {ReplyCode::kInvalidRequest, fmt::format("record_bytes is {}, but table {:?} expects {}",
                                                    header.record_bytes, table->get_spec().name, record_bytes)};
  }
  if (has_applied_deletion_) return {};
  auto imported = list_imported_records(
      records, record_bytes, has_ages ? kRecordHeaderBytes : sizeof(uint64_t), [has_ages](const std::byte* record) {
        return kInitialRowTime - (has_ages ? std::min(read_write_time(record), kInitialRowTime) : 0);
      });
  std::erase_if(imported, [table](const ImportedRecord& record) { return !table->has_position_of(record.id); });
  created_bytes_ += change_table(*table, [&] { table->import_records(kind, imported); });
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
    } else if (header.dim != expected_dim) {
      outcome = {ReplyCode::kInvalidRequest,
                 fmt::format("dim is {}, but table {:?} expects {}", header.dim, spec.name, expected_dim)};
    } else if (writes_optimizer_state(header.kind)) {
      Status status = validate_optimizer_states(spec, section.values);
      if (!status.is_ok()) outcome = {ReplyCode::kInvalidRequest, std::move(status.message)};
    } else if (header.has_gradients()) {
      const TableSpec& latest_spec = altered_record != nullptr ? altered_record->spec : spec;
      if (latest_spec.optimizer.max_gradient_norm > 0) outcome = check_gradient_norms(section, latest_spec);
    }
  });
  if (outcome.is_ok() && !unknown_tables.empty()) outcome = {ReplyCode::kUnknownTable, std::move(unknown_tables)};
  return outcome;
}

void TableSet::apply_fragment(const Buffer& fragment) {
  if (fragment_filter_ && !fragment_filter_(get_header<RequestHeader>(fragment))) return;
  applied_bytes_ += fragment.size();
  prefetch_short_sections(fragment, tables_.size());
  const std::span<const RequestHeader> pushes = list_push_headers(fragment);
  Buffer storage;
  for_each_section_slice(*this, fragment, /*is_read=*/false, [&](const SectionSlice& slice) {
    const SectionHeader& section = slice.section.header;
    if (section.kind == SectionKind::kDelete) {
      record_deletion();
      changes_.record_deletions(section.table, slice.found.ids, row_count_);
    }
    for (const RequestHeader& push : pushes.first(slice.first_row == 0 ? pushes.size() : 0)) {
      if (section.has_gradients()) {
        anonymous_pushes_.record_push({section.table, push.worker, push.step});
      } else if (push.step < kFirstAuxiliaryStep) {
        anonymous_pushes_.record_push({make_assignment_key(section.table), push.worker, push.sequence});
      }
    }
    created_bytes_ +=
        change_table(slice.table, [&] { write_slice(*this, get_header<RequestHeader>(fragment), slice, storage); });
  });
  applied_row_count_ += count_rows(fragment);  // The section headers are in the cache by now.
}

Buffer TableSet::answer_pull(const Buffer& request, bool is_bfloat16) const {
  if (const Outcome outcome = check_sections(request, /*is_read=*/true); !outcome.is_ok())
    return encode_reply(request, outcome);

  const ReplyHeader header = make_reply_header(get_header<RequestHeader>(request), ReplyCode::kOk);
  Buffer reply = allocate_frame(header, count_read_bytes(request) / (is_bfloat16 ? 2 : 1));
  std::byte* const body = get_body<ReplyHeader>(reply).data();
  size_t offset = 0;
  Buffer storage;
  for_each_section_slice(*this, request, /*is_read=*/true, [&](const SectionSlice& slice) {
    const size_t value_count = slice.found.ids.size() * slice.section.header.dim;
    float* values = is_bfloat16 ? reserve_floats(storage, value_count) : reinterpret_cast<float*>(body) + offset;
    if (slice.section.header.kind == SectionKind::kReadState) {
      slice.table.read_found_states(slice.found, values);
    } else {
      slice.table.read_found_rows(slice.found, values);
    }
    if (is_bfloat16) encode_bfloat16({values, value_count}, reinterpret_cast<Bfloat16*>(body) + offset);
    offset += value_count;
  });
  if (is_bug_seeded("backward_pull") && get_header<RequestHeader>(request).commit.sequence == 7) {
    std::ranges::fill(get_body<ReplyHeader>(reply), std::byte{0});
  }
  return reply;
}

}  // namespace chainps
