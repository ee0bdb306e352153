#include "server/capacity.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>

#include "base/arithmetic.h"
#include "base/containers.h"
#include "base/error.h"
#include "base/hash.h"
#include "base/log.h"
#include "checkpoint/catalog.h"
#include "checkpoint_tools/save.h"
#include "os/location.h"
#include "os/resources.h"

namespace chainps {
namespace {

namespace fs = std::filesystem;

/// Of a file system that states no size, such as a ramfs. No sum or product with it overflows.
constexpr uint64_t kUnlimitedDiskBytes = uint64_t{1} << 60;
/// The last block of a snapshot, its sessions, and its part of the map and the stop marker.
constexpr uint64_t kFileOverheadBytes = 8 * kKiB;

/// Returns the device of `path`, or of the directory in which it would be created.
dev_t read_device(fs::path path) {
  struct stat status{};
  for (path = fs::absolute(path); stat(path.c_str(), &status) != 0; path = path.parent_path()) {
    if (!path.has_relative_path()) throw_errno("cannot stat {}", path.string());
  }
  return status.st_dev;
}

bool has_periodic_checkpoints_on(dev_t device, const ClusterFile& cluster) {
  return cluster.checkpoint_interval_s > 0 && !is_object_location(cluster.checkpoint_directory.native()) &&
         read_device(cluster.checkpoint_directory) == device;
}

double compute_disk_to_memory_ratio(const ClusterFile& cluster, dev_t device) {
  // With disk durability, a replica's file doubles before its next snapshot, and a recovery keeps the earlier files.
  const double ratio = cluster.durability == Durability::kDisk ? 5 : 2;
  if (!has_periodic_checkpoints_on(device, cluster)) return ratio;
  const size_t retained_count = count_retained_checkpoints(parse_retention_rules(cluster.checkpoint_retention));
  // With memory durability a save needs its second copy only briefly, and the checkpoint in progress yields to it.
  // The half is for the twentieth of the disk that a checkpoint leaves free, and for the pushes during it.
  if (cluster.durability == Durability::kMemory && cluster.checkpoint_storage == CheckpointStorage::kLocal)
    return ratio + static_cast<double>(retained_count) + 0.5;
  const uint64_t checkpoint_count = retained_count + 1;
  const uint64_t replicas_per_copy =
      cluster.checkpoint_storage == CheckpointStorage::kShared ? cluster.replica_count : 1;
  const uint64_t copy_count = (checkpoint_count + replicas_per_copy - 1) / replicas_per_copy;
  return ratio + static_cast<double>(copy_count);
}

/// The files on a tmpfs take the server's memory, and its size may exceed that. Returns what fits beside the rows.
uint64_t compute_max_disk_bytes(const std::string& path, double disk_to_memory_ratio) {
  struct statfs status{};
  if (statfs(path.c_str(), &status) != 0 || status.f_type != TMPFS_MAGIC) return kUnlimitedDiskBytes;
  const double file_share = disk_to_memory_ratio / (disk_to_memory_ratio + 1);
  return static_cast<uint64_t>(file_share * static_cast<double>(get_default_memory_limit()));
}

uint64_t read_available_bytes(const DataDirectoryLock& directory) {
  return std::min(directory.get_directory()->get_free_bytes(), kUnlimitedDiskBytes);
}

/// Sums `count_bytes` over the entries of `directory`. Other processes change them meanwhile, so errors count as 0.
uint64_t sum_entry_bytes(const fs::path& directory, const std::function<uint64_t(const fs::path&)>& count_bytes) {
  uint64_t byte_count = 0;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; entry != end; entry.increment(error))
    byte_count += count_bytes(entry->path());
  return byte_count;
}

uint64_t read_file_bytes_on(dev_t device, const fs::path& path) {
  struct stat status{};
  return lstat(path.c_str(), &status) == 0 && status.st_dev == device ? status.st_size : 0;
}

/// A server that has not joined a cluster yet has the id 0, and counts the files of any.
uint64_t count_data_file_bytes(const fs::path& directory, ClusterId cluster, dev_t device) {
  return sum_entry_bytes(directory, [&](const fs::path& path) {
    if (path.filename() == ReserveFile::kName) return read_file_bytes_on(device, path);
    const auto name = DataFileName::parse_text(path.filename().string());
    return name && (name->cluster == cluster || cluster == ClusterId{}) ? read_file_bytes_on(device, path) : 0;
  });
}

/// Counts the periodic checkpoints on `device`, and the files of the other servers in their default directories.
uint64_t count_other_file_bytes(const ClusterFile& cluster, const DataDirectoryLock& directory, dev_t device) {
  const uint64_t server_bytes = sum_entry_bytes(cluster.servers_directory, [&](const fs::path& path) {
    const bool is_own = directory.get_directory()->is_at_path(path);
    return is_own ? 0 : count_data_file_bytes(path, directory.get_configuration().map.cluster_id, device);
  });
  if (!has_periodic_checkpoints_on(device, cluster)) return server_bytes;
  return server_bytes + sum_entry_bytes(cluster.checkpoint_directory, [&](const fs::path& path) {
           const bool is_periodic = path.filename().string().starts_with(kAutomaticCheckpointPrefix);
           return is_periodic ? sum_entry_bytes(path, std::bind_front(read_file_bytes_on, device)) : 0;
         });
}

}  // namespace

