#include "ring/target_shares.h"

#include <algorithm>

namespace chainps {
namespace {

/// Returns the lowest share per server, from 0 to 1, for which the non-decreasing `get_sum` reaches `sum`.
template <class GetSum>
double find_share_per_server(double sum, const GetSum& get_sum) {
  double lower = 0;
  double upper = 1;
  for (int count = 0; count < 50; ++count) {
    const double middle = (lower + upper) / 2;
    (get_sum(middle) < sum - 1e-12 ? lower : upper) = middle;
  }
  return upper;
}

}  // namespace

std::vector<double> compute_target_shares(const std::vector<ServerCapacity>& servers, size_t domain_count,
                                          DomainBounds bounds, double total_share) {
  std::vector<std::vector<double>> max_shares(domain_count);
  for (const ServerCapacity& server : servers) max_shares[server.domain_index].push_back(server.max_share);
  const auto sum_domain = [&](size_t domain, double share) {
    double sum = 0;
    for (const double max_share : max_shares[domain]) sum += std::min(share, max_share);
    return sum;
  };
  const auto sum_bounded_domain = [&](size_t domain, double share) {
    return std::max(bounds.min_share, std::min(sum_domain(domain, share), bounds.max_share));
  };
  const double common_share = find_share_per_server(total_share, [&](double share) {
    double sum = 0;
    for (size_t domain = 0; domain < domain_count; ++domain) sum += sum_bounded_domain(domain, share);
    return sum;
  });
  std::vector<double> domain_shares(domain_count);
  for (size_t domain = 0; domain < domain_count; ++domain) {
    domain_shares[domain] = find_share_per_server(sum_bounded_domain(domain, common_share),
                                                  [&](double share) { return sum_domain(domain, share); });
  }
  std::vector<double> shares;
  shares.reserve(servers.size());
  for (const ServerCapacity& server : servers)
    shares.push_back(std::min(domain_shares[server.domain_index], server.max_share));
  return shares;
}

}  // namespace chainps
