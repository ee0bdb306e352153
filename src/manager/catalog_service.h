#pragma once

#include <boost/asio/thread_pool.hpp>

#include "manager/catalog_store.h"
#include "membership/manager_node.h"
#include "net/event_loop.h"

namespace chainps {

/// The handler of a manager's connections. It answers CatalogRequest on a background thread, so that commands need no
/// etcd credentials, and passes all else to the ManagerNode. Destroy it after the loop has stopped.
class CatalogService final : public ConnectionHandler {
 public:
  CatalogService(EventLoop& loop, ManagerNode& node, const ClusterFile& cluster,
                 std::shared_ptr<EtcdGeneration> generation);

  void handle_frame(ConnectionId connection, Buffer frame) override;
  void handle_close(ConnectionId connection, CloseReason reason) override { node_.handle_close(connection, reason); }

  /// It keeps the status of the node up to date.
  [[nodiscard]] CatalogStore& get_store() { return store_; }

 private:
  CatalogResponse answer_request(const CatalogRequest& request);

  EventLoop& loop_;
  ManagerNode& node_;
  CatalogStore store_;
  size_t pending_count_ = 0;
  boost::asio::thread_pool thread_{1};
};

}  // namespace chainps
