#pragma once

#include <boost/pfr/core.hpp>

#include <algorithm>
#include <cstring>
#include <optional>
#include <span>
#include <type_traits>
#include <vector>

#include "base/hash.h"
#include "base/time.h"
#include "wire/frame.h"

// The encoding of everything off the data path. An aggregate is its fields in order, a string or vector has a 32-bit
// length prefix, an optional has a presence byte, and scalars are little-endian.
//
// Files and etcd records use this encoding too, under a format version. A stored aggregate may therefore only gain
// fields at its end, in a new format version. It then declares how many fields it had in versions 1, 2 and so on:
//
//     static constexpr std::array kEarlierFieldCounts = {9};
//
// The fields that a stored value lacks keep their default values, unless upgrade_stored_fields() derives them.
// tests/unit/manager/stored_layout_test.cc fails on any other change of a stored layout.
namespace chainps {

/// The format version of the files and etcd records that this build writes. It reads all versions from 1.
inline constexpr uint32_t kStoredFormatVersion = 4;

constexpr bool is_readable_format_version(uint64_t version) { return version >= 1 && version <= kStoredFormatVersion; }

/// Returns how many of the leading fields of the aggregate T are stored in `format_version`.
template <class T>
constexpr size_t get_stored_field_count(uint32_t format_version) {
  if constexpr (requires { T::kEarlierFieldCounts; }) {
    if (format_version <= T::kEarlierFieldCounts.size()) return T::kEarlierFieldCounts.at(format_version - 1);
  }
  return boost::pfr::tuple_size_v<T>;
}

namespace codec_internal {

template <class T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T> || std::is_same_v<T, Duration>;
template <class T>
concept Sequence = requires(T value) { value.resize(0); };
template <class T>
concept Optional = requires(T value) { value.has_value(); };

/// With a null `output`, only counts bytes.
struct Writer {
  std::byte* output = nullptr;
  size_t size = 0;

  void write_bytes(const void* bytes, size_t byte_count) {
    if (output != nullptr && byte_count > 0) std::memcpy(output + size, bytes, byte_count);
    size += byte_count;
  }

  template <class T>
  void write_value(const T& value) {
    if constexpr (Scalar<T>) {
      write_bytes(&value, sizeof(value));
    } else if constexpr (Sequence<T>) {
      write_value(static_cast<uint32_t>(value.size()));
      if constexpr (Scalar<typename T::value_type>) {
        write_bytes(value.data(), value.size() * sizeof(value[0]));
      } else {
        for (const auto& element : value) write_value(element);
      }
    } else if constexpr (Optional<T>) {
      write_value(value.has_value());
      if (value) write_value(*value);
    } else {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->write_value(field); });
    }
  }
};

struct Reader {
  std::span<const std::byte> input;
  uint32_t format_version = kStoredFormatVersion;
  bool is_valid = true;

  void read_bytes(void* bytes, size_t byte_count) {
    is_valid = is_valid && byte_count <= input.size();
    if (!is_valid || byte_count == 0) return;
    std::memcpy(bytes, input.data(), byte_count);
    input = input.subspan(byte_count);
  }

  template <Sequence T>
  void read_sequence(T& value) {
    uint32_t length = 0;
    read_value(length);
    if constexpr (Scalar<typename T::value_type>) {
      is_valid = is_valid && length * sizeof(value[0]) <= input.size();
      if (is_valid) value.resize(length);
      read_bytes(value.data(), length * sizeof(value[0]));
    } else {
      while (is_valid && value.size() < length) read_value(value.emplace_back());
    }
  }

  template <class T>
  void read_value(T& value) {
    if constexpr (std::is_same_v<T, bool>) {
      uint8_t byte = 0;
      read_value(byte);
      value = byte != 0;
    } else if constexpr (Scalar<T>) {
      read_bytes(&value, sizeof(value));
    } else if constexpr (Sequence<T>) {
      read_sequence(value);
    } else if constexpr (Optional<T>) {
      bool is_present = false;
      read_value(is_present);
      if (is_present) read_value(value.emplace());
    } else {
      boost::pfr::for_each_field(value, [this](auto& field, size_t field_index) {
        if (field_index < get_stored_field_count<T>(format_version)) this->read_value(field);
      });
      if constexpr (requires { value.upgrade_stored_fields(format_version); })
        value.upgrade_stored_fields(format_version);
    }
  }
};

}  // namespace codec_internal

template <class T>
size_t get_encoded_size(const T& value) {
  codec_internal::Writer writer;
  writer.write_value(value);
  return writer.size;
}

/// Writes get_encoded_size(value) bytes.
template <class T>
void encode_value(const T& value, std::byte* output) {
  codec_internal::Writer{output}.write_value(value);
}

template <class T>
uint64_t hash_encoded_value(const T& value, uint64_t seed) {
  std::vector<std::byte> bytes(get_encoded_size(value));
  encode_value(value, bytes.data());
  return hash_bytes(bytes, seed);
}

/// Returns nullopt if `bytes` is truncated or has more than frame padding left over. Enum values are not checked.
template <class T>
std::optional<T> decode_value(std::span<const std::byte> bytes, uint32_t format_version = kStoredFormatVersion) {
  codec_internal::Reader reader{bytes, format_version};
  T value{};
  reader.read_value(value);
  if (!reader.is_valid || reader.input.size() >= kFrameAlignment) return std::nullopt;
  return value;
}

/// Encodes an aggregate that has a static member kType as one frame.
template <class Message>
Buffer encode_message(const Message& message) {
  Buffer frame = allocate_frame(Message::kType, sizeof(FrameHeader) + get_encoded_size(message));
  encode_value(message, frame.data() + sizeof(FrameHeader));
  return frame;
}

/// Logs the first malformed frames of the process, and then ever fewer, so that a faulty peer cannot fill the log.
void log_malformed_frame(const Buffer& frame);

/// Returns nullopt if `frame` has another type, or is malformed, which is logged.
template <class Message>
std::optional<Message> decode_message(const Buffer& frame, uint32_t format_version = kStoredFormatVersion) {
  if (get_frame_type(frame) != Message::kType) return std::nullopt;
  std::optional<Message> message = decode_value<Message>(get_body<FrameHeader>(frame), format_version);
  if (!message) log_malformed_frame(frame);
  return message;
}

/// Builds a frame from a fixed-layout `header` and an encoded `body`.
template <class Header, class Body>
Buffer encode_frame(const Header& header, const Body& body) {
  Buffer frame = allocate_frame(header, get_encoded_size(body));
  encode_value(body, frame.data() + sizeof(Header));
  return frame;
}

/// Decodes `frame` as whichever of `Messages` it is, and passes that to `handler`.
/// Returns false if it is none of them or is malformed.
template <class... Messages, class Handler>
bool dispatch_message(const Buffer& frame, const Handler& handler) {
  const auto try_handle = [&](auto message) {
    if (message) handler(*message);
    return message.has_value();
  };
  return (try_handle(decode_message<Messages>(frame)) || ...);
}

}  // namespace chainps
