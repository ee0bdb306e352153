#pragma once

#include <string>
#include <string_view>

#include "etcd/connection.h"

namespace chainps {

/// Values of any size under one key prefix, accessed through one etcd member. Methods throw kUnavailable.
///
/// etcd refuses a request of over 1.5 MiB by default. A large value is therefore stored as the chunks
/// "chunks/KEY/HASH/INDEX", and its key holds only the text "CHNK HASH CHUNK_COUNT".
class EtcdKeyspace {
 public:
  struct SwapResult {
    bool has_swapped = false;
    std::string current_value;  // Only after a conflict.
    std::string revision;
  };

  /// `timeout` applies to each request.
  EtcdKeyspace(EtcdConnection& connection, std::string_view key_prefix, Duration timeout)
      : connection_(connection), key_prefix_(key_prefix), timeout_(timeout) {}

  /// An absent key has the empty value.
  std::string read_value(std::string_view key);
  SwapResult compare_and_swap(std::string_view key, std::string_view expected_value, std::string_view new_value);

  [[nodiscard]] std::string encode_key(std::string_view key) const;
  nlohmann::json post_request(const std::string& path, const nlohmann::json& request);
  /// Returns the Raft term of the latest response, or 0.
  [[nodiscard]] uint64_t get_latest_term() const { return latest_term_; }

 private:
  /// Returns the value that `key` had at `revision`, when it held `entry`.
  std::string resolve_entry(std::string_view key, const std::string& entry, const std::string& revision);
  /// Writes the chunks of `value`, and returns a transaction that stores it if `key` holds `expected_entry`.
  nlohmann::json prepare_swap(std::string_view key, std::string_view expected_entry, std::string_view value);

  EtcdConnection& connection_;
  std::string_view key_prefix_;
  Duration timeout_;
  uint64_t latest_term_ = 0;
};

}  // namespace chainps
