#include <memory>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/status_report.h"
#include "cli/text_table.h"
#include "client/blocking_calls.h"

namespace chainps {
namespace {

constexpr Duration kManagerTimeout = 5s;

struct ManagerStatus {
  std::string address;
  std::optional<StatusResponse> response;  // nullopt if it does not answer.
};

std::vector<ManagerStatus> fetch_manager_statuses(const ClusterFile& cluster, Duration timeout) {
  std::vector<ManagerStatus> managers;
  ClusterFile one_manager = cluster;
  for (const std::string& address : cluster.managers) {
    one_manager.managers = {address};
    ManagerStatus& manager = managers.emplace_back(address);
    try {
      manager.response = call_manager<StatusResponse>(one_manager, StatusRequest{}, timeout);
    } catch (const Error& error) {
      if (error.get_code() != StatusCode::kTimeout) throw;
    }
  }
  return managers;
}

/// Returns the highest version of a running node.
uint32_t find_latest_version(const StatusResponse& status, const std::vector<ManagerStatus>& managers) {
  uint32_t version = status.map.active_version;
  for (const ManagerStatus& manager : managers) {
    if (manager.response) version = std::max(version, manager.response->protocol_version);
  }
  for (const ServerInfo& server : status.list_reachable_servers()) version = std::max(version, server.protocol_version);
  return version;
}

void print_versions(const StatusResponse& status, const std::vector<ManagerStatus>& managers) {
  fmt::print("Active protocol version: {}\n", status.map.active_version);
  if (const uint32_t version = find_latest_version(status, managers); version > status.map.active_version)
    fmt::print("The upgrade to version {} is not finalized, so it can be rolled back.\n", version);
  if (status.min_client_version != 0) fmt::print("Oldest version of a client: {}\n", status.min_client_version);
  std::vector<Row> rows = {{"NODE", "STATE", "RELEASE", "PROTOCOL"}};
  for (const auto& [address, response] : managers) {
    rows.push_back(response ? Row{address, "manager", response->release, std::to_string(response->protocol_version)}
                            : Row{address, "unreachable", "-", "-"});
  }
  for (const ServerStatus& server : status.servers) {
    if (status.map.has_crashed(server.info.id)) continue;
    rows.push_back({server.info.name, std::string(get_state_name(status.map, server)), server.info.release,
                    std::to_string(server.info.protocol_version)});
  }
  fmt::print("{}", format_table(rows));
}

// The manager that takes the request checks the servers. Only this command can check that no manager is left out.
void request_finalization(const ClusterFile& cluster, uint32_t version, const std::vector<ManagerStatus>& managers,
                          Duration timeout) {
  for (const auto& [address, response] : managers) {
    if (!response)
      throw_error(StatusCode::kUnavailable, "the manager at {} does not answer, so its version is unknown", address);
    if (response->protocol_version < version) {
      throw_error(StatusCode::kConflict, "the manager at {} has protocol version {}, expected {}; upgrade it first",
                  address, response->protocol_version, version);
    }
  }
  call_manager<ServerActionResponse>(
      cluster, ServerActionRequest{.action = ServerAction::kFinalizeUpgrade, .protocol_version = version}, timeout);
  fmt::print("Protocol version {} is active. Managers and servers with an older version can no longer join.\n",
             version);
}

void run_upgrade(const ClusterArguments& arguments, bool finalizes) {
  const ClusterFile cluster = ClusterFile::read(arguments.cluster_file);
  const StatusResponse status = fetch_newest_status(cluster, arguments.timeout);
  if (status.map.version == kNoMapVersion)
    throw_error(StatusCode::kUnavailable, "no manager knows the cluster map yet; see 'chainps status'");
  const auto managers = fetch_manager_statuses(cluster, std::min(arguments.timeout, kManagerTimeout));
  if (!finalizes) return print_versions(status, managers);
  request_finalization(cluster, find_latest_version(status, managers), managers, arguments.timeout);
}

}  // namespace

void add_upgrade_command(CLI::App& app) {
  const auto finalizes = std::make_shared<bool>();
  add_cluster_command(app, "upgrade", "Show the version of every node, or finalize a rolling upgrade",
                      [finalizes](const ClusterArguments& arguments) { run_upgrade(arguments, *finalizes); })
      .add_flag("--finalize", *finalizes, "Activate the nodes' new version. The old release can then no longer return");
}

}  // namespace chainps
