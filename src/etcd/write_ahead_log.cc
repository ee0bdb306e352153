#include "etcd/write_ahead_log.h"

#include <boost/crc.hpp>

#include <algorithm>
#include <array>
#include <cstring>
#include <set>
#include <string>
#include <string_view>

#include "base/units.h"
#include "os/file.h"

// A file of etcd's log is a sequence of frames: a 64-bit word whose low 56 bits are a length, a protobuf record of that
// length, and padding to 8 bytes. The record's fields are 1: type, 2: CRC-32C of all payloads so far, 3: payload.
namespace chainps {
namespace {

enum class WalRecordType : uint8_t { kMetadata = 1, kEntry = 2, kChecksum = 4, kSnapshot = 5 };

/// The fields 1 to 3 of a protobuf message, by field number. etcd's log has only integers and byte strings.
struct ProtobufFields {
  std::array<uint64_t, 4> integers{};
  std::array<std::string_view, 4> strings;
};

uint64_t consume_varint(std::string_view& input) {
  uint64_t value = 0;
  for (int shift = 0; shift < 64 && !input.empty(); shift += 7) {
    const auto byte = static_cast<uint8_t>(input.front());
    input.remove_prefix(1);
    value |= uint64_t{byte & 0x7FU} << shift;
    if (byte < 0x80) break;
  }
  return value;
}

std::string_view consume_prefix(std::string_view& input, size_t size) {
  const std::string_view prefix = input.substr(0, size);
  input.remove_prefix(prefix.size());
  return prefix;
}

ProtobufFields parse_protobuf(std::string_view message) {
  constexpr uint64_t kLengthDelimited = 2;
  ProtobufFields fields;
  while (!message.empty()) {
    const uint64_t tag = consume_varint(message);
    const uint64_t integer = consume_varint(message);
    const std::string_view string = consume_prefix(message, tag % 8 == kLengthDelimited ? integer : 0);
    if (const uint64_t field_number = tag / 8; field_number < fields.integers.size()) {
      fields.integers[field_number] = integer;
      fields.strings[field_number] = string;
    }
  }
  return fields;
}

/// Returns an empty record at the end of `content`, and in its preallocated zeros.
std::string_view consume_wal_record(std::string_view& content) {
  uint64_t length = 0;
  if (content.size() < sizeof(length)) return {};
  std::memcpy(&length, consume_prefix(content, sizeof(length)).data(), sizeof(length) - 1);
  return consume_prefix(content, round_up(length, sizeof(length))).substr(0, length);
}

uint32_t extend_crc32c(uint32_t checksum, std::string_view bytes) {
  uint32_t remainder = 0;  // Boost takes it with its bits reversed.
  for (int bit = 0; bit < 32; ++bit) remainder = remainder << 1 | (~checksum >> bit & 1);
  boost::crc_optimal<32, 0x1EDC6F41, 0, UINT32_MAX, true, true> crc(remainder);
  crc.process_bytes(bytes.data(), bytes.size());
  return crc.checksum();
}

void apply_wal_record(WalRecordType type, std::string_view payload, EtcdLogSummary& summary) {
  const auto integers = parse_protobuf(payload).integers;
  if (type == WalRecordType::kMetadata) {
    summary.member_id = integers[1];
    summary.cluster_id = integers[2];
  } else if (type == WalRecordType::kEntry) {
    summary.last_position = {.term = integers[2], .index = integers[3]};  // It replaces all entries from its index on.
  } else if (type == WalRecordType::kSnapshot) {
    summary.last_position = std::max(summary.last_position, {.term = integers[2], .index = integers[1]});
  }
}

}  // namespace

std::set<std::filesystem::path> list_etcd_log_files(const std::filesystem::path& wal_directory) {
  if (!exists(wal_directory)) return {};
  std::set<std::filesystem::path> paths;  // A name starts with the file's sequence number.
  for (const auto& entry : std::filesystem::directory_iterator(wal_directory)) {
    if (entry.path().extension() == ".wal") paths.insert(entry.path());
  }
  return paths;
}

EtcdLogSummary read_etcd_log(const std::filesystem::path& wal_directory) {
  EtcdLogSummary summary;
  uint32_t checksum = 0;
  for (const std::filesystem::path& path : list_etcd_log_files(wal_directory)) {
    const std::string content = read_file(path);
    std::string_view remainder = content;
    for (std::string_view bytes; !(bytes = consume_wal_record(remainder)).empty();) {
      const ProtobufFields record = parse_protobuf(bytes);
      const auto type = static_cast<WalRecordType>(record.integers[1]);
      const auto expected_checksum = static_cast<uint32_t>(record.integers[2]);
      const std::string_view payload = record.strings[3];
      // Each file starts with the checksum of its predecessors, which etcd may have deleted.
      checksum = type == WalRecordType::kChecksum ? expected_checksum : extend_crc32c(checksum, payload);
      if (checksum != expected_checksum) return summary;
      apply_wal_record(type, payload, summary);
    }
  }
  return summary;
}

}  // namespace chainps
