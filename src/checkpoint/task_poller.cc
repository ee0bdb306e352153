#include "checkpoint/task_poller.h"

#include <map>

#include "base/containers.h"
#include "base/error.h"
#include "wire/codec.h"

namespace chainps {
namespace {
constexpr Duration kKeepAliveInterval = 250ms;
}

void CheckpointTaskPoller::set_peers(std::vector<Peer> peers) {
  std::map<std::pair<ServerId, uint32_t>, Peer> previous_peers;
  for (Peer& peer : peers_) previous_peers[{peer.server.id, peer.thread_index}] = std::move(peer);
  peers_ = std::move(peers);
  status_ = {};
  for (Peer& peer : peers_) {
    auto previous = previous_peers.extract({peer.server.id, peer.thread_index});
    if (!previous) {
      peer.connection = transport_.open_connection(make_endpoint(peer.server, peer.thread_index), *this);
      continue;
    }
    std::vector<RangeAssignment> ranges = std::move(peer.request.ranges);
    peer = std::move(previous.mapped());
    if (status_.is_ok()) status_ = peer.status;
    if (ranges == peer.request.ranges) continue;
    peer.request.ranges = std::move(ranges);
    peer.response.is_done = false;
    peer.is_answer_outdated = peer.unanswered_phase.has_value();
  }
  for (const auto& [thread, peer] : previous_peers) transport_.close_connection(peer.connection);
}

CheckpointTaskPoller::~CheckpointTaskPoller() {
  for (const Peer& peer : peers_) transport_.close_connection(peer.connection);
}

void CheckpointTaskPoller::start_phase(CheckpointPhase phase, const std::function<void(Peer&)>& edit_request) {
  for (Peer& peer : peers_) {
    peer.request.phase = phase;
    peer.response.is_done = false;
    edit_request(peer);
  }
  send_requests();
}

void CheckpointTaskPoller::send_requests() {
  const TimePoint now = transport_.get_time();
  for (Peer& peer : peers_) {
    if (!peer.status.is_ok()) continue;
    const Duration elapsed = now - peer.send_time;
    if (peer.unanswered_phase) {
      if (elapsed > kCheckpointSilenceTimeout) record_failure(peer, {StatusCode::kUnavailable, "it does not answer"});
    } else if (!peer.response.is_done || elapsed >= kKeepAliveInterval) {
      const Buffer part = peer.unsent_manifest.slice(0, std::min(peer.unsent_manifest.size(), kTargetRequestBytes));
      peer.unsent_manifest.remove_prefix(part.size());
      peer.request.manifest_part.assign(part.data(), part.data() + part.size());
      transport_.send_frame(peer.connection, encode_message(peer.request));
      peer.unanswered_phase = peer.request.phase;
      peer.send_time = now;
    }
  }
}

void CheckpointTaskPoller::send_end(CheckpointPhase phase) {
  for (Peer& peer : peers_) {
    peer.request.phase = phase;
    transport_.send_frame(peer.connection, encode_message(peer.request));
  }
}

bool CheckpointTaskPoller::is_phase_done() const {
  return std::ranges::all_of(peers_, &CheckpointResponse::is_done, &Peer::response);
}

void CheckpointTaskPoller::handle_frame(ConnectionId connection, Buffer frame) {
  Peer& peer = *find_element(peers_, connection, &Peer::connection);
  std::optional<CheckpointResponse> response = decode_message<CheckpointResponse>(frame);
  if (!response) return record_failure(peer, {StatusCode::kInvalidArgument, "its response is malformed"});
  if (!response->status.is_ok()) record_failure(peer, response->status);
  const bool is_outdated = std::exchange(peer.is_answer_outdated, false);
  if (std::exchange(peer.unanswered_phase, std::nullopt) == peer.request.phase && !is_outdated) {
    peer.response = *std::move(response);
  }
}

void CheckpointTaskPoller::handle_close(ConnectionId connection, CloseReason /*reason*/) {
  record_failure(*find_element(peers_, connection, &Peer::connection),
                 {StatusCode::kUnavailable, "the connection failed"});
}

void CheckpointTaskPoller::record_failure(Peer& peer, const Status& status) {
  if (peer.status.is_ok()) peer.status = make_status(status.code, "server {:?}: {}", peer.server.name, status.message);
  if (status_.is_ok()) status_ = peer.status;
}

}  // namespace chainps
