#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "session/pull_call.h"
#include "session/push_builder.h"
#include "session/push_pipeline.h"
#include "session/worker_reporter.h"
#include "wire/manager_messages.h"

namespace chainps {

struct SessionOptions {
  std::vector<std::string> manager_addresses;
  std::string worker_name;  // Empty: anonymous.
  bool coalesce = true;
  Atomicity atomicity = Atomicity::kPush;
  bool bfloat16 = false;
  bool merge_pushes = false;
  bool group_ranges = true;
  uint64_t shared_client_count = 0;                 // See RouterOptions.
  std::shared_ptr<TrainingRecorder> recorder = {};  // Null: the worker sends no reports. See WorkerReporter.
  bool stops_at_failed_push = false;                // See PushPipeline::stop_at_failed_push().
};

enum class CallId : uint64_t {};

/// The protocol of one worker. It has no timeouts: a call is retried until it completes or is cancelled.
///
/// Start calls only after the session has opened. A completion may run before its method returns. It may call any
/// method, but must not destroy the session. Destroying the session calls no completion, like the death of a process.
class Session {
 public:
  using TablesCompletion = std::function<void(const Status&, const std::vector<TableRecord>&)>;

  /// The call that the constructor starts.
  static constexpr CallId kOpenCall{1};

  Session(Transport& transport, SessionOptions options, Completion open_completion);

  /// The last acknowledged push, of this process or an earlier one.
  [[nodiscard]] const Commit& get_commit() const { return router_->get_commit(); }
  [[nodiscard]] WorkerId get_worker() const { return worker_; }
  /// Not kOk once the session refuses all calls.
  [[nodiscard]] const Status& get_stop_reason() const { return stop_reason_; }
  [[nodiscard]] ClusterId get_cluster_id() const { return router_->get_routes().get_map().cluster_id; }
  /// The argument of build_push() and plan_pull().
  [[nodiscard]] const std::shared_ptr<const RangeIndex>& get_range_index() const {
    return router_->get_routes().get_range_index();
  }
  /// As the first large call does by itself.
  void connect_to_all_threads() { router_->get_routes().connect_to_all_threads(); }
  [[nodiscard]] const ClientCounters& get_counters() const { return router_->get_counters(); }
  [[nodiscard]] const ManagerCaller& get_managers() const { return managers_; }

  /// Creates, gets, lists, alters or drops tables. The resulting tables may be used in pulls and pushes.
  CallId request_tables(TableAction action, const TableSpec& spec, TablesCompletion completion,
                        const TableAlteration& alteration = {});
  /// Allows the use of a table that was obtained elsewhere.
  void add_table(const TableRecord& table) { router_->add_table(table); }

  /// kOk means acknowledged. kResourceExhausted, kNotFound and kInvalidArgument mean that no row has changed (with
  /// Atomicity::kPush). After any other status the outcome is unknown.
  void push(std::vector<Buffer> fragments, uint64_t step, Completion completion, std::shared_ptr<PushGuard> guard = {},
            ScaledParts scaled_parts = {});
  /// Like push(), but the session keeps its last step. Finishing the call early does not withdraw the push.
  CallId push_without_step(std::vector<Buffer> fragments, Completion completion, std::shared_ptr<PushGuard> guard = {});
  /// Pulls of one table complete in the order of their calls: see PullOrder.
  CallId pull(PullPlan plan, Completion completion);
  /// Pushes, and pulls rows that reflect the push, with shared requests where possible. Returns the pull, which
  /// completes after the push and fails if that does. Without `fragments`, the pull follows the earlier pushes.
  CallId push_pull(std::vector<Buffer> fragments, uint64_t step, Completion push_completion, PullPlan plan,
                   Completion pull_completion, std::shared_ptr<PushGuard> guard = {}, ScaledParts scaled_parts = {});
  /// Decides the pending pushes of `worker`, whose later pushes then verify their guards. It may be this worker.
  CallId fence_worker(WorkerId worker, Completion completion);
  CallId flush(Completion completion);
  CallId sync(Completion completion);
  /// Runs a RangeCall, whose constructor receives `arguments` after the router and the completion.
  template <class CallType, class... Arguments>
  CallId run_range_call(Completion completion, Arguments&&... arguments) {
    return start_call(std::move(completion),
                      [&](CallId call) { call_ranges<CallType>(call, {}, std::forward<Arguments>(arguments)...); });
  }
  /// Flushes, deletes an anonymous worker's records or compacts those of a named one, then stops.
  CallId close(Completion completion);

  /// Completes `call` with `status`, unless it has completed.
  void finish_call(CallId call, const Status& status);
  /// Closes the connections, and completes all current and future calls with `reason`.
  void stop(const Status& reason);

 private:
  struct Call {
    Completion completion;
    std::unique_ptr<RangeCall> range_call;
    std::unique_ptr<Recovery> recovery;
    uint64_t manager_call_id = 0;
    bool changes_catalog = false;  // Whether that manager call does.
  };
  using Continuation = std::function<void(CallId)>;

  void request_owner(CallId call);
  void open_pipeline(CallId call, const OpenSessionResponse& response);
  void handle_pipeline_state(CallId open_call, const Status& status);
  void handle_fence_attempt(CallId call, const Status& status);
  void flush_pushes(CallId call, const Continuation& next);
  void delete_records(CallId call, const Continuation& next);
  void compact_records(CallId call);
  void call_catalog(CallId call, TableRequest request, std::function<void(TableResponse)> handler);
  void return_tables(CallId call, const TableResponse& response, std::vector<TableRecord>& tables);
  /// `request` is a kGet, or a kAlter that an earlier response has determined.
  void alter_table(CallId call, const TableRequest& request, const TableAlteration& alteration,
                   const std::shared_ptr<std::vector<TableRecord>>& tables);
  void drop_table(CallId call, const TableRecord& table);

  CallId start_call(Completion completion, const Continuation& first_step);
  /// Returns the completion of one step of `call`. It runs `next`, or finishes the call on an error or without `next`.
  Completion continue_call(CallId call, Continuation next);
  template <class CallType, class... Arguments>
  void call_ranges(CallId call, Continuation next, Arguments&&... arguments) {
    std::unique_ptr<RangeCall>& range_call = calls_.at(call).range_call;
    range_call = std::make_unique<CallType>(*router_, continue_call(call, std::move(next)),
                                            std::forward<Arguments>(arguments)...);
    range_call->start();
  }
  template <class Response, class Request, class Handler>
  void call_manager(CallId call, const Request& request, Handler handler);

  Transport& transport_;
  SessionOptions options_;
  WorkerId worker_{};
  Status stop_reason_;  // Refuses new calls.
  ManagerCaller managers_;
  std::unique_ptr<Router> router_;
  std::unique_ptr<PushPipeline> pipeline_;
  std::optional<WorkerReporter> reporter_;  // Set with `recorder`.
  PullOrder pull_order_{transport_};
  std::map<CallId, Call> calls_;
  std::map<std::string, TableRecord> unfinished_drops_;  // By name. A drop stays here if its call is cancelled.
  uint64_t last_call_id_ = 0;
  bool has_closing_flush_succeeded_ = false;  // A named worker's close() then succeeds even if its compaction fails.
  std::optional<Timer> compaction_timer_;
};

}  // namespace chainps
