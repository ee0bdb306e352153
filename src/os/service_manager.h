#pragma once

namespace chainps {

/// Tells systemd that this process is ready, as sd_notify(3) describes. Does nothing without $NOTIFY_SOCKET.
void notify_service_manager();

}  // namespace chainps
