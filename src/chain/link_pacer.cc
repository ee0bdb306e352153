#include "chain/link_pacer.h"

#include <algorithm>
#include <utility>

#include "base/hash.h"
#include "wire/request.h"

namespace chainps {
namespace {

constexpr int64_t kMinPacedClientCount = 16;
constexpr Duration kIntervalPerClient = 5us;
/// A call crosses up to four links, and waits about half an interval at each.
constexpr Duration kMaxWriteInterval = 1ms;

}  // namespace

void LinkPacer::record_frame(const Buffer& frame) {
  const FrameType type = get_frame_type(frame);
  const bool is_request = type == FrameType::kRequest || type == FrameType::kCachedRequest;
  if (!is_request || frame.size() < sizeof(RequestHeader)) return;
  clients_.set(mix_bits(to_underlying(get_header<RequestHeader>(frame).client)) % clients_.size());
}

void LinkPacer::handle_tick() {
  const auto client_count = static_cast<int64_t>((clients_ & ~previous_clients_).count());
  previous_clients_ = std::exchange(clients_, {});
  write_interval_ =
      client_count < kMinPacedClientCount ? Duration{} : std::min(client_count * kIntervalPerClient, kMaxWriteInterval);
}

Duration LinkPacer::get_write_interval(const Buffer& frame) const {
  switch (get_frame_type(frame)) {
    case FrameType::kRequest:
    case FrameType::kCachedRequest:
    case FrameType::kCachedEntry:
    case FrameType::kAcknowledge:
    case FrameType::kRelayedReply:
    case FrameType::kCommitNotice:
      return write_interval_;
    default:
      return {};
  }
}

}  // namespace chainps
