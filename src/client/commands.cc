#include "client/commands.h"

#include "base/check.h"
#include "client/arguments.h"
#include "client/session_backend.h"
#include "session/listing_calls.h"

namespace chainps {
namespace {

struct CommandStarter {
  void operator()(PullCommand& command) const {
    call->id = session.pull(std::move(command.plan), make_completion(call));
  }

  void operator()(PushCommand& command) const {
    session.push(std::move(command.fragments), call->step, make_completion(call), call->guard,
                 std::move(call->scaled_parts));
  }

  void operator()(PushWithoutStepCommand& command) const {
    call->id = session.push_without_step(std::move(command.fragments), make_completion(call), command.guard);
  }

  void operator()(PushPullCommand& command) const {
    command.pull->id =
        session.push_pull(std::move(command.fragments), call->step, make_completion(call), std::move(command.plan),
                          make_completion(command.pull), call->guard, std::move(call->scaled_parts));
  }

  void operator()(PullAfterPushCommand& command) const {
    const auto ignore_status = [](const Status&) {};
    const auto complete_pull = [push = command.push, completion = make_completion(call)](const Status& status) {
      completion(status.is_ok() ? push->status : status);
    };
    call->id = session.push_pull({}, 0, ignore_status, std::move(command.plan), complete_pull);
  }

  void operator()(const SharedRowsCommand& /*command*/) const { CHAINPS_CHECK(false); }
  void operator()(const SharedPushPullCommand& /*command*/) const { CHAINPS_CHECK(false); }

  void operator()(FlushCommand /*command*/) const { call->id = session.flush(make_completion(call)); }
  void operator()(SyncCommand /*command*/) const { call->id = session.sync(make_completion(call)); }
  void operator()(CloseCommand /*command*/) const { call->id = session.close(make_completion(call)); }

  void operator()(FenceWorkerCommand command) const {
    call->id = session.fence_worker(command.worker, make_completion(call));
  }

  void operator()(const TablesCommand& command) const {
    const auto store_records = [output = command.records, completion = make_completion(call)](
                                   const Status& status, const std::vector<TableRecord>& records) {
      *output = records;
      completion(status);
    };
    call->id = session.request_tables(command.action, command.spec, store_records, command.alteration);
  }

  void operator()(CountRowsCommand command) const {
    call->id = session.run_range_call<CountRowsCall>(make_completion(call), command.table, *command.row_count);
  }

  void operator()(ListIdsCommand command) const {
    call->id = session.run_range_call<ListIdsCall>(make_completion(call), command.table, *command.ids);
  }

  void operator()(ListWorkersCommand command) const {
    call->id = session.run_range_call<ListSessionsCall>(make_completion(call), *command.last_steps);
  }

  void operator()(ListAnonymousPushesCommand command) const {
    call->id = session.run_range_call<ListAnonymousPushesCall>(make_completion(call), *command.steps);
  }

  Session& session;
  const std::shared_ptr<CallState>& call;
  const CompletionFactory& make_completion;
};

class OwnSessionBackend final : public SessionBackend {
 public:
  OwnSessionBackend(Transport& transport, const SessionOptions& options, Completion open_completion)
      : session_(transport, options, std::move(open_completion)) {}

  void start_submission(Submission submission, const CompletionFactory& make_completion) override {
    for (const Table& table : submission.tables) session_.add_table(table.get_handle()->record);
    std::visit(CommandStarter{session_, submission.call, make_completion}, submission.command);
  }

  void cancel_call(CallId call, Status status) override {
    status.message += session_.get_managers().describe_last_failure();
    session_.finish_call(call, status);
  }

  [[nodiscard]] ClusterId get_cluster_id() const override { return session_.get_cluster_id(); }
  [[nodiscard]] WorkerId get_worker() const override { return session_.get_worker(); }
  [[nodiscard]] uint64_t get_last_step() const override { return session_.get_commit().step; }
  [[nodiscard]] std::shared_ptr<const RangeIndex> get_range_index() const override {
    return session_.get_range_index();
  }
  [[nodiscard]] ClientCounters get_counters() const override { return session_.get_counters(); }

 private:
  Session session_;
};

}  // namespace

std::unique_ptr<SessionBackend> open_own_session(Transport& transport, const SessionOptions& options,
                                                 Completion open_completion) {
  return std::make_unique<OwnSessionBackend>(transport, options, std::move(open_completion));
}

}  // namespace chainps
