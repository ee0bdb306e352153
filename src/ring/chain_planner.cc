#include "ring/chain_planner.h"

#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "base/check.h"
#include "base/containers.h"
#include "ring/chain_order.h"
#include "ring/placement.h"
#include "ring/target_shares.h"

namespace chainps {
namespace {

constexpr double kRoundingError = 1e-9;

/// Bounds on a server's share, relative to its target.
struct Tolerance {
  double minimum = 0;
  double maximum = 0;

  [[nodiscard]] bool is_below(double ratio) const { return ratio < minimum - kRoundingError; }
  [[nodiscard]] bool is_above(double ratio) const { return ratio > maximum + kRoundingError; }
};

constexpr Tolerance kMoveTolerance{0.9, 1.06};
constexpr Tolerance kSplitTolerance{0.75, kMaxShareRatio};
/// The smallest part that is worth a split, relative to the sender's target share.
constexpr double kMinSplitRatio = 0.03;
/// The servers with which the best transfer is sought. More find fewer new links, but take longer.
constexpr size_t kMaxPartnerCount = 12;
/// The search ends after this many servers, of which the later ones differ least, and so can exchange least.
constexpr size_t kMaxSearchedServerCount = 128;
/// The cost of a link between two servers that have no other common range, relative to that of a copy.
constexpr double kLinkWeight = 0.5;

/// Servers are identified by their index in the ring.
using Chain = boost::container::static_vector<uint32_t, kMaxReplicaCount>;
/// Takes the place of a server that has left the ring.
constexpr uint32_t kNoServer = UINT32_MAX;

struct PlannedServer {
  size_t domain_index = 0;
  double max_share = 1;  // 0 unless it is serving.
  double share = 0;
  double target_share = 1;
  std::vector<uint32_t> range_indexes;

  [[nodiscard]] double get_ratio(double added_share = 0) const { return (share + added_share) / target_share; }
};

struct PlannedRange {
  double share = 0;
  Chain chain;
  Chain members;  // They need no copy.
};

/// One replica, or the part `share` of it, goes to another server.
struct Transfer {
  uint32_t range_index = 0;
  uint32_t sender = 0;
  uint32_t receiver = 0;
  double share = 0;
  double score = 0;
};

/// What one round of transfers may do.
struct TransferRules {
  Tolerance goal;                // A server outside it sends or receives.
  bool protects_partner = true;  // No transfer takes the other server outside `goal`.
  bool splits_ranges = false;
};

/// A greedy descent on the sum over the servers of share^2 / target_share. Each transfer lowers it, so they end.
class ChainPlanner {
 public:
  ChainPlanner(ClusterMap& map, const PlanOptions& options) : map_(map), options_(options) {
    read_servers();
    for (const RangeConfig& range : map.ranges)
      add_range({range.arc.get_share(), get_indexes(range.planned_chain), get_indexes(range.members)});
  }

  bool revise_plan() {
    complete_chains();
    set_target_shares();
    transfer_replicas({kMoveTolerance});
    transfer_replicas({kSplitTolerance});
    do {
      transfer_replicas({.goal = kSplitTolerance, .splits_ranges = true});
    } while (kSplitTolerance.is_above(servers_by_ratio_.rbegin()->first) && !is_split_refused_ && try_make_room());
    transfer_replicas({.goal = kSplitTolerance, .protects_partner = false});
    store_chains();
    return !is_split_refused_ || std::ranges::none_of(servers_, [](const PlannedServer& server) {
      return kSplitTolerance.is_below(server.get_ratio()) || kSplitTolerance.is_above(server.get_ratio());
    });
  }

 private:
  void read_servers() {
    for (const ServerId server : map_.ring) indexes_.emplace(server, indexes_.size());
    servers_.resize(map_.ring.size());
    std::map<std::string_view, size_t> domain_indexes;
    for (const ServerRecord& record : map_.servers) {
      const auto index = indexes_.find(record.info.id);
      if (index == indexes_.end()) continue;
      PlannedServer& server = servers_[index->second];
      const std::string_view domain = record.info.failure_domain;
      server.domain_index =
          domain.empty() ? domain_count_ : domain_indexes.emplace(domain, domain_count_).first->second;
      if (server.domain_index == domain_count_) ++domain_count_;
      const auto limit = options_.share_limits.find(record.info.id);
      server.max_share = limit != options_.share_limits.end() ? limit->second : HUGE_VAL;
      if (record.state != ServerState::kServing) server.max_share = 0;
    }
  }

