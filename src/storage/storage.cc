#include "storage/storage.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/hash.h"
#include "os/parallel.h"
#include "os/path_checks.h"
#include "os/polling.h"

namespace chainps {

namespace {

/// Returns false as S3Client::try_create_object() does.
bool try_upload_object(const RandomAccessFile& file, const std::string& url) {
  constexpr size_t kMaxThreadCount = 8;
  constexpr uint64_t kMaxPartCount = 10'000;
  const uint64_t part_bytes = std::max(get_part_bytes(0), file.get_size() / kMaxPartCount + 1);
  std::vector<uint64_t> offsets{0};  // Of each part, and of the end.
  while (offsets.back() < file.get_size()) offsets.push_back(std::min(offsets.back() + part_bytes, file.get_size()));
  const S3Client client;
  if (offsets.size() <= 2) return client.try_create_object(url, std::array{file.read_range(0, file.get_size())});
  const std::string upload_id = client.start_upload(url);
  std::vector<std::string> etags(offsets.size() - 1);
  try {
    distribute_indexes(etags.size(), kMaxThreadCount, [&](const IndexSource& take_index) {
      while (const std::optional<size_t> index = take_index()) {
        const Buffer part = file.read_range(offsets[*index], offsets[*index + 1] - offsets[*index]);
        etags[*index] = client.upload_part(url, upload_id, *index, {&part, 1});
      }
    });
    return client.try_complete_upload(url, upload_id, etags) && client.get_version(url).byte_count == file.get_size();
  } catch (...) {
    client.abort_upload(url, upload_id);
    throw;
  }
}

}  // namespace

RandomAccessFile::RandomAccessFile(std::string location, const std::stop_token& stop_token)
    : location_(std::move(location)), client_(stop_token) {
  if (is_object_location(location_)) {
    version_ = client_.get_version(location_);
    return;
  }
  descriptor_ = open_file(location_, O_RDONLY);
  struct stat status{};
  if (fstat(descriptor_.get(), &status) != 0) throw_errno("cannot read {}", location_);
  version_.byte_count = status.st_size;
}

Buffer RandomAccessFile::read_range(uint64_t offset, size_t byte_count) const {
  if (descriptor_) return read_file_range(descriptor_, location_, offset, byte_count);
  byte_count = std::min(byte_count, get_size() - std::min(offset, get_size()));
  return byte_count > 0 ? client_.read_range(location_, version_, offset, byte_count) : Buffer();
}

uint64_t hash_file(const std::string& location, const std::function<void()>& before_read) {
  constexpr size_t kReadBytes = 8 * kMiB;
  const RandomAccessFile file(location);
  uint64_t hash = 0;
  for (uint64_t offset = 0; offset < file.get_size(); offset += kReadBytes) {
    if (before_read) before_read();
    hash = hash_bytes(file.read_range(offset, kReadBytes).get_bytes(), hash);
  }
  return hash;
}

void upload_file(const std::filesystem::path& path, const std::string& location) {
  if (is_object_location(location)) {
    const RandomAccessFile file(path);
    if (!try_upload_object(file, location) && hash_file(path) != hash_file(location))
      throw_error(StatusCode::kConflict, "{} already exists with another content", location);
    return remove_location(path);
  }
  create_parent_directories(location);
  if (fsync(open_file(path, O_RDONLY).get()) != 0) throw_errno("cannot sync {}", path.native());
  if (rename(path.c_str(), location.c_str()) != 0) throw_errno("cannot rename {} to {}", path.native(), location);
  const std::filesystem::path directory = std::filesystem::absolute(location).parent_path();
  if (fsync(open_file(directory, O_RDONLY).get()) != 0) throw_errno("cannot sync directory {}", directory.native());
}

void publish_bytes(const std::string& location, std::string_view content) {
  if (is_object_location(location))
    return S3Client().publish_object(location, Buffer::copy_from(std::as_bytes(std::span(content))));
  create_parent_directories(location);
  publish_file(location, content, kPrivateFileMode);
}

void remove_location(const std::string& location) {
  if (is_object_location(location)) return S3Client().remove_object(location);
  if (std::remove(location.c_str()) != 0 && errno != ENOENT) throw_errno("cannot remove {}", location);
}

std::vector<std::string> list_location(const std::string& location, const std::stop_token& stop_token) {
  if (is_object_location(location)) return S3Client(stop_token).list_directory(location);
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(location, error), end; entry != end; entry.increment(error))
    names.push_back(entry->path().filename());
  if (error && error != std::errc::no_such_file_or_directory)
    throw_error(StatusCode::kIoError, "cannot list {}: {}", location, error.message());
  std::ranges::sort(names);
  return names;
}

Status check_writable_location(const std::string& location) {
  if (!is_object_location(location)) return check_writable_directory(location);
  std::stop_source cancellation;
  const std::jthread timer([&](const std::stop_token& stop_token) {
    if (sleep_unless_stopped(stop_token, 3s)) cancellation.request_stop();
  });
  try {
    list_location(location, cancellation.get_token());
  } catch (const Error& error) {
    if (error.get_code() != StatusCode::kCancelled && error.get_code() != StatusCode::kUnavailable)
      return error.get_status();
  }
  return {};
}

}  // namespace chainps
