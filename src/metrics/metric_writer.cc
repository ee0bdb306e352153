#include "metrics/metric_writer.h"

#include <fmt/format.h>
#include <unistd.h>
#include <boost/locale/encoding_utf.hpp>

#include <ctime>

#include "os/resources.h"

namespace chainps {
namespace {

/// Drops invalid UTF-8, for which Prometheus would reject the whole page.
std::string escape_label_value(std::string_view value) {
  std::string text;
  for (const char character : boost::locale::conv::utf_to_utf<char>(std::string(value))) {
    if (character == '\\' || character == '"' || character == '\n') text += '\\';
    text += character == '\n' ? 'n' : character;
  }
  return text;
}

}  // namespace

void MetricWriter::start_metric(std::string_view name, std::string_view help) {
  metric_name_ = name;
  text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help, name.ends_with("_total") ? "counter" : "gauge");
}

void MetricWriter::add_sample(std::initializer_list<MetricLabel> labels, double value) {
  text_ += metric_name_;
  for (const MetricLabel& label : labels) {
    text_ +=
        fmt::format("{}{}=\"{}\"", &label == labels.begin() ? '{' : ',', label.name, escape_label_value(label.value));
  }
  text_ += fmt::format("{} {}\n", std::empty(labels) ? "" : "}", value);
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
