#include "checkpoint/range_writer.h"

#include <gtest/gtest.h>

#include "rows/heap_memory.h"
#include "unit/range/staged_log.h"

namespace chainps {
namespace {

class DiscardingFile final : public OutputFile {
 public:
  void append_bytes(Buffer /*bytes*/) override {}
  void sync_bytes(std::function<void(const Status&)> /*callback*/) override {}
  [[nodiscard]] size_t get_queued_bytes() const override { return 0; }
};

TEST(RangeWriter, WritesStagedFragmentsInSteps) {
  HeapMemory memory;
  RangeLog log(memory, kNoLogIndex);
  for (const Buffer& entry : build_large_push_entries({})) log.try_append(entry);
  log.apply_entries(log.get_last_index());

  Cut cut;
  RangeWriter writer({}, log, std::make_unique<DiscardingFile>(), cut);
  uint64_t written_bytes = 0;
  for (bool is_scanned = false; !is_scanned;) {
    is_scanned = writer.try_scan(kMiB);
    const uint64_t total_bytes = writer.get_records().get_byte_count();
    ASSERT_LE(total_bytes - std::exchange(written_bytes, total_bytes), 2 * kMiB);
  }
  EXPECT_GT(written_bytes, log.get_state().sessions.get_staged_bytes());
}

}  // namespace
}  // namespace chainps
