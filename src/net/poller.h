#pragma once

#include <sys/epoll.h>

#include <array>
#include <cstdint>
#include <span>

#include "base/time.h"
#include "os/file.h"

namespace chainps {

/// Level-triggered epoll with a deadline of nanosecond resolution. An event's `data.u64` is its descriptor's token.
class Poller {
 public:
  /// Bounds the client input of a saturated loop iteration to about 1 ms.
  static constexpr size_t kMaxEvents = 128;
  /// Marks events whose only purpose is to end a wait.
  static constexpr uint64_t kWakeupToken = 0;

  Poller();

  /// Watches for input. Returns false at the kernel's limit on memory or watches.
  [[nodiscard]] bool add_descriptor(int descriptor, uint64_t token);
  /// Each signal of the eventfd or timerfd ends one wait. It is edge-triggered, so nobody needs to read it.
  void add_wakeup_descriptor(int descriptor);
  void set_events(int descriptor, uint64_t token, uint32_t events);
  /// Call it before closing: close() leaves the registration in place while a new child process has a copy.
  void remove_descriptor(int descriptor);

  /// How long a busy loop with many descriptors lets its input accumulate.
  void set_polling_interval(Duration interval) { polling_interval_ = interval; }

  /// May return early. The result is valid until the next call. Successive calls rotate through all ready descriptors.
  std::span<const epoll_event> wait_until(TimePoint deadline);
  /// Like wait_until(), for a thread that expects no input: it neither polls nor wakes for an earlier call's deadline.
  std::span<const epoll_event> wait_idle_until(TimePoint deadline);

 private:
  void set_timer(TimePoint deadline);
  bool change_registration(int operation, int descriptor, uint64_t token, uint32_t events);
  std::span<const epoll_event> poll_events(TimePoint deadline);

  Duration polling_interval_ = 250us;
  int remaining_sleep_count_ = 0;
  size_t descriptor_count_ = 0;
  FileDescriptor epoll_;
  FileDescriptor timer_;
  TimePoint timer_deadline_;
  TimePoint event_time_;
  std::array<epoll_event, kMaxEvents> events_{};
};

}  // namespace chainps
