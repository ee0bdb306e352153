#include "os/direct_file.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/resource.h>

#include <algorithm>
#include <random>
#include <thread>

#include "os/temporary_directory.h"

namespace chainps {
namespace {

void check_content_after_each_sync(bool is_volatile) {
  const TemporaryDirectory directory("chainps-direct-file");
  const std::filesystem::path path = directory.get_path() / "file";
  DirectFile file(path);
  if (is_volatile) file.make_volatile();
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

TEST(DirectFile, HoldsExactlyTheBufferedAndDirectAppendsAfterEachSync) {
  check_content_after_each_sync(/*is_volatile=*/false);
}

TEST(DirectFile, VolatileFileHoldsExactlyTheAppendsAfterEachSync) {
  check_content_after_each_sync(/*is_volatile=*/true);
}

TEST(DirectFile, WritesMoreFilesThanTheDescriptorLimit) {
  const TemporaryDirectory directory("chainps-direct-file");
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original_limit), 0);
  const rlimit limit{64, original_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  const std::array parts = {std::string(300'001, 'a'), std::string(5000, 'b'), std::string(300'001, 'c')};
  const auto write_files = [&] {
    std::vector<DirectFile> files;
    while (files.size() < limit.rlim_cur) files.emplace_back(directory.get_path() / std::to_string(files.size()));
    for (const std::string& part : parts) {
      for (DirectFile& file : files) file.append_buffers(std::array{Buffer::copy_from(std::as_bytes(std::span(part)))});
    }
    for (DirectFile& file : files) file.sync_file();
  };
  EXPECT_NO_THROW(write_files());
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &original_limit), 0);
  for (const auto& entry : std::filesystem::directory_iterator(directory.get_path()))
    EXPECT_TRUE(read_file(entry) == parts[0] + parts[1] + parts[2]) << entry;
}

TEST(DirectFile, SyncsNoDirectoryOfAnotherFileSystem) {
  const TemporaryDirectory directory("chainps-direct-file");
  const FileDescriptor descriptor = open_file(directory.get_path(), O_RDONLY);
  // Like a directory of autofs, /proc/self/fd is writable but refuses fsync().
  DirectFile file(fmt::format("/proc/self/fd/{}/subdirectory/file", descriptor.get()));
  EXPECT_NO_THROW(file.sync_file());
}

TEST(DirectFile, WritesToAnOverlayWhoseUpperLayerLacksDirectIo) {
  const TemporaryDirectory directory("chainps-direct-file");
  const std::string root = directory.get_path();
  // The mounts end with the thread, which has a mount namespace of its own.
  std::jthread([&] {
    if (unshare(CLONE_NEWNS) != 0 || mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
        mount("none", root.c_str(), "ramfs", 0, nullptr) != 0) {
      GTEST_SKIP() << "mounting needs root";
    }
    for (const char* name : {"/lower", "/upper", "/work", "/merged"}) std::filesystem::create_directory(root + name);
    const std::string options = fmt::format("lowerdir={0}/lower,upperdir={0}/upper,workdir={0}/work", root);
    if (mount("none", (root + "/merged").c_str(), "overlay", 0, options.c_str()) != 0) GTEST_SKIP() << "no overlayfs";
    const std::string content(3 * kMiB + 1, 'x');
    EXPECT_NO_THROW({
      DirectFile file(root + "/merged/file");
      file.append_buffers(std::array{Buffer::copy_from(std::as_bytes(std::span(content)))});
      file.sync_file();
      EXPECT_TRUE(read_file(root + "/merged/file") == content);
    });
  }).join();
}

}  // namespace
}  // namespace chainps
