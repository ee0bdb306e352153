#include "checkpoint/catalog.h"

#include <map>
#include <ranges>
#include <utility>

#include "base/check.h"
#include "base/containers.h"
#include "base/error.h"
#include "wire/codec.h"

namespace chainps {
namespace {

using enum CatalogEntry::State;

/// The removal of a checkpoint is repeated while it is listed, for the servers that were down at first.
constexpr ptrdiff_t kMaxUnsavedEntryCount = 30;
/// A swap may send it twice, and etcd accepts requests of 1.5 MiB.
constexpr size_t kMaxCatalogBytes = 256 * kKiB;
constexpr size_t kMaxErrorLength = 1000;
/// A restore that has not replaced its cluster after this long has been interrupted.
constexpr int64_t kMaxRollbackS = 86'400;

bool is_periodic(const CatalogEntry& entry) { return entry.origin == CheckpointOrigin::kPeriodic; }

std::vector<std::string> list_writers(const Manifest& manifest) {
  std::set<std::string> names;
  for (const RangeFile& file : manifest.ranges | std::views::join) names.insert(file.server_name);
  return {names.begin(), names.end()};
}

void replace_entry(CheckpointCatalog& catalog, CatalogEntry entry) {
  std::erase_if(catalog.checkpoints, [&](const CatalogEntry& other) { return other.directory == entry.directory; });
  catalog.checkpoints.push_back(std::move(entry));
}

bool is_hold(const CatalogEntry& entry) {
  return entry.origin == CheckpointOrigin::kTemporary && entry.state == kStarted;
}

/// Returns the entries for which `is_needed` holds, all entries of those that are pinned, and all of their ancestors.
/// An expired entry is needed only as an ancestor that has no saved one.
template <class Predicate>
std::set<const CatalogEntry*> collect_needed_entries(const CheckpointCatalog& catalog, const Predicate& is_needed) {
  std::multimap<CheckpointId, const CatalogEntry*> saved_entries;
  std::multimap<CheckpointId, const CatalogEntry*> unsaved_entries;
  std::vector<const CatalogEntry*> pending_entries;
  for (const CatalogEntry& entry : catalog.checkpoints) {
    if (entry.id != CheckpointId{}) (entry.is_saved() ? saved_entries : unsaved_entries).emplace(entry.id, &entry);
    if (is_needed(entry)) pending_entries.push_back(&entry);
  }
  const auto add_entries = [&](const auto& entries, CheckpointId id) {
    for (auto [entry, end] = entries.equal_range(id); entry != end; ++entry) pending_entries.push_back(entry->second);
  };
  std::set<const CatalogEntry*> needed_entries;
  while (!pending_entries.empty()) {
    const CatalogEntry* entry = pending_entries.back();
    pending_entries.pop_back();
    if (!needed_entries.insert(entry).second) continue;
    if (entry->is_pinned) add_entries(saved_entries, entry->id);
    add_entries(saved_entries.contains(entry->parent) ? saved_entries : unsaved_entries, entry->parent);
  }
  return needed_entries;
}

/// The last of `entries` has just been saved. Invariant: no checkpoint expires before its increments.
void expire_predecessors(const CheckpointCatalog& catalog, std::span<CatalogEntry> entries,
                         std::span<const RetentionRule> retention) {
  std::vector<int64_t> unix_times_s;
  for (const CatalogEntry& entry : entries) {
    if (is_periodic(entry) && entry.is_saved()) unix_times_s.push_back(entry.unix_time_s);
  }
  const std::vector<bool> is_retained = select_retained_checkpoints(unix_times_s, retention);
  size_t saved_index = 0;
  std::set<const CatalogEntry*> candidates;
  for (const CatalogEntry& entry : entries | std::views::filter(is_periodic)) {
    if (!entry.is_saved() || (!is_retained[saved_index++] && !entry.is_pinned)) candidates.insert(&entry);
  }
  const auto needed_entries = collect_needed_entries(catalog, [&](const CatalogEntry& entry) {
    return is_hold(entry) || (entry.is_saved() && !candidates.contains(&entry));
  });
  for (CatalogEntry& entry : entries) {
    if (!candidates.contains(&entry) || needed_entries.contains(&entry)) continue;
    // An operator has saved or pinned the others, and only an operator may give them up.
    CHAINPS_CHECK(is_periodic(entry) && !(entry.is_saved() && entry.is_pinned));
    entry.state = kExpired;
    entry.error.clear();
  }
}

}  // namespace

CatalogEntry make_saved_entry(const std::string& directory, CheckpointOrigin origin, const Manifest& manifest) {
  return {.directory = directory,
          .state = kSaved,
          .origin = origin,
          .id = manifest.id,
          .parent = manifest.parent ? manifest.parent->id : CheckpointId{},
          .unix_time_s = manifest.unix_time_s,
          .byte_count = manifest.count_bytes(),
          .range_count = static_cast<uint32_t>(manifest.ranges.size()),
          .cluster_id = manifest.source.cluster_id,
          .map_version = manifest.source.map_version};
}

CatalogEntry make_found_entry(const std::string& directory, const Manifest& manifest, const std::string& holder) {
  CatalogEntry entry = make_saved_entry(directory, CheckpointOrigin::kManual, manifest);
  if (holder.empty()) return entry;
  entry.holders = list_writers(manifest);
  if (!contains_value(entry.holders, holder))
    entry.holders.insert(std::ranges::lower_bound(entry.holders, holder), holder);
  return entry;
}

bool CatalogEntry::is_complete(const std::vector<std::string>& names) const {
  return contains_value(names, kManifestName) && count_ranges_with_file(id, names) >= range_count;
}

bool CheckpointCatalog::is_released(ServerId server) const {
  return find_element(released_servers, server, &ServerRelease::server) != nullptr;
}

const CatalogEntry* CheckpointCatalog::find_latest() const {
  return find_element(checkpoints, latest_directory, &CatalogEntry::directory);
}

const CatalogEntry* CheckpointCatalog::find_last_periodic() const {
  const auto entry = std::find_if(checkpoints.rbegin(), checkpoints.rend(), is_periodic);
  return entry == checkpoints.rend() ? nullptr : &*entry;
}

std::string CheckpointCatalog::get_periodic_error() const {
  for (const CatalogEntry& entry : checkpoints | std::views::reverse) {
    if (is_periodic(entry) && (entry.is_saved() || !entry.error.empty())) return entry.error;
  }
  return {};
}

std::vector<CatalogEntry> CheckpointCatalog::list_saved() const {
  std::vector<CatalogEntry> entries;
  std::ranges::copy_if(checkpoints, std::back_inserter(entries), &CatalogEntry::is_saved);
  return entries;
}

std::vector<const CatalogEntry*> CheckpointCatalog::list_chain(const CatalogEntry& entry) const {
  std::vector chain{&entry};
  while (chain.back()->parent != CheckpointId{} && chain.size() <= checkpoints.size()) {
    // The original precedes a copy that was restored.
    const CatalogEntry* parent = find_element(checkpoints, chain.back()->parent, &CatalogEntry::id);
    if (parent == nullptr) break;
    chain.push_back(parent);
  }
  return chain;
}

std::set<const CatalogEntry*> CheckpointCatalog::list_needed_entries(const CatalogEntry& entry) const {
  return collect_needed_entries(*this, [&](const CatalogEntry& other) {
    return other.directory == entry.directory ||
           (other.is_saved() && other.id == entry.id && entry.id != CheckpointId{});
  });
}

const CatalogEntry* CheckpointCatalog::find_periodic_parent(uint32_t max_increment_count) const {
  for (const CatalogEntry& entry : checkpoints | std::views::reverse) {
    if (is_periodic(entry) && entry.is_saved())
      return list_chain(entry).size() <= max_increment_count ? &entry : nullptr;
  }
  return nullptr;
}

std::vector<CatalogEntry> CheckpointCatalog::list_obsolete_entries() const {
  const auto needed_entries = collect_needed_entries(*this, [&](const CatalogEntry& entry) {
    // An earlier release may have restored an expired directory, under another spelling of its path.
    const bool is_latest =
        entry.id == CheckpointId{} &&
        contains_value(std::filesystem::path(latest_directory), std::filesystem::path(entry.directory).filename());
    return (entry.state != kExpired && entry.state != kFailed) || is_latest;
  });
  std::vector<CatalogEntry> entries;
  for (const CatalogEntry& entry : checkpoints) {
    if (needed_entries.contains(&entry)) continue;
    // The managers delete these directories, so none may hold a saved checkpoint, or one that is being written.
    CHAINPS_CHECK(entry.state == kExpired || entry.state == kFailed);
    entries.push_back(entry);
  }
  return entries;
}

void CheckpointCatalog::add_latest_entry() {
  if (latest_directory.empty()) return;
  if (const CatalogEntry* latest = find_latest(); latest == nullptr || !latest->is_saved())
    replace_entry(*this, {latest_directory, kSaved, CheckpointOrigin::kRestored});
  find_element(checkpoints, latest_directory, &CatalogEntry::directory)->unix_time_s = latest_unix_time_s;
}

void CheckpointCatalog::record_start(const std::string& directory) {
  if (find_element(checkpoints, directory, &CatalogEntry::directory) != nullptr) return;
  checkpoints.push_back({directory});
  heartbeat_count = 0;
  // Only here, because the directories of those that a save has expired are removed after it.
  const auto is_obsolete = [](const CatalogEntry& entry) {
    return !entry.is_saved() && (is_periodic(entry) || entry.state != kStarted);
  };
  // Those with holders have a further quota, because a server that returns with their files needs the space.
  const auto has_no_holder = [&](const CatalogEntry& entry) { return is_obsolete(entry) && entry.holders.empty(); };
  while (std::ranges::count_if(checkpoints, has_no_holder) > kMaxUnsavedEntryCount)
    checkpoints.erase(std::ranges::find_if(checkpoints, has_no_holder));
  while (std::ranges::count_if(checkpoints, is_obsolete) > 2 * kMaxUnsavedEntryCount)
    checkpoints.erase(std::ranges::find_if(checkpoints, is_obsolete));
  limit_size();
}

void CheckpointCatalog::record_heartbeat(const std::string& directory, std::optional<uint64_t> count) {
  if (const CatalogEntry* last = find_last_periodic(); last != nullptr && last->directory == directory)
    heartbeat_count = count;
}

// Invariant: a checkpoint is either held or expired, whichever the catalog records first. The managers remove an
// expired one without reading the catalog again.
Status CheckpointCatalog::record_hold(const std::string& directory, ClusterId cluster_id, int64_t unix_time_s,
                                      std::span<const CatalogEntry> chain) {
  CheckpointId held_id{};
  for (const CatalogEntry& member : chain | std::views::reverse) {
    const CatalogEntry* entry = find_element(checkpoints, member.directory, &CatalogEntry::directory);
    if (entry != nullptr && entry->state == kExpired && entry->id == member.id &&
        contains_value(list_obsolete_entries(), *entry)) {
      return make_status(StatusCode::kConflict,
                         "{:?} has expired, and the managers are removing it; choose another of 'chainps checkpoints "
                         "list', or a copy at another path. Nothing has been changed",
                         member.directory);
    }
    if (find_element(checkpoints, member.id, &CatalogEntry::id) != nullptr) held_id = member.id;
  }
  for (const CatalogEntry& member : chain) {
    // 0.3.0 and earlier releases recorded no id.
    CatalogEntry* entry = find_element(checkpoints, member.directory, &CatalogEntry::directory);
    if (entry == nullptr || !entry->is_saved() || entry->id != CheckpointId{}) continue;
    held_id = entry->id = member.id;
  }
  const CatalogEntry hold{.directory = directory,
                          .origin = CheckpointOrigin::kTemporary,
                          .parent = held_id,
                          .unix_time_s = unix_time_s,
                          .cluster_id = cluster_id};
  if (!contains_value(checkpoints, hold)) replace_entry(*this, hold);
  limit_size();
  return {};
}

void CheckpointCatalog::release_hold(const std::string& directory) {
  std::erase_if(checkpoints, [&](const CatalogEntry& entry) { return is_hold(entry) && entry.directory == directory; });
}

void CheckpointCatalog::record_verified(std::span<const CatalogEntry> chain) {
  for (CatalogEntry member : chain | std::views::reverse) {
    const CatalogEntry* entry = find_element(checkpoints, member.directory, &CatalogEntry::directory);
    if (entry != nullptr && entry->is_saved() && entry->id == member.id) continue;
    const CatalogEntry* original = find_element(checkpoints, member.id, &CatalogEntry::id);
    member.is_undone = original == nullptr || original->is_undone;
    replace_entry(*this, std::move(member));
  }
  limit_size();
}

void CheckpointCatalog::record_found(std::span<const CatalogEntry> entries) {
  for (const CatalogEntry& entry : entries) {
    if (find_element(checkpoints, entry.directory, &CatalogEntry::directory) != nullptr ||
        find_element(checkpoints, entry.id, &CatalogEntry::id) != nullptr)
      continue;
    const auto is_later = [&](const CatalogEntry& other) {
      return other.unix_time_s == 0 || other.unix_time_s > entry.unix_time_s;
    };
    checkpoints.insert(std::ranges::find_if(checkpoints, is_later), entry);
    if (entry.is_undone || entry.unix_time_s <= latest_unix_time_s) continue;
    latest_directory = entry.directory;
    latest_unix_time_s = entry.unix_time_s;
  }
  limit_size();
}

bool CheckpointCatalog::record_holders(const CatalogEntry& entry, const std::set<std::string>& names) {
  CatalogEntry* own = find_element(checkpoints, entry.directory, &CatalogEntry::directory);
  if (own == nullptr || !own->is_saved() || own->id != entry.id) return false;
  std::set holders = names;
  holders.insert(own->holders.begin(), own->holders.end());
  if (!own->holders.empty()) own->holders.assign(holders.begin(), holders.end());
  limit_size();
  return true;
}

void CheckpointCatalog::record_removal(const RemovalOutcome& outcome) {
  const auto entry = std::ranges::find(checkpoints, outcome.target.location, &CatalogEntry::directory);
  if (entry == checkpoints.end() || entry->state != kExpired || entry->id != outcome.target.id) return;
  const bool was_saved = entry->id != CheckpointId{};
  if (!outcome.pins.empty()) {
    // etcd has lost the pin. If it has lost the pinned descendant too, only an unpin of this entry can release it.
    const auto is_listed = [&](CheckpointId id) { return find_element(checkpoints, id, &CatalogEntry::id) != nullptr; };
    if (!was_saved) return;
    entry->state = kSaved;
    entry->is_pinned = contains_value(outcome.pins, entry->id) || !std::ranges::all_of(outcome.pins, is_listed);
    return;
  }
  // A failed attempt, and one that a later one has overtaken, may still create files.
  if (!was_saved && is_periodic(*entry)) return;
  std::erase_if(entry->holders, [&](const std::string& name) { return contains_value(outcome.cleared_servers, name); });
  // Invariant: a removal that has succeeded is not repeated, because a user may put a backup at that path.
  if (outcome.has_other_checkpoint || (entry->holders.empty() && !outcome.cleared_servers.empty()))
    checkpoints.erase(entry);
}

void CheckpointCatalog::record_failure(const std::string& directory, const std::string& error) {
  CatalogEntry* entry = find_element(checkpoints, directory, &CatalogEntry::directory);
  if (entry == nullptr || entry->state != kStarted) return;
  entry->state = kFailed;
  entry->error = error.substr(0, kMaxErrorLength);
}

Status CheckpointCatalog::record_saved(const std::string& directory, CheckpointOrigin origin, const Manifest& manifest,
                                       bool is_shared, std::span<const RetentionRule> retention) {
  CatalogEntry* old_entry = find_element(checkpoints, directory, &CatalogEntry::directory);
  if (old_entry != nullptr && old_entry->id == manifest.id) return {};
  // A periodic checkpoint that began later has been saved, and may have removed the files.
  if (origin == CheckpointOrigin::kPeriodic && (old_entry == nullptr || old_entry->state != kStarted)) return {};
  const auto is_parent = [&](const CatalogEntry& entry) { return entry.is_saved() && entry.id == manifest.parent->id; };
  if (manifest.parent && std::ranges::none_of(checkpoints, is_parent)) {
    return make_status(StatusCode::kConflict, "the parent of {:?} has expired; save another checkpoint", directory);
  }
  const auto may_have_left = [&](const RangeFile& file) {
    const ServerRelease* release = find_element(released_servers, file.server, &ServerRelease::server);
    return release != nullptr && release->map_version > manifest.source.map_version;
  };
  for (const std::vector<RangeFile>& copies : manifest.ranges) {
    if (is_shared || !std::ranges::all_of(copies, may_have_left)) continue;
    return make_status(StatusCode::kConflict, "only drained servers have range {} of {:?}; save another checkpoint",
                       to_underlying(copies.front().range), directory);
  }
  // After failures, a repair may use a drained server again. Its next exit needs another handover.
  for (const RangeFile& file : manifest.ranges | std::views::join) {
    if (!may_have_left(file))
      std::erase_if(released_servers, [&](const ServerRelease& release) { return release.server == file.server; });
  }
  // Invariant: a hold outlasts its restore. A cluster saves a checkpoint only once it is fully loaded.
  for (CatalogEntry& other : checkpoints) {
    if (other.origin == CheckpointOrigin::kTemporary &&
        (other.cluster_id != manifest.source.cluster_id || manifest.unix_time_s > other.unix_time_s + kMaxRollbackS))
      other.state = kExpired;
  }
  CatalogEntry entry = make_saved_entry(directory, origin, manifest);
  if (!is_shared) entry.holders = list_writers(manifest);
  if (origin == CheckpointOrigin::kPeriodic) {
    *old_entry = std::move(entry);
    expire_predecessors(*this, {checkpoints.data(), old_entry + 1}, retention);
  } else {
    replace_entry(*this, std::move(entry));
  }
  latest_directory = directory;
  latest_unix_time_s = manifest.unix_time_s;
  limit_size();
  return {};
}

Status CheckpointCatalog::record_pin(const std::string& directory, bool is_pinned,
                                     const std::vector<std::string>& stale_pin_holders) {
  CatalogEntry* entry = find_element(checkpoints, directory, &CatalogEntry::directory);
  if (entry == nullptr || !entry->is_saved()) {
    return make_status(StatusCode::kNotFound, "the catalog has no checkpoint {:?}; see 'chainps checkpoints list'",
                       directory);
  }
  for (CatalogEntry& other : checkpoints) {
    if (&other != entry && (!other.is_saved() || other.id != entry->id || entry->id == CheckpointId{})) continue;
    other.is_pinned = is_pinned;
    other.stale_pin_holders = stale_pin_holders;
  }
  return {};
}

void CheckpointCatalog::record_restored(const std::string& directory, CheckpointId id, int64_t unix_time_s) {
  latest_directory = directory;
  latest_unix_time_s = unix_time_s;
  const CatalogEntry* entry = find_latest();
  const bool is_listed = entry != nullptr && entry->is_saved() && (entry->id == id || entry->id == CheckpointId{});
  // The checkpoints of one cluster form one history, and so do those that no restore has undone.
  const auto precedes = [](const CatalogEntry& left, const CatalogEntry& right) {
    return std::pair(left.unix_time_s, &left) <= std::pair(right.unix_time_s, &right);
  };
  std::set<const CatalogEntry*> ancestors;
  const CatalogEntry* original = id != CheckpointId{} ? find_element(checkpoints, id, &CatalogEntry::id) : nullptr;
  if (original == nullptr && is_listed) original = entry;
  for (const CatalogEntry& other : checkpoints) {
    if (original == nullptr || other.origin == CheckpointOrigin::kTemporary) continue;
    const bool has_same_cluster = other.cluster_id == original->cluster_id && other.cluster_id != ClusterId{};
    if (&other == original || (has_same_cluster && precedes(other, *original))) ancestors.insert(&other);
  }
  const auto is_current = [](const CatalogEntry* ancestor) { return ancestor->is_saved() && !ancestor->is_undone; };
  const auto current_ancestor = std::ranges::find_if(ancestors.rbegin(), ancestors.rend(), is_current);
  const CatalogEntry* last_current = current_ancestor != ancestors.rend() ? *current_ancestor : nullptr;
  for (CatalogEntry& other : checkpoints) {
    if (!other.is_saved()) continue;
    const bool is_ancestor =
        ancestors.contains(&other) || (last_current != nullptr && !other.is_undone && precedes(other, *last_current));
    other.is_undone = !is_ancestor && !(is_listed && &other == entry);
  }
  if (directory.empty() || is_listed) return;
  const CheckpointId parent = original != nullptr ? original->parent : CheckpointId{};
  replace_entry(*this, {.directory = directory,
                        .state = kSaved,
                        .origin = CheckpointOrigin::kRestored,
                        .id = id,
                        .parent = parent,
                        .unix_time_s = unix_time_s});
  limit_size();
}

// An entry that is dropped loses its protection in drains, so the oldest lose their lists of holders first.
void CheckpointCatalog::limit_size() {
  const auto has_holders = [](const CatalogEntry& entry) { return !entry.holders.empty(); };
  const auto last_hold = std::find_if(checkpoints.rbegin(), checkpoints.rend(), is_hold);
  const ClusterId last_hold_cluster = last_hold != checkpoints.rend() ? last_hold->cluster_id : ClusterId{};
  const auto may_drop = [&](const CatalogEntry& entry) {
    return !is_periodic(entry) && !entry.is_pinned && entry.directory != latest_directory &&
           !(is_hold(entry) && entry.cluster_id == last_hold_cluster);
  };
  while (get_encoded_size(*this) > kMaxCatalogBytes) {
    if (const auto entry = std::ranges::find_if(checkpoints, has_holders); entry != checkpoints.end()) {
      entry->holders.clear();
    } else if (const auto oldest = std::ranges::find_if(checkpoints, may_drop); oldest != checkpoints.end()) {
      // Nothing tells any more whether the forgotten checkpoint still needs a periodic parent.
      CatalogEntry* parent = find_element(checkpoints, oldest->parent, &CatalogEntry::id);
      if (oldest->is_saved() && oldest->parent != CheckpointId{} && parent != nullptr && is_periodic(*parent))
        parent->is_pinned = true;
      checkpoints.erase(oldest);
    } else {
      return;
    }
  }
}

}  // namespace chainps
