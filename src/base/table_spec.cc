#include "chainps/table_spec.h"

#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <initializer_list>
#include <limits>

#include "base/error.h"
#include "base/ids.h"
#include "base/value_check.h"

namespace chainps {
namespace {

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;

Status get_first_error(std::initializer_list<Status> statuses) {
  const auto* error = std::ranges::find_if_not(statuses, &Status::is_ok);
  return error == statuses.end() ? Status{} : *error;
}

template <class Number>
Status validate_interval(std::string_view parameter, Number value, Number minimum, Number limit) {
  if (value >= minimum && value < limit) return {};
  return make_status(kInvalid, "{} must be in [{}, {}), got {}", parameter, minimum, limit, value);
}

Status validate_non_negative(std::string_view parameter, float value) {
  return validate_interval(parameter, value, 0.0F, std::numeric_limits<float>::infinity());
}

Status validate_count(std::string_view parameter, size_t count, size_t minimum, size_t maximum) {
  if (count >= minimum && count <= maximum) return {};
  return make_status(kInvalid, "{} must be from {} to {}, got {}", parameter, minimum, maximum, count);
}

Status validate_name_encoding(const std::string& name) {
  try {
    std::ignore = nlohmann::json(name).dump();  // Names appear in JSON documents.
    return {};
  } catch (const nlohmann::json::type_error& error) {
    return make_status(kInvalid, "table name must be UTF-8: {}", error.what());
  }
}

Status validate_optimizer(const Optimizer& optimizer) {
  if (optimizer.kind == OptimizerKind::kFtrl && optimizer.weight_decay != 0) {
    return make_status(kInvalid, "weight_decay must be 0 for ftrl, which has l2 instead, got {}",
                       optimizer.weight_decay);
  }
  return get_first_error({
      validate_count("optimizer kind", to_underlying(optimizer.kind), 0, to_underlying(OptimizerKind::kFtrl)),
      validate_learning_rate(optimizer.learning_rate),
      validate_non_negative("epsilon", optimizer.epsilon),
      validate_non_negative("initial_accumulator", optimizer.initial_accumulator),
      validate_interval("beta1", optimizer.beta1, 0.0, 1.0),
      validate_interval("beta2", optimizer.beta2, 0.0, 1.0),
      validate_non_negative("l1", optimizer.l1),
      validate_non_negative("l2", optimizer.l2),
      validate_non_negative("beta", optimizer.beta),
      validate_non_negative("weight_decay", optimizer.weight_decay),
      validate_non_negative("max_gradient_norm", optimizer.max_gradient_norm),
      validate_count("weight_decay_mode", to_underlying(optimizer.weight_decay_mode), 0,
                     to_underlying(WeightDecayMode::kDecoupled)),
  });
}

Status validate_row_policy(const TableSpec& spec) {
  const RowPolicy& policy = spec.row_policy;
  if (!spec.tensor_shape.empty() && policy != RowPolicy{}) {
    return make_status(kInvalid, "{:?} is a dense tensor, which cannot have a row_policy", spec.name);
  }
  return get_first_error({
      validate_interval("ttl_s", policy.ttl_s.value_or(kMinTtlSeconds), kMinTtlSeconds, kMaxTtlSeconds),
      validate_count("max_row_count", policy.max_row_count.value_or(1), 1, INT64_MAX),
      validate_count("min_push_count", policy.min_push_count, 1, kMaxMinPushCount),
      validate_count("on_memory_limit", to_underlying(policy.on_memory_limit), 0,
                     to_underlying(MemoryLimitAction::kSkip)),
  });
}

Status validate_initializer(const Initializer& initializer) {
  const auto validate_fields = [&](std::string_view offset_name, std::string_view scale_name) {
    return get_first_error({validate_interval(offset_name, initializer.offset, -kMagnitudeLimit, kMagnitudeLimit),
                            validate_interval(scale_name, initializer.scale, 0.0F, kMagnitudeLimit)});
  };
  switch (initializer.kind) {
    case InitializerKind::kConstant:
      return validate_fields("initializer value", "initializer scale");
    case InitializerKind::kUniform:
      return validate_fields("initializer low", "initializer high - low");
    case InitializerKind::kNormal:
      return validate_fields("initializer mean", "initializer standard_deviation");
  }
  return make_status(kInvalid, "initializer kind {} is unknown", to_underlying(initializer.kind));
}

Status validate_tensor_extents(const std::vector<uint64_t>& shape) {
  uint64_t element_count = 1;
  for (const uint64_t extent : shape) {
    if (extent == 0 || extent > kMaxTensorElements / element_count) {
      return make_status(kInvalid, "tensor_shape must have from 1 to {} elements, got [{}]", kMaxTensorElements,
                         fmt::join(shape, ", "));
    }
    element_count *= extent;
  }
  return {};
}

}  // namespace

Optimizer Optimizer::make_sgd(float learning_rate) { return {OptimizerKind::kSgd, learning_rate}; }

Optimizer Optimizer::make_adagrad(float learning_rate, float epsilon, float initial_accumulator) {
  return {OptimizerKind::kAdagrad, learning_rate, epsilon, initial_accumulator};
}

Optimizer Optimizer::make_rowwise_adagrad(float learning_rate, float epsilon, float initial_accumulator) {
  return {OptimizerKind::kRowWiseAdagrad, learning_rate, epsilon, initial_accumulator};
}

Optimizer Optimizer::make_adam(float learning_rate, double beta1, double beta2, float epsilon) {
  return {
      .kind = OptimizerKind::kAdam, .learning_rate = learning_rate, .epsilon = epsilon, .beta1 = beta1, .beta2 = beta2};
}

Optimizer Optimizer::make_ftrl(float learning_rate, float l1, float l2, float beta, float initial_accumulator) {
  return {.kind = OptimizerKind::kFtrl,
          .learning_rate = learning_rate,
          .initial_accumulator = initial_accumulator,
          .l1 = l1,
          .l2 = l2,
          .beta = beta};
}

std::string_view get_optimizer_name(OptimizerKind kind) {
  switch (kind) {
    case OptimizerKind::kSgd:
      return "sgd";
    case OptimizerKind::kAdagrad:
      return "adagrad";
    case OptimizerKind::kRowWiseAdagrad:
      return "rowwise_adagrad";
    case OptimizerKind::kAdam:
      return "adam";
    case OptimizerKind::kFtrl:
      return "ftrl";
  }
  return "unknown";
}

uint32_t get_state_dim(const TableSpec& spec) {
  switch (spec.optimizer.kind) {
    case OptimizerKind::kSgd:
      return 0;
    case OptimizerKind::kAdagrad:
      return spec.dim;
    case OptimizerKind::kRowWiseAdagrad:
      return 1;
    case OptimizerKind::kAdam:
      return 2 * spec.dim + 1;
    case OptimizerKind::kFtrl:
      return 2 * spec.dim;
  }
  return 0;
}

Status validate_learning_rate(float learning_rate) { return validate_non_negative("learning_rate", learning_rate); }

Status validate_table_spec(const TableSpec& spec) {
  return get_first_error({
      validate_count("table name length", spec.name.size(), 1, kMaxTableNameBytes),
      validate_name_encoding(spec.name),
      validate_count("dim", spec.dim, 1, kMaxDim),
      validate_optimizer(spec.optimizer),
      validate_initializer(spec.initializer),
      validate_count("tensor_shape rank", spec.tensor_shape.size(), 0, kMaxTensorRank),
      validate_tensor_extents(spec.tensor_shape),
      validate_row_policy(spec),
  });
}

}  // namespace chainps
