#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "membership/detection/observations.h"
#include "membership/detection/server_view.h"

// Which servers can connect to each other, according to the surveys that the managers request.
namespace chainps {

enum class Reachability : uint8_t {
  kCut,  // One of the two has failed to connect to the other.
  kUnknown,
  kConnected,  // Each has connected to the other.
};

Reachability get_reachability(const ServerView& first, const ServerView& second);

/// Returns the servers whose heartbeats arrive, whether or not the map has admitted them.
std::vector<const ServerView*> list_heard_servers(const ServerViews& servers, Duration failure_timeout, TimePoint now);

/// Returns the available servers whose heartbeats arrive.
std::vector<const ServerView*> list_working_servers(const ServerViews& servers, Duration failure_timeout,
                                                    TimePoint now);

/// Extends the surveyed pairs to all pairs. Servers that a path of connected pairs joins are on the same **side**.
class CutSides {
 public:
  /// Only the surveys among `members` count.
  explicit CutSides(const std::vector<const ServerView*>& members);

  /// Without a survey of the two, they are connected if they are on one side, and cut if any pair of their sides is.
  [[nodiscard]] Reachability infer_reachability(const ServerView& first, const ServerView& second) const;

 private:
  std::map<ServerId, size_t> sides_;
  std::set<std::pair<size_t, size_t>> cut_sides_;  // In both orders.
};

/// Tells which servers are connected well enough to be admitted. Its arguments must outlive it, unchanged.
class AdmissionCheck {
 public:
  AdmissionCheck(const ClusterMap& map, const ServerViews& servers, Duration failure_timeout, TimePoint now)
      : map_(map), servers_(servers), failure_timeout_(failure_timeout), now_(now) {}

  /// Returns the surveyed members and joiners with which `candidate` is not known to be connected. It is not admitted
  /// while there are any: a chain would stall on the cut, and either end might be evicted for that.
  /// Returns none if a range cannot serve without the candidate, or if the working servers are too few to serve and may
  /// be the isolated ones themselves.
  std::vector<ServerId> list_obstacles(const ServerView& candidate);

 private:
  const ClusterMap& map_;
  const ServerViews& servers_;
  Duration failure_timeout_;
  TimePoint now_;
  // Each is computed on first use, once for all candidates.
  std::optional<std::vector<ServerId>> first_holders_;
  std::optional<bool> may_have_kept_minority_;
};

/// Returns the ranges whose members are all on the evicted side of a cut, and that need a new epoch there:
/// a joiner is on the other side, or a participant has failed.
IsolatedRanges find_isolated_ranges(const ClusterMap& map, const ServerViews& servers, Duration failure_timeout,
                                    TimePoint now);

}  // namespace chainps
