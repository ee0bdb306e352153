#include <cmath>
#include <numeric>
#include <set>

#include "unit/session/session_fixture.h"

namespace chainps {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;
using testing::ThrowsMessage;

class PushBuilderTest : public testing::Test {
 protected:
  /// Returns the values by id, after checking that each row is sent once and to its own range.
  std::map<uint64_t, std::vector<float>> build_rows(const std::vector<uint64_t>& ids, const std::vector<float>& values,
                                                    SectionKind kind = SectionKind::kGradients) {
    const PushPart part{&table_, ids, values, kind};
    const std::vector<Buffer> requests = build_push(ranges_, {&part, 1});
    std::map<uint64_t, std::vector<float>> rows;
    for (const Buffer& request : requests) {
      for_each_section(request, [&](const Section& section) {
        auto value = section.values.begin();
        for (const uint64_t id : section.ids) {
          EXPECT_TRUE(get_header<RequestHeader>(request).arc.contains(get_ring_position(section.header.table, id)));
          EXPECT_TRUE(rows.try_emplace(id, value, value + section.header.dim).second);
          value += section.header.dim;
        }
      });
    }
    for (const Buffer& request : requests) EXPECT_EQ(get_header<RequestHeader>(request).total_row_count, rows.size());
    return rows;
  }

