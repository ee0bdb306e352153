#pragma once

#include <map>

#include "wire/control_messages.h"
#include "wire/transport.h"

namespace chainps {

/// The connections on which heartbeats arrive. Over them the manager and each server exchange whichever map and
/// registry are newer.
class ServerChannels {
 public:
  ServerChannels(Transport& transport, const Registry& registry) : transport_(transport), registry_(registry) {}

  /// `may_send_map` also applies to the broadcasts until the connection's next heartbeat.
  void answer_heartbeat(ConnectionId connection, const ServerHeartbeat& heartbeat, const std::optional<MapFence>& fence,
                        bool may_send_map);
  void remove_connection(ConnectionId connection) { channels_.erase(connection); }
  /// Marks a server whose map cannot be reconciled with this manager's. Its heartbeats must not count.
  void reject_connection(ConnectionId connection, std::string_view reason);
  [[nodiscard]] bool is_rejected(ConnectionId connection) const;

  void set_map(const ClusterMap& map);
  /// Sends the map to all servers now, instead of in answer to their next heartbeats.
  void broadcast_map();
  /// Likewise for what the registry has gained since the previous call.
  void broadcast_registry();
  /// Returns the map as a MapUpdate.
  [[nodiscard]] const Buffer& get_map_frame() const { return map_frame_; }
  void set_prefault_hints(std::map<ServerId, uint64_t> hints) { prefault_hints_ = std::move(hints); }

 private:
  struct Channel {
    std::string server_name;
    ClusterId cluster_id{};    // Of the server's map.
    MapVersion map_version{};  // The newest that the server has or was sent.
    MapVersion requested_version{};
    std::optional<uint64_t> prefault_bytes;
    bool is_first_thread = false;
    bool is_rejected = false;
    bool may_send_map = false;
  };

  void send_map(ConnectionId connection, Channel& channel);
  void request_map(ConnectionId connection, Channel& channel, MapVersion server_version);
  void exchange_registry(ConnectionId connection, const RegistryVersion& server_version);

  Transport& transport_;
  const Registry& registry_;
  std::map<ConnectionId, Channel> channels_;
  ClusterId cluster_id_{};
  MapVersion map_version_{};
  Buffer map_frame_;
  RegistryVersion broadcast_version_;
  TimePoint next_request_time_;
  std::map<ServerId, uint64_t> prefault_hints_;
};

}  // namespace chainps
