#include "storage/s3_client.h"

#include <unistd.h>

#include <boost/algorithm/string/replace.hpp>

#include <charconv>
#include <set>

#include "base/containers.h"
#include "base/error.h"
#include "os/location.h"
#include "os/polling.h"
#include "os/random_id.h"
#include "os/unix_time.h"
#include "storage/aws_credentials.h"
#include "storage/aws_xml.h"

namespace chainps {
namespace {

// A request fails within their sum, which is less than the time for which checkpoint tools wait without progress.
constexpr Duration kS3SilenceTimeout = 20s;
constexpr Duration kS3RetryDuration = 20s;
constexpr Duration kMinS3RetryDelay = 50ms;
constexpr Duration kMaxS3RetryDelay = 2s;

constexpr unsigned kPreconditionFailed = 412;

constexpr std::array<std::string_view, 4> kTransientS3Codes = {"ConditionalRequestConflict", "OperationAborted",
                                                               "RequestTimeout", "XAmzContentSHA256Mismatch"};
constexpr std::array<std::string_view, 5> kExpiredCredentialCodes = {
    "ExpiredToken", "InvalidAccessKeyId", "InvalidToken", "InvalidTokenId", "TokenRefreshRequired"};

struct ObjectName {
  explicit ObjectName(std::string_view url) {
    throw_if_error(validate_location(url));
    url.remove_prefix(kObjectScheme.size());
    bucket = url.substr(0, url.find('/'));
    key = url.substr(std::min(bucket.size() + 1, url.size()));
  }

  std::string bucket;
  std::string key;
};

std::optional<uint64_t> parse_count(std::string_view text) {
  uint64_t count = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), count);
  return error == std::errc{} && end == text.data() + text.size() ? std::optional(count) : std::nullopt;
}

/// The settings, credentials and connections that all requests of a process share.
class S3Context {
 public:
  explicit S3Context(const AwsEnvironment& environment)
      : settings(environment),
        http(settings.get_value("AWS_CA_BUNDLE", "ca_bundle")),
        credentials(environment, http),
        environment_(environment) {
    const std::string attempts = settings.get_value("AWS_MAX_ATTEMPTS", "max_attempts");
    if (!attempts.empty()) max_attempt_count = parse_count(attempts).value_or(0);
    if (max_attempt_count == 0)
      throw_error(StatusCode::kInvalidArgument, "AWS_MAX_ATTEMPTS or max_attempts is {:?}, expected a positive integer",
                  attempts);
  }

  /// A Python program may change its variables, or fork.
  static std::shared_ptr<S3Context> get_current() {
    static std::mutex mutex;
    // Never destroyed, because other threads may use it during the exit.
    static auto& context = *new std::shared_ptr<S3Context>();
    const AwsEnvironment environment = read_aws_environment();
    const std::scoped_lock lock(mutex);
    // Closing the parent's connections would remove them from its epoll instances.
    if (context && context->pid_ != getpid()) std::ignore = new std::shared_ptr(std::exchange(context, nullptr));
    if (!context || context->environment_ != environment) context = std::make_shared<S3Context>(environment);
    return context;
  }

  std::string get_region(const std::string& bucket) {
    const std::scoped_lock lock(mutex_);
    return regions_.try_emplace(bucket, settings.get_region()).first->second;
  }

  void set_region(const std::string& bucket, const std::string& region) {
    const std::scoped_lock lock(mutex_);
    regions_[bucket] = region;
  }

  const AwsSettings settings;
  HttpClient http;
  AwsCredentialSource credentials;
  uint64_t max_attempt_count = UINT64_MAX;

 private:
  AwsEnvironment environment_;
  pid_t pid_ = getpid();
  std::mutex mutex_;
  std::map<std::string, std::string> regions_;  // By bucket.
};

}  // namespace

