#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "session/range_index.h"
#include "wire/sections.h"

namespace chainps {

class ThreadPool;

/// The size of a client's requests and of their replies. Each then fits one standard block, and stays in a core's
/// cache from one pass over it to the next. See journal/large-calls.md.
inline constexpr size_t kRowRequestBytes = Buffer::kBlockBytes;

/// A smaller call stays on one thread, because handing it over would cost more CPU time than it saves latency.
inline constexpr size_t kMinLargeCallBytes = 4 * kMiB;

/// A distinct id of a call. A part is the call's share of one table.
struct CallRow {
  uint64_t id;
  uint32_t part_index;
  uint32_t id_index;  // Of the first occurrence in the part's ids.
};

/// A later occurrence of an id.
struct DuplicateId {
  uint32_t row_index;  // Among the rows of its range.
  uint32_t id_index;
};

/// Consecutive rows of one range, ordered by part. A view of a RowPartition.
struct RowSlice {
  Arc arc;
  std::span<const CallRow> rows;
  std::span<const DuplicateId> duplicates;  // Of `rows`, ordered by row_index and then by id_index.
  uint32_t first_row_index = 0;             // Among the rows of the range.
  /// The row indexes in the range at which the part of rows.front() and each later one end. A call with many tables
  /// and ranges has short sections, and binary searches for their ends took a third of its time.
  const uint32_t* part_ends = nullptr;

  /// Removes the first `row_count` rows, and returns them.
  RowSlice take_rows(size_t row_count) {
    const auto end_row_index = static_cast<uint32_t>(first_row_index + row_count);
    const size_t duplicate_count =
        row_count == rows.size() ? duplicates.size() : count_duplicates_before(end_row_index);
    const RowSlice prefix{arc, std::exchange(rows, rows.subspan(row_count)).first(row_count),
                          std::exchange(duplicates, duplicates.subspan(duplicate_count)).first(duplicate_count),
                          std::exchange(first_row_index, end_row_index), part_ends};
    while (!rows.empty() && *part_ends <= end_row_index) ++part_ends;
    return prefix;
  }
  /// The same for the rows of the first part.
  RowSlice take_part() { return take_rows(std::min<size_t>(*part_ends - first_row_index, rows.size())); }
  [[nodiscard]] uint32_t get_part_index() const { return rows.front().part_index; }
  /// Returns the index in `rows`.
  [[nodiscard]] size_t find_row(const DuplicateId& duplicate) const { return duplicate.row_index - first_row_index; }
  [[nodiscard]] size_t count_duplicates_before(uint32_t row_index) const {
    if (duplicates.empty()) return 0;
    size_t index = 0;
    for (size_t count = duplicates.size(); count > 1; count -= count / 2) {  // Branches would be mispredicted.
      index += duplicates[index + count / 2].row_index < row_index ? count / 2 : 0;
    }
    return index + (duplicates[index].row_index < row_index ? 1 : 0);
  }
};

/// The distinct rows of one call, grouped by range. Its slices stay valid when it is moved.
class RowPartition {
 public:
  struct Part {
    SectionHeader section;  // Without row_count.
    std::span<const uint64_t> ids;
    size_t row_bytes = 0;  // What one row counts against the size of a request.
  };

  /// Keeps no reference to its arguments. Throws kInvalidArgument for 2^32 ids or more.
  RowPartition(const RangeIndex& ranges, std::span<const Part> parts, ThreadPool* pool = nullptr);

  /// One slice for each range that has rows, in ring order.
  [[nodiscard]] std::span<const RowSlice> get_ranges() const { return ranges_; }
  [[nodiscard]] size_t get_row_count() const { return row_count_; }
  [[nodiscard]] Part& get_part(size_t part_index) { return parts_[part_index]; }
  [[nodiscard]] const Part& get_part(size_t part_index) const { return parts_[part_index]; }
  [[nodiscard]] size_t get_allocated_bytes() const { return rows_.size() + duplicates_.size() + part_ends_.size(); }

  /// Removes the longest prefix of `slice` that fits `request_bytes` with its headers, but at least one row.
  [[nodiscard]] RowSlice take_request(RowSlice& slice, size_t request_bytes) const;
  /// Returns a request with one section for each part in `slice`. The caller fills in the values.
  [[nodiscard]] Buffer build_request(RequestHeader header, const RowSlice& slice) const;

 private:
  std::vector<Part> parts_;  // Without ids.
  Buffer rows_;              // Each range has one CallRow per occurrence, of which its distinct rows are a prefix.
  Buffer duplicates_;        // One DuplicateId per element of rows_, of which each range likewise uses a prefix.
  Buffer part_ends_;         // Likewise for RowSlice::part_ends.
  std::vector<RowSlice> ranges_;
  size_t row_count_ = 0;
};

/// Whether a call with these PullParts or PushParts takes long enough to gain from several threads.
template <class Part>
bool is_large_call(const std::vector<Part>& parts) {
  constexpr size_t kBytesPerId = 64;  // Sorting and sending an id costs as much as copying these.
  size_t byte_count = 0;
  for (const Part& part : parts) byte_count += part.ids.size() * (kBytesPerId + part.table->spec.dim * sizeof(float));
  return byte_count >= kMinLargeCallBytes;
}

}  // namespace chainps
