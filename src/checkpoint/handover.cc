#include "checkpoint/handover.h"

#include <ranges>

#include "base/containers.h"
#include "base/error.h"
#include "checkpoint/store.h"
#include "wire/record_file.h"

namespace chainps {
namespace {

/// A server answers within 100 ms unless its disk is slow. One that is paused must not use up a grace period.
constexpr Duration kFileCallTimeout = 3s;
/// How many servers are asked in turn to download a file. Their disks may be full.
constexpr size_t kMaxTargetCount = 3;

bool has_file(const FileCall& listing, std::string_view name) {
  return std::ranges::binary_search(listing.response.names, name);
}

bool means_no_intact_copy(const Status& status) {
  return status.code == StatusCode::kDataLoss || status.code == StatusCode::kNotFound;
}

}  // namespace

struct CheckpointHandover::KeepOption {
  const ServerInfo* server = nullptr;
  KeepFileRequest request;
};

/// One range, or the manifest, of which a remaining server must have a copy.
struct CheckpointHandover::KeepTask {
  std::deque<KeepOption> options;
  std::vector<ServerId> dependents;    // The leaving servers that have, or may have, a copy.
  const ServerInfo* keeper = nullptr;  // Once an option has succeeded.
  Status failure;  // Stays kOk while all copies that were tried are damaged, which no drain worsens.
};

/// What the servers have of one checkpoint.
struct CheckpointHandover::Survey {
  /// Verifying a copy is cheaper than downloading one, so that comes first. Every manager plans the same options.
  [[nodiscard]] KeepTask plan_range_task(const std::vector<RangeFile>& copies, size_t range_index) const {
    KeepTask task;
    std::vector<KeepOption> downloads;
    for (const RangeFile& file : copies) {
      KeepFileRequest request{manifest_request.directory, get_range_file_name(manifest.id, file), file.byte_count,
                              file.checksum};
      for (const FileCall& listing : remaining) {
        if (has_file(listing, request.name)) task.options.push_back({&listing.server, request});
      }
      for (const FileCall& listing : leaving) {
        if (!listing.response.status.is_ok()) task.failure = listing.response.status;
        if (!listing.response.status.is_ok() || has_file(listing, request.name))
          task.dependents.push_back(listing.server.id);
        if (!has_file(listing, request.name)) continue;
        request.source = make_endpoint(listing.server);
        for (const ServerInfo* target : choose_targets(range_index, task)) downloads.push_back({target, request});
      }
    }
    task.options.insert(task.options.end(), downloads.begin(), downloads.end());
    return task;
  }

  [[nodiscard]] KeepTask plan_manifest_task(const std::vector<const ServerInfo*>& servers) const {
    KeepTask task;
    for (const FileCall& listing : leaving) task.dependents.push_back(listing.server.id);
    for (const ServerInfo* server : servers.empty() ? choose_targets(0, task) : servers)
      task.options.push_back({server, manifest_request});
    return task;
  }

  /// Sets the failure of `task` if there is none.
  std::vector<const ServerInfo*> choose_targets(size_t first_index, KeepTask& task) const {
    std::vector<const ServerInfo*> targets;
    for (size_t offset = 0; offset < remaining.size() && targets.size() < kMaxTargetCount; ++offset) {
      const FileCall& listing = remaining[(first_index + offset) % remaining.size()];
      if (listing.response.status.is_ok()) targets.push_back(&listing.server);
    }
    if (!targets.empty()) return targets;
    task.failure =
        remaining.empty() ? Status{StatusCode::kUnavailable, "no server remains"} : remaining[0].response.status;
    return {};
  }

