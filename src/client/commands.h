#pragma once

#include <functional>
#include <map>
#include <memory>
#include <variant>
#include <vector>

#include "chainps/client.h"
#include "client/call_state.h"
#include "session/session.h"
#include "shared_session/messages.h"
#include "shared_session/segment.h"

// A command says what a call asks of the Session. The caller's thread builds it, and the I/O thread starts it.
// The target of a pointer in a command receives the result, and must live until the call is ready.
namespace chainps {

struct PullCommand {
  PullPlan plan;
};

struct PushCommand {
  std::vector<Buffer> fragments;
};

struct PushWithoutStepCommand {
  std::vector<Buffer> fragments;
  std::shared_ptr<PushGuard> guard;
};

/// The command of a push, which also starts the call `pull`.
struct PushPullCommand {
  std::vector<Buffer> fragments;
  std::shared_ptr<CallState> pull;  // Its byte_count is 0: the push accounts for both.
  PullPlan plan;
};

/// The pull of a push_pull that repeats `push`. It follows that push, and fails if that does.
struct PullAfterPushCommand {
  std::shared_ptr<CallState> push;
  PullPlan plan;
};

/// In a shared session, it replaces the commands above. Its rows are in shared memory.
struct SharedRowsCommand {
  RankOperation operation{};
  std::vector<SharedPart> parts;
  std::shared_ptr<const SegmentPool::Lease> lease;
  std::vector<std::pair<std::span<const float>, PullPart>> outputs;  // Of a pull, each after its source.
  std::shared_ptr<CallState> repeated_push;                          // As for PullAfterPushCommand.
  bool is_blocking = false;                                          // See RankRequest.
};

struct SharedPushPullCommand {
  SharedRowsCommand push_rows;
  std::shared_ptr<CallState> pull;
  SharedRowsCommand pull_rows;
};

struct FlushCommand {};
struct SyncCommand {};
struct CloseCommand {};

struct FenceWorkerCommand {
  WorkerId worker;
};

struct TablesCommand {
  TableAction action;
  TableSpec spec;
  std::vector<TableRecord>* records;
  TableAlteration alteration;
};

struct CountRowsCommand {
  TableId table;
  uint64_t* row_count;
};

struct ListIdsCommand {
  TableId table;
  std::vector<uint64_t>* ids;
};

struct ListWorkersCommand {
  std::map<WorkerId, uint64_t>* last_steps;
};

struct ListAnonymousPushesCommand {
  std::map<std::pair<TableId, WorkerId>, uint64_t>* steps;
};

using SessionCommand =
    std::variant<PullCommand, PushCommand, PushWithoutStepCommand, PushPullCommand, PullAfterPushCommand,
                 SharedRowsCommand, SharedPushPullCommand, FlushCommand, SyncCommand, CloseCommand, FenceWorkerCommand,
                 TablesCommand, CountRowsCommand, ListIdsCommand, ListWorkersCommand, ListAnonymousPushesCommand>;

/// A call on its way to the I/O thread.
struct Submission {
  std::shared_ptr<CallState> call;
  SessionCommand command;
  std::vector<Table> tables;  // That the command names. They may come from another client.
};

/// Returns the completion that reports a call's outcome to its caller.
using CompletionFactory = std::function<Completion(const std::shared_ptr<CallState>&)>;

}  // namespace chainps
