#include "serving/compaction.h"

#include <gtest/gtest.h>

#include <fstream>
#include <numeric>
#include <random>

#include "os/temporary_directory.h"
#include "serving/compactor.h"
#include "serving/model_loader.h"
#include "serving/snapshot.h"

namespace chainps {
namespace {

/// Each version writes and deletes random rows, and sometimes replaces a table.
class RandomVersions final : public RowSource {
 public:
  static constexpr uint64_t kRowCount = 40;

  void advance_version() {
    ++version_;
    for (TableRecord& table : tables_) {
      if (random_() % 8 == 0) table.id = static_cast<TableId>(to_underlying(table.id) + tables_.size());
    }
  }

  [[nodiscard]] ExportPlan get_plan() const override {
    return {{CheckpointId{version_}, CheckpointId{version_ - 1}}, tables_, 1};
  }

  void scan_range(size_t /*range_index*/, const CountSink& count_sink, const DeletionSink& deletion_sink) override {
    for (const TableRecord& table : tables_) {
      count_sink(table, (ids_[table.id] = draw_ids()).size());
      if (version_ > 1) deletion_sink(table, draw_ids());
    }
  }

  void read_range(size_t /*range_index*/, const RecordSink& sink) override {
    for (const TableRecord& table : tables_) {
      for (const uint64_t id : ids_[table.id]) {
        std::vector<float> record(get_record_bytes(table.spec) / sizeof(float));
        // Some rows have subnormal values.
        const float scale = std::ldexp(1.0F, 10 - static_cast<int>(random_() % (random_() % 2 == 0 ? 30 : 160)));
        for (float& value : record) value = scale * std::uniform_real_distribution<float>(-1, 1)(random_);
        std::memcpy(record.data(), &id, sizeof(id));
        sink(table, std::as_bytes(std::span(record)));
      }
    }
  }

 private:
  std::vector<uint64_t> draw_ids() {
    std::vector<uint64_t> ids;
    for (uint64_t id = 0; id < kRowCount; ++id) {
      if (random_() % 4 == 0) ids.push_back(id);
    }
    return ids;
  }

  std::mt19937_64 random_{1};
  uint64_t version_ = 0;
  std::vector<TableRecord> tables_ = {
      {TableId{1}, {.name = "sparse", .dim = 5, .initializer = Initializer::make_constant(-1)}},
      {TableId{2},
       {.name = "dense", .dim = 4, .initializer = Initializer::make_constant(7), .tensor_shape = {4 * kRowCount - 1}}}};
  std::map<TableId, std::vector<uint64_t>> ids_;
};

std::vector<uint32_t> read_value_bits(const RowMap& table) {
  std::vector<uint64_t> ids(RandomVersions::kRowCount);
  std::iota(ids.begin(), ids.end(), 0);
  std::vector<float> values(ids.size() * table.get_spec().dim);
  table.read_rows(ids, values);
  if (!table.get_spec().tensor_shape.empty()) values.pop_back();  // It is beyond the tensor's end.
  std::vector<uint32_t> bits(values.size());
  std::ranges::transform(values, bits.begin(), [](float value) { return std::bit_cast<uint32_t>(value); });
  return bits;
}

TEST(CompactionTest, RepeatedCompactionsEqualAFollowerBitForBit) {
  for (const ValueType type : {ValueType::kFloat32, ValueType::kFloat16, ValueType::kBfloat16, ValueType::kInt8}) {
    const TemporaryDirectory directory("chainps-test");
    const ExportOptions options{.value_type = type, .max_shard_bytes = type == ValueType::kInt8 ? 1500 : UINT64_MAX};
    RandomVersions source;
    Model follower;
    std::vector<std::string> locations;
    for (int version = 1; version <= 16; ++version) {
      source.advance_version();
      export_rows(source, locations.emplace_back(directory.get_path() / std::to_string(version)), options);
      Model changes = load_export(locations.back(), {}, {});
      version == 1 ? std::swap(follower, changes) : follower.apply_delta(changes);
      if (version % 4 != 0) continue;
      const std::string location = locations.back() + "-full";
      compact_exports(locations, location, options, [] {});
      locations = {location};
      const Model model = load_export(location, {}, {});
      ASSERT_EQ(model.origin, follower.origin);
      ASSERT_EQ(model.list_table_names(), follower.list_table_names());
      EXPECT_EQ(model.tables.at("sparse")->list_ids(), follower.tables.at("sparse")->list_ids());
      for (const auto& [name, table] : model.tables) {
        EXPECT_EQ(table->get_id(), follower.tables.at(name)->get_id());
        EXPECT_EQ(read_value_bits(*table), read_value_bits(*follower.tables.at(name))) << name << " " << version;
      }
    }
  }
}

class PublicationTest : public testing::Test {
 protected:
  /// Version 1 is full, and each checkpoint's id is its version.
  void add_versions(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      source_.advance_version();
      VersionManifest manifest{++version_, source_.get_plan().origin};
      manifest.content_hash = export_rows(source_, publication_.get_location(manifest), options_).content_hash;
      publication_.add_version(manifest);
    }
  }

