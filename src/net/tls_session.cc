#include "net/tls_session.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>

#include "base/check.h"

namespace chainps {
namespace {

constexpr size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kReadBatchBytes = 96 * kKiB;  // Below the mmap threshold of malloc: each read allocates it.
constexpr size_t kWriteBatchBytes = 128 * kKiB;

}  // namespace

struct TlsSession::Callbacks {
  static TlsSession& get_session(BIO* bio) { return *static_cast<TlsSession*>(BIO_get_data(bio)); }

  static int read_ciphertext(BIO* bio, char* data, size_t capacity, size_t* size) {
    TlsSession& session = get_session(bio);
    *size = 0;
    try {
      const std::span destination = std::as_writable_bytes(std::span(data, capacity));
      if (session.input_socket_ != nullptr) *size = session.input_socket_->receive_bytes({.second = destination});
    } catch (const ConnectionFailure&) {
      session.failure_ = std::current_exception();
    }
    session.is_socket_drained_ = *size < capacity;
    BIO_clear_retry_flags(bio);
    if (*size > 0) return 1;
    BIO_set_retry_read(bio);
    return 0;
  }

  static int write_ciphertext(BIO* bio, const char* data, size_t size, size_t* written_size) {
    get_session(bio).ciphertext_.append_buffer(Buffer::copy_from(std::as_bytes(std::span(data, size))));
    *written_size = size;
    return 1;
  }

  static unsigned copy_server_key(SSL* ssl, const char* /*identity*/, unsigned char* key, unsigned /*capacity*/) {
    std::ranges::copy(get_session(SSL_get_rbio(ssl)).key_, key);
    return sizeof(Secret);
  }

  static unsigned copy_client_key(SSL* ssl, const char* /*hint*/, char* identity, unsigned identity_capacity,
                                  unsigned char* key, unsigned capacity) {
    OPENSSL_strlcpy(identity, "chainps", identity_capacity);
    return copy_server_key(ssl, identity, key, capacity);
  }

  static BIO_METHOD* create_bio_method() {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "chainps");
    CHAINPS_CHECK(method != nullptr);
    BIO_meth_set_read_ex(method, read_ciphertext);
    BIO_meth_set_write_ex(method, write_ciphertext);
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }

  static SSL_CTX* create_context() {
    SSL_CTX* context = SSL_CTX_new(TLS_method());
    CHAINPS_CHECK(context != nullptr);
    CHAINPS_CHECK(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1);
    CHAINPS_CHECK(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
    CHAINPS_CHECK(SSL_CTX_set1_groups_list(context, "X25519") == 1);
    SSL_CTX_set_psk_client_callback(context, copy_client_key);
    SSL_CTX_set_psk_server_callback(context, copy_server_key);
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
    SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
    SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
    SSL_CTX_set_default_read_buffer_len(context, kReadBatchBytes);
    return context;
  }
};

TlsSession::TlsSession(ConnectionRole role, const Secret& key) : key_(key), ssl_(nullptr, SSL_free) {
  static SSL_CTX* const context = Callbacks::create_context();
  static const BIO_METHOD* const bio_method = Callbacks::create_bio_method();
  ssl_.reset(SSL_new(context));
  BIO* bio = BIO_new(bio_method);
  CHAINPS_CHECK(ssl_ && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  if (role == ConnectionRole::kConnector) {
    // No certificate is trusted, so only the pre-shared key can authenticate the acceptor.
    SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
    SSL_set_connect_state(ssl_.get());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

bool TlsSession::advance_handshake(Socket& socket) {
  input_socket_ = &socket;
  const int result = SSL_do_handshake(ssl_.get());
  socket.send_queued(ciphertext_);
  throw_if_failed(result);
  if (result == 1) SSL_set_read_ahead(ssl_.get(), 1);
  return result == 1;
}

size_t TlsSession::receive_bytes(const Socket* socket, std::span<std::byte> destination) {
  input_socket_ = socket;
  size_t size = 0;
  const int result = SSL_read_ex(ssl_.get(), destination.data(), destination.size(), &size);
  throw_if_failed(result);
  return result == 1 ? size : 0;
}

void TlsSession::send_queued(Socket& socket, SendQueue& plaintext) {
  do {
    while (!plaintext.empty() && ciphertext_.get_byte_count() < kWriteBatchBytes) encrypt_record(plaintext);
    socket.send_queued(ciphertext_);
  } while (ciphertext_.empty() && !plaintext.empty());
}

bool TlsSession::has_more_input() const { return !is_socket_drained_ || SSL_has_pending(ssl_.get()) == 1; }

void TlsSession::encrypt_record(SendQueue& plaintext) {
  const size_t size = std::min(plaintext.get_byte_count(), kRecordBytes);
  const Buffer* buffer = plaintext.get_buffers().data();
  const std::byte* record = buffer->data();
  std::array<std::byte, kRecordBytes> gathered;
  if (buffer->size() < size) {
    for (size_t offset = 0; offset < size; offset += buffer->size(), ++buffer) {
      std::copy_n(buffer->data(), std::min(buffer->size(), size - offset), &gathered[offset]);
    }
    record = gathered.data();
  }
  // The BIO accepts every write, so this fails only in a broken session. The next read reports it.
  input_socket_ = nullptr;
  if (!failure_ && SSL_write(ssl_.get(), record, static_cast<int>(size)) <= 0) {
    failure_ = std::make_exception_ptr(ConnectionFailure(CloseReason::kBroken, "TLS encryption failed"));
  }
  plaintext.consume_bytes(size);
}

void TlsSession::throw_if_failed(int result) const {
  if (failure_) std::rethrow_exception(failure_);
  // Unlike SSL_get_error(), this ignores errors that other code has left in the thread's queue.
  if (result == 1 || SSL_want_read(ssl_.get())) return;
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  throw ConnectionFailure(CloseReason::kBroken, fmt::format("TLS failed: {}", reason != nullptr ? reason : "closed"));
}

}  // namespace chainps
