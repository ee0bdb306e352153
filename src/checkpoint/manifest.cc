#include "checkpoint/manifest.h"

#include <charconv>
#include <set>

#include "base/error.h"
#include "base/test_hooks.h"
#include "wire/codec.h"
#include "wire/record_file.h"

namespace chainps {
namespace {

constexpr std::string_view kRangeFilePrefix = "range-";
constexpr std::string_view kPinFilePrefix = "pin-";
constexpr std::string_view kExpiryPrefix = "-until-";
constexpr std::string_view kFileSuffix = ".chainps";

std::optional<CheckpointId> parse_file_name(const std::string& name, std::string_view prefix) {
  uint64_t id = 0;
  const bool is_valid = name.starts_with(prefix) && name.ends_with(kFileSuffix) &&
                        name.find_first_of(std::string_view("/\0", 2)) == std::string::npos &&
                        std::from_chars(&name[prefix.size()], &name.back(), id, 16).ec == std::errc{};
  return is_valid ? std::optional(CheckpointId{id}) : std::nullopt;
}

/// Returns `location` up to and including its last slash.
std::string get_parent_prefix(const std::string& location) { return location.substr(0, location.rfind('/') + 1); }

}  // namespace

CheckpointParent CheckpointParent::make_relative(const std::string& child_location) const {
  const std::string prefix = get_parent_prefix(location);
  return {id, prefix == get_parent_prefix(child_location) ? location.substr(prefix.size()) : location};
}

std::string CheckpointParent::resolve_location(const std::string& child_location) const {
  return location.find('/') == std::string::npos ? get_parent_prefix(child_location) + location : location;
}

Status validate_manifest(const Manifest& manifest) {
  if (manifest.ranges.empty() || std::ranges::any_of(manifest.ranges, std::ranges::empty)) {
    return {StatusCode::kDataLoss, "a range has no file"};
  }
  for (const TableRecord& table : manifest.tables) {
    if (Status status = validate_table_record(table); !status.is_ok()) return status;
  }
  return {};
}

void Cut::add_commits(const std::vector<WorkerCommit>& commits) {
  for (const auto& [worker, commit] : commits) {
    Commit& highest = commits_.try_emplace(worker, commit).first->second;
    if (commit.sequence > highest.sequence && !is_bug_seeded("cut_from_first_range")) highest = commit;
  }
}

bool Cut::contains_push(WorkerId worker, uint64_t sequence) const {
  const auto found = commits_.find(worker);
  return found != commits_.end() && sequence <= found->second.sequence;
}

std::vector<WorkerCommit> Cut::list_commits() const {
  std::vector<WorkerCommit> commits;
  commits.reserve(commits_.size());
  for (const auto& [worker, commit] : commits_) commits.push_back({worker, commit});
  return commits;
}

uint64_t Manifest::count_bytes() const {
  uint64_t byte_count = 0;
  for (const std::vector<RangeFile>& copies : ranges) byte_count += copies.front().byte_count;
  return byte_count;
}

bool is_periodic_directory(std::string_view directory) {
  return directory.substr(directory.rfind('/') + 1).starts_with(kAutomaticCheckpointPrefix);
}

bool is_temporary_directory(std::string_view directory) {
  const std::string_view name = directory.substr(directory.rfind('/') + 1);
  return name.starts_with(kRollbackCheckpointPrefix) || name.starts_with(kPublishCheckpointPrefix);
}

std::string get_range_file_name(CheckpointId checkpoint, const RangeFile& file) {
  return fmt::format("{}{:016x}-{}-{:016x}{}", kRangeFilePrefix, to_underlying(checkpoint), to_underlying(file.range),
                     to_underlying(file.server), kFileSuffix);
}

std::optional<CheckpointId> parse_range_file_name(const std::string& name) {
  return parse_file_name(name, kRangeFilePrefix);
}

std::string get_pin_file_name(CheckpointId pinned, int64_t expiry_unix_time_s) {
  return fmt::format("{}{:016x}{}{}", kPinFilePrefix, to_underlying(pinned),
                     expiry_unix_time_s != 0 ? fmt::format("{}{}", kExpiryPrefix, expiry_unix_time_s) : "",
                     kFileSuffix);
}

int64_t parse_pin_expiry(const std::string& name) {
  int64_t unix_time_s = 0;
  if (const size_t offset = name.find(kExpiryPrefix); offset != std::string::npos)
    std::from_chars(&name[offset + kExpiryPrefix.size()], name.data() + name.size(), unix_time_s);
  return unix_time_s;
}

std::optional<CheckpointId> parse_pin_file_name(const std::string& name) {
  return parse_file_name(name, kPinFilePrefix);
}

size_t count_ranges_with_file(CheckpointId checkpoint, const std::vector<std::string>& names) {
  std::set<std::string> names_without_server;
  for (const std::string& name : names) {
    if (parse_range_file_name(name) == checkpoint) names_without_server.insert(name.substr(0, name.rfind('-')));
  }
  return names_without_server.size();
}

bool is_temporary_manifest_name(std::string_view name) {
  return name.starts_with(kManifestName) && name.ends_with(".chainps-tmp");
}

Buffer encode_manifest_file(const Manifest& manifest) { return encode_record_file(encode_message(manifest)); }

Manifest decode_manifest_file(Buffer content, std::string_view path) {
  return read_manifest_file([&](uint64_t /*offset*/) { return std::exchange(content, {}); }, path);
}

Manifest read_manifest_file(const ByteSource& source, std::string_view path) {
  RecordReader reader;
  std::optional<Manifest> manifest;
  for (uint64_t offset = 0; reader.get_status().is_ok();) {
    Buffer bytes = source(offset);
    if (bytes.empty()) break;
    offset += bytes.size();
    reader.supply_bytes(std::move(bytes));
    const std::optional<Buffer> frame = reader.read_frame();
    if (!frame) continue;
    manifest = decode_message<Manifest>(*frame, reader.get_format_version());
    break;
  }
  const Status status = manifest ? validate_manifest(*manifest) : reader.get_status();
  if (!status.is_ok()) throw_error(status.code, "{}: {}", path, status.message);
  if (!manifest)
    throw_error(StatusCode::kDataLoss, "{}: the manifest is truncated or malformed, or needs a later release", path);
  return *std::move(manifest);
}

}  // namespace chainps
