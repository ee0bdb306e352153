#include "workload/row_encoding.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "base/bfloat16.h"
#include "runtime/trace.h"

namespace chainps::simulation {
namespace {
constexpr float kGradient = 4;
static_assert(kGradient * kGradient == kTrackedDim);
}  // namespace

TableSpec make_tracked_table_spec(const std::string& name) {
  if (name.starts_with("sgd")) return {name, kTrackedDim, Optimizer::make_sgd(1 / kGradient)};
  return {.name = name, .dim = kTrackedDim, .optimizer = Optimizer::make_rowwise_adagrad(1 / kGradient)};
}

void encode_push(TrackedRow& row, const Call& push, std::vector<float>& gradients) {
  const size_t offset = gradients.size();
  gradients.resize(offset + kTrackedDim);
  gradients.at(offset + row.pushes.size()) = kGradient;
  row.pushes.push_back(&push);
}

PushOrder decode_row(const TrackedRow& row, std::span<const float> values) {
  PushOrder pushes(values.size() - std::ranges::count(values, 0.0F));
  const bool is_sgd = row.table->spec.optimizer.kind == OptimizerKind::kSgd;
  for (size_t column = 0, push_count = 0; column < values.size(); ++column) {
    const double value = values[column];
    if (value == 0) continue;
    const double position = is_sgd ? ++push_count : std::round(1 / (value * value));
    const auto expected = static_cast<float>(is_sgd ? -1 : -1 / std::sqrt(position));
    const bool is_valid = position <= pushes.size() &&
                          (std::abs(value - expected) < 1e-6 || value == decode_bfloat16(encode_bfloat16(expected)));
    if (!is_valid || column >= row.pushes.size() || row.pushes[column] == nullptr || pushes[position - 1] != nullptr) {
      throw Violation("exactly once: {} reads [{}], which no sequence of distinct pushes produces", describe_row(row),
                      fmt::join(values, ", "));
    }
    pushes[position - 1] = row.pushes[column];
  }
  return pushes;
}

}  // namespace chainps::simulation
