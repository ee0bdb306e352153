#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "wire/listing_messages.h"

namespace chainps {

/// For each table of a range, the last push of gradients by each of the two latest anonymous and named workers, and the
/// same for assignments. It outlasts the session records, so that a client that is about to overwrite a table can tell
/// who has changed it.
///
/// Invariant: for any worker, the latest push of each kind by another worker is recorded. Two entries suffice for that.
class AnonymousPushes {
 public:
  void record_push(const AnonymousPush& push) {
    auto& [earlier, latest] = pushes_[make_key(push.table, is_anonymous(push.worker))];
    if (latest.worker != push.worker) earlier = latest;
    latest = push;
  }

  void drop_table(TableId table) {
    for (const TableId key : {table, make_assignment_key(table)}) {
      for (const bool is_anonymous_worker : {false, true}) pushes_.erase(make_key(key, is_anonymous_worker));
    }
  }

  /// In the order in which record_push() restores them.
  [[nodiscard]] std::vector<AnonymousPush> list_pushes() const {
    std::vector<std::pair<uint64_t, TablePushes>> entries(pushes_.begin(), pushes_.end());
    // Replicas must list the same order, whatever the history of their hash tables.
    std::ranges::sort(entries, {}, [](const auto& entry) { return entry.first; });
    std::vector<AnonymousPush> pushes;
    for (const auto& [key, table_pushes] : entries) {
      for (const AnonymousPush& push : table_pushes) {
        if (push.worker != WorkerId{}) pushes.push_back(push);
      }
    }
    return pushes;
  }

 private:
  using TablePushes = std::array<AnonymousPush, 2>;

  static uint64_t make_key(TableId table, bool is_anonymous_worker) {
    return uint64_t{to_underlying(table)} << 1 | (is_anonymous_worker ? 1 : 0);
  }

  boost::unordered_flat_map<uint64_t, TablePushes> pushes_;  // Each section of each push looks it up.
};

}  // namespace chainps
