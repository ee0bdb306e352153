#include "manager/restore.h"

#include "checkpoint_tools/removal.h"
#include "checkpoint_tools/verification.h"
#include "client/blocking_calls.h"
#include "manager/etcd_records.h"
#include "manager/restore_follow_up.h"
#include "manager/restore_request.h"
#include "os/polling.h"

namespace chainps {
namespace {

/// Follows one restore to its end, and loads the parts that only this machine has.
class RestoreFollower {
 public:
  RestoreFollower(const ClusterFile& cluster, ClusterOrigin origin, Duration timeout, ProgressReporter report_progress)
      : cluster_(cluster),
        origin_(std::move(origin)),
        timeout_(timeout),
        report_progress_(std::move(report_progress)),
        etcd_(cluster, timeout),
        request_(read_record<RestoreRequest>(etcd_, RestoreRequest::kKey)) {}

  /// `start_timeout` replaces the timeout while the new cluster waits for its servers.
  void wait_until_finished(Duration start_timeout) {
    for (TimePoint progress_time = TimePoint::clock::now();; std::this_thread::sleep_for(kSharePollInterval)) {
      const StatusResponse status = fetch_status(cluster_, timeout_);
      const std::optional<std::string> problem = follow_status(status);
      if (!problem) return;
      const TimePoint now = TimePoint::clock::now();
      has_started_ = has_started_ || (is_own_cluster(status) && !status.map.ranges.empty());
      const bool is_starting = !has_started_ && now - start_time_ < start_timeout;
      if (problem->empty() || is_starting) progress_time = now;
      if (now - progress_time < timeout_) continue;
      throw_error(StatusCode::kTimeout, "the restore has stalled for {} s, and the managers keep trying: {}",
                  timeout_ / 1s, *problem);
    }
  }

 private:
  [[nodiscard]] bool is_own_cluster(const StatusResponse& status) const {
    return status.map.origin.restore_generation >= origin_.restore_generation;
  }

  /// Returns nullopt once the restore has finished, and otherwise what it waits for, or "" if it makes progress.
  std::optional<std::string> follow_status(const StatusResponse& status) {
    if (!is_own_cluster(status)) return "a manager has not noticed it";
    if (status.map.origin.restore_id != origin_.restore_id)
      throw_error(StatusCode::kConflict, "another restore has replaced this one");
    if (!status.restore) return check_stored_owner(status);
    const RestoreStatus& restore = *status.restore;
    if (restore.has_failed) throw_error(StatusCode::kDataLoss, "the restore has failed: {}", restore.problem);
    if (restore.loaded_part_count > reported_part_count_ && restore.loaded_part_count < restore.part_count &&
        TimePoint::clock::now() >= next_report_time_ && report_progress_) {
      reported_part_count_ = restore.loaded_part_count;
      next_report_time_ = TimePoint::clock::now() + kReportInterval;
      report_progress_(fmt::format("Loaded {}% of the files.", 100 * restore.loaded_part_count / restore.part_count));
    }
    if (restore.unheld_parts.empty() || request_.id != origin_.restore_id) return restore.problem;

    ShareRequest job = request_.make_load_job(status.map.cluster_id);
    job.share = restore.unheld_parts;
    const ShareResponse response = local_worker_.answer_request(job, status.map);
    RestoreProgress progress{.restore_generation = status.map.origin.restore_generation};
    for (const ShareResponse::FinishedPart& part : response.finished_parts) progress.loaded_parts.push_back(part.index);
    record_restore_progress(etcd_, progress);
    return response.find_unheld_part(job.share) ? restore.problem : response.load_error;
  }

  /// Until the servers have stored an owner number, a loss of etcd would leave the restore unfinished.
  static std::optional<std::string> check_stored_owner(const StatusResponse& status) {
    const auto has_owner = [](const ServerStatus& server) { return server.stored_owner != 0; };
    const ptrdiff_t required_count = std::min<ptrdiff_t>(
        status.map.replica_count, std::ranges::count_if(status.map.servers, &ServerRecord::is_available));
    if (std::ranges::count_if(status.servers, has_owner) >= std::max<ptrdiff_t>(required_count, 1)) return std::nullopt;
    return "the servers have not stored its end";
  }

  static constexpr Duration kReportInterval = 5s;

  const ClusterFile& cluster_;
  ClusterOrigin origin_;
  Duration timeout_;
  ProgressReporter report_progress_;
  EtcdClient etcd_;
  RestoreRequest request_;
  ShareWorker local_worker_{cluster_, kCommandReadThreadCount};
  TimePoint start_time_ = TimePoint::clock::now();
  TimePoint next_report_time_ = start_time_ + kReportInterval;
  uint32_t reported_part_count_ = 0;
  bool has_started_ = false;
};

}  // namespace

Manifest request_restore(const ClusterFile& cluster, const RestoreOptions& options) {
  return submit_restore(cluster, options).manifest;
}

Manifest restore_checkpoint(const ClusterFile& cluster, const RestoreOptions& options) {
  SubmittedRestore restore = submit_restore(cluster, options);
  if (options.verifies_only) return std::move(restore.manifest);
  if (options.report_progress) {
    options.report_progress(restore.lacks_servers ? "The checkpoint is intact. Start the servers now."
                                                  : "The checkpoint is intact. The servers are loading it.");
  }
  RestoreFollower(cluster, restore.origin, options.timeout, options.report_progress)
      .wait_until_finished(restore.lacks_servers ? 24h : 0h);
  if (!restore.unstored_queues.empty()) {
    Client client = Client::connect(options.cluster_file, {.timeout = options.timeout});
    restore_queues(client, restore.unstored_queues, options.report_progress);
  }
  EtcdClient etcd(cluster, options.timeout);
  run_restore_follow_up(cluster, options.cluster_file, etcd, options.timeout, options.report_progress);
  if (!restore.temporary_checkpoint.empty()) remove_temporary_checkpoint(cluster, restore.temporary_checkpoint);
  return std::move(restore.manifest);
}

}  // namespace chainps
