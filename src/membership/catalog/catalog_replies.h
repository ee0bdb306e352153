#pragma once

#include <deque>
#include <functional>

#include "membership/detection/server_view.h"
#include "wire/manager_messages.h"
#include "wire/transport.h"

namespace chainps {

/// Delays each TableResponse until the servers have stored the changes that it reflects.
///
/// Invariant: no client learns of a change that only etcd holds. A loss of etcd would undo it under acknowledged
/// pushes.
class CatalogReplies {
 public:
  /// The arguments outlive this object.
  CatalogReplies(Transport& transport, const Registry& registry, const ClusterMap& map, const ServerViews& servers)
      : transport_(transport), registry_(registry), map_(map), servers_(servers) {}

  void send_response(ConnectionId connection, TableAction action, const TableResponse& response);
  /// Call it after the map or a heartbeat has changed.
  void send_stored_responses();
  [[nodiscard]] bool has_responses() const { return !responses_.empty(); }
  /// Returns the age of the oldest unsent response, or 0.
  [[nodiscard]] Duration get_longest_wait() const {
    return responses_.empty() ? Duration{} : transport_.get_time() - responses_.front().start_time;
  }
  /// Returns the highest owner number that as many servers have stored, or failed to, as a range has replicas. Two
  /// suffice if the others have been silent for `failure_timeout`.
  [[nodiscard]] OwnerNumber get_stored_owner(Duration failure_timeout) const;

 private:
  using PositionGetter = std::function<uint64_t(const ServerView&)>;

  struct PendingResponse {
    ConnectionId connection{};
    TableResponse response;
    uint64_t change_count = 0;  // The length of the registry's prefix that it reflects.
    TimePoint start_time;
  };

  [[nodiscard]] bool is_creation_stored(TableId table);
  /// Returns the length of the registry's prefix that as many servers have stored as a range has replicas.
  [[nodiscard]] uint64_t count_stored_changes() const;
  /// Returns the highest result of `get_position` that `server_count` servers reach, or else all available ones.
  /// Returns `own_position` if no server holds data.
  [[nodiscard]] uint64_t get_stored_position(uint64_t own_position, size_t server_count,
                                             const PositionGetter& get_position) const;

  Transport& transport_;
  const Registry& registry_;
  const ClusterMap& map_;
  const ServerViews& servers_;
  uint64_t stored_count_ = 0;
  std::deque<PendingResponse> responses_;
};

}  // namespace chainps
