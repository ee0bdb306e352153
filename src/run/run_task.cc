#include "run/run_task.h"

#include <csignal>
#include <cstdlib>

#include "base/log.h"
#include "checkpoint_tools/save.h"
#include "etcd/configuration.h"
#include "launcher/cluster_stop.h"
#include "os/cluster_variable.h"
#include "os/polling.h"
#include "run/host_nodes.h"
#include "run/run_start.h"

namespace chainps {
namespace {

class RunTask {
 public:
  RunTask(const RunOptions& options, const std::function<bool()>& is_signalled)
      : options_(options),
        is_signalled_(is_signalled),
        nodes_(options),
        board_(options.get_attempt_directory() / "tasks", options.rank, options.task_count,
               {.host = options.host, .control_ports = nodes_.list_control_ports()}) {}

  /// A failed start stops the nodes like any other, because the servers may have loaded the model.
  int run_to_end() {
    std::exception_ptr start_error;
    int exit_code = 0;
    try {
      start_cluster();
      exit_code = run_worker();
    } catch (const std::exception& error) {
      start_error = std::current_exception();
      start_message_ = error.what();
    }
    const Status status = stop_cluster();
    if (start_error) std::rethrow_exception(start_error);
    throw_if_error(status);
    return exit_code;
  }

 private:
  /// Keeps the load of polling on the shared file system linear in the number of tasks.
  void sleep_between_polls() const { std::this_thread::sleep_for(20ms + 5ms * options_.task_count); }

  /// Returns the time since the first signal was noticed.
  std::optional<Duration> measure_time_since_signal() {
    if (!signal_time_ && is_signalled_()) signal_time_ = TimePoint::clock::now();
    return signal_time_ ? std::optional(TimePoint::clock::now() - *signal_time_) : std::nullopt;
  }

  void pause_start() {
    sleep_between_polls();
    if (measure_time_since_signal()) throw_error(StatusCode::kCancelled, "a signal has interrupted the start");
    nodes_.check_nodes();
    if (const uint64_t read_bytes = nodes_.count_read_bytes(); read_bytes > reported_read_bytes_ + kMiB)
      board_.update_record([&](TaskRecord& record) { record.read_bytes = reported_read_bytes_ = read_bytes; });
  }

  /// Rank 0 calls `reach_stage`, and the others wait for it.
  void advance_start(StartStage stage, const std::function<void()>& reach_stage) {
    if (options_.rank == 0) {
      reach_stage();
      board_.update_record([&](TaskRecord& record) {
        record.plan = plan_;
        record.stage = stage;
      });
      return;
    }
    for (const TimePoint deadline = TimePoint::clock::now() + kRegistrationTimeout;; pause_start()) {
      board_.read_first_record();
      const TaskRecord* first = board_.find_record(0);
      if (first != nullptr && first->stage >= stage) return void(plan_ = first->plan);
      if (first != nullptr && !first->start_error.empty())
        throw_error(StatusCode::kUnavailable, "{}", first->start_error);
      if (board_.is_dead(0) || (first == nullptr && TimePoint::clock::now() >= deadline)) {
        throw_error(StatusCode::kUnavailable, "task 0 is silent; all hosts must share --run-dir {:?}",
                    options_.run_directory.native());
      }
    }
  }

  void start_cluster() {
    std::ignore = find_etcd_executable();
    if (options_.rank == 0) start_.emplace(options_, board_, [this] { pause_start(); });
    advance_start(StartStage::kConfigured, [this] { plan_ = start_->configure_cluster(); });
    task_lock_ = lock_run_for_task(options_);
    nodes_.start_managers(plan_);
    advance_start(StartStage::kCatalogStored, [this] { start_->store_catalog(); });
    nodes_.start_servers(plan_);
    advance_start(StartStage::kOpen, [this] { start_->wait_for_model(); });
    cluster_ = ClusterFile::read(options_.get_cluster_file());
    if (options_.rank == 0)
      write_log("attempt {:?} serves on {} servers; its logs are in {:?}", options_.attempt, plan_.server_count,
                options_.get_attempt_directory().native());
    if (!nodes_.has_managers()) return;
    catalog_thread_ = start_polling_thread(
        "save the list of checkpoints",
        [this](const std::stop_token&) { save_catalog(options_, *cluster_, saved_catalog_); }, 1s);
  }

  [[nodiscard]] Duration get_worker_timeout() const { return options_.grace_period / 4; }

