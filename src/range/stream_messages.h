#pragma once

#include <deque>

#include "range/range_log.h"
#include "range/row_scan.h"
#include "wire/chain_messages.h"

// The frames that copy a range's state, to a joiner or to a file.
namespace chainps {

/// The staged fragments that a stream has yet to send. They can amount to gigabytes, and copying them in one loop
/// iteration would get the server evicted, so they are only referenced until they are taken.
///
/// Invariant: the reader applies no entry before it has all of them, because an entry may commit one. The entries wait
/// in memory meanwhile, so the writer adds their size to the credit, which bounds them by the size of the fragments.
class FragmentBacklog {
 public:
  FragmentBacklog() = default;
  /// Takes the fragments as of the applied index.
  explicit FragmentBacklog(const RangeLog& log);

  [[nodiscard]] bool empty() const { return fragments_.empty(); }
  void add_credit(size_t byte_count) { credit_bytes_ += byte_count; }
  /// Whether the credit covers the next fragment.
  [[nodiscard]] bool has_credit() const { return !empty() && fragments_.front().size() <= credit_bytes_; }
  /// Returns the next kStreamFragment, and deducts it from the credit if that covers it.
  Buffer take_message(const ChainMessageBuilder& messages);

 private:
  std::deque<Buffer> fragments_;
  FragmentFilter filter_;
  size_t credit_bytes_ = 0;
};

/// Returns a kStreamBegin: all but the staged fragments and the rows, as of the applied index.
Buffer build_begin_message(const ChainMessageBuilder& messages, const RangeLog& log);
Buffer build_chunk_message(const ChainMessageBuilder& messages, const RowChunk& chunk, uint64_t chunk_number = 0);

/// The body of a kStreamEcho.
struct StreamEcho {
  uint64_t chunk_number = 0;
  std::optional<RowCursor> resumed_cursor;  // The joiner has kept the rows before it from an earlier epoch.
};
Buffer build_echo_message(const ChainMessageBuilder& messages, LogIndex index, const StreamEcho& echo);

/// The body of a kStreamChunk.
struct ChunkView {
  std::array<std::span<const std::byte>, kRecordKinds.size()> records;  // By RecordKind.
  /// Nullopt up to format version 3, where a chunk has plain records in the order of their creation. Such a stream
  /// has no deletions, and later chunks hold all rows that its entries create.
  std::optional<RowCursor> next;
};
/// Returns nullopt unless `message` holds whole records of one of `tables`.
std::optional<ChunkView> view_chunk(const Buffer& message, const TableSet& tables);

/// Applies one message or entry of a stream to the copy `log`, which kStreamBegin creates.
/// Returns false if earlier frames are missing.
[[nodiscard]] bool load_stream_message(const Buffer& frame, MemorySource& memory, std::unique_ptr<RangeLog>& log);
/// The same for a log that nothing else sweeps. It frees expired rows faster than the messages create others, because
/// a file's entries may create several times the rows that ever were live together.
[[nodiscard]] bool replay_stream_message(const Buffer& frame, MemorySource& memory, std::unique_ptr<RangeLog>& log);

}  // namespace chainps
