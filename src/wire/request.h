#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <type_traits>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "ring/arc.h"
#include "wire/codec.h"
#include "wire/frame.h"
#include "wire/table_record.h"

// Requests to a range, and their replies. Every request that the head admits becomes a log entry: the head fills in
// `epoch` and `index`, the same bytes travel down the chain, and the tail, or the request's gateway, replies when it
// applies them.
namespace chainps {

/// A push may be staged only if its sequence is at most this far beyond the commit that the range knows.
inline constexpr uint64_t kMaxPendingPushes = 16;
/// The limit on the distinct ids and float32 values of one push.
inline constexpr size_t kMaxPushBytes = 2 * kGiB;
/// No sender puts much more into one request, which would occupy a link or an event loop for so long that a healthy
/// server would be evicted.
inline constexpr size_t kTargetRequestBytes = 1 * kMiB;
/// A server's limit on a request, and on the values of its reply.
inline constexpr size_t kMaxRequestBytes = 4 * kMiB;

/// A head repeats kLaterPush or kDeferred this often while a fragment waits in its PushQueue.
inline constexpr Duration kQueueNoticeInterval = 1s;
/// The first protocol version with kAnnounceFragment, kDeferred and kSendFragment.
inline constexpr uint32_t kAnnouncementVersion = 5;

/// Every operation first applies the request's `commit`, if the worker has a session record.
enum class Operation : uint16_t {
  kStage = 0,         // Body: sections with values (wire/sections.h). Reply: empty, or the rows of its fused reads.
  kPull = 1,          // Body: sections without values. Reply: the float32 values of all rows, in request order.
  kCommit = 2,        // No body.
  kFence = 3,         // Body: FenceRequest. Reply: FenceReply.
  kResolve = 4,       // No body. `commit` is the outcome of recovery, and is applied only if `ballot` matches.
  kCloseSession = 5,  // No body. Deletes the worker's record: after a flush, or the recovery of `ballot`.
  kBarrier = 6,       // No body. Reply: BarrierReply.
  kCreateTableVersion3 = 7,  // In files up to format version 3. Body: TableRecord in that format.
  kDropTable = 8,            // Body: TableId.
  kDigest = 9,               // Body: RowCursor. Every member replies, with a DigestReply.
  kImportRows = 10,          // Body: records with optimizer state (wire/row_records.h). Only a restore sends it.
  kListRows = 11,            // Body: ListRowsRequest (wire/listing_messages.h). Reply: ListRowsReply.
  kListSessions = 12,        // No body. Reply: ListSessionsReply.
  kCreateTable = 13,         // Body: TableRecord. It also replaces a definition that it supersedes.
  kAdvanceTime = 14,         // Body: TimeEntry (wire/time_entry.h). Only the head creates it.
  kAdvanceWriteTime = 15,    // No body. See TableSet::advance_write_time().
  kAnnounceFragment = 16,    // The header of a kStage, for its PushQueue. Body: that frame's size, a uint64_t.
};

/// Whether a range answers the request for any arc within its own, and only for that arc. A merged range would
/// otherwise take the requests for its parts for repeats of each other, or report its content once for each.
constexpr bool may_address_part_of_range(Operation operation) {
  return operation == Operation::kStage || operation == Operation::kAnnounceFragment ||
         operation == Operation::kListRows || operation == Operation::kListSessions;
}

/// A member that receives a request from its client, relays it upstream to the head, and answers it in place of the
/// tail. Every member applies an entry only after the tail has, and to the same state, so each has the same reply.
struct GatewayAddress {
  static constexpr uint32_t kMaxMemberIndex = 2;

  uint32_t member_index = 0;  // 0 is the head.
  uint32_t thread_index = 0;  // Has the client's connection.

  bool operator==(const GatewayAddress&) const = default;
};

/// RequestHeader::flags: the next request on this connection belongs to the same range group.
inline constexpr uint16_t kGroupContinues = 1;
/// RequestHeader::flags, for atomicity = "range": the fragment is applied on arrival, and only its header is staged.
inline constexpr uint16_t kApplyOnArrival = 2;
/// RequestHeader::flags: the request comes from a CommitNotice, and nobody awaits it.
inline constexpr uint16_t kNoReply = 4;
/// RequestHeader::flags: the reply has its values in bfloat16.
inline constexpr uint16_t kBfloat16Reply = 8;
/// RequestHeader::flags: the head may merge this kApplyOnArrival fragment with others. A retransmission never has it.
inline constexpr uint16_t kMergeable = 16;
/// RequestHeader::flags: the sections are the sum of several fragments, whose headers precede them. The entry
/// takes effect only if each of those is new and acceptable. Otherwise each is answered with kApplying.
inline constexpr uint16_t kMergedPushes = 32;
/// RequestHeader::flags: two bits hold the gateway's member_index plus 1, or 0 for none, and eight its thread_index.
inline constexpr uint32_t kGatewayMemberShift = 6;
inline constexpr uint32_t kGatewayThreadShift = 8;
/// RequestHeader::index, on the way to the head: the other bits are the start time of the fragment's push.
inline constexpr uint64_t kPushStartTimeBit = uint64_t{1} << 63;

struct RequestHeader {
  static constexpr FrameType kType = FrameType::kRequest;

