#include "range/table_set.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>

#include "../rows/test_table.h"
#include "wire/bfloat16_frames.h"
#include "wire/sections.h"

namespace chainps {
namespace {

/// Tables of different widths and optimizers, each with a reference copy that is updated one row at a time.
class MixedTablesTest : public testing::Test {
 protected:
  /// Sections end before, at and after the end of a slice and of a lookup batch.
  static constexpr std::array<uint32_t, 9> kRowCounts{1, 63, 0, 3, 64, 893, 5, 2, 1100};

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
    EXPECT_TRUE(std::ranges::equal(tables_.answer_pull(pull, /*is_bfloat16=*/true).get_bytes(),
                                   narrow_reply(reply).get_bytes()));
  }
}

TEST_F(MixedTablesTest, LaterSectionsOfABatchFindTheRowsThatEarlierOnesMoved) {
  constexpr TableId kTable{9};
  constexpr uint32_t kSectionRowCount = 12;
  constexpr uint64_t kIdCount = 3000;
  TestTable& reference = references_.back();
  const uint32_t dim = reference.rows.get_spec().dim;
  const SectionHeader gradients{kTable, SectionKind::kGradients, kSectionRowCount, dim, 1};
  const SectionHeader deletion{kTable, SectionKind::kDelete, kSectionRowCount};
  // A deletion moves the last record of a partition, and insertions divide partitions.
  std::vector<SectionHeader> headers;
  for (size_t index = 0; index < 25; ++index) headers.insert(headers.end(), {gradients, gradients, deletion});
  uint64_t counter = 0;
  for (size_t round = 0; round < 20; ++round) {
    Buffer fragment = allocate_frame(RequestHeader{.operation = Operation::kStage},
                                     25 * (2 * gradients.get_section_bytes() + deletion.get_section_bytes()));
    std::byte* position = get_body<RequestHeader>(fragment).data();
    for (const SectionHeader& header : headers) {
      const Section section = append_section(position, header);
      std::ranges::generate(section.ids, [&] { return mix_bits(++counter) % kIdCount; });
      std::ranges::copy(make_random_values(section.values.size(), counter), section.values.begin());
      for (size_t row = 0; row < section.ids.size(); ++row) {
        if (header.kind == SectionKind::kDelete) {
          reference.rows.delete_rows(section.ids.subspan(row, 1));
        } else {
          reference.rows.apply_gradients(section.ids.subspan(row, 1), &section.values[row * dim], 1);
        }
      }
    }
    tables_.apply_fragment(fragment);
  }
  const std::vector<uint64_t> ids = make_sequential_ids(kIdCount);
  Values values(kIdCount * dim);
  tables_.find_table(kTable)->read_rows(ids, values.data());
  EXPECT_EQ(values, reference.read_rows(ids));
  EXPECT_EQ(tables_.get_row_count(), reference.rows.get_row_count());
}

}  // namespace
}  // namespace chainps
