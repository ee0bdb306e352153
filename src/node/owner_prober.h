#pragma once

#include <map>
#include <vector>

#include "chain/server_context.h"
#include "range/session_table.h"

namespace chainps {

/// Finds the paused workers among those whose staged fragments hold up other workers, in sync() or in DiskAdmission.
/// Those must not wait for kOwnerSilenceTimeout, and a client sends nothing while its push waits for another range. A
/// silent owner therefore gets a ClientHeartbeat, which its I/O thread answers. A wrong result costs only a recovery.
/// If the owner has no connection to the head, the gateway of its latest fragment probes and reports it instead.
class OwnerProber {
 public:
  static constexpr Duration kInterval = 100ms;
  /// Once calls take longer than kInterval, every owner is silent at every head. Probing them all would triple a
  /// server's packets, and so prolong the calls that the barrier awaits. See journal/time-at-full-size.md.
  static constexpr size_t kMaxProbesPerInterval = 32;

  explicit OwnerProber(const ServerContext& server) : server_(server) {}

  /// Call it every kInterval. Returns the workers of `sessions` whose owners are connected but do not answer, are cut
  /// off from a range, or have disconnected from this gateway.
  std::vector<WorkerId> probe_owners(const std::vector<SessionRecord>& sessions);

 private:
  struct Silence {
    TimePoint last_frame_time;
    bool is_probed = false;
    uint32_t call_count = 0;  // Without progress. Unlike a duration, it excludes a pause of this thread.
    uint64_t received_bytes = 0;
    uint64_t unsent_bytes = 0;
  };

  Silence update_silence(ClientId owner, Silence silence);
  /// Returns whether the connections of `owner` have moved bytes since `silence` was last measured.
  bool measure_progress(ClientId owner, Silence& silence) const;
  void send_probes(std::vector<ClientId> owners);

  const ServerContext& server_;
  std::map<ClientId, Silence> silences_;
};

}  // namespace chainps
