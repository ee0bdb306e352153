#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <map>
#include <set>

#include "wire/control_messages.h"
#include "wire/map_frames.h"
#include "wire/transport.h"

namespace chainps {

/// The channels (wire/thread_channels.h) on which heartbeats arrive, here called connections. Over them the manager and
/// each server thread exchange whichever map and registry are newer.
class ServerChannels {
 public:
  /// `registry` and `map` are the manager's current ones.
  ServerChannels(Transport& transport, const Registry& registry, const ClusterMap& map)
      : transport_(transport), registry_(registry), map_frames_(map) {}

  /// `may_send_map` also applies to the broadcasts until the connection's next heartbeat.
  void answer_heartbeat(ConnectionId connection, const ServerHeartbeat& heartbeat, const std::optional<MapFence>& fence,
                        bool may_send_map);
  /// Sends a ClockGrant if one is due.
  void grant_clock(ConnectionId connection);
  void remove_connection(ConnectionId connection) { channels_.erase(connection); }
  /// Marks a server whose map cannot be reconciled with this manager's. Its heartbeats must not count.
  void reject_connection(ConnectionId connection, std::string_view reason);
  [[nodiscard]] bool is_rejected(ConnectionId connection) const;

  void set_map(const ClusterMap& map);
  /// Sends the map to all servers now, instead of in answer to their next heartbeats.
  void broadcast_map();
  /// Likewise for what the registry has gained since the previous call.
  void broadcast_registry();
  /// Returns the whole map as a MapUpdate.
  const Buffer& get_map_frame() { return map_frames_.get_frame(); }
  /// Call it if a delta did not apply. Returns false if `connection` is not that of a server.
  bool resend_whole_map(ConnectionId connection);
  void set_prefault_hints(std::map<ServerId, uint64_t> hints) { prefault_hints_ = std::move(hints); }

 private:
  struct Channel {
    std::string server_name;
    ClusterId cluster_id{};    // Of the server's map.
    MapVersion map_version{};  // The newest that the server has or was sent.
    MapVersion requested_version{};
    std::optional<uint64_t> prefault_bytes;
    TimePoint next_grant_time;
    bool is_first_thread = false;
    bool is_rejected = false;
    bool may_send_map = false;
    bool needs_whole_map = false;
  };

  bool is_backlogged(ConnectionId connection);
  void send_map(ConnectionId connection, Channel& channel);
  void send_delayed_maps();
  void request_map(ConnectionId connection, Channel& channel, MapVersion server_version);
  void exchange_registry(ConnectionId connection, const RegistryVersion& server_version);

  Transport& transport_;
  const Registry& registry_;
  boost::unordered_flat_map<ConnectionId, Channel> channels_;
  ClusterId cluster_id_{};
  MapVersion map_version_{};
  MapFrames map_frames_;
  // Maps for thousands of connections are spread over several iterations of the event loop.
  size_t sent_map_bytes_ = 0;  // Since `send_timer_` last fired.
  std::set<ConnectionId> delayed_connections_;
  Timer send_timer_{transport_, [this] { send_delayed_maps(); }};
  RegistryVersion broadcast_version_;
  std::pair<ConnectionId, TimePoint> last_idle_connection_;
  TimePoint next_request_time_;
  std::map<ServerId, uint64_t> prefault_hints_;
};

}  // namespace chainps
