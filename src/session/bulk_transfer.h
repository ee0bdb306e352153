#pragma once

#include "session/router.h"

namespace chainps {

/// While it exists, the transport may serve the router's connections on several threads.
class BulkTransfer {
 public:
  explicit BulkTransfer(Router& router) : transport_(router.get_transport()) {
    router.get_routes().connect_to_all_threads();  // One thread of each server would limit the transfer.
    transport_.begin_bulk_transfer(router.get_routes().list_peer_connections());
  }
  ~BulkTransfer() { transport_.end_bulk_transfer(); }
  BulkTransfer(const BulkTransfer&) = delete;
  BulkTransfer& operator=(const BulkTransfer&) = delete;

 private:
  Transport& transport_;
};

}  // namespace chainps
