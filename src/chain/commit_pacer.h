#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <deque>
#include <functional>
#include <vector>

#include "chain/reply_path.h"

namespace chainps {

/// Applies a large commit on behalf of the request that carries it. One entry applies only a few fragments, so that it
/// blocks no event loop. The head therefore appends unanswered kCommit entries for the others, a few at a time, and
/// holds the request until its own entry can apply the rest. Other workers' requests pass meanwhile.
///
/// Each such entry is what the worker's CommitNotice would cause, so no safety rule depends on the count. If that is
/// too low, the request is answered with kApplying, and the client repeats it.
class CommitPacer {
 public:
  using RequestSink = std::function<void(Buffer)>;

  /// `next_stage` receives the requests, and `append_entry` the additional entries.
  CommitPacer(const ServerContext& server, const RangeLog& log, RequestSink next_stage, RequestSink append_entry)
      : server_(server), log_(log), next_stage_(std::move(next_stage)), append_entry_(std::move(append_entry)) {}

  /// Head only, after SYNC. `request` is valid.
  void submit_request(Buffer request);
  [[nodiscard]] size_t get_held_bytes() const { return held_bytes_; }
  std::vector<Buffer> take_held_requests();

 private:
  void record_fragment(const RequestHeader& fragment);
  /// Counts the extra fragments up to the commit of `request` that will remain staged after the retained entries.
  [[nodiscard]] size_t count_unapplied_fragments(const RequestHeader& request) const;
  void release_requests();

  const ServerContext& server_;
  const RangeLog& log_;
  RequestSink next_stage_;
  RequestSink append_entry_;
  /// For each worker, the last push with an extra fragment, until that is committed. Others need no count.
  boost::unordered_flat_map<WorkerId, uint64_t> large_push_sequences_;
  bool knows_earlier_epochs_ = false;  // Whether that map includes their pushes.
  std::deque<Buffer> held_requests_;
  size_t held_bytes_ = 0;
  std::deque<LogIndex> appended_indexes_;  // Of the additional entries that the head has not applied.
  Timer poll_timer_{server_.transport, [this] { release_requests(); }};
};

}  // namespace chainps
