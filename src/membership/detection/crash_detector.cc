#include "membership/detection/crash_detector.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace chainps {
namespace {

/// Workers stop pushing when a range is reported lost, so that waits until the verdicts are this many timeouts old.
constexpr int kLossTimeoutFactor = 2;

bool is_thread_connected(const ThreadView& thread, Duration timeout, TimePoint now) {
  return thread.has_reported() && !thread.is_disconnected && now - thread.receive_time < timeout;
}

MapVersion get_adopted_version(const ServerView& server) { return server.threads.front().heartbeat.map_version; }

/// A data directory is locked, so a later process on it has replaced `server`, even at another address. Delayed
/// heartbeats make an earlier process look alive too, but that one cannot have adopted a map that lists `server`.
bool is_data_directory_taken(ServerIndex& index, const ServerView& server, Duration timeout, TimePoint now) {
  return std::ranges::any_of(index.list_directory_users(server.info), [&](const ServerView* other) {
    return other->info.has_files_of(server.info) && other->is_heard_within(timeout, now) &&
           get_adopted_version(*other) >= server.first_listed_version;
  });
}

/// Call it while there is evidence that `server` has ended.
void update_crash_witness(ServerView& server, TimePoint now) {
  const bool was_running = server.running_time && now - *server.running_time < kCrashWitnessTimeout;
  server.is_crash_witnessed = (server.is_crash_witnessed || was_running) && server.stop.phase == StopPhase::kRunning;
}

}  // namespace

void CrashDetector::record_votes(const SuspectList& list, TimePoint now) {
  PeerVotes& peer = peer_votes_[list.manager_index] = {now, list.crash_votes};
  std::ranges::sort(peer.votes, {}, &CrashVote::server);
}

bool CrashDetector::hears_server(const ServerView& server, TimePoint now) const {
  return std::ranges::any_of(
      server.threads, [&](const ThreadView& thread) { return is_thread_connected(thread, failure_timeout_, now); });
}

CrashDetector::Contact CrashDetector::get_neighbour_contact(ServerIndex& index, ServerId server, TimePoint now) const {
  Contact contact = Contact::kNoReport;
  for (const ServerView* neighbour : index.list_link_reporters(server)) {
    for (const ThreadView& thread : neighbour->threads) {
      if (!is_thread_connected(thread, failure_timeout_ / 2, now)) continue;
      for (const LinkReport& link : thread.heartbeat.links) {
        if (link.peer != server) continue;
        if (!link.is_closed && link.silence < failure_timeout_) return Contact::kHeard;
        contact = Contact::kUnheard;
      }
    }
  }
  return contact;
}

std::vector<CrashVote> CrashDetector::list_peer_votes(ServerId server, TimePoint now) const {
  std::vector<CrashVote> votes;
  for (const auto& [manager_index, peer] : peer_votes_) {
    if (now - peer.receive_time >= failure_timeout_ / 2) continue;
    const auto vote = std::ranges::lower_bound(peer.votes, server, {}, &CrashVote::server);
    if (vote != peer.votes.end() && vote->server == server) votes.push_back(*vote);
  }
  return votes;
}

void CrashDetector::update_verdict(ServerIndex& index, ServerView& server, bool has_current_view, TimePoint now) {
  const ServerId id = server.info.id;
  const std::vector<CrashVote> peer_votes = list_peer_votes(id, now);
  const bool is_connected = hears_server(server, now);
  const bool is_refused = !is_connected && server.probe_state == ProbeState::kRefused;
  const bool is_replaced = !is_connected && server.probe_state == ProbeState::kWrongServer;
  const bool has_moved =
      !is_connected && !server.is_available() && is_data_directory_taken(index, server, failure_timeout_ / 2, now);
  const bool has_evidence = is_refused || is_replaced || has_moved;
  if (has_evidence) update_crash_witness(server, now);
  if (!has_evidence) server.crash_doubt_time = now;
  if (!has_evidence && std::ranges::none_of(peer_votes, &CrashVote::has_evidence)) return;

  const Contact neighbour_contact = get_neighbour_contact(index, id, now);
  votes_.push_back({id, has_evidence, is_connected || neighbour_contact == Contact::kHeard});
  const bool is_heard = votes_.back().is_heard || std::ranges::any_of(peer_votes, &CrashVote::is_heard);
  // A manager whose own proxy is down has evidence against every server, and receives no vote.
  if (is_heard || !has_current_view || (has_peers_ && peer_votes.empty())) server.crash_doubt_time = now;
  if (is_heard || !has_evidence) return;

  const bool is_witnessed = neighbour_contact == Contact::kUnheard || now - server.crash_doubt_time >= failure_timeout_;
  if (is_refused && is_witnessed) {
    server.crash_reason = "it closed its connections and its port refuses a new one";
  } else if (is_replaced && (is_witnessed || has_current_view)) {
    server.crash_reason = "a new process has its address";
  } else if (has_moved && is_witnessed && has_current_view) {
    server.crash_reason = "a new process has its data directory";
  }
}

void CrashDetector::update_verdicts(ServerViews& servers, MapVersion map_version, bool has_current_view,
                                    TimePoint now) {
  votes_.clear();
  ServerIndex index(servers);
  for (auto& [id, server] : servers) {
    server.crash_reason.reset();
    if (has_current_view && !server.is_disconnected() && server.is_heard_within(failure_timeout_ / 2, now)) {
      server.running_time = now - server.get_silence(now);
      server.is_crash_witnessed = false;
    }
    if (server.state == ServerState::kCrashed) update_crash_witness(server, now);
    if (server.state && !has_crashed(*server.state)) update_verdict(index, server, has_current_view, now);
    // A heartbeat from before the crash may arrive late, but cannot name the map that has the verdict.
    server.has_outlived_verdict = server.state == ServerState::kCrashed && hears_server(server, now) &&
                                  get_adopted_version(server) >= map_version && !is_bug_seeded("final_crash_verdict");
  }
}

void CrashDetector::collect_observations(const ServerViews& servers, TimePoint now, Observations& observations) const {
  for (const auto& [id, server] : servers) {
    if (server.crash_reason) {
      const bool may_have_stopped = !server.is_crash_witnessed && !is_bug_seeded("unheard_stop_is_crash");
      observations.failures.push_back({id, ServerState::kCrashed, *server.crash_reason, may_have_stopped});
    }
    if (server.state == ServerState::kCrashed && server.is_crash_witnessed) observations.witnessed_crashes.insert(id);
    if (server.has_outlived_verdict) observations.false_crashes.push_back(id);
    const bool is_doubtful =
        now - server.verdict_time < kLossTimeoutFactor * failure_timeout_ || hears_server(server, now);
    if (server.crash_reason || (server.state == ServerState::kCrashed && is_doubtful))
      observations.recent_crashes.insert(id);
  }
}

}  // namespace chainps
