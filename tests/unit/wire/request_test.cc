#include <gtest/gtest.h>

#include <limits>
#include <numeric>

#include "request_builder.h"
#include "wire/codec.h"

namespace chainps {
namespace {

TEST(ValidateRequest, AcceptsOddWidths) { EXPECT_TRUE(validate_request(build_row_request({}, {1, 2, 3}, 3)).is_ok()); }

TEST(ValidateRequest, NamesTheIdOfAnInvalidValue) {
  using Limits = std::numeric_limits<float>;
  for (const float value : {Limits::quiet_NaN(), Limits::infinity(), -1e20F}) {
    EXPECT_NE(validate_request(build_row_request({}, {42}, 4, value)).message.find("id 42"), std::string::npos);
  }
}

TEST(ValidateRequest, RefusesEveryTruncationOfASection) {
  const Buffer request = build_row_request({}, {1, 2}, 4);
  for (size_t size = kFrameAlignment; size < request.size(); size += kFrameAlignment) {
    EXPECT_EQ(validate_request(request.slice(0, size)).is_ok(), size == sizeof(RequestHeader)) << size;
  }
}

TEST(ValidateRequest, RefusesAnIdOutsideTheArc) {
  EXPECT_FALSE(validate_request(build_row_request({.arc = {0, 1}}, {1}, 4)).is_ok());
}

TEST(ValidateRequest, RefusesAMissingBody) {
  EXPECT_FALSE(validate_request(allocate_frame(RequestHeader{.operation = Operation::kFence}, 0)).is_ok());
}

TEST(RestrictRequest, DividesTheRowsBetweenTwoArcs) {
  std::vector<uint64_t> ids(100);
  std::iota(ids.begin(), ids.end(), 0);
  const Buffer request = build_row_request({}, ids, 1);
  for_each_section(request, [](const Section& all) { std::iota(all.values.begin(), all.values.end(), 0.0F); });

  uint64_t row_count = 0;
  for (const Arc arc : {Arc{0, UINT64_MAX / 2}, Arc{UINT64_MAX / 2 + 1, UINT64_MAX}}) {
    const Buffer half = restrict_request(request, RangeId{3}, arc);
    EXPECT_TRUE(validate_request(half).is_ok());
    for_each_section(half,
                     [](const Section& section) { EXPECT_TRUE(std::ranges::equal(section.ids, section.values)); });
    row_count += count_rows(half);
  }
  EXPECT_EQ(row_count, ids.size());
}

TEST(Codec, RoundTripsAndRefusesEveryTruncation) {
  const TableRecord record{kTable, {"item", 64, Optimizer::make_adam(0.5F), {}, {3, 5}}};
  std::vector<std::byte> bytes(get_encoded_size(record));
  encode_value(record, bytes.data());
  EXPECT_EQ(decode_value<TableRecord>(bytes), record);
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode_value<TableRecord>(std::span(bytes).first(size))) << size;
  }
}

}  // namespace
}  // namespace chainps
