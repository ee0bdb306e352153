#include "base/test_hooks.h"
#include "checkers/checkers.h"
#include "runtime/trace.h"
#include "wire/codec.h"
#include "wire/control_messages.h"

namespace chainps::simulation {

void check_expired_workers(History& history, const Buffer& heartbeat_frame,
                           const std::function<std::vector<Buffer>()>& list_hellos) {
  const ServerHeartbeat heartbeat = decode_message<ServerHeartbeat>(heartbeat_frame).value();
  for (const WorkerId worker : heartbeat.expired_workers) {
    if (!is_anonymous(worker)) continue;
    record_probe("expired_session");
    for (const Buffer& frame : list_hellos()) {
      const auto hello = decode_message<ClientHello>(frame);
      if (!hello || hello->client != ClientId{get_anonymous_owner(worker)}) continue;
      throw Violation("expiry: {} reports the connected worker {:016x}", heartbeat.server.name, to_underlying(worker));
    }
    history.expiry_events.try_emplace(worker, history.last_event);
  }
}

}  // namespace chainps::simulation
