#pragma once

#include <optional>
#include <string>
#include <vector>

#include "checkpoint/manifest.h"
#include "manager/etcd_client.h"
#include "membership/stored_record.h"

// The etcd records of checkpoints and restores, and blocking access to typed records.
namespace chainps {

struct PeriodicCheckpoint {
  enum class State : uint32_t { kStarted, kFailed, kSaved, kExpired };

  std::string directory;
  State state = State::kStarted;
};

struct CheckpointHistory {
  static constexpr const char* kKey = "checkpoints";

  std::vector<PeriodicCheckpoint> checkpoints;  // Oldest first.
  // The checkpoint that was last saved periodically, or restored. The directory is empty if there is none.
  std::string latest_directory;
  int64_t latest_unix_time_s = 0;
};

struct RestoreRecord {
  static constexpr const char* kKey = "restore";

  std::optional<CheckpointId> checkpoint;  // Set once etcd is ready for the new cluster.
  ClusterId previous_cluster{};
  ClusterId new_cluster{};  // 0 until the first row may have been loaded.
  bool suspends_managers = false;
};

/// Throws Error.
template <class T>
T parse_record(const std::string& key, const StoreResult& result) {
  T value{};
  throw_if_error(decode_record(key, result.status, result.value, value));
  return value;
}

template <class T>
T read_record(EtcdClient& etcd, const std::string& key) {
  return parse_record<T>(key, etcd.read_record(key));
}

/// Atomically applies `edit`, which must be idempotent, to the record's value. Throws Error.
template <class T, class Edit>
T update_record(EtcdClient& etcd, const std::string& key, const Edit& edit) {
  for (StoreResult result = etcd.read_record(key);;) {
    T value = parse_record<T>(key, result);
    edit(value);
    result = etcd.compare_and_swap(key, result.value, encode_record(value));
    if (result.status.is_ok()) return value;
  }
}

template <class T>
void write_record(EtcdClient& etcd, const std::string& key, const T& new_value) {
  update_record<T>(etcd, key, [&](T& value) { value = new_value; });
}

}  // namespace chainps
