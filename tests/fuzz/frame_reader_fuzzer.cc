// Readers that share an arena receive the input at different read sizes. Each must return the frames of split_frames().
#include <algorithm>
#include <deque>

#include "base/check.h"
#include "fuzz/fuzz_target.h"
#include "net/frame_reader.h"
#include "wire/request.h"

namespace chainps {
namespace {

struct Stream {
  Stream(ReceiveArena& arena, size_t read_size, std::span<const std::byte> input)
      : reader(arena), read_size(read_size), unread_bytes(input) {}

  FrameReader reader;
  size_t read_size;
  std::span<const std::byte> unread_bytes;
  std::vector<Buffer> frames;

  void read_once() {
    if (unread_bytes.empty()) return;
    const ReceiveRegions regions = reader.prepare_read();
    const auto bytes = unread_bytes.first(std::min({read_size, unread_bytes.size(), regions.size()}));
    const size_t first_size = std::min(bytes.size(), regions.first.size());
    std::ranges::copy(bytes.first(first_size), regions.first.begin());
    std::ranges::copy(bytes.subspan(first_size), regions.second.begin());
    reader.finish_read(bytes.size());
    unread_bytes = unread_bytes.subspan(bytes.size());
    try {
      for (Buffer frame; !(frame = reader.take_frame(kMaxRequestBytes)).empty();) frames.push_back(frame);
    } catch (const ConnectionFailure&) {
      unread_bytes = {};
    }
  }
};

Buffer make_filled_frame(size_t size) {
  Buffer frame = allocate_frame(FrameType::kRequest, size);
  std::ranges::fill(get_body<FrameHeader>(frame), static_cast<std::byte>(size));
  return frame;
}

}  // namespace

std::vector<FuzzInput> generate_seeds() {
  return {concatenate_frames({make_filled_frame(24), make_filled_frame(8), make_filled_frame(200)})};
}

void run_input(std::span<const std::byte> input) {
  ReceiveArena arena;
  std::deque<Stream> streams;
  for (const size_t read_size : {3, 13, 64, 4096}) streams.emplace_back(arena, read_size, input);
  while (!streams.front().unread_bytes.empty()) std::ranges::for_each(streams, &Stream::read_once);

  const std::vector<Buffer> expected_frames = split_frames(input);
  for (const Stream& stream : streams) {
    CHAINPS_CHECK(stream.frames.size() == expected_frames.size());
    CHAINPS_CHECK(concatenate_frames(stream.frames) == concatenate_frames(expected_frames));
  }
}

}  // namespace chainps
