#pragma once

#include <map>
#include <memory>

#include "shared_session/session_host.h"

namespace chainps {

/// One rank's end of a shared session. That of rank 0 also owns the SessionHost.
///
/// Like a Session, it has no timeouts, a handler may run before its method returns, and none may destroy it.
class RankSession {
 public:
  using ResponseHandler = std::function<void(RankResponse&)>;
  using Lease = std::shared_ptr<const SegmentPool::Lease>;

  /// `open_completion`, whose call is Session::kOpenCall, runs once all ranks have connected.
  RankSession(const HostThreads& threads, const SessionOptions& options, uint32_t rank_count, uint32_t local_rank,
              Completion open_completion);

  [[nodiscard]] ClusterId get_cluster_id() const { return cluster_id_; }
  /// The last step that was acknowledged to this rank.
  [[nodiscard]] uint64_t get_last_step() const { return last_step_; }
  [[nodiscard]] const ClientCounters& get_counters() const { return counters_; }

  /// Sets the id and the slot of `request`. `lease` has its rows, and is held until the host has answered.
  CallId start_call(RankRequest request, Lease lease, ResponseHandler handler);
  /// Completes `call` with `status` and the reason for its delay, unless it has completed.
  void cancel_call(CallId call, Status status);

 private:
  struct Call {
    RankOperation operation{};
    Lease lease;
    ResponseHandler handler;  // Empty once the call is cancelled.
  };

  void connect_host();
  void answer_challenge(const RankResponse& challenge);
  void handle_response(std::span<const std::byte> message);
  void handle_close(const std::string& cause);
  /// Completes all current and future calls with `reason`.
  void stop_calls(const Status& reason);

  EventLoop& loop_;
  Secret secret_;
  RankHello hello_;
  RankTranscript transcript_;
  bool is_host_authenticated_ = false;
  std::string rendezvous_name_;
  std::map<uint64_t, Call> calls_;
  uint64_t last_call_id_ = RankResponse::kOpenId;
  bool is_open_ = false;
  Status stop_reason_;
  ClusterId cluster_id_{};
  uint64_t last_step_ = 0;
  ClientCounters counters_;
  std::unique_ptr<LocalChannel> channel_;
  Timer connect_timer_;
  std::unique_ptr<SessionHost> host_;
};

}  // namespace chainps
