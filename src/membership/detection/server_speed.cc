#include "membership/detection/server_speed.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <vector>

#include "base/test_hooks.h"
#include "membership/detection/link_faults.h"

namespace chainps {
namespace {

double convert_to_ms(Duration duration) { return std::chrono::duration<double, std::milli>(duration).count(); }

/// Returns the lowest value of `field` that at least `percent` of `elements`, which is not empty, do not exceed.
template <class Element>
double select_percentile(std::vector<Element>& elements, double Element::* field, size_t percent) {
  const auto selected = elements.begin() + (elements.size() * percent - 1) / 100;
  std::ranges::nth_element(elements, selected, {}, field);
  return (*selected).*field;
}

}  // namespace

SpeedSurvey::SpeedSurvey(const ServerViews& servers, Duration failure_timeout, TimePoint now) {
  for (const auto& [id, server] : servers) {
    if (server.is_available() && server.is_heard_within(failure_timeout / 2, now) && !server.links.empty())
      add_server(server);
  }
  std::erase_if(paths_, [this](const auto& entry) {
    return !speeds_.contains(entry.first.first) || !speeds_.contains(entry.first.second);
  });
  for (auto& [id, speed] : speeds_) attribute_paths(servers, id, speed);
  const auto get_lasting_lag = [&](ServerId reporter, ServerId peer) {
    const auto& links = servers.at(reporter).links;
    const auto link = links.find(peer);
    return link != links.end() ? std::min(link->second.lag, link->second.smoothed_lag) : Duration{};
  };
  for (auto& [ends, path] : paths_) {
    path.lag_ms =
        convert_to_ms(std::min(get_lasting_lag(ends.first, ends.second), get_lasting_lag(ends.second, ends.first)));
  }
  attribute_lags(convert_to_ms(get_lag_limit(failure_timeout)));
}

void SpeedSurvey::add_server(const ServerView& server) {
  ServerSpeed& speed = speeds_[server.info.id];
  for (const ThreadView& thread : server.threads) {
    const double busy_percent = thread.heartbeat.load.busy_percent;
    const double cpu_percent = thread.heartbeat.load.cpu_percent;
    speed.busy_percent = std::max(speed.busy_percent, busy_percent);
    speed.cpu_percent = std::max(speed.cpu_percent, cpu_percent);
    speed.cpu_wait_percent = std::max(speed.cpu_wait_percent, busy_percent - cpu_percent);
    speed.total_cpu_percent += cpu_percent;
    for (const LinkReport& report : thread.heartbeat.links) {
      speed.link_bytes_per_second += static_cast<double>(report.bytes_per_second);
      const Path reported{convert_to_ms(report.path_delay), report.loss_ppm / 1e4};
      Path& path = paths_.try_emplace(std::minmax(server.info.id, report.peer), reported).first->second;
      path = {std::min(path.delay_ms, reported.delay_ms), std::max(path.loss_percent, reported.loss_percent)};
    }
  }
}

void SpeedSurvey::attribute_paths(const ServerViews& servers, ServerId server, ServerSpeed& speed) const {
  std::vector<Path> paths;
  for (const auto& [peer, health] : servers.at(server).links) {
    const auto path = paths_.find(std::minmax(server, peer));
    if (path == paths_.end()) continue;
    paths.push_back(path->second);
    const auto& peer_links = servers.at(peer).links;
    if (const auto reverse = peer_links.find(server); reverse != peer_links.end()) {
      speed.lag_ms = std::max(speed.lag_ms, convert_to_ms(reverse->second.lag));
      speed.smoothed_lag_ms = std::max(speed.smoothed_lag_ms, convert_to_ms(reverse->second.smoothed_lag));
    }
  }
  if (paths.empty()) return;
  const size_t percent = is_bug_seeded("one_path_blames_server") ? 100 : 50;
  speed.delay_ms = select_percentile(paths, &Path::delay_ms, percent);
  speed.loss_percent = select_percentile(paths, &Path::loss_percent, percent);
}

// Invariant: a lagging path blames one end, and never the healthy neighbour of a server with a known cause. The rank
// has no measured value, whose noise would make the ends alternate.
void SpeedSurvey::attribute_lags(double lag_limit_ms) {
  std::map<ServerId, int> delayed_path_counts;
  for (const auto& [ends, path] : paths_) {
    if (path.lag_ms < lag_limit_ms / kSlowOutlierFactor) continue;
    ++delayed_path_counts[ends.first];
    ++delayed_path_counts[ends.second];
  }
  const auto get_rank = [&](ServerId server) {
    const bool lacks_cpu =
        speeds_.at(server).cpu_wait_percent >= kSlowCpuWaitPercent && !is_bug_seeded("lag_blames_neighbour");
    return std::tuple(lacks_cpu, delayed_path_counts[server], server);
  };
  for (const auto& [ends, path] : paths_) {
    if (path.lag_ms < lag_limit_ms) continue;
    ServerSpeed& speed = speeds_.at(std::ranges::max(ends.first, ends.second, {}, get_rank));
    speed.own_lag_ms = std::max(speed.own_lag_ms, path.lag_ms);
  }
}

double SpeedSurvey::compute_throughput() const {
  const auto values = std::views::values(speeds_);
  std::vector<ServerSpeed> speeds(values.begin(), values.end());
  return speeds.empty() ? 0 : select_percentile(speeds, &ServerSpeed::link_bytes_per_second, 50);
}

std::optional<ServerSpeed> SpeedSurvey::compute_baseline(ServerId server) const {
  // One server hardly moves the quartiles of more, and under overload each server needs a baseline at each tick.
  constexpr size_t kMinCommonBaselineCount = 32;
  if (speeds_.size() < kMinCommonBaselineCount) return compute_baseline_without(server);
  if (!common_baseline_) common_baseline_ = compute_baseline_without(ServerId{});
  return common_baseline_;
}

std::optional<ServerSpeed> SpeedSurvey::compute_baseline_without(ServerId server) const {
  std::vector<Path> paths;
  for (const auto& [ends, path] : paths_) {
    if (ends.first != server && ends.second != server) paths.push_back(path);
  }
  if (paths.empty()) return std::nullopt;
  std::vector<ServerSpeed> speeds;
  for (const auto& [id, speed] : speeds_) {
    if (id != server) speeds.push_back(speed);
  }
  return ServerSpeed{.delay_ms = select_percentile(paths, &Path::delay_ms, 75),
                     .loss_percent = select_percentile(paths, &Path::loss_percent, 75),
                     .own_lag_ms = select_percentile(paths, &Path::lag_ms, 75),
                     .busy_percent = select_percentile(speeds, &ServerSpeed::busy_percent, 75),
                     .cpu_percent = select_percentile(speeds, &ServerSpeed::cpu_percent, 75),
                     .cpu_wait_percent = select_percentile(speeds, &ServerSpeed::cpu_wait_percent, 75),
                     .total_cpu_percent = select_percentile(speeds, &ServerSpeed::total_cpu_percent, 50),
                     .link_bytes_per_second = select_percentile(speeds, &ServerSpeed::link_bytes_per_second, 50)};
}

}  // namespace chainps
