#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <stop_token>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/time.h"

namespace chainps {

struct HttpUrl {
  bool is_https = false;
  std::string authority;  // HOST[:PORT]
  std::string path;       // Percent-encoded. Empty, or starts with a slash.

  /// Throws kInvalidArgument, naming `setting`, unless `url` is http[s]://HOST[:PORT][/PATH].
  static HttpUrl parse(std::string_view url, std::string_view setting);
};

using HttpFields = std::map<std::string, std::string>;

struct HttpRequest {
  std::string method;
  HttpUrl url;
  HttpFields query;    // Not encoded.
  HttpFields headers;  // With lowercase names.
  std::vector<Buffer> body;
  size_t max_response_bytes = 16 * kMiB;  // Of the body.
};

struct HttpResponse {
  unsigned status = 0;
  HttpFields headers;  // With lowercase names.
  std::string body;

  /// Returns an empty string if it is absent.
  [[nodiscard]] std::string get_header(const std::string& name) const {
    const auto found = headers.find(name);
    return found != headers.end() ? found->second : "";
  }
};

/// Percent-encodes all but the unreserved characters of RFC 3986 and `kept_characters`.
std::string encode_uri(std::string_view text, std::string_view kept_characters = "");
/// Sorted by name, as a signature needs it.
std::string encode_query(const HttpFields& query);

/// Blocking HTTP and HTTPS requests, on connections that it keeps for later ones. Thread-safe.
class HttpClient {
 public:
  /// Without `ca_file`, it trusts the system's certificate authorities.
  explicit HttpClient(const std::string& ca_file);
  ~HttpClient();

  /// Throws kUnavailable if the connection fails, moves no byte for `timeout` or has an excessive response,
  /// kUnauthenticated if the server's certificate is not trusted, and kCancelled after a stop request. The server may
  /// receive the request twice.
  HttpResponse send_request(const HttpRequest& request, Duration timeout, const std::stop_token& stop_token);

 private:
  class Connection;
  struct TlsContext;

  std::unique_ptr<TlsContext> tls_;
  std::mutex mutex_;
  std::multimap<std::pair<bool, std::string>, std::unique_ptr<Connection>> idle_connections_;
};

}  // namespace chainps
