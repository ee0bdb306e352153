#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "base/units.h"

namespace chainps {

/// The bytes [offset, offset + size) of an address range that starts on a huge page.
struct Extent {
  size_t offset = 0;
  size_t size = 0;

  [[nodiscard]] size_t get_end() const { return offset + size; }

  bool operator==(const Extent&) const = default;
};

/// A best-fit free list that coalesces adjacent extents. It never accesses the memory that it describes.
class ExtentSet {
 public:
  /// `extent` must not overlap the set.
  void add_extent(Extent extent);
  /// Removes `size` bytes from the smallest extent that has them.
  std::optional<Extent> take_bytes(size_t size);
  /// Removes the largest extent that has from `min_size` to `max_size` bytes.
  std::optional<Extent> take_largest_extent(size_t min_size, size_t max_size);
  /// Removes one aligned huge page. get_whole_page_count() must not be 0.
  Extent take_whole_page();
  /// Removes the first gap that starts at or after `offset`. A gap is a maximal extent of the set within one huge page
  /// that is partly in use.
  std::optional<Extent> take_next_gap(size_t offset);

  /// The number of aligned huge pages that lie entirely in the set.
  [[nodiscard]] size_t get_whole_page_count() const { return whole_page_count_; }
  /// The bytes of the set in base pages that lie partly outside it. The system cannot take those back.
  [[nodiscard]] size_t get_partial_page_bytes() const { return partial_page_bytes_; }

 private:
  void insert_entry(Extent extent);
  void erase_entry(Extent extent);
  /// Removes `part` from the entry `whole`, and returns it.
  Extent take_part(Extent whole, Extent part);

  std::map<size_t, size_t> sizes_by_offset_;
  std::set<std::pair<size_t, size_t>> sizes_and_offsets_;
  size_t whole_page_count_ = 0;
  size_t partial_page_bytes_ = 0;
};

}  // namespace chainps
