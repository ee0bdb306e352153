#include "range/row_reservations.h"

#include <algorithm>

#include "base/check.h"
#include "base/test_hooks.h"
#include "wire/sections.h"

namespace chainps {
namespace {
/// Over the whole ring. Rehashing or releasing many more ids at once would block an event loop until it is evicted.
constexpr double kMaxTrackedIdCount = 1 << 20;

bool assigns_optimizer_state(const Buffer& fragment) {
  bool is_found = false;
  for_each_section(fragment, [&](const Section& section) { is_found |= is_optimizer_state(section.header.kind); });
  return is_found;
}

}  // namespace

RowReservation& RowReservation::operator=(Reservation&& other) noexcept {
  std::swap(parent_, other.parent_);
  std::swap(estimated_bytes_, other.estimated_bytes_);
  std::swap(missing_ids_, other.missing_ids_);
  return *this;
}

void RowReservation::release_rows(bool are_created) {
  RowReservations* parent = std::exchange(parent_, nullptr);
  if (parent == nullptr) return;
  if (missing_ids_) {
    parent->release_ids(*missing_ids_, are_created);
  } else {
    parent->memory_.resize_reservation(estimated_bytes_, 0);
  }
}

RowReservations::~RowReservations() { CHAINPS_CHECK(reserved_rows_.empty()); }

size_t RowReservations::estimate_growth_bytes(const Buffer& fragment) const {
  // A new row of Adam or FTRL for each id, from bfloat16 gradients.
  const size_t worst_case_bytes = 6 * fragment.size();
  if (!is_large_fragment(fragment)) return worst_case_bytes;
  // The worst cases of a few large pushes would exceed the ample memory, and every member would look up their rows.
  size_t byte_count = 0;
  for_each_section(fragment, [&](const Section& section) {
    const RowTable* rows = tables_.find_table(section.header.table);
    byte_count += rows != nullptr ? rows->compute_growth_bytes(section.ids.size()) : worst_case_bytes;
  });
  return std::min(byte_count, worst_case_bytes);
}

// Estimates are far too high for pushes to existing rows. Limiting their sum limits the room that they can hide.
bool RowReservations::is_memory_ample(const Buffer& fragment, size_t estimated_bytes) const {
  const MemoryUsage allocation{memory_.get_allocated_bytes(), memory_.get_growth_usage().limit_bytes};
  return memory_.get_reserved_bytes() + estimated_bytes <= allocation.get_free_bytes() / kAmpleMemoryDivisor &&
         !assigns_optimizer_state(fragment);
}

RowReservation RowReservations::reserve_rows(const Buffer& entry, const std::optional<Arc>& part) {
  Reservation reservation;
  if (get_header<RequestHeader>(entry).operation != Operation::kStage || is_bug_seeded("no_row_reservation")) {
    return reservation;
  }
  reservation.parent_ = this;
  const size_t estimated_bytes = estimate_growth_bytes(entry);
  if (!is_memory_ample(entry, estimated_bytes)) reservation.missing_ids_ = find_missing_ids(entry);
  const Arc& entry_arc = get_header<RequestHeader>(entry).arc;
  const Arc arc = part.value_or(entry_arc);
  if (!reservation.missing_ids_) {
    const double fraction = std::min(arc.get_share() / entry_arc.get_share(), 1.0);
    reservation.estimated_bytes_ = static_cast<size_t>(fraction * static_cast<double>(estimated_bytes));
    memory_.resize_reservation(0, reservation.estimated_bytes_);
    return reservation;
  }
  const auto max_tracked_count = static_cast<size_t>(kMaxTrackedIdCount * arc.get_share());
  for (auto& [table, rows] : *reservation.missing_ids_) {
    if (part)
      std::erase_if(rows.ids,
                    [&arc, table = table](uint64_t id) { return !arc.contains(get_ring_position(table, id)); });
    reserve_ids(table, rows, max_tracked_count);
  }
  return reservation;
}

void RowReservations::reserve_ids(TableId table, MissingRows& rows, size_t max_tracked_count) {
  ReservedRows& reserved = reserved_rows_[table];
  for (const uint64_t id : std::exchange(rows.ids, {})) {
    if (tracked_id_count_ >= max_tracked_count && !reserved.fragment_counts.contains(id)) {
      ++rows.untracked_count;
      continue;
    }
    if (++reserved.fragment_counts[id] == 1) ++tracked_id_count_;
    rows.ids.push_back(id);
  }
  reserved.untracked_count += rows.untracked_count;
  update_reserved_bytes(table);
}

size_t RowReservations::compute_growth_bytes(const Buffer& fragment) const {
  const std::unique_ptr<IdsByTable> missing_ids = find_missing_ids(fragment);
  if (!missing_ids) return estimate_growth_bytes(fragment);
  const ReservedRows no_rows;
  size_t growth_bytes = 0;
  for (const auto& [table, rows] : *missing_ids) {
    const auto found = reserved_rows_.find(table);
    const ReservedRows& reserved = found == reserved_rows_.end() ? no_rows : found->second;
    const size_t added_count =
        std::ranges::count_if(rows.ids, [&](uint64_t id) { return !reserved.fragment_counts.contains(id); });
    const size_t reserved_count = reserved.get_row_count();
    const size_t reserved_bytes = compute_table_growth(table, reserved_count);
    growth_bytes +=
        std::max(compute_table_growth(table, reserved_count + added_count), reserved_bytes) - reserved_bytes;
  }
  return growth_bytes;
}

std::unique_ptr<RowReservations::IdsByTable> RowReservations::find_missing_ids(const Buffer& fragment) const {
  auto ids_by_table = std::make_unique<IdsByTable>();
  bool has_unknown_table = false;
  for_each_section(fragment, [&](const Section& section) {
    const TableId table = section.header.table;
    if (section.header.kind == SectionKind::kDelete) return;
    if (const RowTable* rows = tables_.find_table(table)) {
      if (section.header.skips_new_rows != 0 || tables_.skips_new_rows(section.header, *rows)) return;
      const std::vector<uint64_t> ids = rows->list_missing_ids(section.ids);
      if (!ids.empty()) std::ranges::copy(ids, std::back_inserter((*ids_by_table)[table].ids));
    } else if (table != kPlaceholderTable && !tables_.get_dropped_tables().contains(table)) {
      has_unknown_table = true;
    }
  });
  return has_unknown_table ? nullptr : std::move(ids_by_table);
}

size_t RowReservations::compute_table_growth(TableId table, size_t new_row_count) const {
  const RowTable* rows = tables_.find_table(table);
  return rows == nullptr ? 0 : rows->compute_growth_bytes(new_row_count);
}

void RowReservations::release_ids(const IdsByTable& ids_by_table, bool are_created) {
  for (const auto& [table, rows] : ids_by_table) {
    ReservedRows& reserved = reserved_rows_[table];
    reserved.untracked_count -= rows.untracked_count;
    for (const uint64_t id : rows.ids) {
      const auto found = reserved.fragment_counts.find(id);
      if (found == reserved.fragment_counts.end() || (!are_created && --found->second > 0)) continue;
      reserved.fragment_counts.erase(found);
      --tracked_id_count_;
    }
    update_reserved_bytes(table);
  }
}

void RowReservations::update_reserved_bytes(TableId table) {
  ReservedRows& reserved = reserved_rows_.at(table);
  const size_t byte_count = compute_table_growth(table, reserved.get_row_count());
  memory_.resize_reservation(std::exchange(reserved.byte_count, byte_count), byte_count);
  if (reserved.get_row_count() == 0) reserved_rows_.erase(table);
}

}  // namespace chainps
