#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>

namespace chainps {

/// A thread that performs the network I/O and runs the completions of any number of clients.
class EventLoopThread;

enum class Atomicity : uint8_t {
  kPush,   // A push is applied on every range that it touches, or on none.
  kRange,  // Each range applies its fragment on arrival.
};

struct ClientOptions {
  static constexpr size_t kMaxThreadCount = 256;

  /// Names the worker across restarts. A newer client with the same id supersedes this one. Empty: anonymous.
  std::string worker_id;
  /// The default timeout of every blocking call, Client::connect() included.
  std::chrono::nanoseconds timeout = std::chrono::seconds(60);
  /// With false, each range has its own connection and each message its own socket write, as if every range were on
  /// another machine. That costs CPU, and serves benchmarks of scaled-down clusters.
  bool coalesce = true;
  /// kRange saves the commit message of a push that no request follows. It is off because a worker that dies during a
  /// push, or a refused push, leaves some ranges updated. Turn it on only if the model tolerates that.
  /// See journal/atomic-push.md.
  Atomicity atomicity = Atomicity::kPush;
  /// Rounds gradients and pulled rows to bfloat16 in transit, which halves their bytes. Stored rows, assigned rows and
  /// optimizer state remain float32. It is off because it keeps only 8 significant bits. Turn it on if the network is
  /// the limit and the model tolerates that. See journal/wire-trade-offs.md.
  bool bfloat16 = false;
  /// Lets heads sum this client's SGD gradients with those of other such clients before forwarding them, so that a
  /// popular row crosses the chain once per batch. It is off because it requires Atomicity::kRange. Turn it on if the
  /// links between servers are the limit and workers push mostly the same rows. See journal/wire-trade-offs.md.
  bool merge_pushes = false;
  /// Sends a call's small requests for several ranges to one of their common members, which saves up to two thirds of
  /// the socket writes. It takes effect only while the servers have 8 clients or more. Turn it off if the links between
  /// servers are the limit: relaying adds up to half to their traffic. See journal/range-groups.md.
  bool group_ranges = true;
  /// This many clients on one machine, usually one per process, share the session of their common `worker_id`. Each
  /// push waits for one of every rank, and they are sent as one, with the gradients of equal ids summed. That saves the
  /// servers most messages and connections. It is off because it makes one optimizer step of several. Turn it on for
  /// ranks that step together. See docs/shared-sessions.md and journal/shared-sessions.md.
  uint32_t ranks_per_session = 1;
  /// This client's index among those. Rank 0 runs the session, so its close() waits for the others.
  uint32_t local_rank = 0;
  /// If positive, push() returns before its acknowledgement, and waits only while this many pushes are pending.
  /// Together with pull_async() as many steps ahead, that hides round trips, pauses and failovers. It is off because
  /// rows are then stale, and a crash of the worker drops its pending steps. Turn it on if the worker resumes after
  /// get_last_step() and the model tolerates that. See docs/pending-steps.md and journal/pending-steps.md.
  uint32_t max_pending_steps = 0;
  /// While incomplete calls hold more than this, a new call waits. One call of any size is always admitted.
  size_t max_pending_bytes = size_t{256} << 20;
  /// The threads that copy the rows of a call of 4 MiB or more, and likewise those that encrypt, send and receive them.
  /// They start with the first such call. 0 selects one per core, up to 8. Clients that share `io_thread` also share
  /// these threads, and ignore the option.
  size_t thread_count = 0;
  /// The result of another client's get_io_thread(), for the same cluster. Null: the client starts its own thread.
  std::shared_ptr<EventLoopThread> io_thread;
  /// Called every 50 ms by a thread that is blocked in a call. An exception from it ends the call as a timeout would,
  /// and reaches the caller.
  std::function<void()> check_interrupt;
};

/// Totals since the client connected.
struct ClientCounters {
  uint64_t update_message_count = 0;  // Push fragments, without retries.
  uint64_t pull_message_count = 0;    // Without retries.
  uint64_t commit_message_count = 0;  // Commits that needed a request and a reply of their own.
  uint64_t retry_count = 0;           // Repeated transmissions of any request.
};

}  // namespace chainps
