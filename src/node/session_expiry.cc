#include "node/session_expiry.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace chainps {

std::vector<WorkerId> SessionExpiry::sweep_sessions(const SessionTable& sessions, const Arc& arc) {
  constexpr size_t kMaxReportedCount = 1024;
  const TimePoint now = server_.transport.get_time();
  std::vector<std::pair<WorkerId, TimePoint>> disconnected;
  const auto relayed_clients = server_.clients.take_relayed_clients();
  for (const SessionRecord& record : sessions.list_deletable_records(arc)) {
    const ClientId client{record.owner};
    const bool is_connected = server_.clients.find_thread(client) && !is_bug_seeded("connected_session_expires");
    if (is_connected || relayed_clients.contains(client)) continue;
    disconnected.emplace_back(*disconnection_times_.try_emplace(record.worker, now).first);
  }
  disconnection_times_ = {disconnected.begin(), disconnected.end()};
  if (disconnected.size() <= server_.limits.disconnected_session_count) return {};

  const size_t count = std::min(disconnected.size() - server_.limits.disconnected_session_count, kMaxReportedCount);
  std::ranges::partial_sort(disconnected, disconnected.begin() + static_cast<ptrdiff_t>(count), {},
                            [](const auto& entry) { return std::pair(entry.second, entry.first); });
  disconnected.resize(count);
  std::vector<WorkerId> expired;
  for (const auto& [worker, time] : disconnected) {
    if (now - time >= server_.limits.session_expiry_delay) expired.push_back(worker);
  }
  return expired;
}

}  // namespace chainps
