#pragma once

#include <memory>

#include "chain/client_registry.h"
#include "chain/link_set.h"
#include "chain/range_log.h"
#include "chain/server_limits.h"

namespace chainps {

/// The parts of a server thread that its replicas share.
struct ServerContext {
  ServerId id;
  uint32_t thread_index;
  const ServerLimits& limits;
  const ClusterMap& map;
  Transport& transport;
  MemorySource& memory;
  LinkSet& links;
  ClientRegistry& clients;
  Timer& report_timer;  // Sends a heartbeat. Fire it when the managers wait for a new phase.
  DataDirectory& directory;
  /// With durability = "disk", the latest map that is durable in `directory`.
  MapVersion stored_map_version = 0;
  /// Of all joiner logs in memory.
  mutable size_t joiner_log_bytes = 0;
  /// A ReplicaStore holds a copy while it compacts its file, so that only one does at a time.
  std::shared_ptr<void> compaction_token = std::make_shared<char>();

  [[nodiscard]] bool is_durable() const { return map.durability == Durability::kDisk; }

  /// With durability = "disk", starts to keep the complete replica `log` on disk, unless it is kept already.
  void attach_store(RangeLog& log, const Arc& arc, const ReplicaStore* whole = nullptr) const {
    if (is_durable() && log.get_store() == nullptr)
      log.set_store(std::make_unique<ReplicaStore>(*this, arc, log, whole));
  }

  [[nodiscard]] std::shared_ptr<Link> acquire_link(const RangeConfig& range, ServerId peer,
                                                   LinkDirection direction) const {
    const ServerInfo& info = map.find_server(peer)->info;
    return links.acquire_link(info, range.get_thread_index(info), direction);
  }
};

/// Builds the chain messages of one range in one epoch.
struct RangeEpoch {
  RangeId range{};
  Epoch epoch = 0;

  /// The caller fills in get_chain_body().
  [[nodiscard]] Buffer allocate_message(FrameType type, uint64_t index, size_t body_bytes) const {
    return allocate_chain_message(type, {{}, range, static_cast<uint32_t>(body_bytes), epoch, index});
  }

  [[nodiscard]] Buffer build_message(FrameType type, uint64_t index, std::span<const std::byte> body = {}) const {
    Buffer message = allocate_message(type, index, body.size());
    std::ranges::copy(body, get_chain_body(message).data());
    return message;
  }
};

/// What a server does for one range during one epoch. It receives only the frames of that range and epoch, and must
/// ignore links that are not its own.
class Role : public LinkObserver {
 public:
  void handle_link_open(Link& /*link*/) override {}
  void handle_link_close(Link& /*link*/) override {}

  virtual void handle_tick() {}
  /// Passes `notice` one step toward the head, or drops it.
  virtual void relay_commit(const CommitNotice& /*notice*/) {}

  [[nodiscard]] virtual ReplicaPhase get_phase() const = 0;
  /// The replica that the role serves or builds, if it has one yet.
  [[nodiscard]] virtual RangeLog* get_log() const = 0;
  /// Ends the role and returns its replica, or null if that is incomplete.
  virtual std::unique_ptr<RangeLog> release_log() = 0;
};

}  // namespace chainps