  [[nodiscard]] Chain get_indexes(const std::vector<ServerId>& servers) const {
    Chain chain;
    for (const ServerId server : servers) {
      const auto index = indexes_.find(server);
      if (chain.size() < chain.capacity()) chain.push_back(index != indexes_.end() ? index->second : kNoServer);
    }
    return chain;
  }

  void add_range(PlannedRange range) {
    for (const uint32_t server : range.chain) {
      if (server == kNoServer) continue;
      servers_[server].share += range.share;
      servers_[server].range_indexes.push_back(ranges_.size());
    }
    count_links(range.chain, 1);
    ranges_.push_back(std::move(range));
  }

  static uint64_t get_link_key(uint32_t first, uint32_t second) {
    return (uint64_t{std::min(first, second)} << 32) | std::max(first, second);
  }

  void count_links(const Chain& chain, int sign) {
    for (size_t index = 1; index < chain.size(); ++index)
      link_counts_[get_link_key(chain[index - 1], chain[index])] += sign;
  }

  /// A link with n ranges costs 1 + 1/2 + ... + 1/n, so ranges gather on few links. Returns the change of the sum.
  [[nodiscard]] double get_link_cost(const Chain& chain, size_t position, uint32_t receiver) const {
    const auto get_count = [&](uint32_t first, uint32_t second) {
      const auto count = link_counts_.find(get_link_key(first, second));
      return count != link_counts_.end() ? count->second : 0;
    };
    double cost = 0;
    for (const size_t neighbour : {position - 1, position + 1}) {
      if (neighbour >= chain.size()) continue;
      cost += 1.0 / (get_count(receiver, chain[neighbour]) + 1) - 1.0 / get_count(chain[position], chain[neighbour]);
    }
    return cost;
  }

  /// Whether `server` has the failure domain of a server of `chain` other than that at `position`.
  [[nodiscard]] bool repeats_domain(const Chain& chain, size_t position, uint32_t server) const {
    for (size_t index = 0; index < chain.size(); ++index) {
      if (index != position && chain[index] != kNoServer &&
          servers_[chain[index]].domain_index == servers_[server].domain_index)
        return true;
    }
    return false;
  }

  [[nodiscard]] size_t count_domains(const Chain& chain) const {
    return std::ranges::count_if(chain, [&](const uint32_t& server) {
      return !repeats_domain(Chain(chain.data(), &server), chain.size(), server);
    });
  }

  static size_t get_position(const Chain& chain, uint32_t server) {
    return std::ranges::find(chain, server) - chain.begin();
  }

  void set_server(uint32_t range_index, size_t position, uint32_t receiver) {
    PlannedRange& range = ranges_[range_index];
    count_links(range.chain, -1);
    const uint32_t sender = std::exchange(range.chain[position], receiver);
    count_links(range.chain, 1);
    servers_[receiver].share += range.share;
    servers_[receiver].range_indexes.push_back(range_index);
    if (sender == kNoServer) return;
    servers_[sender].share -= range.share;
    std::erase(servers_[sender].range_indexes, range_index);
  }

  /// Replaces the servers that have left the ring, and those that repeat a failure domain. Members come first, and then
  /// the largest ranges, because the smaller ones can still even out the shares.
  void complete_chains() {
    std::vector<uint32_t> order(ranges_.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, std::greater{},
                             [&](uint32_t index) { return static_cast<float>(ranges_[index].share); });
    for (const bool allows_copy : {false, true}) {
      for (const uint32_t range_index : order) {
        for (size_t position = 0; position < ranges_[range_index].chain.size(); ++position)
          try_replace_server(range_index, position, allows_copy);
      }
    }
  }

