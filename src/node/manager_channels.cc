#include "node/manager_channels.h"

namespace chainps {
namespace {

/// Bounds the memory of the reports that wait for a stuck thread 0.
constexpr int64_t kMaxPostedReportCount = 64;

}  // namespace

ManagerChannels::ManagerChannels(Transport& transport, const std::vector<std::string>& addresses,
                                 const ServerInfo& server, uint32_t thread_index, const ClusterMap& map,
                                 BatchPoster post_batch, ManagerConnections::FrameHandler frame_handler)
    : transport_(transport),
      thread_index_(thread_index),
      thread_count_(server.thread_count),
      post_batch_(std::move(post_batch)),
      frame_handler_(std::move(frame_handler)) {
  if (thread_index != 0) return;
  connections_.emplace(transport, addresses, std::bind_front(&ManagerChannels::route_manager_frame, this));
  sender_.emplace(transport, *connections_, map);
}

void ManagerChannels::send_report(HeartbeatSender::Report report) {
  if (sender_) return sender_->record_report(0, std::move(report), transport_.get_time());
  if (receipt_.use_count() > kMaxPostedReportCount) return;
  post_frame(0, make_channel({}, thread_index_),
             std::visit([](const auto& message) { return encode_message(message); }, report));
}

void ManagerChannels::send_frame(ConnectionId channel, Buffer frame) {
  if (thread_index_ != 0) return post_frame(0, channel, std::move(frame));
  send_on_channel(transport_, channel, std::move(frame));
}

void ManagerChannels::route_manager_frame(ConnectionId channel, const Buffer& frame) {
  const uint32_t thread_index = get_channel_thread(channel);
  if (thread_index == 0) return frame_handler_(channel, frame);
  if (thread_index < thread_count_) post_frame(thread_index, channel, frame);
}

void ManagerChannels::post_frame(uint32_t thread_index, ConnectionId channel, Buffer frame) {
  post_batch_(thread_index,
              {.receipt = receipt_, .manager_frame = {{channel, std::move(frame), transport_.get_time()}}});
}

void ManagerChannels::handle_relayed_frame(const RelayedManagerFrame& relayed) {
  if (thread_index_ != 0) return frame_handler_(relayed.channel, relayed.frame);
  if (get_channel_connection(relayed.channel) != ConnectionId{}) return send_frame(relayed.channel, relayed.frame);
  dispatch_message<ServerHeartbeat, StopNotice>(relayed.frame, [&](auto& report) {
    sender_->record_report(get_channel_thread(relayed.channel), std::move(report), relayed.post_time);
  });
}

}  // namespace chainps
