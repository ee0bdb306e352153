#include "metrics/metric_writer.h"

#include <fmt/format.h>
#include <unistd.h>
#include <boost/locale/encoding_utf.hpp>

#include <cmath>
#include <ctime>

#include "os/resources.h"

namespace chainps {
namespace {

std::string escape_label_value(std::string_view value) {
  std::string text;
  for (const char character : make_label_value(value)) {
    if (character == '\\' || character == '"' || character == '\n') text += '\\';
    text += character == '\n' ? 'n' : character;
  }
  return text;
}

}  // namespace

std::string make_label_value(std::string_view text) { return boost::locale::conv::utf_to_utf<char>(std::string(text)); }

void MetricWriter::write_header(std::string_view name, std::string_view help, std::string_view type) {
  text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help, type);
}

void MetricWriter::start_metric(std::string_view name, std::string_view help) {
  metric_name_ = name;
  write_header(name, help, name.ends_with("_total") ? "counter" : "gauge");
}

void MetricWriter::add_sample(std::initializer_list<MetricLabel> labels, double value) {
  text_ += metric_name_;
  for (const MetricLabel& label : labels) {
    text_ +=
        fmt::format("{}{}=\"{}\"", &label == labels.begin() ? '{' : ',', label.name, escape_label_value(label.value));
  }
  // Prometheus rejects a page with "-nan".
  text_ += fmt::format("{} {}\n", std::empty(labels) ? "" : "}", std::isnan(value) ? NAN : value);
}

void MetricWriter::add_histogram(std::string_view name, std::string_view help, const LatencyHistogram& histogram) {
  write_header(name, help, "histogram");
  const auto& bounds = LatencyHistogram::kUpperBounds;
  uint64_t total_count = 0;
  for (size_t index = 0; index < histogram.counts.size(); ++index) {
    total_count += histogram.counts[index];
    const std::string bound = index < bounds.size() ? fmt::to_string(to_seconds(bounds[index])) : "+Inf";
    text_ += fmt::format("{}_bucket{{le=\"{}\"}} {}\n", name, bound, total_count);
  }
  text_ += fmt::format("{0}_sum {1}\n{0}_count {2}\n", name, histogram.sum_seconds, total_count);
}

void MetricWriter::add_metric(std::string_view name, std::string_view help, double value) {
  start_metric(name, help);
  add_sample({}, value);
}

void MetricWriter::add_process_metrics() {
  add_metric("process_resident_memory_bytes", "Resident memory.", read_resident_bytes(getpid()));
  add_metric("process_cpu_seconds_total", "User and kernel time.", static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
}

}  // namespace chainps
