#include "chain/sibling_threads.h"

#include "base/test_hooks.h"
#include "wire/request.h"

namespace chainps {

SiblingThreads::SiblingThreads(Transport& transport, uint32_t thread_count, size_t queue_limit_bytes,
                               BatchPoster post_batch)
    : queues_(thread_count),
      queue_limit_bytes_(queue_limit_bytes),
      post_batch_(std::move(post_batch)),
      timer_(transport, [this] { post_batches(); }) {}

bool SiblingThreads::is_congested(uint32_t thread_index) const {
  if (thread_index >= queues_.size()) return true;
  const Queue& queue = queues_[thread_index];
  return queue.unposted_bytes + queue.posted_bytes->load(std::memory_order_relaxed) > queue_limit_bytes_;
}

bool SiblingThreads::try_send_frame(uint32_t thread_index, const Buffer& frame) {
  if (is_congested(thread_index)) return false;
  queue_frame(queues_[thread_index], frame);
  return true;
}

void SiblingThreads::send_reply(uint32_t thread_index, const Buffer& reply) {
  if (thread_index >= queues_.size()) return;
  const bool is_refused = is_read_reply(reply) && is_congested(thread_index);
  queue_frame(queues_[thread_index], is_refused ? make_retry_reply(reply) : reply);
}

void SiblingThreads::queue_frame(Queue& queue, const Buffer& frame) {
  record_probe("frame_to_sibling_thread");
  queue.unposted_bytes += frame.size();
  queue.unposted_frames.push_back(frame);
  timer_.fire_within(0s);
}

void SiblingThreads::broadcast_event(const ClientEvent& event) {
  for (uint32_t thread_index = 0; thread_index < queues_.size(); ++thread_index) {
    if (thread_index == event.thread_index) continue;
    queues_[thread_index].unposted_events.push_back(event);
    timer_.fire_within(0s);
  }
}

void SiblingThreads::post_batches() {
  for (uint32_t thread_index = 0; thread_index < queues_.size(); ++thread_index) {
    Queue& queue = queues_[thread_index];
    if (queue.unposted_frames.empty() && queue.unposted_events.empty()) continue;
    const size_t byte_count = std::exchange(queue.unposted_bytes, 0);
    *queue.posted_bytes += byte_count;
    const auto release_bytes = [posted_bytes = queue.posted_bytes, byte_count](void*) { *posted_bytes -= byte_count; };
    post_batch_(
        thread_index,
        {std::exchange(queue.unposted_events, {}), std::exchange(queue.unposted_frames, {}), {nullptr, release_bytes}});
  }
}

}  // namespace chainps
