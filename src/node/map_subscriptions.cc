#include "node/map_subscriptions.h"

#include "wire/codec.h"
#include "wire/control_messages.h"

namespace chainps {

void MapSubscriptions::publish_map(MapVersion version, const Buffer& map_frame) {
  for (const auto& [connection, subscription_time] : std::exchange(subscription_times_, {})) {
    const Duration age = transport_.get_time() - subscription_time;
    if (age <= kMapLifetime) {
      transport_.send_frame(connection, map_frame);
    } else if (age <= kNoticeLifetime) {
      transport_.send_frame(connection, encode_message(MapNotice{version}));
    }
  }
}

}  // namespace chainps
