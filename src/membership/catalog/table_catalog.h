#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "membership/store/config_store.h"
#include "wire/manager_messages.h"
#include "wire/registry.h"
#include "wire/transport.h"

namespace chainps {

/// Serves linearizable table requests from an append-only log of changes.
///
/// The store holds the log in pages, so a request costs the same whatever the number of tables. Changes that the
/// store has lost are appended again from the registry.
class TableCatalog {
 public:
  using Callback = std::function<void(const TableResponse& response)>;

  TableCatalog(ConfigStore& store, Registry& registry) : store_(store), registry_(registry) {}

  void handle_request(TableRequest request, Callback callback, ConnectionId connection = {});
  /// Turns the waiting requests of a closed connection into reads. Their callers have died or timed out, perhaps long
  /// ago, and someone may have read the table since.
  void cancel_changes(ConnectionId connection);

 private:
  struct Call {
    TableRequest request;
    Callback callback;
    ConnectionId connection{};
  };

  void start_batch();
  void read_page(size_t page_index);
  void write_page(size_t page_index, const std::string& expected_record, const std::vector<CatalogChange>& page);
  void handle_page(size_t page_index, const Status& status, const std::string& record);
  /// Whether the page that starts at `first_index` has lost a change that this manager saw in it.
  [[nodiscard]] bool is_rolled_back(size_t first_index, const std::vector<CatalogChange>& page) const;
  /// Fills `page` with changes of the registry that the store lacks. Returns false if there is none.
  bool append_lost_changes(std::vector<CatalogChange>& page) const;
  /// Answers the calls of the batch, up to the first that needs a change. Returns that change.
  std::optional<CatalogChange> answer_calls();
  void finish_call(TableResponse response);
  [[nodiscard]] bool is_dropped(const TableRecord& table) const { return registry_.has_change({{table.id}, true}); }
  /// Includes the dropped ones.
  [[nodiscard]] std::vector<const TableRecord*> list_named_tables(const std::string& name) const;
  [[nodiscard]] uint64_t count_drops(const std::string& name) const;
  /// Returns the table called `name`, else the last dropped one, else null.
  [[nodiscard]] const TableRecord* find_table(const std::string& name) const;
  [[nodiscard]] const TableRecord* find_requested_table(const TableRequest& request) const;
  [[nodiscard]] TableId select_table_id(const TableRequest& request) const;
  [[nodiscard]] std::optional<CatalogChange> plan_change(const TableRequest& request) const;
  [[nodiscard]] TableResponse make_response(const TableRequest& request) const;

  ConfigStore& store_;
  Registry& registry_;
  std::deque<Call> calls_;
  size_t batch_size_ = 0;     // The leading calls, which arrived before the current read of the log began.
  size_t stored_count_ = 0;   // The changes that this manager has seen in the store.
  size_t indexed_count_ = 0;  // The changes that `creation_indexes_` reflects.
  std::set<uint64_t> stored_keys_;
  std::map<std::string, std::vector<size_t>> creation_indexes_;  // By table name, into Registry::get_changes().
};

}  // namespace chainps
