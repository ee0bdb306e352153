#pragma once

#include <map>
#include <optional>
#include <vector>

#include "wire/codec.h"
#include "wire/transport.h"

// A server has one connection to each manager, which carries a **channel** for each of its threads. A channel has the
// id of its connection, with the thread's index in the top byte, so that of thread 0 is the connection itself.
namespace chainps {

/// The next frame on the connection belongs to the channel of this thread, instead of that of thread 0.
struct ThreadSelector {
  static constexpr FrameType kType = FrameType::kThreadSelector;
  uint8_t thread_index = 0;
};

static_assert(kMaxServerThreadCount - 1 <= UINT8_MAX);
inline constexpr int kChannelThreadShift = 56;

constexpr ConnectionId make_channel(ConnectionId connection, uint32_t thread_index) {
  return ConnectionId{to_underlying(connection) | uint64_t{thread_index} << kChannelThreadShift};
}
constexpr uint8_t get_channel_thread(ConnectionId channel) { return to_underlying(channel) >> kChannelThreadShift; }
constexpr ConnectionId get_channel_connection(ConnectionId channel) {
  return ConnectionId{to_underlying(channel) % (uint64_t{1} << kChannelThreadShift)};
}

inline void send_on_channel(Transport& transport, ConnectionId channel, Buffer frame) {
  const ConnectionId connection = get_channel_connection(channel);
  if (channel != connection)
    transport.send_frame(connection, encode_message(ThreadSelector{get_channel_thread(channel)}));
  transport.send_frame(connection, std::move(frame));
}

/// Tells the channel of each received frame.
class ChannelDemultiplexer {
 public:
  /// Returns nullopt if `frame` is a ThreadSelector.
  std::optional<ConnectionId> route_frame(ConnectionId connection, const Buffer& frame) {
    if (const auto selector = decode_message<ThreadSelector>(frame)) {
      Selection& selection = selections_[connection];
      selection = {selector->thread_index, std::max(selection.highest_index, selector->thread_index)};
      return std::nullopt;
    }
    const auto selection = selections_.find(connection);
    return make_channel(connection,
                        selection == selections_.end() ? 0 : std::exchange(selection->second.next_index, 0));
  }

  /// Returns at least the channels that have had a frame.
  std::vector<ConnectionId> remove_connection(ConnectionId connection) {
    const auto selection = selections_.extract(connection);
    std::vector channels = {connection};
    while (selection && channels.size() <= selection.mapped().highest_index)
      channels.push_back(make_channel(connection, channels.size()));
    return channels;
  }

 private:
  struct Selection {
    uint8_t next_index = 0;
    uint8_t highest_index = 0;
  };

  std::map<ConnectionId, Selection> selections_;
};

}  // namespace chainps
