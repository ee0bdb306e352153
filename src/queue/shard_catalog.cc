#include "queue/shard_catalog.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include <thread>

#include "base/error.h"
#include "base/hash.h"
#include "base/time.h"
#include "os/random_id.h"
#include "queue/held_lease.h"

namespace chainps {
namespace {

/// Keeps a push below 50 MiB with the longest names.
constexpr size_t kShardsPerWrite = 4096;
constexpr Duration kMaxLockPollInterval = 200ms;

std::vector<std::string> select_distinct_names(const std::vector<std::string>& names) {
  boost::unordered_flat_map<uint64_t, std::string_view> names_by_hash;
  std::vector<std::string> result;
  for (const std::string& name : names) {
    if (name.empty() || name.size() > kMaxShardNameBytes) {
      throw_error(StatusCode::kInvalidArgument, "the name of a shard must have 1 to {} bytes, got {}",
                  kMaxShardNameBytes, name.size());
    }
    if (name.find('\0') != std::string::npos) {
      throw_error(StatusCode::kInvalidArgument, "the name of a shard must have no null byte, got {:?}", name);
    }
    const auto [entry, is_new] = names_by_hash.try_emplace(hash_string(name), name);
    if (is_new) result.push_back(name);
    if (entry->second != name) {
      throw_error(StatusCode::kConflict, "shards {:?} and {:?} have the same hash; rename one", entry->second, name);
    }
  }
  return result;
}

std::vector<std::string> select_new_names(const QueueStore& store, std::span<const std::string> names) {
  std::vector<std::string> result;
  const auto indexes = store.find_indexes(names);
  for (size_t index = 0; index < names.size(); ++index) {
    if (!indexes[index]) result.push_back(names[index]);
  }
  return result;
}

/// The lease of the catalog, with the Extent that its holders have written.
class CatalogLock {
 public:
  CatalogLock(const std::shared_ptr<QueueStore>& store, const ShardRecord& catalog)
      : store_(*store), lease_(HeldLease::take(store, catalog)) {
    if (lease_) std::tie(extent_.shard_count, extent_.is_sealed) = lease_->get_shard().position.get_progress();
  }

  [[nodiscard]] bool is_held() const { return lease_ && !lease_->has_ended(); }
  [[nodiscard]] const Extent& get_extent() const { return extent_; }
  [[nodiscard]] bool is_sealed() const { return extent_.is_sealed != 0; }

  /// Returns the number of shards that were written.
  uint64_t write_shards(const std::vector<std::string>& names, bool is_endless) {
    QueueWrite write = store_.begin_write();
    Lease lease{.token = generate_random_id(),
                .unix_time_ms = get_unix_time_ms(),
                .state = LeaseState::kFree,
                .is_endless = static_cast<uint8_t>(is_endless)};
    for (const std::string& name : names) {
      lease.name_size = name.size();
      write.add_shard(extent_.shard_count++, name, lease);
    }
    return write_extent(write) ? names.size() : 0;
  }

  uint64_t write_skipped_shard(const std::string& name) {
    QueueWrite write = store_.begin_write();
    write.add_skipped_shard(extent_.shard_count++, name);
    return write_extent(write) ? 1 : 0;
  }

  void seal() {
    extent_.is_sealed = 1;
    write_extent(store_.begin_write());
  }

  /// Returns false if the lease was lost.
  bool publish_extent() {
    if (!is_held()) return false;
    store_.get_client().sync();
    const bool is_published = lease_->send_write(store_.begin_write().assign_record(kExtentId, extent_));
    lease_->release(HeldLease::Attempt::kUncounted);
    return is_published;
  }

 private:
  bool write_extent(QueueWrite write) {
    return lease_->send_write(
        write.assign_record(kCatalogIndex, Position{extent_.shard_count, extent_.is_sealed, get_unix_time_ms()}));
  }