struct S3Client::Call {
  const char* verb;  // For errors.
  std::string url;
  const char* method;
  HttpFields query;
  HttpFields headers;
  std::span<const Buffer> body;
  /// The root element of a successful response, if it has XML. The status of such a response precedes its outcome.
  const char* result_element = nullptr;
  std::vector<unsigned> accepted_statuses;
  bool is_bucket_call = false;
  size_t expected_bytes = 0;  // Of an object's content in the response.

  /// Returns nullopt after it has learned the bucket's region. Throws kUnavailable if a repeat may succeed.
  std::optional<HttpResponse> make_attempt(S3Context& context, const std::string& payload_hash,
                                           const std::stop_token& stop_token) const {
    const ObjectName name(url);
    const std::string region = context.get_region(name.bucket);
    const AwsCredentials credentials = context.credentials.get_credentials(stop_token);
    HttpRequest request{method,
                        context.settings.make_object_url(name.bucket, is_bucket_call ? "" : name.key, region),
                        query,
                        headers,
                        {body.begin(), body.end()}};
    request.max_response_bytes = std::max(XmlDocument::kMaxBytes, expected_bytes);
    // The store verifies the signed hash, so it keeps no bytes that were damaged on the way.
    sign_request(request, payload_hash, credentials, region, get_unix_time_s());
    HttpResponse response = context.http.send_request(request, kS3SilenceTimeout, stop_token);
    const unsigned status = response.status;
    const bool is_success = status / 100 == 2;
    const bool has_content = request.method == "GET" && result_element == nullptr;
    if (contains_value(accepted_statuses, status) || (is_success && has_content)) return response;
    const XmlDocument document(response.body);
    if (is_success &&
        (result_element == nullptr ? !document.has_element("Error") : document.has_element(result_element)))
      return response;

    std::string bucket_region = response.get_header("x-amz-bucket-region");
    if (bucket_region.empty()) bucket_region = document.get_text("Error.Region");
    if (bucket_region != region && is_valid_region(bucket_region)) context.set_region(name.bucket, bucket_region);
    const std::string code = document.get_text("Error.Code");
    bool is_transient = is_success || status == 408 || status == 429 || (status >= 500 && status != 501) ||
                        contains_value(kTransientS3Codes, code);
    if (contains_value(kExpiredCredentialCodes, code)) {
      context.credentials.discard_credentials(credentials);
      if (context.credentials.get_credentials(stop_token) != credentials) return std::nullopt;
    }
    if (context.get_region(name.bucket) != region) return std::nullopt;
    const bool is_missing = code == "NoSuchKey" || code == "NoSuchUpload";
    throw_error(is_transient ? StatusCode::kUnavailable : (is_missing ? StatusCode::kNotFound : StatusCode::kIoError),
                "{} answered HTTP {} {:.60}: {:.200?}", request.url.authority, status, code,
                document.get_text("Error.Message"));
  }
};

HttpResponse S3Client::send_request(const Call& call) const try {
  constexpr uint32_t kMaxImmediateRepeatCount = 2;
  const std::shared_ptr<S3Context> context = S3Context::get_current();
  const std::string payload_hash = hash_payload(call.body);
  TimePoint deadline = TimePoint::max();
  Duration max_delay = kMinS3RetryDelay;
  for (uint64_t attempt_count = 1;; ++attempt_count, max_delay = std::min(2 * max_delay, kMaxS3RetryDelay)) {
    try {
      for (uint32_t count = 0; count <= kMaxImmediateRepeatCount; ++count) {
        if (auto response = call.make_attempt(*context, payload_hash, stop_token_)) return *std::move(response);
      }
      throw Error(StatusCode::kIoError, "the store refuses renewed credentials too, or names one region after another");
    } catch (const Error& error) {
      deadline = std::min(deadline, TimePoint::clock::now() + kS3RetryDuration);
      if (error.get_code() != StatusCode::kUnavailable || attempt_count >= context->max_attempt_count ||
          TimePoint::clock::now() >= deadline)
        throw;
    }
    // The delay is random, because all servers are throttled at the same moment.
    sleep_unless_stopped(stop_token_, Duration(generate_random_id() % max_delay.count()));
  }
} catch (const Error& error) {
  throw_error(error.get_code(), "cannot {} {}: {}", call.verb, call.url, error.what());
}

