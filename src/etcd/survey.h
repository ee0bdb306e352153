#pragma once

#include "etcd/start_decision.h"
#include "net/cluster_file.h"
#include "net/listener.h"

// How etcd members learn each other's state before they have a quorum.
namespace chainps {

/// Listens on a waiting member's peer address in etcd's stead, and sends its state to each authenticated connection.
class EtcdStateServer final : private ConnectionHandler {
 public:
  /// Throws if the address is in use, which keeps a second start from disturbing a running member.
  EtcdStateServer(const ClusterFile& cluster, size_t member_index, const EtcdDirectory& directory);

  [[nodiscard]] const EtcdDirectoryState& get_state() const { return state_; }

 private:
  void handle_open(ConnectionId connection) override;
  void handle_frame(ConnectionId /*connection*/, Buffer /*frame*/) override {}
  void handle_close(ConnectionId /*connection*/, CloseReason /*reason*/) override {}

  EventLoop loop_;
  Listener listener_;
  EtcdDirectoryState state_;
  LoopThread thread_{loop_};
};

/// Asks the members for their states. With `own_state`, the member `member_index` is waiting and is not asked.
EtcdMemberReports survey_etcd_members(const ClusterFile& cluster, size_t member_index,
                                      const std::optional<EtcdDirectoryState>& own_state);

}  // namespace chainps
