#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "chain/commit_pacer.h"
#include "chain/disk_admission.h"
#include "chain/memory_admission.h"
#include "chain/push_merger.h"
#include "chain/range_clock.h"
#include "chain/reply_path.h"

namespace chainps {

/// Takes a request from its arrival at the head to the log. Whatever may fail is refused here, so that applying an
/// entry cannot. The stages are:
///
///  1. Validation, and the range's MemoryShare. Until SYNC, the request is then held.
///  2. CommitPacer, which may hold a request that carries a large commit.
///  3. DiskAdmission, which may delay a fragment.
///  4. MemoryAdmission, which may defer a fragment that creates rows.
///  5. PushMerger, which may sum a fragment with those of other workers.
class Admission {
 public:
  /// `append_entry` receives what has passed all stages.
  Admission(const ServerContext& server, const RangeConfig& config, const RangeLog& log, const ReplyPath& replies,
            std::function<void(Buffer)> append_entry);

  /// Every member reports its memory and its disk through them, not only the head.
  [[nodiscard]] MemoryAdmission& get_memory_admission() { return memory_admission_; }
  [[nodiscard]] DiskAdmission& get_disk_admission() { return disk_admission_; }
  [[nodiscard]] const DiskAdmission& get_disk_admission() const { return disk_admission_; }

  void submit_request(Buffer request, bool is_synced);
  /// Call it after SYNC.
  void submit_held_requests();
  /// Answers RETRY to the requests in all stages.
  void refuse_waiting_requests();
  /// The entries stay in the log, so their repeats will be duplicates.
  void refuse_retained_entries();

  /// Head only. Advances the range's time. Once the range has made no progress for a second, answers RETRY to its
  /// pending requests and to new ones.
  void detect_stall(bool is_synced);
  /// Whether a sync() or a queued fragment waits for the commits of the staged fragments.
  [[nodiscard]] bool are_commits_awaited() const;

 private:
  /// Returns the refusal of `request`, or nullopt to admit it.
  [[nodiscard]] std::optional<Outcome> check_request(const Buffer& request, bool is_synced) const;
  [[nodiscard]] bool has_memory_for(const Buffer& request, bool is_synced) const;
  void hold_request(Buffer request);
  std::vector<Buffer> take_held_requests();
  void refuse_requests(const std::vector<Buffer>& requests) const;
  void merge_or_append_request(Buffer request);
  [[nodiscard]] bool is_stalled() const { return is_stall_reported_ && progress_index_ == log_.get_applied_index(); }

  const ServerContext& server_;
  const RangeLog& log_;
  const ReplyPath& replies_;
  std::function<void(Buffer)> append_entry_;
  RangeClock clock_;
  MemoryAdmission memory_admission_;
  DiskAdmission disk_admission_;
  CommitPacer commit_pacer_{
      server_, log_, [this](Buffer request) { disk_admission_.submit_request(std::move(request)); }, append_entry_};
  PushMerger merger_;
  std::vector<Buffer> held_requests_;
  size_t held_bytes_ = 0;
  LogIndex progress_index_{};
  TimePoint progress_time_;
  TimePoint barrier_expiry_time_ = TimePoint::min();
  bool is_stall_reported_ = false;
};

}  // namespace chainps
