#include "run/run_start.h"

#include <fcntl.h>
#include <sys/file.h>

#include <set>

#include "base/containers.h"
#include "base/log.h"
#include "checkpoint/catalog.h"
#include "client/blocking_calls.h"
#include "etcd/configuration.h"
#include "manager/etcd_records.h"
#include "manager/manager_process.h"
#include "manager/restore.h"
#include "net/address.h"

namespace chainps {
namespace {

namespace fs = std::filesystem;

constexpr const char* kRunRecordName = "run.record";
constexpr const char* kCatalogName = "checkpoints.record";
constexpr Duration kNodeStartTimeout = 2min;
/// Without progress, once all servers run.
constexpr Duration kRecoveryTimeout = 20s;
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

}  // namespace

void save_catalog(const RunOptions& options, const ClusterFile& cluster, std::string& saved_record) {
  const StoreResult result = EtcdClient(cluster).read_record(CheckpointCatalog::kKey);
  if (!result.status.is_ok() || result.value.empty() || result.value == saved_record) return;
  write_file_atomically(options.run_directory / kCatalogName, result.value);
  saved_record = result.value;
}

RunStart::RunStart(const RunOptions& options, TaskBoard& board, std::function<void()> pause)
    : options_(options),
      board_(board),
      pause_(std::move(pause)),
      lock_(open_file(options.run_directory / "run.lock", O_RDWR | O_CREAT)) {
  const fs::path& directory = options.run_directory;
  if (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) throw_errno("cannot lock --run-dir {:?}", directory.native());
    throw_error(StatusCode::kConflict, "another job uses --run-dir {:?}", directory.native());
  }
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
    std::ignore = choose_checkpoint(directory_status_.message);
  }
  wait_for_tasks();

  RunPlan plan;
  std::set<std::string> hosts;
  for (uint32_t rank = 0; rank < options_.task_count; ++rank) {
    if (hosts.insert(board_.find_record(rank)->host).second) plan.host_ranks.push_back(rank);
  }
  const uint32_t server_count = requested.server_count > 0 ? requested.server_count : hosts.size();
  plan.server_count = std::max({server_count, requested.replica_count, directory_count});
  // A server cannot see that those of other hosts share its file system.
  plan.disk_limit_bytes = (fs::space(directory).available + count_file_bytes(cluster.servers_directory) +
                           count_file_bytes(cluster.checkpoint_directory)) /
                          plan.server_count;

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
  for (TimePoint progress_time = TimePoint::clock::now();; pause_()) {
    const uint64_t read_bytes = check_tasks();
    Status result;
    size_t running_count = 0;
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
    } catch (const Error& error) {
      result = error.get_status();
    }
    const TimePoint now = TimePoint::clock::now();
    const std::tuple current((read_bytes + peak_allocated_bytes) / (kMinProgressBytes * cluster_.server_count),
                             std::max(running_count, std::get<1>(progress)),
                             status.restore ? status.restore->loaded_part_count : 0);
    if (std::exchange(progress, current) != current) progress_time = now;
    // Every directory of the run has its server then, so that nothing could end the wait.
    if (running_count >= cluster_.server_count && now - progress_time >= kRecoveryTimeout)
      return {StatusCode::kDataLoss, result.message};
    if (now - progress_time >= kNodeStartTimeout) {
      throw_error(StatusCode::kTimeout, "only {} of {} servers have reached the managers: {}", running_count,
                  cluster_.server_count, result.message);
    }
  }
}

std::string RunStart::choose_checkpoint(const std::string& reason) const {
  if (record_.cluster_id == ClusterId{}) return {};
  std::string location = read_record_file<CheckpointCatalog>(options_.run_directory / kCatalogName).latest_directory;
  const fs::path moved_path = options_.run_directory / "checkpoints" / fs::path(location).filename();
  if (!location.empty() && !fs::exists(location) && exists(moved_path)) location = moved_path;
  if (!location.empty() && options_.allows_rollback) return location;
  throw_error(
      StatusCode::kDataLoss, "the servers' files in {:?} lack the model: {}\n{}{}", options_.run_directory.native(),
      reason,
      directory_status_.is_ok() && !options_.accepts_data_loss
          ? "If only some servers have crashed, add --accept-data-loss to continue from the saves of the others.\n"
          : "",
      location.empty()
          ? "The run has no checkpoint. To start again from an empty model, choose another --run-dir."
          : fmt::format("To continue from {:?}, without any later pushes, add --allow-rollback.", location));
}

bool RunStart::remove_crashed_servers(const StatusResponse& status) const {
  ServerActionRequest request{.action = ServerAction::kRemove, .accepts_data_loss = true};
  const std::vector<ServerInfo> running_servers = status.list_reachable_servers();
  for (const ServerRecord& record : status.map.servers) {
    const auto has_data = [&](const ServerInfo& server) { return server.has_data_of(record.info); };
    if (!status.map.is_removed(record.info.id) && std::ranges::none_of(running_servers, has_data))
      request.servers.push_back(record.info.id);
  }
  if (request.servers.empty()) return false;
  write_warning("accepting the loss of what only servers [{}] held", status.map.format_names(request.servers));
  call_manager<ServerActionResponse>(cluster_, request, kRecoveryTimeout);
  return true;
}

void RunStart::wait_for_model() {
  StatusResponse status;
  Status result = wait_until_serving(status);
  if (!directory_status_.is_ok()) {
    result = directory_status_;
  } else if (!result.is_ok() && options_.accepts_data_loss && remove_crashed_servers(status)) {
    result = wait_until_serving(status = {});
  }
  if (!result.is_ok()) {
    const std::string location = choose_checkpoint(result.message);
    if (!location.empty())
      write_warning("rolling back to {:?}, because the servers' files lack the model: {}", location, result.message);
    request_restore(cluster_, {.location = location, .server_count = cluster_.server_count, .assumes_stopped = true});
    throw_if_error(wait_until_serving(status));
  }
  record_ = {status.map.cluster_id, record_.start_count + 1};
  for (uint32_t index = 0; index < cluster_.server_count; ++index) {
    create_parent_directories(get_record_path(cluster_, index));  // A cluster can serve before all servers run.
    write_file_atomically(get_record_path(cluster_, index), encode_record(record_));
  }
  write_record();
}

}  // namespace chainps
