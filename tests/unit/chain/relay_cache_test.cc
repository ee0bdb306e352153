#include "chain/relay_cache.h"

#include <gtest/gtest.h>

#include "wire/request.h"

namespace chainps {
namespace {

class RelayCacheTest : public testing::Test {
 protected:
  /// Relays a request whose body is filled with `value`, and returns the head's entry for it.
  Buffer relay_request(uint8_t value, size_t body_bytes = kKiB) {
    RequestHeader header;
    header.set_gateway(GatewayAddress{.member_index = 1});
    const Buffer request = allocate_frame(header, body_bytes);
    std::ranges::fill(get_body<RequestHeader>(request), std::byte{value});
    cache_.add_request(request);
    Buffer entry = Buffer::copy_from(request.get_bytes());
    if (get_frame_type(entry) == FrameType::kCachedRequest) mirror_.add_request(entry);
    get_header<RequestHeader>(entry).index = LogIndex{100} + value;
    return entry;
  }

  /// Returns whether the cache supplied the body. Either way, the successor must get the head's bytes.
  bool pass_entry(const Buffer& entry) {
    const Buffer frame = mirror_.encode_entry(entry);
    const bool is_cached = get_frame_type(frame) == FrameType::kCachedEntry;
    const Buffer received = is_cached ? cache_.take_entry(frame) : frame;
    EXPECT_TRUE(std::ranges::equal(received.get_bytes(), entry.get_bytes()));
    return is_cached;
  }

  ServerLimits limits_{.retained_bytes = 3 * kKiB};
  RelayCache cache_{limits_};
  RelayCacheMirror mirror_{limits_, {}, 0};
};

TEST_F(RelayCacheTest, AnEntryThatALaterOneHasPassedIsSentWhole) {
  const std::array entries = {relay_request(1), relay_request(2), relay_request(3)};
  EXPECT_TRUE(pass_entry(entries[1]));
  EXPECT_FALSE(pass_entry(entries[0]));
  EXPECT_TRUE(pass_entry(entries[2]));
  EXPECT_FALSE(pass_entry(entries[2]));
}

TEST_F(RelayCacheTest, KeepsNeitherSmallRequestsNorThoseBeyondItsLimit) {
  EXPECT_FALSE(pass_entry(relay_request(1, 8)));
  const std::array entries = {relay_request(2), relay_request(3), relay_request(4), relay_request(5)};
  EXPECT_FALSE(pass_entry(entries[3]));
  EXPECT_TRUE(pass_entry(entries[2]));
  EXPECT_TRUE(pass_entry(relay_request(6)));
}

}  // namespace
}  // namespace chainps
