#include "base/protocol_version.h"

#include "base/error.h"

namespace chainps {

std::string_view get_release_name() { return CHAINPS_VERSION; }

Status make_old_build_status(uint32_t active_version, uint32_t node_version) {
  return make_status(StatusCode::kInvalidArgument,
                     "the cluster uses protocol version {}, but this node has version {}; run the newer release",
                     active_version, node_version);
}

}  // namespace chainps
