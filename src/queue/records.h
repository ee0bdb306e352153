#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <type_traits>
#include <vector>

#include "base/ids.h"
#include "queue/batch_pushes.h"

// The stored format of a shard queue. Shards have consecutive indexes, and a queue has five tables:
//
//   leases     A Lease for each unfinished shard, and for the catalog. The Settings.
//   positions  A Position for each unfinished shard that was begun, and for the catalog. The Extent and two Hints.
//              A shard's FailureRecords and LoadRecord, which release 0.4.0 ignores.
//   texts      The name of each shard, and the last error of each unfinished one. Release 0.4.0 deleted the name
//              of a finished shard.
//   names      A NameEntry for each shard, by the hash of its name.
//   outcomes   Two bits for each shard.
//
// A record is its bytes, packed into a row. An absent row reads as a record of zeros. Records have fixed sizes.
namespace chainps {

inline constexpr uint64_t kQueueFormatVersion = 4;

/// The lease with this index is the lock for adding shards. Its Position has the Extent that the holder has written.
inline constexpr uint64_t kCatalogIndex = UINT64_MAX;
inline constexpr uint64_t kSettingsId = UINT64_MAX - 1;
inline constexpr uint64_t kExtentId = UINT64_MAX - 1;
inline constexpr uint64_t kClaimHintId = UINT64_MAX - 2;
inline constexpr uint64_t kSweepHintId = UINT64_MAX - 3;

struct Settings {
  uint64_t format_version = 0;
  int64_t lease_timeout_ms = 0;
  uint64_t max_attempt_count = 0;
};

enum class LeaseState : uint8_t {
  kAbsent = 0,  // The shard is finished, or the catalog was never locked.
  kFree = 1,
  kHeld = 2,
  kRevoked = 3,  // The holder's guard is violated, but its pending pushes may be undecided.
  kFailed = 4,
};

/// Changes only by compare-and-swap, until its holder deletes it.
struct Lease {
  uint64_t token = 0;      // Random for each change, so that a late swap cannot succeed.
  uint64_t holder = 0;     // The hash of the current or last one. 0 for a shard that was never leased.
  ClusterId cluster_id{};  // In which `holder` has its session.
  int64_t unix_time_ms = 0;
  uint32_t name_size = 0;
  LeaseState state = LeaseState::kAbsent;
  uint8_t is_endless = 0;
  uint16_t reserved = 0;

  bool operator==(const Lease&) const = default;
};

/// Written only under the guard of the shard's lease. All pushes up to `offset` of `batch_index` are applied.
struct Position {
  uint64_t batch_index = 0;
  uint64_t offset = 0;
  int64_t unix_time_ms = 0;  // Renews the lease.
  uint32_t failure_count = 0;
  uint32_t error_size = 0;

  [[nodiscard]] std::pair<uint64_t, uint64_t> get_progress() const { return {batch_index, offset}; }
};

/// Written with a Position, and valid while that has this `batch_index`.
struct FailureRecord {
  uint64_t batch_index = 0;
  FailedPushes pushes;
};

/// Written with the Position of a load of a PyTorch state, which a repeated batch tells from a new one by this.
struct LoadRecord {
  uint64_t end_index = 0;  // The batches from this one on have loaded no state.
};

inline uint64_t get_load_id(uint64_t shard_index) {
  return (uint64_t{1} << 62U) + shard_index * (1 + kMaxFailedPushesCount);
}
inline uint64_t get_failure_id(uint64_t shard_index, size_t index) { return get_load_id(shard_index) + 1 + index; }

/// The shards that workers may take.
struct Extent {
  uint64_t shard_count = 0;
  uint64_t is_sealed = 0;
};

/// Anyone may overwrite a hint, and a wrong one costs only time. The claim hint is an index below which no shard is
/// new. The sweep hint is the time of the last search that left no expired or released shard.
struct Hint {
  uint64_t value = 0;
};

/// Five bytes of the shard's index plus 1, and two of another hash of its name.
using NameEntry = std::array<uint8_t, 7>;
using TextChunk = std::array<char, 56>;

enum class ShardOutcome : uint8_t { kUnfinished = 0, kCompleted = 1, kSkipped = 2 };

/// A value of a row holds 14 bits, as a number that is exact in bfloat16, so clients that round can read it.
inline constexpr size_t kBitsPerValue = 14;

/// Fills `row` with `bytes` and then with zeros. `row` must be large enough.
void pack_bytes(std::span<const std::byte> bytes, std::span<float> row);
/// Accepts any values.
void unpack_bytes(std::span<const float> row, std::span<std::byte> bytes);

template <class Record>
void append_record(const Record& record, size_t dim, std::vector<float>& rows) {
  static_assert(std::has_unique_object_representations_v<Record>);
  rows.resize(rows.size() + dim);
  pack_bytes(std::as_bytes(std::span(&record, 1)), std::span(rows).last(dim));
}

template <class Record>
Record unpack_record(std::span<const float> row) {
  std::array<std::byte, sizeof(Record)> bytes{};
  unpack_bytes(row, bytes);
  return std::bit_cast<Record>(bytes);
}

}  // namespace chainps
