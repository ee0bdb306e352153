#include "manager/catalog_record.h"

#include "base/hash.h"
#include "manager/etcd_records.h"
#include "manager/restore_records.h"

namespace chainps {
namespace {

constexpr const char* kCatalogBaseKey = "checkpoints-base";
constexpr size_t kMaxCatalogRecordBytes = 16 * kKiB;
/// See EtcdClient::compare_and_swap(). Only thousands of pins exceed it.
constexpr size_t kMaxCatalogBaseBytes = 500 * kKiB;

}  // namespace

CheckpointCatalog remove_base_entries(CheckpointCatalog catalog, const std::vector<CatalogEntry>& base,
                                      uint64_t base_hash) {
  std::map<std::string_view, uint32_t> base_indexes;
  for (uint32_t index = 0; index < base.size(); ++index) base_indexes.emplace(base[index].directory, index);
  catalog.base_hash = base_hash;
  std::vector<CatalogBaseRun>& runs = catalog.base_runs;
  std::vector<CatalogEntry> entries = std::exchange(catalog.checkpoints, {});
  for (uint32_t index = 0; index < entries.size(); ++index) {
    const auto found = base_indexes.find(entries[index].directory);
    if (found == base_indexes.end() || base[found->second] != entries[index]) {
      catalog.checkpoints.push_back(std::move(entries[index]));
    } else if (!runs.empty() && runs.back().index + runs.back().count == index &&
               runs.back().base_index + runs.back().count == found->second) {
      ++runs.back().count;
    } else {
      runs.push_back({index, found->second, 1});
    }
  }
  return catalog;
}

CheckpointCatalog insert_base_entries(CheckpointCatalog catalog, const std::vector<CatalogEntry>& base) {
  std::vector<CatalogEntry>& entries = catalog.checkpoints;
  catalog.base_hash = 0;
  for (const auto [index, base_index, count] : std::exchange(catalog.base_runs, {})) {
    if (index > entries.size() || uint64_t{base_index} + count > base.size())
      throw_error(StatusCode::kDataLoss, "etcd record '{}' is corrupt", CheckpointCatalog::kKey);
    entries.insert(entries.begin() + index, base.begin() + base_index, base.begin() + base_index + count);
  }
  return catalog;
}

CheckpointCatalog CatalogRecord::update_catalog(EtcdClient& etcd, const std::function<void(CheckpointCatalog&)>& edit) {
  for (StoreResult result = etcd.read_record(CheckpointCatalog::kKey);;) {
    auto stored = parse_record<CheckpointCatalog>(CheckpointCatalog::kKey, result);
    if (!try_load_base(etcd, stored.base_hash)) {
      const std::string previous_record = std::exchange(result, etcd.read_record(CheckpointCatalog::kKey)).value;
      if (result.value != previous_record) continue;
      throw_error(StatusCode::kDataLoss, "etcd record '{}' belongs to another catalog", kCatalogBaseKey);
    }
    stored = insert_base_entries(std::move(stored), base_);
    stored.add_latest_entry();
    CheckpointCatalog edited = stored;
    edit(edited);
    if (edited == stored) return edited;
    result = swap_catalog(etcd, result.value, edited);
    if (!result.status.is_ok()) continue;
    etcd.compact_history();
    return edited;
  }
}

bool CatalogRecord::try_load_base(EtcdClient& etcd, uint64_t hash) {
  if (hash == base_hash_) return true;
  const StoreResult result = hash != 0 ? etcd.read_record(kCatalogBaseKey) : StoreResult{};
  base_ = parse_record<std::vector<CatalogEntry>>(kCatalogBaseKey, result);
  base_hash_ = result.value.empty() ? 0 : hash_string(result.value);
  return hash == base_hash_;
}

// Invariant: the base changes only in a swap of the record, so a stored record always has its base.
StoreResult CatalogRecord::swap_catalog(EtcdClient& etcd, const std::string& stored_record,
                                        const CheckpointCatalog& catalog) {
  const std::string record = encode_record(remove_base_entries(catalog, base_, base_hash_));
  if (record.size() <= kMaxCatalogRecordBytes || get_encoded_size(catalog) > kMaxCatalogBaseBytes ||
      decode_stored_map(etcd.read_record(kMapKey)).map.active_version < CheckpointCatalog::kExtensionVersion)
    return etcd.compare_and_swap(CheckpointCatalog::kKey, stored_record, record);
  const std::string base_record = encode_record(catalog.checkpoints);
  return etcd.compare_and_swap(
      CheckpointCatalog::kKey, stored_record,
      encode_record(remove_base_entries(catalog, catalog.checkpoints, hash_string(base_record))),
      {{kCatalogBaseKey, base_record}});
}

}  // namespace chainps
