#pragma once

#include <initializer_list>
#include <string>
#include <string_view>

#include "base/latency_histogram.h"

namespace chainps {

/// Returns `text` as a label shows it: without invalid UTF-8, for which Prometheus would reject the whole page. Texts
/// with the same result must share one sample.
std::string make_label_value(std::string_view text);

struct MetricLabel {
  std::string_view name;
  std::string_view value;  // Any bytes.
};

/// Writes Prometheus's text format.
class MetricWriter {
 public:
  static constexpr const char* kContentType = "text/plain; version=0.0.4; charset=utf-8";

  /// Starts the metric to which add_sample() adds: a counter if `name` ends in _total, and otherwise a gauge.
  void start_metric(std::string_view name, std::string_view help);
  void add_sample(std::initializer_list<MetricLabel> labels, double value);
  /// Writes a metric of the type histogram.
  void add_histogram(std::string_view name, std::string_view help, const LatencyHistogram& histogram);
  /// Writes a metric with one sample.
  void add_metric(std::string_view name, std::string_view help, double value);
  /// Writes this process's CPU time and resident memory.
  void add_process_metrics();

  [[nodiscard]] const std::string& get_text() const { return text_; }

 private:
  void write_header(std::string_view name, std::string_view help, std::string_view type);

  std::string text_;
  std::string metric_name_;
};

}  // namespace chainps
