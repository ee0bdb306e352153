#pragma once

#include <string>
#include <vector>

#include "manager/etcd_connection.h"

namespace chainps {

/// The members of the etcd cluster that chainps runs, as one of them reports them. Methods throw kUnavailable.
class EtcdMembership {
 public:
  struct Member {
    size_t index = 0;  // In the cluster file.
    std::string id;
    bool is_learner = false;
  };

  EtcdMembership(const ClusterFile& cluster, size_t contact_index)
      : cluster_(cluster), connection_(cluster, cluster.etcd_endpoints.at(contact_index)) {}

  /// Linearizable: it fails unless the contacted member is a voter and has a quorum.
  std::vector<Member> list_members();
  /// etcd refuses while there is another learner.
  void add_learner(size_t member_index);
  /// etcd refuses until the learner has caught up.
  void promote_learner(const Member& member);
  void remove_member(const Member& member);

 private:
  const ClusterFile& cluster_;
  EtcdConnection connection_;
};

}  // namespace chainps
