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

  /// Whether the client permits merging, and `request` has only gradients of SGD tables.
  static bool is_mergeable(const Buffer& request, const TableSet& tables);
  void add_fragment(Buffer fragment);
  /// Removes the fragments that have not been appended yet.
  std::vector<Buffer> take_fragments();

 private:
  void flush_fragments();

  Duration delay_;
  EntrySink append_entry_;
  Timer timer_;
  std::vector<Buffer> fragments_;  // Of distinct workers, so none is a duplicate of another.
  size_t byte_count_ = 0;
};

}  // namespace chainps
