// The structs of three releases stand for the same message. See wire/codec.h.
#include <gtest/gtest.h>

#include "wire/codec.h"

namespace chainps {
namespace {

struct ItemVersion4 {
  uint8_t id = 0;

  bool operator==(const ItemVersion4&) const = default;
};

struct MessageVersion4 {
  static constexpr FrameType kType = FrameType::kMapUpdate;
  std::vector<ItemVersion4> items;
  std::optional<ItemVersion4> choice;
  std::string name;

  bool operator==(const MessageVersion4&) const = default;
};

struct ItemVersion5 {
  static constexpr std::array kEarlierFieldCounts = {1, 1, 1, 1};
  uint8_t id = 0;
  std::vector<uint16_t> weights = {7};

  bool operator==(const ItemVersion5&) const = default;
};

struct MessageVersion5 {
  static constexpr FrameType kType = FrameType::kMapUpdate;
  static constexpr std::array kEarlierFieldCounts = {3, 3, 3, 3};
  std::vector<ItemVersion5> items;
  std::optional<ItemVersion5> choice;
  std::string name;
  std::vector<ItemVersion5> added_items;

  bool operator==(const MessageVersion5&) const = default;
};

struct ItemVersion6 {
  static constexpr std::array kEarlierFieldCounts = {1, 1, 1, 1, 2};
  uint8_t id = 0;
  std::vector<uint16_t> weights = {7};
  std::string label;

  bool operator==(const ItemVersion6&) const = default;
};

struct MessageVersion6 {
  static constexpr FrameType kType = FrameType::kMapUpdate;
  static constexpr std::array kEarlierFieldCounts = {3, 3, 3, 3};
  std::vector<ItemVersion6> items;
  std::optional<ItemVersion6> choice;
  std::string name;
  std::vector<ItemVersion6> added_items;

  bool operator==(const MessageVersion6&) const = default;
};

const MessageVersion4 kMessage4{{{1}, {2}}, {{3}}, "name"};
const MessageVersion5 kMessage5{{{1, {10, 11}}, {2}}, {{3, {}}}, "name", {{4, {40}}}};
const MessageVersion6 kMessage6{{{1, {10, 11}}, {2, {7}, "b"}}, {{3, {}, "c"}}, "name", {{4, {40}, "d"}}};

template <class T>
std::vector<std::byte> encode_bytes(const T& value) {
  std::vector<std::byte> bytes(get_encoded_size(value));
  encode_value(value, bytes.data());
  return bytes;
}

TEST(Extension, ReaderOfAMessageGetsTheFieldsThatItKnows) {
  const Buffer frame = encode_message(kMessage6);
  EXPECT_EQ(decode_message<MessageVersion6>(frame), kMessage6);
  EXPECT_EQ(decode_message<MessageVersion5>(frame), kMessage5);
  EXPECT_EQ(decode_message<MessageVersion4>(frame), kMessage4);
}

TEST(Extension, FieldsThatTheSenderLacksHaveTheirDefaultValues) {
  EXPECT_EQ(decode_message<MessageVersion6>(encode_message(kMessage4)), (MessageVersion6{{{1}, {2}}, {{3}}, "name"}));
}

TEST(Extension, ValueWithoutLaterFieldsHasTheBytesOfTheEarlierVersion) {
  MessageVersion6 message = kMessage6;
  clear_later_fields(message, 6);
  EXPECT_EQ(message, kMessage6);
  clear_later_fields(message, 5);
  EXPECT_EQ(encode_bytes(message), encode_bytes(kMessage5));
  message = kMessage6;
  clear_later_fields(message, 4);
  EXPECT_EQ(encode_bytes(message), encode_bytes(kMessage4));
}

TEST(Extension, EarlierExtensionMayBeOmitted) {
  const MessageVersion6 message{.items = {{.id = 1, .label = "a"}}};
  EXPECT_EQ(decode_value<MessageVersion6>(encode_bytes(message)), message);
  EXPECT_EQ(decode_value<MessageVersion5>(encode_bytes(message)), (MessageVersion5{.items = {{1}}}));
}

TEST(Extension, ReaderOfAStoredValueRefusesUnknownFields) {
  const std::vector<std::byte> bytes = encode_bytes(kMessage6);
  EXPECT_EQ(decode_value<MessageVersion6>(bytes, kStoredFormatVersion), kMessage6);
  EXPECT_FALSE(find_unknown_version<MessageVersion6>(bytes, kStoredFormatVersion));
  EXPECT_FALSE(decode_value<MessageVersion5>(bytes, kStoredFormatVersion));
  EXPECT_EQ(find_unknown_version<MessageVersion5>(bytes, kStoredFormatVersion), 6);
}

TEST(Extension, MalformedExtensionIsRefused) {
  const std::vector<std::byte> bytes = encode_bytes(kMessage5);
  const size_t version_offset = get_encoded_size(kMessage4);
  for (size_t size = version_offset + kFrameAlignment; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode_value<MessageVersion5>(std::span(bytes).first(size))) << size;
    EXPECT_FALSE(decode_value<MessageVersion4>(std::span(bytes).first(size))) << size;
  }
  std::vector<std::byte> repeated = bytes;
  repeated.insert(repeated.end(), bytes.begin() + static_cast<ptrdiff_t>(version_offset), bytes.end());
  EXPECT_FALSE(decode_value<MessageVersion5>(repeated));
  std::vector<std::byte> too_long = bytes;
  too_long.emplace_back();
  too_long[version_offset + sizeof(uint32_t)] = std::byte(too_long.size() - version_offset - kFrameAlignment);
  EXPECT_FALSE(decode_value<MessageVersion5>(too_long));
}

}  // namespace
}  // namespace chainps
