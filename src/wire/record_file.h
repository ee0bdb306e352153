#pragma once

#include <memory>
#include <optional>

#include "wire/codec.h"
#include "wire/file_system.h"
#include "wire/frame.h"

// The container format of range files and manifests (docs/checkpoint-format.md):
//
//     file   = "chainps\n", 64-bit format version, record...
//     record = frame, 64-bit XXH3 of the frame, seeded with the previous record's checksum
//
// The first seed is the format version, or 0 before version 3.
//
// The frames are stored as they travel, so a change to the layout of a stored frame needs a new format version
// (wire/codec.h).
namespace chainps {

/// Returns a whole file with one record.
Buffer encode_record_file(const Buffer& frame);

class RecordWriter {
 public:
  explicit RecordWriter(std::unique_ptr<OutputFile> file);

  /// The caller must not modify `frame` afterwards.
  void append_frame(Buffer frame);

  [[nodiscard]] OutputFile& get_file() const { return *file_; }
  /// The size of the file once all records are written.
  [[nodiscard]] uint64_t get_byte_count() const { return byte_count_; }
  /// Covers all records so far.
  [[nodiscard]] uint64_t get_checksum() const { return checksum_; }

 private:
  void append_bytes(Buffer bytes);

  std::unique_ptr<OutputFile> file_;
  uint64_t byte_count_ = 0;
  uint64_t checksum_;
};

/// Parses a file that arrives in pieces of any size.
class RecordReader {
 public:
  /// Supplies the next piece. Call it first, and whenever read_frame() has returned nullopt.
  void supply_bytes(Buffer bytes) { input_ = std::move(bytes); }
  /// Returns the next frame, of valid size and aligned to 8; nullopt if it needs more bytes or get_status() is an
  /// error.
  std::optional<Buffer> read_frame();
  /// Like read_frame(), but decodes the frame. Also returns nullopt if it is not a well-formed `Message`.
  template <class Message>
  std::optional<Message> read_message() {
    const std::optional<Buffer> frame = read_frame();
    return frame ? decode_message<Message>(*frame, format_version_) : std::nullopt;
  }

  /// kDataLoss, with the offset, after a corrupt record; kInvalidArgument for an unsupported format version.
  /// The unsynced end of a file may be corrupt or truncated after a power loss.
  [[nodiscard]] const Status& get_status() const { return status_; }
  /// Valid once a frame has been read. Pass it to the decoder of each frame.
  [[nodiscard]] uint32_t get_format_version() const { return format_version_; }
  /// The offset after the last valid record.
  [[nodiscard]] uint64_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] uint64_t get_checksum() const { return checksum_; }

 private:
  /// Moves input to `pending_` until that has `size` bytes. Returns false if the input ends first.
  bool fill_pending(size_t size);
  bool read_file_header();

  Buffer input_;
  Buffer pending_;  // Storage for the file header or the record that is being read.
  size_t pending_bytes_ = 0;
  Status status_;
  uint32_t format_version_ = 0;
  uint64_t byte_count_ = 0;
  uint64_t checksum_ = 0;
};

}  // namespace chainps
