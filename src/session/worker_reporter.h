#pragma once

#include <string_view>

#include "session/range_call.h"
#include "session/router.h"
#include "session/training_recorder.h"

namespace chainps {

/// Times a worker's calls, and periodically sends a WorkerReport. Only a worker sees a call's whole delay in a
/// failover, and its process has no port to scrape. The end of a call triggers the report, so that it costs the worker
/// no wake-up. See journal/diagnostics.md.
class WorkerReporter {
 public:
  WorkerReporter(Router& router, std::string_view worker_name, TrainingRecorder& recorder);

  // Each starts to time a call, and wraps its `completion` to end the measurement.
  void measure_push(Completion& completion);
  void measure_pull(Completion& completion);
  /// Sends the calls that have completed since the last report. They are kept if no connection is open.
  void send_report();

 private:
  Completion measure_call(LatencyHistogram& histogram, Completion completion);

  Router& router_;
  TrainingRecorder& recorder_;
  WorkerReport report_;
  ConnectionId connection_{};  // Kept while it is open, so that only one server exports the worker's step.
  TimePoint interval_start_time_;
  TimePoint next_report_time_;
};

}  // namespace chainps
