#include "ring/balance.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/containers.h"
#include "ring/placement.h"

namespace chainps {
namespace {

/// Bounds on every server's share of the replicas, relative to the mean.
struct Tolerance {
  double minimum = 0;
  double maximum = 0;
};

constexpr Tolerance kMoveTolerance{0.9, 1.06};
constexpr Tolerance kSplitTolerance{0.75, 1.1};
/// The smallest part that is worth a split, relative to a server's mean share.
constexpr double kMinSplitShare = 0.03;
/// Even replica shares permit uneven token shares, and so uneven head and tail work. This weights the latter.
constexpr double kTokenWeight = 1;
constexpr double kRoundingError = 1e-9;

size_t get_ring_index(const ClusterMap& map, ServerId server) {
  return std::ranges::find(map.ring, server) - map.ring.begin();
}

/// The servers' shares once all are serving and all ranges have converged. Servers are identified by ring index.
/// The imbalance is the sum over the servers of replica_share^2 + kTokenWeight * token_share^2.
class RingShares {
 public:
  explicit RingShares(const ClusterMap& map) : replica_shares_(map.ring.size()), token_shares_(map.ring.size()) {
    ClusterMap nominal{.replica_count = map.replica_count, .servers = map.servers, .ring = map.ring};
    for (ServerRecord& record : nominal.servers) record.state = ServerState::kServing;
    for (const ServerId token_holder : map.ring) {
      std::vector<size_t>& chain = chains_.emplace_back();
      for (const ServerId server : get_target_chain(nominal, {.token_holder = token_holder}))
        chain.push_back(get_ring_index(map, server));
    }
    for (const RangeConfig& range : map.ranges)
      add_share(get_ring_index(map, range.token_holder), range.arc.get_share());
  }

  void add_share(size_t token_holder, double share) {
    token_shares_[token_holder] += share;
    for (const size_t server : chains_[token_holder]) replica_shares_[server] += share;
  }

  [[nodiscard]] const std::vector<size_t>& get_chain(size_t token_holder) const { return chains_[token_holder]; }
  [[nodiscard]] double get_replica_share(size_t server) const { return replica_shares_[server]; }
  [[nodiscard]] double get_mean_share() const {
    return static_cast<double>(chains_.front().size()) / static_cast<double>(chains_.size());
  }

  [[nodiscard]] bool is_within(const Tolerance& tolerance) const {
    const auto [emptiest, fullest] = std::ranges::minmax(replica_shares_);
    return emptiest + kRoundingError >= tolerance.minimum * get_mean_share() &&
           fullest - kRoundingError <= tolerance.maximum * get_mean_share();
  }

  /// Returns half the derivative of the imbalance with respect to the token share of `token_holder`.
  [[nodiscard]] double get_gradient(size_t token_holder) const {
    double gradient = kTokenWeight * token_shares_[token_holder];
    for (const size_t server : chains_[token_holder]) gradient += replica_shares_[server];
    return gradient;
  }

  /// A transfer of share x lowers the imbalance by 2x * (the difference of the gradients - curvature * x).
  [[nodiscard]] double get_curvature(size_t source, size_t destination) const {
    const auto is_added = [&](size_t server) { return !contains_value(chains_[source], server); };
    return kTokenWeight + static_cast<double>(std::ranges::count_if(chains_[destination], is_added));
  }

 private:
  std::vector<std::vector<size_t>> chains_;  // By token holder.
  std::vector<double> replica_shares_;
  std::vector<double> token_shares_;
};

/// A greedy descent on the imbalance of RingShares.
class TokenBalancer {
 public:
  explicit TokenBalancer(ClusterMap& map) : map_(map), shares_(map) {}

  bool balance_tokens(const std::function<bool(const RangeConfig&)>& can_split) {
    while (true) {
      while (const auto transfer = find_transfer(/*is_split=*/false)) apply_transfer(*transfer);
      if (shares_.is_within(kSplitTolerance) || map_.ranges.size() >= kMaxRangeCount) return true;
      const auto transfer = find_transfer(/*is_split=*/true);
      if (!transfer) return true;
      const RangeConfig& range = map_.ranges[transfer->range_index];
      if (!can_split(range)) return false;
      const auto length = static_cast<RingPosition>(std::ldexp(transfer->share, 64));
      split_range(map_, transfer->range_index, range.arc.first + length);
      apply_transfer(*transfer);
    }
  }

 private:
  struct Transfer {
    size_t range_index = 0;
    size_t source = 0;
    size_t destination = 0;
    double share = 0;
    double score = 0;  // Positive if the transfer is worthwhile.
  };

  /// Returns the best transfer to the emptiest chain that has a worthwhile one.
  [[nodiscard]] std::optional<Transfer> find_transfer(bool is_split) const {
    std::vector<size_t> token_holders(map_.ranges.size());
    std::ranges::transform(map_.ranges, token_holders.begin(), std::bind_front(get_ring_index, std::cref(map_)),
                           &RangeConfig::token_holder);
    std::vector<size_t> destinations(map_.ring.size());
    std::iota(destinations.begin(), destinations.end(), 0);
    std::ranges::stable_sort(destinations, {}, [&](size_t token_holder) { return shares_.get_gradient(token_holder); });
    for (const size_t destination : destinations) {
      Transfer best;
      for (size_t index = 0; index < token_holders.size(); ++index) {
        const Transfer whole{index, token_holders[index], destination, map_.ranges[index].arc.get_share()};
        const Transfer transfer = is_split ? score_split(whole) : score_move(whole);
        if (transfer.score > best.score) best = transfer;
      }
      if (best.score > kRoundingError) return best;
    }
    return std::nullopt;
  }