  void try_replace_server(uint32_t range_index, size_t position, bool allows_copy) {
    const PlannedRange& range = ranges_[range_index];
    const uint32_t sender = range.chain[position];
    if (sender != kNoServer) {
      if (!repeats_domain(range.chain, position, sender) || (!allows_copy && contains_value(range.members, sender)))
        return;
      if (!contains_value(range.chain, kNoServer) && count_domains(range.chain) >= domain_count_) return;
    }
    const double even_share = map_.replica_count / static_cast<double>(servers_.size());
    uint32_t best_receiver = kNoServer;
    std::tuple<bool, bool, double> best_rank;
    for (uint32_t receiver = 0; receiver < servers_.size(); ++receiver) {
      const bool is_member = contains_value(range.members, receiver);
      if ((!allows_copy && !is_member) || contains_value(range.chain, receiver)) continue;
      const PlannedServer& server = servers_[receiver];
      const double share = server.share + range.share - kRoundingError;
      const bool adds_domain = !repeats_domain(range.chain, position, receiver) &&
                               (is_member || may_fill_for_domain(server.share, range.share, server.max_share,
                                                                 even_share, options_.domain_fill_fraction));
      const bool has_memory = is_member || share <= server.max_share;
      if (sender != kNoServer && !(adds_domain && has_memory)) continue;
      // Below the even share, a link weighs more than the share.
      std::tuple rank(!has_memory, !adds_domain, std::max(share / even_share, 1.0) + 0.01 * share / even_share);
      constexpr double kRatioPerLink = 0.04;
      std::get<2>(rank) -= 2 * kRatioPerLink;
      if (best_receiver != kNoServer && rank >= best_rank) continue;
      std::get<2>(rank) += (2 + get_link_cost(range.chain, position, receiver)) * kRatioPerLink;
      if (best_receiver != kNoServer && rank >= best_rank) continue;
      best_receiver = receiver;
      best_rank = rank;
    }
    CHAINPS_CHECK(best_receiver != kNoServer || sender != kNoServer || !allows_copy);
    if (best_receiver != kNoServer) set_server(range_index, position, best_receiver);
  }

  /// No transfer lowers the number of a chain's failure domains, which bounds the share of each domain.
  void set_target_shares() {
    DomainBounds bounds;
    for (const PlannedRange& range : ranges_) {
      const size_t count = count_domains(range.chain);
      bounds.max_share += range.share * static_cast<double>(range.chain.size() - count + 1);
      if (count == domain_count_) bounds.min_share += range.share;
    }
    std::vector<ServerCapacity> capacities;
    capacities.reserve(servers_.size());
    for (const PlannedServer& server : servers_)
      capacities.push_back({server.domain_index, std::max(server.max_share, server.share)});
    const std::vector<double> shares = compute_target_shares(capacities, domain_count_, bounds, map_.replica_count);
    for (uint32_t index = 0; index < servers_.size(); ++index) {
      servers_[index].target_share = shares[index];
      if (shares[index] < kRoundingError) servers_[index].share = servers_[index].target_share = kRoundingError;
      sort_server(index);
    }
  }

  void transfer_replicas(const TransferRules& rules) {
    for (bool has_changed = true; has_changed;) {
      has_changed = false;
      std::vector<std::pair<double, uint32_t>> outliers;
      for (const auto& [ratio, server] : servers_by_ratio_) {
        if (rules.goal.is_below(ratio) || rules.goal.is_above(ratio))
          outliers.emplace_back(-std::abs(ratio - 1), server);
      }
      std::ranges::sort(outliers);
      for (const auto& [deviation, server] : outliers) {
        std::optional<Transfer> transfer = find_transfer(server, rules, /*is_split=*/false);
        if (!transfer && rules.splits_ranges) transfer = find_transfer(server, rules, /*is_split=*/true);
        if (!transfer) continue;
        has_changed = true;
        transfer_equal_chains(*transfer, rules);
      }
    }
  }

  /// The chains of an overfull server may all have the failure domain of the emptiest ones. Those then take a replica
  /// of a third server, to which it can send.
  bool try_make_room() {
    const TransferRules rules{.goal = {1, kMaxShareRatio}, .protects_partner = false};
    for (const bool is_split : {false, true}) {
      for (const auto& [ratio, server] : servers_by_ratio_) {
        const std::optional<Transfer> transfer = ratio < 1 ? find_transfer(server, rules, is_split) : std::nullopt;
        if (!transfer) continue;
        apply_transfer(*transfer);
        return true;
      }
    }
    return false;
  }

