#include "session/training_recorder.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "base/hash.h"
#include "base/value_check.h"

namespace chainps {
namespace {

/// These bound the cost of a push's gradient norms per table. At least one row is read.
constexpr size_t kSampledValueCount = 1024;
constexpr size_t kSampledRowCount = 16;

template <class Value>
Mean sample_squared_norms(std::span<const Value> values, size_t dim) {
  const size_t sampled_count = std::clamp(kSampledValueCount, dim, kSampledRowCount * dim);
  const size_t stride = dim * std::max<size_t>(1, values.size() / sampled_count);
  Mean squared_norm;
  for (size_t offset = 0; offset < values.size(); offset += stride)
    squared_norm += {sum_squares(values.subspan(offset, std::min(dim, values.size() - offset))), 1};
  return squared_norm;
}

/// Identifies a call by a few of its ids, so that a push finds its pull among prefetched ones.
template <class Part>
uint64_t hash_sampled_ids(std::span<const Part> parts) {
  uint64_t hash = 0;
  for (const Part& part : parts) {
    if (!part.ids.empty()) hash += mix_bits(part.ids.front() + mix_bits(part.ids.back() + mix_bits(part.ids.size())));
  }
  return hash;
}

}  // namespace

void TrainingRecorder::record_pull(std::span<const PullPart> parts, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  for (const PullPart& part : parts) tables_[part.table->id].pulled_row_count += part.ids.size();
  recent_pulls_.push_front({hash_sampled_ids(parts), now});
}

void TrainingRecorder::record_push(std::span<const PushPart> parts, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  bool has_gradients = false;
  for (const PushPart& part : parts) {
    if (part.kind != SectionKind::kGradients) continue;
    has_gradients = true;
    const size_t dim = part.table->spec.dim;
    TableTraffic& table = tables_[part.table->id];
    table.pushed_row_count += part.ids.size();
    table.squared_gradient_norm += sample_squared_norms(part.values, dim);
    table.squared_gradient_norm += sample_squared_norms(part.bfloat16_values, dim);
  }
  if (!has_gradients || recent_pulls_.empty()) return;
  const auto pull = std::ranges::find(recent_pulls_, hash_sampled_ids(parts), &RecentPull::ids_hash);
  staleness_.record_latency(now - (pull != recent_pulls_.end() ? *pull : recent_pulls_.front()).start_time);
}

void TrainingRecorder::record_metrics(const std::map<std::string, double>& values) {
  const std::scoped_lock lock(mutex_);
  size_t metric_count = metrics_.size();
  for (const std::string& name : std::views::keys(values)) {
    if (name.empty() || name.size() > kMaxReportedNameBytes) {
      throw_error(StatusCode::kInvalidArgument, "the name of a metric must have 1 to {} bytes, got {:?}",
                  kMaxReportedNameBytes, name.substr(0, 2 * kMaxReportedNameBytes));
    }
    if (!metrics_.contains(name) && ++metric_count > kMaxMetricCount) {
      throw_error(StatusCode::kInvalidArgument, "a worker may report at most {} metrics, and {:?} is one more",
                  kMaxMetricCount, name);
    }
  }
  for (const auto& [name, value] : values) {
    Metric& metric = metrics_[name];
    if (metric.is_reported) metric = {};
    metric.value += {value, 1};
  }
}

TrainingStatistics TrainingRecorder::take_statistics() {
  const std::scoped_lock lock(mutex_);
  TrainingStatistics statistics{.staleness = std::exchange(staleness_, {})};
  for (const auto& [id, traffic] : tables_) statistics.tables.emplace_back(traffic).table = id;
  tables_.clear();
  for (auto& [name, metric] : metrics_) {
    statistics.metrics.push_back({name, metric.value});
    metric.is_reported = true;
  }
  return statistics;
}

}  // namespace chainps
