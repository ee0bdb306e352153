#include "range/table_set.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>

#include "../rows/test_table.h"
#include "wire/sections.h"

namespace chainps {
namespace {

/// Tables of different widths and optimizers, each with a reference copy that is updated one row at a time.
class MixedTablesTest : public testing::Test {
 protected:
  /// Sections end before, at and after the end of a lookup batch.
  static constexpr std::array<uint32_t, 9> kRowCounts{1, 63, 0, 3, 64, 200, 5, 2, 47};

  MixedTablesTest() {
    const std::array optimizers{Optimizer::make_sgd(1), Optimizer::make_adagrad(1), Optimizer::make_rowwise_adagrad(1),
                                Optimizer::make_adam(1), Optimizer::make_ftrl(1)};
    for (uint32_t index = 0; index < kRowCounts.size(); ++index) {
      const TableSpec spec{fmt::format("table{}", index), 1 + 5 * index, optimizers[index % optimizers.size()],
                           Initializer::make_uniform(0, 1)};
      tables_.create_table({TableId{index + 1}, spec});
      references_.emplace_back(spec);
    }
  }

  [[nodiscard]] Buffer build_request(SectionKind kind, uint64_t first_id) const {
    std::vector<SectionHeader> headers;
    size_t body_bytes = 0;
    for (uint32_t index = 0; index < kRowCounts.size(); ++index) {
      headers.push_back({TableId{index + 1}, kind, kRowCounts[index], references_[index].rows.get_spec().dim, 1});
      body_bytes += headers.back().get_section_bytes();
    }
    const Operation operation = kind == SectionKind::kRead ? Operation::kPull : Operation::kStage;
    Buffer request = allocate_frame(RequestHeader{.operation = operation}, body_bytes);
    std::byte* position = get_body<RequestHeader>(request).data();
    for (const SectionHeader& header : headers) {
      const Section section = append_section(position, header);
      std::ranges::copy(make_sequential_ids(section.ids.size(), first_id), section.ids.begin());
      std::ranges::copy(make_random_values(section.values.size(), first_id), section.values.begin());
    }
    return request;
  }

  TestTable& get_reference(const Section& section) { return references_[to_underlying(section.header.table) - 1]; }

  HeapMemory memory_;
  TableSet tables_{memory_};
  std::deque<TestTable> references_;
};

TEST_F(MixedTablesTest, BatchesAcrossSectionsEqualSingleRowCalls) {
  for (const uint64_t first_id : {0, 2, 40, 1}) {
    const Buffer fragment = build_request(SectionKind::kGradients, first_id);
    tables_.apply_fragment(fragment);
    for_each_section(fragment, [&](const Section& section) {
      for (size_t row = 0; row < section.ids.size(); ++row) {
        const auto gradient = section.values.subspan(row * section.header.dim, section.header.dim);
        get_reference(section).apply_gradients({section.ids[row]}, {gradient.begin(), gradient.end()});
      }
    });

    const Buffer pull = build_request(SectionKind::kRead, 1);
    Values expected;
    for_each_section(pull, [&](const Section& section) {
      for (const uint64_t id : section.ids) {
        std::ranges::copy(get_reference(section).read_rows({id}), std::back_inserter(expected));
      }
    });
    const Buffer reply = tables_.answer_pull(pull);
    const auto* values = reinterpret_cast<const float*>(get_body<ReplyHeader>(reply).data());
    EXPECT_EQ(Values(values, values + expected.size()), expected);
  }
}

}  // namespace
}  // namespace chainps
