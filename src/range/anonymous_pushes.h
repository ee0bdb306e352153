#pragma once

#include <boost/container/flat_map.hpp>

#include <array>
#include <vector>

#include "wire/listing_messages.h"

namespace chainps {

/// For each table of a range, the last push of gradients by each of the two latest anonymous workers. It outlasts their
/// session records, so that a client that is about to overwrite a table can tell whether they have trained it.
///
/// Invariant: for any worker, the latest push by another anonymous worker is recorded. Two entries suffice for that.
class AnonymousPushes {
 public:
  /// Ignores a named worker.
  void record_push(const AnonymousPush& push) {
    if (!is_anonymous(push.worker)) return;
    auto& [earlier, latest] = pushes_[push.table];
    if (latest.worker != push.worker) earlier = latest;
    latest = push;
  }

  void drop_table(TableId table) { pushes_.erase(table); }

  /// In the order in which record_push() restores them.
  [[nodiscard]] std::vector<AnonymousPush> list_pushes() const {
    std::vector<AnonymousPush> pushes;
    for (const auto& [table, table_pushes] : pushes_) {
      for (const AnonymousPush& push : table_pushes) {
        if (is_anonymous(push.worker)) pushes.push_back(push);
      }
    }
    return pushes;
  }

 private:
  boost::container::flat_map<TableId, std::array<AnonymousPush, 2>> pushes_;
};

}  // namespace chainps
