#include "shared_session/merged_rows.h"

#include <fmt/ranges.h>

#include <map>
#include <set>

#include "base/error.h"
#include "base/value_check.h"

namespace chainps {
namespace {

/// One rank's share of one table.
struct RankShare {
  uint32_t rank;
  const SharedPart* part;
  SharedRows rows;
};
using RankShares = std::vector<RankShare>;

/// Returns the shares by table and kind, each list in the order of `calls`.
std::map<std::pair<TableId, SectionKind>, RankShares> group_shares(const RankCalls& calls) {
  std::map<std::pair<TableId, SectionKind>, RankShares> groups;
  for (const auto& call : calls) {
    for (size_t index = 0; index < call->rows.size(); ++index) {
      const SharedPart& part = call->request.parts[index];
      if (part.row_count > 0) groups[{part.table.id, part.kind}].push_back({call->rank, &part, call->rows[index]});
    }
  }
  return groups;
}

/// Returns uninitialized memory, which `buffers` owns, for the concatenation of the `field` of all `shares`.
template <class Value>
std::span<Value> allocate_concatenation(const RankShares& shares, std::span<Value> SharedRows::* field,
                                        std::vector<Buffer>& buffers) {
  size_t count = 0;
  for (const RankShare& share : shares) count += (share.rows.*field).size();
  return {reinterpret_cast<Value*>(buffers.emplace_back(Buffer::allocate(count * sizeof(Value))).data()), count};
}

/// The result is complete once `copies` is destroyed.
template <class Value>
std::span<const Value> concatenate_shares(const RankShares& shares, std::span<Value> SharedRows::* field,
                                          std::vector<Buffer>& buffers, TaskGroup& copies) {
  if (shares.size() == 1) return shares.front().rows.*field;
  const std::span<Value> result = allocate_concatenation(shares, field, buffers);
  Value* target = result.data();
  for (const RankShare& share : shares) {
    copies.run_task([source = share.rows.*field, target] { std::ranges::copy(source, target); });
    target += (share.rows.*field).size();
  }
  return result;
}

ThreadPool* select_merge_pool(const RankCalls& calls, const MergeOptions& options) {
  std::vector<PullPart> parts;
  for (const auto& call : calls) {
    for (size_t index = 0; index < call->rows.size(); ++index)
      parts.push_back({&call->request.parts[index].table, call->rows[index].ids});
  }
  return is_large_call(parts) ? options.pool : nullptr;
}

std::string describe_learning_rate(std::optional<float> learning_rate) {
  return learning_rate ? fmt::format("{}", *learning_rate) : "the default";
}

void check_learning_rates(const RankShares& shares) {
  const RankShare& first = shares.front();
  for (const RankShare& share : shares) {
    if (first.part->kind != SectionKind::kGradients || share.part->learning_rate == first.part->learning_rate) continue;
    throw_error(StatusCode::kInvalidArgument,
                "the learning rate of table {:?} must be equal on all ranks of a shared session, got {} on local_rank "
                "{} and {} on local_rank {}",
                first.part->table.spec.name, describe_learning_rate(first.part->learning_rate), first.rank,
                describe_learning_rate(share.part->learning_rate), share.rank);
  }
}

/// Returns the end of an error message: the ranks whose own values are invalid, if any.
std::string describe_invalid_ranks(const RankCalls& calls) {
  std::set<uint32_t> ranks;
  for (const auto& [key, shares] : group_shares(calls)) {
    const float limit = SectionHeader{.kind = key.second}.get_magnitude_limit();
    for (const RankShare& share : shares) {
      if (find_invalid_value(std::span<const float>(share.rows.values), limit)) ranks.insert(share.rank);
    }
  }
  return ranks.empty() ? "" : fmt::format("; the local ranks {} have pushed such values", fmt::join(ranks, ", "));
}

}  // namespace

std::vector<Buffer> build_merged_push(const RangeIndex& ranges, const RankCalls& calls, const MergeOptions& options) {
  std::vector<Buffer> buffers;
  std::vector<PushPart> parts;
  ThreadPool* pool = select_merge_pool(calls, options);
  std::optional<TaskGroup> copies(pool);
  for (const auto& [key, shares] : group_shares(calls)) {
    const SharedPart& part = *shares.front().part;
    if (!parts.empty() && parts.back().table->id == part.table.id) {
      throw_error(StatusCode::kInvalidArgument,
                  "the ranks of a shared session must make the same kind of write to table {:?} in one step",
                  part.table.spec.name);
    }
    check_learning_rates(shares);
    parts.push_back({&part.table, concatenate_shares(shares, &SharedRows::ids, buffers, *copies),
                     concatenate_shares(shares, &SharedRows::values, buffers, *copies), part.kind, part.learning_rate});
  }
  copies.reset();
  try {
    std::vector<Buffer> fragments = build_push(ranges, parts, {.rounds_gradients = options.bfloat16, .pool = pool});
    if (options.recorder != nullptr) options.recorder->record_push(parts, TimePoint::clock::now());
    return fragments;
  } catch (const Error& error) {
    throw_error(error.get_status().code, "{}{}", error.get_status().message, describe_invalid_ranks(calls));
  }
}

// As for the learning rate, the first rank with rows stands for all.
ScaledParts list_scaled_parts(const RankCalls& calls) {
  ScaledParts scaled_parts;
  for (const auto& [key, shares] : group_shares(calls)) {
    const SharedPart& part = *shares.front().part;
    if (part.learning_rate && part.learning_rate_scale)
      scaled_parts.push_back({part.table.id, *part.learning_rate, *part.learning_rate_scale});
  }
  return scaled_parts;
}

MergedPull::MergedPull(RankCalls calls, const MergeOptions& options)
    : calls_(std::move(calls)), options_{options.bfloat16, select_merge_pool(calls_, options)} {
  TaskGroup id_copies(nullptr);
  for (const auto& [key, shares] : group_shares(calls_)) {
    const RankShare& first = shares.front();
    std::span<float> output = first.rows.values;
    if (shares.size() > 1) {
      output = allocate_concatenation(shares, &SharedRows::values, buffers_);
      for (size_t offset = 0; const RankShare& share : shares) {
        copies_.emplace_back(output.subspan(offset, share.rows.values.size()), share.rows.values);
        offset += share.rows.values.size();
      }
    }
    parts_.push_back({&first.part->table, concatenate_shares(shares, &SharedRows::ids, buffers_, id_copies), output,
                      first.part->kind});
  }
  if (options.recorder != nullptr) options.recorder->record_pull(parts_, TimePoint::clock::now());
}

PullPlan MergedPull::make_plan(const RangeIndex& ranges) const {
  PullPlan plan = plan_pull(ranges, parts_, options_);
  plan.is_blocking = std::ranges::all_of(calls_, [](const auto& call) { return call->request.is_blocking; });
  return plan;
}

void MergedPull::copy_rows_to_ranks() const {
  TaskGroup tasks(options_.pool);
  for (const auto& copy : copies_) tasks.run_task([copy] { std::ranges::copy(copy.first, copy.second.begin()); });
}

}  // namespace chainps
