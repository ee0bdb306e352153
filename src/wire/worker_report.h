#pragma once

#include <string>

#include "base/latency_histogram.h"
#include "wire/frame.h"

namespace chainps {

/// A report has at most this prefix of a worker's name.
inline constexpr size_t kMaxReportedNameBytes = 256;

struct ReportedProgress {
  std::string name;  // Empty for an anonymous worker.
  uint64_t last_step = 0;
};

/// From the start of a call on the client's I/O thread to its completion, with all retries.
struct CallLatencies {
  LatencyHistogram pushes;
  LatencyHistogram pulls;

  [[nodiscard]] bool is_valid() const { return pushes.is_valid() && pulls.is_valid(); }

  CallLatencies& operator+=(const CallLatencies& other) {
    pushes += other.pushes;
    pulls += other.pulls;
    return *this;
  }
};

/// From a worker to one server, which exports it with its own metrics. It has no reply, and any fault may lose it.
struct WorkerReport {
  static constexpr FrameType kType = FrameType::kWorkerReport;
  ReportedProgress progress;
  CallLatencies latencies;  // Of the calls since the previous report.
};

}  // namespace chainps
