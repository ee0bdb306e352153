#include "node/owner_prober.h"

#include <algorithm>
#include <ranges>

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
  if (silence.is_probed) silence.call_count = measure_progress(owner, silence) ? 0 : silence.call_count + 1;
  return silence;
}

bool OwnerProber::measure_progress(ClientId owner, Silence& silence) const {
  const uint64_t previous_received_bytes = std::exchange(silence.received_bytes, 0);
  const uint64_t previous_unsent_bytes = std::exchange(silence.unsent_bytes, 0);
  for (const ConnectionId connection : server_.clients.get_connections(owner)) {
    const PathStatistics statistics = server_.transport.get_path_statistics(connection);
    silence.received_bytes += statistics.received_bytes;
    silence.unsent_bytes += statistics.unsent_bytes + server_.transport.get_queued_bytes(connection);
  }
  return silence.received_bytes != previous_received_bytes || silence.unsent_bytes < previous_unsent_bytes;
}

// The longest silences go first. A live owner's answer ends its silence, so it cannot keep a paused one waiting.
void OwnerProber::send_probes(std::vector<ClientId> owners) {
  std::ranges::stable_sort(owners, {}, [this](ClientId owner) { return silences_.at(owner).last_frame_time; });
  for (const ClientId owner : owners | std::views::take(kMaxProbesPerInterval)) {
    Silence& silence = silences_.at(owner);
    silence.is_probed = true;
    measure_progress(owner, silence);
    server_.transport.send_frame(server_.clients.get_connections(owner).front(), encode_message(ClientHeartbeat{}));
  }
}

std::vector<WorkerId> OwnerProber::probe_owners(const std::vector<SessionRecord>& sessions) {
  std::map<ClientId, Silence> previous = std::exchange(silences_, {});
  std::vector<WorkerId> workers;
  std::vector<ClientId> unprobed_owners;
  for (const SessionRecord& session : sessions) {
    const ClientId owner{session.owner};
    const bool is_own_client =
        server_.clients.is_connected(owner) || server_.gateway.get_awaited_owners().contains(owner);
    if (const auto thread_index = server_.clients.find_thread(owner); thread_index && !is_own_client)
      server_.gateway.request_owner_probe(*thread_index, owner, session.worker);
    if (!is_own_client || silences_.contains(owner)) continue;
    const Silence& silence = silences_[owner] = update_silence(owner, previous[owner]);
    const bool is_silent =
        server_.clients.is_connected(owner) && silence.last_frame_time == previous[owner].last_frame_time;
    if (is_silent && !silence.is_probed) unprobed_owners.push_back(owner);
    const bool is_cut_off = server_.clients.is_connected(owner) && server_.clients.is_cut_off(owner);
    if (silence.call_count < kMaxSilentCallCount && !is_cut_off) continue;
    record_probe(is_cut_off ? "owner_is_cut_off" : "owner_ignores_probe");
    workers.push_back(session.worker);
  }
  send_probes(std::move(unprobed_owners));
  return workers;
}

}  // namespace chainps
