#pragma once

#include <optional>
#include <string>
#include <vector>

#include "etcd/connection.h"

namespace chainps {

/// The members of the etcd cluster that chainps runs, as one of them reports them. Methods throw kUnavailable.
class EtcdMembership {
 public:
  struct Member {
    size_t index = 0;  // In the cluster file.
    std::string id;    // Empty in a LocalView.
    bool is_learner = false;
    std::string peer_url;
  };

  struct LocalView {
    uint64_t cluster_id = 0;
    std::vector<Member> members;
  };

  /// Returns what a member believes, even if it has no quorum, or nullopt if no etcd answers on its peer address.
  static std::optional<LocalView> fetch_local_view(const ClusterFile& cluster, size_t member_index);

  EtcdMembership(const ClusterFile& cluster, size_t contact_index)
      : cluster_(cluster), connection_(cluster, cluster.etcd_endpoints.at(contact_index)) {}

  /// Linearizable: it fails unless the contacted member is a voter and has a quorum.
  std::vector<Member> list_members();
  /// Returns once a quorum has stored a new log entry, and so all earlier ones.
  void commit_empty_write();
  /// etcd refuses while there is another learner.
  void add_learner(size_t member_index);
  /// etcd refuses until the learner has caught up.
  void promote_learner(const Member& member);
  void remove_member(const Member& member);

 private:
  const ClusterFile& cluster_;
  EtcdConnection connection_;
};

/// Whether the member knows the version of its etcd cluster, which the first leader sets up to 4 s after its election.
/// Throws kUnavailable.
bool has_etcd_cluster_version(const ClusterFile& cluster, size_t member_index);

/// Whether the member answers a linearizable read, for which it must vote and have caught up with a quorum.
bool has_etcd_quorum(const ClusterFile& cluster, size_t member_index);

}  // namespace chainps
