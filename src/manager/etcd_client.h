#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>

#include "chainps/status.h"
#include "etcd/continuity.h"
#include "etcd/generation.h"

namespace chainps {

struct StoreResult {
  Status status;
  std::string value;
  bool is_outdated = false;  // The status is kUnavailable because etcd has another generation.
};

/// The operations of ConfigStore as blocking calls to any member of an etcd cluster. Not thread-safe.
class EtcdClient {
 public:
  /// Throws kInvalidArgument if the etcd settings of `cluster` are invalid. A call tries every member, and
  /// repeats that until one answers or `retry_duration` has elapsed.
  explicit EtcdClient(const ClusterFile& cluster, Duration retry_duration = {});

  /// From now on, no call returns a result from after a restart of etcd until the map has been marked as possibly old.
  void enable_restart_detection(EtcdContinuity& continuity) { continuity_ = &continuity; }

  /// From now on, every call is conditional on `generation`.
  void require_generation(std::shared_ptr<EtcdGeneration> generation) { generation_ = std::move(generation); }
  void require_generation(const std::string& token) { generation_ = std::make_shared<EtcdGeneration>(token); }
  void accept_any_generation() { generation_.reset(); }

  /// Whether a manager has ruled out or recorded every restart of etcd so far. Throws if etcd does not answer.
  bool is_term_confirmed();

  StoreResult read_record(const std::string& key);
  /// If it swaps, it stores `records`, which must have less than 512 KiB, in the same transaction.
  StoreResult compare_and_swap(const std::string& key, const std::string& expected_value, const std::string& new_value,
                               const std::map<std::string, std::string>& records = {});
  /// Like a swap of the map, but it also starts a new generation, without owner numbers and tables.
  /// It stores `records`, which must be small, in the same transaction.
  StoreResult replace_cluster(const std::string& expected_map_record, const std::string& new_map_record,
                              const std::map<std::string, std::string>& records = {});
  /// etcd keeps every old value until it is compacted. Does nothing unless enough swaps have accumulated, and
  /// chainps runs this etcd: a compaction affects the keys of every application.
  void compact_history();

 private:
  using EtcdOperation = std::function<StoreResult(EtcdKeyspace&)>;

  StoreResult record_swap(const std::string& key, const std::string& new_value, EtcdKeyspace::SwapResult result);
  StoreResult call_with_retries(const EtcdOperation& operation);
  /// Tries each member once, starting with the one that answered last.
  StoreResult call_any_member(const EtcdOperation& operation);
  StoreResult call_member(EtcdConnection& connection, const EtcdOperation& operation);

  std::string key_prefix_;
  bool owns_etcd_;
  Duration retry_duration_;
  std::deque<EtcdConnection> members_;
  EtcdContinuity* continuity_ = nullptr;
  std::shared_ptr<EtcdGeneration> generation_;
  std::optional<uint64_t> confirmed_term_;
  size_t member_index_ = 0;
  Duration timeout_;
  uint32_t timeout_round_count_ = 0;  // Since the last success.
  uint32_t swap_count_ = 0;           // Since the last compaction.
  std::string latest_revision_;       // Of the last swap.
  std::string compactable_revision_;  // What `latest_revision_` was at the last compaction.
};

}  // namespace chainps
