#include "membership/server_channels.h"

#include "base/log.h"
#include "membership/store/map_recovery.h"
#include "wire/thread_channels.h"

namespace chainps {
namespace {

/// About 3 ms of encryption and socket writes, each of which costs as much as kBytesPerSocketWrite.
constexpr size_t kMaxMapBytesPerIteration = 2 * kMiB;
constexpr size_t kBytesPerSocketWrite = 8 * kKiB;

}  // namespace

void ServerChannels::answer_heartbeat(ConnectionId connection, const ServerHeartbeat& heartbeat,
                                      const std::optional<MapFence>& fence, bool may_send_map) {
  Channel& channel = channels_[connection];
  channel.server_name = heartbeat.server.name;
  channel.is_first_thread = heartbeat.thread_index == 0;
  channel.may_send_map = may_send_map;
  // Versions of different clusters are not comparable.
  const ClusterId previous_cluster = std::exchange(channel.cluster_id, heartbeat.cluster_id);
  if (previous_cluster != ClusterId{} && previous_cluster != heartbeat.cluster_id) channel.map_version = kNoMapVersion;
  if (channel.is_rejected || is_backlogged(get_channel_connection(connection))) return;

  channel.map_version = std::max(channel.map_version, heartbeat.map_version);
  send_map(connection, channel);
  request_map(connection, channel, heartbeat.map_version);
  if (fence && heartbeat.promise.fence.min_version < fence->min_version) {
    send_on_channel(transport_, connection, encode_message(MapFenceRequest{cluster_id_, *fence}));
  }
  if (!channel.is_first_thread) return;
  if (map_version_ != kNoMapVersion && heartbeat.cluster_id == cluster_id_)
    exchange_registry(connection, heartbeat.registry);
  const auto hint = prefault_hints_.find(heartbeat.server.id);
  const uint64_t prefault_bytes = hint == prefault_hints_.end() ? 0 : hint->second;
  if (std::exchange(channel.prefault_bytes, prefault_bytes) != prefault_bytes) {
    send_on_channel(transport_, connection, encode_message(PrefaultHint{prefault_bytes}));
  }
}

void ServerChannels::grant_clock(ConnectionId connection) {
  TimePoint& next_grant_time = channels_.at(connection).next_grant_time;
  if (transport_.get_time() < next_grant_time || is_backlogged(get_channel_connection(connection))) return;
  next_grant_time = transport_.get_time() + ClockGrant::kInterval;
  send_on_channel(transport_, connection, encode_message(ClockGrant{cluster_id_}));
}

// The answers to the other threads' reports of the same heartbeat are no backlog.
bool ServerChannels::is_backlogged(ConnectionId connection) {
  const std::pair current(connection, transport_.get_time());
  if (transport_.get_queued_bytes(connection) == 0) last_idle_connection_ = current;
  return last_idle_connection_ != current;
}

void ServerChannels::reject_connection(ConnectionId connection, std::string_view reason) {
  Channel& channel = channels_[connection];
  if (!std::exchange(channel.is_rejected, true)) write_error("ignoring server {}: {}", channel.server_name, reason);
}

bool ServerChannels::is_rejected(ConnectionId connection) const {
  const auto channel = channels_.find(connection);
  return channel != channels_.end() && channel->second.is_rejected;
}

void ServerChannels::set_map(const ClusterMap& map) {
  // A recovered map succeeds every lineage.
  if (map.version >= map_version_ + kRecoveryVersionGap) {
    for (auto& [connection, channel] : channels_) channel.is_rejected = false;
  }
  if (std::exchange(cluster_id_, map.cluster_id) != map.cluster_id) {
    for (auto& [connection, channel] : channels_) channel.requested_version = kNoMapVersion;
  }
  map_version_ = map.version;
}

void ServerChannels::broadcast_map() {
  for (auto& [connection, channel] : channels_) send_map(connection, channel);
}

void ServerChannels::broadcast_registry() {
  for (const Buffer& frame :
       registry_.encode_updates(std::exchange(broadcast_version_, registry_.get_version()), cluster_id_)) {
    for (const auto& [connection, channel] : channels_) {
      if (channel.is_first_thread && !channel.is_rejected) send_on_channel(transport_, connection, frame);
    }
  }
}

void ServerChannels::send_map(ConnectionId connection, Channel& channel) {
  if (channel.is_rejected || !channel.may_send_map || channel.map_version >= map_version_) return;
  send_timer_.fire_within(0s);
  if (sent_map_bytes_ >= kMaxMapBytesPerIteration) {
    delayed_connections_.insert(connection);
    return;
  }
  const MapVersion known_version = std::exchange(channel.map_version, map_version_);
  const Buffer& frame =
      map_frames_.get_frame(std::exchange(channel.needs_whole_map, false) ? kNoMapVersion : known_version);
  sent_map_bytes_ += kBytesPerSocketWrite + frame.size();
  send_on_channel(transport_, connection, frame);
}

void ServerChannels::send_delayed_maps() {
  sent_map_bytes_ = 0;
  while (!delayed_connections_.empty() && sent_map_bytes_ < kMaxMapBytesPerIteration) {
    const auto channel = channels_.find(delayed_connections_.extract(delayed_connections_.begin()).value());
    if (channel != channels_.end()) send_map(channel->first, channel->second);
  }
}

bool ServerChannels::resend_whole_map(ConnectionId connection) {
  const auto channel = channels_.find(connection);
  if (channel == channels_.end()) return false;
  channel->second.map_version = kNoMapVersion;  // The next heartbeat tells whether it still lacks the map.
  channel->second.needs_whole_map = true;
  channel->second.may_send_map = false;
  return true;
}

// Every server announces a new map within one heartbeat interval, and one copy is enough.
void ServerChannels::request_map(ConnectionId connection, Channel& channel, MapVersion server_version) {
  const TimePoint now = transport_.get_time();
  if (server_version <= std::max(map_version_, channel.requested_version) || now < next_request_time_) return;
  channel.requested_version = server_version;
  next_request_time_ = now + kHeartbeatInterval / 5;
  send_on_channel(transport_, connection, encode_message(MapRequest{map_version_}));
}

void ServerChannels::exchange_registry(ConnectionId connection, const RegistryVersion& server_version) {
  const RegistryVersion version = registry_.get_version();
  if (!registry_.has_prefix(server_version))
    send_on_channel(transport_, connection, encode_message(RegistryRequest{version}));
  // Only the copy with more changes can tell what the other lacks.
  if (version.change_count < server_version.change_count) return;
  for (Buffer& frame : registry_.encode_updates(server_version, cluster_id_))
    send_on_channel(transport_, connection, std::move(frame));
}

}  // namespace chainps
