#include "base/check.h"
#include "checkpoint/range_reader.h"
#include "fuzz/fuzz_target.h"
#include "range/stream_messages.h"
#include "rows/heap_memory.h"
#include "unit/wire/request_builder.h"
#include "wire/record_file.h"
#include "wire/row_records.h"

// An input is a manifest's frame, then a range file's frames. They get valid checksums, which mutation cannot find.
namespace chainps {
namespace {

class MemoryFile final : public OutputFile {
 public:
  explicit MemoryFile(FuzzInput& content) : content_(content) {}

  void append_bytes(Buffer bytes) override {
    content_.insert(content_.end(), bytes.data(), bytes.data() + bytes.size());
  }
  void sync_bytes(std::function<void(const Status&)> /*callback*/) override {}
  [[nodiscard]] size_t get_queued_bytes() const override { return 0; }

 private:
  FuzzInput& content_;
};

/// Returns whether the files are valid.
bool read_files(const Buffer& manifest_file, const RangeFile& file, std::span<const std::byte> content) {
  constexpr size_t kPieceBytes = 61;
  try {
    const Manifest manifest = decode_manifest_file(manifest_file, kManifestName);
    const RangeReader reader(manifest, file, [&](uint64_t offset) {
      return Buffer::copy_from(content.subspan(offset, std::min(kPieceBytes, content.size() - offset)));
    });
    const auto check_records = [](const TableRecord& table, std::span<const std::byte> records, auto... /*times*/) {
      CHAINPS_CHECK(records.size() % get_record_bytes(table.spec) == 0);
    };
    reader.is_increment() ? reader.read_changes(check_records, [](const auto&... /*deletions*/) {})
                          : reader.read_rows(check_records);
    return true;
  } catch (const Error&) {
    return false;
  }
}

bool read_frames(const std::vector<Buffer>& frames) {
  FuzzInput content;
  RecordWriter writer(std::make_unique<MemoryFile>(content));
  for (const Buffer& frame : std::span(frames).subspan(1)) writer.append_frame(frame);
  const RangeFile file{.byte_count = writer.get_byte_count(), .checksum = writer.get_checksum()};
  const Buffer manifest_file = encode_record_file(frames.front());
  const bool is_valid = read_files(manifest_file, file, content);

  content[file.checksum % content.size()] ^= std::byte{1};
  CHAINPS_CHECK(!read_files(manifest_file, file, content));
  return is_valid;
}

}  // namespace

std::vector<FuzzInput> generate_seeds() {
  constexpr WorkerId kWorker{7};
  const TableRecord table{kTable, {"table", 2, Optimizer::make_adagrad(1)}};
  const auto build_push = [&](uint64_t sequence) {
    const RequestHeader header{
        .operation = Operation::kStage, .worker = kWorker, .commit = {sequence - 1}, .sequence = sequence};
    return build_row_request(header, {sequence, sequence + 1}, table.spec.dim, 1);
  };
  HeapMemory memory;
  RangeLog log(memory, kNoLogIndex, {.tables = {table}, .sessions = {{.worker = kWorker, .is_open = true}}});
  for (const uint64_t sequence : {1, 2}) log.get_state().apply_entry(build_push(sequence));

  const ChainMessageBuilder messages;
  std::vector frames{build_begin_message(messages, log), FragmentBacklog(log).take_message(messages)};
  frames.insert(frames.begin(),
                encode_message(Manifest{.tables = {table}, .cut = {{kWorker, {3}}}, .ranges = {{RangeFile{}}}}));
  frames.insert(frames.end(), {build_chunk_message(messages, *RowScan().take_chunk(log.get_state().tables, kKiB)),
                               messages.build_message(FrameType::kStreamEnd), build_push(3),
                               messages.build_message(FrameType::kCheckpointStop), build_push(4), build_push(5)});
  CHAINPS_CHECK(read_frames(frames));
  std::vector increment = frames;
  const std::array<uint64_t, 2> deleted_ids = {1, 9};
  increment.insert(increment.begin() + 2, {messages.build_message(FrameType::kIncrementBegin),
                                           messages.build_message(FrameType::kDeletedRows, kNoLogIndex,
                                                                  std::as_bytes(std::span(deleted_ids)))});
  CHAINPS_CHECK(read_frames(increment));
  return {concatenate_frames(frames), concatenate_frames(increment)};
}

void run_input(std::span<const std::byte> input) {
  if (const std::vector<Buffer> frames = split_frames(input); !frames.empty()) read_frames(frames);
}

}  // namespace chainps
