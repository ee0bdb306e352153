#include "metrics/http_server.h"

#include <array>

namespace chainps {
namespace {

constexpr size_t kMaxExchangeCount = 64;
constexpr size_t kMaxRequestBytes = 16 * kKiB;
constexpr Duration kExchangeTimeout = 5s;
constexpr Duration kCachePeriod = 250ms;
constexpr Duration kAcceptRetryDelay = 20ms;

Buffer encode_http_response(std::string_view status, std::string_view body,
                            std::string_view content_type = "text/plain") {
  const std::string text =
      fmt::format("HTTP/1.1 {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: close\r\n\r\n{}", status,
                  content_type, body.size(), body);
  return Buffer::copy_from(std::as_bytes(std::span(text)));
}

Buffer render_page(const HttpPage& page) {
  try {
    return encode_http_response("200 OK", page.render(), page.content_type);
  } catch (const std::exception& error) {
    return encode_http_response("503 Service Unavailable", error.what());
  }
}

}  // namespace

HttpServer::HttpServer(Socket listening_socket, const std::vector<HttpPage>& pages)
    : socket_(std::move(listening_socket)) {
  for (const HttpPage& page : pages) pages_[page.path].page = page;
  if (!poller_.add_descriptor(socket_.get_descriptor(), kListeningToken)) throw_errno("cannot watch the metrics port");
  thread_ = std::jthread([this] { run(); });
}

HttpServer::~HttpServer() {
  tasks_.post_task([this] { is_stopping_ = true; });
}

void HttpServer::run() {
  const auto get_deadline = [this] {
    return exchanges_.empty() ? TimePoint::max() : exchanges_.begin()->second.deadline;
  };
  while (!is_stopping_) {
    for (const epoll_event& event : poller_.wait_until(get_deadline())) {
      const uint64_t token = event.data.u64;
      if (token == kListeningToken) accept_connection();
      const auto position = exchanges_.find(token);
      if (position != exchanges_.end() && advance_exchange(token, position->second)) close_exchange(position);
    }
    while (get_deadline() <= TimePoint::clock::now()) close_exchange(exchanges_.begin());
    tasks_.run_tasks();
  }
}

void HttpServer::accept_connection() {
  Socket socket = socket_.accept_connection();
  if (!socket.is_open() || !poller_.add_descriptor(socket.get_descriptor(), ++last_token_)) {
    std::this_thread::sleep_for(kAcceptRetryDelay);
    return;
  }
  // The oldest connection yields, so that idle ones cannot block a scrape.
  if (exchanges_.size() == kMaxExchangeCount) close_exchange(exchanges_.begin());
  exchanges_.emplace(last_token_, Exchange{std::move(socket), TimePoint::clock::now() + kExchangeTimeout});
}

bool HttpServer::advance_exchange(uint64_t token, Exchange& exchange) {
  if (exchange.response.empty()) {
    std::array<char, kMaxRequestBytes> input;
    try {
      exchange.request.append(input.data(),
                              exchange.socket.receive_bytes({{}, std::as_writable_bytes(std::span(input))}));
    } catch (const ConnectionFailure&) {
      return true;
    }
    if (exchange.request.find("\r\n\r\n") == std::string::npos) return exchange.request.size() >= kMaxRequestBytes;
    exchange.response.append_buffer(answer_request(exchange.request));
    poller_.set_events(exchange.socket.get_descriptor(), token, EPOLLOUT);
  }
  exchange.socket.send_queued(exchange.response);
  return exchange.response.empty();
}

void HttpServer::close_exchange(Exchanges::iterator position) {
  Socket& socket = position->second.socket;
  poller_.remove_descriptor(socket.get_descriptor());
  socket.close_orderly();
  exchanges_.erase(position);
}

Buffer HttpServer::answer_request(std::string_view request) {
  constexpr std::string_view kMethod = "GET ";
  if (!request.starts_with(kMethod)) return encode_http_response("501 Not Implemented", "the method must be GET\n");
  request.remove_prefix(kMethod.size());
  const auto position = pages_.find(request.substr(0, request.find_first_of(" ?")));
  if (position == pages_.end()) return encode_http_response("404 Not Found", "metrics are at /metrics\n");
  auto& [page, response, expiry_time] = position->second;
  if (TimePoint::clock::now() >= expiry_time) {
    response = render_page(page);
    expiry_time = TimePoint::clock::now() + kCachePeriod;
  }
  return response;
}

}  // namespace chainps
