#include "checkpoint_tools/remote_files.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <map>
#include <thread>

#include "base/containers.h"
#include "base/error.h"
#include "checkpoint_tools/directory.h"
#include "checkpoint_tools/file_client.h"
#include "os/direct_file.h"
#include "os/location.h"

namespace chainps {
namespace {

/// Removes the copy unless it is intact.
Status check_copy(const CheckpointDirectory& output, const RangeFile& file) try {
  std::ignore = output.open_own_copy(file);
  return {};
} catch (const Error& error) {
  if (error.get_code() == StatusCode::kIoError) throw;
  std::filesystem::remove(output.get_file_path(file));
  return error.get_status();
}

void sync_existing_file(const std::filesystem::path& path) {
  if (fsync(open_file(path, O_RDONLY).get()) != 0) throw_errno("cannot sync {}", path.native());
}

/// One thread's downloads from the same directory on all servers.
struct Downloader {
  /// A server that failed during an earlier attempt may have that attempt's manifest. Returns the newest ones, of which
  /// there are several only if they are from the same second, and first the one that the most servers have.
  std::vector<Manifest> download_newest_manifests() {
    std::vector<Manifest> manifests;
    std::map<CheckpointId, size_t> server_counts;
    std::string failure;
    for (const ServerInfo& server : servers) {
      try {
        FileClient client(loop, server, timeout);
        Manifest manifest =
            read_manifest_file(client.open_file({directory, std::string(kManifestName)}), kManifestName);
        if (++server_counts[manifest.id] == 1) manifests.push_back(std::move(manifest));
      } catch (const Error& error) {
        failure = error.what();
      }
    }
    if (manifests.empty())
      throw_error(StatusCode::kNotFound, "no server has a checkpoint in {:?}; {}", directory, failure);
    std::ranges::sort(manifests, std::greater(), [&](const Manifest& manifest) {
      return std::pair(manifest.unix_time_s, server_counts.at(manifest.id));
    });
    std::erase_if(manifests, [time = manifests.front().unix_time_s](const Manifest& manifest) {
      return manifest.unix_time_s != time;
    });
    return manifests;
  }

  void download_range(const CheckpointDirectory& output, const std::vector<RangeFile>& copies) {
    for (const RangeFile& file : copies) {  // An interrupted gather may have left one.
      if (check_copy(output, file).is_ok()) return sync_existing_file(output.get_file_path(file));
    }
    std::vector<std::string> failures;
    // The other servers are asked too, because a disk's server may have restarted under another name.
    for (const bool is_writer : {true, false}) {
      for (const RangeFile& file : copies) {
        for (const ServerInfo& server : servers) {
          if ((server.name == file.server_name) != is_writer) continue;
          const Status status = download_copy(output, file, server);
          if (status.is_ok()) return;
          if (is_writer) failures.push_back("; " + status.message);
        }
      }
    }
    throw_error(StatusCode::kDataLoss,
                "no reachable server has an intact copy of range {}, such as {} of server {:?}{}",
                to_underlying(copies[0].range), output.get_file_path(copies[0]).filename().native(),
                copies[0].server_name, fmt::join(failures, ""));
  }

  /// Returns the failures of the server and of its file. Throws those of the local disk, which no other copy would
  /// avoid.
  Status download_copy(const CheckpointDirectory& output, const RangeFile& file, const ServerInfo& server) {
    const std::filesystem::path path = output.get_file_path(file);
    bool is_writing = true;
    try {
      DirectFile copy(path);
      if (is_volatile) copy.make_volatile();
      is_writing = false;
      FileClient(loop, server, timeout).download_file({directory, path.filename()}, [&](auto bytes) {
        is_writing = true;
        copy.append_buffers(std::array{Buffer::copy_from(bytes)});
        is_writing = false;
      });
      is_writing = true;
      copy.sync_file();
    } catch (const Error& error) {
      std::filesystem::remove(path);
      if (is_writing) throw;
      return error.get_status();
    }
    return check_copy(output, file);
  }

