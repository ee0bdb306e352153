#include "queue/records.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace chainps {
namespace {

TEST(QueueRecordsTest, AnyBytesSurviveRoundingToBfloat16) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    std::vector<std::byte> bytes(random() % 57);
    for (std::byte& byte : bytes) byte = static_cast<std::byte>(trial % 2 == 0 ? random() : random() % 2 * 255);
    std::vector<float> row(32, -1);
    pack_bytes(bytes, row);
    for (const float value : row) {
      ASSERT_TRUE(value == 0 || std::isnormal(value));
      ASSERT_EQ(std::bit_cast<uint32_t>(value) & 0xffffU, 0U);
    }
    std::vector<std::byte> result(bytes.size());
    unpack_bytes(row, result);
    ASSERT_EQ(result, bytes);
  }
}

TEST(QueueRecordsTest, AnAbsentRowIsAnAbsentLease) { EXPECT_EQ(unpack_record<Lease>(std::vector<float>(24)), Lease{}); }

TEST(QueueRecordsTest, KeepsTheStoredLayout) {
  std::vector<float> row;
  append_record(Hint{0x3fff'4001}, 5, row);
  EXPECT_EQ(row, (std::vector{std::bit_cast<float>(0x2001'0000), std::bit_cast<float>(0x5ffd'0000),
                              std::bit_cast<float>(0x2003'0000), 0.0F, 0.0F}));
  EXPECT_EQ(sizeof(Lease), 40U);
  EXPECT_EQ(sizeof(Position), 32U);
}

}  // namespace
}  // namespace chainps
