#include "disk/log_writer.h"

#include <deque>

#include "unit/node/scripted_server.h"

namespace chainps {
namespace {

class LogWriterTest : public ScriptedServerTest {
 protected:
  /// The first of `file_count` writers is under test. Time is at the start of a round.
  void create_writers(size_t file_count) {
    while (writers_.size() < file_count) {
      writers_.emplace_back(transport_, directory_, directory_.allocate_file({}, DataFileKind::kSnapshot),
                            [this](const LogWriter&) { ++sync_count_; });
    }
    transport_.advance_time(16ms - transport_.get_time().time_since_epoch() % 16ms);
  }

  void append_entry(ClientId client, size_t body_bytes = kKiB) {
    writers_.front().append_frame(allocate_frame(RequestHeader{.client = client}, body_bytes));
    writers_.front().request_sync(++last_index_);
  }

  /// Each has another client.
  void append_entries(size_t entry_count, size_t body_bytes = kKiB) {
    for (size_t count = 0; count < entry_count; ++count) {
      append_entry(ClientId{to_underlying(last_index_) + 1}, body_bytes);
    }
    transport_.advance_time(0s);
  }

  [[nodiscard]] bool is_synced() const { return writers_.front().get_synced_index() == last_index_; }

  DataDirectory directory_{file_system_, {}, transport_, map_, ServerId{1}};
  std::deque<LogWriter> writers_;
  LogIndex last_index_{};
  size_t sync_count_ = 0;
};

TEST_F(LogWriterTest, RoundsBoundTheSyncsOfABusyFileByTheNumberOfFiles) {
  for (const auto& [file_count, interval] : {std::pair(1, 1ms), {8, 4ms}, {200, 16ms}}) {
    create_writers(file_count);
    append_entries(2);
    sync_count_ = 0;
    for (Duration time{}; time < 160ms; time += 100us) {
      append_entries(1);
      transport_.advance_time(100us);
    }
    EXPECT_EQ(sync_count_, 160ms / interval) << file_count;
    EXPECT_TRUE(is_synced());
  }
}

TEST_F(LogWriterTest, ALoneClientWaitsOnlyForTheRoundAfterABurst) {
  create_writers(64);
  append_entries(2);
  EXPECT_TRUE(is_synced());
  append_entries(1);
  EXPECT_FALSE(is_synced());
  transport_.advance_time(16ms);
  for (int count = 0; count < 10; ++count) {
    EXPECT_TRUE(is_synced());
    append_entries(1);
  }
}

TEST_F(LogWriterTest, RequestsOfOneClientAndEntriesWithoutAClientStartNoRounds) {
  create_writers(64);
  for (int count = 0; count < 10; ++count) {
    for (const ClientId client : {ClientId{}, ClientId{7}, ClientId{}, ClientId{7}}) append_entry(client);
    transport_.advance_time(0s);
    EXPECT_TRUE(is_synced());
  }
}

TEST_F(LogWriterTest, ABulkWriteWaitsForNoRound) {
  create_writers(64);
  append_entries(2);
  append_entries(2);
  EXPECT_FALSE(is_synced());
  append_entries(1, 256 * kKiB);
  EXPECT_TRUE(is_synced());
}

}  // namespace
}  // namespace chainps
