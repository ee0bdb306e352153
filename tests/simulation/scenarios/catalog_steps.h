#pragma once

#include "membership/store/stored_record.h"
#include "scenarios/scenario.h"
#include "workload/row_encoding.h"

namespace chainps::simulation {

/// Creates a table that etcd and one manager know, while no server can store it. The call is then cancelled, so that no
/// retry creates the table again.
inline void create_unanswered_table(Scenario& scenario, Worker& worker, const std::string& name) {
  const VirtualStore::Records& records = scenario.cluster.get_store().records;
  const auto fail_on_success = [](const Status& status, const std::vector<TableRecord>& /*tables*/) {
    EXPECT_FALSE(status.is_ok());
  };
  Session& session = worker.get_session();
  const CallId call = session.request_tables(TableAction::kCreate, make_tracked_table_spec(name), fail_on_success);
  scenario.wait_until("the creation in etcd", [&] {
    const auto page = records.find(get_catalog_page_key(0));
    return page != records.end() && page->second.find(name) != std::string::npos;
  });
  scenario.scheduler.run_for(10ms);
  session.finish_call(call, {StatusCode::kTimeout});
}

inline void expect_table(Scenario& scenario, Worker& worker, const std::string& name) {
  scenario.wait_for_success(worker.request_tables(TableAction::kGet, {name}, [](const TableRecord& /*table*/) {}));
}

}  // namespace chainps::simulation
