#include "wire/record_file.h"

#include <gtest/gtest.h>

#include "wire/stop_messages.h"

namespace chainps {
namespace {

bool is_readable(Buffer file) {
  RecordReader reader;
  reader.supply_bytes(std::move(file));
  return reader.read_frame().has_value();
}

TEST(RecordFile, EveryFlippedBitIsDetected) {
  const Buffer file = encode_record_file(encode_message(StopNotice{.write_error = "an error"}));
  ASSERT_TRUE(is_readable(file));
  for (size_t bit_index = 0; bit_index < 8 * file.size(); ++bit_index) {
    const Buffer corrupt_file = Buffer::copy_from(file.get_bytes());
    corrupt_file.data()[bit_index / 8] ^= std::byte{1} << bit_index % 8;
    EXPECT_FALSE(is_readable(corrupt_file)) << "bit " << bit_index;
  }
}

}  // namespace
}  // namespace chainps
