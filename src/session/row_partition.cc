#include "session/row_partition.h"

#include <bit>
#include <numeric>

#include "base/error.h"
#include "base/thread_pool.h"

namespace chainps {
namespace {

constexpr uint32_t kEmptySlot = UINT32_MAX;
/// The work of a server on narrow rows depends on their number.
constexpr size_t kMaxRequestRowCount = 4096;
/// Fewer ids take less time than the wake-up of a thread.
constexpr size_t kMinIdsPerTask = 8192;
constexpr size_t kMaxPartitionTaskCount = 32;

template <class Element>
std::span<Element> allocate_array(Buffer& storage, size_t count) {
  storage = Buffer::allocate(count * sizeof(Element));
  return {reinterpret_cast<Element*>(storage.data()), count};
}

/// Consecutive ids of one part.
struct IdRun {
  std::span<const uint64_t> ids;
  uint32_t part_index;
  uint32_t first_id_index;  // In the part.
  size_t first_index;       // Counted across all parts.
};

/// Calls `visitor` with the runs of the ids from `first` to `end`, counted across all parts.
template <class Visitor>
void for_each_id_run(std::span<const RowPartition::Part> parts, size_t first, size_t end, const Visitor& visitor) {
  size_t offset = 0;
  for (uint32_t part_index = 0; offset < end; offset += parts[part_index++].ids.size()) {
    const std::span<const uint64_t> ids = parts[part_index].ids;
    const size_t start = std::max(first, offset);
    const size_t stop = std::min(end, offset + ids.size());
    if (start >= stop) continue;
    visitor(IdRun{ids.subspan(start - offset, stop - start), part_index, static_cast<uint32_t>(start - offset), start});
  }
}

/// A stable counting sort of all ids by range. Returns the start of each range in `rows`, and then the end.
std::vector<uint32_t> sort_by_range(const RangeIndex& ranges, std::span<const RowPartition::Part> parts,
                                    std::span<CallRow> rows, ThreadPool* pool, size_t task_count) {
  const size_t range_count = ranges.get_range_count();
  const size_t stride = round_up(range_count, 32) + 32;  // The cursors of two tasks share no cache line.
  std::vector<uint32_t> cursors(task_count * stride);
  Buffer storage;
  const std::span range_indexes = allocate_array<uint32_t>(storage, rows.size());
  const auto run_pass = [&](const auto& visitor) {
    run_parallel(pool, task_count, [&](size_t task) {
      for_each_id_run(parts, rows.size() * task / task_count, rows.size() * (task + 1) / task_count,
                      [&](const IdRun run) { visitor(run, &range_indexes[run.first_index], &cursors[task * stride]); });
    });
  };

  run_pass([&](const IdRun run, uint32_t* __restrict indexes, uint32_t* __restrict counts) {
    const PositionFunction get_position(parts[run.part_index].section.table);
    for (const uint64_t id : run.ids) ++counts[*indexes++ = ranges.find_range_index(get_position(id))];
  });
  std::vector<uint32_t> starts(range_count + 1);
  uint32_t start = 0;
  for (size_t range_index = 0; range_index < range_count; ++range_index) {
    for (size_t task = 0; task < task_count; ++task)
      start += std::exchange(cursors[task * stride + range_index], start);
    starts[range_index + 1] = start;
  }
  run_pass([output = rows.data()](const IdRun run, const uint32_t* __restrict indexes, uint32_t* __restrict next) {
    constexpr size_t kPrefetchDistance = 8;  // The processor's own prefetcher cannot follow so many sequences.
    for (uint32_t id_index = run.first_id_index; const uint64_t id : run.ids) {
      CallRow* const row = output + next[*indexes++]++;
      __builtin_prefetch(row + kPrefetchDistance, /*rw=*/1);
      *row = {id, run.part_index, id_index++};
    }
  });
  return starts;
}

/// Finds the duplicates of one range at a time, so that its hash table stays in the cache.
class DuplicateFinder {
 public:
  /// Moves the first occurrence of each id to the front of `rows`, and lists the others in `duplicates`.
  /// `part_ends` has room for one element per row.
  RowSlice separate_duplicates(const Arc& arc, std::span<CallRow> rows, std::span<DuplicateId> duplicates,
                               uint32_t* part_ends) {
    slots_.assign(std::bit_ceil(4 * rows.size()), kEmptySlot);
    unsorted_.clear();
    const size_t slot_mask = slots_.size() - 1;
    uint32_t row_count = 0;
    uint32_t* part_end = part_ends;
    for (uint32_t part_index = rows.front().part_index; const CallRow row : rows) {
      part_end += std::exchange(part_index, row.part_index) != row.part_index ? 1 : 0;
      size_t slot = (mix_bits(row.id) + row.part_index * size_t{0x9e3779b1}) & slot_mask;
      while (slots_[slot] != kEmptySlot &&
             (rows[slots_[slot]].id != row.id || rows[slots_[slot]].part_index != row.part_index))
        slot = (slot + 1) & slot_mask;
      if (slots_[slot] == kEmptySlot) {
        rows[slots_[slot] = row_count++] = row;
      } else {
        unsorted_.push_back({slots_[slot], row.id_index});
      }
      *part_end = row_count;
    }
    if (!unsorted_.empty()) sort_duplicates(row_count, duplicates);
    return {arc, rows.first(row_count), duplicates.first(unsorted_.size()), 0, part_ends};
  }

