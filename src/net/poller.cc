#include "net/poller.h"

#include <sys/timerfd.h>

#include <algorithm>
#include <thread>

#include "base/check.h"

namespace chainps {
namespace {

// Waking a thread that blocks in epoll costs an inter-processor interrupt per message. It also moves the thread toward
// the sender's core, so that on a machine without idle cores, several loops end up sharing one. A busy loop therefore
// polls at a fixed interval instead, which also batches its writes. A lightly loaded one blocks, and adds no latency.
//
// So does a loop with few sockets: clients that wait for each reply send nothing during a sleep.
constexpr size_t kMinBusyDescriptorCount = 160;
constexpr int kSleepCountAfterBusyPoll = 8;

}  // namespace

Poller::Poller() : epoll_(epoll_create1(EPOLL_CLOEXEC)), timer_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)) {
  if (!epoll_ || !timer_) throw_errno("cannot create an event loop");
  add_wakeup_descriptor(timer_.get());
}

bool Poller::change_registration(int operation, int descriptor, uint64_t token, uint32_t events) {
  epoll_event event{events, {.u64 = token}};
  return epoll_ctl(epoll_.get(), operation, descriptor, &event) == 0;
}

bool Poller::add_descriptor(int descriptor, uint64_t token) {
  const bool is_added = change_registration(EPOLL_CTL_ADD, descriptor, token, EPOLLIN);
  if (is_added) ++descriptor_count_;
  return is_added;
}

void Poller::add_wakeup_descriptor(int descriptor) {
  if (!change_registration(EPOLL_CTL_ADD, descriptor, kWakeupToken, EPOLLIN | EPOLLET)) {
    throw_errno("cannot add a descriptor to epoll");
  }
}

void Poller::set_events(int descriptor, uint64_t token, uint32_t events) {
  CHAINPS_CHECK(change_registration(EPOLL_CTL_MOD, descriptor, token, events));
}

void Poller::remove_descriptor(int descriptor) {
  if (change_registration(EPOLL_CTL_DEL, descriptor, 0, 0)) --descriptor_count_;
}

std::span<const epoll_event> Poller::wait_until(TimePoint deadline) {
  std::span events = poll_events(remaining_sleep_count_ > 0 ? TimePoint::min() : deadline);
  if (const TimePoint now = TimePoint::clock::now(); events.empty() && remaining_sleep_count_ > 0 && deadline > now) {
    --remaining_sleep_count_;
    std::this_thread::sleep_for(std::min(deadline - now, polling_interval_));
    events = poll_events(TimePoint::min());
  }
  if (!events.empty() && descriptor_count_ >= kMinBusyDescriptorCount) {
    const TimePoint now = TimePoint::clock::now();
    const bool is_busy = now - std::exchange(event_time_, now) < kSleepCountAfterBusyPoll * polling_interval_;
    if (is_busy) remaining_sleep_count_ = kSleepCountAfterBusyPoll;
  }
  return events;
}

std::span<const epoll_event> Poller::wait_idle_until(TimePoint deadline) {
  remaining_sleep_count_ = 0;
  if (deadline > timer_deadline_) set_timer(deadline);
  return poll_events(deadline);
}

void Poller::set_timer(TimePoint deadline) {
  const Duration time = deadline.time_since_epoch();
  const itimerspec setting{.it_value = {time / 1s, (time % 1s).count()}};
  CHAINPS_CHECK(timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
  timer_deadline_ = deadline;
}

std::span<const epoll_event> Poller::poll_events(TimePoint deadline) {
  const TimePoint now = TimePoint::clock::now();
  const bool may_block = deadline > now;
  // A pending timer is never postponed: one early return is cheaper than a system call for each change of deadline.
  if (may_block && (deadline < timer_deadline_ || timer_deadline_ <= now)) set_timer(deadline);
  const int event_count = epoll_wait(epoll_.get(), events_.data(), kMaxEvents, may_block ? -1 : 0);
  CHAINPS_CHECK(event_count >= 0 || errno == EINTR);
  return std::span(events_).first(std::max(event_count, 0));
}

}  // namespace chainps
