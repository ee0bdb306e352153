#pragma once

#include "checkpoint/restore_shares.h"
#include "net/cluster_file.h"
#include "net/event_loop.h"

namespace chainps {

inline constexpr Duration kSharePollInterval = 50ms;

/// Has the servers' ShareWorkers work on one job.
class ShareCoordinator final : private ConnectionHandler {
 public:
  ShareCoordinator(const ClusterFile& cluster, ShareRequest job, PartIndex part_count)
      : loop_(cluster.read_credentials()), job_(std::move(job)), part_count_(part_count) {}

  /// Sends each of `servers` its share, waits a few seconds at most for their responses, and plans the next shares.
  void poll_servers(const std::vector<ServerInfo>& servers);
  void record_finished_part(const ShareResponse::FinishedPart& part);

  [[nodiscard]] const SharePlan& get_plan() const { return plan_; }
  [[nodiscard]] const std::set<PartIndex>& get_finished_parts() const { return finished_parts_; }
  [[nodiscard]] bool is_finished() const { return finished_parts_.size() == part_count_; }
  /// Of the verified parts, by table.
  [[nodiscard]] const std::vector<uint64_t>& get_row_counts() const { return row_counts_; }
  /// Returns the servers that have answered the latest poll.
  [[nodiscard]] std::vector<ServerInfo> list_live_servers() const;
  /// Returns an empty string unless a server has failed to process an intact file of its share.
  [[nodiscard]] std::string describe_load_error() const;
  [[nodiscard]] std::string describe_unheld_part(PartIndex part) const;

 private:
  struct Peer {
    ServerInfo server;
    ConnectionId connection{};
  };

  void handle_frame(ConnectionId connection, Buffer frame) override;
  void handle_close(ConnectionId connection, CloseReason reason) override;

  EventLoop loop_;
  ShareRequest job_;
  PartIndex part_count_;
  std::map<ServerId, Peer> peers_;  // Between polls: those that have answered.
  std::map<ConnectionId, ServerId> pending_calls_;
  ShareResponses responses_;
  SharePlan plan_;
  std::set<PartIndex> finished_parts_;
  std::vector<uint64_t> row_counts_;
};

}  // namespace chainps
