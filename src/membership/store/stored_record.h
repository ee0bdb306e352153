#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/error.h"
#include "base/ids.h"
#include "wire/codec.h"

// A record in the ConfigStore is a 32-bit format version followed by one value in the encoding of wire/codec.h:
//
//   map         ClusterMap, during a recovery behind the prefix of membership/store/map_record.h.
//   owners      The highest OwnerNumber issued.
//   tables/N    Page N of the catalog's log: a vector of CatalogChange.
namespace chainps {

inline constexpr const char* kMapKey = "map";
inline constexpr const char* kOwnersKey = "owners";
/// While the record "owners" has this value, no session opens.
inline constexpr OwnerNumber kOwnerDuringRestore = UINT64_MAX;
inline constexpr const char* kUnfinishedRestoreMessage = "the restore of a checkpoint has not finished";
inline constexpr size_t kChangesPerPage = 64;

inline std::string get_catalog_page_key(size_t page_index) { return fmt::format("tables/{}", page_index); }

template <class T>
std::string encode_record(const T& value) {
  std::string record(sizeof(kStoredFormatVersion) + get_encoded_size(value), '\0');
  auto* bytes = reinterpret_cast<std::byte*>(record.data());
  encode_value(kStoredFormatVersion, bytes);
  encode_value(value, bytes + sizeof(kStoredFormatVersion));
  return record;
}

/// Decodes the result of a ConfigStore operation on `key`. An absent record yields the default value.
/// Returns `status` if that is kUnavailable, kInvalidArgument if the record needs a later release, and kDataLoss if it
/// is otherwise unreadable.
template <class T>
Status decode_record(std::string_view key, const Status& status, std::string_view record, T& value) {
  if (status.code == StatusCode::kUnavailable) return status;
  value = {};
  if (record.empty()) return {};
  const auto bytes = std::as_bytes(std::span(record));
  const uint32_t version = decode_value<uint32_t>(bytes.first(std::min(bytes.size(), sizeof(version)))).value_or(0);
  if (!is_readable_format_version(version)) {
    return make_status(StatusCode::kDataLoss,
                       "etcd record '{}' has format version {}, but this build reads versions 1 to {}", key, version,
                       kStoredFormatVersion);
  }
  auto decoded = decode_value<T>(bytes.subspan(sizeof(version)), version);
  if (!decoded) {
    const std::optional<uint32_t> later_version = find_unknown_version<T>(bytes.subspan(sizeof(version)), version);
    return later_version ? make_old_build_status(*later_version)
                         : make_status(StatusCode::kDataLoss, "etcd record '{}' is corrupt", key);
  }
  value = std::move(*decoded);
  return {};
}

}  // namespace chainps
