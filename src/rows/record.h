#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>

// A stored record is an 8-byte id, a 4-byte RowTime and a payload of 4-byte words, without padding.
namespace chainps {

/// A range's clock: it counts the time entries of the log, which are at least a second apart.
using RowTime = uint32_t;
/// Leaves room for the ages of restored rows before it.
inline constexpr RowTime kInitialRowTime = RowTime{1} << 30;

inline constexpr size_t kRecordHeaderBytes = sizeof(uint64_t) + sizeof(RowTime);

inline uint64_t read_record_id(const std::byte* record) {
  uint64_t id = 0;
  std::memcpy(&id, record, sizeof(id));
  return id;
}

inline RowTime read_write_time(const std::byte* record) {
  RowTime time = 0;
  std::memcpy(&time, record + sizeof(uint64_t), sizeof(time));
  return time;
}

inline void set_write_time(std::byte* record, RowTime time) {
  std::memcpy(record + sizeof(uint64_t), &time, sizeof(time));
}

inline float* get_record_row(std::byte* record) { return reinterpret_cast<float*>(record + kRecordHeaderBytes); }
inline std::byte* get_row_record(float* row) { return reinterpret_cast<std::byte*>(row) - kRecordHeaderBytes; }

/// Orders records by their last write, and those of one second pseudo-randomly. A record whose rank is below its
/// table's cutoff has expired.
using WriteRank = uint64_t;

constexpr WriteRank get_first_rank(RowTime time) { return WriteRank{time} << 32; }
constexpr WriteRank get_write_rank(RowTime write_time, uint64_t position) {
  return get_first_rank(write_time) | static_cast<uint32_t>(position);
}
inline WriteRank get_write_rank(const std::byte* record, uint64_t position) {
  return get_write_rank(read_write_time(record), position);
}

}  // namespace chainps
