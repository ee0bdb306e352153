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
  return operation == Operation::kCreateTable || operation == Operation::kAdvanceTime ||
         operation == Operation::kAdvanceWriteTime;
}

/// Invariant: all copies of a range yield the same rows, whenever they scanned them. So the final cutoff decides.
WriteRank find_cutoff(const RangeTimeState& state, TableId table) {
  const auto found = std::ranges::lower_bound(state.cutoffs, table, {}, &TableCutoff::table);
  return found != state.cutoffs.end() && found->table == table ? found->cutoff : 0;
}

/// Passes the rows among `records` to `sink`, and their ages or write times separately.
void split_records(const TableRecord& table, ImportLayout layout, std::span<const std::byte> records,
                   const ChangeSink& sink) {
  if (layout == ImportLayout::kPlainRows) return sink(table, records, {});
  if (layout == ImportLayout::kPushCounters) return;
  std::vector<std::byte> plain_records;
  plain_records.reserve(records.size());
  std::vector<RowTime> times;
  for_each_record(get_record_bytes(table.spec, layout), records, [&](uint64_t id, auto record) {
    plain_records.insert(plain_records.end(), record.begin(), record.begin() + sizeof(id));
    plain_records.insert(plain_records.end(), record.begin() + kRecordHeaderBytes, record.end());
    times.push_back(read_write_time(record.data()));
  });
  sink(table, plain_records, times);
}

/// Moves the records for which `predicate(id, record)` holds to the front, and returns them.
template <class Predicate>
std::span<std::byte> keep_records_if(size_t record_bytes, std::span<std::byte> records, const Predicate& predicate) {
  std::byte* end = records.data();
  for_each_record(record_bytes, records, [&](uint64_t id, std::span<const std::byte> record) {
    if (!predicate(id, record.data())) return;
    if (end != record.data()) std::ranges::copy(record, end);
    end += record_bytes;
  });
  return {records.data(), end};
}

/// Repeats what the replica did, except that it applies no push beyond the cut.
class RangeReplay {
 public:
  /// Yields the records of `tables`, with their write times.
  RangeReplay(const Manifest& manifest, const std::vector<TableRecord>& tables, const RowSet& pushed_rows,
              const ReplaySink& sink)
      : manifest_(manifest), tables_(tables), pushed_rows_(pushed_rows), sink_(sink) {}

  [[nodiscard]] RangeTimeState get_time_state() const {
    return state_ ? state_->tables.get_time_state() : RangeTimeState{};
  }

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
      case FrameType::kDeletedRows:
        return;
      case FrameType::kIncrementBegin:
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
          add_output({record, chunk->rows->get_record_bytes(kind)});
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
        add_output(record);
      });
      return flush_output(*table, ImportLayout::kPlainRows);
    }
    for (const RecordKind kind : kRecordKinds) {
      for_each_record(tables.find_table(id)->get_record_bytes(kind), chunk->records[to_underlying(kind)],
                      [&](uint64_t row_id, std::span<const std::byte> record) {
                        is_pushed(row_id) ? tables.import_records(id, kind, record) : add_output(record);
                      });
      flush_output(*table, get_layout(kind));
    }
  }

  static ImportLayout get_layout(RecordKind kind) {
    return kind == RecordKind::kRow ? ImportLayout::kRowsWithAges : ImportLayout::kPushCounters;
  }

  void add_output(std::span<const std::byte> record) { output_.insert(output_.end(), record.begin(), record.end()); }

  void flush_output(const TableRecord& table, ImportLayout layout) {
    if (!output_.empty()) sink_(table, layout, output_);
    output_.clear();
  }

  /// `id` is a table of the range. Returns null if it was dropped before the checkpoint ended.
  [[nodiscard]] const TableRecord* find_table(TableId id) const {
    const TableRecord* table = find_element(tables_, id, &TableRecord::id);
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
  const std::vector<TableRecord>& tables_;
  const RowSet& pushed_rows_;
  const ReplaySink& sink_;
  std::vector<std::byte> output_;
  HeapMemory memory_;
  RangeSnapshot snapshot_;
  std::unique_ptr<RangeState> state_;
};

}  // namespace

RangeReader::RangeReader(const Manifest& manifest, const RangeFile& file, ByteSource source)
    : manifest_(manifest), file_(file), source_(std::move(source)) {
  bool is_stopped = false;
  std::vector<Buffer> definition_frames;  // Those that determine the tables and their cutoffs.
  for_each_frame([&](const Buffer& frame) {
    const std::optional<Buffer> request = extract_request(frame);
    if (get_frame_type(frame) == FrameType::kCheckpointStop && std::exchange(is_stopped, true)) {
      last_index_ = get_header<ChainHeader>(frame).index;
    }
    if (get_frame_type(frame) == FrameType::kStreamBegin || (request && changes_definitions(*request))) {
      definition_frames.push_back(frame.compact());
    }
    index_frame(request.value_or(frame));
  });
  // The writer may have omitted the record of such an id, because it had expired after the end.
  erase_if(named_rows_, [this](const auto& entry) { return entry.second > last_index_; });
  const ReplaySink no_sink;
  RangeReplay replay(manifest_, manifest_.tables, pushed_rows_, no_sink);
  for (const Buffer& frame : definition_frames) {
    if (!is_beyond_end(frame)) replay.replay_frame(frame);
  }
  final_time_state_ = replay.get_time_state();
}

