#pragma once

#include <deque>
#include <string>

#include "chainps/status.h"
#include "etcd/continuity.h"

namespace chainps {

struct StoreResult {
  Status status;
  std::string value;
};

/// The operations of ConfigStore as blocking calls to any member of an etcd cluster. Not thread-safe.
class EtcdClient {
 public:
  /// Throws kInvalidArgument if the etcd settings of `cluster` are invalid. A call tries every member, and
  /// repeats that until one answers or `retry_duration` has elapsed.
  explicit EtcdClient(const ClusterFile& cluster, Duration retry_duration = {});

  /// From now on, no call returns a result from after a restart of etcd until the map has been marked as possibly old.
  void enable_restart_detection(EtcdContinuity& continuity) { continuity_ = &continuity; }

  StoreResult read_record(const std::string& key);
  StoreResult compare_and_swap(const std::string& key, const std::string& expected_value, const std::string& new_value);
  /// etcd keeps every old value until it is compacted. Does nothing unless enough swaps have accumulated, and
  /// chainps runs this etcd: a compaction affects the keys of every application.
  void compact_history();

 private:
  using EtcdOperation = std::function<StoreResult(EtcdKeyspace&)>;

  StoreResult call_with_retries(const EtcdOperation& operation);
  /// Tries each member once, starting with the one that answered last.
  StoreResult call_any_member(const EtcdOperation& operation);
  StoreResult call_member(EtcdConnection& connection, const EtcdOperation& operation);

  std::string key_prefix_;
  bool owns_etcd_;
  Duration retry_duration_;
  std::deque<EtcdConnection> members_;
  EtcdContinuity* continuity_ = nullptr;
  std::optional<uint64_t> confirmed_term_;
  size_t member_index_ = 0;
  Duration timeout_;
  uint32_t timeout_round_count_ = 0;  // Since the last success.
  uint32_t swap_count_ = 0;           // Since the last compaction.
  std::string latest_revision_;       // Of the last swap.
  std::string compactable_revision_;  // What `latest_revision_` was at the last compaction.
};

}  // namespace chainps
