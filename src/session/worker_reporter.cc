#include "session/worker_reporter.h"

#include "wire/codec.h"

namespace chainps {
namespace {
/// Adds one message to the 400 or more that a worker with a step of 200 ms sends to 64 ranges in this time.
constexpr Duration kReportInterval = 2s;
}  // namespace

WorkerReporter::WorkerReporter(Router& router, std::string_view worker_name, TrainingRecorder& recorder)
    : router_(router),
      recorder_(recorder),
      report_{{std::string(worker_name.substr(0, kMaxReportedNameBytes))}},
      interval_start_time_(router.get_transport().get_time()) {}

void WorkerReporter::measure_push(Completion& completion) {
  completion = measure_call(report_.latencies.pushes, std::move(completion));
}

void WorkerReporter::measure_pull(Completion& completion) {
  completion = measure_call(report_.latencies.pulls, std::move(completion));
}

// The transport's time is that of its current iteration, so timing a call reads no clock.
Completion WorkerReporter::measure_call(LatencyHistogram& histogram, Completion completion) {
  const TimePoint start_time = router_.get_transport().get_time();
  return [this, &histogram, start_time, completion = std::move(completion)](const Status& status) {
    const TimePoint now = router_.get_transport().get_time();
    histogram.record_latency(now - start_time);
    completion(status);
    if (now >= next_report_time_) send_report();
  };
}

void WorkerReporter::send_report() {
  const RouteTable& routes = router_.get_routes();
  if (!routes.has_connection(connection_)) {
    const std::vector<ConnectionId> connections = routes.list_peer_connections();
    if (connections.empty()) return;
    connection_ = connections[to_underlying(routes.get_hello().client) % connections.size()];
  }
  const TimePoint now = router_.get_transport().get_time();
  report_.interval = std::max<Duration>(now - std::exchange(interval_start_time_, now), 1ms);
  report_.statistics = recorder_.take_statistics();
  report_.progress.last_step = router_.get_commit().step;
  router_.get_transport().send_frame(connection_, encode_message(report_));
  report_.latencies = {};
  next_report_time_ = now + kReportInterval;
}

}  // namespace chainps
