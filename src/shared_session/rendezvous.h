#pragma once

#include <list>
#include <memory>

#include "shared_session/local_channel.h"
#include "shared_session/messages.h"

namespace chainps {

/// How often a rank tries again to listen or to connect.
inline constexpr Duration kRendezvousRetryInterval = 10ms;

/// Accepts one connection of each rank of a shared session, and then frees the name.
///
/// Invariant: a peer becomes a rank, and learns the host's options, only once it has proved the cluster's secret.
///
/// Invariant: no rank joins a session that has begun. The ranks of a restart therefore wait for their own host, even
/// if the previous one still runs, and the new host's session supersedes it.
class Rendezvous {
 public:
  struct Handlers {
    std::function<void()> handle_completion;
    std::function<void(uint32_t rank, std::span<const std::byte> message)> handle_message;  // May throw an Error.
    std::function<void(uint32_t rank, const std::string& cause)> handle_close;
    std::function<void(const Status&)> handle_failure;
  };

  /// `own_hello` is that of the host's rank. Until handle_completion(), no other handler but handle_failure() runs.
  Rendezvous(EventLoop& loop, const Secret& secret, std::string name, RankHello own_hello, Handlers handlers);
  ~Rendezvous() { stop_listening(); }
  Rendezvous(const Rendezvous&) = delete;
  Rendezvous& operator=(const Rendezvous&) = delete;

  [[nodiscard]] bool is_listening() const { return listener_.is_open(); }
  [[nodiscard]] bool is_complete() const { return is_complete_; }
  [[nodiscard]] std::vector<uint32_t> list_missing_ranks() const;
  /// Requires is_complete().
  [[nodiscard]] LocalChannel& get_channel(uint32_t rank) const { return *ranks_[rank]->channel; }

 private:
  struct Peer {
    std::unique_ptr<LocalChannel> channel;
    RankTranscript transcript;
    std::optional<uint32_t> rank;
  };

  void start_listening();
  void stop_listening();
  void accept_peer();
  void handle_hello(Peer& peer, std::span<const std::byte> message);
  void send_challenge(Peer& peer, const RankHello& hello) const;
  [[nodiscard]] Status check_hello(const Peer& peer, const RankHello& hello) const;
  void handle_close(const Peer& peer, const std::string& cause);

  EventLoop& loop_;
  Secret secret_;
  std::string name_;
  RankHello own_hello_;
  Handlers handlers_;
  LocalSocket listener_;
  EventLoop::WatchId listener_watch_{};
  std::list<Peer> peers_;
  std::vector<Peer*> ranks_;  // Null for a rank that is not connected.
  bool is_complete_ = false;
  Timer listen_timer_;
};

}  // namespace chainps
