#include <fmt/format.h>
#include <fmt/ranges.h>

#include "bench/report.h"

namespace chainps::bench {
namespace {

/// A null is a figure that was not measured.
std::string format_figure(const Report& figure, int precision, double unit = 1) {
  return figure.is_null() ? "n/a" : fmt::format("{:.{}f}", figure.get<double>() / unit, precision);
}

std::string format_latencies(const Report& latencies) {
  return fmt::format("p50 {} ms, p99 {} ms, p99.9 {} ms, max {} ms", format_figure(latencies["p50"], 1),
                     format_figure(latencies["p99"], 1), format_figure(latencies["p999"], 1),
                     format_figure(latencies["max"], 1));
}

std::string format_fault(const Report& fault) {
  std::string text = fmt::format("{} {} at {} s: longest call {} ms", fault["action"].get<std::string>(),
                                 fault["target"].get<std::string>(), format_figure(fault["at_s"], 1),
                                 format_figure(fault["stall_ms"], 0));
  if (fault["catch_up_s"].is_null()) {
    text += ", not caught up";
  } else if (fault["catch_up_s"] != 0) {
    text += fmt::format(", caught up in {} s", format_figure(fault["catch_up_s"], 1));
  }
  if (fault["repair_s"].is_null()) return text + ", not repaired";
  if (fault["repair_s"] == 0) return text;
  return text + fmt::format(", repaired in {} s, {} MB copied", format_figure(fault["repair_s"], 2),
                            format_figure(fault["copied_bytes"], 0, 1e6));
}

std::string format_result(const Report& report) {
  std::vector<std::string> counts;
  for (const auto& [name, count] : report["violations"].items()) {
    if (count != 0) counts.push_back(fmt::format("{} {}", name, count.dump()));
  }
  if (!counts.empty()) return fmt::format("FAILED: {}", fmt::join(counts, ", "));
  if (!is_successful(report)) return "FAILED: see the errors above";
  if (!report.contains("checked_rows"))
    return "no stale, backward, late or unanswered call; chainps bench-check checks the rows";
  return fmt::format("no violation: {} pushes applied exactly once to {} rows", report["checked_pushes"].dump(),
                     report["checked_rows"].dump());
}

}  // namespace

std::string format_summary(const Report& report) {
  std::string summary = fmt::format("\nSummary of {}\n", report["name"].dump());
  const auto add_line = [&](std::string_view label, std::string_view text) {
    summary += fmt::format("  {:<18}{}\n", label, text);
  };
  add_line("steps", fmt::format("{} of {} completed, one per worker every {} ms", report["steps_completed"].dump(),
                                report["steps_due"].dump(), report["step_interval_ms"].get<double>()));
  add_line("throughput", fmt::format("{} update messages/s per worker, {} pairs/s per server",
                                     format_figure(report["update_messages_per_worker_s"], 0),
                                     format_figure(report["pairs_per_server_s"], 0)));
  add_line("push", format_latencies(report["push_ms"]));
  if (!report["faults"].empty()) add_line("  outside faults", format_latencies(report["quiet_push_ms"]));
  if (report["copy_push_ms"]["count"] != 0) add_line("  during copies", format_latencies(report["copy_push_ms"]));
  add_line("pull", format_latencies(report["pull_ms"]));
  add_line("CPU per pair",
           fmt::format("servers {} us, workers {} us", format_figure(report["server_cpu_us_per_pair"], 1),
                       format_figure(report["worker_cpu_us_per_pair"], 1)));
  if (report.contains("state_bytes")) {
    add_line("server memory", fmt::format("{} GB for {} GB of state", format_figure(report["server_rss_bytes"], 2, 1e9),
                                          format_figure(report["state_bytes"], 2, 1e9)));
    add_line("cluster",
             report["healthy"] ? "healthy: every range has all its replicas" : "NOT healthy: see chainps status");
  }
  for (const Report& fault : report["faults"]) add_line("fault", format_fault(fault));
  if (report["unexplained_evictions"] != 0)
    add_line("evictions", report["unexplained_evictions"].dump() + " without an injected fault");
  if (const Report& errors = report["errors"]; !errors.empty()) {
    add_line(fmt::format("error 1 of {}", errors.size()), errors[0].get<std::string>());
  }
  add_line("result", format_result(report));
  return summary;
}

}  // namespace chainps::bench
