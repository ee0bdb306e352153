#include "chain/push_queue.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/test_hooks.h"
#include "wire/sections.h"

namespace chainps {
namespace {

/// After this long without a fragment in flight, the current push seems to wait for another range.
constexpr Duration kPushStallTimeout = 250ms;
/// If no manager has begun to abort it by then, another push is staged beside it.
constexpr Duration kPreemptionTimeout = 5s;
/// The same after a FENCE, whose sender may have died. A worker whose other fragments wait in a queue does not notice
/// it.
constexpr Duration kFencedPreemptionTimeout = 10s;
/// Of a push that was staged before this epoch. Every waiting push counts as older.
constexpr Duration kUnknownStartTime = Duration::max();
/// A client learns of a start time that is later than that of its push by more than this.
constexpr Duration kToleratedClockSkew = 100ms;
/// Heads may order a push with an estimated start time differently. Then no older push waits, and yet one must yield.
constexpr Duration kUncertainOrderTimeout = 3s;
/// The notices that a fragment waits precede the timeouts after which its client would send it again.
constexpr Duration kFirstNoticeDelay = 200ms;
/// How long the space for a discarded fragment stays reserved after its request.
constexpr Duration kReservationTimeout = 1s;
constexpr Duration kMaxReservationTimeout = 5s;
/// The header of a discarded fragment takes a quarter of this.
constexpr uint64_t kWaitingBytesPerHeader = kKiB;
constexpr uint64_t kMinDiscardedCount = 512;

/// Returns the size of the `fragments` before `key`. It stops counting at `max_bytes`.
template <class Fragments>
uint64_t count_bytes_before(const Fragments& fragments, const typename Fragments::key_type& key, uint64_t max_bytes) {
  uint64_t byte_count = 0;
  for (auto next = fragments.begin(); next != fragments.end() && next->first < key && byte_count < max_bytes; ++next)
    byte_count += next->second.byte_count;
  return byte_count;
}

}  // namespace

// Large fragments yield to the small ones, but not the reverse, so that a large push delays no other worker's steps.
uint64_t PushQueue::get_in_flight_bytes() const {
  const bool is_small = request_class_ == RequestClass::kSmallFragment;
  return (is_small ? log_.get_retained_bytes(request_class_) : log_.get_retained_bytes()) +
         next_stage_.get_deferred_bytes();
}

uint64_t PushQueue::get_held_bytes() const {
  const SessionTable& sessions = log_.get_state().sessions;
  const bool is_small = request_class_ == RequestClass::kSmallFragment;
  return get_in_flight_bytes() + (is_small ? sessions.get_staged_bytes(request_class_) : sessions.get_staged_bytes());
}

uint64_t PushQueue::get_pending_bytes() const {
  const bool is_small = request_class_ == RequestClass::kSmallFragment;
  const uint64_t held_bytes = get_held_bytes();
  const uint64_t bypass_bytes =
      bypass_.get_bytes(RequestClass::kSmallFragment) + (is_small ? 0 : bypass_.get_bytes(request_class_));
  return held_bytes - std::min(held_bytes, bypass_bytes);
}

bool is_pipelined_fragment(const RangeLog& log, const RequestHeader& fragment) {
  return fragment.sequence > fragment.commit.sequence + 1 &&
         fragment.sequence > log.get_state().sessions.get_commit(fragment.worker).sequence + 1;
}

namespace {

// Invariant: pipelined pushes leave a part of `new_push_bytes` free. Those of a worker on a slow link stay staged for
// long, and would otherwise make every other worker's small push wait for that link.
PushQueue::Limits select_fragment_limits(const RangeLog& log, const Buffer& fragment, PushQueue::Limits limits) {
  if (is_large_fragment(fragment) || !is_pipelined_fragment(log, get_header<RequestHeader>(fragment))) return limits;
  if (is_bug_seeded("pipelined_pushes_fill_the_queue")) return limits;
  limits.overtaking_bytes = limits.new_push_bytes - limits.new_push_bytes / 4;
  limits.pending_bytes = limits.new_push_bytes - limits.new_push_bytes / 8 * 3;
  limits.new_push_bytes = limits.new_push_bytes - limits.new_push_bytes / 8 * 5;
  return limits;
}

}  // namespace

bool PushQueue::can_skip_queue(const Buffer& fragment) const {
  const Limits limits = compute_limits_();
  const auto& header = get_header<RequestHeader>(fragment);
  const bool is_idle = waiting_.empty() && discarded_.empty() && requested_.empty();
  const bool has_room = get_pending_bytes() < select_fragment_limits(log_, fragment, limits).new_push_bytes &&
                        get_in_flight_bytes() < limits.in_flight_bytes;
  // A worker's oldest push passes the pipelined ones that wait at their lower limits.
  const bool may_pass = request_class_ == RequestClass::kSmallFragment && !is_pipelined_fragment(log_, header) &&
                        !waiting_.empty() &&
                        is_pipelined_fragment(log_, get_header<RequestHeader>(waiting_.begin()->second.frame));
  return has_room && (may_pass || (is_idle && !header.get_push_start_time()));
}

void PushQueue::submit_fragment(Buffer fragment) {
  if (can_skip_queue(fragment)) return next_stage_.submit_request(std::move(fragment));
  if (const auto& header = get_header<RequestHeader>(fragment); !header.get_push_start_time()) {
    // A push without a start time precedes all others, so its client is told to state one from now on.
    record_probe("fragment_without_start_time_waits");
    replies_.report_later_push(header, latest_start_time_);
    deliver_commit(header);
  }
  queue_fragment(std::move(fragment));
}

void PushQueue::queue_fragment(Buffer fragment, std::optional<Duration> estimated_start_time) {
  const Limits limits = compute_limits_();
  const TimePoint now = server_.transport.get_time();
  const auto& header = get_header<RequestHeader>(fragment);
  const FragmentKey key = get_fragment_key(header, estimated_start_time);
  record_arrival(fragment, key, limits);
  prepare_insertion(header, key);
  if ((has_waiting_fragments() || !requested_.empty()) && is_bypass_open(limits) &&
      bypass_.get_reserved_bytes(request_class_) < compute_bypass_limit(header, limits)) {
    return bypass_queue(std::move(fragment));
  }
  const size_t byte_count = fragment.size();
  waiting_bytes_ += byte_count;
  waiting_[key] = {std::move(fragment), byte_count, now, now + kFirstNoticeDelay};
  discard_excess_fragments(limits);
  admit_waiting_fragments(limits);
}

void PushQueue::deliver_commit(const RequestHeader& fragment) {
  if (log_.get_state().sessions.get_commit(fragment.worker).sequence >= fragment.commit.sequence) return;
  next_stage_.submit_request(allocate_frame(RequestHeader{.range = fragment.range,
                                                          .operation = Operation::kCommit,
                                                          .flags = kNoReply,
                                                          .arc = replies_.get_arc(),
                                                          .worker = fragment.worker,
                                                          .commit = fragment.commit},
                                            0));
}

void PushQueue::submit_announcement(const Buffer& announcement) {
  const auto& header = get_header<RequestHeader>(announcement);
  const FragmentKey key = get_fragment_key(header);
  if (const auto position = waiting_.find(key); position != waiting_.end()) {
    // The client has repeated a request whose payload is here.
    const auto& original = get_header<RequestHeader>(position->second.frame);
    if (original.client == header.client && original.request_id == header.request_id &&
        original.get_gateway() == header.get_gateway()) {
      return replies_.report_later_push(header, latest_start_time_);
    }
  }
  if (!header.get_push_start_time()) deliver_commit(header);
  record_arrival(announcement, key, compute_limits_());
  queue_header(announcement, get_fragment_bytes(announcement));
}

void PushQueue::queue_header(const Buffer& header, size_t byte_count, std::optional<Duration> estimated_start_time) {
  const FragmentKey key = get_fragment_key(get_header<RequestHeader>(header), estimated_start_time);
  prepare_insertion(get_header<RequestHeader>(header), key);
  discarded_[key] = {header.compact(), byte_count, server_.transport.get_time()};
  const Limits limits = compute_limits_();
  admit_waiting_fragments(limits);
  discard_excess_fragments(limits);
  if (const auto position = discarded_.find(key); position != discarded_.end())
    report_wait(position->second, /*is_discarded=*/true);
}

PushQueue::FragmentKey PushQueue::get_fragment_key(const RequestHeader& fragment,
                                                   std::optional<Duration> estimated_start_time) {
  const Duration start_time = estimated_start_time.value_or(fragment.get_push_start_time().value_or(Duration{}));
  return {{start_time, fragment.worker, fragment.sequence, estimated_start_time.has_value()},
          fragment.fragment_index,
          fragment.arc};
}

bool PushQueue::supports_announcements(const Buffer& fragment) const {
  return is_announcement(fragment) ||
         server_.clients.get_protocol_version(get_header<RequestHeader>(fragment).client) >= kAnnouncementVersion;
}

void PushQueue::report_wait(QueuedFragment& fragment, bool is_discarded) const {
  const TimePoint now = server_.transport.get_time();
  fragment.notice_time = now + kQueueNoticeInterval;
  const auto& header = get_header<RequestHeader>(fragment.frame);
  server_.clients.report_queue_delay(header.client, now - fragment.start_time);
  if (is_discarded && supports_announcements(fragment.frame))
    return replies_.refuse_request(fragment.frame, {ReplyCode::kDeferred});
  replies_.report_later_push(header, latest_start_time_);
}

void PushQueue::prepare_insertion(const RequestHeader& header, const FragmentKey& key) {
  if (const std::optional<Duration> start_time = header.get_push_start_time()) {
    latest_start_time_ = std::max(latest_start_time_, *start_time);
    if (latest_start_time_ - *start_time > kToleratedClockSkew) replies_.report_later_push(header, latest_start_time_);
  }
  for (Fragments* fragments : {&waiting_, &discarded_, &requested_}) {
    const auto position = fragments->find(key);
    if (position == fragments->end()) continue;
    const Buffer replaced = take_fragment(*fragments, position);
    const auto& other = get_header<RequestHeader>(replaced);
    const bool is_same_request = other.client == header.client && other.request_id == header.request_id;
    if (!is_same_request && fragments != &requested_) replies_.refuse_request(replaced, {ReplyCode::kRetry});
  }
}

Buffer PushQueue::take_fragment(Fragments& fragments, Fragments::iterator position) {
  if (&fragments != &discarded_) waiting_bytes_ -= position->second.byte_count;
  Buffer frame = std::move(position->second.frame);
  fragments.erase(position);
  return frame;
}

void PushQueue::discard_excess_fragments(const Limits& limits) {
  while (waiting_bytes_ > limits.waiting_bytes && waiting_.size() > 1) {
    record_probe("waiting_fragment_discarded");
    auto position = std::prev(waiting_.end());
    // Invariant: the push with the turn keeps a fragment. Older ones, which wait for it, could fill the queue.
    if (position->first.push == current_push_ && std::prev(position)->first.push != current_push_) --position;
    auto node = waiting_.extract(position);
    waiting_bytes_ -= node.mapped().byte_count;
    node.mapped().frame = node.mapped().frame.slice(0, sizeof(RequestHeader)).compact();
    report_wait(node.mapped(), /*is_discarded=*/true);
    discarded_.insert(std::move(node));
  }
  // The headers take memory too.
  while (discarded_.size() > std::max(limits.waiting_bytes / kWaitingBytesPerHeader, kMinDiscardedCount))
    replies_.refuse_request(take_fragment(discarded_, std::prev(discarded_.end())), {ReplyCode::kRetry});
}

uint64_t PushQueue::count_absent_bytes(const PushKey& push, uint64_t max_bytes) const {
  const auto is_pipelined = [this](const PushKey& key) {
    return request_class_ == RequestClass::kSmallFragment &&
           key.sequence > log_.get_state().sessions.get_commit(key.worker).sequence + 1;
  };
  uint64_t byte_count = 0;
  for (const Fragments* fragments : {&requested_, &discarded_}) {
    for (const auto& [key, fragment] : *fragments) {
      if (key.push >= push || byte_count >= max_bytes) break;
      // A worker's oldest push passes the pipelined ones, whose payloads may be on a slow link.
      if (!is_pipelined(key.push) || is_pipelined(push)) byte_count += fragment.byte_count;
    }
  }
  return byte_count;
}

void PushQueue::request_discarded_fragments(const Limits& limits) {
  while (!discarded_.empty()) {
    auto position = discarded_.lower_bound({current_push_});
    const bool has_turn = position != discarded_.end() && position->first.push == current_push_;
    if (!has_turn) position = discarded_.begin();
    // Invariant: the fragments that fill the queue never keep out one that they wait for.
    const bool is_awaited = has_turn || waiting_.empty() || position->first < waiting_.begin()->first;
    // The youngest leaves space for the next fragments of older pushes, each of which would otherwise displace it.
    const auto precedes_position = [&](const Fragments& fragments) {
      return fragments.empty() || fragments.rbegin()->first < position->first;
    };
    const bool is_youngest = !is_awaited && waiting_.begin()->first.fragment_index > 0 && precedes_position(waiting_) &&
                             precedes_position(requested_);
    const auto has_space = [&](uint64_t byte_count) {
      return byte_count + position->second.byte_count <= limits.waiting_bytes / (is_youngest ? 2 : 1);
    };
    if (!has_space(waiting_bytes_) && !(is_awaited && requested_.empty())) {
      if (waiting_.empty() || waiting_.rbegin()->first < position->first) return;
      // It displaces a younger fragment.
      const uint64_t requested_bytes = count_bytes_before(requested_, {{Duration::max()}}, limits.waiting_bytes);
      if (!has_space(requested_bytes + count_bytes_before(waiting_, position->first, limits.waiting_bytes))) return;
    }
    request_fragment(position);
  }
}

void PushQueue::request_fragment(Fragments::iterator discarded_position) {
  auto node = discarded_.extract(discarded_position);
  const Buffer& frame = node.mapped().frame;
  replies_.refuse_request(frame, {supports_announcements(frame) ? ReplyCode::kSendFragment : ReplyCode::kApplying});
  node.mapped().start_time = server_.transport.get_time();
  waiting_bytes_ += node.mapped().byte_count;
  requested_.insert(std::move(node));
}

bool PushQueue::is_current_push_in_flight() const {
  for (LogIndex index = log_.get_applied_index() + 1; index <= log_.get_last_index(); ++index) {
    const auto& header = get_header<RequestHeader>(log_.get_entry(index));
    if (header.worker == current_push_.worker && header.sequence == current_push_.sequence) return true;
  }
  return next_stage_.get_deferred_bytes() > 0;
}

const SessionRecord* PushQueue::find_staging_session(const PushKey& push, const Ballot& ballot) const {
  const SessionRecord* record = log_.get_state().sessions.find_staging_record(push.worker, push.sequence);
  return record != nullptr && (record->ballot == ballot || !record->is_open) ? record : nullptr;
}

void PushQueue::forget_finished_pushes() {
  std::erase_if(admitted_pushes_, [this](const auto& entry) {
    const auto& [key, push] = entry;
    return push.last_index <= log_.get_applied_index() && find_staging_session(key, push.ballot) == nullptr;
  });
}

std::optional<WorkerId> PushQueue::find_blocking_worker() const {
  if (waiting_.empty() || get_stall_duration() <= kPushStallTimeout || find_current_session() == nullptr ||
      is_bug_seeded("no_push_preemption")) {
    return std::nullopt;
  }
  const auto is_estimated = [](const auto& entry) { return entry.first.push.is_estimated; };
  const bool may_be_deadlocked = get_stall_duration() > kUncertainOrderTimeout &&
                                 (current_push_.is_estimated || std::ranges::any_of(waiting_, is_estimated) ||
                                  std::ranges::any_of(discarded_, is_estimated));
  if (!has_older_push() && !may_be_deadlocked) return std::nullopt;
  record_probe("push_blocks_older_push");
  return current_push_.worker;
}

void PushQueue::add_waiting_sessions(std::vector<SessionRecord>& sessions) const {
  for (const auto& [key, fragment] : waiting_) {
    const auto& header = get_header<RequestHeader>(fragment.frame);
    if (sessions.empty() || sessions.back().worker != header.worker)
      sessions.push_back({header.worker, to_underlying(header.client)});
  }
}

// Each new epoch would otherwise stage one more large push.
void PushQueue::adopt_staged_push() {
  if (current_push_ == PushKey{} && request_class_ == RequestClass::kLargeFragment) {
    const Buffer fragment = log_.get_state().sessions.find_largest_push().fragment;
    if (fragment.empty() || !is_large_fragment(fragment)) return;
    const auto& header = get_header<RequestHeader>(fragment);
    const auto is_same_push = [&](const auto& entry) {
      return entry.first.worker == header.worker && entry.first.sequence == header.sequence;
    };
    if (std::ranges::any_of(admitted_pushes_, is_same_push)) return;
    current_push_ = {kUnknownStartTime, header.worker, header.sequence};
    current_ballot_ = header.ballot;
    current_push_time_ = server_.transport.get_time();
  }
  if (current_push_.start_time != kUnknownStartTime) return;
  for (const auto& [key, fragment] : waiting_) {
    if (key.push.worker == current_push_.worker && key.push.sequence == current_push_.sequence)
      current_push_ = key.push;
  }
}

bool PushQueue::try_preempt_current_push(const SessionRecord& session, const Limits& limits) {
  if (is_bug_seeded("no_push_preemption")) return false;
  if (has_older_push() && get_pending_bytes() < limits.overtaking_bytes) return true;
  if (!session.is_open && is_bug_seeded("fenced_push_is_never_preempted")) return false;
  if (get_stall_duration() <= (session.is_open ? kPreemptionTimeout : kFencedPreemptionTimeout)) return false;
  if (!has_older_push()) {
    if (get_pending_bytes() >= limits.preemption_bytes || is_bug_seeded("oldest_push_is_never_preempted")) return false;
    // All admitted pushes have stalled for as long, and each would otherwise claim the turn for another timeout.
    record_probe("oldest_push_preempted");
    admitted_pushes_.clear();
  }
  record_probe("push_preempted");
  return true;
}

PushQueue::Fragments::iterator PushQueue::select_fragment_by_turn(const Limits& limits) {
  const TimePoint now = server_.transport.get_time();
  adopt_staged_push();
  // Invariant: no push waits for a later one of its own worker, which commits only after it. A gateway or a retry can
  // let the later one arrive first, and would do so again after a recovery.
  const PushKey& oldest_push = waiting_.begin()->first.push;
  if (oldest_push.worker == current_push_.worker && oldest_push.sequence < current_push_.sequence &&
      !is_bug_seeded("later_push_keeps_its_turn")) {
    record_probe("push_overtakes_its_successor");
    current_push_ = oldest_push;
  }
  auto position = waiting_.lower_bound({current_push_});
  if (position == waiting_.end() || position->first.push != current_push_) {
    if (is_current_push_in_flight()) {
      current_push_time_ = now;
      return waiting_.end();
    }
    // The turn would have to be taken back once the payload of an older push arrives.
    if (count_absent_bytes(oldest_push, 1) > 0) return waiting_.end();
    if (const SessionRecord* session = find_current_session()) {
      if (!try_preempt_current_push(*session, limits)) return waiting_.end();
    } else if (forget_finished_pushes(); !admitted_pushes_.empty() && admitted_pushes_.begin()->first < oldest_push) {
      // An older push is between two fragments. If a younger one overtook it here only, one would have to be aborted.
      record_probe("older_push_keeps_its_turn");
      current_push_ = admitted_pushes_.begin()->first;
      current_ballot_ = admitted_pushes_.begin()->second.ballot;
      current_push_time_ = now;
      return waiting_.end();
    }
    position = waiting_.begin();
    current_push_ = position->first.push;
  }
  current_push_time_ = now;
  current_ballot_ = get_header<RequestHeader>(position->second.frame).ballot;
  // One fragment is admitted however full the log is, so that small pushes do not starve a large one.
  const bool has_room =
      limits.pending_bytes > 0 && (get_in_flight_bytes() < limits.pending_bytes || !is_current_push_in_flight());
  return has_room ? position : waiting_.end();
}

PushQueue::Fragments::iterator PushQueue::select_fragment(const Limits& limits) {
  const uint64_t retained_bytes = log_.get_retained_bytes(request_class_);
  const uint64_t class_bytes = retained_bytes - std::min<uint64_t>(retained_bytes, bypass_.get_bytes(request_class_));
  if (waiting_.empty() || (class_bytes > 0 && class_bytes >= limits.in_flight_bytes)) return waiting_.end();
  const PushKey& push = waiting_.begin()->first.push;
  const bool is_late =
      push.start_time == Duration{} || (!admitted_pushes_.empty() && push <= admitted_pushes_.rbegin()->first);
  const Limits own_limits = select_fragment_limits(log_, waiting_.begin()->second.frame, limits);
  const uint64_t limit_bytes = is_late ? own_limits.pending_bytes : own_limits.new_push_bytes;
  const bool has_room = get_pending_bytes() + count_absent_bytes(push, limit_bytes) < limit_bytes;
  return has_room ? waiting_.begin() : select_fragment_by_turn(own_limits);
}

uint64_t PushQueue::find_excessive_push_bytes(const Buffer& fragment, const Limits& limits) const {
  if (get_held_bytes() <= limits.push_bytes) return 0;
  const auto& header = get_header<RequestHeader>(fragment);
  const uint64_t byte_count = log_.get_state().sessions.count_push_bytes(header.worker, header.sequence);
  if (byte_count <= limits.push_bytes) return 0;
  // A few wide rows spread unevenly over the ranges, but evenly over a server's. If the whole push fits, a range may
  // therefore exceed its share by what chance explains.
  constexpr double kToleratedDeviations = 5;
  const auto row_bytes =
      static_cast<double>(fragment.size()) / std::max(static_cast<double>(count_rows(fragment)), 1.0);
  const auto limit_bytes = static_cast<double>(limits.push_bytes);
  const bool is_uneven = row_bytes * header.total_row_count * replies_.get_arc().get_share() <= limit_bytes &&
                         static_cast<double>(byte_count) <=
                             limit_bytes + row_bytes + kToleratedDeviations * std::sqrt(limit_bytes * row_bytes);
  return is_uneven ? 0 : byte_count;
}

void PushQueue::admit_waiting_fragments(const Limits& limits) {
  // A raised limit must not release more in one loop iteration than a few requests.
  for (size_t admitted_bytes = 0; admitted_bytes < kMaxRequestBytes;) {
    const auto position = select_fragment(limits);
    if (position == waiting_.end()) break;
    admitted_bytes += position->second.byte_count;
    if (const uint64_t push_bytes = find_excessive_push_bytes(position->second.frame, limits); push_bytes > 0) {
      record_probe("push_exceeds_spare_memory");
      replies_.refuse_request(
          take_fragment(waiting_, position),
          {ReplyCode::kMemoryLimit,
           fmt::format("the push has over {} bytes for one range, whose servers have memory for {} beside their rows: "
                       "send smaller pushes, add servers, or raise --memory-limit",
                       push_bytes, limits.push_bytes)});
      continue;
    }
    // A push that states no start time has no turn to keep.
    const auto& header = get_header<RequestHeader>(position->second.frame);
    if (header.get_push_start_time() || position->first.push.is_estimated)
      admitted_pushes_[position->first.push] = {header.ballot, log_.get_last_index() + 1, server_.transport.get_time()};
    next_stage_.submit_request(take_fragment(waiting_, position));
  }
  request_discarded_fragments(limits);
  if (!has_waiting_fragments()) return;
  record_probe("fragment_waits_for_disk");
  poll_timer_.fire_within(kPollInterval);
}

void PushQueue::handle_poll() {
  const Limits limits = compute_limits_();
  bypass_.forget_finished_pushes();
  admit_waiting_fragments(limits);
  bypass_slow_senders(limits);
}

void PushQueue::refuse_waiting_fragments() {
  for (Fragments* fragments : {&waiting_, &discarded_}) {
    while (!fragments->empty())
      replies_.refuse_request(take_fragment(*fragments, fragments->begin()), {ReplyCode::kRetry});
  }
}

void PushQueue::handle_tick() {
  const TimePoint now = server_.transport.get_time();
  forget_finished_pushes();
  if (has_waiting_fragments() && get_in_flight_bytes() == 0) {
    if (find_current_session() != nullptr) bypass_.record_stall(get_stall_duration());
    for (const auto& [key, push] : admitted_pushes_) bypass_.record_stall(now - push.admission_time);
  }
  for (auto next = requested_.begin(); next != requested_.end();) {
    const auto position = next++;
    const Duration delay = now - position->second.start_time;
    if (delay <= QueueBypass::kLatePayloadDelay) continue;
    // The fragments of a large push on a slow link would otherwise arrive after their reservations, and be discarded
    // again.
    const Duration last_delay = bypass_.record_delay(position->first.push.worker, delay).payload_delay;
    const Duration max_timeout = position->first.fragment_index > 0 ? kMaxReservationTimeout : kReservationTimeout;
    if (delay >= std::clamp(2 * last_delay, kReservationTimeout, max_timeout)) take_fragment(requested_, position);
  }
  for (Fragments* fragments : {&waiting_, &discarded_}) {
    for (auto next = fragments->begin(); next != fragments->end();) {
      const auto position = next++;
      QueuedFragment& fragment = position->second;
      // The push of each dead worker would hold up the queue until a manager has recovered it.
      if (!server_.clients.is_active(get_header<RequestHeader>(fragment.frame).client)) {
        replies_.refuse_request(take_fragment(*fragments, position), {ReplyCode::kRetry});
      } else if (fragment.notice_time <= now) {
        fragment.frame = fragment.frame.compact();  // It would keep the blocks of other fragments allocated.
        report_wait(fragment, fragments == &discarded_);
      }
    }
  }
}

}  // namespace chainps
