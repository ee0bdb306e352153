#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/error.h"
#include "etcd/connection.h"

namespace chainps {

/// Under a cluster's key prefix. A token that changes whenever the records are replaced by those of another cluster.
inline constexpr const char* kEtcdGenerationKey = "generation";

struct GenerationMismatch : Error {
  GenerationMismatch() : Error(StatusCode::kUnavailable, "the cluster in etcd has been replaced") {}
};

struct CorruptEtcdValue : Error {
  explicit CorruptEtcdValue(std::string_view key)
      : Error(StatusCode::kUnavailable, fmt::format("etcd record '{}' is corrupt on this member", key)) {}
};

/// Values of any size under one key prefix, accessed through one etcd member. Methods throw kUnavailable.
///
/// etcd refuses a request of over 1.5 MiB by default. A large value is therefore stored as the chunks
/// "chunks/KEY/HASH/INDEX", and its key holds only the text "CHNK HASH CHUNK_COUNT". Another value is preceded by
/// "XXH3" and a 64-bit hash of key and value, unless 0.2.0 or earlier stored it, because etcd does not notice a corrupt
/// database.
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
  /// If it swaps, it performs the etcd `operations` in the same transaction.
  SwapResult compare_and_swap(std::string_view key, std::string_view expected_value, std::string_view new_value,
                              const std::vector<nlohmann::json>& operations = {});
  /// Reads every value, and so throws CorruptEtcdValue if one is corrupt.
  void verify_values();
  /// Later reads and swaps throw GenerationMismatch, and change nothing, unless kEtcdGenerationKey has `token`.
  void require_generation(std::string token) { generation_token_ = std::move(token); }

  [[nodiscard]] nlohmann::json make_put(std::string_view key, std::string_view value) const;
  /// Returns the operation that deletes the keys from `first` up to, but excluding, `end`.
  [[nodiscard]] nlohmann::json make_deletion(std::string_view first, std::string_view end) const;

  [[nodiscard]] std::string encode_key(std::string_view key) const;
  nlohmann::json post_request(const std::string& path, const nlohmann::json& request);
  /// Returns the Raft term of the latest response, or 0.
  [[nodiscard]] uint64_t get_latest_term() const { return latest_term_; }

 private:
  [[nodiscard]] nlohmann::json make_comparison(std::string_view key, std::string_view expected_entry) const;
  /// Adds the required generation to the conditions of `transaction`, and posts it.
  nlohmann::json post_transaction(nlohmann::json transaction);
  /// Returns the value that `key` had at `revision`, when it held `entry`.
  std::string resolve_entry(std::string_view key, const std::string& entry, const std::string& revision);
  /// Writes the chunks of `value`, and returns a transaction that stores it if `key` holds `expected_entry`.
  nlohmann::json prepare_swap(std::string_view key, std::string_view expected_entry, std::string_view value);

  EtcdConnection& connection_;
  std::string_view key_prefix_;
  Duration timeout_;
  uint64_t latest_term_ = 0;
  std::optional<std::string> generation_token_;
};

}  // namespace chainps
