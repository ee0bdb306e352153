#include "run/run_start.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <numeric>
#include <ranges>
#include <set>

#include "base/containers.h"
#include "base/log.h"
#include "checkpoint/catalog.h"
#include "client/blocking_calls.h"
#include "etcd/configuration.h"
#include "launcher/readiness.h"
#include "manager/catalog_record.h"
#include "manager/etcd_records.h"
#include "manager/manager_process.h"
#include "manager/restore.h"
#include "membership/decision/rebuild_decision.h"
#include "net/address.h"
#include "os/location.h"

namespace chainps {
namespace {

namespace fs = std::filesystem;

constexpr const char* kRunRecordName = "run.record";
constexpr const char* kCatalogName = "checkpoints.record";
constexpr const char* kTaskLockName = "tasks.lock";
constexpr Duration kNodeStartTimeout = 2min;
/// For which awaits_missing_files() must hold. The managers need a few failure timeouts to give up earlier processes.
constexpr Duration kRecoveryTimeout = 20s;
constexpr Duration kStallWarningDelay = kRecoveryTimeout + 2s;
constexpr Duration kCallTimeout = 1s;
/// Per server, and far more than an idle one reads.
constexpr uint64_t kMinProgressBytes = 8 * kMiB;

template <class T>
T read_record_file(const fs::path& path) {
  T value{};
  if (exists(path)) throw_if_error(decode_record(path.native(), {}, read_file(path), value));
  return value;
}

uint64_t count_file_bytes(const fs::path& directory) {
  uint64_t byte_count = 0;
  if (!exists(directory)) return 0;
  for (const auto& entry : fs::recursive_directory_iterator(directory))
    byte_count += entry.is_regular_file() ? entry.file_size() : 0;
  return byte_count;
}

fs::path get_record_path(const ClusterFile& cluster, uint32_t server_index) {
  return cluster.servers_directory / fmt::format("server-{}", server_index) / kRunRecordName;
}

/// Every directory of an earlier attempt gets a server, because any may have the only copy of a range.
uint32_t count_server_directories(const fs::path& directory) {
  std::set<fs::path> paths;
  if (exists(directory)) paths.insert(fs::directory_iterator(directory), {});
  uint32_t server_count = 0;
  for (uint32_t index = 0; index < kMaxRangeCount; ++index) {
    if (paths.contains(directory / fmt::format("server-{}", index))) server_count = index + 1;
  }
  return server_count;
}

/// A server cannot see that those of other hosts share its file system. One that holds more than an equal share, as
/// after a requeue on more hosts, must take new rows until its replicas have moved.
std::vector<uint64_t> divide_disk_space(const fs::path& directory, const ClusterFile& cluster, uint32_t server_count) {
  std::vector<uint64_t> limits(server_count);
  for (uint32_t index = 0; index < server_count; ++index)
    limits[index] = count_file_bytes(get_record_path(cluster, index).parent_path());
  const uint64_t server_bytes = std::reduce(limits.begin(), limits.end());
  const uint64_t total_bytes =
      fs::space(directory).available + server_bytes + count_file_bytes(cluster.checkpoint_directory);
  for (uint64_t& limit : limits) {
    const double share = static_cast<double>(limit) / static_cast<double>(std::max<uint64_t>(server_bytes, 1));
    limit = std::max(total_bytes / server_count, static_cast<uint64_t>(share * static_cast<double>(total_bytes)));
  }
  return limits;
}

/// Only the owner can open a lock file, because any reader could lock it.
FileDescriptor lock_run_file(const fs::path& directory, const char* name, int operation) {
  FileDescriptor file = open_file(directory / name, O_RDWR | O_CREAT, kPrivateFileMode);
  fchmod(file.get(), kPrivateFileMode);  // Earlier releases let everyone read it.
  if (flock(file.get(), operation | LOCK_NB) == 0) return file;
  if (errno != EWOULDBLOCK) throw_errno("cannot lock --run-dir {:?}", directory.native());
  throw_error(StatusCode::kConflict, "another job uses --run-dir {:?}", directory.native());
}

/// Whether every directory of the run has a server that has read its files, and the cluster waits for other files.
bool awaits_missing_files(const StatusResponse& status, uint32_t server_count) {
  const ClusterMap& map = status.map;
  const auto is_idle = [](const ServerStatus& server) {
    return server.is_reachable && server.disk_delay < kCallTimeout;
  };
  if (std::ranges::count_if(status.servers, is_idle) < server_count) return false;
  if (!status.store_status.is_ok()) return status.store_status.code != StatusCode::kUnavailable;
  if (map.ranges.empty()) return true;
  const auto is_absent = [&](const ServerStatus& server) {
    return server.is_reachable && !map.is_available(server.info.id);
  };
  if (std::ranges::any_of(status.servers, is_absent)) return false;
  return std::ranges::any_of(map.ranges, [&](const RangeConfig& range) {
    if (!is_rebuild_running(map, range))
      return std::ranges::none_of(range.members, std::bind_front(&ClusterMap::is_available, &map));
    return std::ranges::any_of(status.servers, [&](const ServerStatus& server) {
      const ReplicaReport* report = find_element(server.replicas, range.id, &ReplicaReport::range);
      return server.is_reachable && report != nullptr && report->phase == ReplicaPhase::kAwaitsRemoval;
    });
  });
}

/// Returns the existing checkpoints whose training no restore has discarded, the latest first.
std::vector<CatalogEntry> list_checkpoints(const fs::path& run_directory) {
  auto catalog = read_record_file<CheckpointCatalog>(run_directory / kCatalogName);
  catalog.add_latest_entry();
  std::vector<CatalogEntry> entries;
  for (CatalogEntry entry : std::views::reverse(catalog.checkpoints)) {
    const bool is_latest = entry.directory == catalog.latest_directory;
    if (!entry.is_saved() || (entry.is_undone && !is_latest)) continue;
    if (!is_object_location(entry.directory) && !fs::exists(entry.directory)) {
      entry.directory =
          run_directory / "checkpoints" / fs::path(entry.directory).filename();  // The run may have been moved.
      if (!fs::exists(entry.directory)) continue;
    }
    entries.insert(is_latest ? entries.begin() : entries.end(), std::move(entry));
  }
  return entries;
}

/// Whether the running servers have the last map in which a push was acknowledged, although some of their directories
/// lack a stop marker. An epoch with fewer than replica_count participants stores its map before it acknowledges, and
/// any other has a participant on a directory whose processes have all stopped, and so stored their maps.
bool has_latest_map(const StatusResponse& status) {
  const std::vector<ServerInfo> running_servers = status.list_reachable_servers();
  const auto has_directory = [&](const ServerRecord& record) {
    const auto has_files = [&](const ServerInfo& server) { return server.has_files_of(record.info); };
    return !status.map.is_available(record.info.id) || std::ranges::any_of(running_servers, has_files);
  };
  const auto follows_crash = [](const ServerInfo& server) {
    return std::ranges::any_of(server.predecessors,
                               [&](ServerId id) { return !contains_value(server.stopped_predecessors, id); });
  };
  return status.map.durability == Durability::kMemory && !status.map.ranges.empty() &&
         std::ranges::all_of(status.map.servers, has_directory) &&
         std::ranges::count_if(running_servers, follows_crash) < status.map.replica_count;
}

/// Whether the latest checkpoint began in a later map than any that the servers have stored, and so after their saves.
bool is_checkpoint_newer(const fs::path& run_directory, const StatusResponse& status) {
  const auto catalog = read_record_file<CheckpointCatalog>(run_directory / kCatalogName);
  const CatalogEntry* latest = catalog.find_latest();
  return latest != nullptr && latest->cluster_id == status.map.cluster_id && latest->map_version > status.map.version;
}

}  // namespace

FileDescriptor lock_run_for_task(const RunOptions& options) {
  return lock_run_file(options.run_directory, kTaskLockName, LOCK_SH);
}

void save_catalog(const RunOptions& options, const ClusterFile& cluster, std::string& saved_record) {
  CheckpointCatalog catalog;
  try {
    EtcdClient etcd(cluster);
    catalog = CatalogRecord().read_catalog(etcd);
  } catch (const Error&) {
    return;  // The next call repeats it.
  }
  std::string record = encode_record(catalog);
  if (catalog == CheckpointCatalog{} || record == saved_record) return;
  write_file_atomically(options.run_directory / kCatalogName, record);
  saved_record = std::move(record);
}

RunStart::RunStart(const RunOptions& options, TaskBoard& board, std::function<void()> pause)
    : options_(options),
      board_(board),
      pause_(std::move(pause)),
      lock_(lock_run_file(options.run_directory, "run.lock", LOCK_EX)) {
  const fs::path& directory = options.run_directory;
  std::ignore = lock_run_file(directory, kTaskLockName, LOCK_EX);
  record_ = read_record_file<RunRecord>(directory / kRunRecordName);
  if (exists(directory / kRunRecordName)) return;
  for (const fs::path& path : {directory / kClusterFileName, directory / kServersDirectoryName}) {
    if (exists(path))
      throw_error(StatusCode::kConflict, "--run-dir has {:?}, which 'chainps run' did not create", path.native());
  }
  write_record();
}

void RunStart::write_record() const {
  write_file_atomically(options_.run_directory / kRunRecordName, encode_record(record_));
}

uint64_t RunStart::check_tasks() const {
  board_.read_records();
  uint64_t read_bytes = 0;
  for (uint32_t rank = 0; rank < options_.task_count; ++rank) {
    const TaskRecord* record = board_.find_record(rank);
    if (record == nullptr) continue;
    if (board_.is_dead(rank) || !record->start_error.empty()) {
      throw_error(StatusCode::kUnavailable, "task {} on {:?} has failed: {}", rank, record->host,
                  record->start_error.empty() ? "it is silent" : record->start_error);
    }
    read_bytes += record->read_bytes;
  }
  return read_bytes;
}

void RunStart::wait_for_tasks() const {
  const TimePoint deadline = TimePoint::clock::now() + kRegistrationTimeout;
  for (uint32_t rank = 0;; pause_()) {
    check_tasks();
    while (board_.find_record(rank) != nullptr) ++rank;
    if (rank == options_.task_count) return;
    if (TimePoint::clock::now() < deadline) continue;
    throw_error(StatusCode::kTimeout, "task {} of {} has not started after {} s; all hosts must share --run-dir {:?}",
                rank, options_.task_count, kRegistrationTimeout / 1s, options_.run_directory.native());
  }
}

RunPlan RunStart::configure_cluster() {
  const fs::path& directory = options_.run_directory;
  const ClusterFile& requested = options_.cluster;
  ClusterFile cluster{.secret_file = directory / "cluster.secret",
                      .servers_directory = directory / kServersDirectoryName,
                      .checkpoint_directory = directory / "checkpoints",
                      .checkpoint_storage = CheckpointStorage::kShared};
  if (exists(directory / kClusterFileName)) cluster = ClusterFile::read(directory / kClusterFileName);
  if (record_.cluster_id != ClusterId{} && exists(directory / kClusterFileName) &&
      (cluster.durability != requested.durability || cluster.replica_count != requested.replica_count)) {
    throw_error(StatusCode::kConflict, "the run in {:?} needs --durability {} and --replicas {}, as at its first start",
                directory.native(), kDurabilityNames.at(to_underlying(cluster.durability)), cluster.replica_count);
  }
  const uint32_t directory_count = count_server_directories(cluster.servers_directory);
  uint64_t start_count = 0;
  for (uint32_t index = 0; index < directory_count; ++index)
    start_count = std::max(start_count, read_record_file<RunRecord>(get_record_path(cluster, index)).start_count);
  if (start_count < record_.start_count) {
    directory_status_ = {StatusCode::kDataLoss, "their directories are missing, or older than the last start"};
    check_rollback(directory_status_.message, /*may_accept_data_loss=*/false);
  }
  wait_for_tasks();

  RunPlan plan;
  std::set<std::string> hosts;
  for (uint32_t rank = 0; rank < options_.task_count; ++rank) {
    if (hosts.insert(board_.find_record(rank)->host).second) plan.host_ranks.push_back(rank);
  }
  const uint32_t server_count = requested.server_count > 0 ? requested.server_count : hosts.size();
  plan.server_count = std::max({server_count, requested.replica_count, directory_count});
  plan.disk_limits = divide_disk_space(directory, cluster, plan.server_count);

  cluster.server_count = plan.server_count;
  cluster.range_count = requested.range_count > 0 ? requested.range_count : std::max(64U, plan.server_count);
  cluster.replica_count = requested.replica_count;
  cluster.encryption = requested.encryption;
  cluster.durability = requested.durability;
  cluster.checkpoint_interval_s = requested.checkpoint_interval_s;
  throw_if_error(validate_manager_settings(get_manager_settings(cluster)));
  cluster.managers = cluster.etcd_endpoints = cluster.etcd_peers = {};
  std::vector<EtcdAddresses> members;
  for (uint32_t index = 0; index < kRunManagerCount; ++index) {
    const TaskRecord& task = *board_.find_record(plan.host_ranks[index % plan.host_ranks.size()]);
    const auto get_address = [&](ControlPort port) {
      return HostPort{task.host, task.control_ports.at(index * kControlPortCount + port)}.to_string();
    };
    cluster.managers.push_back(get_address(kManagerPort));
    members.push_back({get_address(kEtcdClientPort), get_address(kEtcdPeerPort)});
  }
  configure_etcd(members, options_.get_attempt_directory() / kEtcdDirectoryName, cluster);
  cluster.write(directory / kClusterFileName);  // For the operator's commands, and for the next attempt.
  cluster.write(options_.get_cluster_file());
  cluster_ = ClusterFile::read(options_.get_cluster_file());
  return plan;
}

void RunStart::store_catalog() const {
  const auto catalog = read_record_file<CheckpointCatalog>(options_.run_directory / kCatalogName);
  if (catalog.checkpoints.empty()) return;
  for (const TimePoint deadline = TimePoint::clock::now() + kNodeStartTimeout;; pause_()) {
    check_tasks();
    try {
      EtcdClient etcd(cluster_);
      return chainps::write_record(etcd, CheckpointCatalog::kKey, catalog);
    } catch (const Error&) {
      if (TimePoint::clock::now() >= deadline) throw;
    }
  }
}

Status RunStart::check_model(const StatusResponse& status) const {
  const ClusterMap& map = status.map;
  if (status.restore && status.restore->has_failed) return {StatusCode::kDataLoss, status.restore->problem};
  if (!status.store_status.is_ok()) return {StatusCode::kUnavailable, status.store_status.message};
  if (!status.worker_refusal.empty()) return {StatusCode::kUnavailable, status.worker_refusal};
  if (map.ranges.empty()) return {StatusCode::kUnavailable, "no server has a cluster map"};
  if (record_.cluster_id != ClusterId{} && map.cluster_id != record_.cluster_id && map.origin.restore_generation == 0)
    return {StatusCode::kDataLoss, "the servers' directories have been emptied"};
  if (const RangeConfig* range = find_element(map.ranges, true, &RangeConfig::is_lost))
    return make_status(StatusCode::kDataLoss, "range {} is lost", to_underlying(range->id));
  if (status.stalled_ranges.empty()) return {};
  return make_status(StatusCode::kUnavailable, "range {} is stalled: {}", to_underlying(status.stalled_ranges[0].range),
                     status.stalled_ranges[0].reason);
}

Status RunStart::wait_until_serving(StatusResponse& status) const {
  std::tuple<uint64_t, size_t, uint32_t> progress;
  uint64_t peak_allocated_bytes = 0;
  const ClusterId replaced_cluster = status.map.cluster_id;  // A manager may not have noticed the restore yet.
  Duration stall_duration{};
  Duration verdict_duration{};
  for (TimePoint poll_time = TimePoint::clock::now();; pause_()) {
    const uint64_t read_bytes = check_tasks();
    Status result;
    size_t running_count = 0;
    bool lacks_files = false;
    try {
      status = fetch_status(cluster_, kCallTimeout);
      if (replaced_cluster != ClusterId{} && status.map.cluster_id == replaced_cluster)
        throw_error(StatusCode::kUnavailable, "the managers have not begun the restore");
      result = check_model(status);
      if (result.code != StatusCode::kUnavailable) return result;
      uint64_t allocated_bytes = 0;
      for (const ServerStatus& server : status.servers) allocated_bytes += server.allocated_bytes;
      peak_allocated_bytes = std::max(peak_allocated_bytes, allocated_bytes);
      running_count = status.store_status.code != StatusCode::kUnavailable ? status.list_reachable_servers().size() : 0;
      // No push is at stake before the first worker. A restore reports its own failure.
      lacks_files = record_.cluster_id == ClusterId{}
                        ? running_count >= cluster_.server_count
                        : !status.restore && awaits_missing_files(status, cluster_.server_count);
    } catch (const Error& error) {
      result = error.get_status();
    }
    // The rest of a longer interval was a pause of this process, and perhaps of the whole job.
    const TimePoint now = TimePoint::clock::now();
    const Duration interval = std::min<Duration>(now - std::exchange(poll_time, now), 2 * kCallTimeout);
    const std::tuple current((read_bytes + peak_allocated_bytes) / (kMinProgressBytes * cluster_.server_count),
                             std::max(running_count, std::get<1>(progress)),
                             status.restore ? status.restore->loaded_part_count : 0);
    const bool has_progress = std::exchange(progress, current) != current;
    stall_duration = has_progress ? 0s : stall_duration + interval;
    // One poll that a busy manager answers late withdraws only its own interval.
    verdict_duration =
        has_progress ? 0s : std::max<Duration>(verdict_duration + (lacks_files ? interval : -interval), 0s);
    if (verdict_duration >= kRecoveryTimeout) return {StatusCode::kDataLoss, result.message};
    if (stall_duration >= kStallWarningDelay && stall_duration - interval < kStallWarningDelay)
      write_warning("still waiting for the servers: {}", result.message);
    if (stall_duration >= kNodeStartTimeout) {
      throw_error(StatusCode::kTimeout, "the start has made no progress for {} s, with {} of {} servers: {}",
                  kNodeStartTimeout / 1s, running_count, cluster_.server_count, result.message);
    }
  }
}

void RunStart::check_rollback(const std::string& reason, bool may_accept_data_loss) const {
  if (record_.cluster_id == ClusterId{}) return;
  const std::vector<CatalogEntry> entries = list_checkpoints(options_.run_directory);
  if (!entries.empty() && options_.allows_rollback) return;
  throw_error(
      StatusCode::kDataLoss, "the servers' files in {:?} lack the model: {}\n{}{}", options_.run_directory.native(),
      reason,
      may_accept_data_loss
          ? "If only some servers have crashed, add --accept-data-loss to continue from the saves of the others.\n"
          : "",
      entries.empty() ? "The run has no checkpoint. To start again from an empty model, choose another --run-dir."
                      : fmt::format("To continue from {:?}, without any later pushes, add --allow-rollback.",
                                    entries.front().directory));
}

void RunStart::replace_model(const std::string& reason) const {
  RestoreOptions restore{.server_count = cluster_.server_count, .assumes_stopped = true};
  if (record_.cluster_id == ClusterId{}) return void(request_restore(cluster_, restore));
  for (const CatalogEntry& entry : list_checkpoints(options_.run_directory)) {
    const std::string& location = entry.directory;
    write_warning("rolling back to {:?}, because the servers' files lack the model: {}", location, reason);
    restore.location = location;
    restore.expected_id = entry.id;  // Another program may have reused the path.
    try {
      return void(request_restore(cluster_, restore));
    } catch (const Error& error) {
      // Any other error may pass, and is no reason to discard more pushes.
      const StatusCode code = error.get_code();
      if (code != StatusCode::kNotFound && code != StatusCode::kDataLoss && code != StatusCode::kConflict) throw;
      write_warning("cannot restore {:?}: {}", location, error.what());
    }
  }
  throw_error(StatusCode::kDataLoss, "the servers' files in {:?} lack the model, and no checkpoint is intact: {}",
              options_.run_directory.native(), reason);
}

bool RunStart::remove_crashed_servers(const StatusResponse& status) const {
  ServerActionRequest request{.action = ServerAction::kRemove, .accepts_data_loss = true};
  const std::vector<ServerInfo> running_servers = status.list_reachable_servers();
  for (const ServerRecord& record : status.map.servers) {
    const auto has_data = [&](const ServerInfo& server) {
      return options_.accepts_data_loss ? server.has_data_of(record.info) : server.has_promises_of(record.info);
    };
    if (!status.map.is_removed(record.info.id) && std::ranges::none_of(running_servers, has_data))
      request.servers.push_back(record.info.id);
  }
  if (request.servers.empty()) return false;
  write_warning("continuing without what only the crashed servers [{}] held", status.map.format_names(request.servers));
  call_manager<ServerActionResponse>(cluster_, request, kRecoveryTimeout);
  return true;
}

void RunStart::wait_for_model() {
  StatusResponse status;
  Status result = wait_until_serving(status);
  bool are_saves_usable = true;
  if (!directory_status_.is_ok()) {
    result = directory_status_;
    are_saves_usable = false;
  } else if (!result.is_ok() && is_checkpoint_newer(options_.run_directory, status)) {
    result.message = "they are older than the latest checkpoint";
    are_saves_usable = false;
  } else if (!result.is_ok() && (options_.accepts_data_loss || has_latest_map(status)) &&
             remove_crashed_servers(status)) {
    result = wait_until_serving(status = {});
  }
  if (!result.is_ok()) {
    check_rollback(result.message, are_saves_usable && !options_.accepts_data_loss);
    replace_model(result.message);
    throw_if_error(wait_until_serving(status));
  }
  for (const TimePoint deadline = TimePoint::clock::now() + kNodeStartTimeout;
       !check_etcd_voters(cluster_).is_ok() && TimePoint::clock::now() < deadline; pause_())
    check_tasks();
  finalize_own_upgrade(cluster_);
  record_ = {status.map.cluster_id, record_.start_count + 1};
  for (uint32_t index = 0; index < cluster_.server_count; ++index) {
    create_parent_directories(get_record_path(cluster_, index));  // A cluster can serve before all servers run.
    write_file_atomically(get_record_path(cluster_, index), encode_record(record_));
  }
  write_record();
}

}  // namespace chainps
