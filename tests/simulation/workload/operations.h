#pragma once

#include <vector>

#include "workload/workload.h"

namespace chainps::simulation {

/// Something that a training worker does.
struct WorkerOperation {
  uint32_t weight = 0;
  void (*start)(Workload& workload, Worker& worker) = nullptr;
};

/// The bits of WorkloadOptions::operation_mask for plain pushes and pulls.
inline constexpr uint64_t kPushAndPullMask = 0b11;

const std::vector<WorkerOperation>& list_operations();

}  // namespace chainps::simulation
