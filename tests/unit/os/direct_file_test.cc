#include "os/direct_file.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "os/temporary_directory.h"

namespace chainps {
namespace {

TEST(DirectFile, HoldsExactlyTheBufferedAndDirectAppendsAfterEachSync) {
  const TemporaryDirectory directory("chainps-direct-file");
  const std::filesystem::path path = directory.get_path() / "file";
  DirectFile file(path);
  std::mt19937 random(1);
  std::string expected_content;
  for (int append_index = 0; append_index < 40; ++append_index) {
    std::string bytes(random() % (random() % 4 == 0 ? 2 * kMiB : 10 * kKiB), '\0');
    std::ranges::generate(bytes, [&] { return static_cast<char>(random()); });
    file.append_buffers(std::array{Buffer::copy_from(std::as_bytes(std::span(bytes)))});
    expected_content += bytes;
    if (random() % 2 == 0) continue;
    file.sync_file();
    ASSERT_TRUE(read_file(path) == expected_content) << "after append " << append_index;
  }
}

}  // namespace
}  // namespace chainps