  const QueueStore& store_;
  std::unique_ptr<HeldLease> lease_;
  Extent extent_;
};

bool is_locked(const QueueHeader& header) {
  return header.catalog.lease.state == LeaseState::kHeld || header.catalog.lease.state == LeaseState::kRevoked;
}

/// Returns once everything that was written before the call is published.
QueueHeader await_unlocked_catalog(const std::shared_ptr<QueueStore>& store) {
  for (Duration interval = 2ms;; interval = std::min(2 * interval, kMaxLockPollInterval)) {
    const QueueHeader header = store->read_header();
    if (!is_locked(header)) return header;
    repair_catalog(store, header);
    std::this_thread::sleep_for(Duration(generate_random_id() % interval.count()));
  }
}

}  // namespace

uint64_t add_catalog_shards(const std::shared_ptr<QueueStore>& store, const std::vector<std::string>& names,
                            bool is_endless) {
  std::vector<std::string> new_names = select_distinct_names(names);
  uint64_t added_count = 0;
  while (true) {
    // Every worker may add the same shards, and then all but the first need no lock.
    new_names = select_new_names(*store, new_names);
    const QueueHeader header = await_unlocked_catalog(store);
    if (new_names.empty()) return added_count;
    CatalogLock lock(store, header.catalog);
    for (size_t first = 0; first < new_names.size() && lock.is_held(); first += kShardsPerWrite) {
      const auto part = select_new_names(
          *store, std::span(new_names).subspan(first, std::min(kShardsPerWrite, new_names.size() - first)));
      if (lock.is_sealed() && !part.empty()) {
        lock.publish_extent();
        throw_error(StatusCode::kConflict, "queue {:?} is sealed, so shard {:?} cannot be added", store->get_name(),
                    part.front());
      }
      added_count += lock.write_shards(part, is_endless);
    }
    if (lock.publish_extent()) return added_count;
  }
}

uint64_t restore_catalog_shards(const std::shared_ptr<QueueStore>& store, std::span<const CatalogShard> shards) {
  uint64_t added_count = 0;
  while (true) {
    CatalogLock lock(store, await_unlocked_catalog(store).catalog);
    for (std::span rest = shards; !rest.empty() && lock.is_held();) {
      const CatalogShard& first = rest.front();
      std::vector<std::string> names;
      for (; !rest.empty() && names.size() < kShardsPerWrite && rest.front().is_endless == first.is_endless &&
             rest.front().is_skipped == first.is_skipped;
           rest = rest.subspan(1)) {
        names.push_back(rest.front().name);
      }
      names = select_new_names(*store, names);
      if (!first.is_skipped) {
        added_count += names.empty() ? 0 : lock.write_shards(names, first.is_endless);
        continue;
      }
      for (const std::string& name : names) added_count += lock.write_skipped_shard(name);
    }
    if (lock.publish_extent()) return added_count;
  }
}

void seal_catalog(const std::shared_ptr<QueueStore>& store) {
  while (true) {
    const QueueHeader header = await_unlocked_catalog(store);
    if (header.extent.is_sealed != 0) return;
    CatalogLock lock(store, header.catalog);
    if (lock.is_held()) lock.seal();
    if (lock.publish_extent()) return;
  }
}

Extent lock_catalog_briefly(const std::shared_ptr<QueueStore>& store) {
  while (true) {
    const CatalogLock lock(store, await_unlocked_catalog(store).catalog);
    if (lock.is_held()) return lock.get_extent();
  }
}

void repair_catalog(const std::shared_ptr<QueueStore>& store, const QueueHeader& header) {
  if (is_locked(header) && is_lease_available(*store, header.catalog)) {
    CatalogLock(store, header.catalog).publish_extent();
  }
}

std::vector<uint64_t> get_shard_indexes(const std::shared_ptr<QueueStore>& store,
                                        const std::vector<std::string>& names) {
  std::vector<uint64_t> indexes;
  for (const std::optional<uint64_t>& index : store->find_indexes(names)) {
    if (!index) {
      throw_error(StatusCode::kNotFound, "queue {:?} has no shard {:?}", store->get_name(), names[indexes.size()]);
    }
    indexes.push_back(*index);
  }
  await_unlocked_catalog(store);
  return indexes;
}

}  // namespace chainps
