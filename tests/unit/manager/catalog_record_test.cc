#include "manager/catalog_record.h"

#include <gtest/gtest.h>

#include <random>

#include "membership/store/stored_record.h"

namespace chainps {
namespace {

TEST(CatalogRecord, ChangesOfALargeCatalogAreSmallAndReversible) {
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed): the test is deterministic.
  CheckpointCatalog catalog;
  for (int index = 0; index < 1000; ++index) catalog.checkpoints.push_back({fmt::format("/checkpoints/{}", index)});
  const std::vector<CatalogEntry> base = catalog.checkpoints;
  for (size_t change_count = 1; change_count <= 100; ++change_count) {
    std::vector<CatalogEntry>& entries = catalog.checkpoints;
    const auto entry = entries.begin() + static_cast<ptrdiff_t>(random() % entries.size());
    if (change_count % 4 == 0) entry->is_pinned = true;
    if (change_count % 4 == 1) entries.erase(entry);
    if (change_count % 4 == 2) entries.insert(entry, {fmt::format("/new/{}", change_count)});
    if (change_count % 4 == 3) std::rotate(entry, entry + 1, entries.end());
    const std::string record = encode_record(remove_base_entries(catalog, base, 1));
    EXPECT_LT(record.size(), 100 + 150 * change_count);
    CheckpointCatalog stored;
    throw_if_error(decode_record("key", {}, record, stored));
    EXPECT_EQ(insert_base_entries(stored, base), catalog);
    EXPECT_THROW(insert_base_entries(stored, {}), Error);
  }
}

TEST(CatalogRecord, WithoutABaseItIsTheCatalog) {
  const CheckpointCatalog catalog{.checkpoints = {{"/a"}, {"/b"}}};
  EXPECT_EQ(remove_base_entries(catalog, {}, 0), catalog);
}

}  // namespace
}  // namespace chainps
