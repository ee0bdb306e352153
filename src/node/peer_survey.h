#pragma once

#include <map>
#include <optional>
#include <vector>

#include "wire/control_messages.h"
#include "wire/transport.h"

namespace chainps {

/// Tests which servers this one can connect to, while a manager asks. Chain links show that only for neighbours.
class PeerSurvey final : private ConnectionHandler {
 public:
  explicit PeerSurvey(Transport& transport) : transport_(transport) {}

  /// Connects to each peer whose last attempt is old enough.
  void handle_request(const SurveyRequest& request);
  /// Forgets the peers that no manager asks about any more.
  void handle_tick();
  /// Omits a peer whose first attempt has just begun.
  [[nodiscard]] std::vector<SurveyResult> list_results() const;

 private:
  struct Attempt {
    TimePoint start_time;
    ConnectionId connection{};         // 0 once the attempt has ended.
    std::optional<bool> is_reachable;  // Until then, the result of the previous attempt.
  };

  void finish_attempt(ConnectionId connection, bool is_reachable);
  void handle_open(ConnectionId connection) override;
  void handle_frame(ConnectionId /*connection*/, Buffer /*frame*/) override {}
  void handle_close(ConnectionId connection, CloseReason /*reason*/) override {
    finish_attempt(connection, /*is_reachable=*/false);
  }

  Transport& transport_;
  std::map<ServerId, Attempt> attempts_;
};

}  // namespace chainps
