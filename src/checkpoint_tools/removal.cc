#include "checkpoint_tools/removal.h"

#include <deque>

#include "base/containers.h"
#include "base/error.h"
#include "base/log.h"
#include "checkpoint_tools/file_client.h"
#include "checkpoint_tools/remote_files.h"
#include "client/blocking_calls.h"
#include "os/location.h"
#include "os/polling.h"
#include "os/unix_time.h"
#include "storage/storage.h"

namespace chainps {
namespace {

/// Connections to all reachable servers. One that is silent costs one timeout, not one per directory.
class FileClientGroup {
 public:
  using Operation = std::function<void(FileClient&, const ServerInfo&)>;

  FileClientGroup(const ClusterFile& cluster, Duration timeout)
      : loop_(cluster.read_credentials()), servers_(list_reachable_servers(cluster, timeout)) {
    for (const ServerInfo& server : servers_) clients_.emplace_back(loop_, server, kCheckpointSilenceTimeout);
  }

  /// Runs `operation` on each server, or for an object store until it succeeds. Returns the last failure.
  Status run_operation(const std::string& directory, const Operation& operation) {
    Status status;
    for (size_t index = 0; index < servers_.size(); ++index) {
      try {
        operation(clients_[index], servers_[index]);
        if (is_object_location(directory)) return {};
      } catch (const Error& error) {
        status = error.get_status();
      }
    }
    return status;
  }

