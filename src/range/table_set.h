#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include <functional>
#include <memory>

#include "range/anonymous_pushes.h"
#include "range/change_log.h"
#include "range/outcome.h"
#include "rows/row_table.h"
#include "wire/time_entry.h"

namespace chainps {

struct SectionHeader;

struct TableCutoff {
  TableId table{};
  WriteRank cutoff = 0;
};

/// What the time entries of a range have decided so far.
struct RangeTimeState {
  RowTime time = kInitialRowTime;
  bool is_creation_suspended = false;
  std::vector<TableCutoff> cutoffs;  // Those above 0.
  RowTime clock_time = kInitialRowTime;
};

/// The rows of one range. Methods that take a request expect one that has passed validate_request().
class TableSet {
 public:
  using Tables = boost::container::flat_map<TableId, std::shared_ptr<RowTable>>;

  explicit TableSet(MemorySource& memory);
  /// The part of `whole` in `arc`. It takes those rows from `whole`.
  TableSet(TableSet& whole, const Arc& arc);

  /// Takes the rows of `part`, whose `arc` follows those of the earlier calls. See RowTable::append_records().
  void append_rows(TableSet& part, const Arc& arc);

  /// Creates the table unless it was dropped, or replaces a definition that `record` supersedes.
  void create_table(const TableRecord& record);
  void drop_table(TableId table);

  void apply_time_entry(const TimeEntry& entry);
  [[nodiscard]] RangeTimeState get_time_state() const;
  void restore_time_state(const RangeTimeState& state);
  /// The time of the next writes.
  [[nodiscard]] RowTime get_time() const { return time_; }
  /// Counts seconds, for TTLs and ages. Invariant: no write has an earlier time than the clock, so none expires early.
  [[nodiscard]] RowTime get_clock_time() const { return clock_time_; }
  /// Lets the write time lead the clock by one more, up to a limit. A checkpoint does so before its mark, or the next
  /// increment would repeat all writes of the current second.
  void advance_write_time();
  [[nodiscard]] ChangeLog& get_changes() { return changes_; }
  [[nodiscard]] const ChangeLog& get_changes() const { return changes_; }
  [[nodiscard]] bool is_creation_suspended() const { return is_creation_suspended_; }
  /// The tables whose policy has a ttl_s or a max_row_count.
  [[nodiscard]] const boost::container::flat_set<TableId>& get_expiring_tables() const { return expiring_tables_; }
  /// Frees expired records, and examines about `record_count` for that.
  void sweep_rows(size_t record_count);
  [[nodiscard]] bool needs_sweep() const { return !unswept_tables_.empty(); }

  /// Invariant: an incomplete copy has all live records before its cursor. So writes create the missing rows before
  /// it, and skip those from it on, which arrive later with the write included. Nullopt: the set is complete.
  void set_copy_cursor(std::optional<RowCursor> cursor);
  [[nodiscard]] std::optional<RowCursor> get_copy_cursor() const { return copy_cursor_; }
  /// Exchanges the rows and the copy cursor with a set that has applied the same entries.
  void swap_rows(TableSet& other);
  /// Creates those of the stored `records` whose ids have none.
  void import_records(TableId table, RecordKind kind, std::span<const std::byte> records);
  /// The same for rows without a write time, which get the current one.
  void import_plain_records(TableId table, std::span<const std::byte> records);
  /// Applies a kImportRows request.
  ///
  /// Invariant: a delayed repeat changes nothing. It only creates rows, so it overwrites no push. Its ages count from
  /// the range's start, so an expired row stays expired. After a deletion, which follows the restore, it is ignored.
  Outcome import_rows(const Buffer& request);
  /// Makes apply_fragment() skip the fragments for which `filter` is false. The replay of a checkpoint needs it.
  void set_fragment_filter(std::function<bool(const RequestHeader&)> filter) { fragment_filter_ = std::move(filter); }

  /// Refuses a request unless each section that it writes, or with `is_read` reads, matches a table.
  [[nodiscard]] Outcome check_sections(const Buffer& request, bool is_read = false) const;
  /// Returns `fragment`, or during a suspension of row creation a copy whose affected sections create no row.
  ///
  /// Invariant: that is decided when a fragment is staged. It then reserves no memory, and its commit may follow the
  /// end of the suspension.
  [[nodiscard]] Buffer mark_skipped_sections(const Buffer& fragment) const;
  /// Whether `section`, whose table is `rows`, would create no row if it were staged now.
  [[nodiscard]] bool skips_new_rows(const SectionHeader& section, const RowTable& rows) const;
  /// Cannot fail. Skips the tables that were dropped after the fragment was staged.
  void apply_fragment(const Buffer& fragment);
  /// Returns the reply to the read sections of `request`.
  [[nodiscard]] Buffer answer_pull(const Buffer& request, bool is_bfloat16 = false) const;

