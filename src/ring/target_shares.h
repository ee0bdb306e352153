#pragma once

#include <cstddef>
#include <vector>

namespace chainps {

struct ServerCapacity {
  size_t domain_index = 0;
  double max_share = 1;
};

/// The bounds on the sum of the shares of each failure domain's servers.
struct DomainBounds {
  double min_share = 0;
  double max_share = 0;
};

/// Divides `total_share` among `servers` as evenly as all bounds permit, which minimizes the largest share. The bounds
/// must permit some division.
std::vector<double> compute_target_shares(const std::vector<ServerCapacity>& servers, size_t domain_count,
                                          DomainBounds bounds, double total_share);

}  // namespace chainps
