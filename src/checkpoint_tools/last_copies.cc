#include "checkpoint_tools/last_copies.h"

#include <fmt/ranges.h>

#include "base/log.h"
#include "checkpoint/copy_repair.h"
#include "checkpoint_tools/file_client.h"
#include "client/blocking_calls.h"
#include "storage/storage.h"

namespace chainps {
namespace {

std::vector<std::string> list_last_copies(const ClusterFile& cluster, Duration timeout) {
  const StatusResponse status = fetch_status(cluster, timeout);
  if (!has_successors(status)) return {};
  std::vector<CatalogEntry> entries =
      call_manager<CatalogResponse>(cluster, CatalogRequest{}, timeout).catalog.list_saved();
  std::erase_if(entries, [](const CatalogEntry& entry) { return entry.holders.empty(); });
  const std::vector<ServerInfo> servers = list_keepers(status.map);
  std::vector<FileCall> calls;
  for (const CatalogEntry& entry : entries) {
    for (const ServerInfo& server : servers)
      calls.push_back({server, encode_message(ListFilesRequest{entry.directory})});
  }
  EventLoop loop(cluster.read_credentials());
  run_file_calls(loop, calls, timeout);
  // The cluster may be stopping as a whole.
  if (std::ranges::any_of(calls,
                          [](const FileCall& call) { return call.response.status.code == StatusCode::kUnavailable; }))
    return {};
  std::vector<std::string> directories;
  for (std::span<const FileCall> rest = calls; const CatalogEntry& entry : entries) {
    std::vector<std::string> names;
    for (const FileCall& call : std::exchange(rest, rest.subspan(servers.size())).first(servers.size()))
      names.insert(names.end(), call.response.names.begin(), call.response.names.end());
    const size_t range_count = count_ranges_with_file(entry.id, names);
    std::ranges::move(list_location(entry.directory), std::back_inserter(names));
    if (count_ranges_with_file(entry.id, names) > range_count) directories.push_back(entry.directory);
  }
  return directories;
}

}  // namespace

bool has_successors(const StatusResponse& status) {
  return !status.map.ranges.empty() && list_keepers(status.map).size() >= status.map.replica_count;
}

void check_no_last_copy(const ClusterFile& cluster, Duration timeout) {
  std::vector<std::string> directories;
  try {
    directories = list_last_copies(cluster, timeout);
  } catch (const Error& error) {
    write_warning("cannot check that other servers have every checkpoint: {}", error.what());
  }
  if (directories.empty()) return;
  throw_error(StatusCode::kDataLoss,
              "no remaining server has the files that this disk has in {}; keep it, start the server again and run "
              "'chainps drain'",
              directories);
}

}  // namespace chainps
