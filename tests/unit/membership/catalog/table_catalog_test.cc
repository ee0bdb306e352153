#include "membership/catalog/table_catalog.h"

#include <gtest/gtest.h>

#include "unit/membership/store/fake_store.h"
#include "wire/codec.h"

namespace chainps {
namespace {

struct CatalogManager {
  TableResponse call_catalog(TableAction action, const std::string& name = "", uint32_t dim = 4) {
    return send_request({1, action, {name, dim}});
  }
  TableResponse send_request(const TableRequest& request) {
    TableResponse result;
    catalog.handle_request(request, [&](const TableResponse& response) { result = response; });
    store.run_operations();
    return result;
  }
  uint32_t get_table_id(TableAction action, const std::string& name) {
    return to_underlying(call_catalog(action, name).tables.at(0).id);
  }
  void create_tables(int first_name, int last_name) {
    for (int name = first_name; name <= last_name; ++name)
      ASSERT_NE(get_table_id(TableAction::kCreate, std::to_string(name)), 0);
  }
  void merge_registry(const Registry& source) {
    for (const Buffer& frame : source.encode_updates(registry.get_version()))
      dispatch_message<RegistryUpdate>(frame, [this](const RegistryUpdate& update) { registry.apply_update(update); });
  }

  FakeStore& store;
  Registry registry;
  TableCatalog catalog{store, registry};
};

struct TableCatalogTest : testing::Test {
  FakeStore store;
  CatalogManager first{store};
  CatalogManager second{store};
};

TEST_F(TableCatalogTest, CreationIsIdempotentAcrossManagers) {
  store.loses_responses = true;
  EXPECT_EQ(first.call_catalog(TableAction::kCreate, "item").status.code, StatusCode::kUnavailable);
  store.loses_responses = false;
  first.catalog.handle_request({1, TableAction::kCreate, {"item", 4}}, [](const TableResponse&) {});
  const uint32_t user = second.get_table_id(TableAction::kCreate, "user");
  EXPECT_NE(second.get_table_id(TableAction::kCreate, "item"), user);
  EXPECT_EQ(first.get_table_id(TableAction::kGet, "user"), user);
  EXPECT_EQ(first.registry.get_changes().size(), 2);
}

TEST_F(TableCatalogTest, UndetectedWipeChangesNoId) {
  const uint32_t item = first.get_table_id(TableAction::kCreate, "item");
  store.records.clear();
  EXPECT_NE(second.get_table_id(TableAction::kCreate, "user"), item);
  EXPECT_EQ(second.get_table_id(TableAction::kCreate, "item"), item);
}

TEST_F(TableCatalogTest, AnAlterationAppliesOnlyToTheVersionThatItNames) {
  const TableRecord created = first.call_catalog(TableAction::kCreate, "item").tables.at(0);
  TableRequest request{.action = TableAction::kAlter, .spec = created.spec, .table = created.id};
  request.spec.row_policy.ttl_s = 60;
  const TableRequest late_request = request;
  EXPECT_EQ(first.send_request(request).tables.at(0).spec, request.spec);
  request.version = 1;
  request.spec.optimizer.weight_decay = 0.5F;
  const TableRecord altered = second.send_request(request).tables.at(0);
  EXPECT_EQ(altered.get_version(), 2);
  EXPECT_EQ(altered.get_spec(1), late_request.spec);
  EXPECT_EQ(first.send_request(late_request).tables.at(0), altered);
  EXPECT_EQ(first.call_catalog(TableAction::kCreate, "item").tables.at(0), altered);
  store.records.clear();
  EXPECT_EQ(first.call_catalog(TableAction::kList).tables.at(0), altered);
  EXPECT_EQ(CatalogManager{store}.call_catalog(TableAction::kGet, "item").tables.at(0), altered);

  request.version = 2;
  request.spec.optimizer = Optimizer::make_adam(0.1F);
  EXPECT_EQ(first.send_request(request).status.message,
            "table \"item\" stores the state of optimizer sgd, which cannot change to adam");
  first.send_request({.action = TableAction::kDrop, .spec = created.spec, .table = created.id});
  EXPECT_EQ(first.send_request(late_request).status.code, StatusCode::kNotFound);
}

TEST_F(TableCatalogTest, ErrorsNameTheirCause) {
  first.call_catalog(TableAction::kCreate, "item");
  EXPECT_EQ(second.call_catalog(TableAction::kCreate, "item", 8).status.message,
            "table \"item\" exists with dim = 4, but the request has 8");
  EXPECT_EQ(second.call_catalog(TableAction::kGet, "user").status.message, "table \"user\" does not exist");
  EXPECT_EQ(second.call_catalog(TableAction::kCreate, "user", 0).status.code, StatusCode::kInvalidArgument);
}

TEST_F(TableCatalogTest, DroppedIdIsNotReusedAndLateRequestsChangeNothing) {
  const TableRequest creation{1, TableAction::kCreate, {"item", 4}};
  const TableId item = first.send_request(creation).tables.at(0).id;
  const TableRequest drop{2, TableAction::kDrop, {"item"}, item};
  EXPECT_EQ(second.send_request(drop).tables.at(0).id, item);
  EXPECT_EQ(second.send_request(drop).tables.at(0).id, item);
  EXPECT_EQ(first.send_request(creation).tables.at(0).id, item);
  const TableResponse absence = first.call_catalog(TableAction::kGet, "item");
  EXPECT_EQ(absence.status.code, StatusCode::kNotFound);
  EXPECT_TRUE(first.call_catalog(TableAction::kList).tables.empty());

  const TableRequest next_creation{3, TableAction::kCreate, {"item", 4}, {}, absence.drop_count};
  const TableRecord next_item = first.send_request(next_creation).tables.at(0);
  EXPECT_NE(next_item.id, item);
  EXPECT_EQ(second.send_request(drop).tables.at(0).id, item);
  EXPECT_EQ(first.call_catalog(TableAction::kGet, "item").tables.at(0), next_item);
}

TEST_F(TableCatalogTest, CostPerTableIsConstant) {
  first.create_tables(1, 5000);
  EXPECT_LT(store.operation_count, 3 * 5000);
  for (const auto& [key, record] : store.records) EXPECT_LT(record.size(), 16 * kKiB);
  EXPECT_EQ(second.call_catalog(TableAction::kList).tables.size(), 5000);
}

TEST_F(TableCatalogTest, RestoresAStoreThatWasRolledBack) {
  first.create_tables(1, 70);
  const auto snapshot = store.records;
  first.create_tables(71, 256);
  store.records = snapshot;
  first.create_tables(257, 257);
  EXPECT_EQ(second.call_catalog(TableAction::kList).tables.size(), 257);
}

TEST_F(TableCatalogTest, RestoresAWipedStoreFromAServersRegistry) {
  first.create_tables(1, 1500);
  store.records.clear();
  second.merge_registry(first.registry);
  second.create_tables(1499, 1501);
  EXPECT_EQ(CatalogManager{store}.call_catalog(TableAction::kList).tables.size(), 1501);
}

TEST_F(TableCatalogTest, DivergedRegistriesMergeAndAgreeOnEachName) {
  first.create_tables(1, 3);
  store.records.clear();
  second.call_catalog(TableAction::kCreate, "3", 8);
  second.create_tables(4, 5);
  first.merge_registry(second.registry);
  second.merge_registry(first.registry);
  EXPECT_EQ(first.registry.get_version(), second.registry.get_version());
  EXPECT_EQ(first.get_table_id(TableAction::kGet, "3"), second.get_table_id(TableAction::kGet, "3"));
  EXPECT_EQ(CatalogManager{store}.call_catalog(TableAction::kList).tables.size(), 5);
}

}  // namespace
}  // namespace chainps
