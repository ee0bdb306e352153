#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "membership/stored_record.h"
#include "ring/cluster_map.h"
#include "ring/map_fence.h"

namespace chainps {

/// The store's record kMapKey. It is encoded as the record of `map`, preceded by "FNCE" and `fence` if there is one.
struct MapRecord {
  ClusterMap map;
  /// Present while newer maps may have been lost. It has the default value until a manager has chosen one.
  std::optional<MapFence> fence;
};

std::string encode_map_record(const ClusterMap& map, const std::optional<MapFence>& fence);
/// Like decode_record().
Status decode_map_record(const Status& status, std::string_view record, MapRecord& value);
/// Returns `record` with the default fence, whether or not its map is readable.
std::string mark_map_record_as_restored(std::string_view record);

}  // namespace chainps
