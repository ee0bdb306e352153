#include <memory>

#include "base/containers.h"
#include "base/error.h"
#include "chainps/client.h"
#include "cli/commands.h"
#include "cli/drain.h"
#include "cli/options.h"
#include "client/blocking_calls.h"

namespace chainps {
namespace {

struct ServerArguments {
  std::vector<std::string> servers;
  bool accepts_data_loss = false;
};

/// A name means the process that has not crashed, if there is one.
ServerId resolve_server(const ClusterMap& map, const std::string& name_or_id) {
  std::vector<ServerId> matches;
  for (const ServerRecord& record : map.servers) {
    const ServerInfo& info = record.info;
    if (name_or_id == fmt::format("{:016x}", to_underlying(info.id))) return info.id;
    if (name_or_id == info.name) matches.push_back(info.id);
  }
  if (matches.empty()) throw_error(StatusCode::kNotFound, "no server has the name or id {:?}", name_or_id);
  const ServerId newest = matches.back();
  std::erase_if(matches, [&](ServerId server) { return map.has_crashed(server); });
  if (matches.size() > 1) {
    throw_error(StatusCode::kInvalidArgument, "{} servers have the name {:?}; give an id from 'chainps status --json'",
                matches.size(), name_or_id);
  }
  return matches.empty() ? newest : matches.front();
}

/// The operator stops a server by its name, which must therefore still mean the process that was drained.
void check_same_processes(const ClusterMap& map, const std::vector<std::string>& names) {
  for (const ServerRecord& record : map.servers) {
    if (!contains_value(names, record.info.name) || has_crashed(record.state) || record.is_drain_requested) continue;
    throw_error(StatusCode::kConflict, "server {:?} has restarted, and its new process is not drained; drain it again",
                record.info.name);
  }
}

void run_server_action(ServerAction action, const ServerArguments& arguments, const ClusterArguments& target) {
  const ClusterFile cluster = ClusterFile::read(target.cluster_file);
  // In an old map, a name may mean an earlier process.
  const ClusterMap map = fetch_newest_status(cluster, target.timeout).map;
  if (map.version == kNoMapVersion)
    throw_error(StatusCode::kUnavailable, "no manager knows the cluster map yet; see 'chainps status'");
  ServerActionRequest request{.action = action, .accepts_data_loss = arguments.accepts_data_loss};
  for (const std::string& server : arguments.servers) request.servers.push_back(resolve_server(map, server));
  if (action == ServerAction::kRemove) {
    call_manager<ServerActionResponse>(cluster, request, target.timeout);
    fmt::print("Removed {}.\n", map.format_names(request.servers));
  } else {
    drain_servers(cluster, request, {target.timeout});
    check_same_processes(fetch_newest_status(cluster, target.timeout).map, arguments.servers);
    fmt::print("Drained and safe to stop: {}.\n", map.format_names(request.servers));
  }
}

void add_server_action(CLI::App& app, const std::string& name, const std::string& description, ServerAction action) {
  const auto arguments = std::make_shared<ServerArguments>();
  CLI::App& command = add_cluster_command(
      app, name, description, [=](const ClusterArguments& target) { run_server_action(action, *arguments, target); });
  command.add_option("SERVER", arguments->servers, "Names or ids, as in 'chainps status'")->required();
  if (action != ServerAction::kRemove) return;
  command.add_flag("--accept-data-loss", arguments->accepts_data_loss,
                   "Remove a server even if it may hold the last replica of a range");
}

void add_drop_table_command(CLI::App& app) {
  const auto table_name = std::make_shared<std::string>();
  const auto drop_table = [table_name](const ClusterArguments& target) {
    Client client = Client::connect(target.cluster_file, {.timeout = target.timeout});
    client.drop_table(*table_name);
    client.close();
    fmt::print("Dropped table {:?}.\n", *table_name);
  };
  add_cluster_command(app, "drop-table", "Delete a table or tensor, and free its memory", drop_table)
      .add_option("TABLE", *table_name, "The table's name")
      ->required();
}

}  // namespace

void add_resize_commands(CLI::App& app) {
  add_server_action(app, "drain", "Move all replicas off servers, and wait until they hold nothing",
                    ServerAction::kDrain);
  add_server_action(app, "remove", "Confirm that unreachable or drained servers will never return",
                    ServerAction::kRemove);
  add_drop_table_command(app);
}

}  // namespace chainps
