#pragma once

#include <map>

#include "chainps/future.h"
#include "session/request_group.h"

namespace chainps {

/// Decides the outcome of a worker's pushes: fences every range, finds the last push that is completely staged along
/// with all its predecessors, then has every range apply the pushes up to it and drop the rest.
class Recovery final : public RequestGroup {
 public:
  /// `handler` is called once per attempt and may destroy the recovery. kConflict means that a higher ballot preempted
  /// the attempt, kSuperseded that a range knows a higher owner, and kNotFound that a range has no record of an
  /// anonymous worker.
  Recovery(Router& router, WorkerId worker, OwnerNumber owner, Completion handler)
      : RequestGroup(router),
        worker_(worker),
        owner_(owner),
        handler_(std::move(handler)),
        highest_round_(is_anonymous(worker) ? 0 : owner) {}

  /// Uses a ballot above all that earlier attempts have seen.
  void start_attempt(Duration delay = {});
  /// Deletes an anonymous worker's records, except where a later recovery has replaced `ballot`. The default ballot
  /// deletes all, which is safe once a range has no record: the worker can then never stage a fragment.
  void delete_records(const Ballot& ballot, Completion handler);
  /// After a successful attempt: deletes a named worker's records, except that of its home range.
  void compact_records(Completion handler);
  /// After compact_records() has succeeded. This record goes last, because only it is sure to refuse earlier owners.
  void delete_home_record(Completion handler);

  [[nodiscard]] uint64_t get_attempt_count() const { return attempt_count_; }
  [[nodiscard]] const Ballot& get_ballot() const { return ballot_; }
  /// The outcome of a successful attempt.
  [[nodiscard]] const Commit& get_commit() const { return commit_; }

 private:
  enum class Phase : uint8_t { kFencing, kPreempted, kResolving, kDeleting };

  void handle_reply(const Reply& reply) override;
  void start_deletion(std::vector<Buffer> requests, Completion handler);
  void add_fence_reply(const FenceReply& reply);
  void resolve_pushes();
  void finish_attempt(const Status& status);

  WorkerId worker_;
  OwnerNumber owner_;
  Completion handler_;
  uint64_t attempt_count_ = 0;
  /// For a named worker it starts at the owner number, which usually exceeds the rounds of all deleted records.
  uint64_t highest_round_;
  uint64_t round_increment_ = 1;
  uint64_t initial_sequence_ = 0;
  Ballot ballot_;
  Phase phase_ = Phase::kFencing;
  Commit commit_;
  std::map<uint64_t, StagedSummary> staged_;  // By sequence, with row_count summed over the ranges.
};

}  // namespace chainps
