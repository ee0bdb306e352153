#include "checkpoint/range_reader.h"

#include "base/containers.h"
#include "base/error.h"
#include "base/test_hooks.h"
#include "range/range_state.h"
#include "range/row_scan.h"
#include "rows/heap_memory.h"
#include "wire/chain_messages.h"
#include "wire/record_file.h"
#include "wire/row_records.h"
#include "wire/sections.h"

namespace chainps {
namespace {

using RowSet = boost::unordered_flat_set<RingPosition>;

void require_valid_frame(bool is_valid, const Buffer& frame) {
  if (is_valid) return;
  throw_error(StatusCode::kDataLoss, "a record of type {} and size {} is malformed or out of order",
              to_underlying(get_frame_type(frame)), frame.size());
}

/// Returns the validated request in a log entry or a kStreamFragment, and nullopt for another frame.
std::optional<Buffer> extract_request(const Buffer& frame) {
  const FrameType type = get_frame_type(frame);
  require_valid_frame(type == FrameType::kRequest || is_valid_chain_message(frame), frame);
  if (type != FrameType::kRequest && type != FrameType::kStreamFragment) return std::nullopt;
  Buffer request = type == FrameType::kRequest ? frame : get_chain_body(frame);
  require_valid_frame(validate_request(request).is_ok(), frame);
  return request;
}

/// Repeats what the replica did, except that it applies no push beyond the cut.
class RangeReplay {
 public:
  RangeReplay(const Manifest& manifest, const RowSet& pushed_rows, const RecordSink& sink)
      : manifest_(manifest), pushed_rows_(pushed_rows), sink_(sink) {}

  void replay_frame(const Buffer& frame) {
    require_valid_frame((get_frame_type(frame) == FrameType::kStreamBegin) == !state_, frame);
    const std::optional<Buffer> request = extract_request(frame);
    switch (get_frame_type(frame)) {
      case FrameType::kStreamBegin:
        return load_snapshot(frame);
      case FrameType::kStreamFragment:
        return load_fragment(*request);
      case FrameType::kStreamChunk:
        return load_chunk(frame);
      case FrameType::kRequest:
        snapshot_.sessions.clear();  // No staged fragment follows an entry.
        state_->apply_entry(frame);
        return;
      case FrameType::kStreamEnd:
        return state_->tables.set_missing_rows(MissingRows::kCreate);
      case FrameType::kCheckpointStop:
        return enforce_cut();
      default:
        require_valid_frame(false, frame);
    }
  }

  void finish_replay() {
    if (!state_) throw_error(StatusCode::kDataLoss, "the file has no records");
    for (const auto& [worker, commit] : manifest_.cut) state_->sessions.advance_commit(worker, commit);
    RowScan scan;
    while (const std::optional<RowChunk> chunk = scan.take_chunk(state_->tables, Buffer::kBlockBytes)) {
      const Buffer records = Buffer::allocate(chunk->get_byte_count());
      chunk->export_records(records.data());
      if (const TableRecord* table = find_table(chunk->table)) sink_(*table, records.get_bytes());
    }
  }

 private:
  void load_snapshot(const Buffer& frame) {
    std::optional<RangeSnapshot> snapshot = decode_snapshot_message(frame);
    const auto is_valid = [](const TableRecord& table) { return validate_table_record(table).is_ok(); };
    require_valid_frame(snapshot && std::ranges::all_of(snapshot->tables, is_valid), frame);
    snapshot_ = *std::move(snapshot);
    state_ = std::make_unique<RangeState>(memory_, snapshot_);
    state_->tables.set_missing_rows(MissingRows::kSkip);
  }

  void load_fragment(const Buffer& fragment) {
    const auto& header = get_header<RequestHeader>(fragment);
    require_valid_frame(header.operation == Operation::kStage &&
                            find_element(snapshot_.sessions, header.worker, &SessionRecord::worker) != nullptr,
                        fragment);
    for_each_section(fragment, [&](const Section& section) {
      const TableId id = section.header.table;
      if (id == kPlaceholderTable || state_->tables.get_dropped_tables().contains(id)) return;
      const TableRecord* table = find_element(snapshot_.tables, id, &TableRecord::id);
      require_valid_frame(table != nullptr && get_section_dim(table->spec, section.header.kind) == section.header.dim,
                          fragment);
    });
    state_->sessions.restore_fragment(fragment);
  }

