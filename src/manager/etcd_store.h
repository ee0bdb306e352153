#pragma once

#include <boost/asio/thread_pool.hpp>

#include <string>

#include "manager/etcd_client.h"
#include "membership/store/config_store.h"
#include "net/event_loop.h"

namespace chainps {

/// The ConfigStore of real managers. It calls etcd on background threads and posts the callbacks to `loop`.
/// Destroy it after the loop has stopped and before the loop is destroyed.
class EtcdStore final : public ConfigStore {
 public:
  /// Throws kInvalidArgument if the etcd settings of `cluster` are invalid.
  EtcdStore(EventLoop& loop, const ClusterFile& cluster, const std::shared_ptr<EtcdGeneration>& generation)
      : loop_(loop), continuity_(cluster), map_worker_{EtcdClient(cluster)}, registry_worker_{EtcdClient(cluster)} {
    map_worker_.client.enable_restart_detection(continuity_);
    map_worker_.client.require_generation(generation);
    registry_worker_.client.require_generation(generation);
  }

  void read_record(const std::string& key, Callback callback) override;
  void compare_and_swap(const std::string& key, std::string expected_value, std::string new_value,
                        Callback callback) override;
  [[nodiscard]] std::vector<std::string> list_silent_members() const override {
    return continuity_.list_silent_endpoints();
  }

 private:
  struct Worker {
    EtcdClient client;
    boost::asio::thread_pool thread{1};
  };

  void start_operation(const std::string& key, std::function<StoreResult(EtcdClient&)> operation, Callback callback);

  EventLoop& loop_;
  EtcdContinuity continuity_;
  // The map has its own thread, so that a failover never waits behind the calls of clients.
  Worker map_worker_;
  Worker registry_worker_;
};

}  // namespace chainps
