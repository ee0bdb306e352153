#include "shared_session/session_host.h"

#include <fmt/ranges.h>

#include <ranges>

#include "base/check.h"
#include "base/log.h"
#include "session/listing_calls.h"

namespace chainps {
namespace {

/// Covers the usual skew of ranks that step together. See journal/shared-sessions.md.
constexpr Duration kMaxPullWait = 20ms;
constexpr Duration kStepWarningDelay = 30s;

bool has_rows(RankOperation operation) {
  return operation <= RankOperation::kPullAfterPushes || operation == RankOperation::kPull ||
         operation == RankOperation::kFusedPull;
}

bool is_training_pull(const RankRequest& request) {
  return request.operation == RankOperation::kPull && !request.parts.empty() &&
         request.parts.front().kind == SectionKind::kRead;
}

// A rank that repeats the data of a failed push keeps its default step. The step is a retry only if all ranks do that.
uint64_t select_common_step(const RankCalls& pushes) {
  const bool has_defaults =
      std::ranges::all_of(pushes, [](const auto& push) { return push->request.has_default_step; });
  uint64_t step = pushes.front()->request.step;
  for (const auto& push : pushes) {
    if (!has_defaults && push->request.step != step) {
      throw_error(StatusCode::kConflict,
                  "step must be equal on all ranks of a shared session, got {} on local_rank 0 and {} on local_rank {}",
                  step, push->request.step, push->rank);
    }
    step = std::max(step, push->request.step);
  }
  return step;
}

bool has_common_table(const RankRequest& first, const RankRequest& second) {
  const auto get_id = [](const SharedPart& part) { return part.table.id; };
  return std::ranges::find_first_of(first.parts, second.parts, {}, get_id, get_id) != first.parts.end();
}

}  // namespace

SessionHost::SessionHost(const HostThreads& threads, const SessionOptions& options, const RankHello& own_hello,
                         Completion handle_failure)
    : worker_name_(options.worker_name),
      merge_options_{own_hello.bfloat16, threads.pool, options.recorder.get()},
      stops_at_failed_push_(options.stops_at_failed_push),
      handle_failure_(std::move(handle_failure)),
      ranks_(own_hello.rank_count),
      pull_schedule_(ranks_.size()),
      pull_timer_(threads.loop,
                  [this] {
                    if (!waiting_pulls_.empty()) pull_schedule_.stop_waiting(waiting_pulls_.begin()->first);
                    start_ready_pulls();
                  }),
      step_timer_(threads.loop, [this] { log_delayed_step(); }),
      stop_timer_(threads.loop, [this] { start_ordered_calls(); }),
      rendezvous_(threads.loop, threads.secret, make_rendezvous_name(options.manager_addresses, worker_name_),
                  own_hello,
                  {[this] { begin_session(); }, std::bind_front(&SessionHost::handle_request, this),
                   std::bind_front(&SessionHost::handle_disconnection, this), handle_failure_}),
      session_(threads.transport, options, [this](const Status& status) {
        if (!status.is_ok()) return handle_failure_(status);
        is_session_open_ = true;
        begin_session();
      }) {}

std::string SessionHost::describe_delay() const {
  if (!rendezvous_.is_complete() && !is_listening())
    return fmt::format("; another process is local_rank 0 of {:?}, and still waits for its ranks", worker_name_);
  if (!rendezvous_.is_complete())
    return fmt::format("; the local ranks {} have not connected", rendezvous_.list_missing_ranks());
  if (!host_close_) return session_.get_managers().describe_last_failure();
  return fmt::format("; the local ranks {} still use the session that this rank hosts",
                     list_ranks([](const Rank& rank) { return rank.departure.empty(); }));
}

void SessionHost::begin_session() {
  if (!is_session_open_ || !rendezvous_.is_complete()) return;
  for (uint32_t rank = 0; rank < ranks_.size(); ++rank)
    send_response({rank, {.id = RankResponse::kOpenId}}, make_response({}));
}

void SessionHost::handle_request(uint32_t rank_index, std::span<const std::byte> message) {
  const auto call = std::make_shared<RankCall>(RankCall{rank_index, decode_local_message<RankRequest>(message)});
  const RankOperation operation = call->request.operation;
  Rank& rank = ranks_[rank_index];
  if (!is_session_open_ || operation > RankOperation::kCancel || (rank.fused_pull && operation != RankOperation::kPush))
    throw_error(StatusCode::kInvalidArgument, "operation {} is unexpected", to_underlying(operation));
  if (has_rows(operation)) attach_segment(*call);

  if (operation == RankOperation::kCancel) {
    cancel_call(rank_index, call->request.id);
  } else if (operation == RankOperation::kFusedPull) {
    rank.fused_pull = call;
  } else if (operation <= RankOperation::kClose) {
    if (operation == RankOperation::kPush) pull_schedule_.record_push(rank_index);
    // Invariant: a rank's waiting pulls reach the session before its later read, so that PullOrder keeps their order.
    const auto is_of_rank = [rank_index](const auto& entry) { return entry.second->rank == rank_index; };
    if (rank.fused_pull || operation == RankOperation::kPullAfterPushes) {
      while (std::ranges::any_of(waiting_pulls_, is_of_rank))
        start_pull({std::move(waiting_pulls_.extract(waiting_pulls_.begin()).mapped())});
    }
    if (rank.fused_pull) rank.fused_pulls[call->request.id] = std::move(rank.fused_pull);
    rank.ordered_calls.push_back(call);
    start_ordered_calls();
  } else if (is_training_pull(call->request)) {
    const PullSchedule::Position position = pull_schedule_.record_pull(rank_index);
    if (has_earlier_ordered_pull(rank, call->request)) {
      rank.ordered_calls.push_back(call);
    } else {
      waiting_pulls_.emplace(position, call);
    }
  } else {
    start_single_call(call);
  }
  start_ready_pulls();
}

// Invariant: a pull reaches the session after its rank's earlier pulls of the same tables, which may wait for a step.
bool SessionHost::has_earlier_ordered_pull(const Rank& rank, const RankRequest& pull) {
  const auto precedes_pull = [&pull](const Call& call) {
    const RankRequest& request = call->request;
    return request.operation != RankOperation::kPush && request.operation != RankOperation::kPushWithoutStep &&
           !request.is_blocking && has_common_table(request, pull);
  };
  return std::ranges::any_of(rank.ordered_calls, precedes_pull) ||
         std::ranges::any_of(rank.fused_pulls | std::views::values, precedes_pull);
}

void SessionHost::attach_segment(RankCall& call) {
  auto& segments = ranks_[call.rank].segments;
  const RankRequest& request = call.request;
  // A rank's threads may submit their calls in another order than they have acquired their slots.
  constexpr size_t kMaxSlotGap = 4096;
  if (request.replaces_segment && request.slot_index < segments.size() + kMaxSlotGap) {
    segments.resize(std::max<size_t>(segments.size(), request.slot_index + 1));
    segments[request.slot_index] = std::make_shared<Segment>(rendezvous_.get_channel(call.rank).take_descriptor());
  }
  if (request.slot_index >= segments.size() || !segments[request.slot_index])
    throw_error(StatusCode::kInvalidArgument, "slot {} has no shared memory", request.slot_index);
  call.segment = segments[request.slot_index];
  call.rows = locate_shared_rows(request.parts, call.segment->get_bytes());
}

// The calls that the rank has completely sent still take effect, as those of a worker with its own session may.
void SessionHost::handle_disconnection(uint32_t rank_index, const std::string& cause) {
  Rank& rank = ranks_[rank_index];
  rank.disconnection = cause.empty() ? "has exited" : "was disconnected: " + cause;
  rank.segments.clear();
  rank.fused_pull.reset();
  pull_schedule_.remove_rank(rank_index);
  start_ordered_calls();
  if (is_session_open_) start_ready_pulls();
}

void SessionHost::start_ordered_calls() {
  do {
    for (Rank& rank : ranks_) {
      auto& calls = rank.ordered_calls;
      while (!calls.empty() && calls.front()->request.operation != RankOperation::kPush) {
        const Call call = std::move(calls.front());
        calls.pop_front();
        start_single_call(call);
      }
      if (calls.empty() && rank.departure.empty()) rank.departure = rank.disconnection;
    }
  } while (try_start_step());
  close_session_if_unused();
}

bool SessionHost::try_start_step() {
  const auto has_push = [](const Rank& rank) { return !rank.ordered_calls.empty(); };
  const auto departed_rank = std::ranges::find_if(ranks_, [](const Rank& rank) { return !rank.departure.empty(); });
  if (std::ranges::none_of(ranks_, has_push)) return false;
  const Status& stop_reason = session_.get_stop_reason();
  if (stop_reason.is_ok() && departed_rank == ranks_.end() && !std::ranges::all_of(ranks_, has_push)) {
    step_timer_.fire_within(kStepWarningDelay);
    return false;
  }
  step_timer_.cancel();
  const auto step = steps_.emplace_back(std::make_shared<Step>());
  RankCalls pulls;
  for (Rank& rank : ranks_) {
    if (!has_push(rank)) continue;
    const Call& push = step->pushes.emplace_back(std::move(rank.ordered_calls.front()));
    rank.ordered_calls.pop_front();
    if (auto pull = rank.fused_pulls.extract(push->request.id)) pulls.push_back(std::move(pull.mapped()));
  }
  try {
    throw_if_error(stop_reason);
    if (departed_rank != ranks_.end()) {
      throw_error(StatusCode::kClosed,
                  "local_rank {} of the shared session {:?} {}, so this push was not applied; restart all its ranks",
                  departed_rank - ranks_.begin(), worker_name_, departed_rank->departure);
    }
    send_step(step, pulls);
  } catch (const Error& error) {
    if (stops_at_failed_push_) refusal_ = error.get_status();
    step->pushes.insert(step->pushes.end(), pulls.begin(), pulls.end());
    finish_step(*step, error.get_status());
  }
  return true;
}

void SessionHost::send_step(const std::shared_ptr<Step>& step, const RankCalls& pulls) {
  CHAINPS_CHECK(step->pushes.size() == ranks_.size());
  throw_if_error(refusal_);
  const uint64_t step_number = step->number = select_common_step(step->pushes);
  add_tables(step->pushes);
  std::vector<Buffer> fragments = build_fragments(step->pushes);
  const auto complete_push = [this, step](const Status& status) { finish_step(*step, status); };
  if (pulls.empty())
    return session_.push(std::move(fragments), step_number, complete_push, {}, list_scaled_parts(step->pushes));

  add_tables(pulls);
  const auto pull = merge_pulls(pulls);
  PullPlan plan = pull->make_plan(*session_.get_range_index());
  track_call(pulls, [&] {
    return session_.push_pull(
        std::move(fragments), step_number, complete_push, std::move(plan),
        [this, pull](const Status& status) { finish_pull(*pull, status); }, {}, list_scaled_parts(step->pushes));
  });
}

// A rank needs its outcomes in step order, also that of a step which was refused while earlier ones were in flight.
void SessionHost::finish_step(Step& step, const Status& status) {
  step.outcome = make_response(status);
  step.outcome->step = step.number;
  while (!steps_.empty() && steps_.front()->outcome) {
    const std::shared_ptr<Step> first = std::move(steps_.front());
    steps_.pop_front();
    for (const Call& push : first->pushes) send_response(*push, *first->outcome);
  }
}

void SessionHost::start_single_call(const Call& call) try {
  const RankRequest& request = call->request;
  if (request.operation == RankOperation::kPull) return start_pull({call});
  if (request.operation == RankOperation::kClose) return close_rank(call);
  add_tables({call});
  const auto result = std::make_shared<RankResponse>();
  const auto complete = [this, call, result](const Status& status) {
    RankResponse response = make_response(status);
    response.tables = std::move(result->tables);
    response.row_count = result->row_count;
    response.ids = std::move(result->ids);
    response.steps = std::move(result->steps);
    send_response(*call, std::move(response));
  };
  track_call({call}, [&] {
    switch (request.operation) {
      case RankOperation::kPushWithoutStep:
        return session_.push_without_step(build_fragments({call}), complete);
      case RankOperation::kPullAfterPushes: {
        const auto pull = merge_pulls({call});
        return session_.push_pull(
            {}, 0, [](const Status&) {}, pull->make_plan(*session_.get_range_index()),
            [this, pull](const Status& status) { finish_pull(*pull, status); });
      }
      case RankOperation::kFlush:
        return session_.flush(complete);
      case RankOperation::kSync:
        return session_.sync(complete);
      default:
        return start_listing(call, complete, *result);
    }
  });
} catch (const Error& error) {
  send_response(*call, make_response(error.get_status()));
}

/// `completion` owns `response`.
CallId SessionHost::start_listing(const Call& call, const Completion& completion, RankResponse& response) {
  const TableRecord& table = call->request.table;
  switch (call->request.operation) {
    case RankOperation::kTables:
      return session_.request_tables(
          call->request.table_action, table.spec,
          [completion, &response](const Status& status, const auto& tables) {
            response.tables = tables;
            completion(status);
          },
          call->request.alteration);
    case RankOperation::kCountRows:
      session_.add_table(table);
      return session_.run_range_call<CountRowsCall>(completion, table.id, response.row_count);
    case RankOperation::kListIds:
      session_.add_table(table);
      return session_.run_range_call<ListIdsCall>(completion, table.id, response.ids);
    case RankOperation::kListWorkers: {
      const auto steps = std::make_shared<std::map<WorkerId, uint64_t>>();
      const auto complete = [completion, steps, &response](const Status& status) {
        for (const auto& [worker, step] : *steps) response.steps.push_back({{}, worker, step});
        completion(status);
      };
      return session_.run_range_call<ListSessionsCall>(complete, *steps);
    }
    default: {
      const auto steps = std::make_shared<ListAnonymousPushesCall::Steps>();
      const auto complete = [completion, steps, &response](const Status& status) {
        for (const auto& [key, step] : *steps) response.steps.push_back({key.first, key.second, step});
        completion(status);
      };
      return session_.run_range_call<ListAnonymousPushesCall>(complete, *steps);
    }
  }
}

void SessionHost::close_rank(const Call& call) {
  ranks_[call->rank].departure = "has closed its client";
  pull_schedule_.remove_rank(call->rank);
  if (call->rank == 0) {
    host_close_ = call;
  } else {
    session_.flush([this, call](const Status& status) { send_response(*call, make_response(status)); });
  }
}

// The flushes of the other ranks precede that of the close, so their responses are sent before the process may end.
void SessionHost::close_session_if_unused() {
  if (!host_close_ || !list_ranks([](const Rank& rank) { return rank.departure.empty(); }).empty()) return;
  session_.close([this, call = std::exchange(host_close_, nullptr)](const Status& status) {
    send_response(*call, make_response(status));
  });
}

void SessionHost::start_ready_pulls() {
  RankCalls pulls;
  while (!waiting_pulls_.empty() && pull_schedule_.is_ready(waiting_pulls_.begin()->first))
    pulls.push_back(std::move(waiting_pulls_.extract(waiting_pulls_.begin()).mapped()));
  if (!pulls.empty() || waiting_pulls_.empty()) pull_timer_.cancel();
  if (!waiting_pulls_.empty()) pull_timer_.fire_within(kMaxPullWait);
  if (!pulls.empty()) start_pull(std::move(pulls));
}

void SessionHost::start_pull(RankCalls calls) {
  add_tables(calls);
  const auto pull = merge_pulls(std::move(calls));
  const auto complete = [this, pull](const Status& status) {
    const bool is_refused = status.code == StatusCode::kNotFound || status.code == StatusCode::kInvalidArgument ||
                            status.code == StatusCode::kDataLoss;
    if (!is_refused || pull->get_calls().size() == 1) return finish_pull(*pull, status);
    // The cause, such as a dropped table, may concern only one of the ranks.
    for (const Call& call : pull->get_calls()) start_pull({call});
  };
  try {
    PullPlan plan = pull->make_plan(*session_.get_range_index());
    track_call(pull->get_calls(), [&] { return session_.pull(std::move(plan), complete); });
  } catch (const Error& error) {
    complete(error.get_status());
  }
}

void SessionHost::finish_pull(const MergedPull& pull, const Status& status) {
  if (status.is_ok()) pull.copy_rows_to_ranks();
  for (const Call& call : pull.get_calls()) send_response(*call, make_response(status));
}

// The entries come first, because a call may complete before it has an id.
void SessionHost::track_call(const RankCalls& calls, const std::function<CallId()>& start_call) {
  const auto id = std::make_shared<CallId>();
  for (const Call& call : calls) running_calls_[{call->rank, call->request.id}] = id;
  *id = start_call();
}

// A call that has not started is left to run: it is a pull, or a write that "may still be applied".
void SessionHost::cancel_call(uint32_t rank_index, uint64_t request_id) {
  const auto entry = running_calls_.extract({rank_index, request_id});
  if (entry && entry.mapped().use_count() == 1)
    session_.finish_call(*entry.mapped(), {StatusCode::kCancelled, "the call was cancelled"});
}

std::vector<Buffer> SessionHost::build_fragments(const RankCalls& pushes) const {
  return build_merged_push(*session_.get_range_index(), pushes, merge_options_);
}

std::shared_ptr<MergedPull> SessionHost::merge_pulls(RankCalls calls) const {
  return std::make_shared<MergedPull>(std::move(calls), merge_options_);
}

void SessionHost::add_tables(const RankCalls& calls) {
  for (const Call& call : calls) {
    for (const SharedPart& part : call->request.parts) session_.add_table(part.table);
  }
}

RankResponse SessionHost::make_response(const Status& status) const {
  return {.status = status, .cluster_id = session_.get_cluster_id(), .last_step = session_.get_commit().step};
}

void SessionHost::send_response(const RankCall& call, RankResponse response) {
  running_calls_.erase({call.rank, call.request.id});
  response.id = call.request.id;
  if (!session_.get_stop_reason().is_ok()) stop_timer_.fire_within(0s);
  if (call.rank == 0) response.counters = session_.get_counters();
  rendezvous_.get_channel(call.rank).send_message(response);
}

std::vector<uint32_t> SessionHost::list_ranks(const std::function<bool(const Rank&)>& predicate) const {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < ranks_.size(); ++index) {
    if (predicate(ranks_[index])) indexes.push_back(index);
  }
  return indexes;
}

void SessionHost::log_delayed_step() const {
  write_warning(
      "a push of the shared session {:?} has waited {} s for the local ranks {}; all ranks must push equally often",
      worker_name_, to_seconds(kStepWarningDelay),
      list_ranks([](const Rank& rank) { return rank.ordered_calls.empty(); }));
}

}  // namespace chainps
