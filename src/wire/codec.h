#pragma once

#include <boost/pfr/core.hpp>

#include <algorithm>
#include <cstring>
#include <optional>
#include <span>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "base/protocol_version.h"
#include "base/time.h"
#include "wire/frame.h"

// The encoding of everything off the data path. An aggregate is its fields in order, a string or vector has a 32-bit
// length prefix, an optional has a presence byte, and scalars are little-endian.
//
// Files and etcd records use this encoding too, under a format version. An aggregate of a released version may only
// gain fields at its end, in a new version. It then declares how many fields it had in versions 1, 2 and so on:
//
//     static constexpr std::array kEarlierFieldCounts = {9};
//
// The fields that a value lacks keep their default values, unless upgrade_stored_fields() derives them.
// tests/unit/manager/stored_layout_test.cc fails on any other change of a stored layout.
//
// The fields of the versions after kBaseProtocolVersion follow the whole value, in one extension for each version:
//
//     value     = the fields up to the base version, extension...
//     extension = 32-bit version, 32-bit size, the fields that the version has added anywhere in the value
//
// An extension is omitted if all its fields have their default values. So one encoding of a frame serves peers of all
// versions, and an older release can read what a newer one stores until the new fields are in use. The reader of a
// message skips unknown extensions. The reader of a stored value refuses them, because it would lose their content.
namespace chainps {

/// The format version of the files and etcd records that this build writes. It reads all versions from 1. A later
/// protocol version keeps this number, because its fields are extensions.
inline constexpr uint32_t kStoredFormatVersion = kBaseProtocolVersion;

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

/// Returns the latest version that has added a field to T or to a type within it, and at least the base version.
template <class T>
consteval uint32_t get_latest_field_version() {
  if constexpr (Scalar<T>) {
    return kBaseProtocolVersion;
  } else if constexpr (Sequence<T> || Optional<T>) {
    return get_latest_field_version<typename T::value_type>();
  } else {
    uint32_t version = kBaseProtocolVersion;
    while (get_stored_field_count<T>(version) < boost::pfr::tuple_size_v<T>) ++version;
    return [version]<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
      return std::max({version, get_latest_field_version<boost::pfr::tuple_element_t<kIndexes, T>>()...});
    }(std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
  }
}

template <class T>
concept Extended = get_latest_field_version<std::remove_const_t<T>>() > kBaseProtocolVersion;

/// Calls `visitor` with each field in `value` that `version` has added, and with its default value. The earlier
/// versions' fields determine the sequence of calls.
template <class T, class Visitor>
void visit_added_fields(T& value, uint32_t version, const Visitor& visitor) {
  using Value = std::remove_const_t<T>;
  if constexpr (!Extended<Value>) {
    return;
  } else if constexpr (Sequence<Value>) {
    for (auto& element : value) visit_added_fields(element, version, visitor);
  } else if constexpr (Optional<Value>) {
    if (value) visit_added_fields(*value, version, visitor);
  } else {
    static const Value default_value{};
    boost::pfr::for_each_field(value, [&]<class Index>(auto& field, Index /*field_index*/) {
      if (Index::value < get_stored_field_count<Value>(version - 1)) return visit_added_fields(field, version, visitor);
      if constexpr (Index::value >= get_stored_field_count<Value>(kBaseProtocolVersion)) {
        if (Index::value < get_stored_field_count<Value>(version))
          visitor(field, boost::pfr::get<Index::value>(default_value));
      }
    });
  }
}

struct ExtensionHeader {
  uint32_t version = 0;
  uint32_t byte_count = 0;
};
static_assert(sizeof(ExtensionHeader) >= kFrameAlignment, "a reader tells an extension from padding by its size");

/// With a null `output`, only counts bytes.
struct Writer {
  std::byte* output = nullptr;
  uint32_t version = kBaseProtocolVersion;  // write_value() omits the fields of later versions.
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
      boost::pfr::for_each_field(value, [this](const auto& field, size_t field_index) {
        if (!Extended<T> || field_index < get_stored_field_count<T>(version)) this->write_value(field);
      });
    }
  }

  template <class T>
  void write_value_with_extensions(const T& value) {
    write_value(value);
    if constexpr (Extended<T>) {
      while (++version <= get_latest_field_version<T>()) write_extension(value);
    }
  }

  template <class T>
  void write_extension(const T& value) {
    Writer counter{.version = version};
    bool is_needed = false;
    visit_added_fields(value, version, [&](const auto& field, const auto& default_value) {
      is_needed = is_needed || field != default_value;
      counter.write_value(field);
    });
    if (!is_needed) return;
    write_value(ExtensionHeader{version, static_cast<uint32_t>(counter.size)});
    visit_added_fields(value, version, [this](const auto& field, const auto&) { this->write_value(field); });
  }
};

