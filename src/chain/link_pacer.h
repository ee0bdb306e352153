#pragma once

#include <bitset>

#include "base/buffer.h"
#include "base/time.h"

namespace chainps {

/// Chooses the shortest time between two writes to a link. A packet costs about the same however little it carries, and
/// a link that is written in every loop iteration has most of a server's packets. See journal/link-pacing.md.
///
/// Waiting gains nothing unless other clients add frames meanwhile, and it would slow down clients whose steps take
/// only milliseconds. The interval therefore grows with the clients that use the link in one tick but did not in the
/// tick before, because their steps are longer than a tick. It is zero if there are only a few.
class LinkPacer {
 public:
  /// Call it for each frame that is sent or received.
  void record_frame(const Buffer& frame);
  void handle_tick();

  /// Only the frames of training wait. Any other frame takes them along, so pings, failovers and copies see no delay.
  [[nodiscard]] Duration get_write_interval(const Buffer& frame) const;

 private:
  using ClientHashes = std::bitset<16384>;

  ClientHashes clients_;  // Of the requests since the last tick.
  ClientHashes previous_clients_;
  Duration write_interval_{};
};

}  // namespace chainps