  void compact_versions() {
    Compactor compactor(publication_, publication_.find_path(publication_.list_versions(), {}), options_);
    while (!compactor.take_result()) std::this_thread::sleep_for(1ms);
  }

  [[nodiscard]] std::string describe_path(uint64_t checkpoint) const {
    std::string text;
    for (const auto& manifest : publication_.find_path(publication_.list_versions(), CheckpointId{checkpoint})) {
      text += fmt::format("{}{} ", manifest.is_full() ? "full" : "", manifest.version);
    }
    return text;
  }

  /// Changes the last byte of its tensors.
  void damage_version(uint64_t version) const {
    std::fstream file(publication_.get_location(publication_.read_manifest(version)) + "/" + kModelFileName);
    const int byte = file.seekg(-1, std::ios::end).get();
    file.seekp(-1, std::ios::end).put(static_cast<char>(byte ^ 1));
  }

  const ExportOptions options_{.hashes_files = true};
  TemporaryDirectory directory_{"chainps-test"};
  Publication publication_{directory_.get_path()};
  RandomVersions source_;
  uint64_t version_ = 0;
};

TEST_F(PublicationTest, OnlyAFollowerWhoseDeltasAreGoneLoadsAFullVersion) {
  add_versions(3);
  compact_versions();
  EXPECT_EQ(describe_path(0), "full3 ");
  EXPECT_EQ(describe_path(1), "2 3 ");
  EXPECT_EQ(describe_path(3), "");
  EXPECT_EQ(describe_path(99), "full3 ");
  add_versions(2);
  compact_versions();
  add_versions(1);
  EXPECT_EQ(publication_.list_versions().versions, (std::vector<uint64_t>{3, 4, 5, 6}));
  EXPECT_EQ(describe_path(0), "full5 6 ");
  EXPECT_EQ(describe_path(1), "full5 6 ");
  EXPECT_EQ(describe_path(2), "3 4 5 6 ");
  EXPECT_EQ(describe_path(4), "5 6 ");
}

TEST_F(PublicationTest, AFollowerReplacesADamagedDeltaByACompactedVersion) {
  add_versions(1);
  const std::unique_ptr<Snapshot> follower = Snapshot::open_export(directory_.get_path(), {}, {});
  add_versions(2);
  compact_versions();
  EXPECT_TRUE(follower->load_update({})->model.is_delta());
  damage_version(2);
  EXPECT_FALSE(follower->load_update({})->model.is_delta());
  add_versions(1);
  damage_version(4);
  EXPECT_THROW(std::ignore = follower->load_update({}), Error);
}

TEST_F(PublicationTest, FailedCompactionAddsAndRemovesNothing) {
  add_versions(3);
  std::filesystem::resize_file(publication_.get_location(publication_.read_manifest(2)) + "/" + kModelFileName, 9);
  const std::vector<std::string> names = list_location(directory_.get_path());
  EXPECT_THROW(compact_versions(), Error);
  EXPECT_EQ(list_location(directory_.get_path()), names);
}

}  // namespace
}  // namespace chainps
