#pragma once

#include <boost/container/small_vector.hpp>

#include <span>

#include "base/buffer.h"

namespace chainps {

/// The unsent bytes of a connection. Adjacent buffers are merged, and a short queue needs no allocation.
class SendQueue {
 public:
  void append_buffer(Buffer buffer) {
    byte_count_ += buffer.size();
    if (buffers_.empty() || !buffers_.back().try_append(buffer)) buffers_.push_back(std::move(buffer));
  }

  /// Removes the first `size` bytes.
  void consume_bytes(size_t size) {
    byte_count_ -= size;
    while (size > 0 && size >= buffers_[first_index_].size())
      size -= std::exchange(buffers_[first_index_++], {}).size();
    if (size > 0) buffers_[first_index_].remove_prefix(size);
    if (2 * first_index_ >= buffers_.size()) {
      buffers_.erase(buffers_.begin(), buffers_.nth(std::exchange(first_index_, 0)));
    }
  }

  [[nodiscard]] std::span<const Buffer> get_buffers() const {
    return {buffers_.data() + first_index_, buffers_.size() - first_index_};
  }
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] bool empty() const { return byte_count_ == 0; }

 private:
  boost::container::small_vector<Buffer, 2> buffers_;
  size_t first_index_ = 0;
  size_t byte_count_ = 0;
};

}  // namespace chainps
