#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "chainps/table_spec.h"
#include "rows/row_initializer.h"
#include "rows/row_prefetcher.h"
#include "rows/row_store.h"

namespace chainps {

/// The payload of a row is its values and their optimizer state. That of a push counter is the number of pushes whose
/// gradients RowPolicy::min_push_count has discarded. No id has both.
enum class RecordKind : uint32_t { kRow = 0, kPushCounter = 1 };
inline constexpr std::array kRecordKinds{RecordKind::kRow, RecordKind::kPushCounter};

/// Ids of one table, and what a RowLookup found for each. A row that was missing may have been created since.
struct FoundRows {
  std::span<const uint64_t> ids;
  std::span<float*> rows;
  RowPrefetcher* prefetcher = nullptr;  // A loop over the rows should advance it once for each.
};

struct ImportedRecord {
  uint64_t id;
  RowTime write_time;
  const std::byte* payload;
};

/// What gradients do with an id that has no row.
struct RowAdmission {
  uint32_t min_push_count = 1;
  bool is_suspended = false;
};

/// What one replica has discarded of a table since it was created. This is not replicated state.
struct RowDiscardCounts {
  uint64_t deleted_rows = 0;
  uint64_t expired_rows = 0;          // By ttl_s.
  uint64_t evicted_rows = 0;          // By max_row_count.
  uint64_t unadmitted_gradients = 0;  // By min_push_count.
  uint64_t skipped_gradients = 0;     // By on_memory_limit.

  RowDiscardCounts& operator+=(const RowDiscardCounts& other) {
    deleted_rows += other.deleted_rows;
    expired_rows += other.expired_rows;
    evicted_rows += other.evicted_rows;
    unadmitted_gradients += other.unadmitted_gradients;
    skipped_gradients += other.skipped_gradients;
    return *this;
  }
};

enum class ExpiryCause : uint8_t { kTtl, kMaxRowCount };

/// The rows of one table in one range, with their optimizer state. Not thread-safe.
///
/// Invariant: what a call does to an id depends only on that id's record, the time and the cutoff. So it commutes with
/// splits, and a copy can apply it to the part of the ring that it has. A record expires at the instant at which the
/// cutoff passes it, and counts as absent from then on. When a replica sweeps it from memory makes no difference.
class RowTable {
 public:
  RowTable(TableSpec spec, MemorySource& memory, TableId id = {});

  /// Its optimizer and row policy are those at the creation of this object.
  [[nodiscard]] const TableSpec& get_spec() const { return spec_; }
  /// Includes the expired rows that are not swept yet.
  [[nodiscard]] uint64_t get_row_count() const { return rows_.get_row_count(); }
  [[nodiscard]] uint64_t get_push_counter_count() const { return push_counters_ ? push_counters_->get_row_count() : 0; }
  /// The size of all records of both kinds.
  [[nodiscard]] uint64_t get_stored_bytes() const;
  [[nodiscard]] size_t get_allocated_bytes() const;
  [[nodiscard]] size_t get_record_bytes(RecordKind kind = RecordKind::kRow) const {
    return kind == RecordKind::kRow ? rows_.get_record_bytes() : kRecordHeaderBytes + sizeof(uint32_t);
  }
  /// Returns null if the table has never had a record of `kind`.
  [[nodiscard]] const RowStore* find_store(RecordKind kind) const {
    return kind == RecordKind::kRow ? &rows_ : push_counters_.get();
  }
  [[nodiscard]] const RowDiscardCounts& get_discard_counts() const { return discard_counts_; }
  /// Returns the expected memory of the rows and the index when the table has `row_count` rows.
  [[nodiscard]] size_t compute_allocated_bytes(uint64_t row_count) const {
    return rows_.estimate_allocated_bytes(row_count);
  }
  /// Returns the memory to reserve for `new_row_count` more rows.
  [[nodiscard]] size_t compute_growth_bytes(uint64_t new_row_count) const {
    return rows_.estimate_growth_bytes(new_row_count);
  }

  /// Writes ids.size() * dim values. A missing row reads as its initial value and is not created.
  void read_rows(std::span<const uint64_t> ids, float* values) const;
  /// Writes ids.size() * get_state_dim(spec) values. A missing row reads as its initial state.
  void read_states(std::span<const uint64_t> ids, float* states) const;
  [[nodiscard]] std::vector<uint64_t> list_missing_ids(std::span<const uint64_t> ids) const;
  void apply_gradients(std::span<const uint64_t> ids, const float* gradients, float learning_rate,
                       const RowAdmission& admission = {});
  void assign_rows(std::span<const uint64_t> ids, const float* values);
  /// Invalidates all FoundRows.
  void delete_rows(std::span<const uint64_t> ids);
  /// Every id without a row then needs all its pushes again.
  void reset_push_counters() {
    if (push_counters_) push_counters_->erase_all_records();
  }