void RangeReader::index_frame(const Buffer& frame) {
  const FrameType type = get_frame_type(frame);
  // After a split, both parts keep the staged fragments of the whole.
  const auto add_named_row = [this](TableId table, uint64_t id, LogIndex index) {
    if (is_increment_ && file_.arc.contains(get_ring_position(table, id))) {
      LogIndex& first_index = named_rows_.try_emplace({table, id}, index).first->second;
      first_index = std::min(first_index, index);
    }
  };
  if (type == FrameType::kIncrementBegin) {
    require_valid_frame(!std::exchange(is_increment_, true) && pushed_rows_.empty(), frame);
  } else if (type == FrameType::kDeletedRows) {
    const Buffer ids = get_chain_body(frame);
    require_valid_frame(is_increment_ && ids.size() % sizeof(uint64_t) == 0, frame);
    for_each_record(sizeof(uint64_t), ids.get_bytes(),
                    [&](uint64_t id, auto) { add_named_row(get_header<ChainHeader>(frame).table, id, kNoLogIndex); });
  } else if (type == FrameType::kRequest && get_header<RequestHeader>(frame).operation == Operation::kStage) {
    for_each_section(frame, [&](const Section& section) {
      for (const uint64_t id : section.ids) {
        pushed_rows_.insert(get_ring_position(section.header.table, id));
        add_named_row(section.header.table, id, get_header<RequestHeader>(frame).index);
      }
    });
  }
}

WriteRank RangeReader::get_cutoff(TableId table) const { return find_cutoff(final_time_state_, table); }

void RangeReader::read_rows(const RecordSink& sink) const {
  read_records([&](const TableRecord& table, ImportLayout layout, std::span<const std::byte> records) {
    split_records(table, layout, records, [&](const TableRecord&, auto rows, auto /*ages*/) { sink(table, rows); });
  });
}

// The newest file that has or names an id decides its record. All files of a range have the same clock, because a
// replica writes an increment only on its own history.
void RangeReader::read_records(const ImportSink& sink) const {
  if (needs_ancestor()) throw_error(StatusCode::kDataLoss, "the file is an increment, and its parent is unknown");
  const RowTime clock_time = final_time_state_.clock_time;
  boost::unordered_flat_set<RowKey> decided_rows;
  for (size_t depth = 0; depth <= ancestors_.size(); ++depth) {
    const RangeReader& reader = depth == 0 ? *this : ancestors_[depth - 1];
    reader.replay_file(*this, [&](const TableRecord& table, ImportLayout layout, std::span<std::byte> records) {
      const size_t record_bytes = get_record_bytes(table.spec, layout);
      const auto is_current = [&](uint64_t id, const std::byte* /*record*/) {
        if (!file_.arc.contains(get_ring_position(table.id, id))) return false;
        return reader.is_increment_ ? decided_rows.insert({table.id, id}).second
                                    : !decided_rows.contains({table.id, id});
      };
      if (is_increment_) records = keep_records_if(record_bytes, records, is_current);
      for (size_t offset = 0; layout != ImportLayout::kPlainRows && offset < records.size(); offset += record_bytes)
        set_write_time(&records[offset], clock_time - std::min(clock_time, read_write_time(&records[offset])));
      if (!records.empty()) sink(table, layout, records);
    });
    for (const auto& [key, index] : reader.named_rows_) decided_rows.insert(key);
  }
}

void RangeReader::read_changes(const ChangeSink& row_sink, const DeletionSink& deletion_sink) const {
  auto absent_rows = named_rows_;
  const ChangeSink sink = [&](const TableRecord& table, std::span<const std::byte> records, auto write_times) {
    for_each_record(get_record_bytes(table.spec), records,
                    [&](uint64_t id, auto) { absent_rows.erase({table.id, id}); });
    row_sink(table, records, write_times);
  };
  replay_file(*this, [&](const TableRecord& table, ImportLayout layout, auto records) {
    split_records(table, layout, records, sink);
  });
  std::map<TableId, std::vector<uint64_t>> ids_by_table;
  for (const auto& [key, index] : absent_rows) ids_by_table[key.table].push_back(key.id);
  for (auto& [id, ids] : ids_by_table) {
    std::ranges::sort(ids);
    if (const TableRecord* table = find_element(manifest_.tables, id, &TableRecord::id)) deletion_sink(*table, ids);
  }
}

bool RangeReader::is_beyond_end(const Buffer& frame) const {
  return get_frame_type(frame) == FrameType::kRequest && frame.size() >= sizeof(RequestHeader) &&
         get_header<RequestHeader>(frame).index > last_index_;
}

void RangeReader::replay_file(const RangeReader& newest, const ReplaySink& sink) const {
  const ReplaySink live_sink = [&](const TableRecord& table, ImportLayout layout, std::span<std::byte> records) {
    const WriteRank cutoff = newest.get_cutoff(table.id);
    if (cutoff > 0 && layout != ImportLayout::kPlainRows) {
      records =
          keep_records_if(get_record_bytes(table.spec, layout), records, [&](uint64_t id, const std::byte* record) {
            return get_write_rank(record, get_ring_position(table.id, id)) >= cutoff;
          });
    }
    if (!records.empty()) sink(table, layout, records);
  };
  RangeReplay replay(manifest_, newest.manifest_.tables, pushed_rows_, live_sink);
  for_each_frame([&](const Buffer& frame) {
    if (!is_beyond_end(frame)) replay.replay_frame(frame);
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
