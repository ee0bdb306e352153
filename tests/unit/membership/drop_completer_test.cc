#include "membership/drop_completer.h"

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

}  // namespace
}  // namespace chainps
