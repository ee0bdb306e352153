#include "checkers/frame_monitor.h"

#include "runtime/trace.h"
#include "wire/codec.h"
#include "wire/control_messages.h"

namespace chainps::simulation {

void FrameMonitor::check_frame(const Buffer& frame) {
  if (get_frame_type(frame) == FrameType::kRequest)
    has_mergeable_pushes_ |= (get_header<RequestHeader>(frame).flags & kMergeable) != 0;
  if (get_frame_type(frame) == FrameType::kReply) check_reply(frame);
  if (get_frame_type(frame) == FrameType::kMapUpdate) check_map(frame);
}

void FrameMonitor::check_reply(const Buffer& frame) {
  const auto& reply = get_header<ReplyHeader>(frame);
  if (reply.index == kNoLogIndex || (has_mergeable_pushes_ && reply.operation == Operation::kStage)) return;
  const std::pair request(reply.client, reply.request_id);
  if (answered_requests_.try_emplace({reply.range, reply.index}, request).first->second != request) {
    throw Violation("complete log: range {} answered two requests with index {}", to_underlying(reply.range),
                    reply.index);
  }
}

void FrameMonitor::check_map(const Buffer& frame) {
  const uint64_t hash = hash_bytes(frame.get_bytes());
  if (map_versions_.contains(hash)) return;
  const ClusterMap map = decode_message<MapUpdate>(frame)->map;
  const std::pair version(map.origin.restore_generation, map.version);
  for (const auto& [other_hash, other_version] : map_versions_) {
    if (other_version == version) throw Violation("unique epochs: two different maps have version {}", map.version);
  }
  map_versions_[hash] = version;
}

}  // namespace chainps::simulation
