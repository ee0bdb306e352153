#pragma once

#include <functional>
#include <map>
#include <string>
#include <thread>
#include <vector>

#include "net/poller.h"
#include "net/socket.h"
#include "net/task_queue.h"

namespace chainps {

struct HttpPage {
  std::string path;
  std::string content_type;
  std::function<std::string()> render;  // Runs on the server's thread. An exception becomes status 503.
};

/// Serves read-only pages on its own thread. Its peers are not authenticated, so it bounds their number, their time,
/// the size of their requests and how often they can make it render a page.
class HttpServer {
 public:
  HttpServer(Socket listening_socket, const std::vector<HttpPage>& pages);
  ~HttpServer();

 private:
  struct CachedPage {
    HttpPage page;
    Buffer response;
    TimePoint expiry_time;
  };
  /// One connection, which carries one request.
  struct Exchange {
    Socket socket;
    TimePoint deadline;
    std::string request;
    SendQueue response;
  };
  using Exchanges = std::map<uint64_t, Exchange>;  // By token, and therefore by deadline.

  void run();
  void accept_connection();
  /// Returns true once the exchange has ended.
  bool advance_exchange(uint64_t token, Exchange& exchange);
  void close_exchange(Exchanges::iterator position);
  Buffer answer_request(std::string_view request);

  static constexpr uint64_t kListeningToken = 1;

  Socket socket_;
  std::map<std::string, CachedPage, std::less<>> pages_;
  Poller poller_;
  TaskQueue tasks_{poller_};
  Exchanges exchanges_;
  uint64_t last_token_ = kListeningToken;
  bool is_stopping_ = false;
  std::jthread thread_;
};

}  // namespace chainps
