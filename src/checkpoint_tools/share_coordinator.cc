#include "checkpoint_tools/share_coordinator.h"

#include "base/error.h"
#include "wire/codec.h"

namespace chainps {

void ShareCoordinator::poll_servers(const std::vector<ServerInfo>& servers) {
  constexpr Duration kShareCallTimeout = 5s;
  responses_.clear();
  for (const ServerInfo& server : servers) {
    const auto [entry, is_new] = peers_.try_emplace(server.id, Peer{server});
    ConnectionId& connection = entry->second.connection;
    if (is_new) connection = loop_.open_connection(make_endpoint(server), *this);
    job_.share = plan_.shares[server.id];
    loop_.send_frame(connection, encode_message(job_));
    pending_calls_[connection] = server.id;
  }
  const TimePoint deadline = loop_.get_time() + kShareCallTimeout;
  while (!pending_calls_.empty() && loop_.get_time() < deadline) loop_.run_iteration(deadline - loop_.get_time());
  pending_calls_.clear();
  std::erase_if(peers_, [this](const auto& entry) {
    if (responses_.contains(entry.first)) return false;
    loop_.close_connection(entry.second.connection);
    return true;
  });
  for (const auto& [server, response] : responses_) {
    for (const ShareResponse::FinishedPart& part : response.finished_parts) record_finished_part(part);
  }
  plan_ = plan_shares(part_count_, finished_parts_, responses_);
}

void ShareCoordinator::record_finished_part(const ShareResponse::FinishedPart& part) {
  if (part.index >= part_count_ || !finished_parts_.insert(part.index).second) return;
  row_counts_.resize(std::max(row_counts_.size(), part.row_counts.size()));
  std::ranges::transform(part.row_counts, row_counts_, row_counts_.begin(), std::plus());
}

std::vector<ServerInfo> ShareCoordinator::list_live_servers() const {
  std::vector<ServerInfo> servers;
  servers.reserve(peers_.size());
  for (const auto& [id, peer] : peers_) servers.push_back(peer.server);
  return servers;
}

std::string ShareCoordinator::describe_load_error() const {
  for (const auto& [server, response] : responses_) {
    if (!response.load_error.empty() && plan_.shares.contains(server))
      return fmt::format("server {:?}: {}", peers_.at(server).server.name, response.load_error);
  }
  return {};
}

std::string ShareCoordinator::describe_unheld_part(PartIndex part) const {
  std::string problem =
      fmt::format("no reachable server has an intact copy of {} in {:?}",
                  part + 1 == part_count_ ? "the manifest" : fmt::format("range {}", part), job_.location);
  // A server that has the manifest knows more about the cause than one that never had the checkpoint.
  const auto get_rank = [](const auto& entry) {
    return std::pair(!entry.second.file_error.empty(), !entry.second.held_parts.empty());
  };
  const auto witness = std::ranges::max_element(responses_, {}, get_rank);
  if (witness != responses_.end() && !witness->second.file_error.empty())
    problem += fmt::format(" (server {:?}: {})", peers_.at(witness->first).server.name, witness->second.file_error);
  return problem;
}

void ShareCoordinator::handle_frame(ConnectionId connection, Buffer frame) {
  const auto call = pending_calls_.extract(connection);
  if (auto response = decode_message<ShareResponse>(frame); call && response)
    responses_[call.mapped()] = *std::move(response);
}

void ShareCoordinator::handle_close(ConnectionId connection, CloseReason /*reason*/) {
  pending_calls_.erase(connection);
  const auto peer = std::ranges::find(peers_, connection, [](const auto& entry) { return entry.second.connection; });
  if (peer != peers_.end()) responses_.erase(peer->first);
}

}  // namespace chainps
