#pragma once

#include <openssl/types.h>

#include <exception>
#include <memory>

#include "net/credentials.h"
#include "net/socket.h"

namespace chainps {

enum class ConnectionRole : uint8_t { kConnector, kAcceptor };

/// TLS 1.3 with a pre-shared key, X25519 and AES-128-GCM. An idle session holds no buffer.
/// No close_notify is sent: frames carry their size, so truncation cannot go unnoticed.
class TlsSession {
 public:
  TlsSession(ConnectionRole role, const Secret& key);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  /// Returns true once the handshake is complete. Reads no byte beyond it.
  bool advance_handshake(Socket& socket);
  /// Decrypts at most one record. A null `socket` restricts it to input that is already buffered.
  size_t receive_bytes(const Socket* socket, std::span<std::byte> destination);
  void send_queued(Socket& socket, SendQueue& plaintext);

  /// False once nothing is buffered and the last socket read was short.
  [[nodiscard]] bool has_more_input() const;
  [[nodiscard]] size_t get_unsent_bytes() const { return ciphertext_.get_byte_count(); }

 private:
  struct Callbacks;

  void encrypt_record(SendQueue& plaintext);
  void throw_if_failed(int result) const;

  Secret key_;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  SendQueue ciphertext_;
  bool is_socket_drained_ = true;
  const Socket* input_socket_ = nullptr;  // Valid during one call into OpenSSL.
  std::exception_ptr failure_;            // Exceptions must not unwind through OpenSSL.
};

}  // namespace chainps
