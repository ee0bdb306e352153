// No loop iteration may copy all staged fragments of a range: they can amount to gigabytes.
#include "range/digest.h"
#include "unit/node/scripted_server.h"
#include "unit/range/staged_log.h"

namespace chainps {
namespace {

using StagedFragmentsTest = ScriptedServerTest;

TEST_F(StagedFragmentsTest, ACopySendsThemWithinItsWindowAndBeforeItAppliesEntries) {
  start_server(3);
  const ConnectionId upstream = open_link_from(2);
  deliver_frame(upstream, build_message(FrameType::kSync, kNoLogIndex));
  const std::vector<Buffer> entries = build_large_push_entries(make_header({}));
  for (const Buffer& entry : entries) deliver_frame(upstream, entry);

  get_range().epoch = Epoch{2};
  get_range().members = make_ids({3});
  get_range().joiners = make_ids({4});
  get_range().former_members = {{ServerId{1}, Epoch{2}}, {ServerId{2}, Epoch{2}}};
  publish_map();
  const ConnectionId joiner = transport_.find_connection("s4:1");
  deliver_frame(joiner, encode_message(LinkPing{}));
  deliver_frame(client_, allocate_frame(make_header(Operation::kCommit), 0));
  const auto send_echo = [&](uint64_t chunk_number) {
    deliver_frame(
        joiner, build_echo_message({get_range().id, get_range().epoch}, LogIndex{entries.size() + 1}, {chunk_number}));
  };
  take_reply_codes();
  send_echo(0);
  EXPECT_THAT(take_reply_codes(), testing::ElementsAre(ReplyCode::kOk));

  for (size_t fragment_count = 0;;) {
    const std::vector<uint64_t> chunk_numbers = take_indexes(FrameType::kStreamFragment);
    ASSERT_FALSE(chunk_numbers.empty());
    ASSERT_LE(chunk_numbers.size() * 256 * kKiB, ServerLimits{}.copy_window_bytes + 256 * kKiB);
    fragment_count += chunk_numbers.size();
    if (fragment_count == kStagedFragmentCount) break;
    EXPECT_THAT(take_indexes(FrameType::kStreamApply), testing::IsEmpty());
    send_echo(chunk_numbers.back());
  }
  EXPECT_THAT(take_indexes(FrameType::kStreamApply), testing::ElementsAre(entries.size() + 1));
}

/// Keeps the bytes of its only file, and completes a sync when the test says so.
class ManualFileSystem final : public FileSystem {
 public:
  using Callback = std::function<void(const Status&)>;
  using ListCallback = std::function<void(const Status&, std::vector<std::string>)>;

  std::unique_ptr<OutputFile> create_file(const std::string& /*path*/) override {
    return std::make_unique<File>(*this);
  }
  std::unique_ptr<InputFile> open_file(const std::string& /*path*/) override { std::abort(); }
  void replace_file(const std::string& /*path*/, Buffer /*content*/, Callback /*callback*/) override { std::abort(); }
  void publish_file(const std::string& /*path*/, Buffer /*content*/,
                    std::function<void(const Status&)> /*callback*/) override {
    std::abort();
  }
  void remove_file(const std::string& /*path*/) override {}
  void list_directory(const std::string& /*path*/, ListCallback /*callback*/) override { std::abort(); }

  std::vector<std::byte> content;
  Callback sync_callback;

 private:
  struct File final : OutputFile {
    explicit File(ManualFileSystem& parent) : parent(parent) {}

    void append_bytes(Buffer bytes) override {
      std::ranges::copy(bytes.get_bytes(), std::back_inserter(parent.content));
    }
    void sync_bytes(Callback callback) override { parent.sync_callback = std::move(callback); }
    [[nodiscard]] size_t get_queued_bytes() const override { return 0; }

    ManualFileSystem& parent;
  };
};

TEST_F(StagedFragmentsTest, ASnapshotWritesThemInStepsWhileTheyAreCommitted) {
  RangeLog log(memory_, kNoLogIndex);
  const std::vector<Buffer> entries = build_large_push_entries({});
  for (const Buffer& entry : entries) log.try_append(entry);
  log.apply_entries(log.get_last_index());

  ManualFileSystem files;
  DataDirectory directory(files, {}, transport_, map_, ServerId{1});
  const DiskContext disk{transport_, memory_, directory, kMiB, kGiB};
  log.set_persistence(std::make_unique<ReplicaWriter>(disk, Arc{}, log));
  RequestHeader commit = get_header<RequestHeader>(entries.back());
  commit.operation = Operation::kCommit;
  commit.commit.sequence = 1;
  for (size_t written_bytes = 0; !log.get_durable_index(); std::exchange(files.sync_callback, {})({})) {
    // A step also writes twice the rows that entries have created, three fragments at a time.
    ASSERT_LE(files.content.size() - std::exchange(written_bytes, files.content.size()), 4 * kMiB);
    commit.index = log.get_last_index() + 1;
    log.try_append(allocate_frame(commit, 0));
    log.apply_entries(commit.index);
    transport_.advance_time(0s);
  }

  RecordReader reader;
  reader.supply_bytes(Buffer::copy_from(files.content));
  std::unique_ptr<RangeLog> loaded_log;
  while (const auto frame = reader.read_frame()) {
    if (get_frame_type(*frame) == FrameType::kSyncMarker) continue;
    ASSERT_TRUE(load_stream_message(*frame, memory_, loaded_log));
  }
  loaded_log->apply_entries(log.get_applied_index());
  const auto compute_state_digest = [](const RangeLog& replica) {
    return std::get<DigestReply>(compute_digest(replica.get_state(), {}, {}).body).digest;
  };
  EXPECT_EQ(loaded_log->get_state().tables.get_row_count(), log.get_state().tables.get_row_count());
  EXPECT_GT(log.get_state().tables.get_row_count(), 0);
  EXPECT_EQ(compute_state_digest(*loaded_log), compute_state_digest(log));
  log.set_persistence(nullptr);
}

}  // namespace
}  // namespace chainps
