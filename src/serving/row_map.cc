#include "serving/row_map.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"

namespace chainps {

RowMap::RowMap(TableId id, TableSpec spec, ValueType type)
    : id_(id),
      spec_(std::move(spec)),
      type_(type),
      initializer_(spec_),
      position_function_(id),
      element_bytes_(spec_.dim * get_element_bytes(type)),
      slot_bytes_(element_bytes_ + (type == ValueType::kInt8 ? sizeof(float) : 0)) {}

uint64_t RowMap::count_rows() const {
  uint64_t row_count = 0;
  for (const Partition& partition : partitions_) row_count += partition.offsets.size();
  return row_count;
}

std::vector<uint64_t> RowMap::list_ids() const {
  std::vector<uint64_t> ids;
  ids.reserve(count_rows());
  for (const Partition& partition : partitions_) {
    for (const auto& entry : partition.offsets) ids.push_back(entry.first);
  }
  std::ranges::sort(ids);
  return ids;
}

void RowMap::read_rows(std::span<const uint64_t> ids, std::span<float> output) const {
  CHAINPS_CHECK(output.size() == ids.size() * spec_.dim);
  // A batch is looked up before it is copied, so that its cache misses overlap.
  constexpr size_t kBatchSize = 32;
  std::array<const std::byte*, kBatchSize> slots{};
  for (size_t first_index = 0; first_index < ids.size(); first_index += kBatchSize) {
    const auto batch = ids.subspan(first_index, std::min(kBatchSize, ids.size() - first_index));
    std::ranges::transform(batch, slots.begin(), [this](uint64_t id) -> const std::byte* {
      const Partition& partition = partitions_[get_partition_index(id)];
      const auto entry = partition.offsets.find(id);
      if (entry == partition.offsets.end()) return nullptr;
      __builtin_prefetch(&partition.slots[entry->second]);
      return &partition.slots[entry->second];
    });
    for (size_t index = 0; index < batch.size(); ++index) {
      const std::span<float> row = output.subspan((first_index + index) * spec_.dim, spec_.dim);
      if (slots[index] == nullptr) {
        initializer_.fill_values(batch[index], row.data());
        continue;
      }
      float scale = 1;
      if (type_ == ValueType::kInt8) std::memcpy(&scale, slots[index] + element_bytes_, sizeof(scale));
      decode_row(type_, slots[index], scale, row);
    }
  }
}

bool RowMap::try_insert_rows(const Batch& batch) {
  for (size_t index = 0; index < batch.ids.size();) {
    const size_t partition_index = get_partition_index(batch.ids[index]);
    Partition& partition = partitions_[partition_index];
    const std::scoped_lock lock(partition.mutex);
    for (; index < batch.ids.size() && get_partition_index(batch.ids[index]) == partition_index; ++index) {
      if (!partition.offsets.emplace(batch.ids[index], partition.slots.size()).second) return false;
      const std::byte* elements = batch.elements + index * batch.stride_bytes;
      partition.slots.insert(partition.slots.end(), elements, elements + element_bytes_);
      if (type_ != ValueType::kInt8) continue;
      const auto scale = std::as_bytes(batch.scales.subspan(index, 1));
      partition.slots.insert(partition.slots.end(), scale.begin(), scale.end());
    }
  }
  return true;
}

void RowMap::add_deleted_ids(std::span<const uint64_t> ids) {
  for (const uint64_t id : ids) partitions_[get_partition_index(id)].deleted_ids.insert(id);
}

void RowMap::reserve_partition(size_t index, const RowMap& delta, bool keeps_deletions) {
  CHAINPS_CHECK(delta.id_ == id_ && delta.type_ == type_ && delta.slot_bytes_ == slot_bytes_);
  Partition& partition = partitions_[index];
  const Partition& changes = delta.partitions_[index];
  const size_t byte_count = partition.slots.size() + changes.slots.size();
  if (byte_count > partition.slots.capacity()) partition.slots.reserve(byte_count + partition.slots.size());
  partition.offsets.reserve(partition.offsets.size() + changes.offsets.size());
  partition.free_offsets.reserve(partition.free_offsets.size() + changes.deleted_ids.size());
  if (keeps_deletions) partition.deleted_ids.reserve(partition.deleted_ids.size() + changes.deleted_ids.size());
}

void RowMap::merge_partition(size_t index, const RowMap& delta, bool keeps_deletions) noexcept {
  Partition& partition = partitions_[index];
  const Partition& changes = delta.partitions_[index];
  for (const uint64_t id : changes.deleted_ids) {
    if (keeps_deletions) partition.deleted_ids.insert(id);
    if (const auto entry = partition.offsets.find(id); entry != partition.offsets.end()) {
      partition.free_offsets.push_back(entry->second);
      partition.offsets.erase(entry);
    }
  }
  for (const auto& [id, offset] : changes.offsets) {
    const auto [entry, is_new] = partition.offsets.try_emplace(id, partition.slots.size());
    if (is_new && partition.free_offsets.empty()) {
      partition.slots.resize(partition.slots.size() + slot_bytes_);
    } else if (is_new) {
      entry->second = partition.free_offsets.back();
      partition.free_offsets.pop_back();
    }
    std::memcpy(&partition.slots[entry->second], &changes.slots[offset], slot_bytes_);
  }
}

}  // namespace chainps
