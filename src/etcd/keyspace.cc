#include "etcd/keyspace.h"

#include <sstream>

#include "base/error.h"
#include "base/hash.h"
#include "base/units.h"

namespace chainps {
namespace {

/// A swap carries two values of this size.
constexpr size_t kChunkBytes = 512 * kKiB;
constexpr std::string_view kChunkedMagic = "CHNK ";
constexpr std::string_view kChecksumMagic = "XXH3";
constexpr size_t kChecksumPrefixBytes = kChecksumMagic.size() + sizeof(uint64_t);

bool needs_chunks(std::string_view value) { return value.size() > kChunkBytes || value.starts_with(kChunkedMagic); }

size_t count_chunks(std::string_view value) {
  return needs_chunks(value) ? round_up(value.size(), kChunkBytes) / kChunkBytes : 0;
}

std::string format_content_hash(std::string_view value) {
  const auto bytes = std::as_bytes(std::span(value));
  return fmt::format("{:016x}{:016x}", hash_bytes(bytes, 0), hash_bytes(bytes, 1));
}

std::string encode_checksum(std::string_view value, uint64_t seed) {
  const uint64_t hash = hash_bytes(std::as_bytes(std::span(value)), seed);
  return {reinterpret_cast<const char*>(&hash), sizeof(hash)};
}

std::string remove_checksum(std::string_view key, const std::string& entry) {
  if (entry.size() < kChecksumPrefixBytes) return entry;
  std::string value = entry.substr(kChecksumPrefixBytes);
  const std::string checksum = entry.substr(kChecksumMagic.size(), sizeof(uint64_t));
  // The first builds with format version 3 used the seed 0.
  const bool has_checksum =
      checksum == encode_checksum(value, hash_string(key)) || checksum == encode_checksum(value, /*seed=*/0);
  // A valid checksum also reveals a corrupt magic.
  if (has_checksum != entry.starts_with(kChecksumMagic)) throw CorruptEtcdValue(key);
  return has_checksum ? value : entry;
}

/// Returns what `key` holds for `value`. The checksum covers `key`, because a corrupt key makes its record look absent.
std::string make_entry(std::string_view key, std::string_view value) {
  if (value.empty()) return {};
  if (!needs_chunks(value))
    return std::string(kChecksumMagic).append(encode_checksum(value, hash_string(key))).append(value);
  return fmt::format("{}{} {}", kChunkedMagic, format_content_hash(value), count_chunks(value));
}

std::string make_chunk_key(std::string_view key, std::string_view hash, size_t chunk_index) {
  return fmt::format("chunks/{}/{}/{}", key, hash, chunk_index);
}

}  // namespace

std::string EtcdKeyspace::encode_key(std::string_view key) const {
  return encode_base64(std::string(key_prefix_).append(key));
}

nlohmann::json EtcdKeyspace::post_request(const std::string& path, const nlohmann::json& request) {
  nlohmann::json response = connection_.post_request(path, request, timeout_);
  latest_term_ = std::stoull(response.at("header").at("raft_term").get<std::string>());
  return response;
}

nlohmann::json EtcdKeyspace::make_put(std::string_view key, std::string_view value) const {
  return {{"request_put", {{"key", encode_key(key)}, {"value", encode_base64(make_entry(key, value))}}}};
}

nlohmann::json EtcdKeyspace::make_deletion(std::string_view first, std::string_view end) const {
  return {{"request_delete_range", {{"key", encode_key(first)}, {"range_end", encode_key(end)}}}};
}

nlohmann::json EtcdKeyspace::make_comparison(std::string_view key, std::string_view expected_entry) const {
  // A comparison of the value of an absent key always fails.
  if (expected_entry.empty()) return {{"key", encode_key(key)}, {"target", "VERSION"}, {"version", 0}};
  return {{"key", encode_key(key)}, {"target", "VALUE"}, {"value", encode_base64(expected_entry)}};
}

nlohmann::json EtcdKeyspace::post_transaction(nlohmann::json transaction) {
  if (!generation_token_) return post_request("/v3/kv/txn", transaction);
  transaction["failure"].push_back({{"request_range", {{"key", encode_key(kEtcdGenerationKey)}}}});
  nlohmann::json& comparison = transaction["compare"].emplace_back();
  for (std::string expected_entry = make_entry(kEtcdGenerationKey, *generation_token_);;) {
    comparison = make_comparison(kEtcdGenerationKey, expected_entry);
    nlohmann::json response = post_request("/v3/kv/txn", transaction);
    if (response.value("succeeded", false)) return response;
    const std::string entry = get_range_value(response.at("responses").back().at("response_range"));
    if (remove_checksum(kEtcdGenerationKey, entry) != *generation_token_) throw GenerationMismatch();
    // The entries differ if an earlier build stored the token. The transaction then had no effect, and is repeated.
    if (entry == expected_entry) return response;
    expected_entry = entry;
  }
}

std::string EtcdKeyspace::read_value(std::string_view key) {
  nlohmann::json transaction;
  transaction["success"][0]["request_range"]["key"] = encode_key(key);
  const nlohmann::json response = post_transaction(std::move(transaction));
  const std::string entry = get_range_value(response.at("responses").at(0).at("response_range"));
  return resolve_entry(key, entry, response.at("header").at("revision"));
}

void EtcdKeyspace::verify_values() {
  nlohmann::json listing =
      post_request("/v3/kv/range", {{"key", encode_key("")}, {"range_end", encode_key("\xff")}, {"keys_only", true}});
  for (const nlohmann::json& entry : listing["kvs"]) {
    const std::string key = decode_base64(entry.at("key").get<std::string>()).substr(key_prefix_.size());
    if (!key.starts_with("chunks/")) read_value(key);
  }
}

EtcdKeyspace::SwapResult EtcdKeyspace::compare_and_swap(std::string_view key, std::string_view expected_value,
                                                        std::string_view new_value,
                                                        const std::vector<nlohmann::json>& operations) {
  for (std::string entry = make_entry(key, expected_value);;) {
    nlohmann::json transaction = prepare_swap(key, entry, new_value);
    for (const nlohmann::json& operation : operations) transaction["success"].push_back(operation);
    const nlohmann::json response = post_transaction(std::move(transaction));
    SwapResult result{.has_swapped = response.value("succeeded", false),
                      .revision = response.at("header").at("revision")};
    if (result.has_swapped) return result;
    entry = get_range_value(response.at("responses").at(0).at("response_range"));
    result.current_value = resolve_entry(key, entry, result.revision);
    // The values are equal if another swap has deleted the new chunks, or if an earlier release stored the value.
    if (result.current_value != expected_value) return result;
  }
}

std::string EtcdKeyspace::resolve_entry(std::string_view key, const std::string& entry, const std::string& revision) {
  if (!entry.starts_with(kChunkedMagic)) return remove_checksum(key, entry);
  std::string hash;
  size_t chunk_count = 0;
  std::istringstream(entry.substr(kChunkedMagic.size())) >> hash >> chunk_count;
  std::string value;
  for (size_t index = 0; index < chunk_count && value.size() == index * kChunkBytes; ++index) {
    const nlohmann::json request = {{"key", encode_key(make_chunk_key(key, hash, index))}, {"revision", revision}};
    value += get_range_value(post_request("/v3/kv/range", request));
  }
  if (make_entry(key, value) == entry) return value;
  throw CorruptEtcdValue(key);
}

nlohmann::json EtcdKeyspace::prepare_swap(std::string_view key, std::string_view expected_entry,
                                          std::string_view value) {
  nlohmann::json transaction;
  transaction["compare"][0] = make_comparison(key, expected_entry);
  transaction["success"][0] = make_put(key, value);
  transaction["failure"][0]["request_range"]["key"] = encode_key(key);

  // Invariant: a key refers only to chunks that exist. The swap checks its own, and deletes all others of the key.
  const std::string hash = format_content_hash(value);
  for (size_t index = 0; index < count_chunks(value); ++index) {
    post_request("/v3/kv/put", {{"key", encode_key(make_chunk_key(key, hash, index))},
                                {"value", encode_base64(value.substr(index * kChunkBytes, kChunkBytes))}});
    transaction["compare"].push_back({{"key", encode_key(make_chunk_key(key, hash, index))},
                                      {"target", "VERSION"},
                                      {"result", "GREATER"},
                                      {"version", 0}});
  }
  // '0' is the character after '/'.
  transaction["success"].push_back(
      make_deletion(fmt::format("chunks/{}/", key), fmt::format("chunks/{}/{}/", key, hash)));
  transaction["success"].push_back(
      make_deletion(fmt::format("chunks/{}/{}0", key, hash), fmt::format("chunks/{}0", key)));
  return transaction;
}

}  // namespace chainps
