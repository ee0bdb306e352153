#pragma once

#include <compare>
#include <cstdint>
#include <type_traits>

#include "base/counters.h"

namespace chainps {

/// Random. A restored cluster has a new one.
enum class ClusterId : uint64_t {};
/// Random and nonzero. Names one process incarnation: a restarted server has a new id.
enum class ServerId : uint64_t {};
/// Random and nonzero. Names a data directory, and survives restarts.
enum class DiskId : uint64_t {};
enum class RangeId : uint32_t {};
/// Assigned by the managers and never reused.
enum class TableId : uint32_t {};
/// Names a session: the hash of a worker's name, or an anonymous worker's owner number with kAnonymousWorkerBit.
enum class WorkerId : uint64_t {};
/// The destination of replies. A worker uses its owner number; other requesters a random id with kToolClientBit.
enum class ClientId : uint64_t {};

/// Orders the processes that opened a worker id. The one with the highest number is the session's owner. Unique in the
/// cluster and at least 1.
using OwnerNumber = uint64_t;
/// Of a recovery on behalf of a worker, as by a manager. It leaves the owner unchanged.
inline constexpr OwnerNumber kNoOwner = 0;

inline constexpr uint64_t kAnonymousWorkerBit = uint64_t{1} << 63;
inline constexpr uint64_t kToolClientBit = uint64_t{1} << 63;

template <class Enum>
constexpr std::underlying_type_t<Enum> to_underlying(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

constexpr bool is_anonymous(WorkerId worker) { return (to_underlying(worker) & kAnonymousWorkerBit) != 0; }
constexpr OwnerNumber get_anonymous_owner(WorkerId worker) { return to_underlying(worker) & ~kAnonymousWorkerBit; }

/// Orders the recoveries of one session.
struct Ballot {
  uint64_t round = 0;
  ClientId recoverer{};

  auto operator<=>(const Ballot&) const = default;
};

/// A worker's last committed push.
struct Commit {
  uint64_t sequence = 0;
  uint64_t step = 0;

  bool operator==(const Commit&) const = default;
};

}  // namespace chainps
