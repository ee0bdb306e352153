#include "etcd/connection.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/use_future.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/core/detail/base64.hpp>
#include <boost/beast/http.hpp>

#include "base/bounded_json.h"
#include "base/error.h"
#include "etcd/tcp_connect.h"
#include "net/http_response.h"
#include "net/openssl_setup.h"
#include "os/file.h"

namespace chainps {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace base64 = beast::detail::base64;
namespace http = beast::http;

HostPort parse_endpoint(std::string_view endpoint) {
  if (!endpoint.starts_with("http://") && !endpoint.starts_with("https://")) {
    throw_error(StatusCode::kInvalidArgument, "etcd endpoint '{}' does not start with http:// or https://", endpoint);
  }
  if (endpoint.ends_with('/')) endpoint.remove_suffix(1);
  return HostPort::parse(endpoint.substr(endpoint.find("//") + 2));
}

asio::ssl::context create_tls_context(const ClusterFile& cluster) {
  asio::ssl::context context(asio::ssl::context::tls_client);
  const auto load_file = [](std::string_view key, const std::string& path, const auto& load) {
    try {
      if (!path.empty()) load(path);
    } catch (const boost::system::system_error& error) {
      throw_error(StatusCode::kInvalidArgument, "cannot load {} '{}': {}", key, path, error.code().message());
    }
  };
  context.set_verify_mode(asio::ssl::verify_peer);
  if (cluster.etcd_ca_file.empty()) trust_system_authorities(context.native_handle());
  load_file("etcd_ca_file", cluster.etcd_ca_file, [&](const auto& path) { context.load_verify_file(path); });
  load_file("etcd_certificate_file", cluster.etcd_certificate_file,
            [&](const auto& path) { context.use_certificate_chain_file(path); });
  load_file("etcd_key_file", cluster.etcd_key_file,
            [&](const auto& path) { context.use_private_key_file(path, asio::ssl::context::pem); });
  return context;
}

std::string make_login_request(const ClusterFile& cluster) {
  if (cluster.etcd_user.empty()) return {};
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  std::string password = read_file(cluster.etcd_password_file);
  if (password.starts_with(kByteOrderMark)) password.erase(0, kByteOrderMark.size());
  password.erase(password.find_last_not_of("\r\n") + 1);
  try {
    return nlohmann::json{{"name", cluster.etcd_user}, {"password", password}}.dump();
  } catch (const nlohmann::json::type_error&) {
    throw_error(StatusCode::kInvalidArgument, "etcd_password_file '{}' is not UTF-8 text",
                cluster.etcd_password_file.string());
  }
}

}  // namespace

std::string encode_base64(std::string_view bytes) {
  std::string text(base64::encoded_size(bytes.size()), '\0');
  base64::encode(text.data(), bytes.data(), bytes.size());
  return text;
}

std::string decode_base64(std::string_view text) {
  std::string bytes(text.size(), '\0');
  bytes.resize(base64::decode(bytes.data(), text.data(), text.size()).first);
  return bytes;
}

std::string get_range_value(const nlohmann::json& response) {
  // The gateway omits the fields that have their default values.
  return decode_base64(response.value("/kvs/0/value"_json_pointer, ""));
}

class EtcdConnection::HttpClient {
 public:
  using Response = HttpMessage;

  HttpClient(const ClusterFile& cluster, const std::string& endpoint)
      : endpoint_(endpoint), address_(parse_endpoint(endpoint)) {
    if (endpoint.starts_with("https")) tls_context_ = create_tls_context(cluster);
  }

  /// Returns the response and its parsed body. Throws kUnavailable unless the request succeeds.
  std::pair<Response, nlohmann::json> call(http::verb method, const std::string& path, std::string body,
                                           Duration timeout) {
    try {
      Response response = send_request(method, path, std::move(body), timeout);
      auto content = try_parse_bounded_json(response.body());
      if (response.result() == http::status::ok && content.is_structured())
        return {std::move(response), std::move(content)};
      const std::string reason = content.contains("message") && content["message"].is_string()
                                     ? content["message"].get<std::string>()
                                     : response.body();
      throw EtcdRefusal(response.result_int(), fmt::format("etcd at {} answered with HTTP status {}: {:.200}",
                                                           endpoint_, response.result_int(), reason));
    } catch (const boost::system::system_error& error) {
      close_connection();
      name_.refresh_addresses();
      throw_error(StatusCode::kUnavailable, "etcd at {}: {}", endpoint_, error.code().message());
    }
  }

