#include "checkpoint_tools/verification.h"

#include <thread>

#include "base/error.h"
#include "checkpoint_tools/directory.h"
#include "checkpoint_tools/remote_files.h"
#include "os/random_id.h"
#include "os/unix_time.h"

namespace chainps {

Manifest find_manifest(const ClusterFile& cluster, const std::string& location, Duration timeout) {
  std::vector<Manifest> manifests;
  std::vector<Status> failures;
  for (const bool is_local : {true, false}) {
    try {
      manifests.push_back(is_local ? CheckpointDirectory(location).get_manifest()
                                   : download_manifest(cluster, location, timeout));
    } catch (const Error& error) {
      failures.push_back(error.get_status());
    }
  }
  if (manifests.empty()) throw_error(failures[0].code, "{}; and {}", failures[0].message, failures[1].message);
  if (manifests.front().id == manifests.back().id) return std::move(manifests.front());
  throw_error(StatusCode::kConflict,
              "{:?} has a checkpoint of {} on this machine, but another of {} on a server; move one of them away",
              location, format_unix_time(manifests[0].unix_time_s), format_unix_time(manifests[1].unix_time_s));
}

std::vector<uint64_t> CheckpointVerifier::run_job(bool reads_files) {
  ShareRequest job{.job_id = generate_random_id(), .location = location_, .checkpoint = manifest_.id};
  ShareCoordinator coordinator(cluster_, job, count_parts(manifest_));
  ShareWorker local_worker(cluster_, kCommandReadThreadCount);
  for (;; std::this_thread::sleep_for(kSharePollInterval)) {
    coordinator.poll_servers(list_servers_());
    const SharePlan& plan = coordinator.get_plan();
    if (!plan.is_complete) continue;
    if (reads_files) job.share = plan.unheld_parts;
    const ShareResponse local = plan.unheld_parts.empty() ? ShareResponse{true} : local_worker.answer_request(job, {});
    if (!local.has_listed_files) continue;
    for (const ShareResponse::FinishedPart& part : local.finished_parts) coordinator.record_finished_part(part);
    if (const auto part = local.find_unheld_part(plan.unheld_parts)) {
      throw_error(StatusCode::kDataLoss, "{}; nor has this machine{}", coordinator.describe_unheld_part(*part),
                  local.file_error.empty() ? fmt::format(", which lacks {}/{}", location_,
                                                         get_range_file_name(manifest_.id, manifest_.ranges[*part][0]))
                                           : fmt::format(" ({})", local.file_error));
    }
    const std::string error = local.load_error.empty() ? coordinator.describe_load_error() : local.load_error;
    if (!error.empty()) throw_error(StatusCode::kIoError, "cannot verify {:?}: {}", location_, error);
    if (!reads_files || coordinator.is_finished()) return coordinator.get_row_counts();
  }
}

}  // namespace chainps
