#pragma once

#include <map>
#include <vector>

#include "membership/detection/observations.h"
#include "membership/detection/server_index.h"
#include "wire/manager_messages.h"

namespace chainps {

/// Decides which servers are presumed to have crashed, and which of those verdicts were wrong.
///
/// Proxies close connections and refuse ports, and addresses are reused. So a verdict needs, besides such evidence,
/// that nobody hears the server's id: not this manager, another manager, or a server with a chain link to it.
///
///   Evidence                        Second witness               Delay
///   a closed and refused port       a server with a chain link   none
///   a closed and refused port       another manager              the failure timeout
///   another server at its address   that server                  none
///   a later process on its disk     as for a refused port        as for a refused port
///
/// Messages may arrive arbitrarily late, so each kind of evidence must be causally later than the server's start.
///
/// An orderly stop that no manager has heard leaves the same evidence. A verdict therefore says that the server may
/// have stopped, unless the evidence follows a heartbeat within kCrashWitnessTimeout.
class CrashDetector {
 public:
  CrashDetector(Duration failure_timeout, bool has_peers) : failure_timeout_(failure_timeout), has_peers_(has_peers) {}

  void record_votes(const SuspectList& list, TimePoint now);
  /// Sets `crash_reason`, `crash_doubt_time` and `has_outlived_verdict`. Unless `has_current_view`, the manager has
  /// just started or resumed, so that silence means nothing.
  void update_verdicts(ServerViews& servers, MapVersion map_version, bool has_current_view, TimePoint now);
  /// Adds the verdicts, their withdrawals and the recent crashes.
  void collect_observations(const ServerViews& servers, TimePoint now, Observations& observations) const;

  /// This manager's votes at the latest update. While there are any, each heartbeat may complete a verdict.
  [[nodiscard]] const std::vector<CrashVote>& get_votes() const { return votes_; }

 private:
  enum class Contact : uint8_t { kNoReport, kUnheard, kHeard };

  struct PeerVotes {
    TimePoint receive_time;
    std::vector<CrashVote> votes;  // Sorted by server.
  };

  [[nodiscard]] bool hears_server(const ServerView& server, TimePoint now) const;
  [[nodiscard]] Contact get_neighbour_contact(ServerIndex& index, ServerId server, TimePoint now) const;
  [[nodiscard]] std::vector<CrashVote> list_peer_votes(ServerId server, TimePoint now) const;
  /// Records this manager's vote and verdict on a server that the map lists as alive.
  void update_verdict(ServerIndex& index, ServerView& server, bool has_current_view, TimePoint now);

  Duration failure_timeout_;
  bool has_peers_;
  std::map<uint32_t, PeerVotes> peer_votes_;
  std::vector<CrashVote> votes_;
};

}  // namespace chainps
