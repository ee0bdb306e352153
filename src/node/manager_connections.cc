#include "node/manager_connections.h"

#include "base/containers.h"
#include "wire/chain_messages.h"

namespace chainps {
namespace {

/// Managers do not answer heartbeats, so only a ping reveals a connection that no longer carries them.
constexpr int kReportsPerPing = 20;

/// Invariant: a worker is reported as expired only while it has no connection. It may have reconnected since `frame`
/// was built, and otherwise the next sweep reports it again.
Buffer remove_expiry_report(const Buffer& frame) {
  std::optional<ServerHeartbeat> heartbeat = decode_message<ServerHeartbeat>(frame);
  if (!heartbeat) return frame;  // A stop notice.
  heartbeat->expired_workers.clear();
  return encode_message(*heartbeat);
}

}  // namespace

ManagerConnections::ManagerConnections(Transport& transport, const std::vector<std::string>& addresses,
                                       FrameHandler frame_handler)
    : transport_(transport), frame_handler_(std::move(frame_handler)) {
  for (const std::string& address : addresses) managers_.push_back({address});
}

bool ManagerConnections::send_reports(const std::vector<ThreadReport>& reports, Duration interval) {
  const bool is_ping_due = transport_.get_time() >= next_ping_time_;
  if (is_ping_due) next_ping_time_ = transport_.get_time() + kReportsPerPing * interval;
  bool is_complete = true;
  for (auto& [address, connection, is_open, unanswered_ping_count, skipped_reports] : managers_) {
    if (connection == ConnectionId{}) connection = transport_.open_connection({address}, *this);
    if (transport_.get_queued_bytes(connection) > 0) {
      skipped_reports = reports;
      is_complete = is_complete && !is_open;
      continue;
    }
    skipped_reports.clear();
    for (const auto& [thread_index, frame] : reports)
      send_on_channel(transport_, make_channel(connection, thread_index), frame);
    if (!is_ping_due) continue;
    transport_.send_frame(connection, encode_message(LinkPing{}));
    // The manager of a large cluster may be seconds behind, and would stay so if all servers replaced their
    // connections.
    if (++unanswered_ping_count > (interval > kHeartbeatInterval ? 1 : 0)) transport_.expect_input(connection);
  }
  return is_complete;
}

void ManagerConnections::handle_open(ConnectionId connection) {
  // A crash verdict waits for the end of these connections, which like chain links close early when the process dies.
  transport_.set_send_mode(connection, SendMode::kChainLink);
  Manager& manager = *find_element(managers_, connection, &Manager::connection);
  manager.is_open = true;
  // The queued heartbeat may be seconds old. If it precedes the first map, a manager of any cluster would accept it.
  for (const auto& [thread_index, frame] : std::exchange(manager.skipped_reports, {}))
    send_on_channel(transport_, make_channel(connection, thread_index), remove_expiry_report(frame));
}

void ManagerConnections::handle_frame(ConnectionId connection, Buffer frame) {
  find_element(managers_, connection, &Manager::connection)->unanswered_ping_count = 0;
  const std::optional<ConnectionId> channel = channels_.route_frame(connection, frame);
  if (channel && get_frame_type(frame) != LinkPing::kType) frame_handler_(*channel, frame);
}

void ManagerConnections::handle_close(ConnectionId connection, CloseReason /*reason*/) {
  channels_.remove_connection(connection);
  Manager& manager = *find_element(managers_, connection, &Manager::connection);
  manager.connection = {};
  manager.is_open = false;
  manager.unanswered_ping_count = 0;
}

}  // namespace chainps