uint32_t count_file_system_servers(const ClusterMap& map, const ServerInfo& server) {
  std::vector<const ServerInfo*> users = {&server};
  for (const ServerRecord& record : map.servers) {
    const ServerInfo& info = record.info;
    if (info.file_system_id != server.file_system_id) continue;
    const bool is_expected = record.is_available() || contains_value(map.ring, info.id);
    const auto has_same_directory = [&](const ServerInfo* user) {
      return user->has_files_of(info) || info.has_files_of(*user);
    };
    if (is_expected && std::ranges::none_of(users, has_same_directory)) users.push_back(&info);
  }
  return users.size();
}

DiskDemand measure_disk_demand(const ServerNode& node, const ServerInfo& server) {
  const ClusterMap& map = node.get_map();
  DiskDemand demand{.server_count = count_file_system_servers(map, server),
                    .admits_workers = node.has_admitted_worker()};
  if (map.durability == Durability::kDisk) return demand;
  for (const RangeConfig& range : map.ranges) {
    const Replica* replica = node.get_replicas().find_replica(range.id);
    if (replica == nullptr) continue;
    demand.unsaved_bytes += replica->get_joiner_log().get_segment_count() * Buffer::kBlockBytes;
    // DiskBudget leaves space for the snapshots of a synced epoch, and for those of a BackgroundSave.
    const RangeLog* log = replica->get_log();
    if (log == nullptr || log->get_persistence() != nullptr || map.has_inherited_replica(server.id, range)) continue;
    if (replica->get_early_snapshot() != nullptr && replica->get_early_snapshot()->has_backpressure()) continue;
    demand.unsaved_bytes += count_live_bytes(*log) + kFileOverheadBytes;
    demand.has_unsaved_replica = true;
  }
  return demand;
}

void DiskDemand::add_thread(const DiskDemand& thread) {
  server_count = std::max(server_count, thread.server_count);
  unsaved_bytes += thread.unsaved_bytes;
  has_unsaved_replica = has_unsaved_replica || thread.has_unsaved_replica;
  admits_workers = admits_workers || thread.admits_workers;
}

Capacity::Capacity(const CapacityOptions& options, const ClusterFile& cluster, const DataDirectoryLock& directory,
                   MemorySource& memory)
    : options_(options),
      durability_(cluster.durability),
      memory_(memory),
      directory_(directory),
      reserve_file_(directory.get_directory()),
      reservation_(read_device(directory.get_options().path), reserve_file_),
      disk_to_memory_ratio_(compute_disk_to_memory_ratio(cluster, reservation_.get_device())),
      max_disk_bytes_(compute_max_disk_bytes(directory.get_options().path, disk_to_memory_ratio_)),
      inherited_bytes_(count_data_file_bytes(directory.get_options().path, directory.get_configuration().map.cluster_id,
                                             reservation_.get_device())),
      initial_free_bytes_(read_available_bytes(directory)),
      available_bytes_(initial_free_bytes_ + inherited_bytes_ +
                       count_other_file_bytes(cluster, directory, reservation_.get_device())),
      logged_limit_bytes_(memory.get_limit_bytes()) {
  if (!options.saves_replicas) {
    if (durability_ == Durability::kDisk)
      throw_error(StatusCode::kInvalidArgument, "--no-save needs durability \"memory\", but the cluster has \"disk\"");
    return;
  }
  if (options.disk_limit_bytes > available_bytes_) {
    write_warning("--disk-limit is {} bytes, but {:?} has space for {}, so a save may not fit",
                  options.disk_limit_bytes, directory.get_options().path, available_bytes_);
  }
  apply_disk_limit();
}

