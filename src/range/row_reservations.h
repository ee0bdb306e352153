#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "range/table_set.h"

namespace chainps {

/// Memory is ample for an amount that is at most this fraction of what is free.
inline constexpr size_t kAmpleMemoryDivisor = 16;

/// Reserves memory for the rows that one replica's retained and staged fragments will create. Applying a fragment
/// cannot fail, so admission must count those rows before they exist. This is not replicated state.
///
/// While memory is ample a fragment reserves its estimate, at no cost per row. Otherwise it reserves the rows that are
/// missing, and each of them only once, however many workers push it. The number of ids that are
/// tracked for that is limited, and the rows beyond it count once per fragment.
class RowReservations {
  struct MissingRows {
    std::vector<uint64_t> ids;
    size_t untracked_count = 0;  // Further rows, whose ids are not kept.
  };
  using IdsByTable = std::map<TableId, MissingRows>;

 public:
  /// The share of one fragment, until it is destroyed.
  class Reservation {
   public:
    Reservation() = default;
    Reservation(Reservation&& other) noexcept { *this = std::move(other); }
    Reservation& operator=(Reservation&& other) noexcept;
    ~Reservation() { release_rows(/*are_created=*/false); }

    /// With `are_created`, also releases the other fragments' reservations of the same rows.
    void release_rows(bool are_created);

   private:
    friend class RowReservations;

    RowReservations* parent_ = nullptr;
    size_t estimated_bytes_ = 0;
    std::unique_ptr<IdsByTable> missing_ids_;
  };

  RowReservations(MemorySource& memory, const TableSet& tables) : memory_(memory), tables_(tables) {}
  ~RowReservations();
  RowReservations(const RowReservations&) = delete;
  RowReservations& operator=(const RowReservations&) = delete;

  /// Reserves nothing unless `entry` is a fragment, and with `part` only its rows in that arc. The result must not
  /// outlive this object.
  [[nodiscard]] Reservation reserve_rows(const Buffer& entry, const std::optional<Arc>& part = {});
  /// A bound on the memory of the rows of `fragment` that needs no lookup of a row. It does not hold for a fragment
  /// that assigns optimizer state, which can create a row of any size with 12 bytes.
  [[nodiscard]] size_t estimate_growth_bytes(const Buffer& fragment) const;
  /// Whether reserve_rows(fragment) would reserve `estimated_bytes`, which is estimate_growth_bytes(fragment).
  [[nodiscard]] bool is_memory_ample(const Buffer& fragment, size_t estimated_bytes) const;
  /// Returns the memory for the rows of `fragment` that neither exist nor are reserved.
  [[nodiscard]] size_t compute_growth_bytes(const Buffer& fragment) const;

 private:
  struct ReservedRows {
    boost::unordered_flat_map<uint64_t, uint32_t> fragment_counts;  // By id.
    size_t untracked_count = 0;
    size_t byte_count = 0;

    [[nodiscard]] size_t get_row_count() const { return fragment_counts.size() + untracked_count; }
  };

  /// Returns null if a table of `fragment` is unknown. Its creation may be in a retained entry.
  [[nodiscard]] std::unique_ptr<IdsByTable> find_missing_ids(const Buffer& fragment) const;
  [[nodiscard]] size_t compute_table_growth(TableId table, size_t new_row_count) const;
  void reserve_ids(TableId table, MissingRows& rows, size_t max_tracked_count);
  void release_ids(const IdsByTable& ids_by_table, bool are_created);
  void update_reserved_bytes(TableId table);

  MemorySource& memory_;
  const TableSet& tables_;
  std::map<TableId, ReservedRows> reserved_rows_;
  size_t tracked_id_count_ = 0;
};

using RowReservation = RowReservations::Reservation;

}  // namespace chainps
