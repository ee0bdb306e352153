#include "client/shared_backend.h"

#include "base/error.h"
#include "client/arguments.h"
#include "shared_session/rank_session.h"

namespace chainps {
namespace {

/// Starts a command as a request to the host, and stores the response where the command asks for it.
struct RankRequestStarter {
  void operator()(SharedRowsCommand& command) const { start_rows(call, std::move(command)); }

  void operator()(SharedPushPullCommand& command) const {
    command.pull_rows.operation = RankOperation::kFusedPull;
    start_rows(command.pull, std::move(command.pull_rows));
    start_rows(call, std::move(command.push_rows));
  }

  void operator()(FlushCommand /*command*/) const { start_request({.operation = RankOperation::kFlush}); }
  void operator()(SyncCommand /*command*/) const { start_request({.operation = RankOperation::kSync}); }
  void operator()(CloseCommand /*command*/) const { start_request({.operation = RankOperation::kClose}); }

  void operator()(TablesCommand command) const {
    start_request({.operation = RankOperation::kTables,
                   .table_action = command.action,
                   .table = {{}, command.spec},
                   .alteration = command.alteration},
                  [records = command.records](RankResponse& response) { *records = std::move(response.tables); });
  }

  void operator()(CountRowsCommand command) const {
    start_request({.operation = RankOperation::kCountRows, .table = tables.at(0).get_handle()->record},
                  [command](const RankResponse& response) { *command.row_count = response.row_count; });
  }

  void operator()(ListIdsCommand command) const {
    start_request({.operation = RankOperation::kListIds, .table = tables.at(0).get_handle()->record},
                  [command](RankResponse& response) { *command.ids = std::move(response.ids); });
  }

  void operator()(ListWorkersCommand command) const {
    start_request({.operation = RankOperation::kListWorkers}, [command](const RankResponse& response) {
      for (const WorkerStepRecord& record : response.steps) (*command.last_steps)[record.worker] = record.step;
    });
  }

  void operator()(ListAnonymousPushesCommand command) const {
    start_request({.operation = RankOperation::kListAnonymousPushes}, [command](const RankResponse& response) {
      for (const auto& [table, worker, step] : response.steps) (*command.steps)[{table, worker}] = step;
    });
  }

  template <class Command>
  void operator()(const Command& /*command*/) const
    requires(!std::is_same_v<Command, SharedRowsCommand> && !std::is_same_v<Command, SharedPushPullCommand>)
  {
    make_completion(call)({StatusCode::kInvalidArgument, "this call requires a client with ranks_per_session=1"});
  }

  void start_request(RankRequest request, RankSession::ResponseHandler store_result = {}) const {
    const auto handle_response = [store_result = std::move(store_result),
                                  completion = make_completion(call)](RankResponse& response) {
      if (store_result && response.status.is_ok()) store_result(response);
      completion(response.status);
    };
    call->id = session.start_call(std::move(request), nullptr, handle_response);
  }

  void start_rows(const std::shared_ptr<CallState>& rows_call, SharedRowsCommand command) const {
    const auto handle_response = [outputs = std::move(command.outputs), push = command.repeated_push, rows_call,
                                  completion = make_completion(rows_call)](const RankResponse& response) {
      rows_call->common_step = response.step;
      if (response.status.is_ok()) {
        for (const auto& [source, part] : outputs) {
          std::copy_n(source.begin(), part.output.size(), part.output.begin());
          encode_bfloat16(source.first(part.bfloat16_output.size()), part.bfloat16_output.data());
        }
      }
      completion(response.status.is_ok() && push ? push->status : response.status);
    };
    RankRequest request{.operation = command.operation,
                        .step = rows_call->step,
                        .has_default_step = rows_call->has_default_step,
                        .is_blocking = command.is_blocking,
                        .parts = std::move(command.parts)};
    rows_call->id = session.start_call(std::move(request), std::move(command.lease), handle_response);
  }

  RankSession& session;
  const std::shared_ptr<CallState>& call;
  const std::vector<Table>& tables;
  const CompletionFactory& make_completion;
};

class SharedBackend final : public SessionBackend {
 public:
  SharedBackend(const HostThreads& threads, const SessionOptions& options, uint32_t rank_count, uint32_t local_rank,
                Completion open_completion)
      : worker_(hash_worker_name(options.worker_name)),
        session_(threads, options, rank_count, local_rank, std::move(open_completion)) {}