  // For a caller that looks up the rows of several tables together. Only finish_batch() invalidates FoundRows.
  void read_found_rows(const FoundRows& found, float* values) const;
  void read_found_states(const FoundRows& found, float* states) const;
  /// Takes one optimizer step per admitted id, in order. `excludes_padding`: see apply_step_without_padding().
  void update_found_rows(const FoundRows& found, const float* gradients, const Optimizer& optimizer,
                         float learning_rate, const RowAdmission& admission, bool excludes_padding = false);
  /// Calls transform_row() with 2 * dim `coefficients` per id. A new row starts from its initial values.
  void transform_found_rows(const FoundRows& found, const float* coefficients);
  /// Overwrites the values, and resets the optimizer state. With `is_warm_start`, steps continue from these values.
  void assign_found_rows(const FoundRows& found, const float* values, bool is_warm_start = true);
  /// Overwrites the optimizer state. A new row receives its initial values.
  void assign_found_states(const FoundRows& found, const float* states);
  /// Call it after each batch of writes.
  void finish_batch();

  /// Sets the write time of later writes.
  void set_time(RowTime time) { time_ = time; }
  [[nodiscard]] WriteRank get_cutoff() const { return cutoff_; }
  /// `record` must store its time on the range's clock, as those of RowStore::view_partition() do.
  [[nodiscard]] bool has_expired(const std::byte* record, RingPosition position) const {
    return get_write_rank(record, position) < cutoff_;
  }
  /// Expires the records below `cutoff`, except those of the current time.
  void raise_cutoff(WriteRank cutoff, ExpiryCause cause);
  [[nodiscard]] bool needs_sweep() const { return swept_cutoff_ < cutoff_ || awaits_rebase_; }
  /// Frees the expired records of the next partition. Returns the number of records that it has examined.
  size_t sweep_partition();

  /// While a copy fills the table, writes create no record from `position` on. Nullopt: the table is complete.
  void set_first_missing_position(std::optional<RingPosition> position) { first_missing_position_ = position; }
  [[nodiscard]] bool has_position_of(uint64_t id) const {
    return !first_missing_position_ || rows_.get_position(id) < *first_missing_position_;
  }
  /// Creates the records whose ids have none. It is fastest in ring order. Invalidates all FoundRows.
  void import_records(RecordKind kind, std::span<const ImportedRecord> records);
  /// Moves the records in `arc` from `whole` to this table, which must be empty, and adopts its cutoff.
  void take_records(RowTable& whole, const Arc& arc);
  /// Moves the records of `part`, which are in `arc`, to this table, whose own all precede `arc`. Each keeps its age,
  /// and stays expired or live. So this table's time must be the later one, and its cutoff at most that of `part` on
  /// this clock, but above the time 0 unless that cutoff is 0.
  void append_records(RowTable& part, const Arc& arc);

 private:
  friend class RowLookup;

  /// If false, the record is live. Only the low 32 bits of `position` matter.
  [[nodiscard]] bool may_have_expired(const std::byte* record, RingPosition position) const {
    return get_write_rank(record, position) < max_stored_cutoff_;
  }
  [[nodiscard]] bool is_live(const RowStore& store, const std::byte* record, RingPosition position) const {
    return !may_have_expired(record, position) ||
           get_write_rank(store.get_write_time(record, position), position) >= cutoff_;
  }
  /// Returns the row's values, which its optimizer state follows, or null.
  [[nodiscard]] float* find_row(uint64_t id) const;
  [[nodiscard]] std::byte* find_live_record(const RowStore* store, uint64_t id) const;
  RowStore& obtain_store(RecordKind kind);
  /// Finds each id's live record of `kind`, or creates one with the current time and an uninitialized payload.
  void obtain_records(RecordKind kind, std::span<const uint64_t> ids, ObtainedRecord* records);
  void erase_push_counter(uint64_t id);
  /// Counts the push to `id`, which has no row, and returns whether it creates the row.
  bool admit_row(uint64_t id, const RowAdmission& admission);
  /// Sets the write times, and replaces the nulls in found.rows by new rows where it may.
  void prepare_writes(const FoundRows& found, const RowAdmission& admission = {}, bool initializes_rows = true);
  void count_expired_rows(size_t row_count);

  /// Calls process_slice(first_index, found) for consecutive slices of `ids`.
  template <class ProcessSlice>
  void visit_rows(std::span<const uint64_t> ids, size_t accessed_bytes, ProcessSlice process_slice) const;

  WriteRank max_stored_cutoff_ = 0;  // Of this table and of the merged parts, each on its own clock.
  WriteRank cutoff_ = 0;
  RowStore rows_;
  std::unique_ptr<RowStore> push_counters_;
  RowTime time_ = kInitialRowTime;
  ExpiryCause expiry_cause_{};  // Of the last rise of the cutoff.
  std::optional<RingPosition> first_missing_position_;
  RowInitializer initializer_;
  TableSpec spec_;

  struct Sweep {
    WriteRank cutoff;  // At its start.
    RecordKind kind;
    RingPosition position;
  };
  std::optional<Sweep> sweep_;
  WriteRank swept_cutoff_ = 0;  // No stored record is below it.
  bool awaits_rebase_ = false;  // Some partitions have a deferred TimeRebase, which the next sweep applies.
  RowDiscardCounts discard_counts_;
};

}  // namespace chainps
