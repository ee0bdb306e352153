#include "manager/restore_follow_up.h"

#include "base/containers.h"
#include "client/blocking_calls.h"
#include "manager/etcd_records.h"
#include "manager/restore_records.h"

namespace chainps {
namespace {

bool is_current_follow_up(EtcdClient& etcd, const RestoreFollowUp& follow_up) {
  return follow_up.restore_id != 0 &&
         follow_up.restore_id == decode_stored_map(etcd.read_record(kMapKey)).map.origin.restore_id;
}

}  // namespace

std::vector<QueueBackup> read_current_queues(const std::filesystem::path& cluster_file, const Manifest& manifest,
                                             Duration timeout) {
  // A cluster that needs a restore may never answer.
  constexpr Duration kQueueReadTimeout = 10s;
  const ClusterMap map = fetch_status(ClusterFile::read(cluster_file), timeout).map;
  const ClusterId source = manifest.source.cluster_id;
  // The ids of tables are small numbers, so the queues of an unrelated model may have equal ones.
  if (source != map.cluster_id && !contains_value(map.origin.replaced_clusters, source))
    throw Error(StatusCode::kWrongCluster, "the checkpoint is of another cluster");
  Client client = Client::connect(cluster_file, {.timeout = std::min(timeout, kQueueReadTimeout)});
  return back_up_queues(client);
}

void restore_queues(Client& client, const std::vector<QueueBackup>& queues, const ProgressReporter& report_progress) {
  for (const QueueBackup& backup : queues) {
    const auto [added_count, unnamed_count] = restore_queue(client, backup);
    if (added_count > 0 && report_progress)
      report_progress(fmt::format("Queue {:?} keeps {} later shards.", backup.name, added_count));
    if (unnamed_count > 0 && report_progress) {
      report_progress(fmt::format("Add {} later shards of queue {:?} again: release 0.4.0 deleted their names.",
                                  unnamed_count, backup.name));
    }
  }
}

bool has_restore_follow_up(EtcdClient& etcd) {
  return is_current_follow_up(etcd, read_record<RestoreFollowUp>(etcd, RestoreFollowUp::kKey));
}

void run_restore_follow_up(const ClusterFile& cluster, const std::filesystem::path& cluster_file, EtcdClient& etcd,
                           Duration timeout, const ProgressReporter& report_progress) {
  const StoreResult stored = etcd.read_record(RestoreFollowUp::kKey);
  const auto follow_up = parse_record<RestoreFollowUp>(RestoreFollowUp::kKey, stored);
  if (!is_current_follow_up(etcd, follow_up) || read_record<OwnerNumber>(etcd, kOwnersKey) == kOwnerDuringRestore)
    return;
  if (!follow_up.queues.empty()) {
    Client client = Client::connect(cluster_file, {.timeout = timeout});
    // Invariant: the cluster of a later restore gets no shard. A client stays with the cluster that it connected to.
    if (!is_current_follow_up(etcd, follow_up)) return;
    restore_queues(client, follow_up.queues, report_progress);
  }
  store_file_hold(cluster, follow_up.hold, /*is_held=*/false, /*uses_servers=*/true);
  const StoreResult result =
      etcd.compare_and_swap(RestoreFollowUp::kKey, stored.value, encode_record(RestoreFollowUp{}));
  if (result.status.code != StatusCode::kConflict) throw_if_error(result.status);
}

}  // namespace chainps
