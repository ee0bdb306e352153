#pragma once

#include <map>
#include <string>

#include "membership/store/config_store.h"
#include "membership/store/map_record.h"
#include "runtime/virtual_process.h"

namespace chainps::simulation {

/// The state and the faults of the etcd cluster.
struct VirtualStore {
  using Records = std::map<std::string, std::string>;

  /// Restarts the store from `snapshot`. The calls in flight fail.
  void restore_snapshot(const Records& snapshot) {
    records = snapshot;
    ++restart_count;
  }

  /// Restarts the store, and marks its map as the managers' etcd client does for `cause`.
  void restart_members(RecoveryCause cause = RecoveryCause::kRestart);

  Host& host;  // Network rules for this host apply to the store's clients.
  Records records;
  uint64_t restart_count = 0;
  uint64_t generation = 0;  // Of the records. All calls fail for a client that was created under another.
  bool is_available = true;
  /// This share of calls reports kUnavailable, and takes effect before that, after that or never.
  uint32_t ambiguous_percent = 0;
  /// Receives the old and the new value of each matching swap of the map, and returns the value to store.
  std::function<std::string(const std::string&, const std::string&)> map_swap_filter;
};

/// One process's client of a VirtualStore.
class VirtualStoreClient final : public ConfigStore {
 public:
  /// `callback_observer` runs after each callback.
  VirtualStoreClient(VirtualStore& store, VirtualNetwork& network, VirtualLoop& loop, Task callback_observer)
      : store_(store), network_(network), loop_(loop), callback_observer_(std::move(callback_observer)) {}

  [[nodiscard]] bool is_outdated() const { return generation_ != store_.generation; }

  void read_record(const std::string& key, Callback callback) override;
  void compare_and_swap(const std::string& key, std::string expected_value, std::string new_value,
                        Callback callback) override;

 private:
  using Transaction = std::function<StatusCode(std::string& value)>;

  void start_call(const std::string& key, const Transaction& transaction, const Callback& callback);
  void complete_call(Duration delay, const Callback& callback, const Status& status, const std::string& value);

  VirtualStore& store_;
  VirtualNetwork& network_;
  VirtualLoop& loop_;
  Task callback_observer_;
  uint64_t generation_ = store_.generation;
};

}  // namespace chainps::simulation
