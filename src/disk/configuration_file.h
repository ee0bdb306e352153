#pragma once

#include <functional>
#include <optional>
#include <string>

#include "disk/data_directory.h"
#include "ring/map_fence.h"
#include "wire/registry.h"

namespace chainps {

/// A server's copy of etcd's records, from which the managers restore an etcd that was rolled back.
struct StoredConfiguration {
  static constexpr FrameType kType = FrameType::kStoredConfiguration;
  static constexpr std::array kEarlierFieldCounts = {2};
  ClusterMap map;
  RegistryUpdate registry;
  MapFence fence;
};

inline constexpr std::string_view kConfigurationPrefix = "configuration-";

/// Returns the newest configuration that the threads of earlier processes stored in `directory`. It logs and skips
/// corrupt files. `read_file` returns the content of the file at a path.
StoredConfiguration load_configuration(const DataDirectoryOptions& directory,
                                       const std::function<Buffer(const std::string&)>& read_file);

/// Keeps one server thread's map, fence and registry in the data directory.
class ConfigurationFile {
 public:
  /// `on_store` receives the version of each map that has become durable.
  ConfigurationFile(DataDirectory& directory, uint32_t thread_index, std::function<void(MapVersion)> on_store);

  /// Starts a write, unless the file is current or a write is in flight. Call it periodically.
  void store_changes(const ClusterMap& map, const MapFence& fence, const Registry& registry);
  /// Makes store_changes() first copy `replaced` to a file that no later configuration overwrites. The files of a
  /// replaced cluster are useless without it.
  void archive_configuration(StoredConfiguration replaced);
  /// Makes store_changes() write the file again, whatever the result of a write in flight.
  void forget_stored_configuration();
  [[nodiscard]] const MapPromise& get_stored_promise() const { return stored_version_.promise; }
  [[nodiscard]] const RegistryVersion& get_stored_registry() const { return stored_version_.registry; }

 private:
  struct Version {
    ClusterId cluster{};
    MapPromise promise;
    RegistryVersion registry;

    bool operator==(const Version&) const = default;
  };

  void handle_write(const Version& version, const Status& status);
  void handle_archive_write(const Status& status);

  DataDirectory& directory_;
  std::string path_;
  std::function<void(MapVersion)> on_store_;
  Version stored_version_;
  std::optional<StoredConfiguration> replaced_;
  bool is_writing_ = false;
  bool is_write_obsolete_ = false;  // The one in flight.
};

}  // namespace chainps
