#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "chainps/shard_queue.h"
#include "queue/records.h"
#include "wire/table_record.h"

namespace chainps {

inline constexpr size_t kMaxShardNameBytes = 4096;
inline constexpr size_t kMaxShardErrorBytes = 8 * sizeof(TextChunk);
inline constexpr uint64_t kShardsPerOutcomeRow = 256;

int64_t get_unix_time_ms();

/// A job's own queue is part of the job's state.
bool is_job_queue(std::string_view name);
/// Returns the tables of the queues that users have created.
std::vector<TableId> select_queue_tables(const std::vector<TableRecord>& tables);

struct QueueTables {
  Table leases;
  Table positions;
  Table texts;
  Table names;
  Table outcomes;
};

struct ShardRecord {
  uint64_t index = 0;
  Lease lease;
  Position position;
};

struct BatchRecords {
  LoadRecord load;
  std::vector<FailureRecord> failures;  // Also of the shard's earlier batches.
};

struct QueueHeader {
  Extent extent;
  uint64_t claim_index = 0;
  int64_t sweep_time_ms = 0;
  ShardRecord catalog;
};

/// The parts of one atomic push to a queue's tables. All writes to one table must be of one kind.
class QueueWrite {
 public:
  explicit QueueWrite(const QueueTables& tables) : tables_(tables) {}

  /// For a Position, FailureRecord, LoadRecord, Extent or Hint.
  template <class Record>
  QueueWrite& assign_record(uint64_t id, const Record& record) {
    append_record(record, tables_.positions.get_spec().dim, add_row(tables_.positions, WriteKind::kAssign, id));
    return *this;
  }
  /// For a Lease or the Settings. Only a later read tells whether the row still had `expected`.
  template <class Record>
  QueueWrite& replace_record(uint64_t id, const Record& expected, const Record& record) {
    std::vector<float>& values = add_row(tables_.leases, WriteKind::kReplace, id);
    for (const Record* part : {&expected, &record}) append_record(*part, tables_.leases.get_spec().dim, values);
    return *this;
  }
  void add_shard(uint64_t index, std::string_view name, const Lease& lease);
  /// Adds the outcome too, so it must be applied only once, and be the only such shard of this write.
  void add_skipped_shard(uint64_t index, std::string_view name);
  void assign_error(uint64_t index, std::string_view error);
  /// Adds `outcome`, so it must be applied only once, and deletes all else but the shard's name and NameEntry.
  /// `batch_record_count` covers the stored BatchRecords, from the LoadRecord on.
  void finish_shard(const ShardRecord& shard, ShardOutcome outcome, size_t batch_record_count);

  /// The result refers to this object.
  [[nodiscard]] std::vector<TablePush> make_parts(const std::shared_ptr<PushGuard>& guard = {}) const;

 private:
  struct Part {
    WriteKind kind{};
    std::vector<uint64_t> ids;
    std::vector<float> values;
  };

  /// Returns the values, to which the caller appends those of the row.
  std::vector<float>& add_row(const Table& table, WriteKind kind, uint64_t id);
  void assign_name(uint64_t index, std::string_view name);
  void add_outcome(uint64_t index, ShardOutcome outcome);
  void assign_text(uint64_t first_id, std::string_view text);
  void delete_row(const Table& table, uint64_t id);

  const QueueTables& tables_;
  std::map<const Table*, Part> parts_;
};

/// Reads and writes the records of one queue. Each call is one round trip, unless it names very many shards.
class QueueStore {
 public:
  /// Without `options`, the queue must exist.
  static std::shared_ptr<QueueStore> open(Client& client, const std::string& name,
                                          const std::optional<QueueOptions>& options);
  static void drop(Client& client, const std::string& name);
  static std::vector<std::string> list_names(Client& client);

  QueueStore(Client& client, std::string name, QueueTables tables)
      : client_(client), name_(std::move(name)), tables_(std::move(tables)) {}

  [[nodiscard]] Client& get_client() const { return client_; }
  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] const QueueOptions& get_options() const { return options_; }
  [[nodiscard]] TableId get_id() const;
  [[nodiscard]] ClusterId get_cluster_id() const;

  [[nodiscard]] QueueHeader read_header() const;
  [[nodiscard]] std::vector<ShardRecord> read_shards(const std::vector<uint64_t>& indexes) const;
  /// Also reads the name, if `name` is not null and has the size of that.
  ShardRecord read_shard(uint64_t index, std::string* name = nullptr, Timeout timeout = {}) const;
  [[nodiscard]] BatchRecords read_batch_records(uint64_t index) const;
  /// Adds the name and last error of each shard. If it has finished meanwhile, they may be zeros.
  [[nodiscard]] std::vector<ShardProgress> describe_shards(const std::vector<ShardRecord>& shards) const;
  /// Also of finished shards. A name that is not stored is empty.
  [[nodiscard]] std::vector<std::string> read_names(const std::vector<uint64_t>& indexes) const;
  /// Returns the index of each name, or nullopt if it was never added.
  [[nodiscard]] std::vector<std::optional<uint64_t>> find_indexes(std::span<const std::string> names) const;
  /// Returns kShardsPerOutcomeRow outcomes for each of `row_ids`.
  [[nodiscard]] std::vector<ShardOutcome> read_outcomes(const std::vector<uint64_t>& row_ids) const;

  [[nodiscard]] QueueWrite begin_write() const { return QueueWrite(tables_); }
  /// Leaves the client's last step unchanged.
  void send_write(const QueueWrite& write, const std::shared_ptr<PushGuard>& guard = {}, Timeout timeout = {}) const;
  [[nodiscard]] std::shared_ptr<PushGuard> make_guard(uint64_t index, const Lease& lease) const;

 private:
  Client& client_;
  std::string name_;
  QueueTables tables_;
  QueueOptions options_;
};

}  // namespace chainps