// The response to a HEAD request would not have the code of an error.
ObjectVersion S3Client::get_version(const std::string& url) const {
  constexpr unsigned kRangeNotSatisfiable = 416;
  if (ObjectName(url).key.empty() || url.ends_with('/')) throw_error(StatusCode::kNotFound, "{} is a directory", url);
  const HttpResponse response = send_request({.verb = "read",
                                              .url = url,
                                              .method = "GET",
                                              .headers = {{"range", "bytes=0-0"}},
                                              .accepted_statuses = {kRangeNotSatisfiable}});
  if (response.status == kRangeNotSatisfiable) return {};
  const std::string range = response.get_header("content-range");
  return {parse_count(range.substr(range.find('/') + 1)).value_or(response.body.size()), response.get_header("etag")};
}

Buffer S3Client::read_range(const std::string& url, const ObjectVersion& version, uint64_t offset,
                            size_t byte_count) const {
  Call call{.verb = "read",
            .url = url,
            .method = "GET",
            .headers = {{"range", fmt::format("bytes={}-{}", offset, offset + byte_count - 1)}},
            .expected_bytes = byte_count};
  if (!version.etag.empty()) call.headers["if-match"] = version.etag;
  const std::string body = send_request(call).body;
  if (body.size() != byte_count)
    throw_error(StatusCode::kIoError, "cannot read {}: got {} bytes at offset {}, expected {}", url, body.size(),
                offset, byte_count);
  return Buffer::copy_from(std::as_bytes(std::span(body)));
}

bool S3Client::try_create_object(const std::string& url, std::span<const Buffer> content) const {
  const Call call{.verb = "write",
                  .url = url,
                  .method = "PUT",
                  .headers = {{"if-none-match", "*"}},
                  .body = content,
                  .accepted_statuses = {kPreconditionFailed}};
  return send_request(call).status != kPreconditionFailed;
}

void S3Client::publish_object(const std::string& url, const Buffer& content) const {
  if (try_create_object(url, {&content, 1})) return;
  const std::string existing =
      send_request({.verb = "read", .url = url, .method = "GET", .expected_bytes = content.size()}).body;
  if (!std::ranges::equal(std::as_bytes(std::span(existing)), content.get_bytes()))
    throw_error(StatusCode::kConflict, "{} already exists with another content", url);
}

void S3Client::remove_object(const std::string& url) const {
  abort_uploads(url);
  if (url.ends_with('/') || ObjectName(url).key.empty()) return;
  std::ignore = send_request({.verb = "remove", .url = url, .method = "DELETE", .accepted_statuses = {404}});
}

std::vector<std::string> S3Client::list_directory(const std::string& url) const {
  const std::string prefix = ObjectName(url.ends_with('/') ? url : url + "/").key;
  Call call{.verb = "list",
            .url = url,
            .method = "GET",
            .query = {{"list-type", "2"}, {"prefix", prefix}, {"delimiter", "/"}},
            .result_element = "ListBucketResult",
            .is_bucket_call = true};
  std::set<std::string> names;
  while (true) {
    const XmlDocument page(send_request(call).body);
    for (const auto& [element, field] : {std::pair("Contents", "Key"), std::pair("CommonPrefixes", "Prefix")}) {
      for (const std::string& key : page.list_texts("ListBucketResult", element, field)) {
        // Consoles represent an empty directory by an object with the key of its prefix.
        if (key.starts_with(prefix) && key != prefix)
          names.insert(key.substr(prefix.size(), key.find('/', prefix.size()) - prefix.size()));
      }
    }
    if (page.get_text("ListBucketResult.IsTruncated") != "true") return {names.begin(), names.end()};
    const std::string token = page.get_text("ListBucketResult.NextContinuationToken");
    if (std::exchange(call.query["continuation-token"], token) == token)
      throw_error(StatusCode::kIoError, "cannot list {}: the store repeats a page", url);
  }
}

