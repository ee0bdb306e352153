#pragma once

#include <map>

#include "membership/detection/server_view.h"

// Chooses the pairs of servers that test their connection. Their number is linear in the number of servers, or the
// handshakes of a survey would overload the cluster and cause further evictions. See journal/control-plane.md.
namespace chainps {

/// In a cluster of at most one server more, a subject therefore surveys every server that holds replicas.
inline constexpr size_t kSurveySampleSize = 8;

/// Sets the `survey_peers` of each server. The subjects of a survey are the servers that wait for admission and, while
/// a link between two working servers is silent, all working servers. A subject and each of these survey each other:
///
///  - the working servers with which it shares a chain or a planned chain, or had a faulty link or survey;
///  - a sample of the working servers that hold replicas, which is the same on every manager;
///  - if it is a member of a range without an available member, its evicted chain peers and a sample of the evicted
///    servers, because a sole member on the evicted side of a cut needs a joiner from that side.
void plan_surveys(const ClusterMap& map, ServerViews& servers, Duration failure_timeout, TimePoint now);

}  // namespace chainps
