#include "session/replica_verifier.h"

#include <algorithm>

#include "wire/manager_messages.h"

namespace chainps {

/// Scans one range, one kDigest request at a time.
class ReplicaVerifier::RangeScan final : public RequestGroup {
 public:
  RangeScan(ReplicaVerifier& verifier, const RangeConfig& range)
      : RequestGroup(*verifier.router_), verifier_(verifier), arc_(range.arc), result_{range.id, SIZE_MAX} {
    request_digests({});
  }

 private:
  using Digests = std::map<ServerId, DigestReply>;

  void request_digests(RowCursor cursor) {
    cancel_requests();
    digests_.clear();
    send_request(encode_frame(RequestHeader{.operation = Operation::kDigest, .arc = arc_}, cursor));
  }

  void handle_reply(const Reply& reply) override {
    if (!reply.status.is_ok()) return verifier_.finish_verification(reply.status);
    if (reply.arc != arc_) return verifier_.start_scans(arc_);  // Each part has its own result.

    const DigestReply digest = *decode_value<DigestReply>(reply.body);
    Digests& digests = digests_[reply.index];
    digests[digest.server] = digest;
    const ClusterMap& map = get_router().get_routes().get_map();
    const std::vector<ServerId>& members = map.ranges[map.find_range_index(arc_.first)].members;
    const auto has_replied = [&](ServerId member) { return digests.contains(member); };
    if (!members.empty() && std::ranges::all_of(members, has_replied)) compare_digests(digests, digest);
  }

  void compare_digests(const Digests& digests, const DigestReply& reference) {
    for (const auto& [server, digest] : digests) {
      result_.is_identical &= digest.digest == reference.digest && digest.row_count == reference.row_count &&
                              digest.next == reference.next && digest.is_last == reference.is_last;
    }
    result_.member_count = std::min(result_.member_count, digests.size());
    result_.row_count += reference.row_count;
    ++verifier_.digest_count_;
    if (reference.is_last || !result_.is_identical) return verifier_.finish_scan(arc_, result_);
    request_digests(reference.next);
  }

  ReplicaVerifier& verifier_;
  Arc arc_;
  RangeVerification result_;
  std::map<LogIndex, Digests> digests_;  // Each transmission of the request is another log entry.
};

ReplicaVerifier::ReplicaVerifier(Transport& transport, const std::vector<std::string>& manager_addresses,
                                 ResultHandler handler)
    : handler_(std::move(handler)), managers_(transport, manager_addresses, [this](const ClusterMap& map) {
        if (router_) router_->update_map(map);
      }) {
  // Only the map is used: the verifier has no session on the ranges.
  managers_.start_call<OpenSessionResponse>(OpenSessionRequest{},
                                            [this, &transport](const OpenSessionResponse& response) {
                                              if (!response.status.is_ok()) return finish_verification(response.status);
                                              start_barrier(transport, response.map);
                                            });
}

ReplicaVerifier::~ReplicaVerifier() = default;

void ReplicaVerifier::start_barrier(Transport& transport, const ClusterMap& map) {
  const auto handle_failure = [this](const Status& status) { finish_verification(status); };
  router_ =
      std::make_unique<Router>(transport, map, RouterOptions{.managers = &managers_, .handle_failure = handle_failure});
  barrier_ = std::make_unique<BarrierCall>(*router_, [this](const Status& status) {
    if (!status.is_ok()) return finish_verification(status);
    start_scans({});
  });
  barrier_->start();
}

void ReplicaVerifier::start_scans(Arc arc) {
  scans_.erase(arc);
  const RouteTable& routes = router_->get_routes();
  if (!routes.is_aligned(arc)) {  // A merged range overlaps other scans or results.
    scans_.clear();
    results_.clear();
    arc = {};
  }
  routes.for_each_range(arc, [&](uint32_t range_index) {
    const RangeConfig& range = routes.get_map().ranges[range_index];
    scans_[range.arc] = std::make_unique<RangeScan>(*this, range);
  });
}

void ReplicaVerifier::finish_scan(Arc arc, RangeVerification result) {
  results_[arc] = result;
  scans_.erase(arc);
  if (scans_.empty()) finish_verification({});
}

void ReplicaVerifier::finish_verification(const Status& status) {
  managers_.close_connections();
  if (router_) router_->stop();
  std::vector<RangeVerification> results;
  results.reserve(results_.size());
  for (const auto& [arc, result] : results_) results.push_back(result);
  handler_(status, results);
}

}  // namespace chainps