std::string S3Client::start_upload(const std::string& url) const {
  const Call call{.verb = "write",
                  .url = url,
                  .method = "POST",
                  .query = {{"uploads", ""}},
                  .result_element = "InitiateMultipartUploadResult"};
  std::string upload_id = XmlDocument(send_request(call).body).get_text("InitiateMultipartUploadResult.UploadId");
  if (upload_id.empty()) throw_error(StatusCode::kIoError, "cannot write {}: the response has no UploadId", url);
  return upload_id;
}

std::string S3Client::upload_part(const std::string& url, const std::string& upload_id, size_t part_index,
                                  std::span<const Buffer> content) const {
  return send_request({.verb = "write",
                       .url = url,
                       .method = "PUT",
                       .query = {{"partNumber", std::to_string(part_index + 1)}, {"uploadId", upload_id}},
                       .body = content})
      .get_header("etag");
}

bool S3Client::try_complete_upload(const std::string& url, const std::string& upload_id,
                                   std::span<const std::string> etags) const {
  std::string xml = R"(<CompleteMultipartUpload xmlns="http://s3.amazonaws.com/doc/2006-03-01/">)";
  for (size_t index = 0; index < etags.size(); ++index) {
    xml += fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>", index + 1,
                       boost::replace_all_copy(boost::replace_all_copy(etags[index], "&", "&amp;"), "<", "&lt;"));
  }
  xml += "</CompleteMultipartUpload>";
  const Buffer body = Buffer::copy_from(std::as_bytes(std::span(xml)));
  const Call call{.verb = "write",
                  .url = url,
                  .method = "POST",
                  .query = {{"uploadId", upload_id}},
                  .headers = {{"if-none-match", "*"}},
                  .body = {&body, 1},
                  .result_element = "CompleteMultipartUploadResult",
                  .accepted_statuses = {404, kPreconditionFailed}};
  const unsigned status = send_request(call).status;
  if (status == kPreconditionFailed) abort_upload(url, upload_id);
  // An upload is unknown both after an abort and after an attempt whose response was lost. The object tells which.
  if (status == 404) std::ignore = get_version(url);
  return status / 100 == 2;
}

void S3Client::abort_upload(const std::string& url, const std::string& upload_id) const try {
  std::ignore =
      send_request({.verb = "abort the upload of", .url = url, .method = "DELETE", .query = {{"uploadId", upload_id}}});
} catch (const Error&) {  // NOLINT(bugprone-empty-catch): the removal of its directory tries again.
}

// A policy may deny the listing, which must not keep objects from being removed.
void S3Client::abort_uploads(const std::string& url) const {
  constexpr const char* kResult = "ListMultipartUploadsResult";
  const ObjectName name(url);
  const bool is_directory = name.key.empty() || name.key.ends_with('/');
  Call call{.verb = "list the uploads of",
            .url = url,
            .method = "GET",
            .query = {{"uploads", ""}, {"prefix", name.key}},
            .result_element = kResult,
            .accepted_statuses = {403, 404, 501},
            .is_bucket_call = true};
  for (HttpFields previous_query; previous_query != call.query;) {
    const XmlDocument page(send_request(call).body);
    const std::vector<std::string> keys = page.list_texts(kResult, "Upload", "Key");
    const std::vector<std::string> ids = page.list_texts(kResult, "Upload", "UploadId");
    for (size_t index = 0; index < keys.size(); ++index) {
      const std::string& key = keys[index];
      if (is_directory ? key.substr(0, key.rfind('/') + 1) == name.key && key.ends_with(".chainps") : key == name.key)
        abort_upload(fmt::format("{}{}/{}", kObjectScheme, name.bucket, key), ids[index]);
    }
    previous_query = call.query;
    if (keys.empty() || page.get_text(fmt::format("{}.IsTruncated", kResult)) != "true") return;
    call.query["key-marker"] = keys.back();
    call.query["upload-id-marker"] = ids.back();
  }
}

}  // namespace chainps
