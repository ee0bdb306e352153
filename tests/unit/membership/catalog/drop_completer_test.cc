#include "membership/catalog/drop_completer.h"

#include "unit/session/session_fixture.h"

namespace chainps {
namespace {

using DropCompleterTest = ScriptedTest;

TEST_F(DropCompleterTest, SendsEachDropToEveryRangeOnceAndThenDisconnects) {
  Registry registry;
  const DropCompleter completer(transport_, registry, map_);
  registry.apply_update({.changes = {{{TableId{1}}}, {{TableId{2}}}, {{TableId{2}}, /*is_drop=*/true}}});
  transport_.advance_time(510ms);
  for (const Request& request : answer_requests(Operation::kDropTable, 2)) {
    EXPECT_EQ(decode_value<TableId>(get_body<RequestHeader>(request.frame)), TableId{2});
  }
  transport_.advance_time(1min);
  expect_no_request();
  EXPECT_THAT(transport_.connections, testing::IsEmpty());
}

TEST_F(DropCompleterTest, SendsTheLatestVersionOfAnAlteredTable) {
  Registry registry;
  const DropCompleter completer(transport_, registry, map_);
  TableRecord table{TableId{1}, {"item", 4}};
  std::vector<CatalogChange> changes{{table}};
  for (const double ttl_s : {10, 20}) {
    table.add_version({.row_policy = {.ttl_s = ttl_s}});
    changes.push_back({.table = {table.id, table.spec}, .new_version = table.get_version()});
  }
  registry.apply_update({.changes = {changes.rbegin(), changes.rend()}});
  transport_.advance_time(510ms);
  for (const Request& request : answer_requests(Operation::kCreateTable, 2)) {
    EXPECT_EQ(decode_table_record(request.frame), table);
  }
  transport_.advance_time(1min);
  expect_no_request();
}

}  // namespace
}  // namespace chainps
