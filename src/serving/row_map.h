#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include <array>
#include <mutex>
#include <span>
#include <vector>

#include "ring/arc.h"
#include "rows/row_initializer.h"
#include "safetensors/row_encoding.h"

namespace chainps {

/// The values of one table's stored rows, in the type of their source. An int8 export so takes a quarter of the memory.
///
/// It is partitioned by ring position. Sources have their rows in ring order, so loading threads rarely contend.
class RowMap {
 public:
  static constexpr size_t kPartitionCount = 64;

  /// Rows that are `stride_bytes` apart in `elements`.
  struct Batch {
    std::span<const uint64_t> ids;
    const std::byte* elements = nullptr;
    size_t stride_bytes = 0;
    std::span<const float> scales;  // For int8.
  };

  RowMap(TableId id, TableSpec spec, ValueType type);

  [[nodiscard]] TableId get_id() const { return id_; }
  [[nodiscard]] const TableSpec& get_spec() const { return spec_; }
  [[nodiscard]] ValueType get_type() const { return type_; }
  [[nodiscard]] uint64_t count_rows() const;
  /// In ascending order.
  [[nodiscard]] std::vector<uint64_t> list_ids() const;
  /// Writes `dim` values per id. An id without a row has its initial values.
  void read_rows(std::span<const uint64_t> ids, std::span<float> output) const;

  /// May run concurrently with itself only. Returns false if an id has a row already.
  [[nodiscard]] bool try_insert_rows(const Batch& batch);
  /// For the table of a delta.
  void add_deleted_ids(std::span<const uint64_t> ids);

  // These apply one partition of `delta`, which is a later version of this table. Different partitions are independent.
  /// Changes no row. `keeps_deletions` is for a table that is a delta itself.
  void reserve_partition(size_t index, const RowMap& delta, bool keeps_deletions);
  /// Uses the reserved memory. Only a rehash after many erasures allocates, and ends the process if that fails.
  void merge_partition(size_t index, const RowMap& delta, bool keeps_deletions) noexcept;
  void set_spec(TableSpec spec) noexcept { spec_ = std::move(spec); }

 private:
  struct Partition {
    std::mutex mutex;
    boost::unordered_flat_map<uint64_t, size_t> offsets;  // In `slots`, by id.
    std::vector<std::byte> slots;
    std::vector<size_t> free_offsets;
    boost::unordered_flat_set<uint64_t> deleted_ids;  // Of a delta. An id that also has a row was created again.
  };

  [[nodiscard]] size_t get_partition_index(uint64_t id) const {
    return position_function_(id) / (UINT64_MAX / kPartitionCount + 1);
  }

  TableId id_;
  TableSpec spec_;
  ValueType type_;
  RowInitializer initializer_;
  PositionFunction position_function_;
  size_t element_bytes_;  // Of a row.
  size_t slot_bytes_;     // The elements, and for int8 the scale.
  std::array<Partition, kPartitionCount> partitions_;
};

}  // namespace chainps
