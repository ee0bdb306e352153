#include "manager/catalog_refiller.h"

#include "base/containers.h"
#include "base/error.h"
#include "base/log.h"
#include "checkpoint_tools/file_client.h"
#include "os/location.h"

namespace chainps {

void CatalogRefiller::refill_from_server(const ClusterMap& map, const ServerInfo& server,
                                         const std::stop_token& stop_token) {
  if (map.recoveries.empty() || server.protocol_version < ListFilesRequest::kCheckpointListVersion) return;
  if (std::exchange(recovery_tag_, map.recoveries.back().tag) != map.recoveries.back().tag) {
    examined_servers_.clear();
    examined_shared_locations_.clear();
  }
  if (examined_servers_.contains(server.id)) return;
  const auto is_in_scope = [&](const std::string& location) {
    return !cluster_.is_shared_location(location) ||
           (scope_ == Scope::kAllStorage && !examined_shared_locations_.contains(location));
  };
  EventLoop loop(cluster_.read_credentials());
  const auto call_server = [&](Buffer request) {
    // A paused server must not use up the grace period of another, but an object store takes a request per checkpoint.
    FileCall call{server, std::move(request)};
    run_file_calls(loop, {&call, 1}, scope_ == Scope::kOwnDisks ? 3s : 60s, stop_token);
    if (call.response.status.code == StatusCode::kUnavailable) throw Error(call.response.status);
    return std::move(call.response);
  };
  // Invariant: no checkpoint is listed again during its removal. A catalog that precedes the listing has its entry.
  const CheckpointCatalog earlier_catalog = store_.read_catalog();
  const std::string root = resolve_location(cluster_.checkpoint_directory.native());
  std::vector<std::string> directories =
      call_server(encode_message(ListFilesRequest{is_in_scope(root) ? root : "", /*lists_checkpoints=*/true})).names;
  std::vector<CatalogEntry> entries;
  for (const std::string& directory : directories) {
    if (!is_in_scope(directory) || is_temporary_directory(directory) ||
        find_element(earlier_catalog.checkpoints, directory, &CatalogEntry::directory) != nullptr)
      continue;
    const FileResponse file = call_server(encode_message(ReadFileRequest{directory, std::string(kManifestName)}));
    Manifest manifest;
    try {
      manifest = decode_manifest_file(Buffer::copy_from(file.bytes), kManifestName);
    } catch (const Error&) {
      continue;  // It is damaged, or has been deleted.
    }
    const CheckpointSource& source = manifest.source;
    const bool is_replaced = contains_value(map.origin.replaced_clusters, source.cluster_id);
    if (!is_replaced &&
        (source.cluster_id != map.cluster_id || source.map_version > map.recoveries.back().base_version))
      continue;
    entries.push_back(make_found_entry(directory, manifest, cluster_.is_shared_location(directory) ? "" : server.name));
    entries.back().is_undone = is_replaced;
  }
  if (!entries.empty()) {
    store_.update_catalog([&](CheckpointCatalog& catalog) { catalog.record_found(entries); });
    write_log("server {:?} has {} checkpoints that the catalog lacked, such as {:?}", server.name, entries.size(),
              entries.back().directory);
  }
  directories.push_back(root);
  examined_shared_locations_.insert(directories.begin(), directories.end());
  examined_servers_.insert(server.id);
}

}  // namespace chainps
