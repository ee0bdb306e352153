#include "checkpoint/catalog.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/error.h"
#include "wire/codec.h"

namespace chainps {
namespace {

using enum CheckpointOrigin;
using testing::ElementsAre;
using testing::IsEmpty;

/// One range, with a copy on each of `servers`.
Manifest make_catalog_manifest(uint64_t id, const std::vector<uint64_t>& servers = {1, 2, 3}) {
  Manifest manifest{.id = CheckpointId{id}, .unix_time_s = static_cast<int64_t>(id), .ranges = {{}}};
  for (const uint64_t server : servers)
    manifest.ranges[0].push_back({RangeId{}, ServerId{server}, fmt::format("server-{}", server), 100});
  return manifest;
}

void save_in_catalog(CheckpointCatalog& catalog, const std::string& directory, CheckpointOrigin origin, uint64_t id) {
  if (origin == kPeriodic) catalog.record_start(directory);
  throw_if_error(catalog.record_saved(directory, origin, make_catalog_manifest(id), /*is_shared=*/false));
}

std::vector<std::string> list_saved_directories(const CheckpointCatalog& catalog) {
  std::vector<std::string> directories;
  for (const CatalogEntry& entry : catalog.list_saved()) directories.push_back(entry.directory);
  return directories;
}

std::vector<std::string> list_obsolete_directories(const CheckpointCatalog& catalog) {
  std::vector<std::string> directories;
  for (const CatalogEntry& entry : catalog.list_obsolete_entries()) directories.push_back(entry.directory);
  return directories;
}

TEST(CheckpointCatalog, RetainsTwoPeriodicCheckpointsAndAllOthers) {
  CheckpointCatalog catalog;
  save_in_catalog(catalog, "/a", kPeriodic, 1);
  save_in_catalog(catalog, "/manual", kManual, 2);
  catalog.record_restored("/restored", CheckpointId{3}, 3);
  save_in_catalog(catalog, "/b", kPeriodic, 4);
  EXPECT_THAT(list_obsolete_directories(catalog), IsEmpty());
  save_in_catalog(catalog, "/c", kPeriodic, 5);
  EXPECT_THAT(list_saved_directories(catalog), ElementsAre("/manual", "/restored", "/b", "/c"));
  EXPECT_THAT(list_obsolete_directories(catalog), ElementsAre("/a"));
  EXPECT_THAT(catalog.find_latest()->holders, ElementsAre("server-1", "server-2", "server-3"));
}

Status save_increment(CheckpointCatalog& catalog, CheckpointOrigin origin, uint64_t id, uint64_t parent) {
  Manifest manifest = make_catalog_manifest(id);
  manifest.parent = {CheckpointId{parent}};
  if (origin == kPeriodic) catalog.record_start(fmt::format("/{}", id));
  return catalog.record_saved(fmt::format("/{}", id), origin, manifest, /*is_shared=*/true);
}

TEST(CheckpointCatalog, ExpiresAChainOnlyOnceNoRetainedCheckpointBuildsOnIt) {
  CheckpointCatalog catalog;
  save_in_catalog(catalog, "/1", kPeriodic, 1);
  for (uint64_t id = 2; id <= 40; ++id) {
    ASSERT_EQ(catalog.find_periodic_parent(39)->id, CheckpointId{id - 1});
    ASSERT_TRUE(save_increment(catalog, kPeriodic, id, id - 1).is_ok());
  }
  EXPECT_EQ(catalog.find_periodic_parent(39), nullptr);
  save_in_catalog(catalog, "/41", kPeriodic, 41);
  EXPECT_EQ(catalog.list_saved().size(), 41);
  ASSERT_TRUE(save_increment(catalog, kPeriodic, 42, 41).is_ok());
  EXPECT_THAT(list_saved_directories(catalog), ElementsAre("/41", "/42"));
  EXPECT_EQ(list_obsolete_directories(catalog).size(), 40);
  EXPECT_EQ(save_increment(catalog, kManual, 43, 40).code, StatusCode::kConflict);

  // An earlier release may have restored an increment that had expired. It needs its ancestors too.
  catalog.record_restored("/38", CheckpointId{38}, 38);
  save_in_catalog(catalog, "/manual", kManual, 44);
  EXPECT_THAT(list_obsolete_directories(catalog), ElementsAre("/39", "/40"));
}

TEST(CheckpointCatalog, KeepsThePeriodicAncestorsOfAManualIncrementAlsoAfterForgettingIt) {
  CheckpointCatalog catalog;
  save_in_catalog(catalog, "/1", kPeriodic, 1);
  ASSERT_TRUE(save_increment(catalog, kPeriodic, 2, 1).is_ok());
  ASSERT_TRUE(save_increment(catalog, kManual, 3, 2).is_ok());
  for (const uint64_t id : {4, 5, 6}) save_in_catalog(catalog, fmt::format("/{}", id), kPeriodic, id);
  EXPECT_THAT(list_obsolete_directories(catalog), ElementsAre("/4"));
  for (uint64_t id = 10; id < 110; ++id) save_in_catalog(catalog, fmt::format("/{:04000}", id), kManual, id);
  ASSERT_THAT(list_saved_directories(catalog), testing::Not(testing::Contains("/3")));
  save_in_catalog(catalog, "/200", kPeriodic, 200);
  EXPECT_THAT(list_obsolete_directories(catalog), ElementsAre("/4", "/5"));
}

TEST(CheckpointCatalog, TheTemporaryCheckpointOfARollbackExpiresOnceAnotherClusterSavesOrAfterADay) {
  CheckpointCatalog catalog;
  ASSERT_TRUE(catalog.record_hold("/replaced", ClusterId{7}, 0, {}).is_ok());
  ASSERT_TRUE(catalog.record_hold("/running", ClusterId{}, 0, {}).is_ok());
  EXPECT_THAT(list_obsolete_directories(catalog), IsEmpty());
  save_in_catalog(catalog, "/1", kPeriodic, 1);
  EXPECT_THAT(list_saved_directories(catalog), ElementsAre("/1"));
  EXPECT_THAT(list_obsolete_directories(catalog), ElementsAre("/replaced"));
  for (uint64_t id = 2; id < 50; ++id) save_in_catalog(catalog, fmt::format("/{}", id), kPeriodic, id);
  EXPECT_THAT(list_obsolete_directories(catalog), testing::Not(testing::Contains("/running")));
  save_in_catalog(catalog, "/late", kPeriodic, 90'000);
  EXPECT_THAT(list_obsolete_directories(catalog), testing::Contains("/running"));
}

TEST(CheckpointCatalog, KeepsAPinnedCheckpointUntilItIsUnpinned) {
  CheckpointCatalog catalog;
  save_in_catalog(catalog, "/1", kPeriodic, 1);
  EXPECT_TRUE(catalog.record_pin("/1", true).is_ok());
  for (const uint64_t id : {2, 3, 4}) save_in_catalog(catalog, fmt::format("/{}", id), kPeriodic, id);
  EXPECT_THAT(list_saved_directories(catalog), ElementsAre("/1", "/3", "/4"));
  EXPECT_EQ(catalog.record_pin("/2", true).code, StatusCode::kNotFound);
  EXPECT_TRUE(catalog.record_pin("/1", false).is_ok());
  save_in_catalog(catalog, "/5", kPeriodic, 5);
  EXPECT_THAT(list_saved_directories(catalog), ElementsAre("/4", "/5"));
}

TEST(CheckpointCatalog, ARestoreUndoesAllButTheAncestorsOfItsCheckpoint) {
  CheckpointCatalog catalog;
  const auto list_undone_directories = [&](const std::string& directory, uint64_t id) {
    for (int manager = 0; manager < 2; ++manager)
      catalog.record_restored(directory, CheckpointId{id}, static_cast<int64_t>(id));
    std::string directories;
    for (const CatalogEntry& entry : catalog.list_saved()) directories += entry.is_undone ? entry.directory : "";
    return directories;
  };
  for (const uint64_t id : {1, 2, 3}) save_in_catalog(catalog, fmt::format("/{}", id), kManual, id);
  EXPECT_EQ(list_undone_directories("/2", 2), "/3");
  save_in_catalog(catalog, "/4", kManual, 4);
  EXPECT_EQ(list_undone_directories("/4", 4), "/3");
  EXPECT_EQ(list_undone_directories("/3", 3), "/1/2/4");
  EXPECT_EQ(list_undone_directories("/foreign", 9), "/1/2/3/4");
}

TEST(CheckpointCatalog, AReturnToAnUndoneCheckpointKeepsItsAncestors) {
  CheckpointCatalog catalog;
  for (const uint64_t id : {1, 2, 3, 4, 5}) {
    Manifest manifest = make_catalog_manifest(id);
    manifest.source.cluster_id = ClusterId{id == 1 ? 10U : 11U};
    ASSERT_TRUE(catalog.record_saved(fmt::format("/{}", id), kManual, manifest, /*is_shared=*/true).is_ok());
  }
  catalog.record_restored("/3", CheckpointId{3}, 3);
  catalog.record_restored("/4", CheckpointId{4}, 4);
  for (const CatalogEntry& entry : catalog.checkpoints) EXPECT_EQ(entry.is_undone, entry.directory == "/5");
}

CatalogEntry make_chain_member(const std::string& directory, uint64_t id, uint64_t parent = 0) {
  return {.directory = directory,
          .state = CatalogEntry::State::kSaved,
          .origin = kRestored,
          .id = CheckpointId{id},
          .parent = CheckpointId{parent}};
}

void save_periodic_checkpoints(CheckpointCatalog& catalog, std::initializer_list<uint64_t> ids) {
  for (const uint64_t id : ids) save_in_catalog(catalog, fmt::format("/{}", id), kPeriodic, id);
}

TEST(CheckpointCatalog, AHoldKeepsItsChainUnderAnyPathUntilItIsReleased) {
  CheckpointCatalog catalog;
  save_periodic_checkpoints(catalog, {1});
  ASSERT_TRUE(save_increment(catalog, kPeriodic, 2, 1).is_ok());
  const std::array chain{make_chain_member("/unlisted", 9, 2), make_chain_member("/link", 2, 1),
                         make_chain_member("/1", 1)};
  ASSERT_TRUE(catalog.record_hold("/hold", ClusterId{}, 0, chain).is_ok());
  save_periodic_checkpoints(catalog, {3, 4, 5});
  EXPECT_THAT(list_saved_directories(catalog), ElementsAre("/1", "/2", "/4", "/5"));
  catalog.release_hold("/hold");
  save_periodic_checkpoints(catalog, {6});
  EXPECT_THAT(list_saved_directories(catalog), ElementsAre("/5", "/6"));
}

TEST(CheckpointCatalog, RefusesToHoldADirectoryUntilItsRemovalHasEnded) {
  CheckpointCatalog catalog;
  save_periodic_checkpoints(catalog, {1, 2, 3});
  const auto hold_directory = [&](const std::string& directory) {
    CheckpointCatalog copy = catalog;
    return copy.record_hold("/hold", ClusterId{}, 0, std::array{make_chain_member(directory, 1)}).code;
  };
  EXPECT_EQ(hold_directory("/copy"), StatusCode::kOk);
  catalog.record_removal({.target = {CheckpointId{1}, "/1"}, .cleared_servers = {"server-1", "server-2"}});
  EXPECT_EQ(hold_directory("/1"), StatusCode::kConflict);
  catalog.record_removal({.target = {CheckpointId{1}, "/1"}, .cleared_servers = {"server-3"}});
  EXPECT_EQ(hold_directory("/1"), StatusCode::kOk);
  EXPECT_THAT(list_obsolete_directories(catalog), IsEmpty());
}

TEST(CheckpointCatalog, RemembersTheFilesOfAServerThatIsDown) {
  CheckpointCatalog catalog;
  save_periodic_checkpoints(catalog, {1, 2});
  for (uint64_t id = 3; id < 100; ++id) {
    catalog.record_start(fmt::format("/{}", id));
    ASSERT_TRUE(
        catalog.record_saved(fmt::format("/{}", id), kPeriodic, make_catalog_manifest(id, {1, 2}), false).is_ok());
    for (const CatalogEntry& entry : catalog.list_obsolete_entries())
      catalog.record_removal({.target = {entry.id, entry.directory}, .cleared_servers = {"server-1", "server-2"}});
  }
  EXPECT_THAT(list_obsolete_directories(catalog), ElementsAre("/1", "/2"));
}

TEST(CheckpointCatalog, APinOrADescendantKeepsAllEntriesOfACheckpoint) {
  CheckpointCatalog catalog;
  save_periodic_checkpoints(catalog, {1});
  catalog.record_restored("/link", CheckpointId{1}, 1);
  ASSERT_TRUE(catalog.record_pin("/link", true).is_ok());
  save_periodic_checkpoints(catalog, {2});
  catalog.record_verified(std::array{make_chain_member("/copy", 9, 2), make_chain_member("/2", 2)});
  save_periodic_checkpoints(catalog, {3, 4, 5});
  EXPECT_THAT(list_obsolete_directories(catalog), ElementsAre("/3"));
}

TEST(CheckpointCatalog, ListsAnExpiredCheckpointAgainIfItHasAPinFile) {
  CheckpointCatalog catalog;
  save_periodic_checkpoints(catalog, {1, 2, 3});
  catalog.record_removal({.target = {CheckpointId{1}, "/1"}, .pins = {CheckpointId{1}}});
  save_periodic_checkpoints(catalog, {4});
  EXPECT_THAT(list_saved_directories(catalog), ElementsAre("/1", "/3", "/4"));
  EXPECT_EQ(catalog.checkpoints.front().holders.size(), 3);
}

TEST(CheckpointCatalog, NeverRemovesAnExpiredDirectoryThatIsUsedAgain) {
  CheckpointCatalog catalog;
  for (const uint64_t id : {1, 2, 3, 4}) save_in_catalog(catalog, fmt::format("/auto-{}", id), kPeriodic, id);
  save_in_catalog(catalog, "/auto-1", kManual, 5);
  catalog.record_restored("/auto-2", CheckpointId{2}, 2);
  save_in_catalog(catalog, "/auto-6", kPeriodic, 6);
  EXPECT_THAT(list_obsolete_directories(catalog), ElementsAre("/auto-3"));
}

TEST(CheckpointCatalog, ARepeatedRequestChangesNothing) {
  CheckpointCatalog catalog;
  save_in_catalog(catalog, "/first", kManual, 1);
  save_in_catalog(catalog, "/second", kManual, 2);
  const CheckpointCatalog expected = catalog;
  save_in_catalog(catalog, "/first", kManual, 1);
  EXPECT_EQ(catalog, expected);
}

TEST(CheckpointCatalog, RefusesACheckpointOfReleasedServers) {
  CheckpointCatalog catalog{.released_servers = {{ServerId{1}, MapVersion{5}}, {ServerId{2}, MapVersion{6}}}};
  EXPECT_EQ(catalog.record_saved("/a", kManual, make_catalog_manifest(1, {1, 2}), false).code, StatusCode::kConflict);
  EXPECT_THAT(catalog.checkpoints, IsEmpty());
  EXPECT_TRUE(catalog.record_saved("/b", kManual, make_catalog_manifest(2, {1, 2, 3}), false).is_ok());
  EXPECT_TRUE(catalog.record_saved("/c", kManual, make_catalog_manifest(3, {1}), /*is_shared=*/true).is_ok());
}

TEST(CheckpointCatalog, WithdrawsTheReleaseOfAServerThatHoldsRangesAgain) {
  CheckpointCatalog catalog{.released_servers = {{ServerId{1}, MapVersion{5}}, {ServerId{2}, MapVersion{6}}}};
  Manifest manifest = make_catalog_manifest(1, {1});
  manifest.source.map_version = MapVersion{7};
  EXPECT_TRUE(catalog.record_saved("/a", kManual, manifest, /*is_shared=*/false).is_ok());
  EXPECT_FALSE(catalog.is_released(ServerId{1}));
  EXPECT_TRUE(catalog.is_released(ServerId{2}));
}

TEST(CheckpointCatalog, ReportsAFailureUntilAPeriodicCheckpointIsSaved) {
  CheckpointCatalog catalog;
  catalog.record_start("/a");
  catalog.record_failure("/a", "no space");
  catalog.record_start("/cancelled");
  catalog.record_failure("/cancelled", "");
  save_in_catalog(catalog, "/manual", kManual, 1);
  catalog.record_start("/b");
  EXPECT_EQ(catalog.get_periodic_error(), "no space");
  save_in_catalog(catalog, "/b", kPeriodic, 2);
  EXPECT_EQ(catalog.get_periodic_error(), "");
}

TEST(CheckpointCatalog, FitsAnEtcdRequest) {
  CheckpointCatalog catalog;
  save_in_catalog(catalog, "/periodic", kPeriodic, 1);
  for (uint64_t id = 2; id < 3000; ++id) {
    save_in_catalog(catalog, fmt::format("/{:0100}", id), kManual, id);
    catalog.record_start(fmt::format("/failed-{}", id));
  }
  EXPECT_LE(get_encoded_size(catalog), 256 * kKiB);
  EXPECT_GT(catalog.list_saved().size(), 1000);
  EXPECT_EQ(catalog.checkpoints.front().directory, "/periodic");
  EXPECT_EQ(catalog.find_latest()->id, CheckpointId{2999});
}

TEST(CheckpointCatalog, ListsTheRestoredCheckpointOfAnEarlierFormat) {
  struct EarlierEntry {
    std::string directory;
    uint32_t state = 0;
  };
  struct EarlierCatalog {
    std::vector<EarlierEntry> checkpoints;
    std::string latest_directory;
    int64_t latest_unix_time_s = 0;
  };
  const EarlierCatalog stored{{{"/expired", 3}, {"/saved", 2}}, "/restored", 7};
  std::vector<std::byte> bytes(get_encoded_size(stored));
  encode_value(stored, bytes.data());
  for (const uint32_t format_version : {1, 2, 3}) {
    CheckpointCatalog catalog = decode_value<CheckpointCatalog>(bytes, format_version).value();
    catalog.add_latest_entry();
    EXPECT_THAT(list_saved_directories(catalog), ElementsAre("/saved", "/restored"));
    EXPECT_THAT(list_obsolete_directories(catalog), ElementsAre("/expired"));
    EXPECT_EQ(catalog.find_latest()->origin, kRestored);
    EXPECT_EQ(catalog.find_latest()->unix_time_s, 7);
  }
}

}  // namespace
}  // namespace chainps
