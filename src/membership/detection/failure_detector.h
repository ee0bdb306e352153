#pragma once

#include <map>
#include <optional>
#include <vector>

#include "membership/detection/crash_detector.h"
#include "membership/detection/observations.h"
#include "membership/detection/reachability.h"
#include "membership/detection/server_view.h"
#include "membership/detection/suspicion.h"
#include "membership/manager_settings.h"
#include "wire/manager_messages.h"

namespace chainps {

/// Turns the heartbeats of servers and of other managers into Observations. It does no I/O and reads no clock.
class FailureDetector {
 public:
  /// `has_peers` tells whether the cluster has other managers.
  FailureDetector(const ManagerSettings& settings, bool has_peers, TimePoint now);

  /// `heartbeat` has a valid thread index and belongs to this cluster or to none.
  /// Returns true if it may call for a new map at once.
  bool record_heartbeat(ServerHeartbeat heartbeat, ConnectionId connection, TimePoint now);
  /// Returns true if heartbeats arrived on `connection`.
  bool record_disconnection(ConnectionId connection);
  void record_stop(const StopNotice& notice, TimePoint now);
  void record_suspects(const SuspectList& list, TimePoint now);
  void record_probe_state(ServerId server, ProbeState state);
  /// While it is set, a server that only its chain neighbours hear is evicted sooner. See CatalogReplies.
  void set_catalog_stalled(bool is_stalled) { is_catalog_stalled_ = is_stalled; }
  /// Call it with each map that the manager adopts.
  void update_map(const ClusterMap& map, TimePoint now);
  /// Call it every kHeartbeatInterval. A longer gap means that this manager was paused.
  void handle_tick(TimePoint now);
  /// Returns the request that is due for `server`, if any.
  std::optional<SurveyRequest> take_survey_request(ServerId id);
  /// Call it before get_observations(), to take the events since the last tick into account.
  void update_crash_verdicts(TimePoint now);

  [[nodiscard]] const std::vector<CrashVote>& get_crash_votes() const { return crashes_.get_votes(); }
  /// If not, its probe must end. A later one starts with a new connection.
  [[nodiscard]] bool needs_probe(ServerIndex& index, const ServerView& server, TimePoint now) const;
  /// Returns the servers against which this manager is a witness.
  [[nodiscard]] std::vector<ServerId> list_suspects(TimePoint now) const;
  /// Returns the value of SuspectList::registries.
  [[nodiscard]] std::vector<StoredRegistryReport> list_suspected_registries(TimePoint now) const;
  [[nodiscard]] Observations get_observations(const ClusterMap& map, TimePoint now) const;
  [[nodiscard]] const ServerViews& get_servers() const { return servers_; }
  /// Returns the failure timeout or, if that is longer, Suspicion::get_overload_timeout().
  [[nodiscard]] Duration get_silence_timeout() const {
    return std::max(failure_timeout_, suspicion_.get_overload_timeout());
  }
  /// Whether this manager has run, and has heard half of the servers or all members, throughout the last failure
  /// timeout.
  [[nodiscard]] bool is_witness(TimePoint now) const;

 private:
  struct PeerSuspects {
    TimePoint receive_time;
    std::vector<ServerId> servers;  // Sorted.
  };

  ServerView& find_or_add_server(const ServerInfo& info, TimePoint now);
  void start_quarantine(ServerView& server, TimePoint now) const;
  /// False after a start or a pause, until silence is meaningful and the queued, stale heartbeats have been read.
  [[nodiscard]] bool has_current_view(TimePoint now) const;
  [[nodiscard]] bool hears_all_members(TimePoint now) const;
  [[nodiscard]] size_t count_suspecting_peers(ServerId server, TimePoint now) const;
  /// Requires another manager as a second witness.
  [[nodiscard]] std::optional<ServerFailure> find_silent_failure(ServerIndex& index, const ServerView& server,
                                                                 TimePoint now) const;
  [[nodiscard]] bool is_candidate(AdmissionCheck& admission, const ServerView& server, TimePoint now) const;
  void collect_reports(const ServerView& server, TimePoint now, PhaseReports& reports) const;

  Duration failure_timeout_;
  Duration report_lifetime_;  // An older heartbeat is no evidence about another server.
  TimePoint tick_time_;
  TimePoint resume_time_;   // The start, or the end of the latest pause.
  TimePoint cut_off_time_;  // When this manager last heard neither half of the available servers nor all members.
  TimePoint map_time_;
  TimePoint registration_time_;      // When a map last listed a new server.
  TimePoint move_resume_time_;       // See Observations::has_recent_stop_drain.
  TimePoint first_stop_drain_time_;  // Of those that overlap.
  Duration quarantine_limit_{};      // Lower while a range needs a server.
  Duration saturation_time_{};       // Rises while a server is saturated, and otherwise falls.
  ClusterMap map_;
  ServerViews servers_;
  std::map<ConnectionId, ServerId> connection_servers_;
  CrashDetector crashes_;
  Suspicion suspicion_;
  std::map<uint32_t, PeerSuspects> peer_suspects_;
  bool is_catalog_stalled_ = false;
};

}  // namespace chainps
