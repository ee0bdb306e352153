#include "bench/history.h"

#include <algorithm>
#include <iterator>
#include <map>

#include "base/error.h"
#include "base/hash.h"
#include "os/file.h"
#include "wire/codec.h"

namespace chainps::bench {
namespace {

constexpr uint64_t kFormatVersion = 4;

/// The encoded History follows.
struct FileHeader {
  uint64_t format_version = kFormatVersion;
  uint64_t checksum = 0;
};

}  // namespace

History read_history(const std::filesystem::path& path) {
  const std::string content = read_file(path);
  const auto bytes = std::as_bytes(std::span(content));
  const size_t header_size = std::min(sizeof(FileHeader), bytes.size());
  const auto header = decode_value<FileHeader>(bytes.first(header_size));
  const auto body = bytes.subspan(header_size);
  const bool is_intact = header && header->format_version == kFormatVersion && header->checksum == hash_bytes(body);
  std::optional<History> history = is_intact ? decode_value<History>(body) : std::nullopt;
  if (!history) {
    throw_error(StatusCode::kDataLoss, "{} is damaged, or is not a history file of format version {}", path.string(),
                kFormatVersion);
  }
  return std::move(*history);
}

void write_history(const std::filesystem::path& path, const History& history) {
  std::string content(sizeof(FileHeader) + get_encoded_size(history), '\0');
  const auto bytes = std::as_writable_bytes(std::span(content));
  const auto body = bytes.subspan(sizeof(FileHeader));
  encode_value(history, body.data());
  encode_value(FileHeader{.checksum = hash_bytes(body)}, bytes.data());
  write_file_atomically(path, content);
}

History merge_history_files(const std::vector<std::filesystem::path>& paths) {
  std::map<uint32_t, History> shards;
  for (const std::filesystem::path& path : paths) {
    History history = read_history(path);
    const Shard shard = history.shard;
    if (!shards.empty() && history.spec != shards.begin()->second.spec) {
      throw_error(StatusCode::kInvalidArgument, "{} and {} are from different runs", paths[0].string(), path.string());
    }
    if (shard.count != paths.size() || !shards.emplace(shard.index, std::move(history)).second) {
      throw_error(StatusCode::kInvalidArgument, "{} is shard {}/{}: expected the history of each shard exactly once",
                  path.string(), shard.index, shard.count);
    }
  }
  // Shard 0 injects the faults, and its view of the servers stands for all.
  History merged = std::move(shards.extract(shards.begin()).mapped());
  merged.shard = {};
  for (auto& [index, history] : shards) {
    std::ranges::move(history.workers, std::back_inserter(merged.workers));
    std::ranges::move(history.errors, std::back_inserter(merged.errors));
    merged.usage.pair_count += history.usage.pair_count;
    merged.usage.worker_cpu_s += history.usage.worker_cpu_s;
  }
  return merged;
}

}  // namespace chainps::bench
