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
  const auto [map, base_version] = decode_message<MapUpdate>(frame).value();
  // A server encodes the map that it has assembled from deltas, so this also checks those.
  const MapIdentity version{map.origin.restore_generation, map.version, base_version,
                            map.lineage.empty() ? 0 : map.lineage.back()};
  for (const auto& [other_hash, other] : map_versions_) {
    if (other.restore_generation == version.restore_generation && other.version == version.version &&
        (other.base_version == version.base_version || other.tag != version.tag))
      throw Violation("unique epochs: two different maps have version {}", map.version);
  }
  map_versions_[hash] = version;
}

}  // namespace chainps::simulation
