#include "storage/http_client.h"

#include <fcntl.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include <cstring>
#include <optional>

#include "base/error.h"
#include "net/address.h"
#include "net/http_response.h"
#include "net/openssl_setup.h"

namespace chainps {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using ErrorCode = boost::system::error_code;

constexpr size_t kMaxIdleConnectionCount = 16;
/// A NAT or firewall may drop an idle connection silently, which costs a timeout.
constexpr Duration kMaxIdleDuration = 15s;
constexpr Duration kStopPollInterval = 50ms;
constexpr Duration kMaxConnectTimeout = 3s;  // Per address.

HostPort get_host_port(const HttpUrl& url) { return HostPort::parse(url.authority, url.is_https ? 443 : 80); }

bool has_control_character(std::string_view text) {
  return std::ranges::any_of(text, [](unsigned char character) { return character < ' '; });
}

std::string format_request_head(const HttpRequest& request) {
  std::string head =
      fmt::format("{} {}{}{} HTTP/1.1\r\n", request.method, request.url.path.empty() ? "/" : request.url.path,
                  request.query.empty() ? "" : "?", encode_query(request.query));
  HttpFields headers = request.headers;
  headers["host"] = request.url.authority;
  size_t body_bytes = 0;
  for (const Buffer& bytes : request.body) body_bytes += bytes.size();
  if (request.method == "PUT" || request.method == "POST") headers["content-length"] = std::to_string(body_bytes);
  for (const auto& [name, value] : headers) {
    if (has_control_character(value))
      throw_error(StatusCode::kInvalidArgument, "header {} has a control character", name);
    head += fmt::format("{}: {}\r\n", name, value);
  }
  return head + "\r\n";
}

}  // namespace

HttpUrl HttpUrl::parse(std::string_view url, std::string_view setting) try {
  HttpUrl result{.is_https = url.starts_with("https://")};
  if ((!result.is_https && !url.starts_with("http://")) || url.find_first_of("?#@ ") != std::string_view::npos ||
      has_control_character(url))
    throw Error(StatusCode::kInvalidArgument, "expected http[s]://HOST[:PORT][/PATH]");
  const std::string_view rest = url.substr(url.find("//") + 2);
  result.authority = rest.substr(0, rest.find('/'));
  result.path = rest.substr(result.authority.size());
  result.path.erase(result.path.find_last_not_of('/') + 1);
  get_host_port(result);
  return result;
} catch (const Error& error) {
  throw_error(StatusCode::kInvalidArgument, "{} is {:?}: {}", setting, url, error.what());
}

std::string encode_uri(std::string_view text, std::string_view kept_characters) {
  constexpr std::string_view kUnreserved = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-._~";
  std::string result;
  for (const char character : text) {
    if (kUnreserved.find(character) != std::string_view::npos ||
        kept_characters.find(character) != std::string_view::npos) {
      result += character;
    } else {
      result += fmt::format("%{:02X}", static_cast<unsigned char>(character));
    }
  }
  return result;
}

std::string encode_query(const HttpFields& query) {
  std::string result;
  for (const auto& [name, value] : query)
    result += fmt::format("{}{}={}", result.empty() ? "" : "&", encode_uri(name), encode_uri(value));
  return result;
}

struct HttpClient::TlsContext {
  asio::ssl::context context{asio::ssl::context::tls_client};
};

/// Its methods throw boost::system::system_error, after which it is unusable.
class HttpClient::Connection {
 public:
  void set_limits(Duration timeout, std::stop_token stop_token) {
    timeout_ = timeout;
    stop_token_ = std::move(stop_token);
  }

  void connect(const HttpUrl& url, asio::ssl::context& tls_context) {
    const HostPort server = get_host_port(url);
    ErrorCode error;
    for (const SocketAddress& address : resolve_address(server)) {
      asio::ip::tcp::endpoint endpoint;
      std::memcpy(endpoint.data(), address.get(), address.size);
      const int descriptor = socket(address.get()->sa_family, SOCK_STREAM | SOCK_CLOEXEC, 0);
      socket_.close();
      if (descriptor < 0) {
        error.assign(errno, boost::system::system_category());
        continue;
      }
      socket_.assign(endpoint.protocol(), descriptor);
      error = run_operation([&](auto handler) { socket_.async_connect(endpoint, handler); },
                            std::min(timeout_, kMaxConnectTimeout));
      if (!error) break;
    }
    check_error(error);
    socket_.set_option(asio::ip::tcp::no_delay(true));
    if (!url.is_https) return;
    tls_.emplace(socket_, tls_context);
    const std::string host = make_certificate_name(server.host);
    tls_->set_verify_callback(asio::ssl::host_name_verification(host));
    if (!resolve_numeric_address(server)) SSL_set_tlsext_host_name(tls_->native_handle(), host.c_str());
    error =
        run_operation([&](auto handler) { tls_->async_handshake(asio::ssl::stream_base::client, handler); }, timeout_);
    if (error.category() == asio::error::get_ssl_category() &&
        ERR_GET_REASON(error.value()) == SSL_R_CERTIFICATE_VERIFY_FAILED)
      throw_error(StatusCode::kUnauthenticated, "the certificate of {} is not trusted for that name", url.authority);
    check_error(error);
  }

