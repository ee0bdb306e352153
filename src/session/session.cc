#include "session/session.h"

#include "base/error.h"
#include "base/test_hooks.h"
#include "session/backoff.h"
#include "session/session_compaction.h"

namespace chainps {
namespace {
/// Compaction only saves space, and a manager can do it later, so it neither fails nor long delays close().
constexpr Duration kCompactionTimeout = 1s;
constexpr Backoff kFenceBackoff{1ms, 20ms};
}  // namespace

Session::Session(Transport& transport, SessionOptions options, Completion open_completion)
    : transport_(transport),
      options_(std::move(options)),
      managers_(transport, options_.manager_addresses, [this](const ClusterMap& map) {
        if (router_) router_->update_map(map);
      }) {
  start_call(std::move(open_completion), [this](CallId call) { request_owner(call); });
}

CallId Session::request_tables(TableAction action, const TableSpec& spec, TablesCompletion completion,
                               const TableAlteration& alteration) {
  const auto tables = std::make_shared<std::vector<TableRecord>>();
  const auto complete = [tables, completion = std::move(completion)](const Status& status) {
    completion(status, *tables);
  };
  return start_call(complete, [&](CallId call) {
    // The repeat of a cancelled drop must not take a later table of that name.
    const auto drop = unfinished_drops_.find(spec.name);
    if (action == TableAction::kDrop && drop != unfinished_drops_.end())
      return drop_table(call, TableRecord(drop->second));

    const TableRequest request{.action = action == TableAction::kList ? action : TableAction::kGet, .spec = spec};
    if (action == TableAction::kAlter) return alter_table(call, request, alteration, tables);
    call_catalog(call, request, [this, call, action, spec, tables](const TableResponse& response) {
      const bool exists = !response.tables.empty();
      if (action == TableAction::kDrop && exists) return drop_table(call, response.tables.front());
      const bool is_known = exists || response.status.code == StatusCode::kNotFound;
      if (action != TableAction::kCreate || !is_known || (exists && response.tables.front().spec == spec))
        return return_tables(call, response, *tables);
      call_catalog(call, {.action = action, .spec = spec, .drop_count = response.drop_count},
                   [this, call, tables](const TableResponse& result) { return_tables(call, result, *tables); });
    });
  });
}

void Session::push(std::vector<Buffer> fragments, uint64_t step, Completion completion,
                   std::shared_ptr<PushGuard> guard, ScaledParts scaled_parts) {
  if (!stop_reason_.is_ok()) return completion(stop_reason_);
  if (reporter_) reporter_->measure_push(completion);
  pipeline_->submit_push(std::move(fragments), step, std::move(completion), {}, std::move(guard),
                         std::move(scaled_parts));
}

CallId Session::push_without_step(std::vector<Buffer> fragments, Completion completion,
                                  std::shared_ptr<PushGuard> guard) {
  return start_call(std::move(completion), [&](CallId call) {
    pipeline_->submit_push(std::move(fragments), 0, continue_call(call, {}), {}, std::move(guard));
  });
}

CallId Session::pull(PullPlan plan, Completion completion) {
  if (reporter_) reporter_->measure_pull(completion);
  const auto finish_pull = [this](CallId call) {
    pipeline_->postpone_commits();
    finish_call(call, {});
  };
  return start_call(std::move(completion), [&](CallId call) {
    call_ranges<PullCall>(call, finish_pull, pull_order_, std::move(plan));
    pipeline_->postpone_commits();
  });
}

CallId Session::push_pull(std::vector<Buffer> fragments, uint64_t step, Completion push_completion, PullPlan plan,
                          Completion pull_completion, std::shared_ptr<PushGuard> guard, ScaledParts scaled_parts) {
  if (!stop_reason_.is_ok()) push_completion(stop_reason_);
  if (reporter_) {
    reporter_->measure_push(push_completion);
    reporter_->measure_pull(pull_completion);
  }
  return start_call(std::move(pull_completion), [&](CallId call) {
    auto owned_pull = std::make_unique<PullCall>(*router_, continue_call(call, {}), pull_order_, std::move(plan));
    PullCall* pull = owned_pull.get();  // Valid while calls_ contains `call`.
    calls_.at(call).range_call = std::move(owned_pull);
    if (!guard) pull->fuse_reads(fragments);  // A preview must not show a push that its guard then discards.

    auto complete_push = [push_completion = std::move(push_completion),
                          start_pull = continue_call(call, [pull](CallId) { pull->start(); })](const Status& status) {
      push_completion(status);
      start_pull(status);
    };
    pipeline_->submit_push(
        std::move(fragments), step, std::move(complete_push),
        [this, call, pull](const Reply& reply) {
          if (calls_.contains(call)) pull->handle_fused_reply(reply);
        },
        std::move(guard), std::move(scaled_parts));
  });
}

CallId Session::fence_worker(WorkerId worker, Completion completion) {
  return start_call(std::move(completion), [&](CallId call) {
    if (worker == worker_) {  // A second recovery by this client could share a ballot with that of the pipeline.
      pipeline_->reset_guards();
      return flush_pushes(call, {});
    }
    std::unique_ptr<Recovery>& recovery = calls_.at(call).recovery;
    recovery = std::make_unique<Recovery>(*router_, worker, kNoOwner,
                                          [this, call](const Status& status) { handle_fence_attempt(call, status); });
    recovery->start_attempt();
  });
}

void Session::handle_fence_attempt(CallId call, const Status& status) {
  if (status.code == StatusCode::kConflict) {
    Recovery& recovery = *calls_.at(call).recovery;
    return recovery.start_attempt(kFenceBackoff.draw_delay(transport_, recovery.get_attempt_count()));
  }
  // The records of an anonymous worker are deleted only once its pushes are decided, and it can then stage no other.
  finish_call(call, status.code == StatusCode::kNotFound ? Status{} : status);
}

CallId Session::flush(Completion completion) {
  return start_call(std::move(completion), [this](CallId call) { flush_pushes(call, {}); });
}

CallId Session::sync(Completion completion) {
  const auto await_barrier = [this](CallId call) { call_ranges<BarrierCall>(call, {}); };
  return start_call(std::move(completion), [&](CallId call) { flush_pushes(call, await_barrier); });
}

CallId Session::close(Completion completion) {
  const Status closed{StatusCode::kClosed, "the client is closed"};
  const auto stop_session = [this, closed, completion = std::move(completion)](const Status& status) {
    stop(closed);
    completion(has_closing_flush_succeeded_ ? Status{} : status);
  };
  const auto end_session = [this](CallId call) {
    if (reporter_) reporter_->send_report();
    if (!is_anonymous(worker_)) return compact_records(call);
    delete_records(call, {});
  };
  return start_call(stop_session, [&](CallId call) {
    stop_reason_ = closed;  // A push behind the flush could be staged while its record is deleted.
    flush_pushes(call, end_session);
  });
}

void Session::finish_call(CallId call, const Status& status) {
  const auto position = calls_.find(call);
  if (position == calls_.end()) return;
  const Completion completion = std::move(position->second.completion);
  // A manager that is paused must not make the change much later, and it makes none for a closed connection.
  if (managers_.cancel_call(position->second.manager_call_id) && position->second.changes_catalog) {
    managers_.replace_connections();
  }
  if (const auto& requests = position->second.range_call; requests && requests->has_pending_requests()) {
    router_->probe_overdue_members(*requests);
  }
  calls_.erase(position);
  completion(status);
}

void Session::stop(const Status& reason) {
  if (stop_reason_.is_ok()) stop_reason_ = reason;
  managers_.close_connections();
  if (router_) {
    router_->stop();
    pipeline_->stop(reason);
  }
  while (!calls_.empty()) finish_call(calls_.begin()->first, reason);
}

void Session::request_owner(CallId call) {
  // A number that a range has refused was overtaken on its way. The next one takes the shorter path from the manager.
  const OpenSessionRequest request{.creates_records = is_anonymous(worker_)};
  call_manager<OpenSessionResponse>(call, request, [this, call](const OpenSessionResponse& response) {
    const Status status = response.status.is_ok() ? validate_successor_map({}, response.map) : response.status;
    if (!status.is_ok()) return stop(status);
    open_pipeline(call, response);
  });
}

void Session::open_pipeline(CallId call, const OpenSessionResponse& response) {
  worker_ = options_.worker_name.empty() ? WorkerId{response.owner | kAnonymousWorkerBit}
                                         : hash_worker_name(options_.worker_name);
  calls_.at(call).range_call.reset();
  pipeline_.reset();
  reporter_.reset();
  const std::unique_ptr<Router> previous_router = std::move(router_);
  router_ = std::make_unique<Router>(transport_, response.map,
                                     RouterOptions{.client = ClientId{response.owner},
                                                   .worker = worker_,
                                                   .coalesce = options_.coalesce,
                                                   .merge_pushes = options_.merge_pushes,
                                                   .group_ranges = options_.group_ranges,
                                                   .shared_client_count = options_.shared_client_count,
                                                   .managers = &managers_,
                                                   .handle_failure = [this](const Status& status) { stop(status); }});
  // A new owner number must reach every range before a higher one closes, which leaves no time to find a cut again.
  if (previous_router) router_->get_routes().copy_silent_peers(previous_router->get_routes());
  if (options_.recorder) reporter_.emplace(*router_, options_.worker_name, *options_.recorder);
  pipeline_ =
      std::make_unique<PushPipeline>(*router_, worker_, response.owner, options_.atomicity,
                                     [this, call](const Status& status) { handle_pipeline_state(call, status); });
  if (options_.stops_at_failed_push) pipeline_->stop_at_failed_push();
}

void Session::handle_pipeline_state(CallId open_call, const Status& status) {
  const bool is_opening = calls_.contains(open_call);
  if (status.is_ok()) {
    finish_call(open_call, status);
  } else if (is_opening && status.code == StatusCode::kNotFound) {
    // An anonymous worker with a higher owner number has closed meanwhile, so a range refuses this number.
    record_probe("owner_number_replaced");
    delete_records(open_call, [this](CallId call) { request_owner(call); });
  } else if (status.code == StatusCode::kNotFound) {
    stop({StatusCode::kSuperseded,
          "the anonymous session expired while it was disconnected, so the outcome of its pending pushes is unknown; a "
          "session with a worker_id never expires"});
  } else if (!is_opening && status.code == StatusCode::kDataLoss) {
    pipeline_->stop(status);  // The other ranges can still be read.
  } else {
    stop(status);
  }
}

void Session::flush_pushes(CallId call, const Continuation& next) {
  pipeline_->await_pushes(continue_call(
      call, [this, next](CallId call) { call_ranges<BatchCall>(call, next, pipeline_->build_flush_requests()); }));
}

void Session::delete_records(CallId call, const Continuation& next) {
  const Buffer request =
      make_request({.operation = Operation::kCloseSession, .worker = worker_, .commit = get_commit()});
  call_ranges<BatchCall>(call, next, std::vector{request});
}

void Session::compact_records(CallId call) {
  has_closing_flush_succeeded_ = true;
  compaction_timer_.emplace(transport_, [this, call] { finish_call(call, {}); }).fire_within(kCompactionTimeout);
  const Ballot ballot = pipeline_->get_ballot();
  const auto delete_other_records = [this, ballot](CallId call) {
    call_ranges<BatchCall>(call, {},
                           build_compaction_requests(router_->get_routes().get_map(), worker_, ballot, get_commit()));
  };
  // A repeated FENCE delivers its commit, and succeeds only if the ballot is still current.
  const RequestHeader confirmation{.operation = Operation::kFence,
                                   .arc = get_home_arc(worker_),
                                   .worker = worker_,
                                   .ballot = ballot,
                                   .commit = get_commit()};
  call_ranges<BatchCall>(call, delete_other_records, std::vector{encode_frame(confirmation, FenceRequest{})});
}

void Session::call_catalog(CallId call, TableRequest request, std::function<void(TableResponse)> handler) {
  request.cluster_id = get_cluster_id();
  request.restore_generation = router_->get_routes().get_map().origin.restore_generation;
  calls_.at(call).changes_catalog = request.action != TableAction::kGet && request.action != TableAction::kList;
  call_manager<TableResponse>(call, request, std::move(handler));
}

void Session::return_tables(CallId call, const TableResponse& response, std::vector<TableRecord>& tables) {
  tables = response.tables;
  for (const TableRecord& table : tables) {
    add_table(table);
    unfinished_drops_.erase(table.spec.name);  // The caller's next drop is about a table that it has seen since.
  }
  finish_call(call, response.status);
}

// Each kAlter is a compare-and-swap on the table's version, so a late copy changes nothing, and two callers that set
// different fields both succeed.
//
// Invariant: a range has no version that the catalog lacks. If this process dies after the catalog has recorded one,
// the managers send it to the ranges.
void Session::alter_table(CallId call, const TableRequest& request, const TableAlteration& alteration,
                          const std::shared_ptr<std::vector<TableRecord>>& tables) {
  call_catalog(call, request, [=, this](const TableResponse& response) {
    if (!response.status.is_ok() || response.tables.empty()) return finish_call(call, response.status);
    const TableRecord& table = response.tables.front();
    TableSpec spec = table.spec;
    spec.optimizer = alteration.optimizer.value_or(spec.optimizer);
    spec.row_policy = alteration.row_policy.value_or(spec.row_policy);
    const bool is_recorded =
        request.action == TableAction::kAlter && table.get_spec(request.version + 1) == request.spec;
    if (!is_recorded && spec != table.spec) {
      if (alteration.expected_spec && *alteration.expected_spec != table.spec)
        return finish_call(call, make_status(StatusCode::kConflict, "table {:?} was altered meanwhile", spec.name));
      const TableRequest swap{
          .action = TableAction::kAlter, .spec = spec, .table = table.id, .version = table.get_version()};
      return alter_table(call, swap, alteration, tables);
    }
    add_table(table);
    *tables = {table};
    call_ranges<BatchCall>(call, {},
                           std::vector{encode_frame(RequestHeader{.operation = Operation::kCreateTable}, table)});
  });
}

// Invariant: no range drops a table that the catalog still lists, or a creation could return that table. If this
// process dies after the catalog has recorded the drop, the managers send it to the ranges.
void Session::drop_table(CallId call, const TableRecord& table) {
  add_table(table);
  unfinished_drops_[table.spec.name] = table;
  const auto finish_drop = [this, id = table.id](CallId call, const Status& status) {
    std::erase_if(unfinished_drops_, [&](const auto& entry) { return entry.second.id == id; });
    finish_call(call, status);
  };
  const TableRequest request{.action = TableAction::kDrop, .spec = table.spec, .table = table.id};
  call_catalog(call, request, [this, call, finish_drop, id = table.id](const TableResponse& response) {
    if (!response.status.is_ok()) return finish_drop(call, response.status);
    const Buffer range_request = encode_frame(RequestHeader{.operation = Operation::kDropTable}, id);
    call_ranges<BatchCall>(call, [finish_drop](CallId call) { finish_drop(call, {}); }, std::vector{range_request});
  });
}

CallId Session::start_call(Completion completion, const Continuation& first_step) {
  const CallId call{++last_call_id_};
  calls_[call].completion = std::move(completion);
  if (stop_reason_.is_ok()) {
    first_step(call);
  } else {
    finish_call(call, stop_reason_);
  }
  return call;
}

Completion Session::continue_call(CallId call, Continuation next) {
  return [this, call, next = std::move(next)](const Status& status) {
    if (status.is_ok() && next && calls_.contains(call)) return next(call);
    finish_call(call, status);
  };
}

template <class Response, class Request, class Handler>
void Session::call_manager(CallId call, const Request& request, Handler handler) {
  calls_.at(call).manager_call_id = managers_.start_call<Response>(request, std::move(handler));
}

}  // namespace chainps
