#pragma once

#include <initializer_list>
#include <string>
#include <string_view>

namespace chainps {

struct MetricLabel {
  std::string_view name;
  std::string_view value;  // Any bytes.
};

/// Writes Prometheus's text format. A metric whose name ends in _total is a counter, and any other a gauge.
class MetricWriter {
 public:
  static constexpr const char* kContentType = "text/plain; version=0.0.4; charset=utf-8";

  /// Starts the metric to which add_sample() adds.
  void start_metric(std::string_view name, std::string_view help);
  void add_sample(std::initializer_list<MetricLabel> labels, double value);
  /// Writes a metric with one sample.
  void add_metric(std::string_view name, std::string_view help, double value);
  /// Writes this process's CPU time and resident memory.
  void add_process_metrics();

  [[nodiscard]] const std::string& get_text() const { return text_; }

 private:
  std::string text_;
  std::string metric_name_;
};

}  // namespace chainps
