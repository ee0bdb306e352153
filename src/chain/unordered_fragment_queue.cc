#include "chain/unordered_fragment_queue.h"

#include <algorithm>

#include "base/hash.h"
#include "base/test_hooks.h"

namespace chainps {
namespace {

/// The workers' oldest pushes may take this multiple of the limit of the pipelined ones.
constexpr uint64_t kOldestPushLimitFactor = 2;
/// The headers take at most half of the limit, but those of hundreds of workers always fit.
constexpr uint64_t kLimitBytesPerHeader = 512;
constexpr uint64_t kMinHeaderCount = 8192;
/// A worker that has not sent a requested payload by then has started a recovery, or the request was lost.
constexpr Duration kPayloadTimeout = 5s;
/// A range hears of no commit of a push that has no fragment on it, so it asks for the next after this time.
constexpr Duration kMinCommitTimeout = 100ms;
constexpr Duration kMaxCommitTimeout = 2s;
/// Far above the differences between the times at which the heads hear of one push, and between their clocks.
constexpr Duration kStartTimeResolution = 2s;
/// The PushQueue may hold a worker's fragment for long, and its repeats must get the same start time.
constexpr Duration kOrderedPushRetention = 1min;

}  // namespace

bool UnorderedFragmentQueue::is_unordered(const RequestHeader& small_fragment) const {
  return !small_fragment.get_push_start_time() &&
         server_.clients.get_protocol_version(small_fragment.client) < kAnnouncementVersion;
}

void UnorderedFragmentQueue::submit_fragment(Buffer fragment) {
  const RequestHeader header = get_header<RequestHeader>(fragment);
  const TimePoint now = server_.transport.get_time();
  const uint64_t limit_bytes = ordered_queue_.compute_limits().bypass_bytes;
  Worker& worker = workers_.try_emplace({header.worker, header.ballot}, Worker{.progress_time = now}).first->second;
  poll_timer_.fire_within(PushQueue::kPollInterval);
  const std::optional<DiscardedFragment> earlier = take_earlier_transmission(worker, header);
  const bool is_oldest = !is_pipelined_fragment(log_, header);
  const auto is_unrequested = [](const DiscardedFragment& other) { return !other.request_time; };
  const bool has_space =
      is_oldest || (earlier && earlier->request_time)
          ? bypass_.get_bytes(RequestClass::kSmallFragment) < kOldestPushLimitFactor * limit_bytes
          : count_reserved_bytes() < limit_bytes && std::ranges::none_of(worker.fragments, is_unrequested);
  const bool is_ordered = worker.ordered_sequence == header.sequence;
  if ((has_space && !is_ordered) || (is_oldest && is_bug_seeded("unordered_pushes_have_no_limit"))) {
    worker.progress_time = now;
    return ordered_queue_.bypass_queue(std::move(fragment));
  }
  ordered_queue_.deliver_commit(header);
  if (is_oldest) return ordered_queue_.queue_fragment(std::move(fragment), assign_start_time(worker, header));
  if (fragment_count_ >= std::max(limit_bytes / kLimitBytesPerHeader, kMinHeaderCount) ||
      is_bug_seeded("unordered_fragments_are_refused")) {
    return replies_.refuse_request(fragment, {ReplyCode::kRetry});
  }
  record_probe("unordered_fragment_discarded");
  const auto position = std::ranges::upper_bound(worker.fragments, header.sequence, {},
                                                 [](const DiscardedFragment& other) { return other.header.sequence; });
  worker.fragments.insert(position, {header, fragment.size(), earlier ? earlier->arrival_time : now});
  ++fragment_count_;
}

std::optional<UnorderedFragmentQueue::DiscardedFragment> UnorderedFragmentQueue::take_earlier_transmission(
    Worker& worker, const RequestHeader& header) {
  const auto position = std::ranges::find_if(worker.fragments, [&](const DiscardedFragment& other) {
    return other.header.sequence == header.sequence && other.header.arc == header.arc;
  });
  if (position == worker.fragments.end()) return std::nullopt;
  const DiscardedFragment earlier = take_fragment(worker, position - worker.fragments.begin());
  if (earlier.header.client != header.client || earlier.header.request_id != header.request_id)
    replies_.refuse_request(allocate_frame(earlier.header, 0), {ReplyCode::kRetry});
  return earlier;
}

UnorderedFragmentQueue::DiscardedFragment UnorderedFragmentQueue::take_fragment(Worker& worker, size_t index) {
  const DiscardedFragment fragment = worker.fragments[index];
  worker.fragments.erase(worker.fragments.begin() + static_cast<ptrdiff_t>(index));
  --fragment_count_;
  if (fragment.request_time) requested_bytes_ -= fragment.byte_count;
  return fragment;
}

void UnorderedFragmentQueue::refuse_fragments(Worker& worker) {
  while (!worker.fragments.empty())
    replies_.refuse_request(allocate_frame(take_fragment(worker, 0).header, 0), {ReplyCode::kRetry});
}

void UnorderedFragmentQueue::refuse_waiting_fragments() {
  for (auto& [key, worker] : workers_) refuse_fragments(worker);
  workers_.clear();
}

void UnorderedFragmentQueue::request_fragment(DiscardedFragment& fragment) {
  fragment.request_time = server_.transport.get_time();
  requested_bytes_ += fragment.byte_count;
  replies_.refuse_request(allocate_frame(fragment.header, 0), {ReplyCode::kApplying});
}

// All heads round the time down to the same value, unless they hear of the push on both sides of a multiple. Each
// worker has other multiples, so that no worker is always first.
Duration UnorderedFragmentQueue::assign_start_time(Worker& worker, const RequestHeader& header) const {
  worker.progress_time = server_.transport.get_time();
  if (std::exchange(worker.ordered_sequence, header.sequence) != header.sequence) {
    const Duration offset{mix_bits(to_underlying(header.worker)) % kStartTimeResolution.count()};
    const Duration now = server_.transport.get_wall_time();
    worker.estimated_start_time = now - (now + offset) % kStartTimeResolution;
  }
  return worker.estimated_start_time;
}

uint64_t UnorderedFragmentQueue::count_reserved_bytes() const {
  return bypass_.get_bytes(RequestClass::kSmallFragment) + requested_bytes_;
}

bool UnorderedFragmentQueue::has_predecessor(const Worker& worker, const RequestHeader& fragment) const {
  const SessionTable& sessions = log_.get_state().sessions;
  const uint64_t commit = std::max(sessions.get_commit(fragment.worker).sequence, fragment.commit.sequence);
  if (worker.ordered_sequence > commit && ordered_queue_.has_waiting_fragments()) return true;
  for (uint64_t sequence = commit + 1; sequence < std::min(fragment.sequence, commit + kMaxPendingPushes); ++sequence) {
    if (sessions.find_staging_record(fragment.worker, sequence) != nullptr) return true;
  }
  return false;
}

void UnorderedFragmentQueue::advance_worker(Worker& worker, uint64_t limit_bytes) {
  const TimePoint now = server_.transport.get_time();
  DiscardedFragment& first = worker.fragments.front();
  if (!server_.clients.is_active(first.header.client) || now - first.request_time.value_or(now) > kPayloadTimeout)
    return refuse_fragments(worker);
  server_.clients.report_queue_delay(first.header.client, now - first.arrival_time);
  if (first.request_time) return;
  if (!is_pipelined_fragment(log_, first.header)) {
    if (count_reserved_bytes() < kOldestPushLimitFactor * limit_bytes) return request_fragment(first);
    const DiscardedFragment fragment = take_fragment(worker, 0);
    return ordered_queue_.queue_header(allocate_frame(fragment.header, 0), fragment.byte_count,
                                       assign_start_time(worker, fragment.header));
  }
  if (now - worker.progress_time < std::clamp((now - first.arrival_time) / 2, kMinCommitTimeout, kMaxCommitTimeout))
    return;
  worker.progress_time = now;
  if (!has_predecessor(worker, first.header)) request_fragment(first);
}

void UnorderedFragmentQueue::request_fragments() {
  const TimePoint now = server_.transport.get_time();
  const uint64_t limit_bytes = ordered_queue_.compute_limits().bypass_bytes;
  bypass_.forget_finished_pushes();
  std::erase_if(workers_, [&](const auto& entry) {
    const auto& [key, worker] = entry;
    const bool is_ordered = worker.ordered_sequence > log_.get_state().sessions.get_commit(key.first).sequence;
    return worker.fragments.empty() && (!is_ordered || now - worker.progress_time > kOrderedPushRetention);
  });
  for (auto& [key, worker] : workers_) {
    if (!worker.fragments.empty()) advance_worker(worker, limit_bytes);
  }
  // The remaining space goes to each worker's next fragment, in the order of arrival.
  std::vector<DiscardedFragment*> candidates;
  for (auto& [key, worker] : workers_) {
    const auto next = std::ranges::find(worker.fragments, std::optional<TimePoint>{}, &DiscardedFragment::request_time);
    if (next != worker.fragments.end()) candidates.push_back(&*next);
  }
  std::ranges::stable_sort(candidates, {}, &DiscardedFragment::arrival_time);
  for (DiscardedFragment* fragment : candidates) {
    if (count_reserved_bytes() < limit_bytes) request_fragment(*fragment);
  }
  if (workers_.empty()) return;
  poll_timer_.fire_within(
      std::max<Duration>(PushQueue::kPollInterval, PushQueue::kScanIntervalPerFragment * workers_.size()));
}

}  // namespace chainps
