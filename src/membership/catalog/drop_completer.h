#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "session/range_call.h"
#include "session/router.h"
#include "wire/registry.h"

namespace chainps {

/// Sends every drop and alteration of the catalog to every range, because its caller may die after the catalog has
/// recorded it.
///
/// Nothing records that a change is complete. Each manager process sends each one once, and a repeat changes nothing,
/// since a cluster never reuses a table id, and a range adopts only later versions of a definition.
class DropCompleter {
 public:
  /// `registry` and `map` are those of one cluster, and outlive this object.
  DropCompleter(Transport& transport, const Registry& registry, const ClusterMap& map);

 private:
  void handle_tick();
  void start_batch();
  [[nodiscard]] Buffer build_request(TableId table) const;

  Transport& transport_;
  const Registry& registry_;
  const ClusterMap& map_;
  size_t seen_change_count_ = 0;
  std::vector<TableId> unsent_tables_;  // Sent from the back: the newest changes are the likeliest to be incomplete.
  std::optional<Router> router_;        // Set only while there is work, like its connections.
  std::unique_ptr<BatchCall> batch_;
  Timer tick_timer_;
};

}  // namespace chainps
