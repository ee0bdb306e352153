#include "membership/catalog/drop_completer.h"

#include "wire/codec.h"

namespace chainps {
namespace {

constexpr Duration kDropCheckInterval = 500ms;
/// Each drop is one request to every range, so a long catalog at once would delay failure detection and training.
constexpr size_t kMaxDropsPerBatch = 8;

}  // namespace

DropCompleter::DropCompleter(Transport& transport, const Registry& registry, const ClusterMap& map)
    : transport_(transport), registry_(registry), map_(map), tick_timer_(transport, [this] { handle_tick(); }) {
  tick_timer_.fire_within(kDropCheckInterval);
}

void DropCompleter::handle_tick() {
  tick_timer_.fire_within(kDropCheckInterval);
  for (; seen_change_count_ < registry_.get_changes().size(); ++seen_change_count_) {
    const CatalogChange& change = registry_.get_changes()[seen_change_count_];
    if (change.is_creation() || (!change.is_drop && registry_.find_altered_table(change.table.id) == nullptr)) continue;
    if (!change.is_drop) std::erase(unsent_tables_, change.table.id);  // One request has all its versions.
    unsent_tables_.push_back(change.table.id);
  }
  if (router_) router_->update_map(map_);
  if (batch_ || map_.ranges.empty()) return;
  if (unsent_tables_.empty()) return router_.reset();
  if (!router_) router_.emplace(transport_, map_, RouterOptions{});
  start_batch();
}

Buffer DropCompleter::build_request(TableId table) const {
  if (registry_.has_change({{table}, /*is_drop=*/true}))
    return encode_frame(RequestHeader{.operation = Operation::kDropTable}, table);
  return encode_frame(RequestHeader{.operation = Operation::kCreateTable}, *registry_.find_altered_table(table));
}

void DropCompleter::start_batch() {
  std::vector<TableId> tables;
  std::vector<Buffer> requests;
  for (; !unsent_tables_.empty() && tables.size() < kMaxDropsPerBatch; unsent_tables_.pop_back()) {
    tables.push_back(unsent_tables_.back());
    requests.push_back(build_request(tables.back()));
  }
  const auto finish_batch = [this, tables](const Status& status) {
    if (status.is_ok()) {
      tick_timer_.fire_within(10ms);
    } else {
      unsent_tables_.insert(unsent_tables_.begin(), tables.begin(), tables.end());  // A lost range may return.
    }
    batch_.reset();
  };
  batch_ = std::make_unique<BatchCall>(*router_, finish_batch, std::move(requests));
  batch_->start();
}

}  // namespace chainps
