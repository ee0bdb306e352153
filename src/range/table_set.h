#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include <functional>
#include <memory>

#include "range/anonymous_pushes.h"
#include "range/outcome.h"
#include "rows/row_table.h"

namespace chainps {

class RowSeparation;
struct SectionHeader;

/// The rows of one range. Methods that take a request expect one that has passed validate_request().
class TableSet {
 public:
  using Tables = boost::container::flat_map<TableId, std::shared_ptr<RowTable>>;

  explicit TableSet(MemorySource& memory);
  /// The part of `whole` in `arc`. It shares the tables of `whole` until separate_rows() has returned false.
  TableSet(const TableSet& whole, const Arc& arc);
  ~TableSet();

  /// Does about `byte_limit` bytes of work. Returns whether any remains.
  bool separate_rows(size_t byte_limit);
  /// While this is true, get_tables() also holds the rows of other ranges.
  [[nodiscard]] bool is_shared() const { return separation_ != nullptr; }

  /// Creates the table unless it was dropped, or replaces a definition that `record` supersedes.
  void create_table(const TableRecord& record);
  void drop_table(TableId table);

  /// While a copy fills the set, writes skip the rows that have not arrived.
  void set_missing_rows(MissingRows missing_rows) { missing_rows_ = missing_rows; }
  void import_records(TableId table, std::span<const std::byte> records);
  /// Applies a kImportRows request. It only creates rows, so a delayed repeat cannot overwrite later pushes.
  Outcome import_rows(const Buffer& request);
  /// Makes apply_fragment() skip the fragments for which `filter` is false. The replay of a checkpoint needs it.
  void set_fragment_filter(std::function<bool(const RequestHeader&)> filter) { fragment_filter_ = std::move(filter); }

  /// Refuses a request unless each section that it writes, or with `is_read` reads, matches a table.
  [[nodiscard]] Outcome check_sections(const Buffer& request, bool is_read = false) const;
  /// Cannot fail. Skips the tables that were dropped after the fragment was staged.
  void apply_fragment(const Buffer& fragment);
  /// Returns the reply to the read sections of `request`.
  [[nodiscard]] Buffer answer_pull(const Buffer& request) const;

  [[nodiscard]] std::vector<AnonymousPush> list_anonymous_pushes() const { return anonymous_pushes_.list_pushes(); }
  void restore_anonymous_push(const AnonymousPush& push) { anonymous_pushes_.record_push(push); }

  [[nodiscard]] MemorySource& get_memory() const { return memory_; }
  [[nodiscard]] RowTable* find_table(TableId table) const;
  /// The definition of one of get_tables(). RowTable::get_spec() may have the TableSettings of an earlier version.
  [[nodiscard]] TableRecord get_record(TableId table) const;
  /// The optimizer that applies `section`, whose table is `rows`.
  [[nodiscard]] const Optimizer& get_optimizer(const SectionHeader& section, const RowTable& rows) const;
  /// While is_shared(), the rows that are separated so far. Otherwise this set.
  [[nodiscard]] const TableSet& get_own_rows() const;
  [[nodiscard]] const Tables& get_tables() const { return tables_; }
  [[nodiscard]] const boost::container::flat_set<TableId>& get_dropped_tables() const { return dropped_tables_; }
  /// The record bytes of all rows that entries have ever created.
  [[nodiscard]] uint64_t get_created_bytes() const { return created_bytes_; }
  /// The total size of the fragments applied so far.
  [[nodiscard]] uint64_t get_applied_bytes() const { return applied_bytes_; }
  [[nodiscard]] uint64_t get_row_count() const { return get_own_rows().row_count_; }
  /// Values plus optimizer state.
  [[nodiscard]] uint64_t get_state_bytes() const {
    return get_own_rows().record_bytes_ - get_row_count() * sizeof(uint64_t);
  }

 private:
  /// Adds the rows of `table` beyond `previous_row_count` to the totals, and returns their record bytes.
  uint64_t count_new_rows(const RowTable& table, uint64_t previous_row_count);

  [[nodiscard]] const TableRecord* find_altered_record(TableId table) const;

  MemorySource& memory_;
  Tables tables_;
  boost::unordered_flat_map<TableId, RowTable*> table_index_;  // A binary search of tables_ mispredicts its branches.
  boost::container::flat_map<TableId, TableRecord> altered_records_;  // Of the tables beyond version 0.
  boost::container::flat_set<TableId> dropped_tables_;
  AnonymousPushes anonymous_pushes_;  // Each part of a split keeps those of the whole.
  std::unique_ptr<RowSeparation> separation_;
  MissingRows missing_rows_ = MissingRows::kCreate;
  std::function<bool(const RequestHeader&)> fragment_filter_;
  uint64_t row_count_ = 0;
  uint64_t record_bytes_ = 0;
  uint64_t created_bytes_ = 0;
  uint64_t applied_bytes_ = 0;
};

}  // namespace chainps
