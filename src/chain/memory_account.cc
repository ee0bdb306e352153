#include "chain/memory_account.h"

#include "base/test_hooks.h"

namespace chainps {
namespace {

constexpr uint64_t kHeadroomDivisor = 4;
constexpr uint64_t kMinHeadroomBytes = 256 * kMiB;
/// Of the headroom, for the program, its stacks, the buffers of its files and the allocators' free lists.
constexpr uint64_t kFixedOverheadDivisor = 8;
/// A limit from this size on is none, and no sum with a lower one overflows.
constexpr uint64_t kUnlimitedMemoryBytes = uint64_t{1} << 56;
/// A server that is beyond its ceiling still trains with pushes of the usual size.
constexpr uint64_t kMinPushShareBytes = 32 * kMiB;
/// A thread's queues carry several requests of the usual size even if the server is beyond its ceiling.
constexpr size_t kMinThreadBudgetBytes = 4 * kMiB;

uint64_t subtract_saturating_bytes(uint64_t left, uint64_t right) { return left - std::min(left, right); }

}  // namespace

void MemoryAccount::adopt_map(const ClusterMap& map, ServerId server) {
  ring_share_ = 0;
  for (const RangeConfig& range : map.ranges) {
    if (range.has_member(server) || range.has_joiner(server)) ring_share_ += range.arc.get_share();
  }
}

void MemoryAccount::update_budgets() {
  const MemoryUsage usage = memory_.get_usage();
  const uint64_t limit_bytes = std::min(usage.configured_limit_bytes, kUnlimitedMemoryBytes);
  const uint64_t headroom_bytes = std::max(limit_bytes / kHeadroomDivisor, kMinHeadroomBytes);
  const uint64_t usable_bytes = headroom_bytes - headroom_bytes / kFixedOverheadDivisor;
  const uint64_t row_bytes = std::max<uint64_t>(usage.used_bytes, memory_.get_footprint_bytes());
  const uint64_t spare_bytes =
      std::min<uint64_t>(std::max(subtract_saturating_bytes(limit_bytes + usable_bytes, row_bytes), headroom_bytes / 8),
                         limits_.max_spare_bytes);
  if (spare_bytes >= kUnlimitedMemoryBytes || is_bug_seeded("no_memory_account")) {
    server_share_ = {};
    log_bytes_ = thread_bytes_ = partial_request_bytes_ = SIZE_MAX;
    is_exhausted_ = false;
    return;
  }

  // A joiner log cannot shrink, so it takes less of the memory that pushes may still fill with rows.
  const uint64_t unfilled_bytes = subtract_saturating_bytes(spare_bytes, usable_bytes);
  log_bytes_ = ((spare_bytes - unfilled_bytes) / 4 + unfilled_bytes / 8) / thread_count_;
  if (is_bug_seeded("logs_ignore_memory_account")) log_bytes_ = SIZE_MAX;

  const uint64_t traffic_bytes =
      std::max(subtract_saturating_bytes(spare_bytes, memory_.get_log_bytes()), spare_bytes / 4);
  const uint64_t unused_bytes = subtract_saturating_bytes(traffic_bytes, memory_.get_buffer_bytes());
  // Invariant: the queues never use the margin of copies. The blocks that they free stay cached, so that memory would
  // be missing when two crashes make a repair take the margin within seconds.
  const auto margin_bytes = static_cast<uint64_t>(kCopyMemoryMargin * static_cast<double>(limit_bytes));
  const uint64_t spare_bytes_after_copies = std::max(
      subtract_saturating_bytes(limit_bytes + usable_bytes,
                                std::min(row_bytes + margin_bytes, std::max(row_bytes, limit_bytes + margin_bytes))),
      headroom_bytes / 8);
  const uint64_t max_pending_bytes = std::min(traffic_bytes, spare_bytes_after_copies) / 8;
  server_share_ = {.pending_bytes = std::min(std::max(unused_bytes / 4, traffic_bytes / 32), max_pending_bytes),
                   .push_bytes = std::max(traffic_bytes / 4 * 3, kMinPushShareBytes)};
  thread_bytes_ = std::max<size_t>(server_share_.pending_bytes / thread_count_, kMinThreadBudgetBytes);
  partial_request_bytes_ = std::max<size_t>(traffic_bytes / 8, 2 * kMinThreadBudgetBytes);
  is_exhausted_ = unused_bytes < traffic_bytes / 8;
}

MemoryShare MemoryAccount::get_range_share(const Arc& arc) const {
  if (server_share_ == MemoryShare{}) return {};
  const auto scale_bytes = [weight = get_weight(arc)](uint64_t byte_count) {
    return static_cast<uint64_t>(static_cast<double>(byte_count) * weight) + 1;
  };
  return {scale_bytes(server_share_.pending_bytes), scale_bytes(server_share_.push_bytes)};
}

}  // namespace chainps
