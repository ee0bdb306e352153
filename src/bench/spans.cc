#include "bench/spans.h"

#include <fmt/format.h>

#include <iterator>

namespace chainps::bench {

std::string format_spans(const History& history) {
  std::string text;
  const auto append_span = [&](std::string_view worker, std::string_view kind, double due_s, Interval interval) {
    const double start_s = history.start_unix_s;
    fmt::format_to(std::back_inserter(text), "{},{},{},{:.4f},{:.4f},{:.4f}\n", history.shard.index, worker, kind,
                   start_s + due_s, start_s + interval.begin_s, start_s + interval.end_s);
  };
  append_span("", "fill", history.fill_interval.begin_s, history.fill_interval);
  append_span("", "connect", history.connect_interval.begin_s, history.connect_interval);
  append_span("", "load", 0, {0, parse_workload(history.spec.workload_text, "workload").duration_s});
  for (const WorkerHistory& worker : history.workers) {
    const std::string index = std::to_string(worker.worker);
    for (const auto& [kind, calls] : {std::pair("push", &worker.pushes), std::pair("pull", &worker.pulls)}) {
      for (const CallSample& call : *calls) {
        if (call.duration_ms == 0) continue;
        append_span(index, kind, call.get_due_s(), {call.get_end_s() - call.duration_ms / 1000.0, call.get_end_s()});
      }
    }
  }
  return text;
}

}  // namespace chainps::bench
