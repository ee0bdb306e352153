#pragma once

#include <concepts>
#include <cstdint>

// The protocol's counters. Each has its own type, so that one cannot be passed for another, and is encoded as 64 bits.
namespace chainps {

/// Numbers the configurations of one range.
enum class Epoch : uint64_t {};
/// Numbers the entries of one range's log.
enum class LogIndex : uint64_t {};
/// Numbers the maps of one cluster.
enum class MapVersion : uint64_t {};

// The value 0 precedes all others, and is each type's default.
inline constexpr Epoch kNoEpoch{0};
inline constexpr LogIndex kNoLogIndex{0};
inline constexpr MapVersion kNoMapVersion{0};

inline constexpr Epoch kFirstEpoch{1};
inline constexpr Epoch kMaxEpoch{UINT64_MAX};
inline constexpr LogIndex kMaxLogIndex{UINT64_MAX};

template <class T>
concept ProtocolCounter = std::same_as<T, Epoch> || std::same_as<T, LogIndex> || std::same_as<T, MapVersion>;

// As with pointers, a counter moves by a count, and the difference of two is a count.

template <ProtocolCounter T>
constexpr T operator+(T counter, uint64_t count) {
  return T{static_cast<uint64_t>(counter) + count};
}

template <ProtocolCounter T>
constexpr T operator-(T counter, uint64_t count) {
  return T{static_cast<uint64_t>(counter) - count};
}

template <ProtocolCounter T>
constexpr uint64_t operator-(T later, T earlier) {
  return static_cast<uint64_t>(later) - static_cast<uint64_t>(earlier);
}

template <ProtocolCounter T>
constexpr T& operator++(T& counter) {
  return counter = counter + 1;
}

/// Makes fmt print a counter as a number.
template <ProtocolCounter T>
constexpr uint64_t format_as(T counter) {
  return static_cast<uint64_t>(counter);
}

}  // namespace chainps
