#pragma once

#include <functional>
#include <vector>

#include "range/table_set.h"
#include "wire/transport.h"

namespace chainps {

/// Sums the fragments that reach a head within `delay` into one log entry with the flag kMergedPushes.
class PushMerger {
 public:
  using EntrySink = std::function<void(Buffer)>;

  PushMerger(Transport& transport, Duration delay, EntrySink append_entry);

  /// Call it for each admitted request. If it returns false, the caller appends the request itself.
  bool try_add_request(const Buffer& request, const TableSet& tables);
  /// Removes the fragments that have not been appended yet.
  std::vector<Buffer> take_fragments();

 private:
  void flush_fragments();

  Transport& transport_;
  Duration delay_;
  EntrySink append_entry_;
  Timer timer_;
  TimePoint suspension_end_time_;
  std::vector<Buffer> fragments_;  // Of distinct workers, so none is a duplicate of another.
  size_t byte_count_ = 0;
};

}  // namespace chainps