  void prefetch_address() { name_.refresh_addresses(); }
  [[nodiscard]] bool is_open() const { return tcp_.socket().is_open(); }
  void close_connection() {
    tcp_.close();
    token.clear();  // The next connection may reach another etcd.
  }

  std::string token;  // Of the latest login.

 private:
  Response send_request(http::verb method, const std::string& path, std::string body, Duration timeout) {
    constexpr int kHttpVersion = 11;
    constexpr size_t kMaxResponseBytes = 8 * kMiB;
    http::request<http::string_body> request(method, path, kHttpVersion, std::move(body));
    request.set(http::field::host, address_.to_string());
    request.set(http::field::content_type, "application/json");
    // A member without a leader then fails the request instead of holding it.
    request.set("Grpc-Metadata-hasleader", "true");
    if (!token.empty()) request.set(http::field::authorization, token);
    request.prepare_payload();

    const std::vector<SocketAddress> addresses = get_known_addresses(name_);
    tcp_.expires_after(timeout);
    if (!is_open()) open_connection(addresses, timeout);
    beast::flat_buffer buffer(kMiB);
    Response response;
    const auto exchange_messages = [&](auto& stream) {
      wait_for(http::async_write(stream, request, asio::use_future));
      response = read_final_response(kMaxResponseBytes, [&](HttpResponseParser& parser) {
        wait_for(http::async_read_some(stream, buffer, parser, asio::use_future));
      });
    };
    tls_ ? exchange_messages(*tls_) : exchange_messages(tcp_);
    if (!response.keep_alive() || buffer.size() > 0) close_connection();
    return response;
  }

  /// Beast applies timeouts only to asynchronous operations.
  template <class Result>
  void wait_for(std::future<Result> operation) {
    io_context_.restart();
    io_context_.run();
    operation.get();
  }

  void open_connection(const std::vector<SocketAddress>& addresses, Duration timeout) {
    tcp_.socket() = connect_to_any(io_context_, addresses, timeout);
    if (!tls_context_) return;
    tls_.emplace(tcp_, *tls_context_);
    const std::string host = make_certificate_name(address_.host);
    tls_->set_verify_callback(asio::ssl::host_name_verification(host));
    if (!resolve_numeric_address(address_)) SSL_set_tlsext_host_name(tls_->native_handle(), host.c_str());
    wait_for(tls_->async_handshake(asio::ssl::stream_base::client, asio::use_future));
  }

  std::string endpoint_;
  HostPort address_;
  CachedName name_{address_};
  asio::io_context io_context_;
  beast::tcp_stream tcp_{io_context_};
  std::optional<asio::ssl::context> tls_context_;
  std::optional<asio::ssl::stream<beast::tcp_stream&>> tls_;
};

EtcdConnection::EtcdConnection(const ClusterFile& cluster, const std::string& endpoint)
    : client_(std::make_unique<HttpClient>(cluster, endpoint)), login_request_(make_login_request(cluster)) {}

EtcdConnection::~EtcdConnection() = default;

void EtcdConnection::prefetch_address() { client_->prefetch_address(); }

nlohmann::json EtcdConnection::post_request(const std::string& path, const nlohmann::json& request, Duration timeout) {
  constexpr unsigned kServiceUnavailable = 503;
  for (bool has_old_token = !client_->token.empty();; has_old_token = false) {
    if (!has_old_token && !login_request_.empty()) log_in(timeout);
    try {
      return client_->call(http::verb::post, path, request.dump(), timeout).second;
    } catch (const EtcdRefusal& refusal) {
      // A token expires with time, and when users or roles change. The status depends on etcd's version.
      if (!has_old_token || refusal.http_status >= kServiceUnavailable) throw;
    }
  }
}

void EtcdConnection::log_in(Duration timeout) {
  constexpr Duration kPasswordHashDuration = 1s;
  client_->token.clear();
  const auto result =
      client_->call(http::verb::post, "/v3/auth/authenticate", login_request_, timeout + kPasswordHashDuration);
  client_->token = result.second.value("token", "");
}

std::pair<uint64_t, nlohmann::json> EtcdConnection::get_peer_resource(const std::string& path, Duration timeout) {
  const auto [response, content] = client_->call(http::verb::get, path, "", timeout);
  return {std::strtoull(std::string(response["X-Etcd-Cluster-ID"]).c_str(), nullptr, 16), content};
}

bool EtcdConnection::is_open() const { return client_->is_open(); }

void EtcdConnection::close() { client_->close_connection(); }

}  // namespace chainps
