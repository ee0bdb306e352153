#include "net/handshake_window.h"

#include <algorithm>
#include <ranges>

#include "base/containers.h"

namespace chainps {

void HandshakeWindow::request_slot(ConnectionId connection, SocketKind kind) {
  std::vector<ConnectionId>& requests = kind == SocketKind::kFirst ? first_requests_ : repeated_requests_;
  if (!contains_value(requests, connection)) requests.push_back(connection);
}

std::optional<ConnectionId> HandshakeWindow::grant_slot(TimePoint now) {
  if (!has_requests()) return std::nullopt;
  std::erase_if(grant_times_, [&](const auto& slot) { return slot.second + slot_timeout_ <= now; });
  if (!has_free_slot()) return std::nullopt;
  std::vector<ConnectionId>& requests = first_requests_.empty() ? repeated_requests_ : first_requests_;
  std::swap(requests[random_engine_() % requests.size()], requests.back());
  const ConnectionId connection = requests.back();
  requests.pop_back();
  grant_times_[connection] = now;
  return connection;
}

void HandshakeWindow::remove_connection(ConnectionId connection) {
  grant_times_.erase(connection);
  std::erase(first_requests_, connection);
  std::erase(repeated_requests_, connection);
}

void HandshakeWindow::record_handshake(Duration duration) {
  slot_timeout_ = std::clamp(2 * duration, kMinSlotTimeout, kMaxSlotTimeout);
}

TimePoint HandshakeWindow::get_next_deadline() const {
  if (!has_requests()) return TimePoint::max();
  return has_free_slot() ? TimePoint{} : std::ranges::min(std::views::values(grant_times_)) + slot_timeout_;
}

bool HandshakeWindow::has_free_slot() const {
  return grant_times_.size() < (first_requests_.empty() ? kSlotCount - kReservedSlotCount : kSlotCount);
}

}  // namespace chainps
