#include "node/peer_survey.h"

namespace chainps {
namespace {

constexpr Duration kSurveyInterval = 1s;
/// A peer counts as unreachable from then on, until the attempt succeeds after all.
constexpr Duration kSurveyTimeout = 250ms;

}  // namespace

void PeerSurvey::handle_request(const SurveyRequest& request) {
  const TimePoint now = transport_.get_time();
  for (const SurveyPeer& peer : request.peers) {
    const auto [entry, is_new] = attempts_.try_emplace(peer.id);
    Attempt& attempt = entry->second;
    if (!is_new && now - attempt.start_time < kSurveyInterval) continue;
    transport_.close_connection(attempt.connection);
    attempt.start_time = now;
    attempt.connection = transport_.open_connection({.address = peer.address, .server = peer.id}, *this);
  }
}

void PeerSurvey::handle_tick() {
  std::erase_if(attempts_, [this](const auto& entry) {
    const bool has_expired = transport_.get_time() - entry.second.start_time > 3 * kSurveyInterval / 2;
    if (has_expired) transport_.close_connection(entry.second.connection);
    return has_expired;
  });
}

std::vector<SurveyResult> PeerSurvey::list_results() const {
  std::vector<SurveyResult> results;
  for (const auto& [peer, attempt] : attempts_) {
    if (attempt.connection != ConnectionId{} && transport_.get_time() - attempt.start_time >= kSurveyTimeout) {
      results.push_back({peer, false});
    } else if (attempt.is_reachable) {
      results.push_back({peer, *attempt.is_reachable});
    }
  }
  return results;
}

void PeerSurvey::finish_attempt(ConnectionId connection, bool is_reachable) {
  for (auto& [peer, attempt] : attempts_) {
    if (attempt.connection == connection) attempt = {attempt.start_time, {}, is_reachable};
  }
}

void PeerSurvey::handle_open(ConnectionId connection) {
  transport_.close_connection(connection);
  finish_attempt(connection, /*is_reachable=*/true);
}

}  // namespace chainps