 private:
  /// A stable counting sort by row.
  void sort_duplicates(size_t row_count, std::span<DuplicateId> output) {
    slots_.assign(row_count, 0);
    for (const DuplicateId& duplicate : unsorted_) ++slots_[duplicate.row_index];
    std::exclusive_scan(slots_.begin(), slots_.end(), slots_.begin(), 0U);
    for (const DuplicateId& duplicate : unsorted_) output[slots_[duplicate.row_index]++] = duplicate;
  }

  std::vector<uint32_t> slots_;  // An open-addressing table of indexes into the rows.
  std::vector<DuplicateId> unsorted_;
};

}  // namespace

RowPartition::RowPartition(const RangeIndex& ranges, std::span<const Part> parts, ThreadPool* pool)
    : parts_(parts.begin(), parts.end()) {
  size_t id_count = 0;
  for (Part& part : parts_) id_count += std::exchange(part.ids, {}).size();
  if (id_count > kEmptySlot) {
    throw_error(StatusCode::kInvalidArgument, "the call has {} ids, and the limit is {}", id_count, kEmptySlot);
  }
  const std::span rows = allocate_array<CallRow>(rows_, id_count);
  const std::span duplicates = allocate_array<DuplicateId>(duplicates_, id_count);
  const std::span part_ends = allocate_array<uint32_t>(part_ends_, id_count);
  const size_t task_count =
      pool != nullptr ? std::clamp<size_t>(id_count / kMinIdsPerTask, 1, kMaxPartitionTaskCount) : 1;
  const std::vector<uint32_t> starts = sort_by_range(ranges, parts, rows, pool, task_count);

  ranges_.reserve(std::min(ranges.get_range_count(), id_count));
  for (size_t index = 0; index < ranges.get_range_count(); ++index) {
    const size_t count = starts[index + 1] - starts[index];
    if (count > 0) ranges_.push_back({ranges.get_arc(index), rows.subspan(starts[index], count)});
  }
  run_parallel(pool, task_count, [&](size_t task) {
    DuplicateFinder finder;
    for (size_t index = task; index < ranges_.size(); index += task_count) {
      RowSlice& range = ranges_[index];
      const size_t start = range.rows.data() - rows.data();
      range = finder.separate_duplicates(range.arc, rows.subspan(start, range.rows.size()), duplicates.subspan(start),
                                         &part_ends[start]);
    }
  });
  for (const RowSlice& range : ranges_) row_count_ += range.rows.size();
}

RowSlice RowPartition::take_request(RowSlice& slice, size_t request_bytes) const {
  size_t row_count = 0;
  size_t used_bytes = sizeof(RequestHeader);
  for (RowSlice rest = slice; !rest.rows.empty();) {
    const size_t row_bytes = parts_[rest.get_part_index()].row_bytes;
    const size_t part_row_count = rest.take_part().rows.size();
    used_bytes += sizeof(SectionHeader) + kFrameAlignment;
    if (used_bytes + part_row_count * row_bytes > request_bytes) {
      if (used_bytes < request_bytes) row_count += (request_bytes - used_bytes) / row_bytes;
      break;
    }
    used_bytes += part_row_count * row_bytes;
    row_count += part_row_count;
  }
  return slice.take_rows(std::clamp<size_t>(row_count, 1, kMaxRequestRowCount));
}

Buffer RowPartition::build_request(RequestHeader header, const RowSlice& slice) const {
  const auto for_each_part = [&](const auto& visitor) {
    for (RowSlice rest = slice; !rest.rows.empty();) {
      SectionHeader section = parts_[rest.get_part_index()].section;
      const std::span<const CallRow> rows = rest.take_part().rows;
      section.row_count = rows.size();
      visitor(section, rows.data());
    }
  };

  size_t body_bytes = 0;
  for_each_part([&](const SectionHeader& section, const CallRow*) { body_bytes += section.get_section_bytes(); });
  header.arc = slice.arc;
  Buffer request = allocate_frame(header, body_bytes);
  std::byte* position = get_body<RequestHeader>(request).data();
  for_each_part([&](const SectionHeader& section, const CallRow* row) {
    for (uint64_t& id : append_section(position, section).ids) id = row++->id;
  });
  return request;
}

}  // namespace chainps
