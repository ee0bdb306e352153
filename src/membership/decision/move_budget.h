#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "membership/detection/observations.h"
#include "membership/detection/server_view.h"

namespace chainps {

/// A planned copy starts only while its source sends, and its joiner receives, fewer copies than this.
inline constexpr int kMaxCopiesPerServer = 2;
/// With many small ranges, a server may instead copy this fraction of its replicas at once. Each round of copies stores
/// and distributes the whole map, so their number must not grow with the number of ranges.
inline constexpr int kMaxCopyRoundCount = 24;

/// Rows are hashed evenly, so the memory that a range needs is proportional to its share of the ring.
ShareLimits compute_share_limits(const ClusterMap& map, const ServerViews& servers);

/// Limits the copies and the memory of planned moves. Repairs count against both, but wait only for memory.
/// Disk space needs no budget here: a server's memory limit is at most what its disk can save (server/capacity.h).
class MoveBudget {
 public:
  MoveBudget(const ClusterMap& map, const ShareLimits& limits);

  void add_range(const RangeConfig& range) { update_usage(range, 1); }
  void remove_range(const RangeConfig& range) { update_usage(range, -1); }

  /// Returns the share of the ring of which `server` is a member, a joiner or the target of a rebuild.
  [[nodiscard]] double get_share(ServerId server) const { return usages_.at(server).share; }
  [[nodiscard]] bool has_memory_for(ServerId server, double added_share) const;
  /// Unlike has_memory_for(), it lets a server take its own share of the ring even if that reaches its memory limit.
  /// That makes it no fuller than the server that it replaces. Any other replica must leave room for that share, or
  /// servers would fill up with each other's replicas and could never exchange them.
  [[nodiscard]] bool has_memory_for_replica(ServerId server, const RangeConfig& range) const;
  /// Returns the share of `server` once every server of the ring serves.
  [[nodiscard]] double get_ring_share(ServerId server) const { return usages_.at(server).ring_share; }
  /// Returns get_share() and the share of the planned replicas that `server` does not hold yet.
  [[nodiscard]] double get_expected_share(ServerId server) const {
    const Usage& usage = usages_.at(server);
    return usage.share + usage.ring_share - usage.own_share;
  }
  /// Whether `server` is the head, the tail and the copy source of some range.
  [[nodiscard]] bool is_sole_member(ServerId server) const { return usages_.at(server).sole_member_count > 0; }
  /// `range` must not be counted in the budget.
  [[nodiscard]] bool can_add_joiner(const RangeConfig& range, ServerId joiner) const;

 private:
  struct Usage {
    double share = 0;
    double ring_share = 0;  // Its share once every server of the ring serves.
    double own_share = 0;   // The part of `ring_share` that it holds.
    int sent_copy_count = 0;
    int received_copy_count = 0;
    int sole_member_count = 0;
  };

  void update_usage(const RangeConfig& range, int sign);

  const ShareLimits& limits_;
  int max_copy_count_;
  boost::unordered_flat_map<ServerId, Usage> usages_;
};

}  // namespace chainps
