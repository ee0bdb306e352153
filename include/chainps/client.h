#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "chainps/client_options.h"
#include "chainps/future.h"
#include "chainps/table_spec.h"

namespace chainps {

class ClientCore;
struct PushGuard;
struct TableHandle;

/// A sparse table or a dense tensor. Immutable, cheap to copy, and valid for every client of its cluster.
/// A tensor is a table of blocks of dim elements: empty `ids` select all its elements, and other `ids` whole blocks.
class Table {
 public:
  explicit Table(std::shared_ptr<const TableHandle> handle) : handle_(std::move(handle)) {}

  [[nodiscard]] const TableSpec& get_spec() const;
  [[nodiscard]] const std::shared_ptr<const TableHandle>& get_handle() const { return handle_; }

 private:
  std::shared_ptr<const TableHandle> handle_;
};

/// One table's part of a pull.
struct TablePull {
  Table table;
  std::span<const uint64_t> ids;  // May contain duplicates.
  std::span<float> output;        // ids.size() rows of dim values.
  /// Instead of `output`: receives the bits of the values in bfloat16, rounded to nearest. If every part of a pull has
  /// such an output, the servers round the rows, which halves their bytes in transit.
  std::span<uint16_t> bfloat16_output = {};
};

/// What one table's part of a push does. Parts of different kinds are applied together, atomically.
enum class WriteKind : uint8_t {
  kDefault,  // What the method does, such as an optimizer step for Client::push().
  kAssign,   // As for Client::assign().
  /// Replaces each value by scale * value + offset, and keeps the optimizer state. For each id, `values` holds dim
  /// scales and then dim offsets. A tensor needs explicit `ids`. Of duplicate ids, the last is used.
  kTransform,
  kAssignState,  // As for Client::assign_optimizer_state().
  /// Compare-and-swap for each row, which keeps its optimizer state. For each id, `values` holds dim expected values
  /// and then dim new ones. A row that has other values by then is left unchanged, which only a later pull shows.
  kReplace,
  kReplaceState,  // The same for the optimizer state.
  kDelete,        // As for Client::delete_rows(). `values` is empty.
  /// For language bindings: like kTransform, but a scale of +0 makes its offset an upper bound, and -0 a lower one.
  /// Until `chainps upgrade --finalize`, the bound is assigned.
  kClamp,
};

/// One table's part of a push.
struct TablePush {
  Table table;
  std::span<const uint64_t> ids;       // The gradients of duplicates are summed, in this order.
  std::span<const float> values;       // ids.size() rows of dim values.
  std::optional<float> learning_rate;  // Replaces the optimizer's for this push.
  WriteKind kind = WriteKind::kDefault;
  std::shared_ptr<PushGuard> guard = {};  // Set by ShardLease. The whole push takes effect only while the lease lasts.
  /// Instead of `values`: the bits of bfloat16 values. Such gradients take half the bytes in transit, unless `ids` has
  /// duplicates, whose sums are exact in float32, and ClientOptions::bfloat16 is false.
  std::span<const uint16_t> bfloat16_values = {};
  std::optional<LearningRateScale> learning_rate_scale = {};  // Requires `learning_rate`, and atomicity "push".
};

/// One table's part of a deletion.
struct TableDeletion {
  Table table;
  std::span<const uint64_t> ids;  // May contain duplicates, and ids without a row.
};

struct PushOptions {
  /// Identifies the push. The default is the highest submitted step plus 1. Repeating a pending step or the last
  /// acknowledged one waits for the original and applies nothing. An older step, or other data, is kConflict.
  std::optional<uint64_t> step;
  Timeout timeout;
  /// For language bindings: receives the push's future on the calling thread, before the call waits or returns.
  std::function<void(const Future&)> handle_submission = {};
};

/// The two calls of Client::push_pull_async(). The pull completes after the push, and fails if that does.
struct PushPullFutures {
  Future push;
  Future pull;
};

struct WorkerProgress {
  uint64_t worker_hash = 0;  // Servers know a worker id only by its hash. See Client::get_worker_hash().
  uint64_t last_step = 0;
};

/// One worker's session with a cluster. It retries through failovers by itself.
///
/// All methods are thread-safe and throw Error. Invalid arguments are refused before anything is sent. Inputs are
/// copied before a method returns. An asynchronous method blocks only while ClientOptions::max_pending_bytes is
/// exceeded. On the I/O thread, whatever would block throws kUnavailable instead. In a forked child, calls throw
/// kClosed, and destroying the client leaves the parent's session alone.
class Client {
 public:
  /// Opens the session. Pushes that an earlier process left under this worker id are completed or discarded first.
  static Client connect(const std::filesystem::path& cluster_file, const ClientOptions& options = {});
  /// The same with the cluster file that the environment variable CHAINPS_CLUSTER names.
  static Client connect(const ClientOptions& options = {});

