#pragma once

#include <optional>
#include <vector>

#include "membership/detection/server_view.h"

namespace chainps {

/// Finds the servers that are related to a given one without a scan of all, which for each server of a failed zone
/// would take quadratic time. Each index is built on first use, so `servers` must not change meanwhile in what it
/// indexes. The results have a deterministic order, and may include servers that merely have the same hash.
class ServerIndex {
 public:
  explicit ServerIndex(const ServerViews& servers) : servers_(servers) {}

  /// Returns the servers whose latest heartbeats report a link to `peer`.
  std::vector<const ServerView*> list_link_reporters(ServerId peer);
  std::vector<const ServerView*> list_servers_at(const std::string& address);
  /// Returns at least the other servers for which ServerInfo::has_files_of(`server`) is true.
  std::vector<const ServerView*> list_directory_users(const ServerInfo& server);

 private:
  using Entries = std::vector<std::pair<uint64_t, const ServerView*>>;

  /// `visit_keys(server, add_key)` calls `add_key` with each key of `server`.
  template <class VisitKeys>
  std::vector<const ServerView*> find_servers(std::optional<Entries>& entries, uint64_t key,
                                              const VisitKeys& visit_keys);

  const ServerViews& servers_;
  std::optional<Entries> link_peers_;
  std::optional<Entries> addresses_;
  std::optional<Entries> directories_;  // By directory id, and by the id of each predecessor.
};

}  // namespace chainps
