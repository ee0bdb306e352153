#include "node/owner_prober.h"

#include "base/test_hooks.h"

namespace chainps {
namespace {
/// Together with the turn of one failed manager, it stays below the 2 s of guarantee 4.
constexpr uint32_t kMaxSilentCallCount = 6;
}  // namespace

OwnerProber::Silence OwnerProber::update_silence(ClientId owner, Silence silence) {
  if (!server_.clients.is_connected(owner)) return {.call_count = silence.call_count + 1};
  const TimePoint last_frame_time = server_.clients.get_last_frame_time(owner);
  if (last_frame_time != silence.last_frame_time) return {last_frame_time};

  // On a slow link, the probe or its answer may wait behind one large frame.
  Silence next{last_frame_time, /*is_probed=*/true};
  const std::span<const ConnectionId> connections = server_.clients.get_connections(owner);
  for (const ConnectionId connection : connections) {
    const PathStatistics statistics = server_.transport.get_path_statistics(connection);
    next.received_bytes += statistics.received_bytes;
    next.unsent_bytes += statistics.unsent_bytes + server_.transport.get_queued_bytes(connection);
  }
  const bool has_progress = next.received_bytes != silence.received_bytes || next.unsent_bytes < silence.unsent_bytes;
  if (!silence.is_probed) {
    server_.transport.send_frame(connections.front(), encode_message(ClientHeartbeat{}));
  } else if (!has_progress) {
    next.call_count = silence.call_count + 1;
  }
  return next;
}

std::vector<WorkerId> OwnerProber::probe_owners(const std::vector<SessionRecord>& sessions) {
  std::map<ClientId, Silence> previous = std::exchange(silences_, {});
  std::vector<WorkerId> workers;
  for (const SessionRecord& session : sessions) {
    const ClientId owner{session.owner};
    const bool is_own_client =
        server_.clients.is_connected(owner) || server_.gateway.get_awaited_owners().contains(owner);
    if (const auto thread_index = server_.clients.find_thread(owner); thread_index && !is_own_client)
      server_.gateway.request_owner_probe(*thread_index, owner, session.worker);
    if (!is_own_client || silences_.contains(owner)) continue;
    const Silence& silence = silences_[owner] = update_silence(owner, previous[owner]);
    if (silence.call_count < kMaxSilentCallCount) continue;
    record_probe("owner_ignores_probe");
    workers.push_back(session.worker);
  }
  return workers;
}

}  // namespace chainps