  FrameHeader frame;
  RangeId range{};
  Operation operation{};
  uint16_t flags = 0;
  Epoch epoch{};     // From a client: the epoch in its map. On a chain link: the sender's epoch.
  LogIndex index{};  // Assigned by the head.
  Arc arc;
  ClientId client{};
  uint64_t request_id = 0;  // Opaque to servers.
  WorkerId worker{};
  Ballot ballot;
  Commit commit;
  // kStage only:
  uint64_t sequence = 0;
  uint64_t step = 0;
  uint32_t total_row_count = 0;  // Over all fragments of the push.
  uint32_t fragment_index = 0;   // Among the fragments of the push whose arcs overlap.

  [[nodiscard]] bool is_addressed_to(const Arc& range_arc) const {
    return may_address_part_of_range(operation) ? arc.first <= arc.last && range_arc.contains(arc) : arc == range_arc;
  }
  /// False while the request is on its way to the head.
  [[nodiscard]] bool is_log_entry() const { return index != kNoLogIndex && !get_push_start_time(); }
  /// Only a fragment that is likely to wait has one, until the head assigns its index. See PushQueue.
  [[nodiscard]] std::optional<Duration> get_push_start_time() const {
    if ((to_underlying(index) & kPushStartTimeBit) == 0) return std::nullopt;
    return Duration{static_cast<int64_t>(to_underlying(index) & ~kPushStartTimeBit)};
  }
  void set_push_start_time(Duration time) { index = LogIndex{static_cast<uint64_t>(time.count()) | kPushStartTimeBit}; }
  [[nodiscard]] std::optional<GatewayAddress> get_gateway() const {
    const uint32_t member_number = uint32_t{flags} >> kGatewayMemberShift & 3U;
    if (member_number == 0) return std::nullopt;
    return GatewayAddress{member_number - 1, uint32_t{flags} >> kGatewayThreadShift};
  }
  void set_gateway(const std::optional<GatewayAddress>& gateway) {
    flags &= (1U << kGatewayMemberShift) - 1;
    if (!gateway) return;
    flags |= (gateway->member_index + 1) << kGatewayMemberShift | gateway->thread_index << kGatewayThreadShift;
  }
  /// Whether the push has sent an earlier fragment to the same range.
  [[nodiscard]] bool is_extra_fragment() const { return fragment_index > 0; }

  // A merged entry has no fragment index of its own, and the stored format keeps its number of fragments in that field.
  void mark_merged(uint32_t fragment_count) {
    flags |= kMergedPushes;
    fragment_index = fragment_count;
  }
  [[nodiscard]] size_t get_merged_count() const { return (flags & kMergedPushes) != 0 ? fragment_index : 0; }
  [[nodiscard]] bool is_merged() const { return get_merged_count() > 0; }
  [[nodiscard]] size_t get_sections_offset() const { return sizeof(RequestHeader) * (1 + get_merged_count()); }
};
static_assert(sizeof(RequestHeader) == 128 && std::has_unique_object_representations_v<RequestHeader>);

inline bool is_announcement(const Buffer& request) {
  return get_header<RequestHeader>(request).operation == Operation::kAnnounceFragment;
}

/// Returns the size of `fragment`, or of the fragment that it announces. That of a malformed announcement is 0.
inline size_t get_fragment_bytes(const Buffer& fragment) {
  return is_announcement(fragment) ? decode_value<uint64_t>(get_body<RequestHeader>(fragment)).value_or(0)
                                   : fragment.size();
}

/// Whether `fragment` may belong to a push that takes a large part of a server's memory.
inline bool is_large_fragment(const Buffer& fragment) {
  return get_fragment_bytes(fragment) > 64 * kKiB || get_header<RequestHeader>(fragment).is_extra_fragment();
}

/// Each class has its own part of a range's memory, so that none starves another.
enum class RequestClass : uint8_t { kSmallFragment, kLargeFragment, kOther };

/// A fragment that is applied on arrival awaits no commit, and counts as kOther.
inline RequestClass classify_request(const Buffer& request) {
  const auto& header = get_header<RequestHeader>(request);
  if (header.operation != Operation::kStage || (header.flags & kApplyOnArrival) != 0) return RequestClass::kOther;
  return is_large_fragment(request) ? RequestClass::kLargeFragment : RequestClass::kSmallFragment;
}

/// The sizes of a set of requests.
class RequestBytes {
 public:
  void add_request(const Buffer& request) { byte_counts_[to_underlying(classify_request(request))] += request.size(); }
  void remove_request(const Buffer& request) {
    byte_counts_[to_underlying(classify_request(request))] -= request.size();
  }
  [[nodiscard]] size_t get_bytes(RequestClass request_class) const {
    return byte_counts_[to_underlying(request_class)];
  }
  [[nodiscard]] size_t get_total_bytes() const { return byte_counts_[0] + byte_counts_[1] + byte_counts_[2]; }

