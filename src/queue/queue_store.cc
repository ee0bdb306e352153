#include "queue/queue_store.h"

#include <cstring>
#include <numeric>
#include <set>

#include "base/check.h"
#include "base/error.h"
#include "base/hash.h"
#include "client/arguments.h"
#include "session/push_guard.h"

namespace chainps {
namespace {

/// The table of leases has this prefix and the queue's name. src/safetensors/export.cc omits all tables of queues.
constexpr std::string_view kQueuePrefix = "chainps.queue/";
/// The other tables have this prefix and the id of the first, so a new queue never meets those of a dropped one.
constexpr std::string_view kPartPrefix = "chainps.queue.";

constexpr uint32_t kLeaseDim = 24;
constexpr uint32_t kPositionDim = 20;
constexpr uint32_t kTextDim = 32;
constexpr uint32_t kNameDim = 4;
/// A value is the sum of four outcomes, each times a power of 4, which is exact in bfloat16.
constexpr uint32_t kOutcomesPerValue = 4;
constexpr uint32_t kOutcomeDim = kShardsPerOutcomeRow / kOutcomesPerValue;
constexpr uint64_t kTextRowsPerShard = 128;
constexpr size_t kIndexByteCount = 5;

uint64_t get_name_id(uint64_t index) { return index * kTextRowsPerShard; }
uint64_t get_error_id(uint64_t index) { return get_name_id(index + 1) - kMaxShardErrorBytes / sizeof(TextChunk); }

void append_text_ids(uint64_t first_id, size_t byte_count, std::vector<uint64_t>& ids) {
  for (size_t offset = 0; offset < byte_count; offset += sizeof(TextChunk)) ids.push_back(first_id++);
}

// A user can overwrite any row, so stored sizes are limited before use.
size_t get_name_size(const ShardRecord& shard) { return std::min<size_t>(shard.lease.name_size, kMaxShardNameBytes); }
size_t get_error_size(const ShardRecord& shard) {
  return std::min<size_t>(shard.position.error_size, kMaxShardErrorBytes);
}

NameEntry make_name_entry(std::string_view name, uint64_t index) {
  const uint64_t bits = (index + 1) | hash_bytes(std::as_bytes(std::span(name)), 1) << 8 * kIndexByteCount;
  NameEntry entry{};
  std::memcpy(entry.data(), &bits, entry.size());
  return entry;
}

/// One table's part of a pull, with its output.
class RecordRead {
 public:
  RecordRead(const Table& table, std::vector<uint64_t> ids)
      : table_(table), ids_(std::move(ids)), rows_(ids_.size() * table.get_spec().dim) {}

  TablePull make_pull() { return {table_, ids_, rows_}; }

  /// Returns the records in the order of their ids.
  template <class Record>
  Record take_record() {
    const size_t dim = table_.get_spec().dim;
    return unpack_record<Record>(std::span(rows_).subspan(dim * row_index_++, dim));
  }

  std::string take_text(size_t byte_count) {
    std::string text;
    while (text.size() < byte_count) text.append(take_record<TextChunk>().data(), sizeof(TextChunk));
    text.resize(byte_count);
    return text;
  }

