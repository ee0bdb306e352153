#include "launcher/etcd_membership.h"

#include "launcher/etcd.h"

namespace chainps {

constexpr Duration kMembershipTimeout = 1s;

std::vector<EtcdMembership::Member> EtcdMembership::list_members() {
  // etcd 3.4 answers from the local state, which any linearizable read brings up to date.
  connection_.post_request("/v3/kv/range", {{"key", "AA=="}}, kMembershipTimeout);
  const auto response =
      connection_.post_request("/v3/cluster/member/list", nlohmann::json::object(), kMembershipTimeout);
  std::vector<Member> members;
  for (size_t index = 0; index < cluster_.etcd_peers.size(); ++index) {
    for (const nlohmann::json& member : response.at("members")) {
      if (member.at("peerURLs").at(0) != get_etcd_peer_url(cluster_, index)) continue;
      members.push_back({index, member.at("ID"), member.value("isLearner", false)});
    }
  }
  return members;
}

void EtcdMembership::add_learner(size_t member_index) {
  const auto peer_urls = nlohmann::json::array({get_etcd_peer_url(cluster_, member_index)});
  connection_.post_request("/v3/cluster/member/add", {{"peerURLs", peer_urls}, {"isLearner", true}},
                           kMembershipTimeout);
}

void EtcdMembership::promote_learner(const Member& member) {
  connection_.post_request("/v3/cluster/member/promote", {{"ID", member.id}}, kMembershipTimeout);
}

void EtcdMembership::remove_member(const Member& member) {
  connection_.post_request("/v3/cluster/member/remove", {{"ID", member.id}}, kMembershipTimeout);
}

}  // namespace chainps