  [[nodiscard]] std::vector<AnonymousPush> list_anonymous_pushes() const { return anonymous_pushes_.list_pushes(); }
  void restore_anonymous_push(const AnonymousPush& push) { anonymous_pushes_.record_push(push); }

  [[nodiscard]] bool has_applied_deletion() const { return has_applied_deletion_; }
  void record_deletion() { has_applied_deletion_ = true; }

  [[nodiscard]] MemorySource& get_memory() const { return memory_; }
  [[nodiscard]] RowTable* find_table(TableId table) const;
  /// The definition of one of get_tables(). RowTable::get_spec() may have the TableSettings of an earlier version.
  [[nodiscard]] TableRecord get_record(TableId table) const;
  /// The optimizer that applies `section`, whose table is `rows`.
  [[nodiscard]] const Optimizer& get_optimizer(const SectionHeader& section, const RowTable& rows) const;
  /// The current policy of one of get_tables().
  [[nodiscard]] const RowPolicy& get_row_policy(TableId table) const;
  [[nodiscard]] DefinitionVersion get_version(TableId table) const;
  /// The policy that applies to the gradients of `section`, whose table is `rows`.
  [[nodiscard]] const RowPolicy& get_row_policy(const SectionHeader& section, const RowTable& rows) const;
  [[nodiscard]] RowAdmission get_admission(const SectionHeader& section, const RowTable& rows) const;
  [[nodiscard]] const Tables& get_tables() const { return tables_; }
  [[nodiscard]] const boost::container::flat_set<TableId>& get_dropped_tables() const { return dropped_tables_; }
  /// The record bytes of all rows that entries have ever created.
  [[nodiscard]] uint64_t get_created_bytes() const { return created_bytes_; }
  /// The total size of the fragments applied so far.
  [[nodiscard]] uint64_t get_applied_bytes() const { return applied_bytes_; }
  [[nodiscard]] uint64_t get_applied_row_count() const { return applied_row_count_; }
  [[nodiscard]] uint64_t get_row_count() const { return row_count_; }
  /// The size of all records.
  [[nodiscard]] uint64_t get_stored_bytes() const { return stored_bytes_; }
  /// Values, optimizer state and push counters.
  [[nodiscard]] uint64_t get_state_bytes() const { return stored_bytes_ - row_count_ * kRecordHeaderBytes; }

 private:
  /// Calls `change`, updates the totals for what it has done to `table`, and returns the growth of its records.
  template <class Change>
  uint64_t change_table(const RowTable& table, const Change& change);
  void take_rows(TableSet& source, const Arc& arc);
  void set_write_time(RowTime time);
  void raise_cutoff(TableId table, WriteRank cutoff, ExpiryCause cause);
  void apply_copy_cursor(TableId table, RowTable& rows) const;
  [[nodiscard]] const TableRecord* find_altered_record(TableId table) const;

  MemorySource& memory_;
  Tables tables_;
  boost::unordered_flat_map<TableId, RowTable*> table_index_;  // A binary search of tables_ mispredicts its branches.
  boost::container::flat_map<TableId, TableRecord> altered_records_;  // Of the tables beyond version 0.
  boost::container::flat_set<TableId> dropped_tables_;
  AnonymousPushes anonymous_pushes_;  // Each part of a split keeps those of the whole.
  boost::container::flat_set<TableId> expiring_tables_;
  boost::container::flat_set<TableId> unswept_tables_;
  TableId swept_table_{};  // Sweeps take turns, from this table on.
  RowTime time_ = kInitialRowTime;
  RowTime clock_time_ = kInitialRowTime;
  ChangeLog changes_;
  bool is_creation_suspended_ = false;
  bool has_applied_deletion_ = false;  // Each part of a split keeps that of the whole.
  std::optional<RowCursor> copy_cursor_;
  std::function<bool(const RequestHeader&)> fragment_filter_;
  uint64_t row_count_ = 0;
  uint64_t stored_bytes_ = 0;
  uint64_t created_bytes_ = 0;
  uint64_t applied_bytes_ = 0;
  uint64_t applied_row_count_ = 0;
};

}  // namespace chainps
