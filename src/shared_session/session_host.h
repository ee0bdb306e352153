#pragma once

#include <deque>
#include <map>
#include <memory>

#include "session/session.h"
#include "shared_session/merged_rows.h"
#include "shared_session/pull_schedule.h"
#include "shared_session/rendezvous.h"

namespace chainps {

/// What the client of rank 0 lends to the host.
struct HostThreads {
  EventLoop& loop;
  Transport& transport;  // Of the session. It runs on `loop`.
  ThreadPool* pool;      // For large calls. May be null.
  Secret secret;         // With which `transport` authenticates.
};

/// Runs the one Session of the ranks of a machine, in the process of rank 0, which is a client of it like the others.
///
/// Invariant: a push with a step is sent only once every rank has contributed its part, and as one push of the
/// session. So whichever rank dies, and whenever, the step takes effect for all ranks or for none, and the session's
/// last step is that of every rank. Once a rank has left, no later step can be complete, so each fails at once.
/// So it does once the session has stopped, because the other ranks may be waiting to connect again.
class SessionHost {
 public:
  /// `handle_failure` runs if the session cannot begin. It must not destroy the host.
  SessionHost(const HostThreads& threads, const SessionOptions& options, const RankHello& own_hello,
              Completion handle_failure);

  [[nodiscard]] bool is_listening() const { return rendezvous_.is_listening(); }
  /// Returns the end of a timeout's message: what the host is waiting for, if it knows.
  [[nodiscard]] std::string describe_delay() const;

 private:
  using Call = std::shared_ptr<RankCall>;

  struct Rank {
    std::vector<std::shared_ptr<Segment>> segments;  // By slot.
    std::deque<Call> ordered_calls;
    Call fused_pull;                       // Precedes its push.
    std::map<uint64_t, Call> fused_pulls;  // By the id of their push, which is in `ordered_calls`.
    std::string departure;                 // How the rank has left, once all its earlier calls have started.
    std::string disconnection;
  };

  struct Step {
    RankCalls pushes;
    uint64_t number = 0;
    std::optional<RankResponse> outcome;
  };

  void begin_session();
  void handle_request(uint32_t rank_index, std::span<const std::byte> message);
  [[nodiscard]] static bool has_earlier_ordered_pull(const Rank& rank, const RankRequest& pull);
  void attach_segment(RankCall& call);
  void handle_disconnection(uint32_t rank_index, const std::string& cause);
  void start_ordered_calls();
  /// Returns false if the next step must wait for a rank.
  bool try_start_step();
  void send_step(const std::shared_ptr<Step>& step, const RankCalls& pulls);
  void finish_step(Step& step, const Status& status);
  void start_single_call(const Call& call);
  CallId start_listing(const Call& call, const Completion& completion, RankResponse& response);
  void close_rank(const Call& call);
  void close_session_if_unused();
  void start_ready_pulls();
  void start_pull(RankCalls calls);
  void finish_pull(const MergedPull& pull, const Status& status);
  /// Lets kCancel end the session's call `id`, which serves `calls`.
  void track_call(const RankCalls& calls, const std::function<CallId()>& start_call);
  void cancel_call(uint32_t rank_index, uint64_t request_id);
  [[nodiscard]] std::vector<Buffer> build_fragments(const RankCalls& pushes) const;
  [[nodiscard]] std::shared_ptr<MergedPull> merge_pulls(RankCalls calls) const;
  void add_tables(const RankCalls& calls);
  [[nodiscard]] RankResponse make_response(const Status& status) const;
  void send_response(const RankCall& call, RankResponse response);
  [[nodiscard]] std::vector<uint32_t> list_ranks(const std::function<bool(const Rank&)>& predicate) const;
  void log_delayed_step() const;

  std::string worker_name_;
  MergeOptions merge_options_;
  bool stops_at_failed_push_;
  Status refusal_;  // With `stops_at_failed_push_`: of the first step that the session has not seen.
  Completion handle_failure_;
  std::vector<Rank> ranks_;
  std::deque<std::shared_ptr<Step>> steps_;  // Started, and not answered yet.
  PullSchedule pull_schedule_;
  std::multimap<PullSchedule::Position, Call> waiting_pulls_;
  /// By rank and request id. The calls of one pull share the pointer.
  std::map<std::pair<uint32_t, uint64_t>, std::shared_ptr<CallId>> running_calls_;
  Call host_close_;  // Waits until the other ranks have left.
  bool is_session_open_ = false;
  Timer pull_timer_;
  Timer step_timer_;
  Timer stop_timer_;  // Fails the waiting steps once the session has stopped.
  Rendezvous rendezvous_;
  Session session_;
};

}  // namespace chainps