  /// Returns the best transfer between `outlier` and one of the servers whose shares differ most from its own.
  std::optional<Transfer> find_transfer(uint32_t outlier, const TransferRules& rules, bool is_split) {
    const double ratio = servers_[outlier].get_ratio();
    const bool is_sender = rules.goal.is_above(ratio);
    if (!is_sender && !rules.goal.is_below(ratio)) return std::nullopt;
    std::optional<Transfer> best;
    const auto search_partners = [&](auto entry, const auto& end) {
      size_t partner_count = 0;
      for (size_t count = 0; entry != end && entry->second != outlier; ++entry, ++count) {
        if (partner_count >= kMaxPartnerCount || count >= kMaxSearchedServerCount) break;
        const auto [sender, receiver] =
            is_sender ? std::pair(outlier, entry->second) : std::pair(entry->second, outlier);
        const double max_share = get_max_transfer_share(sender, receiver, rules);
        if (max_share <= 0) continue;
        bool is_partner = false;
        for (const uint32_t range_index : servers_[sender].range_indexes) {
          const std::optional<Transfer> transfer = score_transfer({range_index, sender, receiver}, max_share, is_split);
          is_partner = is_partner || transfer;
          if (transfer && (!best || transfer->score > best->score)) best = transfer;
        }
        if (is_partner) ++partner_count;
      }
    };
    if (is_sender) {
      search_partners(servers_by_ratio_.begin(), servers_by_ratio_.end());
    } else {
      search_partners(servers_by_ratio_.rbegin(), servers_by_ratio_.rend());
    }
    return best;
  }

  /// Returns the largest share that lowers the sum, fits the receiver's memory and obeys `rules`.
  [[nodiscard]] double get_max_transfer_share(uint32_t sender_index, uint32_t receiver_index,
                                              const TransferRules& rules) const {
    const PlannedServer& sender = servers_[sender_index];
    const PlannedServer& receiver = servers_[receiver_index];
    const double gainful_share =
        2 * (sender.get_ratio() - receiver.get_ratio()) / (1 / sender.target_share + 1 / receiver.target_share);
    double share = receiver.max_share - receiver.share;
    if (rules.protects_partner) {
      share = std::min({share, rules.goal.maximum * receiver.target_share - receiver.share,
                        sender.share - rules.goal.minimum * sender.target_share});
    }
    return std::min(gainful_share - kRoundingError, share + kRoundingError / 1e4);
  }

  /// The score is the gain per byte, divided by the cost of the copy and of the links.
  std::optional<Transfer> score_transfer(Transfer transfer, double max_share, bool is_split) {
    const PlannedRange& range = ranges_[transfer.range_index];
    if ((range.share > max_share) != is_split || contains_value(range.chain, transfer.receiver)) return std::nullopt;
    const size_t position = get_position(range.chain, transfer.sender);
    if (repeats_domain(range.chain, position, transfer.receiver) &&
        !repeats_domain(range.chain, position, transfer.sender))
      return std::nullopt;
    const PlannedServer& sender = servers_[transfer.sender];
    // Halves and quarters can be rearranged later without further splits.
    for (transfer.share = range.share; transfer.share > max_share;) transfer.share /= 2;
    if (is_split && (transfer.share < kMinSplitRatio * sender.target_share || !can_split(transfer.range_index)))
      return std::nullopt;
    const double gain =
        sender.get_ratio(-transfer.share / 2) - servers_[transfer.receiver].get_ratio(transfer.share / 2);
    const int copy_count = (contains_value(range.members, transfer.sender) ? 1 : 0) -
                           (contains_value(range.members, transfer.receiver) ? 1 : 0);
    const double cost =
        (copy_count > 0 ? 1 : 0.1) * std::exp2(kLinkWeight * get_link_cost(range.chain, position, transfer.receiver));
    transfer.score = gain / cost;
    // The other overfull members of the range can then send its parts too.
    const auto is_overfull = [&](uint32_t server) { return kSplitTolerance.is_above(servers_[server].get_ratio()); };
    if (is_split) transfer.score *= transfer.share * std::exp2(std::ranges::count_if(range.chain, is_overfull));
    return transfer;
  }

