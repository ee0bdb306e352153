#include "run/host_nodes.h"

#include <sys/wait.h>

#include <csignal>

#include "base/log.h"
#include "net/address.h"
#include "os/random_id.h"
#include "os/resources.h"

namespace chainps {

ChildProcess::ChildProcess(ProcessSpec spec) : spec_(std::move(spec)) {
  const auto exit = std::make_shared<std::promise<int>>();
  wait_status_ = exit->get_future();
  spec_.on_exit = [exit](int wait_status) { exit->set_value(wait_status); };
  id_ = spawn_process(spec_, ProcessLifetime::kEndsWithCaller);
}

std::optional<int> ChildProcess::get_exit_code() const {
  if (wait_status_.wait_for(0s) != std::future_status::ready) return std::nullopt;
  const int status = wait_status_.get();
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

HostNodes::HostNodes(const RunOptions& options)
    : options_(options),
      ports_(size_t{kRunManagerCount} * kControlPortCount),
      etcd_directory_(std::filesystem::temp_directory_path() / fmt::format("chainps-etcd-{:x}", generate_random_id())) {
}

HostNodes::~HostNodes() {
  request_server_stops();
  wait_for_servers();
  std::error_code error;
  remove_all(etcd_directory_, error);
}

std::vector<uint16_t> HostNodes::list_control_ports() const {
  std::vector<uint16_t> ports;
  ports.reserve(ports_.size());
  for (const PortReservation& reservation : ports_) ports.push_back(reservation.get_port());
  return ports;
}

std::vector<uint32_t> HostNodes::list_own_indexes(const RunPlan& plan, uint32_t node_count) const {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < node_count; ++index) {
    if (plan.host_ranks[index % plan.host_ranks.size()] == options_.rank) indexes.push_back(index);
  }
  return indexes;
}

ProcessSpec HostNodes::make_spec(const std::string& role, uint32_t index) const {
  return {.arguments = {std::filesystem::canonical("/proc/self/exe"), role, "--cluster", options_.get_cluster_file()},
          .log_file = options_.get_attempt_directory() / fmt::format("{}-{}.log", role, index)};
}

void HostNodes::start_managers(const RunPlan& plan) {
  for (const uint32_t index : list_own_indexes(plan, kRunManagerCount)) {
    ProcessSpec spec = make_spec("manager", index);
    const uint16_t metrics_port = ports_[index * kControlPortCount + kManagerMetricsPort].get_port();
    spec.arguments.insert(spec.arguments.end(),
                          {fmt::format("--index={}", index), fmt::format("--metrics-port={}", metrics_port),
                           "--data-dir", etcd_directory_ / std::to_string(index)});
    managers_.emplace_back(std::move(spec));
  }
}

void HostNodes::start_servers(const RunPlan& plan) {
  const std::vector<uint32_t> indexes = list_own_indexes(plan, plan.server_count);
  const auto format_option = [](std::string_view name, uint64_t value, uint64_t default_value) {
    return fmt::format("--{}={}", name, value > 0 ? value : default_value);
  };
  for (const uint32_t index : indexes) {
    ProcessSpec spec = make_spec("server", index);
    const HostPort address{options_.host, ports_.emplace_back().get_port()};
    spec.arguments.insert(
        spec.arguments.end(),
        {fmt::format("--name=server-{}", index), "--advertise=" + address.to_string(),
         fmt::format("--grace-period={}", options_.grace_period / 1s),
         format_option("threads", options_.thread_count, get_default_thread_count(indexes.size())),
         format_option("memory-limit", options_.memory_limit_bytes, get_default_memory_limit() / indexes.size()),
         format_option("disk-limit", options_.disk_limit_bytes, plan.disk_limits.at(index))});
    servers_.emplace_back(std::move(spec));
  }
}

uint64_t HostNodes::count_read_bytes() const {
  uint64_t byte_count = 0;
  for (const ChildProcess& server : servers_) byte_count += count_file_read_bytes(server.get_id());
  return byte_count;
}

void HostNodes::check_nodes() const {
  for (const auto* nodes : {&managers_, &servers_}) {
    for (const ChildProcess& node : *nodes) {
      if (node.get_exit_code().value_or(0) == 0) continue;
      const std::filesystem::path& log_file = node.get_spec().log_file;
      throw_error(StatusCode::kUnavailable, "a node has exited with {}; {:?} ends with: {}", *node.get_exit_code(),
                  log_file.native(), read_last_line(log_file));
    }
  }
}

void HostNodes::restart_failed_nodes() {
  constexpr Duration kMinRestartInterval = 5s;
  for (auto* nodes : {&managers_, &servers_}) {
    for (ChildProcess& node : *nodes) {
      const int exit_code = node.get_exit_code().value_or(0);
      if (exit_code == 0 || TimePoint::clock::now() - node.get_start_time() < kMinRestartInterval) continue;
      write_warning("restarting {}, which has exited with {}", node.get_spec().log_file.stem().native(), exit_code);
      node = ChildProcess(node.get_spec());
    }
  }
}

void HostNodes::request_stops(const std::vector<ChildProcess>& nodes) {
  for (const ChildProcess& node : nodes) send_signal(node.get_id(), SIGINT);
}

void HostNodes::wait_for_exits(const std::vector<ChildProcess>& nodes) {
  for (const ChildProcess& node : nodes) {
    while (!node.get_exit_code()) std::this_thread::sleep_for(10ms);
  }
}

}  // namespace chainps
