#include "checkpoint/range_reader.h"

#include "base/containers.h"
#include "base/error.h"
#include "base/test_hooks.h"
#include "range/range_state.h"
#include "range/stream_messages.h"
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

bool changes_definitions(const Buffer& request) {
  const Operation operation = get_header<RequestHeader>(request).operation;
  return operation == Operation::kCreateTable || operation == Operation::kAdvanceTime;
}

/// Repeats what the replica did, except that it applies no push beyond the cut.
class RangeReplay {
 public:
  /// `final_replay` has the time and the cutoffs at the end of the file. It is needed only if there are rows.
  RangeReplay(const Manifest& manifest, const RowSet& pushed_rows, const ImportSink& sink,
              const RangeReplay* final_replay = nullptr)
      : manifest_(manifest), pushed_rows_(pushed_rows), sink_(sink), final_replay_(final_replay) {}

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
        return state_->tables.set_copy_cursor(std::nullopt);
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
      const TableRecord* table = find_table(chunk->table);
      if (table == nullptr) continue;
      for (const RecordKind kind : kRecordKinds) {
        for (const std::byte* record : chunk->get_records(kind)) {
          add_output(table->id, {record, chunk->rows->get_record_bytes(kind)});
        }
        flush_output(*table, get_layout(kind));
      }
    }
  }

 private:
  void load_snapshot(const Buffer& frame) {
    std::optional<RangeSnapshot> snapshot = decode_snapshot_message(frame);
    const auto is_valid = [](const TableRecord& table) { return validate_table_record(table).is_ok(); };
    require_valid_frame(snapshot && std::ranges::all_of(snapshot->tables, is_valid), frame);
    snapshot_ = *std::move(snapshot);
    state_ = std::make_unique<RangeState>(memory_, snapshot_);
    state_->tables.set_copy_cursor(RowCursor{});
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
    TableSet& tables = state_->tables;
    const std::optional<ChunkView> chunk = view_chunk(frame, tables);
    require_valid_frame(chunk.has_value(), frame);
    const TableRecord* table = find_table(id);
    if (chunk->next) tables.set_copy_cursor(chunk->next);
    if (table == nullptr) return;
    const auto is_pushed = [&](uint64_t row_id) { return pushed_rows_.contains(get_ring_position(id, row_id)); };
    if (!chunk->next) {
      for_each_record(get_record_bytes(table->spec), chunk->records.front(), [&](uint64_t row_id, auto record) {
        if (is_pushed(row_id)) return tables.import_plain_records(id, record);
        output_.insert(output_.end(), record.begin(), record.end());
      });
      return flush_output(*table, ImportLayout::kPlainRows);
    }
    for (const RecordKind kind : kRecordKinds) {
      for_each_record(tables.find_table(id)->get_record_bytes(kind), chunk->records[to_underlying(kind)],
                      [&](uint64_t row_id, std::span<const std::byte> record) {
                        is_pushed(row_id) ? tables.import_records(id, kind, record) : add_output(id, record);
                      });
      flush_output(*table, get_layout(kind));
    }
  }

  static ImportLayout get_layout(RecordKind kind) {
    return kind == RecordKind::kRow ? ImportLayout::kRowsWithAges : ImportLayout::kPushCounters;
  }

  /// Invariant: all copies of a range yield the same rows, whenever they scanned them. So the final cutoff decides.
  void add_output(TableId table, std::span<const std::byte> record) {
    const TableSet& final_tables = final_replay_->state_->tables;
    const RowTable* rows = final_tables.find_table(table);
    if (rows != nullptr && rows->has_expired(record.data(), get_ring_position(table, read_record_id(record.data())))) {
      return;
    }
    std::byte* copy = &*output_.insert(output_.end(), record.begin(), record.end());
    set_write_time(copy, final_tables.get_time() - read_write_time(copy));
  }

  void flush_output(const TableRecord& table, ImportLayout layout) {
    if (!output_.empty()) sink_(table, layout, output_);
    output_.clear();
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
  const ImportSink& sink_;
  const RangeReplay* final_replay_;
  std::vector<std::byte> output_;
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
    if (get_frame_type(frame) == FrameType::kStreamBegin || (request && changes_definitions(*request))) {
      definition_frames_.push_back(frame.compact());
    }
    if (!request || get_header<RequestHeader>(*request).operation != Operation::kStage) return;
    for_each_section(*request, [this](const Section& section) {
      for (const uint64_t id : section.ids) pushed_rows_.insert(get_ring_position(section.header.table, id));
    });
  });
}

void RangeReader::read_rows(const RecordSink& sink) const {
  std::vector<std::byte> plain_records;
  read_records([&](const TableRecord& table, ImportLayout layout, std::span<const std::byte> records) {
    if (layout == ImportLayout::kPlainRows) return sink(table, records);
    if (layout == ImportLayout::kPushCounters) return;
    plain_records.clear();
    for_each_record(get_record_bytes(table.spec, layout), records, [&](uint64_t id, auto record) {
      plain_records.insert(plain_records.end(), record.begin(), record.begin() + sizeof(id));
      plain_records.insert(plain_records.end(), record.begin() + kRecordHeaderBytes, record.end());
    });
    sink(table, plain_records);
  });
}

void RangeReader::read_records(const ImportSink& sink) const {
  const auto replay_frame = [this](RangeReplay& replay, const Buffer& frame) {
    const bool is_entry = get_frame_type(frame) == FrameType::kRequest && frame.size() >= sizeof(RequestHeader);
    if (!is_entry || get_header<RequestHeader>(frame).index <= last_index_) replay.replay_frame(frame);
  };
  RangeReplay final_replay(manifest_, pushed_rows_, sink);
  for (const Buffer& frame : definition_frames_) replay_frame(final_replay, frame);
  RangeReplay replay(manifest_, pushed_rows_, sink, &final_replay);
  for_each_frame([&](const Buffer& frame) { replay_frame(replay, frame); });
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
