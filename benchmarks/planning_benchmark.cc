// Prints the CPU time of the longest map decision, and the number of maps, from an event until the cluster is settled.
// Usage: planning_benchmark [SERVER_COUNT [RANGE_COUNT]]. The servers are in three zones, and copies take no time.
#include <fmt/format.h>

#include <ctime>
#include <functional>

#include "membership/decision/map_decision.h"
#include "ring/placement.h"

namespace chainps {
namespace {

constexpr uint32_t kZoneCount = 3;
constexpr uint32_t kSpareCount = 3;

class Cluster {
 public:
  Cluster(uint32_t server_count, uint32_t range_count)
      : settings_{.server_count = server_count, .range_count = range_count} {
    for (uint32_t index = 0; index < server_count + kSpareCount; ++index) {
      observations_.candidates.push_back(make_server(index));
      observations_.candidates.back().starts_as_spare = index >= server_count;
    }
  }

  void fail_servers(uint32_t stride, ServerState state) {
    for (size_t index = 0; index < map_.servers.size(); index += stride) {
      failed_servers_.push_back(map_.servers[index].info);
      observations_.failures.push_back({map_.servers[index].info.id, state, "the benchmark says so"});
    }
  }

  void resume_failed_servers() {
    observations_.candidates = std::exchange(failed_servers_, {});
    for (const RangeConfig& range : map_.ranges) {
      for (const FormerMember& former_member : range.former_members)
        observations_.catch_up_candidates.emplace(range.id, former_member.server);
    }
  }

  void restart_failed_servers() {
    for (ServerInfo info : std::exchange(failed_servers_, {})) {
      info.predecessors = {std::exchange(info.id, generate_id())};
      if (map_.is_stopped(info.predecessors.front())) info.stopped_predecessors = info.predecessors;
      observations_.candidates.push_back(info);
    }
  }

  void add_servers(uint32_t count) {
    for (uint32_t index = 0; index < count; ++index)
      observations_.candidates.push_back(make_server(map_.servers.size() + index));
  }

  void print_decisions(std::string_view event, size_t max_map_count = 100) {
    double longest_ms = 0;
    double total_ms = 0;
    size_t map_count = 0;
    for (; map_count < max_map_count; ++map_count) {
      // Each server has memory for four times its first share.
      for (const ServerRecord& record : map_.servers)
        observations_.share_limits[record.info.id] = 4.0 * map_.replica_count / settings_.server_count;
      const std::clock_t start_time = std::clock();
      std::optional<MapDecision> decision = decide_map(map_, observations_, settings_);
      const double elapsed_ms = 1e3 * static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC;
      longest_ms = std::max(longest_ms, elapsed_ms);
      total_ms += elapsed_ms;
      if (!decision) break;
      map_ = std::move(decision->map);
      ++map_.version;
      report_complete_copies();
    }
    fmt::print("{:<16} longest {:7.1f} ms, total {:7.1f} ms, {:3} maps, {:4} ranges\n", event, longest_ms, total_ms,
               map_count, map_.ranges.size());
  }

 private:
  ServerId generate_id() { return ServerId{mix_bits(++process_count_)}; }

  ServerInfo make_server(size_t index) {
    const std::string host = fmt::format("ps-{}.chainps.training.svc.cluster.local", index);
    return {.id = generate_id(),
            .name = host,
            .address = host + ":7110",
            .metrics_address = host + ":7111",
            .failure_domain = fmt::format("zone-{}", index % kZoneCount),
            .thread_count = 4,
            .directory_id = DiskId{index + 1}};
  }

  void report_complete_copies() {
    observations_ = {.checkpoint_map_version = map_.version};
    for (const RangeConfig& range : map_.ranges) {
      std::vector<ServerId> receivers = range.joiners;
      if (range.rebuild) receivers.push_back(range.rebuild->target);
      for (const ServerId server : receivers)
        observations_.reports.insert({range.id, range.epoch, server, ReplicaPhase::kCaughtUp});
    }
  }

  ManagerSettings settings_;
  ClusterMap map_;
  Observations observations_;
  std::vector<ServerInfo> failed_servers_;
  uint64_t process_count_ = 0;
};

void run_benchmark(uint32_t server_count, uint32_t range_count) {
  Cluster started(server_count, range_count);
  started.print_decisions("start");
  const auto run_events = [&](const std::function<void(Cluster&)>& events) {
    Cluster cluster = started;
    events(cluster);
  };
  run_events([&](Cluster& cluster) {
    cluster.fail_servers(2 * server_count, ServerState::kCrashed);
    cluster.print_decisions("crash");
  });
  run_events([](Cluster& cluster) {
    cluster.fail_servers(kZoneCount, ServerState::kEvicted);
    cluster.print_decisions("zone pauses", 1);
    cluster.resume_failed_servers();
    cluster.print_decisions("zone resumes");
  });
  run_events([](Cluster& cluster) {
    cluster.fail_servers(kZoneCount, ServerState::kCrashed);
    cluster.print_decisions("zone crashes");
    cluster.restart_failed_servers();
    cluster.print_decisions("zone restarts");
  });
  run_events([](Cluster& cluster) {
    cluster.fail_servers(1, ServerState::kStopped);
    cluster.print_decisions("all stop");
    cluster.restart_failed_servers();
    cluster.print_decisions("all restart");
  });
  for (const uint32_t divisor : {10, 1}) {
    run_events([&](Cluster& cluster) {
      cluster.add_servers(server_count / divisor);
      cluster.print_decisions(divisor == 1 ? "doubling" : "a tenth more");
    });
  }
}

}  // namespace
}  // namespace chainps

int main(int argc, char** argv) {
  const uint32_t server_count = argc > 1 ? std::stoul(argv[1]) : 1000;
  chainps::run_benchmark(server_count, argc > 2 ? std::stoul(argv[2]) : server_count);
}