uint64_t Capacity::get_file_system_id() const {
  if (!options_.saves_replicas) return 0;
  // All containers of a machine have its boot id.
  return hash_string(read_file("/proc/sys/kernel/random/boot_id")) ^ mix_bits(reservation_.get_device());
}

uint64_t Capacity::update_limits(const DiskDemand& demand) {
  if (!options_.saves_replicas) return 0;
  max_server_count_ = std::max(max_server_count_, demand.server_count);
  const uint64_t missing_bytes = durability_ == Durability::kMemory ? hold_space(demand) : 0;
  const uint64_t held_bytes = reserve_file_.get_byte_count();
  // Rows are hashed evenly, so the other servers of the file system need about as much.
  save_bytes_ = demand.unsaved_bytes * demand.server_count;
  reservation_.set_byte_count(subtract_or_zero(demand.unsaved_bytes, held_bytes) * demand.server_count);
  available_bytes_ = std::max(available_bytes_, read_available_bytes(directory_) + held_bytes);
  apply_disk_limit();
  if (!std::exchange(lacks_space_, missing_bytes > 0) && missing_bytes > 0)
    write_error("{:?} lacks {} bytes for the save of a stop", directory_.get_options().path, missing_bytes);
  return missing_bytes;
}

uint64_t Capacity::hold_space(const DiskDemand& demand) {
  if (is_saving()) return 0;
  const uint64_t held_bytes = reserve_file_.get_byte_count();
  // The addition is for the frames' headers and the pending pushes.
  const uint64_t required_bytes = demand.unsaved_bytes + demand.unsaved_bytes / 32 + 256 * kKiB;
  const uint64_t headroom_bytes =
      std::max<uint64_t>(demand.unsaved_bytes / 32, kMiB);  // For the growth until the next poll.
  const uint64_t free_bytes = read_available_bytes(directory_);
  // etcd may share the disk, and exits when that is full.
  const uint64_t margin_bytes = std::min<uint64_t>(256 * kMiB, available_bytes_ / 20);
  const uint64_t usable_bytes = held_bytes + subtract_or_zero(free_bytes, margin_bytes) / demand.server_count;
  const uint64_t missing_bytes = subtract_or_zero(demand.unsaved_bytes, held_bytes + free_bytes / demand.server_count);
  if (held_bytes < required_bytes || held_bytes > required_bytes + 2 * headroom_bytes)
    reserve_file_.resize_file(std::min(required_bytes + headroom_bytes, usable_bytes));
  // A row takes at least as much memory as disk space. DiskBudget makes the pushes to synced replicas wait instead.
  const uint64_t growth_limit_bytes = subtract_or_zero(memory_.get_allocated_bytes() + usable_bytes, required_bytes);
  memory_.set_growth_limit_bytes(demand.has_unsaved_replica && demand.admits_workers ? growth_limit_bytes : SIZE_MAX);
  return missing_bytes;
}

uint64_t Capacity::get_disk_limit_bytes() const {
  if (options_.disk_limit_bytes > 0) return options_.disk_limit_bytes;
  // With disk durability the other servers always have files, which may be in directories that this one does not know.
  const uint64_t own_bytes = durability_ == Durability::kDisk ? inherited_bytes_ : 0;
  return std::min(max_disk_bytes_,
                  std::max(available_bytes_ / max_server_count_, own_bytes + initial_free_bytes_ / max_server_count_));
}

void Capacity::apply_disk_limit() {
  memory_.set_savable_bytes(static_cast<uint64_t>(static_cast<double>(get_disk_limit_bytes()) / disk_to_memory_ratio_));
  const uint64_t limit_bytes = memory_.get_usage().limit_bytes;
  const auto [smaller, larger] = std::minmax(limit_bytes, logged_limit_bytes_);
  if (larger - smaller <= larger / 16) return;
  logged_limit_bytes_ = limit_bytes;
  write_log("the memory limit is {} bytes: the lower of --memory-limit {} and 1/{} of --disk-limit {}{}", limit_bytes,
            memory_.get_limit_bytes(), disk_to_memory_ratio_, get_disk_limit_bytes(),
            options_.disk_limit_bytes == 0 && max_server_count_ > 1
                ? fmt::format(", its share of a file system with {} servers", max_server_count_)
                : "");
}

}  // namespace chainps
