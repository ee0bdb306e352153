#include "wire/record_file.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "base/hash.h"
#include "wire/codec.h"

namespace chainps {
namespace {

struct FileHeader {
  std::array<char, 8> magic = {'c', 'h', 'a', 'i', 'n', 'p', 's', '\n'};
  uint64_t format_version = kStoredFormatVersion;
};

/// Invariant: the checksums cover the format version, which selects how the frames are decoded. A damaged version may
/// be another readable one.
constexpr uint64_t get_first_seed(uint64_t format_version) { return format_version >= 3 ? format_version : 0; }

template <class T>
Buffer copy_object_bytes(const T& object) {
  return Buffer::copy_from(std::as_bytes(std::span(&object, 1)));
}

}  // namespace

Buffer encode_record_file(const Buffer& frame) {
  Buffer file = Buffer::allocate(sizeof(FileHeader) + frame.size() + sizeof(uint64_t));
  get_header<FileHeader>(file) = {};
  std::byte* end = std::ranges::copy(frame.get_bytes(), file.data() + sizeof(FileHeader)).out;
  *reinterpret_cast<uint64_t*>(end) = hash_bytes(frame.get_bytes(), get_first_seed(kStoredFormatVersion));
  return file;
}

RecordWriter::RecordWriter(std::unique_ptr<OutputFile> file)
    : file_(std::move(file)), checksum_(get_first_seed(kStoredFormatVersion)) {
  append_bytes(copy_object_bytes(FileHeader{}));
}

void RecordWriter::append_frame(Buffer frame) {
  checksum_ = hash_bytes(frame.get_bytes(), checksum_);
  append_bytes(std::move(frame));
  append_bytes(copy_object_bytes(checksum_));
}

void RecordWriter::append_bytes(Buffer bytes) {
  byte_count_ += bytes.size();
  file_->append_bytes(std::move(bytes));
}

bool RecordReader::fill_pending(size_t size) {
  if (pending_bytes_ >= size) return true;
  if (pending_.size() < size) {
    const Buffer previous = std::exchange(pending_, Buffer::allocate(size));
    std::copy_n(previous.data(), pending_bytes_, pending_.data());
  }
  const size_t byte_count = std::min(size - pending_bytes_, input_.size());
  std::copy_n(input_.data(), byte_count, pending_.data() + pending_bytes_);
  input_.remove_prefix(byte_count);
  pending_bytes_ += byte_count;
  return pending_bytes_ == size;
}

bool RecordReader::read_file_header() {
  if (!fill_pending(sizeof(FileHeader))) return false;
  const auto& header = get_header<FileHeader>(pending_);
  if (header.magic != FileHeader{}.magic) {
    status_ = {StatusCode::kDataLoss, "the file does not start with the chainps signature"};
  } else if (!is_readable_format_version(header.format_version)) {
    status_ =
        make_status(StatusCode::kInvalidArgument, "the format version is {}, but this build reads versions 1 to {}",
                    header.format_version, kStoredFormatVersion);
  } else {
    format_version_ = static_cast<uint32_t>(header.format_version);
    checksum_ = get_first_seed(format_version_);
    byte_count_ = std::exchange(pending_bytes_, 0);
  }
  return status_.is_ok();
}

std::optional<Buffer> RecordReader::read_frame() {
  if (!status_.is_ok() || (byte_count_ == 0 && !read_file_header())) return std::nullopt;
  if (!fill_pending(sizeof(FrameHeader))) return std::nullopt;
  const size_t frame_bytes = get_header<FrameHeader>(pending_).size;
  if (!is_valid_frame_size(frame_bytes)) {
    status_ =
        make_status(StatusCode::kDataLoss, "the record at offset {} has invalid size {}", byte_count_, frame_bytes);
    return std::nullopt;
  }
  if (!fill_pending(frame_bytes + sizeof(checksum_))) return std::nullopt;

  Buffer frame = pending_.slice(0, frame_bytes);
  const uint64_t checksum = hash_bytes(frame.get_bytes(), checksum_);
  if (checksum != get_header<uint64_t>(pending_.slice(frame_bytes, sizeof(checksum)))) {
    status_ = make_status(StatusCode::kDataLoss, "the record at offset {} has a wrong checksum", byte_count_);
    return std::nullopt;
  }
  checksum_ = checksum;
  byte_count_ += std::exchange(pending_bytes_, 0);
  pending_ = {};
  return frame;
}

}  // namespace chainps
