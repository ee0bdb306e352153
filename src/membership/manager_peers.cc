#include "membership/manager_peers.h"

#include "base/containers.h"
#include "wire/codec.h"

namespace chainps {

ManagerPeers::ManagerPeers(Transport& transport, const std::vector<std::string>& manager_addresses, uint32_t own_index)
    : transport_(transport), own_index_(own_index) {
  for (size_t index = 0; index < manager_addresses.size(); ++index) {
    if (index != own_index) peers_.push_back({{manager_addresses[index]}});
  }
}

ManagerPeers::~ManagerPeers() { close_connections(); }

void ManagerPeers::send_suspects(std::vector<ServerId> suspects, std::vector<CrashVote> crash_votes,
                                 std::vector<StoredRegistryReport> registries) {
  const bool is_empty = suspects.empty() && crash_votes.empty() && registries.empty();
  // A short lifetime keeps a partition from queueing stale suspicions and delivering them when it heals.
  constexpr Duration kConnectionLifetime = 1s;
  if (const TimePoint now = transport_.get_time(); is_empty || now >= reconnect_time_) {
    close_connections();
    reconnect_time_ = now + kConnectionLifetime;
  }
  if (is_empty) return;
  const Buffer frame =
      encode_message(SuspectList{own_index_, std::move(suspects), std::move(crash_votes), std::move(registries)});
  for (Peer& peer : peers_) {
    if (peer.connection == ConnectionId{}) peer.connection = transport_.open_connection(peer.endpoint, *this);
    transport_.send_frame(peer.connection, frame);
  }
}

void ManagerPeers::handle_close(ConnectionId connection, CloseReason /*reason*/) {
  if (Peer* peer = find_element(peers_, connection, &Peer::connection)) peer->connection = {};
}

void ManagerPeers::close_connections() {
  for (Peer& peer : peers_) {
    if (peer.connection != ConnectionId{}) transport_.close_connection(std::exchange(peer.connection, {}));
  }
}

}  // namespace chainps