  HttpResponse exchange_messages(const HttpRequest& request) {
    expiry_time_ = {};
    const std::string head = format_request_head(request);
    ErrorCode write_error = write_bytes(std::as_bytes(std::span(head)));
    for (const Buffer& bytes : request.body) {
      if (!write_error) write_error = write_bytes(bytes.get_bytes());
    }
    // A server may refuse a request, and close the connection, before it has read the body.
    HttpMessage message = read_final_response(request.max_response_bytes, [&](HttpResponseParser& parser) {
      const ErrorCode error =
          run_on_stream([&](auto& stream, auto handler) { http::async_read_some(stream, input_, parser, handler); });
      if (error) check_error(write_error ? write_error : error);
    });
    if (message.keep_alive() && !write_error) expiry_time_ = TimePoint::clock::now() + kMaxIdleDuration;
    HttpResponse response{.status = message.result_int(), .body = std::move(message.body())};
    for (const auto& field : message)
      response.headers[boost::to_lower_copy(std::string(field.name_string()))] = std::string(field.value());
    return response;
  }

  /// Unread input would be taken for the response to the next request.
  [[nodiscard]] bool is_reusable() const {
    ErrorCode error;
    return TimePoint::clock::now() < expiry_time_ && input_.size() == 0 && socket_.available(error) == 0 && !error;
  }

 private:
  static void check_error(const ErrorCode& error) {
    if (error) throw boost::system::system_error(error);
  }

  ErrorCode write_bytes(std::span<const std::byte> bytes) {
    ErrorCode error;
    for (; !error && !bytes.empty(); bytes = bytes.subspan(transferred_bytes_)) {
      error = run_on_stream([&](auto& stream, auto handler) {
        stream.async_write_some(asio::buffer(bytes.data(), bytes.size()), handler);
      });
    }
    return error;
  }

  template <class Start>
  ErrorCode run_on_stream(const Start& start) {
    return run_operation([&](auto handler) { tls_ ? start(*tls_, handler) : start(socket_, handler); }, timeout_);
  }

  /// Asio can abandon only asynchronous operations.
  template <class Start>
  ErrorCode run_operation(const Start& start, Duration timeout) {
    std::optional<ErrorCode> result;
    io_context_.restart();
    start([&](ErrorCode error, size_t byte_count = 0) {
      result = error;
      transferred_bytes_ = byte_count;
    });
    for (const TimePoint deadline = TimePoint::clock::now() + timeout; !result;) {
      io_context_.run_one_for(kStopPollInterval);
      if (result || (!stop_token_.stop_requested() && TimePoint::clock::now() < deadline)) continue;
      socket_.close();
      io_context_.run();  // The handler refers to `result`.
      return asio::error::timed_out;
    }
    return *result;
  }

  asio::io_context io_context_{1};
  asio::ip::tcp::socket socket_{io_context_};
  std::optional<asio::ssl::stream<asio::ip::tcp::socket&>> tls_;
  boost::beast::flat_buffer input_ = [] {
    boost::beast::flat_buffer buffer(kMiB);  // Bounds the header of a chunk, and the trailer.
    buffer.reserve(64 * kKiB);               // Beast reads only as much at a time as the buffer has room for.
    return buffer;
  }();
  Duration timeout_{};
  std::stop_token stop_token_;
  size_t transferred_bytes_ = 0;
  TimePoint expiry_time_;
};

HttpClient::HttpClient(const std::string& ca_file) : tls_(std::make_unique<TlsContext>()) {
  tls_->context.set_verify_mode(asio::ssl::verify_peer);
  ErrorCode error;
  if (ca_file.empty()) {
    trust_system_authorities(tls_->context.native_handle());
  } else if (tls_->context.load_verify_file(ca_file, error)) {
    throw_error(StatusCode::kInvalidArgument, "cannot load the CA bundle {:?}: {}", ca_file, error.message());
  }
}

HttpClient::~HttpClient() = default;

HttpResponse HttpClient::send_request(const HttpRequest& request, Duration timeout, const std::stop_token& stop_token) {
  const std::pair server{request.url.is_https, request.url.authority};
  std::unique_lock lock(mutex_);
  std::erase_if(idle_connections_, [](const auto& entry) { return !entry.second->is_reusable(); });
  auto idle = idle_connections_.extract(server);
  lock.unlock();
  for (std::unique_ptr<Connection> connection = idle ? std::move(idle.mapped()) : nullptr;; connection = nullptr) {
    if (stop_token.stop_requested()) throw Error(StatusCode::kCancelled, "the request was cancelled");
    const bool is_new = !connection;
    try {
      if (is_new) connection = std::make_unique<Connection>();
      connection->set_limits(timeout, stop_token);
      if (is_new) connection->connect(request.url, tls_->context);
      HttpResponse response = connection->exchange_messages(request);
      lock.lock();
      if (connection->is_reusable() && idle_connections_.size() < kMaxIdleConnectionCount)
        idle_connections_.emplace(server, std::move(connection));
      return response;
    } catch (const boost::system::system_error& error) {
      if (error.code() == asio::error::timed_out && !stop_token.stop_requested()) {
        const std::scoped_lock pool_lock(mutex_);
        idle_connections_.erase(server);  // Whatever has silenced this connection has probably silenced those.
      }
      // Servers close idle connections, so only the failure of a new one counts.
      if (!stop_token.stop_requested() && (is_new || error.code() == asio::error::timed_out))
        throw_error(StatusCode::kUnavailable, "{}: {}", request.url.authority, error.code().message());
    }
  }
}

}  // namespace chainps