  void start_submission(Submission submission, const CompletionFactory& make_completion) override {
    std::visit(RankRequestStarter{session_, submission.call, submission.tables, make_completion}, submission.command);
  }
  void cancel_call(CallId call, Status status) override { session_.cancel_call(call, std::move(status)); }

  [[nodiscard]] ClusterId get_cluster_id() const override { return session_.get_cluster_id(); }
  [[nodiscard]] WorkerId get_worker() const override { return worker_; }
  [[nodiscard]] uint64_t get_last_step() const override { return session_.get_last_step(); }
  [[nodiscard]] std::shared_ptr<const RangeIndex> get_range_index() const override { return nullptr; }
  [[nodiscard]] ClientCounters get_counters() const override { return session_.get_counters(); }

 private:
  WorkerId worker_;
  RankSession session_;
};

struct PartIdentity {
  TableId table;
  SectionKind kind;
  std::optional<float> learning_rate;
};

/// Leases the segment of `command.parts`, and returns where they are in it.
std::vector<SharedRows> allocate_shared_rows(SegmentPool& segments, SharedRowsCommand& command) {
  command.lease = segments.acquire_segment(count_shared_bytes(command.parts));
  return locate_shared_rows(command.parts, command.lease->segment->get_bytes());
}

}  // namespace

void check_shared_session_options(const ClientOptions& options) {
  constexpr StatusCode kCode = StatusCode::kInvalidArgument;
  if (options.ranks_per_session < 1 || options.ranks_per_session > kMaxRanksPerSession)
    throw_error(kCode, "ranks_per_session must be from 1 to {}, got {}", kMaxRanksPerSession,
                options.ranks_per_session);
  if (options.local_rank >= options.ranks_per_session) {
    throw_error(kCode, "local_rank must be below ranks_per_session={}, got {}", options.ranks_per_session,
                options.local_rank);
  }
  if (options.ranks_per_session > 1 && options.worker_id.empty()) {
    throw_error(kCode, "ranks_per_session={} requires a worker_id, which is equal on the ranks of one machine",
                options.ranks_per_session);
  }
}

std::unique_ptr<SessionBackend> open_shared_session(const EventLoopThread& io_thread, const SessionOptions& options,
                                                    uint32_t rank_count, uint32_t local_rank,
                                                    Completion open_completion) {
  const HostThreads threads{io_thread.get_loop(), io_thread.get_transport(), io_thread.get_pool(),
                            io_thread.get_secret()};
  return std::make_unique<SharedBackend>(threads, options, rank_count, local_rank, std::move(open_completion));
}

SharedRowsCommand make_shared_pull(SegmentPool& segments, std::span<const PullPart> parts) {
  SharedRowsCommand command{.operation = RankOperation::kPull};
  for (const PullPart& part : parts) command.parts.push_back({*part.table, part.kind, {}, part.ids.size()});
  const std::vector<SharedRows> rows = allocate_shared_rows(segments, command);
  for (size_t index = 0; index < parts.size(); ++index) {
    std::ranges::copy(parts[index].ids, rows[index].ids.begin());
    command.outputs.emplace_back(rows[index].values, parts[index]);
  }
  return command;
}

// Only the host checks the values. If this rank refused a NaN, its next push would join the others' current step.
SharedRowsCommand make_shared_push(SegmentPool& segments, std::span<const PushPart> parts, uint64_t& fingerprint) {
  SharedRowsCommand command{.operation = RankOperation::kPush};
  for (const PushPart& part : parts)
    command.parts.push_back({*part.table, part.kind, part.learning_rate, part.ids.size(), part.learning_rate_scale});
  const std::vector<SharedRows> rows = allocate_shared_rows(segments, command);
  for (size_t index = 0; index < parts.size(); ++index) {
    const PushPart& part = parts[index];
    const auto [ids, values] = rows[index];
    std::ranges::copy(part.ids, ids.begin());
    std::ranges::copy(part.values, values.begin());
    decode_bfloat16(part.bfloat16_values, values.data());
    std::ranges::fill(values.subspan(part.values.size() + part.bfloat16_values.size()), 0.0F);
    fingerprint = hash_encoded_value(PartIdentity{part.table->id, part.kind, part.learning_rate}, fingerprint);
    fingerprint = hash_bytes(std::as_bytes(values), hash_bytes(std::as_bytes(ids), fingerprint));
  }
  return command;
}

size_t count_command_bytes(const SharedRowsCommand& command) {
  return std::max(count_shared_bytes(command.parts), SegmentPool::kMinSegmentBytes);
}

}  // namespace chainps