 private:
  std::array<size_t, 3> byte_counts_{};
};

enum class ReplyCode : uint16_t {
  kOk = 0,
  kRetry = 1,           // Overload or reconfiguration. Send the same request again after a delay.
  kWrongRoute = 2,      // This server is not the head, or the gateway, of that arc. Body: its MapVersion.
  kStaleBallot = 3,     // The session is not open under `ballot`, or has a higher one. Body: the record's Ballot.
  kSuperseded = 4,      // kFence: the record has a higher owner.
  kNoSession = 5,       // There is no record and none may be created. An anonymous worker needs a new owner number.
  kUnknownTable = 6,    // Send kCreateTable to this range, then the request again. Body: all the missing TableIds.
  kDroppedTable = 7,    // Body: TableId.
  kInvalidRequest = 8,  // Body: a std::string that names the cause.
  kMemoryLimit = 9,     // The fragment would create rows on a full server. Body: a std::string that names the cause.
  kApplying = 10,    // The entry only applied some of the worker's committed fragments. Send the request again at once.
  kLaterPush = 11,   // The request waits, and its answer follows. Body: the latest start time of a push, a Duration.
  kProbeOwner = 12,  // From a head to the client's gateway, which does not pass it on. See OwnerProber. Body: WorkerId.
  kAlteredTable = 13,  // The fragment has gradients for an earlier definition. Body: the current TableRecord.
  kDeferred = 14,      // The head has no space for the fragment, and keeps its header. kSendFragment follows.
  kSendFragment = 15,  // The head has reserved space for the announced or deferred fragment. Send it at once.
};

struct ReplyHeader {
  static constexpr FrameType kType = FrameType::kReply;

  FrameHeader frame;
  RangeId range{};
  Operation operation{};
  ReplyCode code{};
  ClientId client{};
  uint64_t request_id = 0;
  LogIndex index{};  // Of the request's entry; 0 if the head refused it. Both halves of a split continue the index.
  Ballot ballot;     // Echoed from the request.
  uint64_t client_count = 0;  // The clients that are connected to the sending thread.
};
static_assert(std::has_unique_object_representations_v<ReplyHeader>);

inline ReplyHeader make_reply_header(const RequestHeader& request, ReplyCode code) {
  return {
      {}, request.range, request.operation, code, request.client, request.request_id, request.index, request.ballot};
}

/// Whether `reply` answers a pull, or has the rows of fused reads.
inline bool is_read_reply(const Buffer& reply) {
  const auto& header = get_header<ReplyHeader>(reply);
  return header.operation == Operation::kPull ||
         (header.operation == Operation::kStage && header.code == ReplyCode::kOk && reply.size() > sizeof(header));
}

/// Returns the kRetry that replaces `reply` on a congested connection.
inline Buffer make_retry_reply(const Buffer& reply) {
  ReplyHeader header = get_header<ReplyHeader>(reply);
  header.code = ReplyCode::kRetry;
  return allocate_frame(header, 0);
}

struct FenceRequest {
  OwnerNumber owner = kNoOwner;  // kNoOwner creates no record for an anonymous worker.
};

/// One staged fragment.
struct StagedSummary {
  uint64_t sequence = 0;
  uint64_t step = 0;
  uint64_t row_count = 0;
  uint64_t total_row_count = 0;  // Over all fragments of the push.
  bool is_applied = false;       // It had kApplyOnArrival, so only its header is staged.
};

struct FenceReply {
  Commit commit;
  std::vector<StagedSummary> staged;
  uint64_t initial_sequence = 0;  // A session of which no range knows a push starts at the highest of these.
};

/// sync() is complete on a range once `oldest_staged_index` exceeds the index of its first barrier there.
struct BarrierReply {
  LogIndex oldest_staged_index{};  // kMaxLogIndex if no fragment awaits its commit.
};

/// A point in a scan of a range, which visits the tables by id and their rows by ring position. The scan starts at the
/// default value.
struct RowCursor {
  TableId table{};
  RingPosition position = 0;

  auto operator<=>(const RowCursor&) const = default;
};

/// Replicas are identical if their replies with equal ReplyHeader::index agree throughout a scan.
struct DigestReply {
  ServerId server{};
  uint64_t digest = 0;
  uint64_t row_count = 0;
  RowCursor next;
  bool is_last = false;
};

/// Decodes the body of kCreateTable or kCreateTableVersion3. Returns nullopt if it is malformed.
std::optional<TableRecord> decode_table_record(const Buffer& request);

/// Checks everything about a kRequest frame that does not depend on the range's state.
Status validate_request(const Buffer& frame);

}  // namespace chainps
