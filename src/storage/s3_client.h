#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "storage/http_client.h"

namespace chainps {

struct ObjectVersion {
  uint64_t byte_count = 0;
  std::string etag;
};

/// Returns the size of the part with `part_index`, unless it is the last. An upload has at most 10,000 parts, of 5 MiB
/// to 5 GiB. Cloudflare R2 needs equal parts, so they grow only after 40 GiB.
constexpr size_t get_part_bytes(size_t part_index) {
  constexpr size_t kEqualPartCount = 8192;
  if (part_index < kEqualPartCount) return 5 * kMiB;
  return 5 * kMiB << std::min<size_t>((part_index - kEqualPartCount) / 100 + 1, 10);
}

/// Blocking requests to the object store that the AWS variables and profile of this process select. Each method takes
/// an s3:// URL, and throws an Error that names it: kNotFound for a missing object, kUnavailable once transient
/// failures have lasted for 20 s, and kCancelled after a stop request. No method replaces an object.
class S3Client {
 public:
  explicit S3Client(std::stop_token stop_token = {}) : stop_token_(std::move(stop_token)) {}

  [[nodiscard]] ObjectVersion get_version(const std::string& url) const;
  /// The range must not be empty, and must lie within `version`.
  [[nodiscard]] Buffer read_range(const std::string& url, const ObjectVersion& version, uint64_t offset,
                                  size_t byte_count) const;
  /// Returns false if the object exists, also from an attempt of this call whose response was lost.
  [[nodiscard]] bool try_create_object(const std::string& url, std::span<const Buffer> content) const;
  /// Throws kConflict if the object exists with another content.
  void publish_object(const std::string& url, const Buffer& content) const;
  /// Also aborts its unfinished uploads. If `url` ends with a slash, it only aborts those of the checkpoint files in
  /// that directory.
  void remove_object(const std::string& url) const;
  /// Returns the sorted names of the objects and directories in the directory `url`.
  [[nodiscard]] std::vector<std::string> list_directory(const std::string& url) const;

  /// Returns the id of a multipart upload.
  [[nodiscard]] std::string start_upload(const std::string& url) const;
  /// Returns the ETag of the part.
  [[nodiscard]] std::string upload_part(const std::string& url, const std::string& upload_id, size_t part_index,
                                        std::span<const Buffer> content) const;
  /// Returns false as try_create_object() does, and then aborts the upload.
  [[nodiscard]] bool try_complete_upload(const std::string& url, const std::string& upload_id,
                                         std::span<const std::string> etags) const;
  /// Best effort: it does not throw.
  void abort_upload(const std::string& url, const std::string& upload_id) const;

 private:
  struct Call;

  /// Returns a successful response, or one of the call's accepted statuses.
  [[nodiscard]] HttpResponse send_request(const Call& call) const;
  void abort_uploads(const std::string& url) const;

  std::stop_token stop_token_;
};

}  // namespace chainps
