#include "bench/shared_run_state.h"

#include <sys/mman.h>
#include <unistd.h>

#include <boost/interprocess/file_mapping.hpp>

#include "base/check.h"
#include "base/units.h"
#include "wire/codec.h"

namespace chainps::bench {
namespace {

boost::interprocess::mapped_region map_file(const std::filesystem::path& path) {
  using boost::interprocess::read_write;
  return {boost::interprocess::file_mapping(path.c_str(), read_write), read_write};
}

}  // namespace

SharedRunState::SharedRunState(const RunSpec& spec) : file_(memfd_create("chainps-bench", MFD_CLOEXEC)), spec_(spec) {
  const size_t size = compute_layout();
  if (!file_ || ftruncate(file_.get(), size) != 0) throw_errno("cannot create {} bytes of shared memory", size);
  region_ = map_file(get_path());
  get_address<Header>(0)->spec_size = get_encoded_size(spec);
  encode_value(spec, get_address<std::byte>(sizeof(Header)));
}

SharedRunState::SharedRunState(const std::filesystem::path& path) : region_(map_file(path)) {
  spec_ = decode_value<RunSpec>({get_address<std::byte>(sizeof(Header)), get_address<Header>(0)->spec_size}).value();
  compute_layout();
}

size_t SharedRunState::compute_layout() {
  workload_ = parse_workload(spec_.workload_text, "workload");
  workers_offset_ = round_up(sizeof(Header) + get_encoded_size(spec_), alignof(WorkerState));
  samples_offset_ = workers_offset_ + workload_.worker_count * sizeof(WorkerState);
  sample_capacity_ = workload_.get_max_step_count();
  return samples_offset_ + 2 * sample_capacity_ * workload_.worker_count * sizeof(CallSample);
}

std::filesystem::path SharedRunState::get_path() const { return fmt::format("/proc/{}/fd/{}", getpid(), file_.get()); }

void SharedRunState::set_start_time(TimePoint start_time) { get_address<Header>(0)->start_time = start_time; }

std::optional<TimePoint> SharedRunState::get_start_time() const {
  const TimePoint start_time = get_address<Header>(0)->start_time;
  return start_time == TimePoint() ? std::nullopt : std::optional(start_time);
}

WorkerState& SharedRunState::get_worker(uint32_t worker) const {
  return get_address<WorkerState>(workers_offset_)[worker];
}

CallSample* SharedRunState::get_sample_array(uint32_t worker, CallKind kind) const {
  return get_address<CallSample>(samples_offset_) + (2 * worker + to_underlying(kind)) * sample_capacity_;
}

void SharedRunState::append_sample(uint32_t worker, CallKind kind, CallSample sample) {
  std::atomic<size_t>& count = get_worker(worker).sample_counts[to_underlying(kind)];
  CHAINPS_CHECK(count < sample_capacity_);
  get_sample_array(worker, kind)[count] = sample;
  ++count;
}

std::span<const CallSample> SharedRunState::get_samples(uint32_t worker, CallKind kind) const {
  return {get_sample_array(worker, kind), get_worker(worker).sample_counts[to_underlying(kind)].load()};
}

WorkerHistory SharedRunState::get_history(uint32_t worker) const {
  const auto pushes = get_samples(worker, CallKind::kPush);
  const auto pulls = get_samples(worker, CallKind::kPull);
  const auto& counters = get_worker(worker).counters;
  return {.worker = worker,
          .counters = {counters.submitted_step, counters.acknowledged_step, counters.completed_step_count,
                       counters.update_message_count, counters.retry_count, counters.lost_step_count,
                       counters.stale_read_count, counters.backward_read_count, counters.unanswered_count,
                       counters.early_expiry_count, counters.returned_row_count},
          .pushes = {pushes.begin(), pushes.end()},
          .pulls = {pulls.begin(), pulls.end()}};
}

}  // namespace chainps::bench
