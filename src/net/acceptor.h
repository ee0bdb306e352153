#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <thread>

#include "net/failure_log.h"
#include "net/handshake_pool.h"
#include "net/task_queue.h"
#include "os/file.h"

namespace chainps {

/// A thread that accepts and authenticates connections. Several may share a listening socket.
class Acceptor {
 public:
  struct Options {
    std::string address;  // For the log.
    Credentials credentials;
    ServerId server{};
    size_t max_handshake_count = 0;
    /// Takes the channel of a complete handshake, on the acceptor's thread. May throw a ConnectionFailure.
    std::function<void(Handshake&)> dispatch_connection;
  };

  explicit Acceptor(const Socket& listening_socket);
  ~Acceptor();

  /// Call it once.
  void start(Options options);

 private:
  void run();
  void accept_connections();
  void pause_accepting(std::string_view cause);
  void finish_handshake(Handshake& handshake, const ConnectionFailure* failure);

  const Socket& socket_;
  Options options_;
  Poller poller_;
  TaskQueue tasks_{poller_};
  HandshakePool handshakes_{poller_};
  FailureLog failure_log_;
  TimePoint resume_time_ = TimePoint::max();
  bool is_stopping_ = false;
  std::jthread thread_;
};

}  // namespace chainps
