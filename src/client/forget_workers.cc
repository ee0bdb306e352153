#include "client/forget_workers.h"

#include "base/error.h"
#include "client/blocking_calls.h"
#include "session/range_call.h"
#include "session/worker_recoverer.h"
#include "wire/listing_messages.h"
#include "wire/manager_messages.h"

namespace chainps {
namespace {

/// Counts the ranges that have a record of each named worker.
class CountRecordsCall final : public RangeCall {
 public:
  using RangeCall::RangeCall;

  [[nodiscard]] std::vector<NamedWorker> list_workers() const {
    std::vector<NamedWorker> workers;
    workers.reserve(record_counts_.size());
    for (const auto& [worker, record_count] : record_counts_) workers.push_back({worker, record_count < range_count_});
    return workers;
  }

 private:
  void send_requests() override { send_request(make_request({.operation = Operation::kListSessions})); }

  void handle_success(const Reply& reply) override {
    ++range_count_;
    const ListSessionsReply sessions = *decode_value<ListSessionsReply>(reply.body);
    for (const auto& [worker, step] : sessions.last_steps) {
      if (!is_anonymous(worker)) ++record_counts_[worker];
    }
  }

  std::map<WorkerId, size_t> record_counts_;
  size_t range_count_ = 0;
};

ClusterMap fetch_serving_map(const ClusterFile& cluster, Duration timeout) {
  return call_manager<OpenSessionResponse>(cluster, OpenSessionRequest{}, timeout).map;
}

}  // namespace

std::vector<NamedWorker> list_named_workers(const ClusterFile& cluster, Duration timeout) {
  EventLoop loop(cluster.read_credentials());
  std::optional<Router> router;
  ManagerCaller managers(loop, cluster.managers, [&](const ClusterMap& map) { router->update_map(map); });
  router.emplace(loop, fetch_serving_map(cluster, timeout), RouterOptions{.managers = &managers});
  std::optional<Status> outcome;
  CountRecordsCall call(*router, [&](const Status& status) { outcome = status; });
  call.start();
  run_loop_until(loop, managers, timeout, [&] { return outcome.has_value(); });
  throw_if_error(*outcome);
  return call.list_workers();
}

void forget_workers(const ClusterFile& cluster, const std::vector<WorkerId>& workers, Duration timeout) {
  constexpr size_t kMaxConcurrentDeletions = 32;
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
  if (!failure.is_ok()) throw_error(failure.code, "not every worker was forgotten: {}", failure.message);
}

}  // namespace chainps
