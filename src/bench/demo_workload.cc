#include "bench/demo_workload.h"

#include <fmt/format.h>

#include <algorithm>

namespace chainps::bench {
namespace {

constexpr std::string_view kDemoTemplate = R"(
name = "demo"
seed = 1
servers = {servers}
spare_servers = 1
workers = {workers}
duration_s = 15

[[tables]]
name = "item"
rows = {item_rows}
dim = 64
optimizer = "adagrad"
rows_per_step = 1536

[[tables]]
name = "user"
rows = {user_rows}
dim = 64
rows_per_step = 512

[[faults]]
at_s = 5.5
action = "kill"
target = "head"
)";

/// Three replicas of one user row and of three item rows with their accumulators.
constexpr size_t kBytesPerUserRow = 3 * (1 + 3 * 2) * 64 * sizeof(float);

}  // namespace

Workload make_demo_workload(size_t core_count, size_t memory_bytes) {
  const size_t user_row_count =
      std::min(std::min<size_t>(core_count, 10) * 50'000, memory_bytes / 8 / kBytesPerUserRow);
  return parse_workload(fmt::format(kDemoTemplate, fmt::arg("servers", std::clamp<size_t>(core_count / 4, 4, 8)),
                                    fmt::arg("workers", std::min<size_t>(8 * core_count, 250)),
                                    fmt::arg("item_rows", 3 * user_row_count), fmt::arg("user_rows", user_row_count)),
                        "demo");
}

}  // namespace chainps::bench