  Client(Client&&) noexcept = default;
  Client& operator=(Client&& other) noexcept;
  /// Calls close() with a timeout of at most 5 s, and logs its error.
  ~Client();

  /// Idempotent. A definition that the table of that name has never had is kConflict.
  Table create_table(const TableSpec& spec, Timeout timeout = {});
  /// Like create_table(). The tensor is divided into blocks, which spread over the ranges. A scalar has shape {1}.
  Table create_tensor(const std::string& name, const std::vector<uint64_t>& shape, const Optimizer& optimizer,
                      const Initializer& initializer = {}, Timeout timeout = {});
  Table get_table(const std::string& name, Timeout timeout = {});
  std::vector<Table> list_tables(Timeout timeout = {});
  /// Each push meets one definition on all ranges, and that of any worker meets the new one if it begins after the call
  /// returns. Existing handles stay valid, but Table::get_spec() is a snapshot. Repeating the call is safe.
  Table alter_table(const std::string& name, const TableAlteration& alteration, Timeout timeout = {});
  /// Deletes the table and its rows. After a timeout the drop is complete, in progress or not begun. Calling it again
  /// finishes it, and does not drop a table that another client has created under the name meanwhile.
  void drop_table(const std::string& name, Timeout timeout = {});

  /// Reads rows that reflect every push acknowledged to this worker. No output is written after it returns or throws.
  void pull(const std::vector<TablePull>& pulls, Timeout timeout = {});
  /// The outputs must stay valid until the call completes or Future::cancel() returns.
  Future pull_async(const std::vector<TablePull>& pulls, Completion completion = {});
  /// Like pull(), with get_state_dim(spec) words of optimizer state per row. A tensor needs explicit `ids`.
  void pull_optimizer_state(const std::vector<TablePull>& pulls, Timeout timeout = {});

  // These four begin with sync(), so they reflect every push that was acknowledged to any worker.
  /// Returns the number of rows that were written, and not removed since.
  uint64_t count_rows(const Table& table, Timeout timeout = {});
  /// Returns the ids of those rows, in ascending order.
  std::vector<uint64_t> list_ids(const Table& table, Timeout timeout = {});
  /// Returns the workers that have pushed, except anonymous ones whose sessions have ended.
  std::vector<WorkerProgress> list_workers(Timeout timeout = {});
  /// Returns anonymous workers that have pushed gradients to `table`, or to any table, with the step of that push. It
  /// includes ended sessions, but only the latest two of each table in each range, and none from before a restore.
  std::vector<WorkerProgress> list_anonymous_trainers(const std::optional<Table>& table = {}, Timeout timeout = {});
  /// Like list_anonymous_trainers(), for named workers.
  std::vector<WorkerProgress> list_named_trainers(const std::optional<Table>& table = {}, Timeout timeout = {});
  /// Like list_anonymous_trainers(), for any worker's pushes other than gradients. `last_step` holds a number that
  /// grows with each push of the worker, even without a step.
  std::vector<WorkerProgress> list_assigning_workers(const std::optional<Table>& table = {}, Timeout timeout = {});