  RangeIndex ranges_{make_test_map(8)};
  TableRecord table_{TableId{1}, {.name = "item", .dim = 2}};
};

TEST_F(PushBuilderTest, AssignsTheBoundsOfAClampUntilAllServersKnowThatKind) {
  const std::vector<uint64_t> ids{1};
  const std::vector<float> values{0, 1, 5, 0};
  const PushPart part{&table_, ids, values, SectionKind::kClamp};
  for (const auto& [version, kind] :
       {std::pair(kClampVersion - 1, SectionKind::kTransform), std::pair(kClampVersion, SectionKind::kClamp)}) {
    ClusterMap map = make_test_map(1);
    map.active_version = version;
    std::vector<SectionKind> kinds;
    for_each_section(build_push(RangeIndex(map), {&part, 1}).at(0),
                     [&](const Section& section) { kinds.push_back(section.header.kind); });
    EXPECT_THAT(kinds, ElementsAre(kind));
  }
}

TEST(RangeIndexTest, AgreesWithTheMapAtTheBoundariesOfUnevenArcs) {
  ClusterMap map;
  RingPosition first = 0;
  for (const RingPosition last : {0UL, 1UL, 1000UL, (1UL << 60) - 1, 1UL << 60, UINT64_MAX / 3, UINT64_MAX}) {
    map.ranges.push_back({.arc = {std::exchange(first, last + 1), last}});
  }
  const RangeIndex index(map);
  for (size_t expected = 0; expected < map.ranges.size(); ++expected) {
    EXPECT_EQ(index.find_range_index(map.ranges[expected].arc.first), expected);
    EXPECT_EQ(index.find_range_index(map.ranges[expected].arc.last), expected);
  }
}

TEST_F(PushBuilderTest, SumsDuplicatesInInputOrder) {
  // Any other order of the additions for id 5 gives 0.
  EXPECT_THAT(build_rows({5, 9, 5, 5}, {1e10, 1, 7, 8, -1e10, 2, 1, 3}),
              ElementsAre(Pair(5, ElementsAre(1, 6)), Pair(9, ElementsAre(7, 8))));
}

TEST_F(PushBuilderTest, MergesManyDuplicates) {
  std::vector<uint64_t> ids(5000);
  for (size_t index = 0; index < ids.size(); ++index) ids[index] = index % 1000 << 20;
  const auto rows = build_rows(ids, std::vector<float>(2 * ids.size(), 1));
  EXPECT_EQ(rows.size(), 1000U);
  EXPECT_THAT(rows, testing::Each(Pair(testing::_, ElementsAre(5, 5))));
}

TEST_F(PushBuilderTest, KeepsTheRowsOfManyTablesApartInRequestsOfAnySize) {
  constexpr std::array<uint32_t, 10> kDims{1, 2, 4, 8, 16, 17, 32, 64, 128, 4};
  std::array<TableRecord, kDims.size()> tables;
  std::array<std::vector<uint64_t>, kDims.size()> ids;
  std::array<std::vector<float>, kDims.size()> values;
  std::vector<PushPart> parts;
  using Rows = std::map<std::pair<TableId, uint64_t>, std::vector<float>>;
  Rows expected;
  uint64_t counter = 0;
  for (uint32_t index = 0; index < kDims.size(); ++index) {
    tables[index] = {TableId{index + 1}, {.name = "item", .dim = kDims[index]}};
    ids[index].resize(index % 3 == 0 ? index : 200);  // Some tables have no row in some ranges.
    for (uint64_t& id : ids[index]) {
      id = mix_bits(++counter) % 100;
      std::vector<float>& row = expected[{tables[index].id, id}];
      row.resize(kDims[index]);
      for (float& sum : row) sum += values[index].emplace_back(static_cast<float>(++counter));
    }
    parts.push_back({&tables[index], ids[index], values[index]});
  }
  for (const size_t request_bytes : {size_t{1}, size_t{700}, size_t{5000}, kRowRequestBytes}) {
    Rows rows;
    for (const Buffer& request : build_push(ranges_, parts, {.request_bytes = request_bytes})) {
      for_each_section(request, [&](const Section& section) {
        for (auto value = section.values.begin(); const uint64_t id : section.ids) {
          EXPECT_TRUE(rows.try_emplace({section.header.table, id}, value, value + section.header.dim).second);
          value += section.header.dim;
        }
      });
    }
    EXPECT_EQ(rows, expected) << request_bytes;
  }
}

TEST_F(PushBuilderTest, AssignsTheLastDuplicate) {
  EXPECT_THAT(build_rows({5, 5}, {1, 2, 3, 4}, SectionKind::kAssign), ElementsAre(Pair(5, ElementsAre(3, 4))));
}

TEST_F(PushBuilderTest, PadsTheLastBlockOfATensor) {
  EXPECT_THAT(build_rows({0, 1}, {1, 2, 3}), ElementsAre(Pair(0, ElementsAre(1, 2)), Pair(1, ElementsAre(3, 0))));
}

TEST_F(PushBuilderTest, SendsAPlaceholderRowForAnEmptyPush) {
  EXPECT_THAT(build_rows({}, {}), ElementsAre(Pair(0, testing::IsEmpty())));
}

TEST_F(PushBuilderTest, ValidatesValuesAfterSumming) {
  EXPECT_THAT([&] { build_rows({4, 6}, {0, 0, 0, NAN}); }, ThrowsMessage<Error>(HasSubstr("id 6, column 1")));
  EXPECT_THAT([&] { build_rows({4, 4}, {1e19, 0, 1e19, 0}); }, ThrowsMessage<Error>(HasSubstr("is 2e+19")));
}

TEST_F(PushBuilderTest, SendsAllTablesOfARangeInOneFragment) {
  const TableRecord other{TableId{2}, {.name = "user", .dim = 1}};
  std::vector<uint64_t> ids(1000);
  std::iota(ids.begin(), ids.end(), 0);
  const std::vector<float> values(2000);
  const PushPart parts[] = {{&table_, ids, values},
                            {&other, ids, {values.data(), 1000}, SectionKind::kGradients, 0.5F}};
  const std::vector<Buffer> requests = build_push(ranges_, parts);
  EXPECT_EQ(requests.size(), ranges_.get_range_count());
  for (const Buffer& request : requests) {
    std::vector<float> learning_rates;
    for_each_section(request, [&](const Section& section) { learning_rates.push_back(section.header.learning_rate); });
    EXPECT_THAT(learning_rates, ElementsAre(table_.spec.optimizer.learning_rate, 0.5F));
  }
}

TEST_F(PushBuilderTest, LimitsTheRowsThatAFragmentOfOptimizerStateCreates) {
  const TableRecord wide{TableId{2}, {"wide", 4096, Optimizer::make_rowwise_adagrad(1)}};
  std::vector<uint64_t> ids(10'000);
  std::iota(ids.begin(), ids.end(), 0);
  const std::vector<float> states(ids.size());
  const PushPart part{&wide, ids, states, SectionKind::kAssignState};
  for (const Buffer& request : build_push(ranges_, {&part, 1})) {
    EXPECT_LE(count_rows(request) * wide.spec.dim * sizeof(float), kTargetRequestBytes);
  }
}

TEST_F(PushBuilderTest, LimitsTheRowsThatAFragmentDeletes) {
  const TableRecord wide{TableId{2}, {"wide", 4096, Optimizer::make_sgd(1)}};
  std::vector<uint64_t> ids(10'000);
  std::iota(ids.begin(), ids.end(), 0);
  const PushPart part{&wide, ids, {}, SectionKind::kDelete};
  for (const Buffer& request : build_push(ranges_, {&part, 1}))
    EXPECT_LE(count_rows(request) * wide.spec.dim * sizeof(float), kTargetRequestBytes);
}

TEST_F(PushBuilderTest, SendsBfloat16OnlyIfThatIsExactOrPermitted) {
  const std::vector<Bfloat16> values(4, encode_bfloat16(1));
  const auto build_kind = [&](const std::vector<uint64_t>& ids, bool rounds_gradients) {
    const PushPart part{.table = &table_, .ids = ids, .bfloat16_values = values};
    const Buffer request = build_push(ranges_, {&part, 1}, {.rounds_gradients = rounds_gradients}).front();
    return view_section(get_body<RequestHeader>(request).data()).header.kind;
  };
  EXPECT_EQ(build_kind({4, 6}, false), SectionKind::kBfloat16Gradients);
  EXPECT_EQ(build_kind({4, 4}, false), SectionKind::kGradients);
  EXPECT_EQ(build_kind({4, 4}, true), SectionKind::kBfloat16Gradients);
}

TEST_F(PushBuilderTest, ThreadsBuildTheSameRequests) {
  std::vector<uint64_t> ids(100'000);
  std::vector<float> values(2 * ids.size());
  for (size_t index = 0; index < ids.size(); ++index) ids[index] = mix_bits(index) % 70'000;
  std::iota(values.begin(), values.end(), 0.1F);
  const TableRecord other{TableId{2}, {.name = "user", .dim = 1}};
  const PushPart parts[] = {{&table_, ids, values}, {&other, ids, {values.data(), ids.size()}}};
  ThreadPool pool(3);
  const std::vector<Buffer> expected = build_push(ranges_, parts, {.request_bytes = 10'000});
  const std::vector<Buffer> actual = build_push(ranges_, parts, {.request_bytes = 10'000, .pool = &pool});
  EXPECT_TRUE(std::ranges::equal(actual, expected, std::ranges::equal, &Buffer::get_bytes, &Buffer::get_bytes));
  for (const Buffer& request : actual) EXPECT_LE(request.size(), 10'000);
}

TEST_F(PushBuilderTest, TheFingerprintDependsOnEveryArgumentButNotOnTheRanges) {
  const TableRecord table{TableId{2}, {.name = "odd", .dim = 515}};
  std::vector<uint64_t> ids = {3, 9, 3, 4};
  std::vector<float> values(ids.size() * table.spec.dim);
  const auto compute_fingerprint = [&](const RangeIndex& ranges, float learning_rate = 1) {
    const PushPart part{&table, ids, values, SectionKind::kGradients, learning_rate};
    uint64_t fingerprint = 0;
    build_push(ranges, {&part, 1}, {.fingerprint = &fingerprint});
    return fingerprint;
  };
  std::set fingerprints{compute_fingerprint(ranges_)};
  EXPECT_TRUE(fingerprints.contains(compute_fingerprint(RangeIndex(make_test_map(1)))));
  EXPECT_TRUE(fingerprints.insert(compute_fingerprint(ranges_, 2)).second);
  for (float& value : values) {
    for (const float changed_value : {1.0F, -1.0F}) {
      value = changed_value;
      ASSERT_TRUE(fingerprints.insert(compute_fingerprint(ranges_)).second);
    }
    value = 0;
  }
  while (std::ranges::next_permutation(ids).found)
    EXPECT_TRUE(fingerprints.insert(compute_fingerprint(ranges_)).second);
}

}  // namespace
}  // namespace chainps
