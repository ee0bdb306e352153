#include "checkpoint_tools/save.h"

#include <fmt/chrono.h>

#include <thread>

#include "checkpoint/coordinator.h"
#include "checkpoint_tools/file_client.h"
#include "checkpoint_tools/remote_files.h"
#include "client/blocking_calls.h"
#include "os/location.h"
#include "os/unix_time.h"
#include "wire/record_file.h"

namespace chainps {
namespace {

constexpr Duration kMaxAttemptDelay = 200ms;
/// The coordinator is silent meanwhile.
constexpr Duration kSharedCheckTimeout = kCheckpointSilenceTimeout / 2;

Status run_attempt(EventLoop& loop, const CheckpointCoordinator& coordinator, Duration timeout,
                   const std::stop_token& stop_token) {
  const std::stop_callback wake_loop(stop_token, [&] { loop.post([] {}); });
  while (!coordinator.get_outcome()) {
    if (stop_token.stop_requested()) return {StatusCode::kCancelled, "the process is stopping"};
    run_loop_until(loop, coordinator.get_managers(), timeout, [&, progress = coordinator.get_progress()] {
      return coordinator.get_outcome() || coordinator.get_progress() != progress || stop_token.stop_requested();
    });
  }
  return *coordinator.get_outcome();
}

/// Has the servers copy the manifest of an attempt that too few have confirmed. Returns how many have it then.
size_t spread_manifest(EventLoop& loop, const std::vector<ServerInfo>& servers, const std::string& directory,
                       const Manifest& manifest, const std::stop_token& stop_token) {
  RecordReader reader;
  reader.supply_bytes(encode_manifest_file(manifest));
  reader.read_frame();
  KeepFileRequest request{directory, std::string(kManifestName), reader.get_byte_count(), reader.get_checksum()};
  while (true) {
    std::vector<FileCall> calls;
    calls.reserve(servers.size());
    for (const ServerInfo& server : servers) calls.push_back({server, encode_message(request)});
    run_file_calls(loop, calls, kCheckpointSilenceTimeout, stop_token);
    std::erase_if(calls, [](const FileCall& call) { return !call.response.status.is_ok(); });
    if (calls.empty() || request.source) return calls.size();
    request.source = make_endpoint(calls.front().server);
  }
}

/// Completes such an attempt, because its manifest refuses every other in the directory. Returns false if no reachable
/// server has that.
bool try_complete_publication(EventLoop& loop, const ClusterFile& cluster, const CheckpointOptions& options,
                              const Manifest& manifest, Duration timeout, const std::stop_token& stop_token) {
  const size_t required_count = options.is_shared || manifest.source.servers.size() < 3 ? 1 : 2;
  for (const TimePoint deadline = loop.get_time() + timeout; loop.get_time() < deadline;
       std::this_thread::sleep_for(kMaxAttemptDelay)) {
    const StatusResponse status = fetch_status(cluster, timeout);
    if (status.map.cluster_id != manifest.source.cluster_id) return false;
    const size_t count =
        spread_manifest(loop, status.list_reachable_servers(), options.directory, manifest, stop_token);
    if (count == 0 || count >= required_count) return count > 0;
  }
  throw_error(StatusCode::kUnavailable, "only one server has the manifest of {:?}", options.directory);
}

/// Sets the fields of `options` that follow from `cluster` and `directory`.
Manifest run_attempts(const ClusterFile& cluster, const std::filesystem::path& directory, Duration timeout,
                      const std::stop_token& stop_token, CheckpointOptions options) {
  EventLoop loop(cluster.read_credentials());
  options.directory = resolve_location(directory.native());
  options.read_unix_time_s = get_unix_time_s;
  options.is_shared = cluster.is_shared_location(options.directory);
  if (options.is_shared && !is_object_location(options.directory)) {
    options.check_files = [&](const ClusterMap& map, const Manifest& manifest) {
      return check_shared_directory(cluster, map, options.directory, manifest, kSharedCheckTimeout);
    };
  }
  std::optional<Manifest> unconfirmed_manifest;
  for (TimePoint deadline = TimePoint::max();;) {
    CheckpointCoordinator coordinator(loop, cluster.managers, options);
    const Status status = run_attempt(loop, coordinator, timeout, stop_token);
    if (status.is_ok()) return coordinator.get_manifest();
    if (coordinator.may_be_published() && status.code == StatusCode::kUnavailable)
      unconfirmed_manifest = coordinator.get_manifest();
    if (unconfirmed_manifest && (status.code == StatusCode::kUnavailable || status.code == StatusCode::kConflict) &&
        try_complete_publication(loop, cluster, options, *unconfirmed_manifest, timeout, stop_token))
      return *std::move(unconfirmed_manifest);
    // Invariant: all attempts save one model. After a restore, the next would lack the pushes that preceded the call.
    options.cluster_id = coordinator.get_cluster_id();
    if (status.code != StatusCode::kResourceExhausted) {
      deadline = std::min(deadline, loop.get_time() + timeout);
      if (status.code != StatusCode::kUnavailable || loop.get_time() >= deadline) throw Error(status);
    }
    // The delay is random, because two coordinators that start together refuse each other.
    std::this_thread::sleep_for(Duration(loop.generate_random() % kMaxAttemptDelay.count()));
  }
}

}  // namespace

Manifest write_checkpoint(const ClusterFile& cluster, const std::filesystem::path& directory, Duration timeout,
                          const std::stop_token& stop_token, const std::function<void()>& before_publication,
                          const std::optional<CheckpointParent>& parent) {
  return run_attempts(cluster, directory, timeout, stop_token,
                      {.before_publication = before_publication, .parent = parent});
}

Manifest write_volatile_checkpoint(const ClusterFile& cluster, const std::filesystem::path& directory, Duration timeout,
                                   const std::stop_token& stop_token, const std::optional<CheckpointParent>& parent) {
  return run_attempts(cluster, directory, timeout, stop_token, {.parent = parent, .is_volatile = true});
}

// Invariant: only a checkpoint that the catalog lists is reported as saved. A drain hands over no other.
Manifest save_checkpoint(const ClusterFile& cluster, const std::filesystem::path& directory, Duration timeout,
                         const std::stop_token& stop_token, const std::function<void()>& before_publication,
                         const std::optional<CheckpointParent>& parent) {
  Manifest manifest = write_checkpoint(cluster, directory, timeout, stop_token, before_publication, parent);
  const std::string path = resolve_location(directory.native());
  const CatalogRequest request{.manifest = {{.id = manifest.id,
                                             .unix_time_s = manifest.unix_time_s,
                                             .ranges = manifest.ranges,
                                             .source = manifest.source,
                                             .parent = manifest.parent}},
                               .directory = path,
                               .is_shared = cluster.is_shared_location(path)};
  try {
    call_manager<CatalogResponse>(cluster, request, timeout);
  } catch (const Error& error) {
    throw_error(error.get_code(), "the servers have written {:?}, but the managers have not listed it: {}", path,
                error.what());
  }
  return manifest;
}

CheckpointParent find_parent(const ClusterFile& cluster, const std::string& location, const std::string& directory,
                             Duration timeout) {
  const std::string path = resolve_location(location);
  // On the servers' own disks, drains would scatter the files of a range's chain, which one server must read together.
  if (!cluster.is_shared_location(path) || !cluster.is_shared_location(directory)) {
    throw_error(StatusCode::kInvalidArgument,
                "the parent {:?} and its increment {:?} need checkpoint_storage = \"shared\" or s3:// locations", path,
                directory);
  }
  const CheckpointCatalog catalog = call_manager<CatalogResponse>(cluster, CatalogRequest{}, timeout).catalog;
  const CatalogEntry entry = find_saved_entry(cluster, catalog, path, timeout);
  if (const Status status = verify_chain_files(cluster, entry, timeout); !status.is_ok())
    throw_error(status.code, "the parent {:?} lacks files or has damaged ones: {}", entry.directory, status.message);
  return {entry.id, entry.directory};
}

std::filesystem::path make_automatic_checkpoint_path(const ClusterFile& cluster) {
  const auto time = std::chrono::system_clock::now().time_since_epoch();
  return cluster.checkpoint_directory /
         fmt::format("{}{:%Y%m%dT%H%M%S}.{:06}Z", kAutomaticCheckpointPrefix, fmt::gmtime(time / 1s), time % 1s / 1us);
}

}  // namespace chainps
