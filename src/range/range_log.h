#pragma once

#include <deque>

#include "range/log_persistence.h"
#include "range/range_state.h"
#include "range/replay_log.h"
#include "wire/sections.h"

namespace chainps {

/// Follows a replica from outside its roles, and so through every epoch.
class LogFollower {
 public:
  virtual ~LogFollower() = default;

  /// `entry` is about to be applied.
  virtual void prepare_entry(const Buffer& entry) = 0;
  virtual void handle_applied_entry(const Buffer& entry) = 0;
  /// The log is being destroyed.
  virtual void handle_log_end() = 0;
};

/// A range's state at its applied index, and the retained entries that follow it.
class RangeLog {
 public:
  RangeLog(MemorySource& memory, LogIndex applied_index, const RangeSnapshot& snapshot = {})
      : state_(memory, snapshot), applied_index_(applied_index) {}
  ~RangeLog() {
    if (follower_ != nullptr) follower_->handle_log_end();
  }

  /// Null detaches the follower.
  void set_follower(LogFollower* follower) { follower_ = follower; }

  /// One part of a split. Splitting commutes with applying an entry, so members may split at different applied indexes.
  RangeLog(RangeLog& whole, RangeId range, const Arc& arc)
      : state_(whole.state_, range, arc), applied_index_(whole.applied_index_) {
    for (const RetainedEntry& entry : whole.retained_) {
      Buffer part = restrict_entry(entry.frame, range, arc);
      get_header<RequestHeader>(part).client = {};  // The client would take this part's reply for the whole.
      try_append(std::move(part));
    }
  }

  void set_persistence(std::unique_ptr<LogPersistence> persistence) { persistence_ = std::move(persistence); }
  /// Null unless the replica is kept on disk.
  [[nodiscard]] LogPersistence* get_persistence() const { return persistence_.get(); }
  /// While it is not null, `writer` receives every entry too, but no acknowledgement waits for it.
  void set_background_writer(LogPersistence* writer) { background_writer_ = writer; }
  [[nodiscard]] const LogPersistence* get_background_writer() const { return background_writer_; }
  /// The last entry that is as durable as the cluster requires, or nullopt if not even the rows are yet.
  [[nodiscard]] std::optional<LogIndex> get_durable_index() const {
    return persistence_ ? persistence_->get_durable_index() : get_last_index();
  }

  /// While it is not null, `replay_log` receives every applied entry.
  void set_replay_log(std::unique_ptr<ReplayLog> replay_log) { replay_log_ = std::move(replay_log); }
  [[nodiscard]] const ReplayLog* get_replay_log() const { return replay_log_.get(); }

  [[nodiscard]] RangeState& get_state() { return state_; }
  [[nodiscard]] const RangeState& get_state() const { return state_; }
  [[nodiscard]] LogIndex get_applied_index() const { return applied_index_; }
  [[nodiscard]] LogIndex get_last_index() const { return applied_index_ + retained_.size(); }
  [[nodiscard]] size_t get_retained_bytes() const { return retained_bytes_.get_total_bytes(); }
  [[nodiscard]] size_t get_retained_bytes(RequestClass request_class) const {
    return retained_bytes_.get_bytes(request_class);
  }
  [[nodiscard]] const Buffer& get_entry(LogIndex index) const { return retained_[index - applied_index_ - 1].frame; }

  /// Returns the retained entry at `index` as a frame to send in `epoch`.
  [[nodiscard]] Buffer stamp_entry(LogIndex index, Epoch epoch) const {
    const Buffer& entry = get_entry(index);
    if (get_header<RequestHeader>(entry).epoch == epoch) return entry;
    Buffer copy = Buffer::copy_from(entry.get_bytes());
    get_header<RequestHeader>(copy).epoch = epoch;
    return copy;
  }

  /// Ignores an entry that is not the next one. The participants' logs are prefixes of one log, so such an entry is
  /// a repeat, or follows a gap that the next SYNC fills.
  bool try_append(Buffer entry) {
    if (get_header<RequestHeader>(entry).index != get_last_index() + 1) return false;
    retained_bytes_.add_request(entry);
    retained_.push_back(retain_entry(std::move(entry)));
    if (persistence_) persistence_->append_entry(retained_.back().frame);
    if (background_writer_ != nullptr) background_writer_->append_entry(retained_.back().frame);
    return true;
  }

  /// Applies and releases the entries up to `index`, calling `observer(entry, outcome)` after each.
  template <class Observer>
  void apply_entries(LogIndex index, const Observer& observer) {
    while (applied_index_ < index && !retained_.empty()) {
      auto [entry, reservation] = std::move(retained_.front());
      retained_.pop_front();
      retained_bytes_.remove_request(entry);
      ++applied_index_;
      if (replay_log_) replay_log_->append_entry(entry);
      if (follower_ != nullptr) follower_->prepare_entry(entry);
      observer(entry, state_.apply_entry(entry, std::move(reservation)));
      if (follower_ != nullptr) follower_->handle_applied_entry(entry);
    }
  }

  void apply_entries(LogIndex index) {
    apply_entries(index, [](const Buffer&, const Outcome&) {});
  }

  /// Replaces the retained entry at the same index, if there is one. Only outside a chain.
  void replace_entry(Buffer entry) {
    const LogIndex index = get_header<RequestHeader>(entry).index;
    if (index <= applied_index_ || index > get_last_index()) return;
    retained_bytes_.remove_request(get_entry(index));
    retained_bytes_.add_request(entry);
    retained_[index - applied_index_ - 1] = retain_entry(std::move(entry));
  }

  /// Only outside a chain.
  void discard_retained_entries() {
    retained_.clear();
    retained_bytes_ = {};
  }

 private:
  struct RetainedEntry {
    Buffer frame;
    RowReservation reservation;
  };

  RetainedEntry retain_entry(Buffer entry) {
    RowReservation reservation = state_.reservations.reserve_rows(entry);
    return {std::move(entry), std::move(reservation)};
  }

  RangeState state_;
  LogIndex applied_index_;
  std::deque<RetainedEntry> retained_;
  RequestBytes retained_bytes_;
  LogFollower* follower_ = nullptr;
  std::unique_ptr<LogPersistence> persistence_;
  LogPersistence* background_writer_ = nullptr;
  std::unique_ptr<ReplayLog> replay_log_;
};

}  // namespace chainps
