#pragma once

#include <span>

#include "workload/history.h"

// Makes an ordinary row record which pushes were applied to it, and in which order.
//
// Each push to a row has its own column, where its gradient is sqrt(dim); the others are 0. Row-wise Adagrad then adds
// 1 to the row's accumulator per push, so the push that is applied in position k leaves -1/sqrt(k) in its column. After
// a lost, doubled or torn update the positions are no permutation of 1..n.
//
// Only SGD pushes are merged, so a table whose name starts with "sgd" uses that. Each push leaves -1, and no order.
namespace chainps::simulation {

inline constexpr uint32_t kTrackedDim = 16;

TableSpec make_tracked_table_spec(const std::string& name);
/// Assigns the next column of `row` to `push`, and appends the gradient to `gradients`.
void encode_push(TrackedRow& row, const Call& push, std::vector<float>& gradients);
/// Throws a Violation unless `values` results from applying distinct pushes of `row` once each.
PushOrder decode_row(const TrackedRow& row, std::span<const float> values);

}  // namespace chainps::simulation
