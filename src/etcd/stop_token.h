#pragma once

#include <map>
#include <vector>

#include "etcd/start_decision.h"
#include "net/cluster_file.h"
#include "wire/transport.h"

// How a member proves that its directory is the one with which it stopped. journal/etcd-stop-token.md has the reasons.
//
// After its etcd has exited, a manager gives a random token to the other managers, which keep it in memory, and writes
// it to the directory with the list of those holders. The next start takes the token back from each holder.
//
// Invariant: a member resumes on a token only once every holder has returned it, and has thereby forgotten it. An image
// of the directory therefore proves nothing after the member has run again, and to Raft the stop is only a pause.
namespace chainps {

/// The handler of a manager's connections. It holds the other managers' tokens, and passes all else to `next`.
class StopTokenHolder final : public ConnectionHandler {
 public:
  StopTokenHolder(Transport& transport, size_t member_count, ConnectionHandler& next)
      : transport_(transport), next_(next), tokens_(member_count) {}

  void handle_frame(ConnectionId connection, Buffer frame) override;
  void handle_close(ConnectionId connection, CloseReason reason) override { next_.handle_close(connection, reason); }

 private:
  Transport& transport_;
  ConnectionHandler& next_;
  std::vector<uint64_t> tokens_;  // By member index. 0 means none.
};

/// Call it after the exit of a member that was a voter until then.
void deposit_stop_token(const ClusterFile& cluster, size_t member_index, const EtcdDirectory& directory);

enum class StopProof : uint8_t {
  kNone,
  kPending,  // A holder may only be slow. A join instead would leave etcd with one voter fewer for a while.
  kValid,    // The member may resume from its data.
};

/// Takes a starting member's tokens back. Every start does that, so that none stays valid for an image.
class StopTokenCollector {
 public:
  /// Removes the token from `directory`.
  StopTokenCollector(const ClusterFile& cluster, size_t member_index, const EtcdDirectory& directory);

  /// Asks the managers that have not answered yet.
  StopProof collect_proof(const EtcdMemberReports& reports);

 private:
  const ClusterFile& cluster_;
  size_t member_index_;
  EtcdStopToken token_;
  TimePoint start_time_ = TimePoint::clock::now();
  std::map<size_t, uint64_t> returned_tokens_;  // By manager index.
};

}  // namespace chainps
