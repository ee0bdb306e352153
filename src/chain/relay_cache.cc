#include "chain/relay_cache.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "wire/request.h"

namespace chainps {
namespace {

/// An entry releases all earlier requests, so only the last ones before a pause have to expire.
constexpr uint32_t kCacheExpiryTicks = 10;

}  // namespace

void RelayCache::add_request(const Buffer& request, size_t max_bytes) {
  if (request.size() < limits_.min_cached_request_bytes || byte_count_ > std::min(max_bytes, limits_.retained_bytes))
    return;
  auto& header = get_header<RequestHeader>(request);
  if (header.get_push_start_time()) return;  // The number would replace it.
  header.frame.type = FrameType::kCachedRequest;
  header.index = LogIndex{++last_number_};
  byte_count_ += request.size();
  requests_.push_back({last_number_, request});
}

Buffer RelayCache::take_entry(const Buffer& message) {
  const uint64_t number = to_underlying(get_header<ChainHeader>(message).index);
  NumberedRequest request;
  while (!requests_.empty() && requests_.front().number <= number) {
    request = std::move(requests_.front());
    requests_.pop_front();
    byte_count_ -= request.frame.size();
    if (is_bug_seeded("oldest_cached_request")) request.number = number;
    if (request.number == number) break;
  }
  const Buffer header = get_chain_body(message);
  if (request.frame.empty() || request.number != number || header.size() != sizeof(RequestHeader)) return {};
  auto& entry = get_header<RequestHeader>(request.frame);
  entry = get_header<RequestHeader>(header);
  entry.frame = {static_cast<uint32_t>(request.frame.size()), FrameType::kRequest};
  record_probe("entry_from_relay_cache");
  return request.frame;
}

void RelayCache::clear() {
  requests_.clear();
  byte_count_ = 0;
}

void RelayCacheMirror::add_request(const Buffer& request) {
  auto& header = get_header<RequestHeader>(request);
  header.frame.type = FrameType::kRequest;
  requests_.push_back({to_underlying(std::exchange(header.index, kNoLogIndex)), request});
}

Buffer RelayCacheMirror::encode_entry(Buffer entry) {
  const std::optional<GatewayAddress> gateway = get_header<RequestHeader>(entry).get_gateway();
  if (entry.size() < limits_.min_cached_request_bytes || !gateway || gateway->member_index <= member_index_)
    return entry;
  // The head changes only the header of a request in place. An entry at the same address therefore has the same body.
  const auto request = std::ranges::find_if(
      requests_, [&](const NumberedRequest& candidate) { return candidate.frame.data() == entry.data(); });
  if (request == requests_.end()) return entry;
  if (request != requests_.begin()) record_probe("cached_request_skipped");
  const LogIndex number{request->number};
  requests_.erase(requests_.begin(), request + 1);
  idle_tick_count_ = 0;
  return messages_.build_message(FrameType::kCachedEntry, number, entry.get_bytes().first(sizeof(RequestHeader)));
}

Buffer RelayCacheMirror::expire_requests() {
  if (requests_.empty() || ++idle_tick_count_ < kCacheExpiryTicks) return {};
  record_probe("cached_requests_expired");
  const LogIndex number{requests_.back().number};
  requests_.clear();
  idle_tick_count_ = 0;
  return messages_.build_message(FrameType::kCachedEntry, number);
}

}  // namespace chainps
