#include "cluster/descriptions.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <boost/describe/enum.hpp>
#include <boost/describe/enum_to_string.hpp>

#include "wire/chain_messages.h"
#include "wire/codec.h"
#include "wire/control_messages.h"

namespace chainps {

BOOST_DESCRIBE_ENUM(FrameType, kClientHello, kConnectionError, kMapNotice, kMapRequest, kPrefaultHint, kCommitNotice,
                    kLinkHello, kRelayedReply, kLogOffer, kSync, kAcknowledge, kStreamBegin, kStreamFragment,
                    kStreamChunk, kStreamApply, kStreamEnd, kStreamEcho, kJoinerLogRequest, kJoinerLogBatch,
                    kOpenSessionRequest, kOpenSessionResponse, kTableRequest, kTableResponse, kRegistryRequest,
                    kRegistryUpdate, kCachedRequest, kCachedEntry)
BOOST_DESCRIBE_ENUM(Operation, kStage, kPull, kCommit, kFence, kResolve, kCloseSession, kBarrier, kCreateTable,
                    kDropTable, kDigest, kAnnounceFragment)
BOOST_DESCRIBE_ENUM(ReplyCode, kOk, kRetry, kWrongRoute, kStaleBallot, kSuperseded, kNoSession, kUnknownTable,
                    kDroppedTable, kInvalidRequest, kMemoryLimit, kApplying, kLaterPush, kProbeOwner, kAlteredTable,
                    kDeferred, kSendFragment)

namespace simulation {
namespace {

template <class Enum>
std::string get_enum_name(Enum value) {
  return boost::describe::enum_to_string(value, std::to_string(to_underlying(value)).c_str());
}

std::string describe_servers(const ClusterMap& map, const std::vector<ServerId>& servers) {
  std::vector<std::string> names;
  names.reserve(servers.size());
  for (const ServerId server : servers) names.push_back(map.find_server(server)->info.name);
  return fmt::format("[{}]", fmt::join(names, " "));
}

}  // namespace

std::string describe_range(const ClusterMap& map, const RangeConfig& range) {
  std::string text = fmt::format("range {} epoch {} members {}", to_underlying(range.id), range.epoch,
                                 describe_servers(map, range.members));
  if (range.is_sealed) text += " sealed";
  if (!range.merged_parts.empty()) text += fmt::format(" merged from {} parts", range.merged_parts.size());
  if (!range.joiners.empty()) text += " joiners " + describe_servers(map, range.joiners);
  for (const FormerMember& former_member : range.former_members) {
    text += fmt::format(" former member {} since {}", describe_servers(map, {former_member.server}),
                        former_member.eviction_epoch);
  }
  if (range.rebuild) {
    text += fmt::format(" rebuild {} from {}", describe_servers(map, {range.rebuild->target}),
                        describe_servers(map, range.rebuild->sources));
  }
  return range.is_lost ? text + " lost" : text;
}

bool is_periodic_frame(const Buffer& frame) {
  const FrameType type = get_frame_type(frame);
  return type == FrameType::kServerHeartbeat || type == FrameType::kThreadSelector || type == FrameType::kSuspectList ||
         type == FrameType::kClientHeartbeat || type == FrameType::kLinkPing || type == FrameType::kClockGrant;
}

std::string describe_frame(const Buffer& frame) {
  const FrameType type = get_frame_type(frame);
  if (type == FrameType::kRequest) {
    const auto& request = get_header<RequestHeader>(frame);
    return fmt::format("{} range {} epoch {} index {} request {:x}/{:x} round {} commit {} sequence {}",
                       get_enum_name(request.operation), to_underlying(request.range), request.epoch, request.index,
                       to_underlying(request.client), request.request_id, request.ballot.round, request.commit.sequence,
                       request.sequence);
  }
  if (type == FrameType::kReply) {
    const auto& reply = get_header<ReplyHeader>(frame);
    return fmt::format("{} to {} range {} index {} request {:x}/{:x}", get_enum_name(reply.code),
                       get_enum_name(reply.operation), to_underlying(reply.range), reply.index,
                       to_underlying(reply.client), reply.request_id);
  }
  if (type >= FrameType::kRelayedReply && type <= FrameType::kCachedEntry) {
    const auto& message = get_header<ChainHeader>(frame);
    return fmt::format("{} range {} epoch {} index {}", get_enum_name(type), to_underlying(message.range),
                       message.epoch, message.index);
  }
  if (const auto update = decode_message<MapUpdate>(frame)) return fmt::format("kMapUpdate {}", update->map.version);
  return get_enum_name(type);
}

}  // namespace simulation
}  // namespace chainps
