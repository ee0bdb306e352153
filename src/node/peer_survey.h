#pragma once

#include <map>
#include <optional>
#include <vector>

#include "wire/control_messages.h"
#include "wire/transport.h"

namespace chainps {

/// Tests which servers this one can connect to, while a manager asks. Chain links show that only for neighbours.
/// It keeps a connection to each peer and pings it, because handshakes are expensive.
class PeerSurvey final : private ConnectionHandler {
 public:
  explicit PeerSurvey(Transport& transport) : transport_(transport) {}

  void handle_request(const SurveyRequest& request);
  /// Pings, reconnects, and forgets the peers that no manager asks about any more.
  void handle_tick();
  /// Omits a peer whose first attempt has just begun.
  [[nodiscard]] std::vector<SurveyResult> list_results() const;

 private:
  struct Peer {
    Endpoint endpoint;
    TimePoint request_time;
    ConnectionId connection{};
    TimePoint connect_time;
    TimePoint test_time;  // When the latest connection attempt or ping began.
    bool is_test_pending = false;
    std::optional<bool> is_reachable;  // The result of the last test that has ended or timed out.
  };

  void connect_peer(Peer& peer);
  void advance_test(Peer& peer);
  void finish_test(ConnectionId connection, bool is_reachable);
  void handle_open(ConnectionId connection) override { finish_test(connection, /*is_reachable=*/true); }
  void handle_frame(ConnectionId connection, Buffer /*frame*/) override {
    finish_test(connection, /*is_reachable=*/true);
  }
  void handle_close(ConnectionId connection, CloseReason /*reason*/) override {
    finish_test(connection, /*is_reachable=*/false);
  }

  Transport& transport_;
  std::map<ServerId, Peer> peers_;
};

}  // namespace chainps
