#include "membership/decision/target_chains.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>

#include "membership/decision/joiner_choice.h"

namespace chainps {
namespace {

/// What a server has of a range, in the order in which substitutes are preferred.
enum class Holding : uint8_t { kReplica, kFormerReplica, kRunningCopy, kNothing };

template <class Chain>
size_t count_distinct_domains(const Chain& chain) {
  std::set<size_t> domains;
  for (const auto* candidate : chain) {
    if (candidate != nullptr) domains.insert(candidate->domain_index);
  }
  return domains.size();
}

}  // namespace

TargetChains::TargetChains(const ClusterMap& map, const Observations& observations, const MoveBudget& budget)
    : map_(map), observations_(observations), budget_(budget) {
  std::map<ServerId, size_t> ring_indexes;
  for (const ServerId server : map.ring) ring_indexes.emplace(server, ring_indexes.size());
  std::map<std::string_view, size_t> domain_indexes;
  for (const ServerRecord& record : map.servers) {
    if (record.state != ServerState::kServing) continue;
    const std::string_view domain = record.info.failure_domain;
    const size_t domain_index =
        domain.empty() ? domain_count_ : domain_indexes.emplace(domain, domain_count_).first->second;
    if (domain_index == domain_count_) ++domain_count_;
    const auto limit = observations.share_limits.find(record.info.id);
    candidates_.push_back({record.info.id, ring_indexes[record.info.id], domain_index,
                           limit != observations.share_limits.end() ? limit->second : HUGE_VAL});
  }
  std::ranges::sort(candidates_, {}, &Candidate::id);
}

const TargetChains::Candidate* TargetChains::find_candidate(ServerId server) const {
  const auto found = std::ranges::lower_bound(candidates_, server, {}, &Candidate::id);
  return found != candidates_.end() && found->id == server ? &*found : nullptr;
}

std::vector<ServerId> TargetChains::choose_chain(const RangeConfig& range) const {
  Chain chain;
  for (const ServerId server : range.planned_chain) chain.push_back(find_candidate(server));
  remove_repeated_domains(range, chain);
  for (const Candidate*& candidate : chain) {
    if (candidate == nullptr) candidate = choose_substitute(range, chain);
  }
  std::vector<ServerId> servers;
  for (const Candidate* candidate : chain) {
    if (candidate != nullptr) servers.push_back(candidate->id);
  }
  for (const bool is_member : {true, false}) {
    for (size_t index = 0; index < map_.servers.size() && servers.size() < map_.replica_count; ++index) {
      const ServerRecord& record = map_.servers[index];
      if (record.state == ServerState::kDraining && range.has_member(record.info.id) == is_member)
        servers.push_back(record.info.id);
    }
  }
  return servers;
}

// A spare takes over the planned replicas of a server whatever its failure domain. Members stay, so that it gives way.
void TargetChains::remove_repeated_domains(const RangeConfig& range, Chain& chain) const {
  const size_t distinct_count = count_distinct_domains(chain);
  if (distinct_count >= std::min(domain_count_, chain.size())) return;
  for (const bool is_member : {false, true}) {
    for (const Candidate*& candidate : std::views::reverse(chain)) {
      if (candidate == nullptr || range.has_member(candidate->id) != is_member) continue;
      const Candidate* removed = std::exchange(candidate, nullptr);
      if (count_distinct_domains(chain) < distinct_count) candidate = removed;
    }
  }
}

const TargetChains::Candidate* TargetChains::choose_substitute(const RangeConfig& range, const Chain& chain) const {
  const double even_share = map_.replica_count / static_cast<double>(std::max<size_t>(candidates_.size(), 1));
  const size_t first_index = std::ranges::find(map_.ring, range.token_holder) - map_.ring.begin();
  const Candidate* best = nullptr;
  // Lacks memory or is silent; adds no failure domain; is not planned; its holding; its share; its distance on the
  // ring.
  std::tuple<bool, bool, bool, Holding, float, size_t> best_rank;
  const auto consider_candidate = [&](const Candidate* candidate, Holding holding) {
    if (candidate == nullptr || contains_value(chain, candidate)) return;
    const double share = holding == Holding::kNothing ? budget_.get_expected_share(candidate->id) : 0;
    const auto has_same_domain = [&](const Candidate* other) {
      return other != nullptr && other->domain_index == candidate->domain_index;
    };
    const bool adds_domain = std::ranges::none_of(chain, has_same_domain) &&
                             may_fill_for_domain(share, range.arc.get_share(), candidate->share_limit, even_share);
    std::tuple rank(false, !adds_domain, !contains_value(range.planned_chain, candidate->id), holding,
                    static_cast<float>(share),
                    (candidate->ring_index + map_.ring.size() - first_index) % map_.ring.size());
    if (best != nullptr && rank >= best_rank) return;
    std::get<0>(rank) =
        holding != Holding::kReplica &&
        (!budget_.has_memory_for_replica(candidate->id, range) ||
         (holding == Holding::kNothing && observations_.silent_servers.contains(candidate->id)) ||
         (!range.has_joiner(candidate->id) && !is_independent_of_participants(map_, range, candidate->id)));
    if (best != nullptr && rank >= best_rank) return;
    best = candidate;
    best_rank = rank;
  };
  for (const ServerId member : range.members) consider_candidate(find_candidate(member), Holding::kReplica);
  for (const auto& [server, eviction_epoch] : range.former_members) {
    if (observations_.catch_up_candidates.contains({range.id, server}))
      consider_candidate(find_candidate(server), Holding::kFormerReplica);
  }
  for (const ServerId joiner : range.joiners) consider_candidate(find_candidate(joiner), Holding::kRunningCopy);
  // No other server can be better than a holder, unless that lacks memory or a failure domain that another has.
  const bool is_decided = best != nullptr && !std::get<0>(best_rank) &&
                          (!std::get<1>(best_rank) || count_distinct_domains(chain) >= domain_count_);
  if (!is_decided) {
    for (const Candidate& candidate : candidates_) consider_candidate(&candidate, Holding::kNothing);
  }
  return best;
}

}  // namespace chainps
