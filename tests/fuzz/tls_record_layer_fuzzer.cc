// The input describes the records of a peer that has the traffic secret, and how the network corrupts and divides them.
// The record layer must deliver exactly the application data before the first invalid record, and reject that record.
#include <fuzzer/FuzzedDataProvider.h>

#include <string>

#include "fuzz/fuzz_target.h"
#include "fuzz/socket_pair.h"
#include "net/tls_record_layer.h"

namespace chainps {
namespace {

using namespace std::string_literals;

constexpr size_t kMaxInnerPlaintextBytes = 16 * kKiB + 1;
constexpr size_t kMaxRecordCount = 32;
constexpr size_t kHeaderBytes = 5;
constexpr char kApplicationData = 23;

std::span<std::byte> view_bytes(std::string& text) { return std::as_writable_bytes(std::span(text)); }

std::string make_key_update(char request) { return "\x18\0\0\1"s + request + '\x16'; }

/// Returns a TLSInnerPlaintext: content, content type and padding.
std::string generate_inner_plaintext(FuzzedDataProvider& provider) {
  const auto generate_size = [&] {
    return provider.ConsumeIntegralInRange<size_t>(0, provider.ConsumeBool() ? kMaxInnerPlaintextBytes : 16);
  };
  std::string plaintext;
  switch (provider.ConsumeIntegralInRange(0, 2)) {
    case 0:
      plaintext.resize(generate_size());
      for (size_t index = 0; index < plaintext.size(); ++index) plaintext[index] = static_cast<char>(index % 251);
      plaintext += kApplicationData;
      break;
    case 1:
      plaintext = make_key_update(provider.ConsumeIntegralInRange<char>(0, 2));
      break;
    default:
      plaintext = provider.ConsumeRandomLengthString(64);
  }
  return plaintext.append(generate_size(), 0);
}

std::string seal_record(TrafficKey& key, std::string plaintext) {
  const size_t length = plaintext.size() + RecordCipher::kTagBytes;
  std::string record{kApplicationData, 3, 3, static_cast<char>(length >> 8), static_cast<char>(length)};
  RecordCipher cipher = key.begin_record(view_bytes(record));
  record.resize(kHeaderBytes + length);
  cipher.transform_bytes(view_bytes(plaintext), &view_bytes(record)[kHeaderBytes]);
  cipher.write_tag(view_bytes(record).last(RecordCipher::kTagBytes).data());
  return record;
}

class RecordReceiver {
 public:
  /// Passes `bytes` through a socket in up to three parts. Returns false if the record layer rejects them.
  bool transfer_bytes(std::string bytes, FuzzedDataProvider& provider) try {
    std::span remaining = view_bytes(bytes);
    for (int index = 0; !remaining.empty(); ++index) {
      const size_t size = index < 2 ? provider.ConsumeIntegralInRange<size_t>(1, remaining.size()) : remaining.size();
      SendQueue queue;
      queue.append_buffer(Buffer::copy_from(remaining.first(size)));
      remaining = remaining.subspan(size);
      sockets_.first.send_queued(queue);
      CHAINPS_CHECK(queue.empty());
      receive_bytes(size, provider.ConsumeIntegralInRange<size_t>(0, bytes.size()));
    }
    return true;
  } catch (const ConnectionFailure&) {
    return false;
  }

  std::string take_plaintext() { return std::exchange(plaintext_, {}); }

 private:
  void receive_bytes(size_t size, size_t first_region_size) {
    while (get_readable_bytes(sockets_.second) < size) wait_until_readable(sockets_.second);
    while (get_readable_bytes(sockets_.second) > 0) {
      std::string first(first_region_size, 0);
      std::string second(17 * kKiB, 0);
      const ReceiveResult result = layer_.receive_bytes(sockets_.second, {view_bytes(first), view_bytes(second)});
      plaintext_.append(first + second, 0, result.size);
    }
  }

  std::pair<Socket, Socket> sockets_ = connect_sockets();
  TlsRecordLayer layer_{Secret{}, Secret{}};
  std::string plaintext_;
};

/// Returns false if the connection has ended.
bool check_record(TrafficKey& key, RecordReceiver& receiver, FuzzedDataProvider& provider) {
  const std::string padded = generate_inner_plaintext(provider);
  const std::string plaintext = padded.substr(0, padded.find_last_not_of('\0') + 1);
  const bool is_key_update = plaintext == make_key_update(0) || plaintext == make_key_update(1);
  bool is_valid = padded.size() <= kMaxInnerPlaintextBytes && (is_key_update || plaintext.ends_with(kApplicationData));
  std::string record = seal_record(key, padded);
  if (is_key_update) key.update_secret();
  if (provider.ConsumeIntegral<uint8_t>() == UINT8_MAX) {
    view_bytes(record)[provider.ConsumeIntegralInRange<size_t>(0, record.size() - 1)] ^=
        std::byte{provider.ConsumeIntegralInRange<uint8_t>(1, UINT8_MAX)};
    record.append(kMaxInnerPlaintextBytes, 0);  // A corrupt length may claim more bytes.
    is_valid = false;
  }

  CHAINPS_CHECK(receiver.transfer_bytes(record, provider) == is_valid);
  const std::string expected = is_valid && !is_key_update ? plaintext.substr(0, plaintext.size() - 1) : "";
  CHAINPS_CHECK(receiver.take_plaintext() == expected);
  return is_valid;
}

}  // namespace

/// Returns sequences of empty records, of KeyUpdates and of large records.
std::vector<FuzzInput> generate_seeds() {
  return {FuzzInput(64, std::byte{0}), FuzzInput(64, std::byte{1}), FuzzInput(64, std::byte{15})};
}

void run_input(std::span<const std::byte> input) {
  FuzzedDataProvider provider(reinterpret_cast<const uint8_t*>(input.data()), input.size());
  TrafficKey key(TrafficKey::Direction::kSend, Secret{});
  RecordReceiver receiver;
  for (size_t count = 0; count < kMaxRecordCount && provider.remaining_bytes() > 0; ++count) {
    if (!check_record(key, receiver, provider)) return;
  }
}

}  // namespace chainps
