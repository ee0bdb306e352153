#pragma once

#include "client/session_backend.h"
#include "net/event_loop.h"

// The client's side of ClientOptions::ranks_per_session.
namespace chainps {

/// Throws kInvalidArgument.
void check_shared_session_options(const ClientOptions& options);

/// Like open_own_session(), for one rank of a shared session.
std::unique_ptr<SessionBackend> open_shared_session(EventLoop& loop, const SessionOptions& options, uint32_t rank_count,
                                                    uint32_t local_rank, Completion open_completion);

// These copy their inputs to shared memory, on any thread.
SharedRowsCommand make_shared_pull(SegmentPool& segments, std::span<const PullPart> parts);
/// Throws kInvalidArgument for an invalid value, so that the step still waits for this rank's corrected push.
SharedRowsCommand make_shared_push(SegmentPool& segments, std::span<const PushPart> parts);

/// Returns what the command counts against ClientOptions::max_pending_bytes.
size_t count_command_bytes(const SharedRowsCommand& command);

}  // namespace chainps
