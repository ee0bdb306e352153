#include <nlohmann/json.hpp>

#include "base/containers.h"
#include "base/text.h"
#include "checkpoint/catalog.h"
#include "checkpoint_tools/file_client.h"
#include "checkpoint_tools/remote_files.h"
#include "checkpoint_tools/removal.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/text_table.h"
#include "client/blocking_calls.h"
#include "os/unix_time.h"

namespace chainps {
namespace {

/// By directory: what the reachable servers list there, which crashes and users may have reduced.
using FileStates = std::map<std::string, std::string_view>;

FileStates survey_checkpoints(const ClusterFile& cluster, const CheckpointCatalog& catalog, Duration timeout) {
  const std::vector<CatalogEntry> entries = catalog.list_saved();
  const std::vector<ServerInfo> servers = fetch_status(cluster, timeout).list_reachable_servers();
  std::vector<FileCall> calls;
  for (const CatalogEntry& entry : entries) {
    for (const ServerInfo& server : servers) {
      calls.push_back({server, encode_message(ListFilesRequest{entry.directory})});
    }
  }
  EventLoop loop(cluster.read_credentials());
  run_file_calls(loop, calls, timeout);
  FileStates states;
  auto call = calls.begin();
  for (const CatalogEntry& entry : entries) {
    std::vector<std::string> names;
    bool has_answer = false;
    for (const auto end = call + std::ssize(servers); call != end; ++call) {
      has_answer = has_answer || call->response.status.is_ok();
      names.insert(names.end(), call->response.names.begin(), call->response.names.end());
    }
    std::erase_if(names, [](const std::string& name) { return parse_pin_file_name(name).has_value(); });
    const auto has_ancestors = [&] {
      // A parent precedes its increments. Only the manifests tell which of several copies an increment builds on.
      const CatalogEntry* parent = find_element(entries, entry.parent, &CatalogEntry::id);
      if (parent == nullptr || std::ranges::count(entries, entry.parent, &CatalogEntry::id) > 1 ||
          entry.origin == CheckpointOrigin::kRestored || states[parent->directory] != "present")
        return check_chain_files(cluster, entry, timeout).is_ok();
      return true;
    };
    const bool is_complete = entry.is_complete(names) && (entry.parent == CheckpointId{} || has_ancestors());
    if (!has_answer) {
      states[entry.directory] = "unknown";
    } else if (is_complete) {
      states[entry.directory] = "present";
    } else {
      states[entry.directory] = names.empty() ? "missing" : "incomplete";
    }
  }
  return states;
}

std::string format_catalog_json(const CheckpointCatalog& catalog, const FileStates& states) {
  using Document = nlohmann::ordered_json;
  // The entries of earlier releases have only a directory.
  const auto describe_number = [](auto value) { return value != 0 ? Document(value) : Document(); };
  const auto describe_id = [](CheckpointId id) {
    return id != CheckpointId{} ? Document(fmt::format("{:016x}", to_underlying(id))) : Document();
  };
  Document document = Document::array();
  for (const CatalogEntry& entry : catalog.list_saved()) {
    document.push_back({{"location", entry.directory},
                        {"origin", kCheckpointOriginNames.at(to_underlying(entry.origin))},
                        {"latest", entry.directory == catalog.latest_directory},
                        {"pinned", entry.is_pinned},
                        {"undone", entry.is_undone},
                        {"id", describe_id(entry.id)},
                        {"parent", describe_id(entry.parent)},
                        {"unix_time_s", describe_number(entry.unix_time_s)},
                        {"bytes", describe_number(entry.byte_count)},
                        {"files", states.at(entry.directory)},
                        {"holders", entry.holders}});
  }
  return document.dump(2, ' ', /*ensure_ascii=*/false, Document::error_handler_t::replace) + "\n";
}

std::string format_catalog_text(const CheckpointCatalog& catalog, const FileStates& states) {
  std::vector<Row> rows = {{"TIME", "ORIGIN", "SIZE", "HOLDERS", "FILES", "LOCATION"}};
  for (const CatalogEntry& entry : catalog.list_saved()) {
    rows.push_back({entry.unix_time_s != 0 ? format_unix_time(entry.unix_time_s) : "-",
                    std::string(kCheckpointOriginNames.at(to_underlying(entry.origin))) +
                        (entry.parent != CheckpointId{} ? ",increment" : "") + (entry.is_pinned ? ",pinned" : ""),
                    entry.byte_count != 0 ? format_bytes(entry.byte_count) : "-",
                    entry.holders.empty() ? "-" : fmt::to_string(entry.holders.size()),
                    std::string(states.at(entry.directory)), entry.directory});
  }
  if (rows.size() == 1) return "No checkpoint has been saved.\n";
  return fmt::format("Latest: {}\n{}", replace_control_characters(catalog.latest_directory), format_table(rows));
}

void add_pin_command(CLI::App& group, const std::string& name, const std::string& description, bool is_pinned) {
  const auto directory = std::make_shared<std::string>();
  const auto send_request = [directory, is_pinned](const ClusterArguments& arguments) {
    set_checkpoint_pin(ClusterFile::read(arguments.cluster_file), *directory, is_pinned, arguments.timeout);
  };
  add_cluster_command(group, name, description, send_request)
      .add_option("checkpoint", *directory, "Its location")
      ->type_name("DIR|URL")
      ->required();
}

}  // namespace

void add_catalog_command(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("checkpoints", "List and pin the checkpoints in the managers' catalog");
  group.require_subcommand(1);
  const auto prints_json = std::make_shared<bool>();
  const auto list_checkpoints = [prints_json](const ClusterArguments& arguments) {
    const ClusterFile cluster = ClusterFile::read(arguments.cluster_file);
    const CheckpointCatalog catalog =
        call_manager<CatalogResponse>(cluster, CatalogRequest{}, arguments.timeout).catalog;
    const FileStates states = survey_checkpoints(cluster, catalog, arguments.timeout);
    fmt::print("{}", *prints_json ? format_catalog_json(catalog, states) : format_catalog_text(catalog, states));
  };
  add_cluster_command(group, "list", "List the saved checkpoints, oldest first", list_checkpoints)
      .add_flag("--json", *prints_json, "Print JSON, with the names of the holders");
  add_pin_command(group, "pin", "Keep a periodic checkpoint from expiring", /*is_pinned=*/true);
  add_pin_command(group, "unpin", "Let a pinned checkpoint expire", /*is_pinned=*/false);
}

}  // namespace chainps
