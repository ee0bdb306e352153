#include "net/tls_record_layer.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "base/thread_instance.h"

namespace chainps {
namespace {

constexpr size_t kRecordHeaderBytes = 5;
constexpr std::byte kOuterContentType{23};  // Every protected record claims to be application data.
constexpr size_t kMaxContentBytes = 16 * kKiB;
constexpr size_t kRecordOverheadBytes = kRecordHeaderBytes + 1 + RecordCipher::kTagBytes;  // 1 is the content type.
constexpr size_t kMaxRecordBytes = kMaxContentBytes + kRecordOverheadBytes;
constexpr size_t kWriteBatchBytes = 128 * kKiB;
static_assert(kWriteBatchBytes + 2 * kMaxRecordBytes <= Buffer::kBlockBytes);
/// Copying a smaller buffer costs less than a separate call into the cipher.
constexpr size_t kMinUncopiedBytes = 1 * kKiB;
/// The last byte is 1 if the peer must update its own key too.
constexpr std::array<uint8_t, 5> kKeyUpdateMessage = {24, 0, 0, 1, 0};

/// All ciphertext of a thread passes through this buffer, which therefore stays in the CPU cache.
const Buffer& get_ciphertext_buffer() {
  struct CiphertextBuffer {
    Buffer buffer = Buffer::allocate(Buffer::kBlockBytes);
  };
  return get_thread_instance<CiphertextBuffer>().buffer;
}

[[noreturn]] void throw_record_failure(std::string_view cause) {
  throw ConnectionFailure(CloseReason::kBroken, fmt::format("TLS failed: {}", cause));
}

size_t parse_record_size(std::span<const std::byte> header) {
  if (header[0] != kOuterContentType) {
    throw_record_failure(fmt::format("unexpected outer content type {}", to_integer<int>(header[0])));
  }
  const size_t size = kRecordHeaderBytes + (to_integer<size_t>(header[3]) << 8 | to_integer<size_t>(header[4]));
  if (size < kRecordOverheadBytes || size > kMaxRecordBytes) {
    throw_record_failure(
        fmt::format("record size {} is not from {} to {}", size, kRecordOverheadBytes, kMaxRecordBytes));
  }
  return size;
}

uint8_t get_byte(const ReceiveRegions& regions, size_t offset) {
  const size_t first_size = regions.first.size();
  return to_integer<uint8_t>(offset < first_size ? regions.first[offset] : regions.second[offset - first_size]);
}

/// Returns the suffix of `ciphertext` that `socket` did not accept.
Buffer send_ciphertext(Socket& socket, Buffer ciphertext, bool has_more) {
  SendQueue queue;
  queue.append_buffer(std::move(ciphertext));
  socket.send_queued(queue, has_more);
  return queue.empty() ? Buffer() : queue.get_buffers().front();
}

}  // namespace

ReceiveResult TlsRecordLayer::receive_bytes(const Socket& socket, ReceiveRegions regions) {
  // Plaintext is shorter than its ciphertext, so every complete record fits, and none is hidden from epoll.
  const size_t capacity = regions.size();
  CHAINPS_CHECK(capacity > kMaxRecordBytes);
  const std::span buffer = get_ciphertext_buffer().get_bytes().first(std::min(capacity, Buffer::kBlockBytes));
  const size_t received_size = socket.receive_bytes({.second = buffer.subspan(partial_record_.size())});
  if (received_size == 0) return {};
  std::ranges::copy(partial_record_, buffer.begin());
  std::span input = buffer.first(partial_record_.size() + received_size);
  const bool is_buffer_full = input.size() == buffer.size();

  while (input.size() >= kRecordHeaderBytes) {
    const size_t record_size = parse_record_size(input);
    if (record_size > input.size()) break;
    const size_t size = open_record(input.first(record_size), regions);
    const size_t first_size = std::min(size, regions.first.size());
    regions = {regions.first.subspan(first_size), regions.second.subspan(size - first_size)};
    input = input.subspan(record_size);
  }
  partial_record_ = std::vector(input.begin(), input.end());
  // The caller's budget counts plaintext, so a stream of padding or empty records must not keep it reading.
  const size_t plaintext_size = capacity - regions.size();
  return {.size = plaintext_size, .has_more = is_buffer_full && plaintext_size >= kMaxContentBytes};
}

size_t TlsRecordLayer::open_record(std::span<std::byte> record, const ReceiveRegions& regions) {
  size_t size = record.size() - kRecordOverheadBytes;
  const std::span ciphertext = record.subspan(kRecordHeaderBytes, size + 1);
  const size_t first_size = std::min(ciphertext.size(), regions.first.size());
  RecordCipher cipher = receive_key_.begin_record(record.first(kRecordHeaderBytes));
  cipher.transform_bytes(ciphertext.first(first_size), regions.first.data());
  cipher.transform_bytes(ciphertext.subspan(first_size), regions.second.data());
  if (!cipher.verify_tag(record.last(RecordCipher::kTagBytes).data())) throw_record_failure("invalid record tag");

  while (size > 0 && get_byte(regions, size) == 0) --size;  // Padding follows the content type.
  const ContentType type{get_byte(regions, size)};
  if (type == ContentType::kApplicationData) return size;
  if (type != ContentType::kHandshake) {
    throw_record_failure(fmt::format("unexpected content type {}", static_cast<int>(type)));
  }
  handle_key_update(regions, size);
  return 0;
}

void TlsRecordLayer::handle_key_update(const ReceiveRegions& message, size_t size) {
  bool is_valid = size == kKeyUpdateMessage.size() && get_byte(message, size - 1) <= 1;
  for (size_t index = 0; is_valid && index < size - 1; ++index) {
    is_valid = get_byte(message, index) == kKeyUpdateMessage[index];
  }
  if (!is_valid) throw_record_failure("a handshake record is not exactly one KeyUpdate");
  is_key_update_requested_ |= get_byte(message, size - 1) == 1;
  receive_key_.update_secret();
}

void TlsRecordLayer::send_queued(Socket& socket, SendQueue& plaintext) {
  if (!unsent_ciphertext_.empty()) unsent_ciphertext_ = send_ciphertext(socket, unsent_ciphertext_, !plaintext.empty());
  const Buffer& buffer = get_ciphertext_buffer();
  while (unsent_ciphertext_.empty() && !plaintext.empty()) {
    std::byte* end = buffer.data();
    while (!plaintext.empty() && end < buffer.data() + kWriteBatchBytes) {
      if (is_key_update_requested_ || send_key_.get_record_count() + 1 >= kMaxRecordsPerKey) end = seal_key_update(end);
      end = seal_record(ContentType::kApplicationData, plaintext, end);
    }
    const Buffer unsent = send_ciphertext(socket, buffer.slice(0, end - buffer.data()), !plaintext.empty());
    if (!unsent.empty()) unsent_ciphertext_ = Buffer::copy_from(unsent.get_bytes());
  }
}

std::byte* TlsRecordLayer::seal_record(ContentType type, SendQueue& plaintext, std::byte* record) {
  const size_t size = std::min(plaintext.get_byte_count(), kMaxContentBytes);
  const size_t length = size + kRecordOverheadBytes - kRecordHeaderBytes;
  const std::array header = {kOuterContentType, std::byte{3}, std::byte{3}, static_cast<std::byte>(length >> 8),
                             static_cast<std::byte>(length)};
  std::byte* end = std::ranges::copy(header, record).out;
  CHAINPS_CHECK(send_key_.get_record_count() < kMaxRecordsPerKey);
  RecordCipher cipher = send_key_.begin_record(header);

  std::byte* unencrypted = end;  // The bytes from here to `end` are copied plaintext.
  size_t remaining_size = size;
  for (const Buffer* buffer = plaintext.get_buffers().data(); remaining_size > 0; ++buffer) {
    const std::span bytes = buffer->get_bytes().first(std::min(buffer->size(), remaining_size));
    if (bytes.size() < kMinUncopiedBytes) {
      std::ranges::copy(bytes, end);
    } else {
      cipher.transform_bytes({unencrypted, end}, unencrypted);
      cipher.transform_bytes(bytes, end);
      unencrypted = end + bytes.size();
    }
    end += bytes.size();
    remaining_size -= bytes.size();
  }
  *end++ = static_cast<std::byte>(type);
  cipher.transform_bytes({unencrypted, end}, unencrypted);
  cipher.write_tag(end);
  plaintext.consume_bytes(size);
  return end + RecordCipher::kTagBytes;
}

std::byte* TlsRecordLayer::seal_key_update(std::byte* record) {
  SendQueue message;
  message.append_buffer(Buffer::copy_from(std::as_bytes(std::span(kKeyUpdateMessage))));
  std::byte* end = seal_record(ContentType::kHandshake, message, record);
  send_key_.update_secret();
  is_key_update_requested_ = false;
  return end;
}

}  // namespace chainps