  bool can_split(uint32_t range_index) {
    if (map_.ranges.size() >= kMaxRangeCount) return false;
    const bool is_permitted = options_.can_split(map_.ranges[range_index]);
    is_split_refused_ = is_split_refused_ || !is_permitted;
    return is_permitted;
  }

  /// Applies `first`, and repeats it for other ranges of the same chain, which adds no link.
  void transfer_equal_chains(const Transfer& first, const TransferRules& rules) {
    const Chain chain = ranges_[first.range_index].chain;
    const Chain reversed_chain(chain.rbegin(), chain.rend());
    apply_transfer(first);
    const PlannedServer& sender = servers_[first.sender];
    const PlannedServer& receiver = servers_[first.receiver];
    for (const uint32_t range_index : std::vector(sender.range_indexes)) {
      const PlannedRange& range = ranges_[range_index];
      if (range.chain != chain && range.chain != reversed_chain) continue;
      if (sender.get_ratio(-range.share / 2) < 1 || receiver.get_ratio(range.share / 2) > 1) continue;
      if (range.share <= get_max_transfer_share(first.sender, first.receiver, rules))
        apply_transfer({range_index, first.sender, first.receiver, range.share});
    }
  }

  void apply_transfer(Transfer transfer) {
    for (const uint32_t server : {transfer.sender, transfer.receiver})
      servers_by_ratio_.erase({sorted_ratios_[server], server});
    if (transfer.share < ranges_[transfer.range_index].share) transfer.range_index = split_off(transfer);
    set_server(transfer.range_index, get_position(ranges_[transfer.range_index].chain, transfer.sender),
               transfer.receiver);
    for (const uint32_t server : {transfer.sender, transfer.receiver}) sort_server(server);
  }

  void sort_server(uint32_t server) {
    servers_by_ratio_.emplace(sorted_ratios_[server] = servers_[server].get_ratio(), server);
  }

  /// Returns the index of the new range. It follows all others until store_chains().
  uint32_t split_off(const Transfer& transfer) {
    RangeConfig& whole = map_.ranges[transfer.range_index];
    const auto length = static_cast<RingPosition>(std::ldexp(transfer.share, 64));
    RangeConfig part = split_off_range(whole, whole.arc.first + length, map_.allocate_range_id());
    map_.ranges.push_back(std::move(part));
    PlannedRange range = ranges_[transfer.range_index];
    range.share = transfer.share;
    ranges_[transfer.range_index].share -= transfer.share;
    for (const uint32_t server : range.chain) servers_[server].share -= transfer.share;
    add_range(std::move(range));
    return ranges_.size() - 1;
  }

  void store_chains() {
    bool has_changed = false;
    for (size_t index = 0; index < ranges_.size(); ++index) {
      RangeConfig& range = map_.ranges[index];
      for (size_t position = 0; position < range.planned_chain.size(); ++position) {
        const ServerId server = map_.ring[ranges_[index].chain[position]];
        const ServerId previous = std::exchange(range.planned_chain[position], server);
        if (range.token_holder == previous) range.token_holder = server;
        has_changed = has_changed || previous != server;
      }
    }
    std::ranges::sort(map_.ranges, {}, [](const RangeConfig& range) { return range.arc.first; });
    if (has_changed) order_planned_chains(map_);
  }

  ClusterMap& map_;
  const PlanOptions& options_;
  boost::unordered_flat_map<ServerId, uint32_t> indexes_;
  std::vector<PlannedServer> servers_;
  std::vector<PlannedRange> ranges_;  // Those of `map_`, in the same order.
  size_t domain_count_ = 0;
  boost::unordered_flat_map<uint64_t, int> link_counts_;
  std::set<std::pair<double, uint32_t>> servers_by_ratio_;
  std::vector<double> sorted_ratios_ = std::vector<double>(map_.ring.size());  // The keys of `servers_by_ratio_`.
  bool is_split_refused_ = false;
};

}  // namespace

bool plan_chains(ClusterMap& map, const PlanOptions& options) {
  CHAINPS_CHECK(map.ring.size() >= map.replica_count);
  return ChainPlanner(map, options).revise_plan();
}

}  // namespace chainps
