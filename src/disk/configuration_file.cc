#include "disk/configuration_file.h"

#include "base/check.h"
#include "base/error.h"
#include "base/log.h"
#include "wire/codec.h"
#include "wire/record_file.h"

namespace chainps {
namespace {

// Invariant: a server does not start on the directory of a later active version. It would take the files that it
// cannot read for corrupt ones, and might replace them.
std::optional<StoredConfiguration> decode_configuration(const std::string& path, Buffer content) {
  RecordReader reader;
  reader.supply_bytes(std::move(content));
  const std::optional<Buffer> frame = reader.read_frame();
  if (!frame) return std::nullopt;
  auto stored = decode_message<StoredConfiguration>(*frame, reader.get_format_version());
  const uint32_t version =
      stored ? stored->map.active_version
             : find_unknown_version<StoredConfiguration>(get_body<FrameHeader>(*frame), reader.get_format_version())
                   .value_or(0);
  if (version <= kProtocolVersion) return stored;
  const Status status = make_old_build_status(version);
  throw_error(status.code, "{}: {}", path, status.message);
}

}  // namespace

StoredConfiguration load_configuration(const DataDirectoryOptions& directory,
                                       const std::function<Buffer(const std::string&)>& read_file) {
  StoredConfiguration newest;
  // Every process has a thread 0, so the first file names the latest cluster. Others may be left from an earlier one.
  for (const std::string& name : directory.file_names) {
    if (!name.starts_with(kConfigurationPrefix) || name.find('.') != std::string::npos) continue;
    const std::string path = directory.path + "/" + name;
    std::optional<StoredConfiguration> stored = decode_configuration(path, read_file(path));
    if (!stored) {
      write_warning("ignoring {}: it is corrupt or has another format version", path);
    } else if (newest.map.version == kNoMapVersion) {
      newest = *std::move(stored);
    } else if (stored->map.cluster_id == newest.map.cluster_id) {
      newest.fence = std::max(newest.fence, stored->fence);
      if (stored->map.version > newest.map.version) newest.map = std::move(stored->map);
    }
  }
  return newest;
}

ConfigurationFile::ConfigurationFile(DataDirectory& directory, uint32_t thread_index,
                                     std::function<void(MapVersion)> on_store)
    : directory_(directory),
      path_(fmt::format("{}/{}{}", directory.get_path(), kConfigurationPrefix, thread_index)),
      on_store_(std::move(on_store)) {}

void ConfigurationFile::store_changes(const ClusterMap& map, const MapFence& fence, const Registry& registry) {
  const Version version{map.cluster_id, {fence, map.version}, registry.get_version()};
  if (version == stored_version_ || std::exchange(is_writing_, true)) return;
  is_write_obsolete_ = false;
  if (replaced_) {
    return directory_.get_file_system().replace_file(
        fmt::format("{}.{:x}", path_, to_underlying(replaced_->map.cluster_id)),
        encode_record_file(encode_message(*replaced_)),
        std::bind_front(&ConfigurationFile::handle_archive_write, this));
  }
  const StoredConfiguration configuration{map, {registry.get_highest_owner(), registry.get_changes()}, fence};
  directory_.get_file_system().replace_file(path_, encode_record_file(encode_message(configuration)),
                                            std::bind_front(&ConfigurationFile::handle_write, this, version));
}

void ConfigurationFile::archive_configuration(StoredConfiguration replaced) {
  replaced_ = std::move(replaced);
  // Versions and fences of the replaced cluster say nothing about the new one.
  forget_stored_configuration();
}

void ConfigurationFile::forget_stored_configuration() {
  is_write_obsolete_ = true;
  stored_version_ = {};
  on_store_(kNoMapVersion);
}

void ConfigurationFile::handle_archive_write(const Status& status) {
  is_writing_ = false;
  if (!status.is_ok()) return directory_.record_write_error(status);
  replaced_.reset();
}

void ConfigurationFile::handle_write(const Version& version, const Status& status) {
  is_writing_ = false;
  if (!status.is_ok()) {
    directory_.record_write_error(status);
    return;
  }
  if (is_write_obsolete_) return;
  // This write has overwritten the map of a replaced cluster, without which that cluster's files are useless.
  CHAINPS_CHECK(!replaced_.has_value());
  stored_version_ = version;
  on_store_(version.promise.map_version);
}

}  // namespace chainps
