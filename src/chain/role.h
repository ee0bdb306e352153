#pragma once

#include <memory>

#include "chain/server_context.h"

namespace chainps {

/// What a server does for one range during one epoch. It receives only the frames of that range and epoch, and must
/// ignore links that are not its own.
class Role : public LinkObserver {
 public:
  void handle_link_open(Link& /*link*/) override {}
  void handle_link_close(Link& /*link*/) override {}

  virtual void handle_tick() {}
  /// Passes `notice` one step toward the head, or drops it.
  virtual void relay_commit(const CommitNotice& /*notice*/) {}
  /// Members only. Passes a request that has a gateway one step toward the head, or refuses it.
  virtual void relay_request(Buffer /*request*/) {}  // NOLINT(performance-unnecessary-value-param): Member keeps it.

  [[nodiscard]] virtual ReplicaPhase get_phase() const = 0;
  /// See ReplicaReport::awaited_removal.
  [[nodiscard]] virtual ServerId find_awaited_removal() const { return {}; }
  /// The replica that the role serves or builds, if it has one yet.
  [[nodiscard]] virtual RangeLog* get_log() const = 0;
  /// Whether the role is bringing the server's replica as a former member up to date.
  [[nodiscard]] virtual bool is_catching_up() const { return false; }
  /// Ends the role and returns its replica, or null if that is incomplete.
  virtual std::unique_ptr<RangeLog> release_log() = 0;
  /// Ends a joiner's role, and returns the copy that its next epoch can continue, or null.
  virtual std::unique_ptr<RangeLog> release_partial_copy() { return nullptr; }
};

}  // namespace chainps
