#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "session/request_group.h"
#include "session/route_table.h"

namespace chainps {

enum class RequestState : uint8_t {
  kBatched,         // It awaits the end of a Router::Batch.
  kInFlight,        // It awaits a reply, or its timeout at `deadline`.
  kDelayed,         // It is transmitted at `deadline`.
  kAwaitingTables,  // It is transmitted once its range has created the tables that it names.
};

/// What has become of the last transmission of a fragment. See PushQueue.
enum class FragmentFlow : uint8_t {
  kSent,       // With its payload, as all other requests are.
  kRefused,    // Its next transmission is an announcement.
  kAnnounced,  // It awaits kSendFragment.
  kDeferred,   // The same, after the head has reported that it has no space.
  kRequested,  // Its next transmission has the payload.
};

struct PendingRequest {
  RequestGroup* group = nullptr;  // Null in a free slot.
  Buffer frame;
  uint64_t tag = 0;
  uint64_t id = 0;
  Arc arc;      // Of its range.
  Arc row_arc;  // It has all of the submitted request's rows in this part of `arc`, and no others.
  Operation operation{};
  RequestState state = RequestState::kBatched;
  bool was_sent = false;
  bool has_probed = false;  // The members were probed since the last transmission.
  bool is_queued = false;   // Its head has reported that the last transmission waits.
  FragmentFlow flow = FragmentFlow::kSent;
  uint32_t range_index = 0;
  Epoch epoch{};
  uint32_t refusal_count = 0;  // Both counts restart with each epoch.
  uint32_t timeout_count = 0;
  size_t value_bytes = 0;              // That the reply to a kPull must have.
  size_t window_bytes = 0;             // That a kStage takes of its range's SendWindow.
  LogIndex minimum_index{};            // The highest index seen from the range when the request was issued.
  uint64_t commit_sequence = 0;        // Every transmission carried at least this commit.
  TimePoint send_time;                 // Of the latest transmission.
  TimePoint subscription_time;         // From then on, that transmission makes the client ask for the next map.
  RouteTable::EntryPoint entry_point;  // Of that transmission.
  TimePoint deadline;                  // Of the next transmission.

  [[nodiscard]] bool is_in_flight() const { return state == RequestState::kInFlight; }
};

/// The unanswered requests of a router, in reused slots. References stay valid while requests are inserted.
class RequestTable {
 public:
  /// Assigns the id: the slot's generation in the upper half, and its index in the lower.
  PendingRequest& insert_request(PendingRequest request) {
    if (free_ids_.empty()) {
      free_ids_.push_back(slots_.size());
      slots_.emplace_back();
    }
    request.id = free_ids_.back() + (uint64_t{1} << 32);
    free_ids_.pop_back();
    ++request.group->pending_count_;
    PendingRequest& slot = slots_[static_cast<uint32_t>(request.id)];
    return slot = std::move(request);
  }

  void erase_request(PendingRequest& request) {
    --std::exchange(request.group, nullptr)->pending_count_;
    request.frame = {};
    free_ids_.push_back(request.id);
  }

  [[nodiscard]] PendingRequest* find_request(uint64_t id) {
    const auto index = static_cast<uint32_t>(id);
    if (index >= slots_.size()) return nullptr;
    PendingRequest& request = slots_[index];
    return request.group != nullptr && request.id == id ? &request : nullptr;
  }

  [[nodiscard]] bool is_empty() const { return free_ids_.size() == slots_.size(); }

  /// `visitor` may insert and erase requests. It may or may not be called with those that it inserts.
  template <class Visitor>
  void for_each_request(const Visitor& visitor) {
    // NOLINTNEXTLINE(modernize-loop-convert): an insertion invalidates iterators.
    for (size_t index = 0, count = slots_.size(); index < count; ++index) {
      if (slots_[index].group != nullptr) visitor(slots_[index]);
    }
  }

 private:
  std::deque<PendingRequest> slots_;
  std::vector<uint64_t> free_ids_;  // The last id of each free slot.
};

}  // namespace chainps