  EventLoop loop;
  std::vector<ServerInfo> servers;
  std::string directory;
  Duration timeout;
  bool is_volatile = false;
};

/// Has the servers read the first file of each range of `checkpoints`. The others take over those of a failed server.
Status verify_shared_files(const ClusterFile& cluster, std::span<const CheckpointChain::Checkpoint> checkpoints,
                           Duration timeout, const std::stop_token& stop_token) {
  std::vector<FileCall> calls;
  for (const auto& [directory, manifest] : checkpoints) {
    for (const std::vector<RangeFile>& copies : manifest.ranges) {
      const RangeFile& file = copies.front();
      const KeepFileRequest request{directory, get_range_file_name(manifest.id, file), file.byte_count, file.checksum};
      calls.push_back({.request = encode_message(request)});
    }
  }
  EventLoop loop(cluster.read_credentials());
  Status status{StatusCode::kUnavailable, "no server is reachable"};
  for (std::vector<ServerInfo> servers = list_reachable_servers(cluster, timeout); !servers.empty();) {
    for (size_t index = 0; index < calls.size(); ++index)
      calls[index] = {servers[index % servers.size()], calls[index].request};
    run_file_calls(loop, calls, std::min(timeout, kCheckpointSilenceTimeout), stop_token);
    std::erase_if(calls, [](const FileCall& call) { return call.response.status.is_ok(); });
    if (calls.empty()) return {};
    for (const FileCall& call : calls) {
      status = call.response.status;
      if (status.code == StatusCode::kDataLoss) return status;
      std::erase_if(servers, [&](const ServerInfo& server) { return server.id == call.server.id; });
    }
  }
  return status;
}

std::vector<CheckpointChain::Checkpoint> download_listed_chain(const ClusterFile& cluster, const CatalogEntry& entry,
                                                               Duration timeout) {
  std::vector chain = download_chain(cluster, entry.directory, std::nullopt, timeout);
  if (chain.front().manifest.id != entry.id)
    throw Error(StatusCode::kDataLoss, "it has another checkpoint than the catalog lists");
  return chain;
}

}  // namespace

Manifest download_manifest(const ClusterFile& cluster, const std::string& directory, Duration timeout) {
  return Downloader{EventLoop(cluster.read_credentials()), list_reachable_servers(cluster, timeout), directory, timeout}
      .download_newest_manifests()
      .front();
}

std::vector<CheckpointChain::Checkpoint> download_chain(const ClusterFile& cluster, const std::string& location,
                                                        const std::optional<Manifest>& manifest, Duration timeout) {
  if (manifest && !manifest->parent) return {{location, *manifest}};
  EventLoop loop(cluster.read_credentials());
  Status status;
  for (const ServerInfo& server : list_reachable_servers(cluster, timeout)) {
    try {
      FileClient client(loop, server, std::min(timeout, kCheckpointSilenceTimeout));
      const auto open_file = [&](const StoredFile& file) { return client.open_file({file.location, file.name}); };
      std::vector chain = CheckpointChain(location, open_file, manifest).list_checkpoints();
      for (const auto& [directory, member] : chain) {
        if (count_ranges_with_file(member.id, client.list_files(directory)) < member.ranges.size())
          throw_error(StatusCode::kNotFound, "server {:?} lacks files of checkpoint {:?}", server.name, directory);
      }
      return chain;
    } catch (const Error& error) {
      // The answer of a server tells more than the silence of another.
      const bool is_silent = error.get_code() == StatusCode::kUnavailable || error.get_code() == StatusCode::kTimeout;
      if (status.is_ok() || !is_silent) status = error.get_status();
    }
  }
  throw Error(status);
}

Manifest gather_checkpoint(const ClusterFile& cluster, const std::filesystem::path& directory,
                           const std::filesystem::path& output_directory, Duration timeout, GatherMode mode) {
  const std::string location = resolve_location(directory.native());
  const auto create_downloader = [&, servers = list_reachable_servers(cluster, timeout)](const std::string& source) {
    return Downloader{EventLoop(cluster.read_credentials()), servers, source, timeout,
                      mode == GatherMode::kVolatileFiles};
  };
  const auto download_checkpoint = [&](const CheckpointChain::Checkpoint& source, const std::filesystem::path& path) {
    std::filesystem::create_directories(path);
    const CheckpointDirectory output(path, source.manifest);
    output.process_ranges([&](const auto& take_index) {
      Downloader downloader = create_downloader(source.location);
      while (const auto index = take_index()) downloader.download_range(output, source.manifest.ranges[*index]);
    });
    const Buffer content = encode_manifest_file(source.manifest);
    publish_file(path / kManifestName, {reinterpret_cast<const char*>(content.data()), content.size()},
                 kPrivateFileMode);
  };
  const std::vector<Manifest> manifests = create_downloader(location).download_newest_manifests();
  std::vector<CheckpointChain::Checkpoint> ancestors;
  std::vector<std::filesystem::path> ancestor_paths;
  if (mode == GatherMode::kBackup) {
    ancestors = download_chain(cluster, location, manifests.front(), timeout);
    ancestors.erase(ancestors.begin());
    for (const auto& ancestor : ancestors)
      ancestor_paths.emplace_back(CheckpointChain::locate_copied_ancestor(output_directory, ancestor.manifest.id));
  }
  const FileDescriptor lock = lock_output_directory(output_directory, [&](const std::string& name) {
    if (contains_value(ancestor_paths, output_directory / name)) return true;
    const std::optional<CheckpointId> id =
        name == kManifestName ? CheckpointDirectory(output_directory).get_manifest().id : parse_range_file_name(name);
    return id ? find_element(manifests, *id, &Manifest::id) != nullptr : is_temporary_manifest_name(name);
  });
  // Invariant: the output has a manifest only once it restores without any other directory.
  for (size_t index = 0; index < ancestors.size(); ++index)
    download_checkpoint(ancestors[index], ancestor_paths[index]);
  for (size_t manifest_index = 0;; ++manifest_index) {
    try {
      download_checkpoint({location, manifests[manifest_index]}, output_directory);
      return manifests[manifest_index];
    } catch (const Error& error) {
      if (error.get_code() != StatusCode::kDataLoss || !ancestors.empty() || manifest_index + 1 == manifests.size())
        throw;
    }
  }
}

Status check_shared_directory(const ClusterFile& cluster, const ClusterMap& map, const std::string& directory,
                              const Manifest& manifest, Duration timeout) {
  // It is opened by name, because a network file system may list a directory from its cache.
  const RangeFile& file = manifest.ranges.front().front();
  const ReadFileRequest request{directory, get_range_file_name(manifest.id, file), /*omits_bytes=*/true};
  EventLoop loop(cluster.read_credentials());
  std::map<ServerId, FileClient> clients;
  for (const std::vector<RangeFile>& copies : manifest.ranges) {
    const ServerId writer = copies.front().server;
    const auto [entry, is_new] = clients.try_emplace(writer, loop, map.find_server(writer)->info, timeout);
    if (is_new) entry->second.start_read(request);
  }
  const TimePoint deadline = loop.get_time() + timeout;
  // A write-back mount shows a new file to other machines after a delay.
  const TimePoint visibility_deadline = loop.get_time() + timeout * 3 / 5;
  const auto is_missing = [](const Status& status) {
    return status.message.ends_with(std::generic_category().message(ENOENT));
  };
  Status result;
  for (auto& [writer, client] : clients) {
    Status status = client.wait_for_read(deadline);
    // The first repetition is immediate, because that response may have arrived during the wait for another writer.
    for (Duration delay = 0ms; is_missing(status) && loop.get_time() < visibility_deadline; delay = 100ms) {
      std::this_thread::sleep_for(delay);
      client.start_read(request);
      if (Status next = client.wait_for_read(deadline); next.code != StatusCode::kTimeout) status = std::move(next);
    }
    if (is_missing(status)) {
      return make_status(StatusCode::kIoError,
                         "server {:?} does not see the file that server {:?} wrote to {:?}; with checkpoint_storage = "
                         "\"shared\", all servers must mount the same file system there",
                         map.find_server(writer)->info.name, file.server_name, directory);
    }
    // A writer has access to `directory`, so EACCES means that the file exists and belongs to another user.
    if (status.is_ok() || status.message.ends_with(std::generic_category().message(EACCES))) continue;
    result = make_status(StatusCode::kUnavailable, "cannot check that {:?} is shared: {}", directory, status.message);
  }
  return result;
}

Status check_chain_files(const ClusterFile& cluster, const CatalogEntry& entry, Duration timeout) try {
  download_listed_chain(cluster, entry, timeout);
  return {};
} catch (const Error& error) {
  return error.get_status();
}

Status verify_chain_files(const ClusterFile& cluster, const CatalogEntry& entry, Duration timeout,
                          const std::stop_token& stop_token) try {
  return verify_shared_files(cluster, download_listed_chain(cluster, entry, timeout), timeout, stop_token);
} catch (const Error& error) {
  return error.get_status();
}

std::string find_listed_spelling(const CheckpointCatalog& catalog, const std::string& location, CheckpointId id) {
  if (is_object_location(location) || find_element(catalog.checkpoints, location, &CatalogEntry::directory) != nullptr)
    return location;
  // Only the servers may have the directory.
  std::error_code error;
  const std::filesystem::path canonical_path = std::filesystem::weakly_canonical(location, error);
  for (const CatalogEntry& entry : catalog.checkpoints) {
    if (is_object_location(entry.directory) || (id != CheckpointId{} && entry.id != CheckpointId{} && entry.id != id))
      continue;
    if (std::filesystem::equivalent(location, entry.directory, error) ||
        (!canonical_path.empty() && std::filesystem::weakly_canonical(entry.directory, error) == canonical_path))
      return entry.directory;
  }
  return location;
}

CatalogEntry find_saved_entry(const ClusterFile& cluster, const CheckpointCatalog& catalog, const std::string& location,
                              Duration timeout) {
  const std::string path = resolve_location(location);
  const std::vector<CatalogEntry> entries = catalog.list_saved();
  const CatalogEntry* entry = find_element(entries, find_listed_spelling(catalog, path), &CatalogEntry::directory);
  try {
    if (entry == nullptr)
      entry = find_element(entries, download_manifest(cluster, path, timeout).id, &CatalogEntry::id);
  } catch (const Error& error) {
    if (error.get_code() != StatusCode::kNotFound) throw;
  }
  if (entry == nullptr)
    throw_error(StatusCode::kNotFound, "the catalog has no checkpoint {:?}; see 'chainps checkpoints list'", path);
  return *entry;
}

}  // namespace chainps
