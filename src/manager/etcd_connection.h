#pragma once

#include <nlohmann/json.hpp>

#include <memory>
#include <string>

#include "base/time.h"
#include "net/cluster_file.h"

namespace chainps {

/// A blocking, persistent HTTP or HTTPS connection to the JSON gateway of one etcd member. Not thread-safe.
class EtcdConnection {
 public:
  /// Does not connect yet. Throws kInvalidArgument if `endpoint` or a certificate file of `cluster` is invalid.
  EtcdConnection(const ClusterFile& cluster, const std::string& endpoint);
  ~EtcdConnection();
  EtcdConnection(const EtcdConnection&) = delete;
  EtcdConnection& operator=(const EtcdConnection&) = delete;

  /// Posts `request` to a path such as /v3/kv/range, connecting first if necessary. Throws kUnavailable.
  nlohmann::json post_request(const std::string& path, const nlohmann::json& request, Duration timeout);

 private:
  class HttpClient;

  std::string endpoint_;
  std::unique_ptr<HttpClient> client_;
};

}  // namespace chainps
