#include <cmath>

#include "api/cluster_fixture.h"

namespace chainps {
namespace {

using enum StatusCode;
using testing::Each;
using testing::ElementsAre;
using Ids = std::vector<uint64_t>;
using Values = std::vector<float>;
using TableTest = ClusterTest;

TEST_F(TableTest, CreationIsIdempotentAndRefusesAnotherDefinition) {
  client_.push(increment_);
  EXPECT_THAT(pull_rows(client_, create_table("", kDim), ids_), Each(1));
  EXPECT_EQ(connect_client().get_table(name_).get_spec(), table_.get_spec());
  EXPECT_THAT(client_.list_tables(), testing::Contains(testing::Property(&Table::get_spec, table_.get_spec())));
  expect_error(kConflict, name_, [&] { create_table("", kDim + 1); });
  expect_error(kInvalidArgument, "dim", [&] { create_table("/empty", 0); });
  expect_error(kNotFound, "missing", [&] { client_.get_table("missing"); });
}

TEST_F(TableTest, ADroppedTableRefusesTheWholePushAndFreesItsName) {
  const Table other = create_table("/other", kDim);
  client_.push({{other, ids_, gradients_}});
  client_.drop_table(other.get_spec().name);
  expect_error(kNotFound, "was dropped", [&] { client_.push({increment_[0], {other, Ids{1}, Values(kDim)}}); });
  expect_error(kNotFound, "was dropped", [&] { pull_rows(client_, other, ids_); });
  expect_error(kNotFound, "/other", [&] { client_.drop_table(other.get_spec().name); });
  EXPECT_THAT(pull_counts(client_), Each(0));
  EXPECT_THAT(pull_rows(client_, create_table("/other", 5), ids_), Each(0));
}

TEST_F(TableTest, MergesDuplicateIdsAndUsesEachTablesLearningRate) {
  const Table other = create_table("/other", 1);
  client_.push({{other, Ids{UINT64_MAX, 0, UINT64_MAX}, Values{2, 4, 8}, 0.5F}, increment_[0]});
  Values rows(4);
  Values counts(kDim);
  client_.pull({{other, Ids{0, UINT64_MAX, 0, 7}, rows}, {table_, Ids{0}, counts}});
  EXPECT_THAT(rows, ElementsAre(-2, -5, -2, 0));
  EXPECT_THAT(counts, Each(1));
}

TEST_F(TableTest, AssignOverwritesRowsAndResetsOptimizerState) {
  const Table table = create_table("/adagrad", 1, Optimizer::make_adagrad(1));
  client_.push({{table, Ids{1, 2}, Values{3, 3}}});
  client_.assign({{table, Ids{1}, Values{7}}});
  Values accumulators(2);
  client_.pull_optimizer_state({{table, Ids{1, 2}, accumulators}, {table_, ids_, {}}});
  EXPECT_THAT(accumulators, ElementsAre(0, 9));
  EXPECT_THAT(pull_rows(client_, table, {1, 2}), ElementsAre(7, -1));
}

TEST_F(TableTest, Bfloat16RoundsOnlyGradientsAndPulledRows) {
  Client rounding_client = connect_client({.bfloat16 = true});
  rounding_client.assign({{table_, Ids{1}, Values{257, 259, 1}}});
  rounding_client.push({{table_, Ids{2}, Values{257, 259, 1}}});
  const Table adagrad = create_table("/adagrad", 1, Optimizer::make_adagrad(1));
  rounding_client.push({{adagrad, Ids{1}, Values{17}}});
  rounding_client.flush();
  EXPECT_THAT(pull_rows(client_, table_, {1, 2}), ElementsAre(257, 259, 1, -256, -260, -1));
  EXPECT_THAT(pull_rows(rounding_client, table_, {1}), ElementsAre(256, 260, 1));
  Values accumulators(1);
  rounding_client.pull_optimizer_state({{adagrad, Ids{1}, accumulators}});
  EXPECT_THAT(accumulators, ElementsAre(289));
}

TEST_F(TableTest, StoresTensorsOfAnyShape) {
  for (const Ids& shape : {Ids{}, Ids{7}, Ids{2, 256}, Ids{31, 17, 101}}) {
    Values gradients(std::accumulate(shape.begin(), shape.end(), size_t{1}, std::multiplies()));
    std::iota(gradients.begin(), gradients.end(), 0.0F);
    const Table tensor = client_.create_tensor(name_ + std::to_string(shape.size()), shape, Optimizer::make_sgd(1),
                                               Initializer::make_constant(5));
    client_.push({{tensor, {}, gradients}});
    Values values(gradients.size());
    client_.pull({{tensor, {}, values}});
    for (size_t index = 0; index < values.size(); ++index) ASSERT_EQ(values[index], 5 - gradients[index]);
  }
}

TEST_F(TableTest, RowWiseAdagradAveragesOnlyOverTheElementsOfATensor) {
  const Table tensor = client_.create_tensor(name_ + "/tensor", {258}, Optimizer::make_rowwise_adagrad(1));
  Values gradients(258, 5);
  gradients[256] = 1;
  gradients[257] = 7;
  client_.push({{tensor, {}, gradients}});
  Values values(258);
  client_.pull({{tensor, {}, values}});
  for (size_t index = 0; index < values.size(); ++index) EXPECT_NEAR(values[index], -gradients[index] / 5, 1e-5);
}

TEST_F(TableTest, AddressesTheBlocksOfATensorLargerThanMemory) {
  const Table tensor = client_.create_tensor(name_ + "/huge", {1 << 20, 1 << 20}, Optimizer::make_sgd(1));
  const uint64_t block_count = (uint64_t{1} << 40) / tensor.get_spec().dim;
  client_.push({{tensor, Ids{block_count - 1}, Values(tensor.get_spec().dim, -1)}});
  EXPECT_THAT(pull_rows(client_, tensor, {block_count - 1}), Each(1));
  expect_error(kInvalidArgument, "block id", [&] { pull_rows(client_, tensor, {block_count}); });
  expect_error(kInvalidArgument, "values has 3 elements", [&] { client_.push({{tensor, {}, Values(3)}}); });
}

TEST_F(TableTest, PullsMoreThanTheLimitOfOneReply) {
  const Table table = create_table("/wide", kMaxDim);
  const Ids ids = make_ids(1100);
  client_.push({{table, Ids{ids.back()}, Values(kMaxDim, -1)}});
  const Values rows = pull_rows(client_, table, ids);
  EXPECT_EQ(std::count(rows.begin(), rows.end() - kMaxDim, 0.0F), rows.size() - kMaxDim);
  EXPECT_EQ(std::count(rows.end() - kMaxDim, rows.end(), 1.0F), kMaxDim);
}

TEST_F(TableTest, RefusesAPushOfMoreThan2GiB) {
  const Table table = create_table("/wide", kMaxDim);
  const Ids ids = make_ids(8192);
  const auto values = std::make_unique_for_overwrite<float[]>(ids.size() * kMaxDim);  // No page of it is touched.
  expect_error(kInvalidArgument, "the limit is 2147483648",
               [&] { client_.push({{table, ids, {values.get(), ids.size() * kMaxDim}}}); });
}

TEST_F(TableTest, RefusesInvalidArgumentsAndChangesNothing) {
  const Table other = create_table("/other", 1);
  const auto expect_refusal = [&](const TablePush& push, const std::string& text) {
    expect_error(kInvalidArgument, text, [&] { client_.push({increment_[0], push}); });
  };
  expect_refusal({other, Ids{1, 2}, Values{1}}, "values has 1 elements, expected 2");
  expect_refusal({other, Ids{1, 2}, Values{1, NAN}}, "id 2, column 0");
  expect_refusal({other, Ids{1}, Values{-INFINITY}}, "is -inf");
  expect_refusal({other, Ids{1}, Values{1e20}}, "is 1e+20");
  expect_refusal({other, Ids{1}, Values{1}, -1.0F}, "learning_rate");
  expect_refusal(increment_[0], "more than once");
  Values output(1);
  expect_error(kInvalidArgument, "output has 1 elements", [&] { client_.pull({{table_, ids_, output}}); });
  expect_error(kInvalidArgument, "timeout", [&] { client_.push(increment_, {.timeout = -1s}); });
  expect_error(kNotFound, "missing.toml", [] { Client::connect(get_data_directory() / "missing.toml"); });
  EXPECT_EQ(client_.get_last_step(), 0U);
  EXPECT_THAT(pull_counts(client_), Each(0));
}

TEST_F(TableTest, AFullServerRefusesOnlyThePushThatCreatesRows) {
  const Table wide = create_table("/wide", kMaxDim);
  Ids ids = make_ids(64);
  const Values values(ids.size() * kMaxDim);
  uint64_t increment_count = 0;
  expect_error(kResourceExhausted, "memory", [&] {
    for (size_t bytes = 0; bytes < 2 * kMemoryLimitBytes; bytes += values.size() * sizeof(float)) {
      for (uint64_t& id : ids) id += ids.size();
      const Future growth = client_.push_async({increment_[0], {wide, ids, values}});
      EXPECT_NO_THROW(client_.push(increment_));
      ++increment_count;
      growth.wait();
      ++increment_count;
    }
  });
  EXPECT_THAT(pull_counts(client_), Each(increment_count));
  client_.drop_table(wide.get_spec().name);
}

}  // namespace
}  // namespace chainps
