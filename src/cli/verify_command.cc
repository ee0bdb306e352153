#include <fmt/ranges.h>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "client/blocking_calls.h"

namespace chainps {
namespace {

void run_verify(const ClusterArguments& arguments) {
  const std::vector<RangeVerification> ranges =
      verify_replicas(ClusterFile::read(arguments.cluster_file), arguments.timeout);
  std::vector<uint32_t> diverged_ranges;
  uint64_t row_count = 0;
  size_t member_count = SIZE_MAX;
  for (const RangeVerification& range : ranges) {
    if (!range.is_identical) diverged_ranges.push_back(to_underlying(range.range));
    row_count += range.row_count;
    member_count = std::min(member_count, range.member_count);
  }
  if (!diverged_ranges.empty()) {
    throw_error(StatusCode::kDataLoss, "the replicas of these ranges differ: {}", fmt::join(diverged_ranges, ", "));
  }
  fmt::print("All replicas are identical: {} rows in {} ranges, each with at least {} replicas.\n", row_count,
             ranges.size(), member_count);
}

}  // namespace

void add_verify_command(CLI::App& app) {
  add_cluster_command(app, "verify", "Check that every range's replicas are identical", run_verify);
}

}  // namespace chainps