  std::vector<FileCall> leaving;  // The listings.
  std::vector<FileCall> remaining;
  Manifest manifest;
  KeepFileRequest manifest_request;
};

HandoverServers::HandoverServers(const ClusterMap& map, const CheckpointCatalog& catalog) {
  for (const ServerRecord& record : map.servers) {
    const ServerId id = record.info.id;
    if (catalog.is_released(id)) continue;
    if (is_leaving(record)) {
      leaving.push_back(record.info);
      if (std::ranges::none_of(map.ranges,
                               [&](const RangeConfig& range) { return range.has_member(id) || range.has_joiner(id); }))
        drained.push_back(id);
    } else if (record.is_available()) {
      remaining.push_back(record.info);
    }
  }
}

// Invariant: a release covers every checkpoint and follows every other release. A checkpoint that was saved since has
// not been handed over, and a server that was released since may have received a last copy from this handover.
void HandoverResult::apply_to_catalog(const HandoverServers& servers, const ClusterMap& map,
                                      CheckpointCatalog& catalog) const {
  const auto is_covered = [&](const CatalogEntry& entry) {
    const CatalogEntry* handed_over = find_element(checkpoints, entry.directory, &CatalogEntry::directory);
    if (handed_over != nullptr && handed_over->id == entry.id) return true;
    // Otherwise frequent checkpoints of the remaining servers would prevent every release.
    const auto is_holder = [&](const ServerInfo& server) { return contains_value(entry.holders, server.name); };
    return !entry.holders.empty() && std::ranges::none_of(servers.leaving, is_holder);
  };
  if (!std::ranges::all_of(catalog.list_saved(), is_covered) || catalog.released_servers != earlier_releases) return;
  std::set<std::string> released_names;
  for (const ServerInfo& server : servers.leaving) {
    if (!contains_value(servers.drained, server.id) || failures.contains(server.id)) continue;
    catalog.released_servers.push_back({server.id, map.version});
    released_names.insert(server.name);
  }
  if (released_names.empty()) return;
  std::erase_if(catalog.released_servers, [&](const ServerRelease& release) {
    return release.map_version <= map.version && map.find_server(release.server) == nullptr;
  });
  for (const auto& [directory, names] : keepers) {
    CatalogEntry* entry = find_element(catalog.checkpoints, directory, &CatalogEntry::directory);
    if (entry == nullptr || entry->holders.empty()) continue;  // It has expired, or its holders are unknown.
    std::vector<std::string>& holders = entry->holders;
    std::set<std::string> new_holders = names;
    std::ranges::set_difference(holders, released_names, std::inserter(new_holders, new_holders.end()));
    holders.assign(new_holders.begin(), new_holders.end());
  }
}

HandoverResult CheckpointHandover::hand_over_checkpoints(const CheckpointCatalog& catalog,
                                                         const HandoverServers& servers) {
  HandoverResult result{catalog.list_saved(), catalog.released_servers};
  silent_servers_.clear();
  Conditions conditions{servers.leaving, servers.remaining, catalog.released_servers};
  if (std::exchange(conditions_, conditions) != conditions) completed_checkpoints_.clear();
  // A deadline may end the drain, so the ranges that surely need a download come first, and of those the newest.
  for (const bool skips_listed_copies : {true, false}) {
    for (const CatalogEntry& entry : result.checkpoints | std::views::reverse) {
      const std::pair key(entry.directory, entry.id);
      if (completed_checkpoints_.contains(key)) {
        result.keepers[entry.directory] = completed_checkpoints_.at(key);
        continue;
      }
      HandoverResult part;
      hand_over_checkpoint(entry, servers, skips_listed_copies, part);
      if (skips_listed_copies) continue;
      result.keepers[entry.directory] = part.keepers[entry.directory];
      if (part.failures.empty()) completed_checkpoints_[key] = part.keepers[entry.directory];
      result.failures.merge(part.failures);
    }
  }
  return result;
}

void CheckpointHandover::hand_over_checkpoint(const CatalogEntry& entry, const HandoverServers& servers,
                                              bool skips_listed_copies, HandoverResult& result) {
  Survey survey{list_files(entry.directory, servers.leaving)};
  std::erase_if(survey.leaving, [&](const FileCall& listing) {
    if (listing.response.status.is_ok()) return listing.response.names.empty();
    // A restored checkpoint may have a path that no server can read.
    if (entry.holders.empty()) return listing.response.status.code != StatusCode::kUnavailable;
    return !contains_value(entry.holders, listing.server.name);
  });
  if (survey.leaving.empty()) return;
  survey.remaining = list_files(entry.directory, servers.remaining);
  if (const Status status = download_manifest(entry, survey); !status.is_ok()) {
    for (const FileCall& listing : survey.leaving) {
      if (status.code != StatusCode::kNotFound) result.failures.emplace(listing.server.id, status);
    }
    return;
  }

  std::vector<KeepTask> tasks;
  for (size_t range_index = 0; range_index < survey.manifest.ranges.size(); ++range_index) {
    KeepTask task = survey.plan_range_task(survey.manifest.ranges[range_index], range_index);
    const bool has_listed_copy = !task.options.empty() && !task.options.front().request.source;
    if (!task.dependents.empty() && !(skips_listed_copies && has_listed_copy)) tasks.push_back(std::move(task));
  }
  if (skips_listed_copies && tasks.empty()) return;
  run_tasks(tasks);

  // Each server that keeps a range gets the manifest, so that it is not scarcer than the ranges. One must succeed.
  std::set<const ServerInfo*> keepers;
  for (const KeepTask& task : tasks) {
    if (task.keeper != nullptr) keepers.insert(task.keeper);
  }
  std::vector<KeepTask> manifest_tasks;
  manifest_tasks.reserve(keepers.size());
  for (const ServerInfo* keeper : keepers) manifest_tasks.push_back(survey.plan_manifest_task({keeper}));
  run_tasks(manifest_tasks);
  if (std::ranges::none_of(manifest_tasks, std::identity(), &KeepTask::keeper)) {
    tasks.push_back(survey.plan_manifest_task({}));
    run_tasks({&tasks.back(), 1});
  }

  for (const KeepTask& task : tasks) {
    if (task.keeper != nullptr) {
      result.keepers[entry.directory].insert(task.keeper->name);
    } else if (!task.failure.is_ok()) {
      const Status failure =
          make_status(task.failure.code, "cannot hand over {:?}: {}", entry.directory, task.failure.message);
      for (const ServerId server : task.dependents) result.failures.emplace(server, failure);
    }
  }
}

std::vector<FileCall> CheckpointHandover::list_files(const std::string& directory,
                                                     const std::vector<ServerInfo>& servers) {
  std::vector<FileCall> calls;
  calls.reserve(servers.size());
  for (const ServerInfo& server : servers) {
    if (!silent_servers_.contains(server.id)) calls.push_back({server, encode_message(ListFilesRequest{directory})});
  }
  run_calls(calls);
  for (const ServerInfo& server : servers) {
    if (silent_servers_.contains(server.id)) calls.push_back({server, {}, {silent_servers_.at(server.id)}});
  }
  for (const FileCall& call : calls) {
    if (call.response.status.code == StatusCode::kUnavailable)
      silent_servers_.emplace(call.server.id, call.response.status);
  }
  return calls;
}

Status CheckpointHandover::download_manifest(const CatalogEntry& entry, Survey& survey) {
  const std::string name(kManifestName);
  Status failure{StatusCode::kNotFound};
  for (const auto* listings : {&survey.leaving, &survey.remaining}) {
    for (const FileCall& listing : *listings) {
      if (!listing.response.status.is_ok()) failure = {StatusCode::kUnavailable, listing.response.status.message};
      if (!has_file(listing, name)) continue;
      FileCall call{listing.server, encode_message(ReadFileRequest{entry.directory, name})};
      run_calls({&call, 1});
      if (const Status& status = call.response.status; !status.is_ok()) {
        if (!means_no_intact_copy(status)) failure = status;
        continue;
      }
      RecordReader reader;
      reader.supply_bytes(Buffer::copy_from(call.response.bytes));
      std::optional<Manifest> manifest = reader.read_message<Manifest>();
      // A server that failed during an earlier attempt may have that attempt's manifest.
      if (!manifest || (entry.id != CheckpointId{} && manifest->id != entry.id)) continue;
      survey.manifest = *std::move(manifest);
      survey.manifest_request = {entry.directory, name, reader.get_byte_count(), reader.get_checksum(),
                                 make_endpoint(listing.server)};
      return {};
    }
  }
  return failure;
}

void CheckpointHandover::run_tasks(std::span<KeepTask> tasks) {
  const auto identify_file = [](const KeepOption& option) {
    return KeptFile(option.server->id, StoredFile{option.request.directory, option.request.name}.get_path());
  };
  while (true) {
    std::vector<KeepTask*> open_tasks;
    std::vector<FileCall> calls;
    for (KeepTask& task : tasks) {
      for (const KeepOption& option : task.options) {
        if (task.keeper == nullptr && kept_files_.contains(identify_file(option))) task.keeper = option.server;
      }
      if (task.keeper != nullptr || task.options.empty()) continue;
      open_tasks.push_back(&task);
      calls.push_back({*task.options.front().server, encode_message(task.options.front().request)});
    }
    if (calls.empty()) return;
    std::vector<uint64_t> recorded_bytes(calls.size());
    run_calls(calls, [&] {
      for (size_t index = 0; index < calls.size(); ++index) {
        const FileResponse& response = calls[index].response;
        if (std::exchange(recorded_bytes[index], response.progress_bytes) == response.progress_bytes) continue;
        uint64_t& byte_count = progress_bytes_[identify_file(open_tasks[index]->options.front())];
        byte_count = std::max(byte_count, response.progress_bytes);
      }
    });
    for (size_t index = 0; index < calls.size(); ++index) {
      KeepTask& task = *open_tasks[index];
      const Status& status = calls[index].response.status;
      if (status.is_ok()) {
        kept_files_.insert(identify_file(task.options.front()));
        continue;
      }
      if (!means_no_intact_copy(status)) task.failure = status;
      task.options.pop_front();
    }
  }
}

void CheckpointHandover::run_calls(std::span<FileCall> calls, const std::function<void()>& record_progress) {
  const FileCallBatch batch(transport_, calls, kFileCallTimeout);
  run_loop_([&] {
    if (record_progress) record_progress();
    return batch.is_done();
  });
}

uint64_t CheckpointHandover::count_progress_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [file, file_bytes] : progress_bytes_) byte_count += file_bytes;
  return byte_count;
}

}  // namespace chainps
