#include "client/forget_workers.h"

#include "base/error.h"
#include "client/blocking_calls.h"
#include "session/range_call.h"
#include "session/session_compaction.h"
#include "session/worker_recoverer.h"
#include "wire/listing_messages.h"
#include "wire/manager_messages.h"

namespace chainps {
namespace {

constexpr size_t kMaxConcurrentDeletions = 32;

void check_deletions(const Status& failure) {
  if (!failure.is_ok()) throw_error(failure.code, "not every worker was forgotten: {}", failure.message);
}

/// Counts the ranges that have a record of each named worker.
class CountRecordsCall final : public RangeCall {
 public:
  /// `earlier` is null, or a call that ends before this one starts.
  CountRecordsCall(Router& router, Completion completion, const CountRecordsCall* earlier)
      : RangeCall(router, std::move(completion)), earlier_(earlier) {}

  /// Invariant: a worker counts as inactive only under a ballot that the earlier call found resolved. That recovery had
  /// created a record on every range, so the absence of one means that the session has ended, not that it is being
  /// opened.
  [[nodiscard]] std::vector<NamedWorker> list_workers() const {
    std::vector<NamedWorker> workers;
    workers.reserve(record_counts_.size());
    for (const auto& [worker, record_count] : record_counts_) {
      NamedWorker& result = workers.emplace_back(NamedWorker{worker});
      const ResolvedSession* session = find_compacted_session(worker);
      const ResolvedSession* earlier_session = earlier_->find_compacted_session(worker);
      if (session == nullptr || earlier_session == nullptr || session->ballot != earlier_session->ballot) continue;
      result.inactive_session = *session;
      if (const auto arcs = copy_arcs_.find(worker); arcs != copy_arcs_.end()) result.copy_arcs = arcs->second;
    }
    return workers;
  }

 private:
  [[nodiscard]] const ResolvedSession* find_compacted_session(WorkerId worker) const {
    const auto session = home_sessions_.find(worker);
    return session != home_sessions_.end() && record_counts_.at(worker) < range_count_ ? &session->second : nullptr;
  }

  void send_requests() override { send_request(make_request({.operation = Operation::kListSessions})); }

  void handle_success(const Reply& reply) override {
    ++range_count_;
    const ListSessionsReply sessions = *decode_value<ListSessionsReply>(reply.body);
    for (const auto& [worker, step] : sessions.last_steps) {
      if (is_anonymous(worker)) continue;
      ++record_counts_[worker];
      const bool is_candidate = earlier_ != nullptr && earlier_->find_compacted_session(worker) != nullptr;
      if (is_candidate && !reply.arc.contains(get_home_position(worker))) copy_arcs_[worker].push_back(reply.arc);
    }
    for (const ResolvedSession& session : sessions.home_sessions) home_sessions_[session.worker] = session;
  }

  const CountRecordsCall* earlier_;
  std::map<WorkerId, size_t> record_counts_;
  std::map<WorkerId, ResolvedSession> home_sessions_;
  std::map<WorkerId, std::vector<Arc>> copy_arcs_;
  size_t range_count_ = 0;
};

/// Deletes records without a recovery, so the range refuses if the worker has connected under a later ballot.
struct RecordDeletions final : RequestGroup {
  using RequestGroup::RequestGroup;

  void delete_record(const ResolvedSession& session, const Arc& arc) {
    send_request(make_request({.operation = Operation::kCloseSession,
                               .arc = arc,
                               .worker = session.worker,
                               .ballot = session.ballot,
                               .commit = session.commit}));
  }

  void handle_reply(const Reply& reply) override {
    if (reply.status.is_ok()) {
      ++deleted_count;
    } else if (reply.status.code != StatusCode::kConflict) {
      failure = reply.status;
    }
  }

  size_t deleted_count = 0;
  Status failure;
};

ClusterMap fetch_serving_map(const ClusterFile& cluster, Duration timeout) {
  return call_manager<OpenSessionResponse>(cluster, OpenSessionRequest{}, timeout).map;
}

/// A connection to every range.
struct RangeConnections {
  RangeConnections(const ClusterFile& cluster, Duration timeout)
      : timeout(timeout),
        loop(cluster.read_credentials()),
        managers(loop, cluster.managers, [this](const ClusterMap& map) { router.update_map(map); }),
        router(loop, fetch_serving_map(cluster, timeout), {.managers = &managers}) {}

  void wait_until(const std::function<bool()>& condition) { run_loop_until(loop, managers, timeout, condition); }

  Duration timeout;
  EventLoop loop;
  ManagerCaller managers;
  Router router;
};

}  // namespace

std::vector<NamedWorker> list_named_workers(const ClusterFile& cluster, Duration timeout) {
  RangeConnections ranges(cluster, timeout);
  std::optional<Status> outcome;
  const Completion set_outcome = [&](const Status& status) { outcome = status; };
  CountRecordsCall first(ranges.router, set_outcome, nullptr);
  CountRecordsCall second(ranges.router, set_outcome, &first);
  for (CountRecordsCall* call : {&first, &second}) {
    call->start();
    ranges.wait_until([&] { return outcome.has_value(); });
    throw_if_error(*std::exchange(outcome, std::nullopt));
  }
  return second.list_workers();
}

size_t forget_inactive_workers(const ClusterFile& cluster, const std::vector<NamedWorker>& workers, Duration timeout) {
  RangeConnections ranges(cluster, timeout);
  const auto delete_records = [&](const std::function<std::vector<Arc>(const NamedWorker&)>& list_arcs) {
    RecordDeletions deletions(ranges.router);
    for (const NamedWorker& worker : workers) {
      // The step of an auxiliary session records how a table was initialized, which every restart of a trainer needs.
      if (!worker.inactive_session || worker.inactive_session->commit.step >= kFirstAuxiliaryStep) continue;
      for (const Arc& arc : list_arcs(worker)) deletions.delete_record(*worker.inactive_session, arc);
      ranges.wait_until([&] { return deletions.get_pending_count() < kMaxConcurrentDeletions; });
    }
    ranges.wait_until([&] { return !deletions.has_pending_requests(); });
    check_deletions(deletions.failure);
    return deletions.deleted_count;
  };
  // The home record goes last, so that the repeat of an interrupted call finds the worker again.
  delete_records(&NamedWorker::copy_arcs);
  return delete_records([](const NamedWorker& worker) { return std::vector{get_home_arc(worker.id)}; });
}

void forget_workers(const ClusterFile& cluster, const std::vector<WorkerId>& workers, Duration timeout) {
  EventLoop loop(cluster.read_credentials());
  Status failure;
  WorkerRecoverer recoverer(loop, [&](const Status& status) { failure = status; });
  const ManagerCaller managers(loop, cluster.managers);
  recoverer.update_map(fetch_serving_map(cluster, timeout));
  for (const WorkerId worker : workers) {
    recoverer.recover_worker(worker, RecoveryGoal::kForgetWorker);
    run_loop_until(loop, managers, timeout, [&] { return recoverer.get_active_count() < kMaxConcurrentDeletions; });
  }
  run_loop_until(loop, managers, timeout, [&] { return recoverer.is_idle(); });
  check_deletions(failure);
}

}  // namespace chainps