struct Reader {
  std::span<const std::byte> input;
  uint32_t format_version = kStoredFormatVersion;
  bool is_valid = true;
  uint32_t unknown_version = 0;  // Of the last extension that has been skipped.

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

  /// Returns the bytes of the next extension, whose version becomes `format_version`.
  std::optional<std::span<const std::byte>> take_extension();

  /// Consumes all input but padding.
  template <class T>
  void read_value_with_extensions(T& value) {
    read_value(value);
    while (const auto bytes = take_extension()) {
      if (format_version > get_latest_field_version<T>()) {
        unknown_version = format_version;
      } else if constexpr (Extended<T>) {
        Reader reader{*bytes, format_version};
        visit_added_fields(value, format_version, [&](auto& field, const auto&) { reader.read_value(field = {}); });
        is_valid = reader.is_valid && reader.input.empty();
      }
    }
  }
};

}  // namespace codec_internal

template <class T>
size_t get_encoded_size(const T& value) {
  codec_internal::Writer writer;
  writer.write_value_with_extensions(value);
  return writer.size;
}

/// Writes get_encoded_size(value) bytes.
template <class T>
void encode_value(const T& value, std::byte* output) {
  codec_internal::Writer{output}.write_value_with_extensions(value);
}

template <class T>
uint64_t hash_encoded_value(const T& value, uint64_t seed) {
  std::vector<std::byte> bytes(get_encoded_size(value));
  encode_value(value, bytes.data());
  return hash_bytes(bytes, seed);
}

/// Gives the fields of the versions after `version` their default values, so that this version can read `value`.
template <class T>
void clear_later_fields(T& value, uint32_t version) {
  const auto clear_field = [](auto& field, const auto& default_value) { field = default_value; };
  for (version = std::max(version, kBaseProtocolVersion); version < codec_internal::get_latest_field_version<T>();)
    codec_internal::visit_added_fields(value, ++version, clear_field);
}

/// Returns nullopt if `bytes` is truncated or has more than frame padding left over. Enum values are not checked.
/// A stored value has a `format_version`, and is also refused if it has an unknown extension.
template <class T>
std::optional<T> decode_value(std::span<const std::byte> bytes, std::optional<uint32_t> format_version = {}) {
  codec_internal::Reader reader{bytes, format_version.value_or(kBaseProtocolVersion)};
  T value{};
  reader.read_value_with_extensions(value);
  if (!reader.is_valid || (format_version && reader.unknown_version != 0)) return std::nullopt;
  return value;
}

/// Returns the version of the unknown extension because of which decode_value() refuses a stored value, if it has one.
template <class T>
std::optional<uint32_t> find_unknown_version(std::span<const std::byte> bytes, uint32_t format_version) {
  codec_internal::Reader reader{bytes, format_version};
  T value{};
  reader.read_value_with_extensions(value);
  return reader.is_valid && reader.unknown_version != 0 ? std::optional(reader.unknown_version) : std::nullopt;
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
std::optional<Message> decode_message(const Buffer& frame, std::optional<uint32_t> format_version = {}) {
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
