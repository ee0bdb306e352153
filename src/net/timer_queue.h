#pragma once

#include <boost/intrusive/set.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include <functional>
#include <memory>

#include "wire/transport.h"

namespace chainps {

/// The timers of a Transport. Arming one allocates nothing. Equal deadlines fire in the order of arming.
class TimerQueue {
 public:
  TimerId create_timer(std::function<void()> callback);
  void set_timer(TimerId timer, TimePoint deadline);
  void destroy_timer(TimerId timer);

  /// Returns TimePoint::max() if no timer is armed.
  [[nodiscard]] TimePoint get_next_deadline() const;
  /// Runs the timers that are due at `now`, except those that a callback arms during this call.
  void run_due_timers(TimePoint now);

 private:
  struct Entry : boost::intrusive::set_base_hook<>, std::enable_shared_from_this<Entry> {
    std::function<void()> callback;
    TimePoint deadline;
    uint64_t arming_round = 0;

    bool operator<(const Entry& other) const { return deadline < other.deadline; }
  };

  boost::unordered_flat_map<TimerId, std::shared_ptr<Entry>> entries_;
  boost::intrusive::multiset<Entry> armed_entries_;
  uint64_t last_id_ = 0;
  uint64_t round_ = 0;  // Counts the calls of run_due_timers().
  TimePoint round_time_;
};

}  // namespace chainps
