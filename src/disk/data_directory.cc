#include "disk/data_directory.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "base/check.h"
#include "base/containers.h"
#include "base/error.h"
#include "base/log.h"
#include "base/test_hooks.h"
#include "wire/record_file.h"

namespace chainps {
namespace {

constexpr std::array<std::string_view, 5> kFileExtensions = {"snapshot", "continuation", "joiner-log", "stopped",
                                                             "started"};
constexpr Duration kWriteErrorLifetime = 500ms;
constexpr Duration kFreeSpaceInterval = 1s;
constexpr Duration kSpaceShortageTimeout = 2s;

/// Whether `name` is a snapshot of the same arc as `earlier`, by a later process.
bool is_later_snapshot(const DataFileName& name, const DataFileName& earlier) {
  return name.kind == DataFileKind::kSnapshot && name.cluster == earlier.cluster && name.arc == earlier.arc &&
         name.server != earlier.server && name.map_version > earlier.map_version;
}

bool is_released(const DataFile& file) { return file.use_count() == 1; }

}  // namespace

std::optional<DataFileName> DataFileName::parse_text(std::string_view text) {
  std::string_view remainder = text;
  const auto parse_number = [&remainder] {
    uint64_t number = 0;
    const char* end = std::from_chars(remainder.data(), remainder.data() + remainder.size(), number, 16).ptr;
    remainder.remove_prefix(std::min<size_t>(end - remainder.data() + 1, remainder.size()));
    return number;
  };
  DataFileName name{ClusterId{parse_number()},
                    MapVersion{parse_number()},
                    parse_number(),
                    ServerId{parse_number()},
                    {parse_number(), parse_number()}};
  const size_t kind_index = std::ranges::find(kFileExtensions, remainder) - kFileExtensions.begin();
  if (kind_index == kFileExtensions.size()) return std::nullopt;
  name.kind = static_cast<DataFileKind>(kind_index);
  return name.format_text() == text ? std::optional(name) : std::nullopt;
}

std::string DataFileName::format_text() const {
  return fmt::format("{:x}-{:x}-{:x}-{:016x}-{:016x}-{:016x}.{}", to_underlying(cluster), map_version, number,
                     to_underlying(server), arc.first, arc.last, kFileExtensions.at(to_underlying(kind)));
}

void DataDirectoryOptions::read_stop_markers(const std::function<Buffer(const std::string&)>& read_file) {
  for (const std::string& text : file_names) {
    const auto name = DataFileName::parse_text(text);
    if (!name || name->kind != DataFileKind::kStopMarker || name->number != StopMarker::kFileNumber) continue;
    RecordReader reader;
    reader.supply_bytes(read_file(path + "/" + text));
    const std::optional<StopMarker>& marker = stop_markers[name->server] = reader.read_message<StopMarker>();
    if (!marker) write_warning("{}/{} is corrupt, so the files that it lists are not used", path, text);
  }
}

void DataDirectoryOptions::add_predecessors(ServerInfo& info) const {
  info.stopped_predecessors = list_stopped_servers();
  if (info.is_durable()) return;
  info.predecessors = list_writers(DataFileKind::kStartMarker);
  info.logging_predecessors = list_writers(DataFileKind::kJoinerLog);
  std::erase_if(info.logging_predecessors, [&](ServerId server) { return !contains_value(info.predecessors, server); });
}

std::vector<ServerId> DataDirectoryOptions::list_writers(DataFileKind kind) const {
  std::vector<ServerId> servers;
  for (const std::string& text : file_names) {
    const auto name = DataFileName::parse_text(text);
    if (name && name->kind == kind && !contains_value(servers, name->server)) servers.push_back(name->server);
  }
  return servers;
}

bool DataDirectoryOptions::has_cluster_files() const {
  return std::ranges::any_of(file_names, [](const std::string& text) {
    const auto name = DataFileName::parse_text(text);
    return name && name->cluster != ClusterId{};
  });
}

DataDirectory::DataDirectory(FileSystem& file_system, const DataDirectoryOptions& options, const Transport& transport,
                             const ClusterMap& map, ServerId server)
    : file_system_(file_system),
      transport_(transport),
      map_(map),
      server_(server),
      path_(options.path),
      marker_contents_(options.stop_markers) {
  for (const std::string& text : options.file_names) {
    if (const auto name = DataFileName::parse_text(text)) inherited_files_.push_back(*name);
  }
  std::ranges::sort(inherited_files_);
  update_stop_markers();
  find_replacement_snapshots();
}

void DataDirectory::find_replacement_snapshots() {
  for (const auto& [server, marker] : marker_contents_) {
    if (!marker) continue;
    for (const SavedFile& file : marker->files) {
      const auto listed = DataFileName::parse_text(file.name);
      if (!listed || listed->kind != DataFileKind::kSnapshot || std::ranges::binary_search(inherited_files_, *listed))
        continue;
      for (const DataFileName& name : inherited_files_) {
        if (is_later_snapshot(name, *listed)) replaced_writers_[name].push_back(server);
      }
    }
  }
  for (const DataFileName& marker : stop_markers_) {
    if (!has_empty_stop_marker(marker.server)) continue;
    for (const DataFileName& name : inherited_files_) {
      DataFileName earlier = marker;
      earlier.arc = name.arc;
      if (is_later_snapshot(name, earlier) && count_snapshots(marker.server, name.arc) == 0)
        replaced_writers_[name].push_back(marker.server);
    }
  }
}

bool DataDirectory::has_empty_stop_marker(ServerId server) const {
  return find_element(stop_markers_, server, &DataFileName::server) != nullptr && !marker_contents_.contains(server);
}

size_t DataDirectory::count_snapshots(ServerId writer, const Arc& arc) const {
  return std::ranges::count_if(inherited_files_, [&](const DataFileName& name) {
    return name.server == writer && name.kind == DataFileKind::kSnapshot && name.arc.contains(arc);
  });
}

void DataDirectory::update_stop_markers() {
  stop_markers_ = inherited_files_;
  std::erase_if(stop_markers_, [](const DataFileName& name) { return name.kind != DataFileKind::kStopMarker; });
}

DataFile DataDirectory::allocate_file(const Arc& arc, DataFileKind kind) {
  const DataFileName name{map_.cluster_id, map_.version, ++last_number_, server_, arc, kind};
  return own_files_.emplace_back(std::make_shared<const std::string>(get_path(name)));
}

std::string DataDirectory::get_path(const DataFileName& name) const { return path_ + "/" + name.format_text(); }

bool DataDirectory::is_usable_unlisted(const DataFileName& name, const RangeConfig& range) const {
  const bool has_stopped = find_element(stop_markers_, name.server, &DataFileName::server) != nullptr;
  return has_stopped ? !marker_contents_.contains(name.server)
                     : map_.durability == Durability::kDisk || range.has_synced_participant(name.server);
}

std::vector<InheritedFile> DataDirectory::list_inherited_files(const RangeConfig& range) const {
  std::vector<InheritedFile> files;
  for (const DataFileName& name : inherited_files_) {
    if (is_usable_unlisted(name, range)) files.push_back({name});
  }
  // The files of the servers that `range` no longer names may have been removed.
  for (const ServerId server : range.list_referenced_servers()) {
    const auto marker = marker_contents_.find(server);
    if (marker == marker_contents_.end()) continue;
    for (const SavedFile& file : marker->second.value_or(StopMarker{}).files) {
      if (const auto name = DataFileName::parse_text(file.name)) files.push_back({*name, file.byte_count});
    }
  }
  std::erase_if(files, [&](const InheritedFile& file) {
    return file.name.cluster != map_.cluster_id || !file.name.arc.contains(range.arc);
  });
  std::ranges::sort(files, {}, &InheritedFile::name);
  return files;
}

std::vector<InheritedFile> DataDirectory::list_replica_files(const RangeConfig& range, ServerId writer) const {
  std::vector<InheritedFile> files = list_inherited_files(range);
  std::erase_if(files, [&](const InheritedFile& file) { return file.name.server != writer; });
  for (const auto& [name, writers] : replaced_writers_) {
    if (name.cluster != map_.cluster_id || !name.arc.contains(range.arc) || !contains_value(writers, writer)) continue;
    record_probe("replacement_snapshot_read");
    files.push_back({name});
  }
  return files;
}

Status DataDirectory::record_replica_position(const Arc& arc, ServerId writer, LogPosition position) {
  LogPosition& highest = replica_positions_[{arc, writer}];
  highest = std::max(highest, position);
  if (position == highest) return {};
  return make_status(StatusCode::kDataLoss,
                     "the files in {} have changed: they end at index {} of epoch {}, but reached index {} of epoch {}",
                     path_, position.last_index, position.epoch, highest.last_index, highest.epoch);
}

Status DataDirectory::check_stop_markers(const RangeConfig& range) const {
  for (const auto& [server, marker] : marker_contents_) {
    const auto has_joiner = [id = server](const EpochJoiners& entry) { return contains_value(entry.joiners, id); };
    if (marker || std::ranges::none_of(range.joiner_history, has_joiner)) continue;
    return make_status(StatusCode::kDataLoss, "the stop marker of server {:016x} in {} is corrupt",
                       to_underlying(server), path_);
  }
  return {};
}

bool DataDirectory::has_inherited_files(ClusterId cluster) const {
  return find_element(inherited_files_, cluster, &DataFileName::cluster) != nullptr;
}

bool DataDirectory::has_data_files() const {
  return has_own_files() || std::ranges::any_of(inherited_files_, [](const DataFileName& name) {
           return name.kind != DataFileKind::kStartMarker;
         });
}

bool DataDirectory::has_stopped_without_snapshot(ServerId server, const RangeConfig& range) const {
  const auto marker = marker_contents_.find(server);
  if (marker == marker_contents_.end() || has_stopped_without_map(server)) return false;
  const std::optional<StopMarker>& content = marker->second;
  return content && std::ranges::none_of(content->files, [&](const SavedFile& file) {
           const auto name = DataFileName::parse_text(file.name);
           return !name || (name->kind == DataFileKind::kSnapshot && range.may_read_file(name->arc));
         });
}

bool DataDirectory::has_stopped_without_map(ServerId server) const {
  const DataFileName* marker = find_element(stop_markers_, server, &DataFileName::server);
  return marker != nullptr && std::ranges::none_of(inherited_files_, [&](const DataFileName& name) {
           return name.server == server && name.cluster != ClusterId{};
         });
}

DataFileName DataDirectory::get_name(const DataFile& file) const {
  const auto name = DataFileName::parse_text(std::string_view(*file).substr(path_.size() + 1));
  CHAINPS_CHECK(name.has_value());
  return name.value_or(DataFileName{});
}

bool DataDirectory::holds_snapshot(const Arc& arc) const {
  const std::string_view extension = kFileExtensions.at(to_underlying(DataFileKind::kSnapshot));
  return std::ranges::any_of(own_files_, [&](const DataFile& file) {
    return file.use_count() > 1 && file->ends_with(extension) && get_name(file).arc.contains(arc);
  });
}

bool DataDirectory::has_unreclaimed_files() const {
  return pending_removal_count_ > 0 || std::ranges::any_of(own_files_, is_released);
}

void DataDirectory::remove_released_files() {
  for (const DataFile& file : own_files_) {
    if (!is_released(file)) continue;
    const DataFileName name = get_name(file);
    // Other processes' files have their own rules, and a marker must outlive this process.
    CHAINPS_CHECK(name.server == server_ && !name.is_marker());
    // A snapshot that has replaced that of an earlier stop gives way only to a later one.
    CHAINPS_CHECK(!replaced_arcs_.contains(name.arc) || holds_snapshot(name.arc));
    file_system_.remove_file(*file);
    ++pending_removal_count_;
    file_system_.measure_free_bytes(*file, [this](uint64_t free_bytes) {  // Operations on one path run in order.
      --pending_removal_count_;
      record_free_bytes(free_bytes);
    });
  }
  std::erase_if(own_files_, is_released);
}

void DataDirectory::remove_inherited_file(const DataFileName& name) {
  CHAINPS_CHECK(name.server != server_);
  // Another cluster's files may be its only copy.
  CHAINPS_CHECK(name.cluster == map_.cluster_id || name.cluster == ClusterId{});
  // An older map than those of the earlier processes would not show what their files are needed for.
  CHAINPS_CHECK(map_.find_server(server_) != nullptr);
  for (const RangeConfig& range : map_.ranges) {
    if (!range.may_read_file(name.arc) || !contains_value(range.list_referenced_servers(), name.server)) continue;
    // A rebuild may still read the writer's files, so it needs the markers, and a later snapshot in place of the rest.
    CHAINPS_CHECK(!name.is_marker() && holds_snapshot(range.arc));
    // With memory durability, a missing log would pass for an epoch without entries.
    CHAINPS_CHECK(name.kind != DataFileKind::kJoinerLog || map_.durability == Durability::kDisk);
  }
  file_system_.remove_file(get_path(name));
}

void DataDirectory::remove_obsolete_inherited_files() {
  // Only a map that lists this process is known to be as new as every map that the earlier ones adopted.
  if (map_.find_server(server_) == nullptr) return;
  std::erase_if(inherited_files_, [this](const DataFileName& name) {
    const auto replaced = replaced_writers_.find(name);
    const auto is_owner = [&](ServerId server) {
      return server == name.server || (replaced != replaced_writers_.end() && contains_value(replaced->second, server));
    };
    const auto needs_file = [&](const RangeConfig& range) {
      return range.may_read_file(name.arc) && std::ranges::any_of(range.list_referenced_servers(), is_owner);
    };
    // Managers that have not noticed its end may yet make it a joiner. Only its markers then show that it logged
    // nothing.
    const bool is_obsolete = (name.cluster == map_.cluster_id || name.cluster == ClusterId{}) &&
                             !map_.is_available(name.server) && std::ranges::none_of(map_.ranges, needs_file);
    if (is_obsolete) remove_inherited_file(name);
    return is_obsolete;
  });
  update_stop_markers();
}

// Invariant: these files are the way back until the restore has finished. Afterwards they would take the space that the
// restored model needs for its own save.
void DataDirectory::remove_replaced_cluster_files() {
  const size_t removed_count = std::erase_if(inherited_files_, [this](const DataFileName& name) {
    if (!contains_value(map_.origin.replaced_clusters, name.cluster)) return false;
    CHAINPS_CHECK(name.cluster != map_.cluster_id);
    file_system_.remove_file(get_path(name));
    return true;
  });
  if (removed_count > 0) update_stop_markers();
}

void DataDirectory::remove_superseded_files(const Arc& arc) {
  std::erase_if(inherited_files_, [&](const DataFileName& name) {
    const bool is_superseded =
        name.cluster == map_.cluster_id && name.arc == arc &&
        (name.kind == DataFileKind::kSnapshot ||
         (map_.durability == Durability::kDisk && !name.is_marker() && !marker_contents_.contains(name.server)));
    if (is_superseded) remove_inherited_file(name);
    return is_superseded;
  });
}

bool DataDirectory::is_replaceable_snapshot(const DataFileName& name, const RangeConfig& range) const {
  if (name.kind != DataFileKind::kSnapshot || name.cluster != map_.cluster_id || name.arc != range.arc) return false;
  // A crash between the removals of two unlisted snapshots could leave the older, which would pass for the final one.
  return has_empty_stop_marker(name.server) ? count_snapshots(name.server, name.arc) == 1
                                            : !is_usable_unlisted(name, range);
}

bool DataDirectory::has_replaceable_snapshot(const RangeConfig& range) const {
  return std::ranges::any_of(inherited_files_,
                             [&](const DataFileName& name) { return is_replaceable_snapshot(name, range); });
}

void DataDirectory::remove_replaced_snapshots(const RangeConfig& range, const DataFile& replacement) {
  const DataFileName replacement_name = get_name(replacement);
  std::erase_if(inherited_files_, [&](const DataFileName& name) {
    if (!is_later_snapshot(replacement_name, name) || !is_replaceable_snapshot(name, range)) return false;
    record_probe("snapshot_replaced");
    remove_inherited_file(name);
    replaced_arcs_.insert(name.arc);
    return true;
  });
}

void DataDirectory::record_free_bytes(uint64_t free_bytes) {
  budget_.set_free_bytes(free_bytes);
  next_measurement_time_ = std::max(next_measurement_time_, transport_.get_time() + kFreeSpaceInterval);
  update_budget();
}

void DataDirectory::update_budget() {
  if (std::exchange(budget_map_version_, map_.version) != map_.version) budget_.adopt_map(map_, server_);
  const bool is_due = budget_.may_start_syncing() && transport_.get_time() >= next_measurement_time_;
  if (next_measurement_time_ == TimePoint::max() || !(std::exchange(is_space_awaited_, false) || is_due)) return;
  next_measurement_time_ = TimePoint::max();
  file_system_.measure_free_bytes(path_, [this](uint64_t free_bytes) {
    next_measurement_time_ = TimePoint::min();
    record_free_bytes(free_bytes);
  });
}

void DataDirectory::await_free_space(bool awaits_snapshot) {
  is_space_awaited_ = true;
  const TimePoint now = transport_.get_time();
  // The snapshot of another thread or server changes the free space, and is about to release some.
  const uint64_t free_bytes = budget_.get_free_bytes();
  if (awaits_snapshot ||
      std::max(free_bytes, shortage_free_bytes_) - std::min(free_bytes, shortage_free_bytes_) > kMiB ||
      now - std::exchange(shortage_time_, now) > kSpaceShortageTimeout / 2) {
    shortage_start_time_ = now;
    shortage_free_bytes_ = free_bytes;
  }
  if (now - shortage_start_time_ < kSpaceShortageTimeout) return;
  record_write_error(make_status(StatusCode::kIoError,
                                 "cannot write to {}: No space left on device, apart from what the next snapshots need",
                                 path_));
}

void DataDirectory::record_write_error(const Status& status) {
  if (get_write_error().empty()) write_error("{}", status.message);
  write_error_ = status;
  write_error_time_ = transport_.get_time();
}

std::string DataDirectory::get_write_error() const {
  return transport_.get_time() - write_error_time_ < kWriteErrorLifetime ? write_error_.message : "";
}

}  // namespace chainps
