#include <fmt/format.h>

#include "base/containers.h"
#include "base/text.h"
#include "cli/drain.h"
#include "cli/status_report.h"
#include "cli/text_table.h"
#include "membership/status/cluster_status.h"

namespace chainps {
namespace {

std::string format_progress(const CopyProgress& progress) {
  return fmt::format("{} of {} ({}%)", format_bytes(progress.copied_bytes), format_bytes(progress.total_bytes),
                     100 * progress.copied_bytes / std::max<uint64_t>(progress.total_bytes, 1));
}

std::string format_copies(const StatusResponse& response) {
  const CopyProgress progress = get_copy_progress(response, response.map.ranges);
  return progress.total_bytes > 0 ? fmt::format("Copying: {}\n", format_progress(progress)) : "";
}

std::string format_summary(const StatusResponse& response) {
  const ClusterMap& map = response.map;
  if (map.ranges.empty() && !response.store_status.is_ok()) return "NOT HEALTHY: no manager knows the cluster map\n";
  if (map.ranges.empty()) return fmt::format("Starting: waiting for {} servers\n", response.expected_server_count);
  return fmt::format("{}: {} ranges, {} replicas each, map version {}\n",
                     response.is_fully_operational() ? "Healthy" : "NOT HEALTHY", map.ranges.size(), map.replica_count,
                     map.version);
}

std::string format_restore_steps(const StatusReport& report) {
  return fmt::format(
      "  # Restart the crashed servers first, or add --assume-stopped if their machines are off.\n"
      "  # 'chainps checkpoints list' shows the earlier checkpoints.\n"
      "  chainps restore {} --cluster {}\n",
      quote_shell_word(report.response.checkpoint->directory), quote_shell_word(report.cluster_file));
}

/// The managers end some messages with a command, but do not know the path of the operator's cluster file.
std::string complete_command(const std::string& message, const StatusReport& report) {
  if (message.find(format_removal_command({})) == std::string::npos) return message;
  return message + " --cluster " + quote_shell_word(report.cluster_file);
}

/// Returns the crashed servers that synced a lost range to disk, and whose data directories have not returned.
std::vector<ServerId> list_synced_crashed_servers(const ClusterMap& map) {
  std::vector<ServerId> servers;
  for (const ServerRecord& record : map.servers) {
    const ServerId id = record.info.id;
    const auto has_synced = [&](const RangeConfig& range) { return range.is_lost && range.has_synced_participant(id); };
    const auto has_directory = [&](const ServerRecord& holder) { return map.holds_data(holder.info.id, id); };
    if (!map.is_removed(id) && std::ranges::any_of(map.ranges, has_synced) &&
        std::ranges::none_of(map.servers, has_directory))
      servers.push_back(id);
  }
  return servers;
}

std::string format_checkpoint(const StatusReport& report) {
  const auto& checkpoint = report.response.checkpoint;
  std::string text =
      checkpoint ? fmt::format("Latest checkpoint: {}, {} s ago\n", checkpoint->directory, checkpoint->age / 1s) : "";
  if (report.response.map.awaits_checkpoint())
    text += "The restarted ranges sync each push to disk until the next checkpoint is saved.\n";
  const auto lost_count = std::ranges::count_if(report.response.map.ranges, &RangeConfig::is_lost);
  if (lost_count == 0) return text;
  text += fmt::format("All replicas of {} ranges are lost. ", lost_count);
  if (const std::vector<ServerId> servers = list_synced_crashed_servers(report.response.map); !servers.empty()) {
    text += fmt::format("First start servers on the data directories of {}, which may have every push.\n",
                        report.response.map.format_names(servers));
  }
  if (!checkpoint && !report.response.catalog.checkpoint_warning.empty()) return text + "No checkpoint is complete.\n";
  if (!checkpoint) return text + "No checkpoint has been saved.\n";
  return text + "A restore drops the pushes since that checkpoint on all ranges:\n" + format_restore_steps(report);
}

std::string format_warnings(const StatusReport& report) {
  std::string text;
  if (const std::string& refusal = report.response.worker_refusal; !refusal.empty())
    text += fmt::format("Warning: no worker can connect: {}\n", refusal);
  if (const std::vector<ServerId>& servers = report.response.full_servers; !servers.empty()) {
    text += fmt::format(
        "Warning: pushes with new ids fail at the memory limit of {}. Add servers, drop a table, or expire rows with "
        "'chainps alter-table'.\n",
        replace_control_characters(report.response.map.format_names(servers)));
  }
  if (const Status& store = report.response.store_status; !store.is_ok()) {
    text += fmt::format("Warning: failures cannot be repaired while etcd is unavailable: {}\n",
                        complete_command(store.message, report));
  }
  if (const std::string& error = report.response.catalog.periodic_error; !error.empty())
    text += fmt::format("Warning: the last periodic checkpoint failed: {}\n", replace_control_characters(error));
  if (const std::string& warning = report.response.catalog.checkpoint_warning; !warning.empty())
    text += fmt::format("Warning: {}\n", replace_control_characters(warning));
  if (const std::string handover = describe_handover(report.response); !handover.empty())
    text += fmt::format("Warning: {}\n", replace_control_characters(handover));
  for (const std::string& endpoint : report.response.silent_etcd_endpoints)
    text += fmt::format("Warning: the etcd member at {} does not answer\n", replace_control_characters(endpoint));
  for (const ServerStatus& server : report.response.servers) {
    if (const std::string failure = describe_server_failure(report.response, server); !failure.empty()) {
      text += replace_control_characters(fmt::format("Warning: {} is out of service: {}", server.info.name, failure)) +
              '\n';
    }
    if (server.missing_save_bytes > 0) {
      text += fmt::format("Warning: {} could not save its replicas at a stop. Free {} bytes in its data directory.\n",
                          replace_control_characters(server.info.name), server.missing_save_bytes);
    }
    if (server.late_save_bytes > 0) {
      text +=
          fmt::format("Warning: {} could not save within its grace period. Its background save is {} bytes behind.\n",
                      replace_control_characters(server.info.name), server.late_save_bytes);
    }
  }
  for (const LocalNode& node : report.local_nodes) {
    if (node.role != NodeRole::kServer && !is_running(node.process)) {
      text += fmt::format("Warning: {} is not running\n", node.name);
    }
  }
  return text;
}

std::string format_servers(const StatusResponse& response) {
  std::vector<Row> rows = {{"SERVER", "STATE", "ADDRESS", "DOMAIN", "PID", "HEADS", "REPLICAS", "ROWS", "MEMORY"}};
  for (const ServerStatus& server : response.servers) {
    const ServerInfo& info = server.info;
    size_t head_count = 0;
    size_t replica_count = 0;
    for (const RangeConfig& range : response.map.ranges) {
      if (!range.has_member(info.id)) continue;
      ++replica_count;
      if (range.members.front() == info.id) ++head_count;
    }
    const std::string memory = format_bytes(server.allocated_bytes) + " of " + format_bytes(server.memory_limit_bytes);
    rows.push_back({info.name, std::string(get_state_name(response.map, server)), info.address, info.failure_domain,
                    std::to_string(info.pid), std::to_string(head_count), std::to_string(replica_count),
                    server.is_reachable ? std::to_string(count_rows(server)) : "-",
                    server.is_reachable ? memory : "-"});
  }
  return format_table(rows);
}

/// Returns an empty string for a healthy range.
std::string describe_problem(const StatusResponse& response, const RangeConfig& range) {
  if (range.is_lost) return "lost";
  if (const auto* stall = find_element(response.stalled_ranges, range.id, &StalledRange::range)) {
    return "stalled: " + stall->reason;
  }
  if (!range.joiners.empty()) return "copying: " + format_progress(get_copy_progress(response, {&range, 1}));
  return range.members.size() < response.map.replica_count ? "under-replicated: add a server" : "";
}

std::string format_unhealthy_ranges(const StatusReport& report) {
  const StatusResponse& response = report.response;
  std::vector<Row> rows = {{"RANGE", "EPOCH", "MEMBERS", "JOINERS", "STATE"}};
  for (const RangeConfig& range : response.map.ranges) {
    const std::string problem = complete_command(describe_problem(response, range), report);
    if (problem.empty()) continue;
    rows.push_back({std::to_string(to_underlying(range.id)), std::to_string(to_underlying(range.epoch)),
                    response.map.format_names(range.members), response.map.format_names(range.joiners), problem});
  }
  return format_table(rows);
}

std::string format_duration(Duration duration) {
  if (duration < 2min) return fmt::format("{} s", duration / 1s);
  return duration < 2h ? fmt::format("{} min", duration / 1min) : fmt::format("{} h", duration / 1h);
}

std::string format_downtime(std::optional<Duration> downtime) {
  if (!downtime) return "ongoing";
  return *downtime < 10s ? fmt::format("{} ms", *downtime / 1ms) : format_duration(*downtime);
}

std::string format_recent_failures(std::span<const RecentFailure> failures) {
  constexpr size_t kMaxRowCount = 5;
  std::vector<Row> rows = {{"FAILURE", "SERVER", "AGE", "DOWNTIME", "MAP", "REASON"}};
  for (const RecentFailure& failure : failures.last(std::min(failures.size(), kMaxRowCount))) {
    rows.push_back({std::string(kServerStateNames.at(to_underlying(failure.state))), failure.server_name,
                    format_duration(failure.age), format_downtime(failure.downtime),
                    fmt::to_string(failure.map_version), failure.reason});
  }
  return format_table(rows);
}

}  // namespace

std::string format_status_text(const StatusReport& report) {
  return format_summary(report.response) + format_copies(report.response) + format_checkpoint(report) +
         format_warnings(report) + format_servers(report.response) + format_unhealthy_ranges(report) +
         format_recent_failures(report.response.failures.recent_failures);
}

}  // namespace chainps
