#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <utility>

#include "base/buffer.h"
#include "base/ids.h"

namespace chainps::simulation {

/// Checks every delivered frame, and throws a Violation at the first that reuses a number.
///
/// A range that serves without an acknowledged entry has to give that entry's index to another request, so unique
/// indexes show that a range serves only while it holds every acknowledged push.
class FrameMonitor {
 public:
  void check_frame(const Buffer& frame);

 private:
  struct MapIdentity {
    uint64_t restore_generation = 0;
    MapVersion version{};
    MapVersion base_version{};
    uint64_t tag = 0;
  };

  void check_reply(const Buffer& frame);
  void check_map(const Buffer& frame);

  boost::unordered_flat_map<std::pair<RangeId, LogIndex>, std::pair<ClientId, uint64_t>> answered_requests_;
  boost::unordered_flat_map<uint64_t, MapIdentity> map_versions_;  // By the frame's hash.
  bool has_mergeable_pushes_ = false;                              // Merged pushes share an index.
};

}  // namespace chainps::simulation
