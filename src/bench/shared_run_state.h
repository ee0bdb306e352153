#pragma once

#include <boost/interprocess/mapped_region.hpp>

#include <array>
#include <atomic>
#include <optional>
#include <span>
#include <string>

#include "base/time.h"
#include "bench/history.h"
#include "os/file.h"

namespace chainps::bench {

enum class WorkerPhase : uint8_t { kConnecting, kReady, kStopped };
enum class CallKind : uint8_t { kPush, kPull };

struct alignas(64) WorkerState {
  std::atomic<WorkerPhase> phase;
  WorkerCounters<std::atomic<uint64_t>> counters;
  std::array<std::atomic<size_t>, 2> sample_counts;  // By CallKind.
  uint64_t scheduled_step;                           // Of any rank of the session, in the state of its rank 0.
  std::array<char, 256> error;                       // Null-terminated. Valid in kStopped.
};

/// Memory that the bench shares with its worker processes, so that a worker's record survives SIGKILL.
/// Each worker has one writer.
class SharedRunState {
 public:
  explicit SharedRunState(const RunSpec& spec);
  /// Maps the state that has this get_path().
  explicit SharedRunState(const std::filesystem::path& path);

  [[nodiscard]] std::filesystem::path get_path() const;
  [[nodiscard]] const RunSpec& get_spec() const { return spec_; }
  [[nodiscard]] const Workload& get_workload() const { return workload_; }

  void set_start_time(TimePoint start_time);
  [[nodiscard]] std::optional<TimePoint> get_start_time() const;

  [[nodiscard]] WorkerState& get_worker(uint32_t worker) const;
  /// Has room for one sample of each kind per due step.
  void append_sample(uint32_t worker, CallKind kind, CallSample sample);
  [[nodiscard]] std::span<const CallSample> get_samples(uint32_t worker, CallKind kind) const;
  [[nodiscard]] WorkerHistory get_history(uint32_t worker) const;

 private:
  /// The encoded RunSpec follows it, then each worker's state, then each worker's samples.
  struct Header {
    std::atomic<TimePoint> start_time;
    size_t spec_size;
  };

  /// Returns the total size.
  size_t compute_layout();
  template <class T>
  [[nodiscard]] T* get_address(size_t offset) const {
    return reinterpret_cast<T*>(static_cast<std::byte*>(region_.get_address()) + offset);
  }
  [[nodiscard]] CallSample* get_sample_array(uint32_t worker, CallKind kind) const;

  FileDescriptor file_;
  boost::interprocess::mapped_region region_;
  RunSpec spec_;
  Workload workload_;
  size_t workers_offset_ = 0;
  size_t samples_offset_ = 0;
  size_t sample_capacity_ = 0;
};

}  // namespace chainps::bench
