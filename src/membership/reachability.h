#pragma once

#include <map>
#include <set>
#include <vector>

#include "membership/observations.h"
#include "membership/server_view.h"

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

/// Returns the peers that each server should survey. The subjects are the servers that wait for admission, and the ends
/// of silent links between working servers. A subject and each working server survey each other, and so do
/// evicted subjects.
std::map<ServerId, SurveyRequest> plan_surveys(const ServerViews& servers, Duration failure_timeout, TimePoint now);

/// Returns the working members and joiners with which `candidate` is not known to be connected. It is not admitted
/// while there are any: a chain would stall on the cut, and either end might be evicted for that.
/// Returns none if a range cannot serve without the candidate, or if the working servers are too few to serve and may
/// be the isolated ones themselves.
std::vector<ServerId> list_admission_obstacles(const ClusterMap& map, const ServerViews& servers,
                                               const ServerView& candidate, Duration failure_timeout, TimePoint now);

/// Returns the ranges whose members are all on the evicted side of a cut, and that need a new epoch there:
/// a joiner is on the other side, or a participant has failed.
IsolatedRanges find_isolated_ranges(const ClusterMap& map, const ServerViews& servers, Duration failure_timeout,
                                    TimePoint now);

}  // namespace chainps
