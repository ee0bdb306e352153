#include "chain/queue_bypass.h"

#include <algorithm>

#include "base/containers.h"

namespace chainps {
namespace {

constexpr int kSlowDurationFactor = 4;
constexpr Duration kMaxCountedDelay = 15s;
constexpr Duration kSenderRetention = kSlowDurationFactor * kMaxCountedDelay;
constexpr Duration kSenderSweepInterval = 1s;

Duration compute_slow_duration(Duration delay) { return kSlowDurationFactor * std::min(delay, kMaxCountedDelay); }

}  // namespace

void QueueBypass::add_fragment(const Buffer& fragment, size_t push_bytes) {
  const auto& header = get_header<RequestHeader>(fragment);
  const RequestClass request_class = classify_request(fragment);
  const Push new_push{header.get_push_start_time().value_or(Duration{})};
  Push& push = pushes_.try_emplace({header.worker, header.sequence, request_class}, new_push).first->second;
  push.last_index = log_.get_last_index() + 1;
  if (const std::pair key(header.fragment_index, header.arc); !contains_value(push.fragments, key)) {
    push.fragments.push_back(key);
    push.byte_count += fragment.size();
    byte_counts_[to_underlying(request_class)] += fragment.size();
  }
  const size_t reserved_bytes = std::max({push.reserved_bytes, push.byte_count, push_bytes});
  reserved_byte_counts_[to_underlying(request_class)] += reserved_bytes - push.reserved_bytes;
  push.reserved_bytes = reserved_bytes;
  latest_start_time_ = std::max(latest_start_time_, push.start_time);
}

void QueueBypass::forget_finished_pushes() {
  latest_start_time_ = {};
  std::erase_if(pushes_, [this](const auto& entry) {
    const auto& [worker, sequence, request_class] = entry.first;
    const Push& push = entry.second;
    if (push.last_index > log_.get_applied_index() ||
        log_.get_state().sessions.find_staging_record(worker, sequence) != nullptr) {
      latest_start_time_ = std::max(latest_start_time_, push.start_time);
      return false;
    }
    byte_counts_[to_underlying(request_class)] -= push.byte_count;
    reserved_byte_counts_[to_underlying(request_class)] -= push.reserved_bytes;
    if (const auto sender = senders_.find(worker); sender != senders_.end() && sender->second.sequence == sequence)
      sender->second.is_proven = transport_.get_time() - sender->second.push_arrival_time <= kLatePayloadDelay;
    return true;
  });
}

Duration QueueBypass::measure_push_age(Duration start_time) {
  start_time = std::min(start_time, Duration::max() / 4);  // No difference overflows.
  const Duration offset = transport_.get_time().time_since_epoch() - start_time;
  min_arrival_offset_ = std::min(min_arrival_offset_, offset);
  return std::clamp(transport_.get_wall_time() - start_time, Duration{}, offset - min_arrival_offset_);
}

QueueBypass::Sender& QueueBypass::record_delay(WorkerId worker, Duration delay) {
  Sender& sender = senders_[worker];
  sender.update_time = transport_.get_time();
  if (delay <= kLatePayloadDelay) return sender;
  sender.is_proven = false;
  sender.slow_deadline = std::max(sender.slow_deadline, sender.update_time + compute_slow_duration(delay));
  record_stall(delay);
  return sender;
}

void QueueBypass::record_stall(Duration duration) {
  if (duration > kLatePayloadDelay)
    slow_deadline_ = std::max(slow_deadline_, transport_.get_time() + compute_slow_duration(duration));
}

const QueueBypass::Sender* QueueBypass::find_sender(WorkerId worker) const {
  const auto found = senders_.find(worker);
  return found != senders_.end() ? &found->second : nullptr;
}

void QueueBypass::handle_tick() {
  forget_finished_pushes();
  const TimePoint now = transport_.get_time();
  if (now - sender_sweep_time_ < kSenderSweepInterval) return;
  sender_sweep_time_ = now;
  boost::unordered::erase_if(senders_,
                             [&](const auto& entry) { return now - entry.second.update_time > kSenderRetention; });
}

}  // namespace chainps