  /// The score is the gain per copied byte. Within kMoveTolerance, only a move that adds no copy is worthwhile.
  [[nodiscard]] Transfer score_move(Transfer transfer) const {
    const double gain =
        get_slope(transfer) - (shares_.get_curvature(transfer.source, transfer.destination) * transfer.share);
    if (gain <= kRoundingError) return transfer;
    const RangeConfig& range = map_.ranges[transfer.range_index];
    const int added_copy_count = count_copies(range, transfer.destination) - count_copies(range, transfer.source);
    if (added_copy_count <= 0 || !is_even_) transfer.score = gain / std::max<double>(added_copy_count, 0.1);
    return transfer;
  }

  /// Reduces the share to the part that gains most. The score grows with that gain, so that few splits suffice.
  [[nodiscard]] Transfer score_split(Transfer transfer) const {
    const double curvature = shares_.get_curvature(transfer.source, transfer.destination);
    const double share = get_slope(transfer) / (2 * curvature);
    if (share < kMinSplitShare * shares_.get_mean_share() || share >= transfer.share) return transfer;
    // Equal halves gain a little less now, but can be rearranged without further splits.
    transfer.share = share > transfer.share / 3.5 ? transfer.share / 2 : share;
    transfer.score = share * std::sqrt(curvature);
    return transfer;
  }

  [[nodiscard]] double get_slope(const Transfer& transfer) const {
    return shares_.get_gradient(transfer.source) - shares_.get_gradient(transfer.destination);
  }

  [[nodiscard]] int count_copies(const RangeConfig& range, size_t token_holder) const {
    const auto needs_copy = [&](size_t server) { return !range.has_member(map_.ring[server]); };
    return static_cast<int>(std::ranges::count_if(shares_.get_chain(token_holder), needs_copy));
  }

  void apply_transfer(const Transfer& transfer) {
    shares_.add_share(transfer.source, -transfer.share);
    shares_.add_share(transfer.destination, transfer.share);
    map_.ranges[transfer.range_index].token_holder = map_.ring[transfer.destination];
    is_even_ = shares_.is_within(kMoveTolerance);
  }

  ClusterMap& map_;
  RingShares shares_;
  bool is_even_ = shares_.is_within(kMoveTolerance);
};

/// Counts, in every replica_count consecutive servers, the pairs that share a failure domain.
int64_t count_domain_conflicts(const ClusterMap& map, const std::vector<ServerId>& servers) {
  int64_t count = 0;
  for (uint32_t distance = 1; distance < map.replica_count; ++distance) {
    for (size_t index = distance; index < servers.size(); ++index) {
      if (map.share_failure_domain(servers[index - distance], servers[index])) count += map.replica_count - distance;
    }
  }
  return count;
}

int64_t count_added_conflicts(const ClusterMap& map, ServerId server, size_t ring_index) {
  const uint32_t radius = map.replica_count - 1;
  std::vector<ServerId> neighbours;
  neighbours.reserve((2 * radius) + 1);
  for (uint32_t offset = 0; offset < 2 * radius; ++offset) {
    neighbours.push_back(map.ring[(ring_index + map.ring.size() - radius + offset) % map.ring.size()]);
  }
  const int64_t previous_count = count_domain_conflicts(map, neighbours);
  neighbours.insert(neighbours.begin() + radius, server);
  return count_domain_conflicts(map, neighbours) - previous_count;
}

}  // namespace

void insert_into_ring(ClusterMap& map, ServerId server) {
  const RingShares shares(map);
  const size_t ring_size = map.ring.size();
  const auto score_position = [&](size_t index) {
    double relieved_share = 0;
    for (size_t distance = 0; distance + 1 < map.replica_count; ++distance) {
      relieved_share += shares.get_replica_share((index + distance) % ring_size);
    }
    return std::pair(-count_added_conflicts(map, server, index), std::llround(relieved_share / kRoundingError));
  };
  size_t best_index = 0;
  for (size_t index = 1; index < ring_size; ++index) {
    if (score_position(index) > score_position(best_index)) best_index = index;
  }
  map.ring.insert(map.ring.begin() + static_cast<ptrdiff_t>(best_index), server);
}

void erase_from_ring(ClusterMap& map, ServerId server) {
  transfer_tokens(map, server, map.ring[(get_ring_index(map, server) + 1) % map.ring.size()]);
  std::erase(map.ring, server);
}

bool balance_tokens(ClusterMap& map, const std::function<bool(const RangeConfig&)>& can_split) {
  return TokenBalancer(map).balance_tokens(can_split);
}

void split_range(ClusterMap& map, size_t range_index, RingPosition position) {
  RangeConfig& upper = map.ranges[range_index];
  ++upper.epoch;
  RangeConfig lower = upper;
  lower.id = RangeId{static_cast<uint32_t>(map.ranges.size())};  // Ranges never merge, so this id is unused.
  lower.arc.last = position;
  upper.arc.first = position + 1;
  map.ranges.insert(map.ranges.begin() + static_cast<ptrdiff_t>(range_index), std::move(lower));
}

}  // namespace chainps
