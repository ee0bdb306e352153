#include "net/traffic_key.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <algorithm>
#include <atomic>
#include <memory>
#include <string>

#include "base/check.h"
#include "base/thread_instance.h"
#include "net/fork_blocker.h"

namespace chainps {
namespace {

/// HKDF-Expand-Label with an empty context. One HMAC suffices because `output` is no longer than a SHA-256 digest.
void expand_label(const Secret& secret, std::string_view label, std::span<uint8_t> output) {
  // The output length, the label with its length, the context's length, and the index of the HKDF block.
  const std::string info = fmt::format("{:c}{:c}{:c}{}{:c}{:c}", 0, output.size(), label.size(), label, 0, 1);
  Secret digest = compute_hmac(secret, std::as_bytes(std::span(info)));
  std::copy_n(digest.begin(), output.size(), output.begin());
  OPENSSL_cleanse(digest.data(), digest.size());
}

/// One per thread: expanding a key for each record costs less than the cache misses on a context per connection.
struct CipherContext {
  CipherContext() {
    const ForkBlocker fork_blocker;
    CHAINPS_CHECK(context && EVP_EncryptInit_ex2(context.get(), EVP_aes_128_gcm(), nullptr, nullptr, nullptr) == 1);
  }

  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
  uint64_t key_id = 0;  // Of the key that `context` has expanded. Successive records of a connection share it.
};

std::atomic<uint64_t> last_key_id = 0;

}  // namespace

TrafficKey::TrafficKey(Direction direction, const Secret& traffic_secret)
    : direction_(direction), secret_(traffic_secret) {
  derive_key();
}

TrafficKey::~TrafficKey() {
  OPENSSL_cleanse(key_.data(), key_.size());
  OPENSSL_cleanse(secret_.data(), secret_.size());
}

void TrafficKey::update_secret() {
  expand_label(secret_, "tls13 traffic upd", secret_);
  derive_key();
}

void TrafficKey::derive_key() {
  expand_label(secret_, "tls13 key", key_);
  expand_label(secret_, "tls13 iv", iv_);
  sequence_number_ = 0;
  key_id_ = ++last_key_id;
}

RecordCipher TrafficKey::begin_record(std::span<const std::byte> header) {
  std::array nonce = iv_;
  for (size_t index = 0; index < sizeof(sequence_number_); ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<uint8_t>(sequence_number_ >> (8 * index));
  }
  ++sequence_number_;
  auto& [context, expanded_key_id] = get_thread_instance<CipherContext>();
  const uint8_t* key = std::exchange(expanded_key_id, key_id_) == key_id_ ? nullptr : key_.data();
  const int encrypts = direction_ == Direction::kSend ? 1 : 0;
  CHAINPS_CHECK(EVP_CipherInit_ex2(context.get(), nullptr, key, nonce.data(), encrypts, nullptr) == 1);
  RecordCipher cipher(context.get());
  cipher.transform_bytes(header, nullptr);  // Without an output, the input is additional authenticated data.
  return cipher;
}

void RecordCipher::transform_bytes(std::span<const std::byte> input, std::byte* output) {
  if (input.empty()) return;
  int size = static_cast<int>(input.size());
  CHAINPS_CHECK(EVP_CipherUpdate(context_, reinterpret_cast<uint8_t*>(output), &size,
                                 reinterpret_cast<const uint8_t*>(input.data()), size) == 1);
}

void RecordCipher::write_tag(std::byte* tag) {
  int size = 0;
  CHAINPS_CHECK(EVP_CipherFinal_ex(context_, nullptr, &size) == 1);
  CHAINPS_CHECK(EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
}

bool RecordCipher::verify_tag(std::byte* tag) {
  int size = 0;
  CHAINPS_CHECK(EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1);
  return EVP_CipherFinal_ex(context_, nullptr, &size) == 1;
}

}  // namespace chainps
