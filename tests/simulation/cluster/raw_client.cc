#include "cluster/raw_client.h"

#include "wire/codec.h"
#include "wire/control_messages.h"

namespace chainps::simulation {

std::optional<ReplyCode> RawClient::call_head(const ClusterMap& map, const RangeConfig& range, const Buffer& request) {
  VirtualLoop& loop = get_loop();
  auto& header = get_header<RequestHeader>(request);
  header.range = range.id;
  header.epoch = range.epoch;
  header.arc = range.arc;
  header.client = ClientId{loop.generate_random() | kToolClientBit};

  const ServerInfo& head = map.find_server(range.members.front())->info;
  const ConnectionId connection = loop.open_connection(make_endpoint(head, range.get_thread_index(head)), *this);
  loop.send_frame(connection, encode_message(ClientHello{map.cluster_id, header.client}));
  loop.send_frame(connection, request);
  scheduler_.run_until([this] { return reply_code_.has_value(); }, kReplyTimeout);
  loop.close_connection(connection);
  return std::exchange(reply_code_, std::nullopt);
}

void RawClient::send_to_manager(const std::string& manager_address, const Buffer& frame) {
  get_loop().send_frame(get_loop().open_connection({manager_address}, *this), frame);
}

void RawClient::handle_frame(ConnectionId /*connection*/, Buffer frame) {
  if (get_frame_type(frame) == FrameType::kReply) reply_code_ = get_header<ReplyHeader>(frame).code;
}

}  // namespace chainps::simulation
