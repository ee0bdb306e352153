#include "checkpoint_tools/verification.h"

#include <thread>

#include "base/error.h"
#include "checkpoint_tools/directory.h"
#include "checkpoint_tools/remote_files.h"
#include "os/random_id.h"

namespace chainps {

Manifest find_manifest(const ClusterFile& cluster, const std::string& location, Duration timeout) try {
  return CheckpointDirectory(location).get_manifest();
} catch (const Error& local_error) {
  try {
    return download_manifest(cluster, location, timeout);
  } catch (const Error& error) {
    throw_error(local_error.get_code(), "{}; and {}", local_error.what(), error.what());
  }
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
                  local.file_error.empty()
                      ? fmt::format(", which lacks {}", get_range_file_name(manifest_.id, manifest_.ranges[*part][0]))
                      : fmt::format(" ({})", local.file_error));
    }
    const std::string error = local.load_error.empty() ? coordinator.describe_load_error() : local.load_error;
    if (!error.empty()) throw_error(StatusCode::kIoError, "cannot verify {:?}: {}", location_, error);
    if (!reads_files || coordinator.is_finished()) return coordinator.get_row_counts();
  }
}

}  // namespace chainps
