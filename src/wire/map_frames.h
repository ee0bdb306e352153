#pragma once

#include <map>
#include <optional>

#include "wire/control_messages.h"

namespace chainps {

/// Encodes one process's current map for its receivers, once per base version.
class MapFrames {
 public:
  explicit MapFrames(const ClusterMap& map) : map_(map) {}

  /// Returns the MapUpdate for a receiver that has `known_version` or a later one: a delta if possible.
  const Buffer& get_frame(MapVersion known_version = kNoMapVersion);

 private:
  const ClusterMap& map_;
  std::pair<ClusterId, MapVersion> encoded_version_;
  std::map<MapVersion, Buffer> frames_;  // By MapUpdate::base_version.
};

/// Returns the cluster and the version of the MapUpdate `frame` without decoding the rest, or nullopt for another type.
std::optional<std::pair<ClusterId, MapVersion>> peek_map_version(const Buffer& frame);

/// Sets `next` to the whole map of `update`. Returns false if that is a delta which does not apply to `current`. The
/// receiver then asks for the whole map, with a MapRequest of version 0.
bool expand_map_update(const ClusterMap& current, MapUpdate update, ClusterMap& next);

}  // namespace chainps
