#include "node/peer_survey.h"

#include "wire/chain_messages.h"
#include "wire/codec.h"

namespace chainps {
namespace {

constexpr Duration kSurveyPingInterval = 500ms;
/// A peer counts as unreachable from then on, until it answers after all.
constexpr Duration kSurveyTimeout = 250ms;
/// A new connection finds the end of a cut sooner than TCP's retransmissions do.
constexpr Duration kSurveyReconnectDelay = 1s;
/// A firewall may refuse new connections, such as a chain link needs, and keep the open ones.
constexpr Duration kSurveyConnectionLifetime = 10s;

}  // namespace

void PeerSurvey::handle_request(const SurveyRequest& request) {
  for (const auto& [id, address] : request.peers) {
    const auto [entry, is_new] = peers_.try_emplace(id, Peer{{.address = address, .server = id}});
    entry->second.request_time = transport_.get_time();
    if (is_new) connect_peer(entry->second);
  }
}

void PeerSurvey::connect_peer(Peer& peer) {
  transport_.close_connection(peer.connection);
  peer.connection = transport_.open_connection(peer.endpoint, *this);
  peer.connect_time = peer.test_time = transport_.get_time();
  peer.is_test_pending = true;
}

void PeerSurvey::handle_tick() {
  std::erase_if(peers_, [this](const auto& entry) {
    const bool has_expired = transport_.get_time() - entry.second.request_time > SurveyRequest::kLifetime;
    if (has_expired) transport_.close_connection(entry.second.connection);
    return has_expired;
  });
  for (auto& [id, peer] : peers_) advance_test(peer);
}

void PeerSurvey::advance_test(Peer& peer) {
  const TimePoint now = transport_.get_time();
  const Duration test_age = now - peer.test_time;
  if (peer.is_test_pending && test_age >= kSurveyTimeout) peer.is_reachable = false;
  // The transport repeats and ends a connection attempt. A restart of a slow handshake would sustain an overload.
  if (peer.is_test_pending && peer.test_time == peer.connect_time) return;
  if (peer.is_test_pending || peer.connection == ConnectionId{}) {
    if (test_age >= kSurveyReconnectDelay) connect_peer(peer);
  } else if (now - peer.connect_time >= kSurveyConnectionLifetime) {
    connect_peer(peer);
  } else if (test_age >= kSurveyPingInterval) {
    peer.test_time = now;
    peer.is_test_pending = true;
    transport_.send_frame(peer.connection, encode_message(LinkPing{}));
  }
}

std::vector<SurveyResult> PeerSurvey::list_results() const {
  std::vector<SurveyResult> results;
  for (const auto& [id, peer] : peers_) {
    if (peer.is_reachable) results.push_back({id, *peer.is_reachable});
  }
  return results;
}

void PeerSurvey::finish_test(ConnectionId connection, bool is_reachable) {
  for (auto& [id, peer] : peers_) {
    if (peer.connection != connection) continue;
    peer.is_test_pending = false;
    peer.is_reachable = is_reachable;
    if (!is_reachable) peer.connection = {};
  }
}

}  // namespace chainps
