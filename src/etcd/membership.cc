#include "etcd/membership.h"

#include "base/error.h"
#include "etcd/configuration.h"

namespace chainps {
namespace {

constexpr Duration kMembershipTimeout = 1s;

std::vector<EtcdMembership::Member> parse_members(const ClusterFile& cluster, const nlohmann::json& entries) {
  std::vector<EtcdMembership::Member> members;
  for (size_t index = 0; index < cluster.etcd_peers.size(); ++index) {
    for (const nlohmann::json& entry : entries) {
      const std::string url = entry.at("peerURLs").at(0);
      // The URL of a member that chainps 0.1.0 added has no user name.
      if (url.substr(url.find_last_of("/@") + 1) != cluster.etcd_peers[index]) continue;
      members.push_back({index, entry.value("ID", ""), entry.value("isLearner", false), url});
    }
  }
  return members;
}

}  // namespace

std::optional<EtcdMembership::LocalView> EtcdMembership::fetch_local_view(const ClusterFile& cluster,
                                                                          size_t member_index) {
  EtcdConnection connection(cluster, make_etcd_url(cluster.etcd_peers.at(member_index)));
  try {
    const auto [cluster_id, entries] = connection.get_peer_resource("/members", kMembershipTimeout);
    return LocalView{cluster_id, parse_members(cluster, entries)};
  } catch (const Error&) {
    return std::nullopt;
  }
}

std::vector<EtcdMembership::Member> EtcdMembership::list_members() {
  // etcd 3.4 answers from the local state, which any linearizable read brings up to date.
  connection_.post_request("/v3/kv/range", {{"key", kLowestEtcdKey}}, kMembershipTimeout);
  const auto response =
      connection_.post_request("/v3/cluster/member/list", nlohmann::json::object(), kMembershipTimeout);
  return parse_members(cluster_, response.at("members"));
}

void EtcdMembership::commit_empty_write() {
  // No such key exists. Unlike a put, a deletion also succeeds while etcd's database is full.
  connection_.post_request("/v3/kv/deleterange", {{"key", kLowestEtcdKey}}, kMembershipTimeout);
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

bool has_etcd_cluster_version(const ClusterFile& cluster, size_t member_index) {
  EtcdConnection connection(cluster, make_etcd_url(cluster.etcd_peers.at(member_index)));
  return connection.get_peer_resource("/version", kMembershipTimeout).second.value("etcdcluster", "") != "not_decided";
}

bool has_etcd_quorum(const ClusterFile& cluster, size_t member_index) try {
  EtcdMembership(cluster, member_index).list_members();
  return true;
} catch (const Error&) {
  return false;
}

}  // namespace chainps
