#pragma once

#include <boost/container/flat_map.hpp>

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
    auto& [earlier, latest] = pushes_[{push.table, is_anonymous(push.worker)}];
    if (latest.worker != push.worker) earlier = latest;
    latest = push;
  }

  void drop_table(TableId table) {
    for (const TableId key : {table, make_assignment_key(table)}) {
      for (const bool is_anonymous_worker : {false, true}) pushes_.erase({key, is_anonymous_worker});
    }
  }

  /// In the order in which record_push() restores them.
  [[nodiscard]] std::vector<AnonymousPush> list_pushes() const {
    std::vector<AnonymousPush> pushes;
    for (const auto& [key, table_pushes] : pushes_) {
      for (const AnonymousPush& push : table_pushes) {
        if (push.worker != WorkerId{}) pushes.push_back(push);
      }
    }
    return pushes;
  }

 private:
  boost::container::flat_map<std::pair<TableId, bool>, std::array<AnonymousPush, 2>> pushes_;
};

}  // namespace chainps
