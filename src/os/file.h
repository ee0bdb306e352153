#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <system_error>
#include <utility>

#include "base/buffer.h"
#include "base/error.h"

namespace chainps {

/// Throws an Error "<message>: <description of errno>", with kNotFound for ENOENT and kIoError otherwise.
template <class... Arguments>
[[noreturn]] void throw_errno(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  const int error = errno;
  throw_error(error == ENOENT ? StatusCode::kNotFound : StatusCode::kIoError, "{}: {}",
              fmt::format(format, std::forward<Arguments>(arguments)...), std::generic_category().message(error));
}

/// Owns a descriptor. A negative value means none.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor();

  [[nodiscard]] int get() const { return descriptor_; }
  explicit operator bool() const { return descriptor_ >= 0; }

 private:
  int descriptor_ = -1;
};

inline constexpr mode_t kPublicFileMode = 0644;
inline constexpr mode_t kPrivateFileMode = 0600;
/// Of the file that an interrupted write_file_atomically() leaves beside its target.
inline constexpr std::string_view kTemporaryFileExtension = ".chainps-tmp";

// These throw an Error that names the path.

/// open(2) with O_CLOEXEC.
FileDescriptor open_file(const std::filesystem::path& path, int flags, mode_t mode = kPublicFileMode);
std::string read_file(const std::filesystem::path& path);
/// Of a log. Returns "no output" if that is empty or missing.
std::string read_last_line(const std::filesystem::path& path);
/// Returns fewer than `byte_count` bytes only at the end of the file.
Buffer read_file_range(const FileDescriptor& file, const std::filesystem::path& path, uint64_t offset,
                       size_t byte_count);
void write_file_range(const FileDescriptor& file, const std::filesystem::path& path, uint64_t offset,
                      std::span<const std::byte> bytes);
void create_parent_directories(const std::filesystem::path& path);
/// Creates the directory if necessary, and excludes other commands from it until the result is closed. Throws kConflict
/// if one of them uses it, or if it has an entry that is not the leftover of an interrupted run of this command.
[[nodiscard]] FileDescriptor lock_output_directory(const std::filesystem::path& path,
                                                   const std::function<bool(const std::string& name)>& is_leftover);
/// After a crash or a power loss, `path` has either its old content or `content`. Returns once `content` is durable.
void write_file_atomically(const std::filesystem::path& path, std::string_view content, mode_t mode = kPublicFileMode);

/// Like write_file_atomically(), but never replaces a file. Throws kConflict if `path` exists with another content.
void publish_file(const std::filesystem::path& path, std::string_view content, mode_t mode = kPublicFileMode);

/// write_file_atomically() in two steps, of which only the first needs free space.
class StagedFile {
 public:
  /// Makes `content` durable in a temporary file beside `path`.
  StagedFile(std::filesystem::path path, std::string_view content, mode_t mode = kPublicFileMode);
  /// Removes the temporary file.
  ~StagedFile();
  StagedFile(const StagedFile&) = delete;
  StagedFile& operator=(const StagedFile&) = delete;

  /// Durably renames the temporary file to `path`.
  void publish_content() const;
  /// Like publish_content(), but returns false, and leaves `path` as it is, if that exists.
  [[nodiscard]] bool try_create_file() const;

 private:
  void sync_directory() const;

  std::filesystem::path path_;
  std::string temporary_path_;
};

}  // namespace chainps