  int run_worker() {
    const ChildProcess worker({options_.command});
    for (bool has_signalled = false; !worker.get_exit_code(); std::this_thread::sleep_for(20ms)) {
      const std::optional<Duration> elapsed = measure_time_since_signal();
      if (!elapsed) nodes_.restart_failed_nodes();
      if (elapsed && !std::exchange(has_signalled, true)) kill(-worker.get_id().pid, SIGTERM);
      if (elapsed >= get_worker_timeout()) kill_process_group(worker.get_id());
    }
    return *worker.get_exit_code();
  }

  /// After a signal it waits for the other tasks only until `signal_timeout` has passed. A run directory that fails
  /// must not prevent the saves.
  void pass_barrier(TaskPhase phase, Duration signal_timeout) try {
    try {
      board_.update_record([&](TaskRecord& record) {
        record.phase = phase;
        record.start_error = start_message_;
      });
    } catch (const Error& error) {
      write_warning("cannot inform the other tasks yet: {}", error.what());
    }
    for (;; sleep_between_polls()) {
      board_.read_records(phase);
      const std::optional<Duration> elapsed = measure_time_since_signal();
      if (board_.have_all_reached(phase) || elapsed >= signal_timeout) return;
      if (!elapsed && cluster_ && phase == TaskPhase::kWorkerEnded) nodes_.restart_failed_nodes();
    }
  } catch (const std::exception& error) {
    write_warning("cannot wait for the other tasks: {}", error.what());
  }

  Status take_final_checkpoint() try {
    board_.read_records();
    for (uint32_t rank = 0; rank < options_.rank; ++rank) {  // The first of the remaining tasks takes it.
      if (!board_.is_dead(rank) && board_.find_record(rank)->phase != TaskPhase::kSaved) return {};
    }
    const auto path = take_checkpoint(*cluster_, {}, kCheckpointTimeout, is_signalled_);
    write_log("the final checkpoint is {:?}", path.native());
    return {};
  } catch (const Error& error) {
    return make_status(error.get_code(), "the final checkpoint has failed: {}", error.what());
  }

  /// Returns false if the run directory refuses the write.
  bool try_save_catalog() try {
    if (cluster_ && nodes_.has_managers()) save_catalog(options_, *cluster_, saved_catalog_);
    return true;
  } catch (const std::exception& error) {
    write_warning("cannot save the list of checkpoints: {}", error.what());
    return false;
  }

  Status check_stop() const try {
    for (uint32_t rank = 0; rank < options_.task_count; ++rank) {
      if (board_.is_dead(rank) && board_.find_record(rank)->phase == TaskPhase::kRunning)
        return make_status(StatusCode::kUnavailable, "task {} fell silent before its worker had ended", rank);
    }
    nodes_.check_nodes();
    return {};
  } catch (const Error& error) {
    return error.get_status();
  }

  Status stop_cluster() {
    pass_barrier(TaskPhase::kWorkerEnded, get_worker_timeout());
    const Status status = cluster_ && !measure_time_since_signal() ? take_final_checkpoint() : Status{};
    pass_barrier(TaskPhase::kReleased, get_worker_timeout());
    nodes_.request_server_stops();
    catalog_thread_ = {};
    const bool is_catalog_saved = try_save_catalog();
    nodes_.wait_for_servers();
    if (!is_catalog_saved) try_save_catalog();  // The servers have waited for free space.
    pass_barrier(TaskPhase::kSaved, options_.grace_period);
    nodes_.stop_managers();
    return status.is_ok() ? check_stop() : status;
  }

  const RunOptions& options_;
  const std::function<bool()>& is_signalled_;
  FileDescriptor task_lock_;
  HostNodes nodes_;
  TaskBoard board_;
  std::optional<RunStart> start_;  // In rank 0.
  RunPlan plan_;
  std::optional<ClusterFile> cluster_;  // Once it serves.
  std::string start_message_;           // Of the error that has ended the start.
  std::optional<TimePoint> signal_time_;
  uint64_t reported_read_bytes_ = 0;
  std::string saved_catalog_;
  std::jthread catalog_thread_;
};

}  // namespace

int run_task(const RunOptions& options, const std::function<bool()>& is_signalled) {
  setenv(kClusterVariable, options.get_cluster_file().c_str(), /*overwrite=*/1);  // Before any thread exists.
  return RunTask(options, is_signalled).run_to_end();
}

}  // namespace chainps
