#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "membership/store/stored_record.h"
#include "ring/cluster_map.h"
#include "ring/map_fence.h"

namespace chainps {

/// Why the store may have lost maps.
enum class RecoveryCause : uint8_t {
  kRollback,  // It was wiped or restored, or some process knows a newer map.
  kRestart,   // Most of its members have restarted. Old images of their disks would look the same.
};

/// The store's record kMapKey. It is encoded as the record of `map`. With a fence, that is preceded by "FNCE" for
/// kRollback or "RSTR" for kRestart, and by `fence`.
struct MapRecord {
  ClusterMap map;
  /// Present while newer maps may have been lost. It has the default value until a manager has chosen one.
  std::optional<MapFence> fence;
  RecoveryCause cause = RecoveryCause::kRollback;  // Of the fence.
};

std::string encode_map_record(const MapRecord& record);
/// Like decode_record().
Status decode_map_record(const Status& status, std::string_view record, MapRecord& value);
/// Returns `record` with the default fence, whether or not its map is readable. An earlier kRollback remains the cause.
std::string mark_map_record(std::string_view record, RecoveryCause cause);

/// Returns the map of version 0 with which a restore replaces `previous`.
ClusterMap make_restored_map(const ClusterMap& previous, int64_t unix_time_s);

}  // namespace chainps
