#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "chain/range_clock.h"
#include "chain/reply_path.h"

namespace chainps {

/// Keeps the members of a range within their memory limits. Only the head can refuse a request, so each member reports
/// its usage, and that of its successors, with every acknowledgement.
///
/// A report lacks the entries that are still on their way, from this head and from others. A thread therefore limits
/// the growth that it has admitted but not yet seen acknowledged to a window: a small part of the free memory, or one
/// fragment. A server can thus exceed its limit by about one fragment per thread that heads its ranges.
///
/// A fragment that creates no row is always admitted at once. Nor does one create rows in a table with
/// MemoryLimitAction::kSkip once the head has logged a suspension, which it does instead of refusing it.
class MemoryAdmission {
 public:
  using RequestSink = std::function<void(Buffer)>;

  MemoryAdmission(const ServerContext& server, const RangeConfig& config, const RangeLog& log, const ReplyPath& replies,
                  RangeClock& clock, RequestSink handle_admitted);
  ~MemoryAdmission() { release_window(kMaxLogIndex); }
  MemoryAdmission(const MemoryAdmission&) = delete;
  MemoryAdmission& operator=(const MemoryAdmission&) = delete;

  /// Head only, after SYNC. Passes the valid `request` to `handle_admitted` or refuses it, now or after a short delay.
  void submit_request(Buffer request);
  /// Answers RETRY to the requests that are still undecided.
  void refuse_deferred_requests();
  [[nodiscard]] size_t get_deferred_bytes() const { return deferred_bytes_; }
  /// Head only. Whether every member has enough free memory to end a suspension of row creation.
  [[nodiscard]] bool has_free_memory() const;

  /// Returns a kLogOffer or kAcknowledge with the usage report.
  [[nodiscard]] Buffer build_report_message(FrameType type, LogIndex index);
  void handle_report_message(const Buffer& message);
  /// Whether other ranges have changed this server's free memory so much that an idle range must report it again.
  [[nodiscard]] bool is_report_stale() const;

 private:
  struct MemberUsage {
    ServerId server{};
    MemoryUsage usage;
  };

  struct DeferredFragment {
    Buffer fragment;
    size_t growth_bytes = 0;  // As last computed.
    TimePoint deadline;
  };

  struct AdmittedGrowth {
    LogIndex index{};
    size_t byte_count = 0;
  };

  void submit_import(Buffer request);
  void submit_definition(Buffer request);
  void submit_fragment(Buffer fragment);
  void decide_deferred_fragments();
  void admit_fragment(Buffer fragment, size_t growth_bytes);
  void refuse_for_memory(const Buffer& request, const MemberUsage& member, std::string_view subject = "rows") const;
  void release_window(LogIndex acknowledged_index);

  [[nodiscard]] MemberUsage find_fullest_member() const;
  [[nodiscard]] size_t get_downstream_free_bytes() const;
  [[nodiscard]] bool fits_window(size_t growth_bytes) const;
  [[nodiscard]] bool can_admit(size_t growth_bytes) const;

  const ServerContext& server_;
  ChainMessageBuilder messages_;
  const RangeLog& log_;
  const ReplyPath& replies_;
  RangeClock& clock_;
  RequestSink handle_admitted_;
  std::vector<ServerId> downstream_members_;
  std::deque<AdmittedGrowth> unacknowledged_growth_;
  std::deque<DeferredFragment> deferred_fragments_;
  size_t deferred_bytes_ = 0;
  Timer decision_timer_;
  size_t reported_free_bytes_ = 0;
};

}  // namespace chainps
