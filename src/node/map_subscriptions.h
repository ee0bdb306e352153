#pragma once

#include <map>

#include "wire/transport.h"

namespace chainps {

/// The clients that wait for one server thread's next map.
///
/// A stalled client asks another thread every 50 ms, so subscriptions expire. Otherwise each client would in time have
/// one at every thread, and the next failover would send it a map from each.
class MapSubscriptions {
 public:
  /// A younger subscription gets the map.
  static constexpr Duration kMapLifetime = 100ms;
  /// An older one gets only a MapNotice, up to this age.
  static constexpr Duration kNoticeLifetime = 500ms;

  explicit MapSubscriptions(Transport& transport) : transport_(transport) {}

  void add_subscription(ConnectionId connection) { subscription_times_[connection] = transport_.get_time(); }
  void remove_subscription(ConnectionId connection) { subscription_times_.erase(connection); }
  /// Ends all subscriptions. `map_frame` is the MapUpdate of `version`.
  void publish_map(MapVersion version, const Buffer& map_frame);

 private:
  Transport& transport_;
  std::map<ConnectionId, TimePoint> subscription_times_;
};

}  // namespace chainps
