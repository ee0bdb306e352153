#include <nlohmann/json.hpp>

#include "base/text.h"
#include "checkpoint/catalog.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/text_table.h"
#include "client/blocking_calls.h"
#include "os/unix_time.h"

namespace chainps {
namespace {

std::string format_catalog_json(const CheckpointCatalog& catalog) {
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
                        {"id", describe_id(entry.id)},
                        {"parent", describe_id(entry.parent)},
                        {"unix_time_s", describe_number(entry.unix_time_s)},
                        {"bytes", describe_number(entry.byte_count)},
                        {"holders", entry.holders}});
  }
  return document.dump(2, ' ', /*ensure_ascii=*/false, Document::error_handler_t::replace) + "\n";
}

std::string format_catalog_text(const CheckpointCatalog& catalog) {
  std::vector<Row> rows = {{"TIME", "ORIGIN", "SIZE", "HOLDERS", "LOCATION"}};
  for (const CatalogEntry& entry : catalog.list_saved()) {
    rows.push_back({entry.unix_time_s != 0 ? format_unix_time(entry.unix_time_s) : "-",
                    std::string(kCheckpointOriginNames.at(to_underlying(entry.origin))),
                    entry.byte_count != 0 ? format_bytes(entry.byte_count) : "-",
                    entry.holders.empty() ? "-" : fmt::to_string(entry.holders.size()), entry.directory});
  }
  if (rows.size() == 1) return "No checkpoint has been saved.\n";
  return fmt::format("Latest: {}\n{}", replace_control_characters(catalog.latest_directory), format_table(rows));
}

}  // namespace

void add_catalog_command(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("checkpoints", "Inspect the managers' catalog of checkpoints");
  group.require_subcommand(1);
  const auto prints_json = std::make_shared<bool>();
  const auto list_checkpoints = [prints_json](const ClusterArguments& arguments) {
    const CheckpointCatalog catalog =
        call_manager<CatalogResponse>(ClusterFile::read(arguments.cluster_file), CatalogRequest{}, arguments.timeout)
            .catalog;
    fmt::print("{}", *prints_json ? format_catalog_json(catalog) : format_catalog_text(catalog));
  };
  add_cluster_command(group, "list", "List the saved checkpoints, oldest first", list_checkpoints)
      .add_flag("--json", *prints_json, "Print JSON, with the names of the holders");
}

}  // namespace chainps
