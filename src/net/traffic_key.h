#pragma once

#include <openssl/types.h>

#include <array>
#include <span>

#include "net/credentials.h"

namespace chainps {

/// Encrypts or decrypts one record with AES-128-GCM. It is valid until its thread begins another record.
class RecordCipher {
 public:
  static constexpr size_t kTagBytes = 16;

  explicit RecordCipher(EVP_CIPHER_CTX* context) : context_(context) {}

  /// `output` either equals `input.data()` or does not overlap `input`.
  void transform_bytes(std::span<const std::byte> input, std::byte* output);
  void write_tag(std::byte* tag);
  [[nodiscard]] bool verify_tag(std::byte* tag);

 private:
  EVP_CIPHER_CTX* context_;
};

/// The key and sequence number of one direction of a TLS 1.3 connection (RFC 8446, sections 5.3, 7.2 and 7.3).
class TrafficKey {
 public:
  enum class Direction : uint8_t { kReceive, kSend };

  TrafficKey(Direction direction, const Secret& traffic_secret);
  TrafficKey(const TrafficKey&) = delete;  // A copy would repeat nonces.
  TrafficKey& operator=(const TrafficKey&) = delete;
  ~TrafficKey();

  /// Switches to the next traffic secret, and restarts the sequence numbers.
  void update_secret();
  /// Consumes one sequence number.
  RecordCipher begin_record(std::span<const std::byte> header);

  /// The number of records under the current secret.
  [[nodiscard]] uint64_t get_record_count() const { return sequence_number_; }

 private:
  void derive_key();

  uint64_t sequence_number_ = 0;
  uint64_t key_id_ = 0;  // Unique in the process.
  std::array<uint8_t, 16> key_{};
  std::array<uint8_t, 12> iv_{};
  Direction direction_;
  Secret secret_;
};

}  // namespace chainps
