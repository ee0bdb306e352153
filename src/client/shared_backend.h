#pragma once

#include "client/event_loop_thread.h"
#include "client/session_backend.h"

// The client's side of ClientOptions::ranks_per_session.
namespace chainps {

/// Throws kInvalidArgument.
void check_shared_session_options(const ClientOptions& options);

/// Like open_own_session(), for one rank of a shared session.
std::unique_ptr<SessionBackend> open_shared_session(const EventLoopThread& io_thread, const SessionOptions& options,
                                                    uint32_t rank_count, uint32_t local_rank,
                                                    Completion open_completion);

// These copy their inputs to shared memory, on any thread.
SharedRowsCommand make_shared_pull(SegmentPool& segments, std::span<const PullPart> parts);
/// Throws kInvalidArgument for an invalid value, so that the step still waits for this rank's corrected push. Updates
/// `fingerprint` to a hash that tells a retry from a different push.
SharedRowsCommand make_shared_push(SegmentPool& segments, std::span<const PushPart> parts, uint64_t& fingerprint);

/// Returns what the command counts against ClientOptions::max_pending_bytes.
size_t count_command_bytes(const SharedRowsCommand& command);

}  // namespace chainps
