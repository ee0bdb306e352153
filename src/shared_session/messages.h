#pragma once

#include <optional>
#include <string>
#include <vector>

#include "chainps/client_options.h"
#include "shared_session/rank_authentication.h"
#include "wire/manager_messages.h"
#include "wire/sections.h"

// The protocol between the ranks of a shared session and its host. A rank authenticates, and then sends RankRequests.
// The host answers each with one RankResponse. Ids and values are not in the messages, but in a Segment.
namespace chainps {

inline constexpr uint32_t kMaxRanksPerSession = 64;

struct RankHello {
  uint32_t protocol_version = kProtocolVersion;
  uint32_t local_rank = 0;
  // These fields must be equal on all ranks.
  uint32_t rank_count = 0;
  std::string worker_name;
  Atomicity atomicity = Atomicity::kPush;
  bool bfloat16 = false;
  bool has_pending_steps = false;
  // See rank_authentication.h.
  Nonce nonce;
  Proof proof;

  static constexpr std::array kEarlierFieldCounts = {7, 7, 7, 7};
};

enum class RankOperation : uint8_t {
  // The host starts these in the order in which their rank has sent them.
  kPush,  // Waits for a kPush of every rank.
  kPushWithoutStep,
  kPullAfterPushes,
  kFlush,
  kSync,
  kClose,
  // It starts these at once.
  kPull,       // May wait briefly for the other ranks' pulls, or for its rank's earlier push_pull.
  kFusedPull,  // Belongs to the rank's next request, which is a kPush.
  kTables,
  kCountRows,
  kListIds,
  kListWorkers,
  kListAnonymousPushes,
  kCancel,  // Has the id of an earlier request, and no response of its own.
};

/// One table's share of a pull or push. The segment has `row_count` ids, then their whole rows, padded to 8 bytes.
struct SharedPart {
  TableRecord table;
  SectionKind kind = SectionKind::kRead;
  std::optional<float> learning_rate;
  uint64_t row_count = 0;
  std::optional<LearningRateScale> learning_rate_scale = {};
};

struct RankRequest {
  uint64_t id = 0;
  RankOperation operation{};
  uint64_t step = 0;
  bool has_default_step = false;
  bool is_blocking = false;  // Of a pull: those that begin meanwhile belong to other threads, and need no order.
  // For pulls and pushes. Invariant: only the host uses the segment until it has sent the response.
  std::vector<SharedPart> parts;  // Consecutive in the segment.
  uint32_t slot_index = 0;
  bool replaces_segment = false;  // The message has the descriptor of the slot's new segment.
  // For the other operations.
  TableAction table_action{};
  TableRecord table;
  TableAlteration alteration;
};

struct WorkerStepRecord {
  TableId table{};
  WorkerId worker{};
  uint64_t step = 0;
};

struct RankResponse {
  /// The ids of the responses to the first and the second RankHello. A refusal has kOpenId.
  static constexpr uint64_t kChallengeId = 0;
  static constexpr uint64_t kOpenId = 1;

  uint64_t id = 0;
  Status status;
  ClusterId cluster_id{};
  uint64_t last_step = 0;
  ClientCounters counters;  // Only rank 0 receives them, so that their sum over all ranks is right.
  std::vector<TableRecord> tables;
  uint64_t row_count = 0;
  std::vector<uint64_t> ids;
  std::vector<WorkerStepRecord> steps;
  Nonce nonce;
  Proof proof;
  uint64_t step = 0;  // That the host has given to a push.

  static constexpr std::array kEarlierFieldCounts = {9, 9, 9, 9};
};

/// Where one SharedPart is in its segment.
struct SharedRows {
  std::span<uint64_t> ids;
  std::span<float> values;
};

/// Returns the size of the segment that `parts` need. Throws kInvalidArgument if that is beyond any machine's memory.
size_t count_shared_bytes(std::span<const SharedPart> parts);
/// Returns one element for each of `parts`. Throws kInvalidArgument unless `segment` holds them.
std::vector<SharedRows> locate_shared_rows(std::span<const SharedPart> parts, std::span<std::byte> segment);

/// Returns the name of the Unix socket under which this user's ranks find the host of `worker_name`.
std::string make_rendezvous_name(std::span<const std::string> manager_addresses, const std::string& worker_name);

}  // namespace chainps
