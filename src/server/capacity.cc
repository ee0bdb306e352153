#include "server/capacity.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/error.h"
#include "base/hash.h"
#include "base/log.h"

namespace chainps {
namespace {

/// Of a file system that states no size, such as a ramfs. No sum or product with it overflows.
constexpr uint64_t kUnlimitedDiskBytes = uint64_t{1} << 60;

/// With disk durability, a replica's file doubles before its next snapshot, and a recovery keeps the earlier files.
uint64_t get_disk_to_memory_ratio(Durability durability) { return durability == Durability::kDisk ? 5 : 2; }

dev_t read_device(const std::string& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) throw_errno("cannot stat {}", path);
  return status.st_dev;
}

uint64_t read_available_bytes(const DataDirectoryLock& directory) {
  return std::min(directory.get_directory()->get_free_bytes(), kUnlimitedDiskBytes);
}

uint64_t count_cluster_file_bytes(const DataDirectoryLock& directory) {
  const ClusterId cluster = directory.get_configuration().map.cluster_id;
  uint64_t byte_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(directory.get_options().path)) {
    const auto name = DataFileName::parse_text(entry.path().filename().string());
    std::error_code error;  // A rebuild reports an unreadable file.
    const uint64_t file_bytes = name && name->cluster == cluster ? entry.file_size(error) : 0;
    if (!error) byte_count += file_bytes;
  }
  return byte_count;
}

}  // namespace

uint32_t count_file_system_servers(const ClusterMap& map, const ServerInfo& server) {
  return 1 + std::ranges::count_if(map.servers, [&](const ServerRecord& record) {
           return record.is_available() && record.info.file_system_id == server.file_system_id &&
                  !server.has_directory_of(record.info);
         });
}

DiskDemand measure_disk_demand(const ServerNode& node, const ServerInfo& server) {
  const ClusterMap& map = node.get_map();
  DiskDemand demand{.server_count = count_file_system_servers(map, server)};
  if (map.durability == Durability::kDisk) return demand;
  for (const RangeConfig& range : map.ranges) {
    const Replica* replica = node.get_replicas().find_replica(range.id);
    if (replica == nullptr) continue;
    demand.unsaved_bytes += replica->get_joiner_log().get_segment_count() * Buffer::kBlockBytes;
    // DiskBudget leaves space for the snapshots of a synced epoch.
    const RangeLog* log = replica->get_log();
    if (log != nullptr && log->get_persistence() == nullptr && !map.has_inherited_replica(server.id, range))
      demand.unsaved_bytes += count_live_bytes(*log);
  }
  return demand;
}

Capacity::Capacity(const CapacityOptions& options, const DataDirectoryLock& directory, Durability durability,
                   MemorySource& memory)
    : options_(options),
      durability_(durability),
      memory_(memory),
      directory_(directory),
      reservation_(read_device(directory.get_options().path)),
      inherited_bytes_(count_cluster_file_bytes(directory)),
      initial_free_bytes_(read_available_bytes(directory_)),
      max_free_bytes_(initial_free_bytes_),
      logged_limit_bytes_(memory.get_limit_bytes()) {
  if (!options.saves_replicas) {
    if (durability == Durability::kDisk)
      throw_error(StatusCode::kInvalidArgument, "--no-save needs durability \"memory\", but the cluster has \"disk\"");
    return;
  }
  if (const uint64_t available_bytes = initial_free_bytes_ + inherited_bytes_;
      options.disk_limit_bytes > available_bytes) {
    write_warning("--disk-limit is {} bytes, but {:?} has space for {}, so a save may not fit",
                  options.disk_limit_bytes, directory.get_options().path, available_bytes);
  }
  apply_disk_limit();
}

uint64_t Capacity::get_file_system_id() const {
  if (!options_.saves_replicas) return 0;
  // All containers of a machine have its boot id.
  return hash_string(read_file("/proc/sys/kernel/random/boot_id")) ^ mix_bits(reservation_.get_device());
}

void Capacity::update_limits(const DiskDemand& demand) {
  if (!options_.saves_replicas) return;
  // Rows are hashed evenly, so the other servers of the file system need about as much.
  reservation_.set_byte_count(demand.unsaved_bytes * demand.server_count);
  max_server_count_ = std::max(max_server_count_, demand.server_count);
  max_free_bytes_ = std::max(max_free_bytes_, read_available_bytes(directory_));
  apply_disk_limit();
}

uint64_t Capacity::get_disk_limit_bytes() const {
  if (options_.disk_limit_bytes > 0) return options_.disk_limit_bytes;
  // With disk durability, the other servers' files stay too. Otherwise all files are deleted after the repair, and the
  // space that they leave belongs to all servers.
  const uint64_t initial_limit_bytes = durability_ == Durability::kDisk
                                           ? inherited_bytes_ + initial_free_bytes_ / max_server_count_
                                           : (inherited_bytes_ + initial_free_bytes_) / max_server_count_;
  return std::max(initial_limit_bytes, max_free_bytes_ / max_server_count_);
}

void Capacity::apply_disk_limit() {
  const uint64_t ratio = get_disk_to_memory_ratio(durability_);
  memory_.set_savable_bytes(get_disk_limit_bytes() / ratio);
  const uint64_t limit_bytes = memory_.get_usage().limit_bytes;
  const auto [smaller, larger] = std::minmax(limit_bytes, logged_limit_bytes_);
  if (larger - smaller <= larger / 16) return;
  logged_limit_bytes_ = limit_bytes;
  write_log("the memory limit is {} bytes: the lower of --memory-limit {} and 1/{} of --disk-limit {}{}", limit_bytes,
            memory_.get_limit_bytes(), ratio, get_disk_limit_bytes(),
            options_.disk_limit_bytes == 0 && max_server_count_ > 1
                ? fmt::format(", its share of a file system with {} servers", max_server_count_)
                : "");
}

}  // namespace chainps