  void load_chunk(const Buffer& frame) {
    const TableId id = get_header<ChainHeader>(frame).table;
    require_valid_frame(state_->tables.get_tables().contains(id), frame);
    const TableRecord* table = find_table(id);
    if (table == nullptr) return;
    const Buffer body = get_chain_body(frame);
    require_valid_frame(body.size() % get_record_bytes(table->spec) == 0, frame);
    const std::byte* run_start = body.data();  // Of the rows that are final.
    for_each_record(get_record_bytes(table->spec), body.get_bytes(),
                    [&](uint64_t row_id, std::span<const std::byte> record) {
                      if (!pushed_rows_.contains(get_ring_position(id, row_id))) return;
                      state_->tables.import_records(id, record);
                      sink_(*table, {std::exchange(run_start, record.data() + record.size()), record.data()});
                    });
    sink_(*table, {run_start, body.data() + body.size()});
  }

  /// `id` is a table of the range. Returns null if it was dropped before the checkpoint ended.
  [[nodiscard]] const TableRecord* find_table(TableId id) const {
    const TableRecord* table = find_element(manifest_.tables, id, &TableRecord::id);
    if (table != nullptr && table->get_spec(0) != state_->tables.get_record(id).get_spec(0)) {
      throw_error(StatusCode::kDataLoss, "table {:?} has another definition in the manifest", table->spec.name);
    }
    return table;
  }

  void enforce_cut() {
    Cut cut;
    cut.add_commits(manifest_.cut);
    state_->tables.set_fragment_filter([cut = std::move(cut)](const RequestHeader& fragment) {
      return cut.contains_push(fragment.worker, fragment.sequence) || is_bug_seeded("restore_beyond_cut");
    });
  }

  const Manifest& manifest_;
  const RowSet& pushed_rows_;
  const RecordSink& sink_;
  HeapMemory memory_;
  RangeSnapshot snapshot_;
  std::unique_ptr<RangeState> state_;
};

}  // namespace

RangeReader::RangeReader(const Manifest& manifest, const RangeFile& file, ByteSource source)
    : manifest_(manifest), file_(file), source_(std::move(source)) {
  bool is_stopped = false;
  for_each_frame([&](const Buffer& frame) {
    const std::optional<Buffer> request = extract_request(frame);
    if (get_frame_type(frame) == FrameType::kCheckpointStop && std::exchange(is_stopped, true)) {
      last_index_ = get_header<ChainHeader>(frame).index;
    }
    if (!request || get_header<RequestHeader>(*request).operation != Operation::kStage) return;
    for_each_section(*request, [this](const Section& section) {
      for (const uint64_t id : section.ids) pushed_rows_.insert(get_ring_position(section.header.table, id));
    });
  });
}

void RangeReader::read_rows(const RecordSink& sink) const {
  RangeReplay replay(manifest_, pushed_rows_, sink);
  for_each_frame([&](const Buffer& frame) {
    const bool is_entry = get_frame_type(frame) == FrameType::kRequest && frame.size() >= sizeof(RequestHeader);
    if (!is_entry || get_header<RequestHeader>(frame).index <= last_index_) replay.replay_frame(frame);
  });
  replay.finish_replay();
}

void RangeReader::for_each_frame(const std::function<void(const Buffer&)>& visitor) const {
  RecordReader reader;
  uint64_t offset = 0;
  for (Buffer bytes; !(bytes = source_(offset)).empty(); offset += bytes.size()) {
    reader.supply_bytes(bytes);
    while (const std::optional<Buffer> frame = reader.read_frame()) visitor(*frame);
    throw_if_error(reader.get_status());
  }
  if (offset != file_.byte_count) {
    throw_error(StatusCode::kDataLoss, "the file has {} bytes, but the manifest expects {}", offset, file_.byte_count);
  }
  if (reader.get_byte_count() != offset || reader.get_checksum() != file_.checksum) {
    throw_error(StatusCode::kDataLoss, "the file's checksum differs from the manifest's");
  }
}

}  // namespace chainps
