// An entry of just over half a segment takes a whole one, which the limits of the logs must count.
#include "unit/node/scripted_server.h"

namespace chainps {
namespace {

constexpr size_t kEntryBodyBytes = Buffer::kBlockBytes / 2;

class SegmentCountingMemory final : public MemorySource {
 public:
  std::byte* allocate(size_t byte_count) override { return heap_.allocate(byte_count); }
  void deallocate(std::byte* memory, size_t byte_count) override { heap_.deallocate(memory, byte_count); }
  std::shared_ptr<std::byte[]> allocate_log_segment(size_t byte_count) override {
    segment_bytes += byte_count;
    return MemorySource::allocate_log_segment(byte_count);
  }
  [[nodiscard]] size_t get_allocated_bytes() const override { return heap_.get_allocated_bytes(); }
  [[nodiscard]] size_t get_limit_bytes() const override { return heap_.get_limit_bytes(); }

  size_t segment_bytes = 0;

 private:
  HeapMemory heap_;
};

TEST(LogMemory, AReplayLogCountsItsSegments) {
  SegmentCountingMemory memory;
  size_t total_bytes = 0;
  {
    ReplayLog log(memory, total_bytes, kFirstEpoch, {});
    for (int count = 0; count < 20; ++count) log.append_entry(allocate_frame(RequestHeader{}, kEntryBodyBytes));
    EXPECT_GE(total_bytes + Buffer::kBlockBytes, memory.segment_bytes);
  }
  EXPECT_EQ(total_bytes, 0);
}

using JoinerLogMemoryTest = ScriptedServerTest;

TEST_F(JoinerLogMemoryTest, TheSegmentsStayWithinTheLimit) {
  constexpr size_t kLimitBytes = 4 * kMiB;
  SegmentCountingMemory memory;
  server_ = ServerId{4};
  node_.emplace(transport_, memory, file_system_,
                ServerNodeOptions{.info = map_.find_server(server_)->info,
                                  .manager_addresses = {"manager"},
                                  .limits = {.joiner_log_bytes = kLimitBytes}});
  transport_.advance_time(0s);
  publish_map();
  get_range().epoch = Epoch{2};
  get_range().members = make_ids({1, 2});
  get_range().joiners = make_ids({4});
  get_range().former_members = {{ServerId{3}, Epoch{2}}};
  map_.record_serving_epoch(get_range());
  publish_map();

  const ConnectionId tail = open_link_from(2);
  HeapMemory tail_memory;
  deliver_frame(tail, build_begin_message({get_range().id, get_range().epoch}, RangeLog(tail_memory, kNoLogIndex)));
  RequestHeader header = make_header(Operation::kCommit);
  for (int count = 0; count < 40; ++count) {
    ++header.index;
    deliver_frame(tail, allocate_frame(header, kEntryBodyBytes));
  }
  EXPECT_GE(memory.segment_bytes, kLimitBytes);
  EXPECT_LE(memory.segment_bytes, kLimitBytes + Buffer::kBlockBytes);
  node_.reset();
}

}  // namespace
}  // namespace chainps
