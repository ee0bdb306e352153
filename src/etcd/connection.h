#pragma once

#include <nlohmann/json.hpp>

#include <memory>
#include <string>

#include "base/time.h"
#include "chainps/status.h"
#include "net/cluster_file.h"

namespace chainps {

/// A zero byte in base64. As the end of a range, it means all keys.
inline constexpr const char* kLowestEtcdKey = "AA==";

// The gateway's encoding of keys and values.
[[nodiscard]] std::string encode_base64(std::string_view bytes);
[[nodiscard]] std::string decode_base64(std::string_view text);
/// Returns the decoded value in the response to a range request for one key, or an empty string if the key is absent.
[[nodiscard]] std::string get_range_value(const nlohmann::json& response);

/// A member has answered a request with an error. The code is kUnavailable.
struct EtcdRefusal : Error {
  EtcdRefusal(unsigned http_status, const std::string& message)
      : Error(StatusCode::kUnavailable, message), http_status(http_status) {}

  unsigned http_status;
};

/// A blocking, persistent HTTP or HTTPS connection to the JSON gateway of one etcd member. Not thread-safe.
class EtcdConnection {
 public:
  /// Does not connect yet. Throws kInvalidArgument if `endpoint` or a credential file of `cluster` is invalid.
  EtcdConnection(const ClusterFile& cluster, const std::string& endpoint);
  ~EtcdConnection();
  EtcdConnection(const EtcdConnection&) = delete;
  EtcdConnection& operator=(const EtcdConnection&) = delete;

  /// Resolves the host in the background, so that a failover to this member does not depend on DNS.
  void prefetch_address();
  /// Posts `request` to a path such as /v3/kv/range, connecting and logging in first if necessary. Throws kUnavailable.
  nlohmann::json post_request(const std::string& path, const nlohmann::json& request, Duration timeout);
  /// For a connection to a peer address. Returns the member's etcd cluster id and the resource. Throws kUnavailable.
  std::pair<uint64_t, nlohmann::json> get_peer_resource(const std::string& path, Duration timeout);

  [[nodiscard]] bool is_open() const;
  void close();

 private:
  class HttpClient;

  void log_in(Duration timeout);

  std::unique_ptr<HttpClient> client_;
  std::string login_request_;  // Empty without an etcd user.
};

}  // namespace chainps