  /// Applies one optimizer step to each row, exactly once and atomically across tables and ranges. Returns when the
  /// push is acknowledged. Each table may appear once. The limit is 2 GiB of distinct ids and float32 values.
  /// With ClientOptions::max_pending_steps it returns once the push is submitted, and a later call throws its error.
  void push(const std::vector<TablePush>& pushes, const PushOptions& options = {});
  /// Pushes are applied and acknowledged in step order.
  Future push_async(const std::vector<TablePush>& pushes, const PushOptions& options = {}, Completion completion = {});
  /// A push that overwrites rows and resets their optimizer state. Of duplicate ids, the last is used.
  /// Like any push with a part other than gradients, it is applied after every push that was acknowledged to any worker
  /// before the call, and is visible to all workers once it is acknowledged.
  void assign(const std::vector<TablePush>& pushes, const PushOptions& options = {});
  Future assign_async(const std::vector<TablePush>& pushes, const PushOptions& options = {},
                      Completion completion = {});
  /// Like assign(), with get_state_dim(spec) values of optimizer state per row. The rows keep their values.
  void assign_optimizer_state(const std::vector<TablePush>& pushes, const PushOptions& options = {});
  /// A push that removes rows of sparse tables. They then read as their initial values, until a write creates them.
  void delete_rows(const std::vector<TableDeletion>& deletions, const PushOptions& options = {});
  /// For language bindings: like assign(), but get_last_step() does not change, so no repeat is recognized. After a
  /// timeout it may still be applied, before this client's later pushes.
  void assign_without_step(const std::vector<TablePush>& pushes, Timeout timeout = {});

  /// Like push() followed by pull(), in one round trip and with half the messages. The rows reflect this push, but may
  /// show it before other workers can see it: see docs/guarantees.md. After an error the outputs are unspecified, and
  /// get_last_step() tells whether only the pull failed. Repeating the call with its step is safe.
  void push_pull(const std::vector<TablePush>& pushes, const std::vector<TablePull>& pulls,
                 const PushOptions& options = {});
  /// `completion` is that of the pull. The outputs must stay valid until the pull completes or is cancelled.
  PushPullFutures push_pull_async(const std::vector<TablePush>& pushes, const std::vector<TablePull>& pulls,
                                  const PushOptions& options = {}, Completion completion = {});

  /// Waits until every push submitted so far has completed, and the acknowledged ones are visible to all workers.
  /// Fails with the errors of the pushes that were neither awaited nor given a completion.
  void flush(Timeout timeout = {});
  Future flush_async(Completion completion = {});
  /// Flushes, then waits until every push that was acknowledged to any worker before the call is visible.
  void sync(Timeout timeout = {});
  Future sync_async(Completion completion = {});

  /// For ShardQueue: completes or discards a worker's pending pushes. If it is alive, it resends the discarded ones
  /// whose guards still hold.
  void fence_worker(uint64_t worker_hash, Timeout timeout = {});

  /// Flushes and ends the session. Even if it throws, the client is closed, incomplete calls end with kClosed, and no
  /// acknowledged push is lost. Idempotent.
  void close(Timeout timeout = {});

  /// Returns the last acknowledged step, and 0 for a new worker id. With max_pending_steps, pending steps count too.
  [[nodiscard]] uint64_t get_last_step() const;
  /// Leaves a gap in the steps: a later push without a step receives at least `step`.
  void set_min_default_step(uint64_t step);
  /// Permits pushes without a step again, for a caller who has learned the outcomes of its timed-out pushes otherwise.
  void forget_timed_out_pushes();
  /// Shows values such as the loss in `chainps status --workers` and the servers' metrics. It sends nothing itself: the
  /// mean of each name travels with the worker's next report. Of a shared session, only the values of rank 0 count.
  void report_metrics(const std::map<std::string, double>& values);
  /// Identifies this worker in the result of list_workers().
  [[nodiscard]] uint64_t get_worker_hash() const;
  /// Whether a push is pending or has failed, and neither its error nor a timeout has reached the caller.
  [[nodiscard]] bool has_unreported_pushes() const;
  /// Returns the counters as of the last completed call.
  [[nodiscard]] ClientCounters get_counters() const;
  [[nodiscard]] std::shared_ptr<EventLoopThread> get_io_thread() const;

 private:
  explicit Client(std::shared_ptr<ClientCore> core) : core_(std::move(core)) {}

  std::shared_ptr<ClientCore> core_;
};

}  // namespace chainps
