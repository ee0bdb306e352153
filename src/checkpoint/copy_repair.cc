#include "checkpoint/copy_repair.h"

#include "base/containers.h"
#include "wire/record_file.h"

namespace chainps {
namespace {

/// A further copy must not take the space of the next two checkpoints, or of the save at a stop.
constexpr uint64_t kReservedCheckpointCount = 3;

bool lists_file(const FileCall& listing, std::string_view name) {
  return std::ranges::binary_search(listing.response.names, name);
}

}  // namespace

std::vector<ServerInfo> list_keepers(const ClusterMap& map) {
  std::vector<ServerInfo> servers;
  for (const ServerRecord& server : map.servers) {
    if (server.is_available() && !server.is_drain_requested) servers.push_back(server.info);
  }
  return servers;
}

bool has_absent_holder(const CatalogEntry& entry, const std::vector<ServerInfo>& keepers) {
  return std::ranges::any_of(entry.holders, [&](const std::string& name) {
    return find_element(keepers, name, &ServerInfo::name) == nullptr;
  });
}

CopyRepair::CopyRepair(Transport& transport, CheckpointHandover::LoopRunner run_loop, const ClusterMap& map,
                       CatalogEntry entry)
    : transport_(transport), run_loop_(std::move(run_loop)), entry_(std::move(entry)) {
  const std::vector<ServerInfo> servers = list_keepers(map);
  for (const ServerInfo& server : servers)
    listings_.push_back({server, encode_message(ListFilesRequest{entry_.directory})});
  run_calls(listings_);
  for (const FileCall& listing : listings_) {
    if (listing.response.status.code == StatusCode::kUnavailable) status_ = listing.response.status;
  }
  const std::optional<Manifest> manifest = status_.is_ok() ? read_manifest() : std::nullopt;
  if (!manifest) return;
  const bool has_further_copy = map.replica_count > 1 && !has_absent_holder(entry_, servers);
  copy_count_ = map.replica_count + (has_further_copy ? 1 : 0);
  min_free_bytes_ = kReservedCheckpointCount * manifest->count_bytes() * map.replica_count / map.ring.size();
  for (size_t index = 0; index < manifest->ranges.size(); ++index) plan_range(map, manifest->ranges[index], index);
  const std::set<std::string> targets = list_targets();
  for (const FileCall& listing : listings_) {
    if (targets.contains(listing.server.name) && !lists_file(listing, kManifestName))
      downloads_.push_back({listing.server, {manifest_request_}});
  }
}

std::optional<Manifest> CopyRepair::read_manifest() {
  for (const FileCall& listing : listings_) {
    if (!lists_file(listing, kManifestName)) continue;
    const ReadFileRequest request{entry_.directory, std::string(kManifestName)};
    FileCall call{listing.server, encode_message(request)};
    run_calls({&call, 1});
    RecordReader reader;
    reader.supply_bytes(Buffer::copy_from(call.response.bytes));
    std::optional<Manifest> manifest = reader.read_message<Manifest>();
    if (!manifest || manifest->id != entry_.id || !validate_manifest(*manifest).is_ok()) continue;
    manifest_request_ = {request.directory, request.name, reader.get_byte_count(), reader.get_checksum(),
                         make_endpoint(listing.server)};
    return manifest;
  }
  return std::nullopt;
}

void CopyRepair::plan_range(const ClusterMap& map, const std::vector<RangeFile>& copies, size_t range_index) {
  std::deque<KeepFileRequest> requests;
  std::vector<const ServerInfo*> candidates;
  for (size_t offset = 0; offset < listings_.size(); ++offset) {
    const FileCall& listing = listings_[(range_index + offset) % listings_.size()];
    const auto file = std::ranges::find_if(
        copies, [&](const RangeFile& copy) { return lists_file(listing, get_range_file_name(entry_.id, copy)); });
    if (file != copies.end()) {
      requests.push_back({entry_.directory, get_range_file_name(entry_.id, *file), file->byte_count, file->checksum,
                          make_endpoint(listing.server), min_free_bytes_});
    } else if (listing.response.status.is_ok()) {
      candidates.push_back(&listing.server);
    }
  }
  if (requests.empty()) return;
  // The disk limit of a server allows for checkpoints of its own ranges.
  const RangeConfig& range = map.ranges[map.find_range_index(copies.front().arc.first)];
  std::ranges::stable_partition(candidates, [&](const ServerInfo* server) { return range.has_member(server->id); });
  for (size_t index = 0; index < candidates.size() && requests.size() + index < copy_count_; ++index)
    downloads_.push_back({*candidates[index], requests});
}

std::set<std::string> CopyRepair::list_targets() const {
  std::set<std::string> names;
  for (const Download& download : downloads_) names.insert(download.target.name);
  return names;
}

Status CopyRepair::download_files() {
  while (!downloads_.empty()) {
    std::vector<FileCall> calls;
    calls.reserve(downloads_.size());
    for (const Download& download : downloads_)
      calls.push_back({download.target, encode_message(download.requests.front())});
    run_calls(calls);
    for (size_t index = 0; Download& download : std::exchange(downloads_, {})) {
      const Status& status = calls[index++].response.status;
      download.requests.pop_front();
      if (status.code == StatusCode::kDataLoss && !download.requests.empty()) {
        downloads_.push_back(std::move(download));
      } else if (!status.is_ok()) {
        status_ = status;
      }
    }
  }
  return status_;
}

void CopyRepair::run_calls(std::span<FileCall> calls) {
  const FileCallBatch batch(transport_, calls, kCheckpointSilenceTimeout);
  run_loop_([&] { return batch.is_done(); });
}

}  // namespace chainps
