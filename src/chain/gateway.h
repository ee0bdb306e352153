#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include <map>

#include "chain/client_registry.h"
#include "chain/sibling_threads.h"

namespace chainps {

/// A server thread's side of its clients' requests. It passes each request to the thread that holds its range, and
/// collects the replies of a group so that they share one socket write.
///
/// Collecting only delays replies, and never for long: a refusal, a new map or a timeout releases a group's replies,
/// and those that come later are sent alone.
class Gateway {
 public:
  using RequestSink = std::function<void(Buffer request)>;

  /// A client that a head has recently named in kProbeOwner.
  struct AwaitedOwner {
    WorkerId worker{};
    TimePoint expiry_time;
  };

  /// `handle_local_request` receives the requests for which no other thread is responsible.
  Gateway(Transport& transport, ClientRegistry& clients, SiblingThreads& siblings, uint32_t thread_index,
          RequestSink handle_local_request);

  void adopt_map(const ClusterMap& map, const ServerInfo& server);
  /// `request` comes from a client, and holds at least a RequestHeader.
  void handle_request(ConnectionId connection, Buffer request);
  /// Sends `reply` to its client by way of the thread `thread_index`.
  void send_reply(uint32_t thread_index, const Buffer& reply);
  /// Whether send_reply() would replace rows for `client` with RETRY.
  [[nodiscard]] bool is_congested(uint32_t thread_index, ClientId client) const {
    return thread_index == thread_index_ ? clients_.is_congested(client) : siblings_.is_congested(thread_index);
  }
  /// Makes the thread `thread_index`, which has the connection of `client`, probe it as the owner of `worker`.
  void request_owner_probe(uint32_t thread_index, ClientId client, WorkerId worker);
  /// Passes `notice` on if another thread holds its first range. Returns whether one does.
  bool try_pass_commit(const CommitNotice& notice);
  void handle_tick();
  [[nodiscard]] const std::map<ClientId, AwaitedOwner>& get_awaited_owners() const { return awaited_owners_; }

 private:
  struct HeldRange {
    Epoch epoch{};
    uint32_t thread_index = 0;
  };

  struct Group {
    ConnectionId connection{};
    bool expects_requests = false;
    uint32_t tick_count = 0;
    size_t reply_bytes = 0;
    boost::container::small_vector<uint64_t, 3> unanswered_request_ids;
    boost::container::small_vector<Buffer, 3> replies;
  };
  using Groups = boost::container::small_vector<Group, 1>;  // Oldest first.

  void add_to_group(ConnectionId connection, const RequestHeader& request);
  /// Returns false if no group awaits `reply`.
  bool try_collect_reply(const Buffer& reply);
  void release_replies(Group& group);

  Transport& transport_;
  ClientRegistry& clients_;
  SiblingThreads& siblings_;
  uint32_t thread_index_;
  RequestSink handle_local_request_;
  MapVersion map_version_{};
  boost::container::flat_map<RangeId, HeldRange> ranges_;
  boost::unordered_flat_map<ClientId, Groups> groups_;
  std::map<ClientId, AwaitedOwner> awaited_owners_;
};

}  // namespace chainps
