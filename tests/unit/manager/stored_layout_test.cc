// Pins the layout of everything that files and etcd records hold. The expectations of a released format version never
// change: see wire/codec.h.
#include <gtest/gtest.h>

#include "checkpoint/catalog.h"
#include "disk/configuration_file.h"
#include "disk/log_writer.h"
#include "disk/stop_marker.h"
#include "range/range_state.h"
#include "wire/chain_messages.h"
#include "wire/sections.h"

namespace chainps {
namespace {

/// Describes a scalar by its size in bytes, a sequence as [element], an optional as (value), and an aggregate as
/// {fields}. Types in `Named` are pinned separately, and appear as *.
template <class T, class... Named>
std::string describe_layout(uint32_t format_version) {
  if constexpr ((std::is_same_v<T, Named> || ...)) {
    return "*";
  } else if constexpr (codec_internal::Scalar<T>) {
    return std::to_string(sizeof(T));
  } else if constexpr (codec_internal::Sequence<T>) {
    return "[" + describe_layout<typename T::value_type, Named...>(format_version) + "]";
  } else if constexpr (codec_internal::Optional<T>) {
    return "(" + describe_layout<typename T::value_type, Named...>(format_version) + ")";
  } else {
    std::string fields;
    boost::pfr::for_each_field(T{}, [&]<class Field>(const Field& /*field*/, size_t field_index) {
      if (field_index < get_stored_field_count<T>(format_version)) {
        fields += describe_layout<Field, Named...>(format_version);
      }
    });
    return "{" + fields + "}";
  }
}

/// For the types that are decoded without a format version, or are viewed in place.
template <class T, class... Named>
void expect_layout_in_all_versions(const std::string& expected) {
  for (uint32_t version = 1; version <= kStoredFormatVersion; ++version) {
    EXPECT_EQ((describe_layout<T, Named...>(version)), expected) << "format version " << version;
  }
}

TEST(StoredLayout, FramesOfRangeFilesAreTheSameInAllVersions) {
  expect_layout_in_all_versions<RequestHeader>("{{44}42288{88}888{88}{88}8844}");
  expect_layout_in_all_versions<SectionHeader>("{44444211}");
  expect_layout_in_all_versions<ChainHeader>("{{44}448844}");
  expect_layout_in_all_versions<FenceRequest>("{8}");
  expect_layout_in_all_versions<SyncMarker>("{88}");
}

TEST(StoredLayout, TableRecordIsTheSameUpToVersion3) {
  for (const uint32_t version : {1, 2, 3}) {
    EXPECT_EQ(describe_layout<TableRecord>(version), "{4{[1]4{444488444}{4448}[8]}}") << "format version " << version;
  }
}

TEST(StoredLayout, Version1) {
  EXPECT_EQ((describe_layout<RangeSnapshot, TableRecord>(1)), "{[*][4][{88{88}{88}1}]8}");
  EXPECT_EQ(describe_layout<ServerRecord>(1), "{{8[1][1][1][1]4418}41}");
  EXPECT_EQ(describe_layout<RangeConfig>(1), "{4{88}8841[8][8][{88}][{8[8]}]({8[8]8})14[{8(8)}]}");
  EXPECT_EQ((describe_layout<ClusterMap, ServerRecord, RangeConfig>(1)), "{88[8]4[*][*][8]111}");
  EXPECT_EQ((describe_layout<StoredConfiguration, ClusterMap, TableRecord>(1)), "{*{8[{*1}]}}");
  EXPECT_EQ((describe_layout<Manifest, TableRecord>(1)), "{88[*][{8{88}}][[{48[1]88}]]}");
  EXPECT_EQ(describe_layout<CheckpointCatalog>(1), "{[{[1]4}][1]8}");
}

TEST(StoredLayout, Version2) {
  EXPECT_EQ((describe_layout<RangeSnapshot, TableRecord>(2)), "{[*][4][{88{88}{88}1}]8{88}}");
  EXPECT_EQ(describe_layout<ServerRecord>(2), "{{8[1][1][1][1]4418[8]}41}");
  EXPECT_EQ(describe_layout<RangeConfig>(2), "{4{88}8841[8][8][{88}][{8[8]}]({8[8]8})14[{8(8)}]}");
  EXPECT_EQ((describe_layout<ClusterMap, ServerRecord, RangeConfig>(2)), "{88[8]4[*][*][8]111}");
  EXPECT_EQ((describe_layout<StoredConfiguration, ClusterMap, TableRecord>(2)), "{*{8[{*1}]}{88}}");
  EXPECT_EQ((describe_layout<Manifest, TableRecord>(2)), "{88[*][{8{88}}][[{48[1]88}]]}");
  EXPECT_EQ(describe_layout<CheckpointCatalog>(2), "{[{[1]4}][1]8}");
}

TEST(StoredLayout, Version3) {
  EXPECT_EQ((describe_layout<RangeSnapshot, TableRecord>(3)), "{[*][4][{88{88}{88}1}]8{88}[{488}]}");
  EXPECT_EQ(describe_layout<ServerRecord>(3), "{{8[1][1][1][1]4418[8][8][8]}41[1]1}");
  EXPECT_EQ(describe_layout<RangeConfig>(3), "{4{88}8841[8][8][{88}][{8[8][8]}]({8[8]8})14[{8(8)}]88}");
  EXPECT_EQ((describe_layout<ClusterMap, ServerRecord, RangeConfig>(3)), "{88[8]4[*][*][8]111{8[8]}[{881}][8]}");
  EXPECT_EQ((describe_layout<StoredConfiguration, ClusterMap, TableRecord>(3)), "{*{8[{*1}]8}{88}}");
  EXPECT_EQ((describe_layout<Manifest, TableRecord>(3)), "{88[*][{8{88}}][[{48[1]88}]][8]{[[1]]888[{[1][1]}]}}");
  EXPECT_EQ(describe_layout<CheckpointCatalog>(3), "{[{[1]4}][1]8}");
  EXPECT_EQ(describe_layout<StopMarker>(3), "{[{[1]8}]}");
}

TEST(StoredLayout, ADirectoryIdMeansDiskDurabilityUpToVersion3) {
  for (const DiskId id : {DiskId{}, DiskId{7}}) {
    const ServerInfo info{.directory_id = id};
    std::vector<std::byte> bytes(get_encoded_size(info));
    encode_value(info, bytes.data());
    EXPECT_FALSE(decode_value<ServerInfo>(bytes, 4).value().is_durable());
    bytes.resize(bytes.size() - sizeof(info.file_system_id) - sizeof(info.durability) - sizeof(info.protocol_version) -
                 get_encoded_size(info.release));
    EXPECT_EQ(decode_value<ServerInfo>(bytes, 3).value().is_durable(), id != DiskId{});
  }
}

struct ExtendedRecord {
  static constexpr std::array kEarlierFieldCounts = {1};
  uint32_t original = 0;
  uint32_t added = 7;
};

TEST(StoredLayout, AFieldThatAnEarlierVersionLacksHasItsDefaultValue) {
  const std::array<uint32_t, 3> stored = {2, 10, 20};
  const auto records = decode_value<std::vector<ExtendedRecord>>(std::as_bytes(std::span(stored)), 1).value();
  EXPECT_EQ(records.at(1).original, 20);
  EXPECT_EQ(records.at(1).added, 7);
}

}  // namespace
}  // namespace chainps