 private:
  EventLoop loop_;
  std::vector<ServerInfo> servers_;
  std::deque<FileClient> clients_;
};

constexpr uint32_t kPinFileVersion = 5;

void send_pin_request(FileClient& client, const PinFileRequest& request) {
  if (poll_until([&] { return client.call_server(encode_message(request)).is_done; }, kCheckpointSilenceTimeout, 10ms))
    return;
  throw_error(StatusCode::kIoError, "a server cannot remove the pin file in {:?}", request.directory);
}

RemovalOutcome remove_checkpoint(FileClientGroup& clients, const CatalogEntry& target) {
  RemovalOutcome outcome{{target.id, target.directory}};
  const std::string& directory = target.directory;
  std::set<std::string> names;
  std::vector<ServerId> listing_servers;
  bool is_held = false;
  outcome.status = clients.run_operation(directory, [&](FileClient& client, const ServerInfo& server) {
    for (const std::string& name : client.list_files(directory)) {
      const std::optional<CheckpointId> pinned = parse_pin_file_name(name);
      const int64_t expiry_unix_time_s = parse_pin_expiry(name);
      const bool is_stale_pin = pinned == target.id && contains_value(target.stale_pin_holders, server.name);
      if (!pinned || (expiry_unix_time_s == 0 && !is_stale_pin)) {
        names.insert(name);
      } else if (expiry_unix_time_s > get_unix_time_s()) {
        is_held = true;
      } else {
        send_pin_request(client, {directory, *pinned, /*is_pinned=*/false, expiry_unix_time_s});
      }
    }
    listing_servers.push_back(server.id);
  });
  std::set<CheckpointId> ids;
  for (const std::string& name : names) {
    if (const std::optional<CheckpointId> id = parse_pin_file_name(name)) outcome.pins.push_back(*id);
    if (const std::optional<CheckpointId> id = parse_range_file_name(name)) ids.insert(*id);
  }
  outcome.has_other_checkpoint = target.id != CheckpointId{} && names.contains(std::string(kManifestName)) &&
                                 !ids.empty() && !ids.contains(target.id);
  if (is_held || !outcome.pins.empty() || outcome.has_other_checkpoint || listing_servers.empty()) return outcome;
  outcome.status = clients.run_operation(directory, [&](FileClient& client, const ServerInfo& server) {
    // Invariant: no server removes files that were not checked above.
    if (!is_object_location(directory) && !contains_value(listing_servers, server.id)) throw Error(outcome.status);
    const auto try_remove = [&] {
      return client.call_server(encode_message(RemoveCheckpointRequest{directory})).is_done;
    };
    if (!poll_until(try_remove, kCheckpointSilenceTimeout, 10ms))
      throw_error(StatusCode::kIoError, "server {:?} cannot remove {:?}", server.name, directory);
    outcome.cleared_servers.push_back(server.name);
  });
  return outcome;
}

/// Only periodic checkpoints get the file, because the managers remove no others. Returns the holders that it has not
/// reached.
std::vector<std::string> store_pin_files(const ClusterFile& cluster, const CheckpointCatalog& catalog,
                                         const CatalogEntry& entry, bool is_pinned, Duration timeout) {
  std::optional<FileClientGroup> clients;
  std::vector<std::string> missed_holders;
  for (const CatalogEntry* member : catalog.list_needed_entries(entry)) {
    if (member->origin != CheckpointOrigin::kPeriodic) continue;
    if (!clients) clients.emplace(cluster, timeout);
    bool is_stored = false;
    std::vector<std::string> holders = member->holders;
    const Status status = clients->run_operation(member->directory, [&](FileClient& client, const ServerInfo& server) {
      // During an upgrade, the catalog's pin suffices.
      if (server.protocol_version < kPinFileVersion) return void(std::erase(holders, server.name));
      std::vector ids{entry.id};
      // Nothing else can remove the pin of a descendant that etcd has lost.
      for (const std::string& name : is_pinned ? std::vector<std::string>{} : client.list_files(member->directory)) {
        const std::optional<CheckpointId> id = parse_pin_file_name(name);
        if (id && member->id == entry.id && find_element(catalog.checkpoints, *id, &CatalogEntry::id) == nullptr)
          ids.push_back(*id);
      }
      for (const CheckpointId id : ids) send_pin_request(client, {member->directory, id, is_pinned});
      std::erase(holders, server.name);
      is_stored = true;
    });
    // A server that has just failed is like one that was unreachable.
    const bool is_lost_server = status.code == StatusCode::kUnavailable || status.code == StatusCode::kTimeout;
    if (!is_stored || !is_lost_server) throw_if_error(status);
    std::ranges::move(holders, std::back_inserter(missed_holders));
  }
  return missed_holders;
}

}  // namespace

std::vector<RemovalOutcome> remove_checkpoints(const ClusterFile& cluster, const std::vector<CatalogEntry>& targets) {
  std::vector<RemovalOutcome> outcomes;
  if (targets.empty()) return outcomes;
  FileClientGroup clients(cluster, kCheckpointSilenceTimeout);
  outcomes.reserve(targets.size());
  for (const CatalogEntry& target : targets) outcomes.push_back(remove_checkpoint(clients, target));
  return outcomes;
}

void store_file_hold(const ClusterFile& cluster, const FileHold& hold, bool is_held, bool uses_servers) {
  std::optional<FileClientGroup> clients;
  const std::string name = get_pin_file_name(hold.id, hold.expiry_unix_time_s);
  for (const std::string& directory : hold.directories) {
    bool is_stored = false;
    Status failure;
    try {
      const std::string path = join_location(directory, name);
      if (contains_value(list_location(directory), kManifestName)) {
        is_held ? publish_bytes(path, kPinFileContent) : remove_location(path);
        is_stored = true;
      }
    } catch (const Error& error) {
      failure = error.get_status();
    }
    try {
      if (uses_servers && !clients) clients.emplace(cluster, kCheckpointSilenceTimeout);
      const auto store_on_server = [&](FileClient& client, const ServerInfo& server) {
        if (server.protocol_version < kPinFileVersion || !contains_value(client.list_files(directory), kManifestName))
          return;
        send_pin_request(client, {directory, hold.id, is_held, hold.expiry_unix_time_s});
        is_stored = true;
      };
      if (clients) throw_if_error(clients->run_operation(directory, store_on_server));
    } catch (const Error& error) {
      failure = error.get_status();
    }
    if (is_held && !is_stored) {
      write_warning("if its cluster still runs, that may remove {:?} during the restore, unless it is pinned there: {}",
                    directory, failure.message);
    }
  }
}

void remove_temporary_checkpoint(const ClusterFile& cluster, const std::string& location) try {
  throw_if_error(remove_checkpoints(cluster, {{.directory = location}}).front().status);
} catch (const std::exception& error) {
  write_warning("cannot remove the temporary checkpoint {:?} on every server: {}", location, error.what());
}

// Invariant: the catalog has a pin whenever the files have it. A pin that only they have is entered in the catalog
// again.
void set_checkpoint_pin(const ClusterFile& cluster, const std::string& location, bool is_pinned, Duration timeout) {
  const auto call_catalog = [&](const CatalogRequest& request) {
    return call_manager<CatalogResponse>(cluster, request, timeout).catalog;
  };
  CheckpointCatalog catalog = call_catalog({});
  const CatalogEntry entry = find_saved_entry(cluster, catalog, location, timeout);
  CatalogRequest request{.directory = entry.directory, .is_pinned = is_pinned};
  if (is_pinned) catalog = call_catalog(request);
  try {
    request.stale_pin_holders = store_pin_files(cluster, catalog, entry, is_pinned, timeout);
  } catch (const Error& error) {
    throw_error(error.get_code(), "the catalog lists {:?} as pinned, but its pin file is not {}: {}", entry.directory,
                is_pinned ? "written" : "removed", error.what());
  }
  if (is_pinned) return;
  catalog = call_catalog(request);
  // The managers do not store them before an upgrade is finalized.
  const CatalogEntry* unpinned = find_element(catalog.checkpoints, entry.directory, &CatalogEntry::directory);
  if (unpinned == nullptr || !unpinned->stale_pin_holders.empty()) return;
  for (const std::string& name : request.stale_pin_holders)
    write_warning("server {:?} is not reachable, and may keep its pin file; repeat this if it returns", name);
}

}  // namespace chainps
