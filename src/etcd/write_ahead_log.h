#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <set>

namespace chainps {

/// Of a Raft log entry. Of two logs, the one whose last entry has the greater position is the more advanced.
struct EtcdLogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const EtcdLogPosition&) const = default;
};

struct EtcdLogSummary {
  uint64_t cluster_id = 0;  // 0: there is no log.
  uint64_t member_id = 0;
  EtcdLogPosition last_position;
};

/// Returns the files of a write-ahead log, the oldest first.
[[nodiscard]] std::set<std::filesystem::path> list_etcd_log_files(const std::filesystem::path& wal_directory);

/// Reads the write-ahead log of a stopped etcd member, up to its first torn or corrupt record. etcd itself answers no
/// query before it has a quorum, and by then it has voted.
[[nodiscard]] EtcdLogSummary read_etcd_log(const std::filesystem::path& wal_directory);

}  // namespace chainps
