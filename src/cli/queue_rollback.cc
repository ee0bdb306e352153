#include "cli/queue_rollback.h"

#include "base/containers.h"
#include "base/error.h"
#include "client/blocking_calls.h"
#include "queue/queue_backup.h"
#include "queue/queue_store.h"

namespace chainps {

Manifest restore_with_current_shards(const std::filesystem::path& cluster_file, RestoreOptions options) {
  // A cluster that needs a restore may never answer.
  constexpr Duration kQueueReadTimeout = 10s;
  std::vector<QueueBackup> backups;
  std::optional<std::string> read_error = "no server runs";
  options.before_replacement = [&](const Manifest& manifest) {
    if (select_queue_tables(manifest.tables).empty()) return;
    try {
      const ClusterMap map = fetch_status(ClusterFile::read(cluster_file), options.timeout).map;
      const ClusterId source = manifest.source.cluster_id;
      // The ids of tables are small numbers, so the queues of an unrelated model may have equal ones.
      if (source != map.cluster_id && !contains_value(map.origin.replaced_clusters, source))
        throw Error(StatusCode::kWrongCluster, "the checkpoint is of another cluster");
      Client client = Client::connect(cluster_file, {.timeout = std::min(options.timeout, kQueueReadTimeout)});
      backups = back_up_queues(client);
      read_error.reset();
      options.report_progress("If this command is interrupted, add the queues' shards since the checkpoint again.");
    } catch (const Error& error) {
      read_error = error.what();
    }
  };
  Manifest manifest = restore_checkpoint(ClusterFile::read(cluster_file), options);
  if (read_error && !options.verifies_only && !select_queue_tables(manifest.tables).empty()) {
    options.report_progress(fmt::format(
        "The queues have only the shards of the checkpoint ({}). Add any later ones, and any later seal, again.",
        *read_error));
  }
  if (backups.empty()) return manifest;

  Client client = Client::connect(cluster_file, {.timeout = options.timeout});
  for (const QueueBackup& backup : backups) {
    const auto [added_count, unnamed_count] = restore_queue(client, backup);
    if (added_count > 0)
      options.report_progress(fmt::format("Queue {:?} keeps {} later shards.", backup.name, added_count));
    if (unnamed_count > 0) {
      options.report_progress(fmt::format("Add {} later shards of queue {:?} again: release 0.4.0 deleted their names.",
                                          unnamed_count, backup.name));
    }
  }
  return manifest;
}

}  // namespace chainps
