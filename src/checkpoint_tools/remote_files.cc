#include "checkpoint_tools/remote_files.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <map>
#include <thread>

#include "base/containers.h"
#include "base/error.h"
#include "checkpoint/messages.h"
#include "checkpoint_tools/directory.h"
#include "client/blocking_calls.h"
#include "os/direct_file.h"
#include "os/location.h"
#include "os/polling.h"
#include "wire/admin_messages.h"

namespace chainps {
namespace {

/// A connection to one server's CheckpointService.
class FileClient final : private ConnectionHandler {
 public:
  FileClient(EventLoop& loop, const ServerInfo& server, Duration timeout)
      : loop_(loop),
        server_(server),
        timeout_(timeout),
        connection_(loop.open_connection(make_endpoint(server), *this)) {}
  ~FileClient() override { loop_.close_connection(connection_); }

  void download_file(const ReadFileRequest& request, const std::function<void(std::span<const std::byte>)>& sink) {
    for (FileResponse response; !response.is_done; sink(response.bytes))
      response = call_server(encode_message(request));
  }

  std::vector<std::string> list_files(const std::string& directory) {
    return call_server(encode_message(ListFilesRequest{directory})).names;
  }

  void start_read(const ReadFileRequest& request) { loop_.send_frame(connection_, encode_message(request)); }

  Status wait_for_read(TimePoint deadline) try {
    wait_for_response(deadline);
    return {};
  } catch (const Error& error) {
    return error.get_status();
  }

  /// Returns an error if the server answers, but its files remain.
  Status remove_checkpoint(const std::string& directory) {
    const auto try_remove = [&] { return call_server(encode_message(RemoveCheckpointRequest{directory})).is_done; };
    if (poll_until(try_remove, timeout_, 10ms)) return {};
    return make_status(StatusCode::kIoError, "server {:?} cannot remove {:?}", server_.name, directory);
  }

 private:
  FileResponse call_server(Buffer request) {
    loop_.send_frame(connection_, std::move(request));
    return wait_for_response(loop_.get_time() + timeout_);
  }

  FileResponse wait_for_response(TimePoint deadline) {
    while (!response_ && loop_.get_time() < deadline) loop_.run_iteration(deadline - loop_.get_time());
    FileResponse response =
        std::exchange(response_, {}).value_or(FileResponse{{StatusCode::kTimeout, "it does not answer"}});
    if (!response.status.is_ok())
      throw_error(response.status.code, "server {:?}: {}", server_.name, response.status.message);
    return response;
  }

  void handle_frame(ConnectionId /*connection*/, Buffer frame) override {
    response_ = decode_message<FileResponse>(frame);
  }
  void handle_close(ConnectionId /*connection*/, CloseReason /*reason*/) override {
    response_ = FileResponse{{StatusCode::kUnavailable, "the connection failed"}};
  }

  EventLoop& loop_;
  const ServerInfo& server_;
  Duration timeout_;
  ConnectionId connection_;
  std::optional<FileResponse> response_;
};

std::vector<ServerInfo> list_reachable_servers(const ClusterFile& cluster, Duration timeout) {
  std::vector<ServerInfo> servers = fetch_status(cluster, timeout).list_reachable_servers();
  if (servers.empty()) throw_error(StatusCode::kUnavailable, "no server is reachable");
  return servers;
}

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
        std::vector<std::byte> content;
        FileClient(loop, server, timeout).download_file({directory, std::string(kManifestName)}, [&](auto bytes) {
          content.insert(content.end(), bytes.begin(), bytes.end());
        });
        Manifest manifest = decode_manifest_file(Buffer::copy_from(content), kManifestName);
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

}  // namespace

Manifest download_manifest(const ClusterFile& cluster, const std::string& directory, Duration timeout) {
  return Downloader{EventLoop(cluster.read_credentials()), list_reachable_servers(cluster, timeout), directory, timeout}
      .download_newest_manifests()
      .front();
}

Manifest gather_checkpoint(const ClusterFile& cluster, const std::filesystem::path& directory,
                           const std::filesystem::path& output_directory, Duration timeout, bool is_volatile) {
  const auto create_downloader = [&, servers = list_reachable_servers(cluster, timeout)] {
    return Downloader{EventLoop(cluster.read_credentials()), servers, resolve_location(directory.native()), timeout,
                      is_volatile};
  };
  const std::vector<Manifest> manifests = create_downloader().download_newest_manifests();
  const FileDescriptor lock = lock_output_directory(output_directory, [&](const std::string& name) {
    const std::optional<CheckpointId> id =
        name == kManifestName ? CheckpointDirectory(output_directory).get_manifest().id : parse_range_file_name(name);
    return id ? find_element(manifests, *id, &Manifest::id) != nullptr : is_temporary_manifest_name(name);
  });
  for (size_t manifest_index = 0;; ++manifest_index) {
    const Manifest& manifest = manifests[manifest_index];
    const CheckpointDirectory output(output_directory, manifest);
    try {
      output.process_ranges([&](const auto& take_index) {
        Downloader downloader = create_downloader();
        while (const auto index = take_index()) downloader.download_range(output, manifest.ranges[*index]);
      });
    } catch (const Error& error) {
      if (error.get_code() != StatusCode::kDataLoss || manifest_index + 1 == manifests.size()) throw;
      continue;
    }
    const Buffer content = encode_manifest_file(manifest);
    publish_file(output_directory / kManifestName, {reinterpret_cast<const char*>(content.data()), content.size()},
                 kPrivateFileMode);
    return manifest;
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

Status check_chain_files(const ClusterFile& cluster, const CheckpointCatalog& catalog, const CatalogEntry& entry,
                         Duration timeout) {
  EventLoop loop(cluster.read_credentials());
  Status status;
  for (const ServerInfo& server : list_reachable_servers(cluster, timeout)) {
    try {
      FileClient client(loop, server, kCheckpointSilenceTimeout);
      for (const CatalogEntry* member : catalog.list_chain(entry)) {
        if (!member->is_complete(client.list_files(member->directory)))
          throw_error(StatusCode::kNotFound, "server {:?} lacks files of checkpoint {:?}", server.name,
                      member->directory);
      }
      return {};
    } catch (const Error& error) {
      status = error.get_status();
    }
  }
  return status;
}

void remove_checkpoints(const ClusterFile& cluster, std::vector<std::string> directories) {
  EventLoop loop(cluster.read_credentials());
  Status status;
  for (const ServerInfo& server : list_reachable_servers(cluster, kCheckpointSilenceTimeout)) {
    try {
      if (std::ranges::all_of(directories, is_object_location)) status = {};  // This server replaces a failed one.
      FileClient client(loop, server, kCheckpointSilenceTimeout);
      for (const std::string& directory : directories) {
        if (Status result = client.remove_checkpoint(directory); !result.is_ok()) status = std::move(result);
      }
      std::erase_if(directories, is_object_location);  // All servers see the same objects.
      if (directories.empty()) break;
    } catch (const Error& error) {
      status = error.get_status();
    }
  }
  throw_if_error(status);
}

}  // namespace chainps
