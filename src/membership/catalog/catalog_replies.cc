#include "membership/catalog/catalog_replies.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "wire/codec.h"

namespace chainps {

void CatalogReplies::send_response(ConnectionId connection, TableAction action, const TableResponse& response) {
  // A table that was found depends on no later change, which may wait for a server for as long as a cut lasts.
  const bool is_found = action == TableAction::kGet && response.status.is_ok() && response.tables.size() == 1;
  if (response.status.code == StatusCode::kUnavailable || (is_found && is_creation_stored(response.tables[0].id)))
    return transport_.send_frame(connection, encode_message(response));
  responses_.push_back({connection, response, registry_.get_changes().size(), transport_.get_time()});
  send_stored_responses();
}

bool CatalogReplies::is_creation_stored(TableId table) {
  const std::vector<CatalogChange>& changes = registry_.get_changes();
  if (stored_count_ < changes.size()) stored_count_ = std::max(stored_count_, count_stored_changes());
  // The changes before its creation, such as the drop of an earlier table of that name, are then stored too.
  return std::ranges::none_of(changes | std::views::drop(stored_count_),
                              [&](const CatalogChange& change) { return change.table.id == table; });
}

void CatalogReplies::send_stored_responses() {
  if (responses_.empty()) return;
  if (stored_count_ < responses_.back().change_count) stored_count_ = std::max(stored_count_, count_stored_changes());
  for (; !responses_.empty() && responses_.front().change_count <= stored_count_; responses_.pop_front()) {
    transport_.send_frame(responses_.front().connection, encode_message(responses_.front().response));
  }
}

OwnerNumber CatalogReplies::get_stored_owner(Duration failure_timeout) const {
  // A server that only its neighbours hear is evicted after ten timeouts. Two copies outlast one old or empty disk.
  const size_t heard_count = std::ranges::count_if(servers_, [&](const auto& entry) {
    return entry.second.is_available() && entry.second.get_silence(transport_.get_time()) < failure_timeout;
  });
  const size_t server_count = std::min<size_t>(map_.replica_count, std::max<size_t>(heard_count, 2));
  return get_stored_position(registry_.get_highest_owner(), server_count, [this](const ServerView& server) {
    const ServerHeartbeat& heartbeat = server.threads.front().heartbeat;
    if (heartbeat.cluster_id != map_.cluster_id) return OwnerNumber{0};
    // A checkpoint to another disk needs an owner number too, and a lost number only fails a later connect.
    if (!heartbeat.write_error.empty()) return heartbeat.registry.highest_owner;
    return heartbeat.stored_registry.value_or(heartbeat.registry).highest_owner;
  });
}

uint64_t CatalogReplies::count_stored_changes() const {
  return get_stored_position(registry_.get_changes().size(), map_.replica_count, [this](const ServerView& server) {
    const StoredRegistryReport report = server.relayed_registry.value_or(server.get_reported_registry());
    const bool is_prefix = report.cluster_id == map_.cluster_id && registry_.has_prefix(report.version);
    return is_prefix ? report.version.change_count : 0;
  });
}

uint64_t CatalogReplies::get_stored_position(uint64_t own_position, size_t server_count,
                                             const PositionGetter& get_position) const {
  // No data is left to protect.
  if (std::ranges::all_of(map_.ranges, &RangeConfig::is_lost)) return own_position;
  std::vector<uint64_t> positions;
  for (const auto& [id, server] : servers_) {
    if (server.is_available()) positions.push_back(get_position(server));
  }
  if (positions.empty()) return 0;
  std::ranges::sort(positions, std::greater());
  return positions[std::min(server_count, positions.size()) - 1];
}

}  // namespace chainps
