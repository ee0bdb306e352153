#include "serving/model.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace chainps {
namespace {

constexpr uint64_t kIdCount = 500;
constexpr float kInitialValue = -1;

using ValuesById = std::map<uint64_t, float>;

Model make_model(uint64_t version, TableId id, const ValuesById& rows, const std::vector<uint64_t>& deleted_ids = {},
                 float initial_value = kInitialValue) {
  Model model{{CheckpointId{version}, CheckpointId{version - 1}}};
  const TableSpec spec{.name = "table", .dim = 1, .initializer = Initializer::make_constant(initial_value)};
  RowMap& table = *(model.tables[spec.name] = std::make_unique<RowMap>(id, spec, ValueType::kFloat32));
  for (const auto& [row_id, value] : rows) {
    EXPECT_TRUE(table.try_insert_rows({{&row_id, 1}, reinterpret_cast<const std::byte*>(&value)}));
  }
  table.add_deleted_ids(deleted_ids);
  return model;
}

ValuesById read_written_rows(const Model& model) {
  std::vector<uint64_t> ids(kIdCount);
  std::iota(ids.begin(), ids.end(), 0);
  std::vector<float> values(kIdCount);
  model.tables.at("table")->read_rows(ids, values);
  ValuesById rows;
  for (const uint64_t id : ids) {
    if (values[id] != kInitialValue) rows[id] = values[id];
  }
  EXPECT_EQ(model.tables.at("table")->count_rows(), rows.size());
  return rows;
}

TEST(ModelTest, DeltasGiveTheSameRowsAloneAndCombined) {
  std::mt19937_64 random(1);
  TableId table{1};
  ValuesById expected_rows;
  Model model = make_model(1, table, {});
  std::optional<Model> pending_delta;
  for (uint64_t version = 2; version < 200; ++version) {
    if (random() % 20 == 0) {  // The table is dropped and created again.
      table = static_cast<TableId>(version);
      expected_rows.clear();
    }
    std::vector<uint64_t> deleted_ids(random() % 200);
    for (uint64_t& id : deleted_ids) expected_rows.erase(id = random() % kIdCount);
    ValuesById rows;
    for (uint64_t count = random() % 200; count > 0; --count) {
      const uint64_t id = random() % kIdCount;
      expected_rows[id] = rows[id] = static_cast<float>(version * kIdCount + id);
    }
    Model delta = make_model(version, table, rows, deleted_ids);
    if (pending_delta) {
      pending_delta->apply_delta(delta);
    } else {
      pending_delta = std::move(delta);
    }
    if (random() % 3 != 0) continue;
    model.apply_delta(*pending_delta);
    pending_delta.reset();
    ASSERT_EQ(read_written_rows(model), expected_rows);
  }
}

TEST(ModelTest, RefusedDeltaChangesNothing) {
  Model model = make_model(1, TableId{1}, {{3, 1}});
  Model delta = make_model(2, TableId{1}, {{4, 2}}, {3}, /*initial_value=*/5);
  EXPECT_THROW(model.apply_delta(delta), Error);
  EXPECT_EQ(read_written_rows(model), (ValuesById{{3, 1}}));
  EXPECT_EQ(model.origin.checkpoint, CheckpointId{1});
}

}  // namespace
}  // namespace chainps
