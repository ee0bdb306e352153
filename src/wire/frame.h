#pragma once

#include <bit>
#include <cstdint>

#include "base/buffer.h"
#include "base/protocol_version.h"
#include "base/units.h"

namespace chainps {

static_assert(std::endian::native == std::endian::little, "frames are little-endian structs");

/// Only metadata, such as the session records of a range, can make a frame larger than kMaxRequestBytes.
inline constexpr size_t kMaxFrameBytes = 256 * kMiB;
inline constexpr size_t kFrameAlignment = 8;

enum class FrameType : uint32_t {
  // wire/request.h
  kRequest = 1,
  kReply = 2,

  // wire/control_messages.h
  kClientHello = 16,
  kClientHeartbeat = 17,
  kConnectionError = 18,
  kMapNotice = 19,
  kMapRequest = 20,
  kMapUpdate = 21,
  kServerHeartbeat = 22,
  kPrefaultHint = 23,
  kCommitNotice = 24,
  kClockGrant = 28,
  kSurveyRequest = 32,
  kThreadSelector = 33,  // wire/thread_channels.h
  kMapFenceRequest = 40,
  kServiceSuspension = 41,
  kGatewayAdvice = 42,

  // wire/worker_report.h
  kWorkerListRequest = 44,
  kWorkerListResponse = 45,
  kWorkerReport = 46,

  // wire/chain_messages.h
  kLinkHello = 48,
  kLinkPing = 49,
  kRelayedReply = 50,
  kLogOffer = 51,
  kSync = 52,
  kAcknowledge = 53,
  kStreamBegin = 54,
  kStreamFragment = 55,
  kStreamChunk = 56,
  kStreamApply = 57,
  kStreamEnd = 58,
  kStreamEcho = 59,
  kJoinerLogRequest = 60,
  kJoinerLogBatch = 61,
  kDurable = 62,
  kCachedRequest = 63,
  kCachedEntry = 64,
  kPushLimit = 65,
  kStreamReplay = 70,
  kReplayRefusal = 71,

  // disk/log_writer.h, disk/configuration_file.h, disk/stop_marker.h
  kSyncMarker = 88,
  kStoredConfiguration = 89,
  kStopMarker = 90,

  // wire/manager_messages.h
  kOpenSessionRequest = 96,
  kOpenSessionResponse = 97,
  kTableRequest = 98,
  kTableResponse = 99,
  kSuspectList = 100,

  // wire/registry.h
  kRegistryRequest = 112,
  kRegistryUpdate = 113,

  // wire/stop_messages.h
  kStopNotice = 124,
  kStopRequest = 125,

  // wire/admin_messages.h
  kStatusRequest = 128,
  kStatusResponse = 129,
  kServerActionRequest = 130,
  kServerActionResponse = 131,

  // checkpoint/messages.h
  kCheckpointRequest = 144,
  kCheckpointResponse = 145,
  kReadFileRequest = 146,
  kRemoveCheckpointRequest = 147,
  kFileResponse = 148,
  kListFilesRequest = 149,
  kKeepFileRequest = 150,
  kPinFileRequest = 151,

  // checkpoint/catalog.h
  kCatalogRequest = 176,
  kCatalogResponse = 177,

  // checkpoint/restore_shares.h
  kShareRequest = 152,
  kShareResponse = 153,

  // Only in the files of a checkpoint.
  kCheckpointStop = 156,
  kCheckpointManifest = 157,
  kIncrementBegin = 158,
  kDeletedRows = 159,

  // etcd/survey.cc
  kEtcdMemberState = 192,

  // etcd/stop_token.cc
  kStopTokenExchange = 193,
};

/// Starts every frame.
struct FrameHeader {
  uint32_t size = 0;  // Of the whole frame, this header included.
  FrameType type{};
};

constexpr bool is_valid_frame_size(size_t size, size_t max_size = kMaxFrameBytes) {
  return size >= sizeof(FrameHeader) && size <= max_size && size % kFrameAlignment == 0;
}

/// Views the start of `frame`, whose size the caller has checked, as a fixed-layout struct.
template <class Header>
Header& get_header(const Buffer& frame) {
  return *reinterpret_cast<Header*>(frame.data());
}

inline FrameType get_frame_type(const Buffer& frame) { return get_header<FrameHeader>(frame).type; }

/// Allocates a frame of `size` bytes, header included, plus zeroed padding. The caller fills in the rest.
inline Buffer allocate_frame(FrameType type, size_t size) {
  Buffer frame = Buffer::allocate(round_up(size, kFrameAlignment));
  reinterpret_cast<uint64_t*>(frame.data() + frame.size())[-1] = 0;
  get_header<FrameHeader>(frame) = {static_cast<uint32_t>(frame.size()), type};
  return frame;
}

/// Allocates a frame that starts with the fixed-layout `header`, followed by `body_bytes` for the caller to fill in.
template <class Header>
Buffer allocate_frame(Header header, size_t body_bytes) {
  Buffer frame = allocate_frame(Header::kType, sizeof(Header) + body_bytes);
  header.frame = get_header<FrameHeader>(frame);
  get_header<Header>(frame) = header;
  return frame;
}

/// Returns what follows a fixed-layout header, padding included.
template <class Header>
std::span<std::byte> get_body(const Buffer& frame) {
  return frame.get_bytes().subspan(sizeof(Header));
}

}  // namespace chainps
