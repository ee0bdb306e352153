#include "wire/map_frames.h"

#include "ring/map_delta.h"
#include "wire/codec.h"

namespace chainps {

const Buffer& MapFrames::get_frame(MapVersion known_version) {
  const std::pair version(map_.cluster_id, map_.version);
  if (std::exchange(encoded_version_, version) != version) frames_.clear();
  const MapVersion base_version = has_map_delta(map_, known_version) ? known_version : kNoMapVersion;
  Buffer& frame = frames_[base_version];
  if (frame.empty()) {
    const MapUpdate update{base_version == kNoMapVersion ? map_ : make_map_delta(map_, base_version), base_version};
    frame = encode_message(update).compact();
  }
  return frame;
}

std::optional<std::pair<ClusterId, MapVersion>> peek_map_version(const Buffer& frame) {
  struct Prefix {  // The first fields of ClusterMap.
    FrameHeader header;
    ClusterId cluster_id;
    MapVersion version;
  };
  if (get_frame_type(frame) != MapUpdate::kType || frame.size() < sizeof(Prefix)) return std::nullopt;
  return std::pair(get_header<Prefix>(frame).cluster_id, get_header<Prefix>(frame).version);
}

bool expand_map_update(const ClusterMap& current, MapUpdate update, ClusterMap& next) {
  if (update.is_delta()) return apply_map_delta(current, std::move(update.map), update.base_version, next);
  next = std::move(update.map);
  return true;
}

}  // namespace chainps
