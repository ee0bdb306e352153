// The part of PushQueue that lets the pushes of other workers pass those whose payloads are on a slow link.
#include <algorithm>

#include "base/test_hooks.h"
#include "chain/push_queue.h"
#include "wire/sections.h"

namespace chainps {

uint64_t PushQueue::estimate_push_bytes(const RequestHeader& fragment, double row_bytes) const {
  return static_cast<uint64_t>(row_bytes * fragment.total_row_count * replies_.get_arc().get_share());
}

bool PushQueue::fits_bypass(const RequestHeader& fragment, double row_bytes, const Limits& limits) const {
  // Like every other limit, it admits one fragment however low it is.
  const uint64_t min_limit_bytes = fragment.is_extra_fragment() ? 0 : kTargetRequestBytes / 4;
  return estimate_push_bytes(fragment, row_bytes) <= std::max(limits.bypass_bytes / 2, min_limit_bytes);
}

void PushQueue::record_arrival(const Buffer& fragment, const FragmentKey& key, const Limits& limits) {
  const auto& header = get_header<RequestHeader>(fragment);
  const std::optional<Duration> start_time = header.get_push_start_time();
  const Duration age = start_time ? bypass_.measure_push_age(*start_time) : Duration{};
  const bool is_known = bypass_.find_sender(header.worker) != nullptr;
  QueueBypass::Sender& sender = bypass_.record_delay(header.worker, {});
  if (std::exchange(sender.sequence, header.sequence) != header.sequence)
    sender.push_arrival_time = server_.transport.get_time();
  if (is_announcement(fragment)) {
    if (!is_known) bypass_.record_delay(header.worker, age);
    return;
  }
  sender.row_bytes = static_cast<double>(fragment.size()) / std::max(static_cast<double>(count_rows(fragment)), 1.0);
  const auto request = requested_.find(key);
  const bool was_requested = request != requested_.end();
  // An extra fragment may have waited for its window, and so for this queue.
  if (!was_requested && header.is_extra_fragment() && fits_bypass(header, sender.row_bytes, limits)) return;
  sender.payload_delay = was_requested ? server_.transport.get_time() - request->second.start_time : age;
  bypass_.record_delay(header.worker, sender.payload_delay);
}

bool PushQueue::is_bypass_open(const Limits& limits) const {
  // A repair needs that memory, and makes all payloads late.
  const auto has_joiners = [](const RangeConfig& range) { return !range.joiners.empty(); };
  // Each new epoch would otherwise add the bytes of another bypass.
  return bypass_.has_slow_senders() && limits.bypass_bytes > 0 && get_held_bytes() < limits.push_bytes &&
         std::ranges::none_of(server_.map.ranges, has_joiners) && !is_bug_seeded("slow_senders_block_the_queue") &&
         !is_bug_seeded("pipelined_pushes_fill_the_queue");
}

// A push that other heads keep out of their bypasses stays in this one until the queues complete it. Only workers whose
// last push has not done so may therefore fill more than half of it.
uint64_t PushQueue::compute_bypass_limit(const RequestHeader& fragment, const Limits& limits) const {
  if (bypass_.contains_push(fragment, request_class_)) return limits.bypass_bytes;
  const QueueBypass::Sender* sender = bypass_.find_sender(fragment.worker);
  if (sender == nullptr || server_.transport.get_time() < sender->slow_deadline ||
      is_pipelined_fragment(log_, fragment) || !fits_bypass(fragment, sender->row_bytes, limits)) {
    return 0;
  }
  // As in the queue, a reserve lets the late fragments of admitted pushes complete them.
  const bool is_late = fragment.get_push_start_time().value_or(Duration{}) <= bypass_.get_latest_start_time();
  if (sender->is_proven) return limits.bypass_bytes - (is_late ? 0 : limits.bypass_bytes / 4);
  // Each leaves space for a smaller push.
  const uint64_t limit_bytes = limits.bypass_bytes / 2;
  return limit_bytes - std::min(limit_bytes, 2 * estimate_push_bytes(fragment, sender->row_bytes)) + 1;
}

void PushQueue::bypass_queue(Buffer fragment) {
  record_probe("fragment_bypasses_queue");
  const auto& header = get_header<RequestHeader>(fragment);
  const QueueBypass::Sender* sender = bypass_.find_sender(header.worker);
  const bool may_grow = sender != nullptr && request_class_ == RequestClass::kLargeFragment;
  bypass_.add_fragment(fragment, may_grow ? estimate_push_bytes(header, sender->row_bytes) : 0);
  next_stage_.submit_request(std::move(fragment));
}

void PushQueue::bypass_slow_senders(const Limits& limits) {
  const TimePoint now = server_.transport.get_time();
  if (now < next_bypass_time_ || !is_bypass_open(limits)) return;
  next_bypass_time_ = now + kScanIntervalPerFragment * (waiting_.size() + discarded_.size() + requested_.size());

  struct Candidate {
    FragmentKey key;
    Fragments* fragments = nullptr;
  };
  std::vector<Candidate> candidates;
  for (Fragments* fragments : {&waiting_, &discarded_, &requested_}) {
    for (const auto& [key, fragment] : *fragments) {
      if (compute_bypass_limit(get_header<RequestHeader>(fragment.frame), limits) > 0)
        candidates.push_back({key, fragments});
    }
  }
  std::ranges::sort(candidates, {}, &Candidate::key);
  uint64_t absent_bytes = 0;
  for (const auto& [key, fragments] : candidates) {
    const auto position = fragments->find(key);
    if (position == fragments->end()) continue;
    const uint64_t limit_bytes = compute_bypass_limit(get_header<RequestHeader>(position->second.frame), limits);
    if (bypass_.get_reserved_bytes(request_class_) + absent_bytes >= limit_bytes) continue;
    if (fragments != &waiting_) absent_bytes += position->second.byte_count;
    if (fragments == &waiting_) {
      bypass_queue(take_fragment(waiting_, position));
    } else if (fragments == &discarded_) {
      request_fragment(position);
    }
  }
}

}  // namespace chainps