 private:
  const Table& table_;
  std::vector<uint64_t> ids_;
  std::vector<float> rows_;
  size_t row_index_ = 0;
};

TableSpec make_queue_table_spec(std::string name, uint32_t dim) {
  return {.name = std::move(name), .dim = dim, .optimizer = Optimizer::make_sgd(0)};
}

std::string get_part_prefix(TableId leases) { return fmt::format("{}{}/", kPartPrefix, to_underlying(leases)); }
std::string get_part_prefix(const Table& leases) { return get_part_prefix(leases.get_handle()->record.id); }

void validate_queue_options(const QueueOptions& options) {
  if (options.lease_timeout.count() <= 0 || options.lease_timeout > std::chrono::years(1)) {
    throw_error(StatusCode::kInvalidArgument, "the lease timeout must be between 1 ms and a year, got {} s",
                to_seconds(options.lease_timeout));
  }
  if (options.max_attempt_count == 0) {
    throw_error(StatusCode::kInvalidArgument, "max_attempt_count must be at least 1, got 0");
  }
}

[[noreturn]] void throw_missing_queue(const std::string& name) {
  throw_error(StatusCode::kNotFound, "queue {:?} does not exist", name);
}

Table open_lease_table(Client& client, const std::string& name, bool creates) {
  constexpr size_t kMaxNameBytes = kMaxTableNameBytes - kQueuePrefix.size();
  if (name.empty() || name.size() > kMaxNameBytes) {
    throw_error(StatusCode::kInvalidArgument, "the name of a queue must have 1 to {} bytes, got {}", kMaxNameBytes,
                name.size());
  }
  const TableSpec spec = make_queue_table_spec(std::string(kQueuePrefix) + name, kLeaseDim);
  try {
    Table table = creates ? client.create_table(spec) : client.get_table(spec.name);
    if (table.get_spec().dim == kLeaseDim) return table;
  } catch (const Error& error) {
    if (error.get_code() != StatusCode::kNotFound) throw;
  }
  throw_missing_queue(name);
}

}  // namespace

int64_t get_unix_time_ms() {
  const auto time = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::milliseconds>(time).count();
}

bool is_job_queue(std::string_view name) { return name.starts_with("chainps.job/"); }

std::vector<TableId> select_queue_tables(const std::vector<TableRecord>& tables) {
  std::vector<TableId> ids;
  for (const TableRecord& leases : tables) {
    const std::string_view name = leases.spec.name;
    if (!name.starts_with(kQueuePrefix) || is_job_queue(name.substr(kQueuePrefix.size()))) continue;
    const std::string prefix = get_part_prefix(leases.id);
    for (const TableRecord& table : tables) {
      if (table.id == leases.id || table.spec.name.starts_with(prefix)) ids.push_back(table.id);
    }
  }
  return ids;
}

std::vector<float>& QueueWrite::add_row(const Table& table, WriteKind kind, uint64_t id) {
  Part& part = parts_.try_emplace(&table, Part{kind}).first->second;
  CHAINPS_CHECK(part.kind == kind);
  part.ids.push_back(id);
  return part.values;
}

void QueueWrite::assign_text(uint64_t first_id, std::string_view text) {
  for (size_t offset = 0; offset < text.size(); offset += sizeof(TextChunk)) {
    TextChunk chunk{};
    text.copy(chunk.data(), chunk.size(), offset);
    append_record(chunk, kTextDim, add_row(tables_.texts, WriteKind::kAssign, first_id++));
  }
}

void QueueWrite::delete_row(const Table& table, uint64_t id) { add_row(table, WriteKind::kDelete, id); }

void QueueWrite::add_shard(uint64_t index, std::string_view name, const Lease& lease) {
  append_record(lease, kLeaseDim, add_row(tables_.leases, WriteKind::kAssign, index));
  assign_name(index, name);
}

void QueueWrite::add_skipped_shard(uint64_t index, std::string_view name) {
  assign_name(index, name);
  add_outcome(index, ShardOutcome::kSkipped);
}

void QueueWrite::assign_name(uint64_t index, std::string_view name) {
  append_record(make_name_entry(name, index), kNameDim, add_row(tables_.names, WriteKind::kAssign, hash_string(name)));
  assign_text(get_name_id(index), name);
}

void QueueWrite::assign_error(uint64_t index, std::string_view error) { assign_text(get_error_id(index), error); }

void QueueWrite::finish_shard(const ShardRecord& shard, ShardOutcome outcome, size_t batch_record_count) {
  delete_row(tables_.leases, shard.index);
  delete_row(tables_.positions, shard.index);
  for (size_t index = 0; index < batch_record_count; ++index)
    delete_row(tables_.positions, get_load_id(shard.index) + index);
  std::vector<uint64_t> text_ids;
  append_text_ids(get_error_id(shard.index), shard.position.error_size > 0 ? kMaxShardErrorBytes : 0, text_ids);
  for (const uint64_t id : text_ids) delete_row(tables_.texts, id);
  add_outcome(shard.index, outcome);
}

void QueueWrite::add_outcome(uint64_t index, ShardOutcome outcome) {
  std::vector<float>& values = add_row(tables_.outcomes, WriteKind::kTransform, index / kShardsPerOutcomeRow);
  values.assign(kOutcomeDim, 1);
  values.resize(size_t{2} * kOutcomeDim);
  values[kOutcomeDim + index % kShardsPerOutcomeRow / kOutcomesPerValue] =
      static_cast<float>(to_underlying(outcome) << 2 * (index % kOutcomesPerValue));
}

std::vector<TablePush> QueueWrite::make_parts(const std::shared_ptr<PushGuard>& guard) const {
  std::vector<TablePush> parts;
  parts.reserve(parts_.size());
  for (const auto& [table, part] : parts_) {
    parts.push_back({.table = *table, .ids = part.ids, .values = part.values, .kind = part.kind});
  }
  parts.at(0).guard = guard;
  return parts;
}

std::shared_ptr<QueueStore> QueueStore::open(Client& client, const std::string& name,
                                             const std::optional<QueueOptions>& options) {
  if (options) validate_queue_options(*options);
  const Table leases = open_lease_table(client, name, options.has_value());
  const auto open_part = [&](const char* suffix, uint32_t dim) {
    return client.create_table(make_queue_table_spec(get_part_prefix(leases) + suffix, dim));
  };
  const auto store = std::make_shared<QueueStore>(
      client, name,
      QueueTables{leases, open_part("positions", kPositionDim), open_part("texts", kTextDim),
                  open_part("names", kNameDim), open_part("outcomes", kOutcomeDim)});
  const auto read_settings = [&] {
    RecordRead read(leases, {kSettingsId});
    client.pull({read.make_pull()});
    return read.take_record<Settings>();
  };
  Settings settings = read_settings();
  if (settings.format_version == 0) {
    if (!options) throw_missing_queue(name);
    store->send_write(store->begin_write().replace_record(
        kSettingsId, settings,
        Settings{kQueueFormatVersion, options->lease_timeout.count(), options->max_attempt_count}));
    client.sync();  // A checkpoint that has a shard then also has the settings.
    settings = read_settings();
  }
  if (settings.format_version != kQueueFormatVersion) {
    throw_error(StatusCode::kConflict, "queue {:?} has format version {}, expected {}", name, settings.format_version,
                kQueueFormatVersion);
  }
  store->options_ = {std::chrono::milliseconds(settings.lease_timeout_ms),
                     static_cast<uint32_t>(settings.max_attempt_count)};
  validate_queue_options(store->options_);
  if (options && *options != store->options_) {
    throw_error(StatusCode::kConflict,
                "queue {:?} exists with a lease timeout of {} s and max_attempt_count {}, got {} s and {}", name,
                to_seconds(store->options_.lease_timeout), settings.max_attempt_count,
                to_seconds(options->lease_timeout), options->max_attempt_count);
  }
  return store;
}

void QueueStore::drop(Client& client, const std::string& name) {
  client.drop_table(open_lease_table(client, name, /*creates=*/false).get_spec().name);
  // This also deletes what an interrupted drop of any queue has left.
  const std::vector<Table> tables = client.list_tables();
  std::set<std::string> live_prefixes;
  for (const Table& table : tables) {
    if (table.get_spec().name.starts_with(kQueuePrefix)) live_prefixes.insert(get_part_prefix(table));
  }
  for (const Table& table : tables) {
    const std::string& part = table.get_spec().name;
    if (!part.starts_with(kPartPrefix) || live_prefixes.contains(part.substr(0, part.find('/') + 1))) continue;
    try {
      client.drop_table(part);
    } catch (const Error& error) {
      if (error.get_code() != StatusCode::kNotFound) throw;
    }
  }
}

std::vector<std::string> QueueStore::list_names(Client& client) {
  std::vector<std::string> names;
  for (const Table& table : client.list_tables()) {
    const std::string& name = table.get_spec().name;
    if (name.starts_with(kQueuePrefix)) names.push_back(name.substr(kQueuePrefix.size()));
  }
  std::ranges::sort(names);
  return names;
}

TableId QueueStore::get_id() const { return tables_.leases.get_handle()->record.id; }

ClusterId QueueStore::get_cluster_id() const { return tables_.leases.get_handle()->cluster_id; }

QueueHeader QueueStore::read_header() const {
  RecordRead leases(tables_.leases, {kCatalogIndex});
  RecordRead positions(tables_.positions, {kExtentId, kClaimHintId, kSweepHintId, kCatalogIndex});
  client_.pull({leases.make_pull(), positions.make_pull()});
  return {positions.take_record<Extent>(),
          positions.take_record<Hint>().value,
          static_cast<int64_t>(positions.take_record<Hint>().value),
          {kCatalogIndex, leases.take_record<Lease>(), positions.take_record<Position>()}};
}

std::vector<ShardRecord> QueueStore::read_shards(const std::vector<uint64_t>& indexes) const {
  RecordRead leases(tables_.leases, indexes);
  RecordRead positions(tables_.positions, indexes);
  client_.pull({leases.make_pull(), positions.make_pull()});
  std::vector<ShardRecord> shards;
  shards.reserve(indexes.size());
  for (const uint64_t index : indexes) {
    shards.push_back({index, leases.take_record<Lease>(), positions.take_record<Position>()});
  }
  return shards;
}

ShardRecord QueueStore::read_shard(uint64_t index, std::string* name, Timeout timeout) const {
  std::vector<uint64_t> text_ids;
  if (name != nullptr) append_text_ids(get_name_id(index), name->size(), text_ids);
  RecordRead leases(tables_.leases, {index});
  RecordRead positions(tables_.positions, {index});
  RecordRead texts(tables_.texts, std::move(text_ids));
  client_.pull({leases.make_pull(), positions.make_pull(), texts.make_pull()}, timeout);
  if (name != nullptr) *name = texts.take_text(name->size());
  return {index, leases.take_record<Lease>(), positions.take_record<Position>()};
}

BatchRecords QueueStore::read_batch_records(uint64_t index) const {
  std::vector<uint64_t> ids(1 + kMaxFailedPushesCount);
  std::iota(ids.begin(), ids.end(), get_load_id(index));
  RecordRead read(tables_.positions, std::move(ids));
  client_.pull({read.make_pull()});
  BatchRecords records{read.take_record<LoadRecord>()};
  while (records.failures.size() < kMaxFailedPushesCount) {
    const auto record = read.take_record<FailureRecord>();
    if (record.pushes.code == StatusCode::kOk) break;
    records.failures.push_back(record);
  }
  return records;
}

std::vector<ShardProgress> QueueStore::describe_shards(const std::vector<ShardRecord>& shards) const {
  std::vector<uint64_t> ids;
  for (const ShardRecord& shard : shards) {
    append_text_ids(get_name_id(shard.index), get_name_size(shard), ids);
    append_text_ids(get_error_id(shard.index), get_error_size(shard), ids);
  }
  RecordRead texts(tables_.texts, std::move(ids));
  client_.pull({texts.make_pull()});
  std::vector<ShardProgress> result;
  result.reserve(shards.size());
  for (const ShardRecord& shard : shards) {
    const LeaseState state = shard.lease.state;
    const ShardState unleased_state = state == LeaseState::kFailed ? ShardState::kFailed : ShardState::kPending;
    result.push_back({texts.take_text(get_name_size(shard)),
                      state == LeaseState::kHeld ? ShardState::kLeased : unleased_state, shard.position.batch_index,
                      shard.lease.holder, shard.position.failure_count, texts.take_text(get_error_size(shard))});
  }
  return result;
}

// A finished shard has no lease with the size of its name, but a name has no null byte, and absent rows read as zeros.
std::vector<std::string> QueueStore::read_names(const std::vector<uint64_t>& indexes) const {
  std::vector<std::string> names(indexes.size());
  for (size_t size = 0; size < kMaxShardNameBytes; size += sizeof(TextChunk)) {
    std::vector<uint64_t> ids;
    for (size_t position = 0; position < names.size(); ++position) {
      if (names[position].size() == size) ids.push_back(get_name_id(indexes[position]) + size / sizeof(TextChunk));
    }
    if (ids.empty()) break;
    RecordRead texts(tables_.texts, std::move(ids));
    client_.pull({texts.make_pull()});
    for (std::string& name : names) {
      if (name.size() != size) continue;
      const std::string chunk = texts.take_text(sizeof(TextChunk));
      name += chunk.substr(0, chunk.find('\0'));
    }
  }
  // A worker of 0.4.0 may have deleted a name between two of those reads.
  const std::vector<std::optional<uint64_t>> stored_indexes = find_indexes(names);
  for (size_t position = 0; position < names.size(); ++position) {
    if (stored_indexes[position] != indexes[position]) names[position].clear();
  }
  return names;
}

std::vector<std::optional<uint64_t>> QueueStore::find_indexes(std::span<const std::string> names) const {
  std::vector<uint64_t> ids(names.size());
  std::ranges::transform(names, ids.begin(), hash_string);
  RecordRead entries(tables_.names, std::move(ids));
  client_.pull({entries.make_pull()});
  std::vector<std::optional<uint64_t>> indexes;
  indexes.reserve(names.size());
  for (const std::string& name : names) {
    const auto entry = entries.take_record<NameEntry>();
    uint64_t number = 0;
    std::memcpy(&number, entry.data(), kIndexByteCount);
    if (number != 0 && entry != make_name_entry(name, number - 1)) {
      throw_error(StatusCode::kConflict, "shard {:?} has the hash of another in queue {:?}; rename it", name, name_);
    }
    indexes.push_back(number == 0 ? std::nullopt : std::optional(number - 1));
  }
  return indexes;
}

std::vector<ShardOutcome> QueueStore::read_outcomes(const std::vector<uint64_t>& row_ids) const {
  std::vector<float> values(row_ids.size() * kOutcomeDim);
  client_.pull({{tables_.outcomes, row_ids, values}});
  std::vector<ShardOutcome> outcomes;
  outcomes.reserve(values.size() * kOutcomesPerValue);
  for (const float value : values) {
    const auto bits = static_cast<uint32_t>(std::clamp(value, 0.0F, 255.0F));
    for (uint32_t index = 0; index < kOutcomesPerValue; ++index) {
      outcomes.push_back(static_cast<ShardOutcome>(bits >> 2 * index & 3U));
    }
  }
  return outcomes;
}

void QueueStore::send_write(const QueueWrite& write, const std::shared_ptr<PushGuard>& guard, Timeout timeout) const {
  client_.assign_without_step(write.make_parts(guard), timeout);
}

std::shared_ptr<PushGuard> QueueStore::make_guard(uint64_t index, const Lease& lease) const {
  auto guard = std::make_shared<PushGuard>();
  guard->table = get_id();
  guard->id = index;
  append_record(lease, kLeaseDim, guard->expected_values);
  return guard;
}

}  // namespace chainps
