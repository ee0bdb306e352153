#include "checkpoint/chain.h"

#include <fmt/ranges.h>

#include <set>

#include "base/error.h"

namespace chainps {
namespace {

/// Whether `error` says nothing about the file.
bool is_interruption(const Error& error) {
  const StatusCode code = error.get_code();
  return code == StatusCode::kCancelled || code == StatusCode::kUnavailable || code == StatusCode::kTimeout;
}

/// Returns where the parent at `parent` may be if a tree with it and its child was copied or moved, the nearest first.
std::vector<std::string> list_moved_locations(std::string child, const std::string& parent) {
  constexpr size_t kMaxLevelCount = 3;
  std::vector<std::string> locations;
  // The search stays within the child's bucket.
  const size_t root_size = child.starts_with('/') ? 1 : child.find('/', child.find("//") + 2);
  for (size_t level = 0; level < kMaxLevelCount; ++level) {
    const size_t end = child.rfind('/');
    if (end == std::string::npos || end < root_size) break;
    child.resize(end);
    for (size_t count = 0, start = parent.size(); count < kMaxLevelCount && start > 0; ++count) {
      start = parent.rfind('/', start - 1);
      if (start == std::string::npos) break;
      if (child + parent.substr(start) == parent) return locations;
      locations.push_back(child + parent.substr(start));
    }
  }
  return locations;
}

}  // namespace

CheckpointChain::CheckpointChain(std::string location, FileOpener open_file, std::optional<Manifest> manifest)
    : open_file_(std::move(open_file)), own_{std::move(location)} {
  own_.manifest = manifest ? *std::move(manifest) : read_manifest(own_.location);
}

Manifest CheckpointChain::read_manifest(const std::string& location) const {
  const StoredFile file{location, std::string(kManifestName)};
  return read_manifest_file(open_file_(file), file.get_path());
}

std::string CheckpointChain::locate_copied_ancestor(const std::string& location, CheckpointId ancestor) {
  return fmt::format("{}/ancestor-{:016x}", location, to_underlying(ancestor));
}

std::optional<CheckpointChain::Checkpoint> CheckpointChain::try_read_checkpoint(const std::string& location,
                                                                                CheckpointId id) const try {
  Manifest manifest = read_manifest(location);
  return manifest.id == id ? std::optional(Checkpoint{location, std::move(manifest)}) : std::nullopt;
} catch (const Error& error) {
  if (is_interruption(error)) throw;
  return std::nullopt;
}

CheckpointChain::Checkpoint CheckpointChain::read_parent(const Checkpoint& child) const {
  const CheckpointParent& parent = child.manifest.parent.value();
  // The ancestors of a gathered checkpoint are in its directory, beside each other.
  const bool is_copied_ancestor = child.location.ends_with(locate_copied_ancestor("", child.manifest.id));
  if (&child == &own_ || is_copied_ancestor) {
    const std::string root = child.location.substr(0, is_copied_ancestor ? child.location.rfind('/') : SIZE_MAX);
    try {
      const std::string location = locate_copied_ancestor(root, parent.id);
      return {location, read_manifest(location)};
    } catch (const Error& error) {
      if (error.get_code() != StatusCode::kNotFound) throw;
    }
  }
  // A copy precedes the original, so that its verification shows whether it is complete.
  for (const std::string& location : list_moved_locations(child.location, parent.location)) {
    if (auto copy = try_read_checkpoint(location, parent.id)) return *std::move(copy);
  }
  const std::string location = parent.resolve_location(child.location);
  try {
    return {location, read_manifest(location)};
  } catch (const Error& error) {
    if (error.get_code() != StatusCode::kNotFound || location == parent.location || !location.starts_with('/')) throw;
  }
  // The child's path may end with "." or a symbolic link.
  const std::string physical_location = fmt::format("{}/../{}", child.location, parent.location);
  return {physical_location, read_manifest(physical_location)};
}

const std::vector<CheckpointChain::Checkpoint>& CheckpointChain::get_ancestors() const {
  const std::scoped_lock lock(mutex_);
  if (!ancestors_.empty()) return ancestors_;
  std::vector<Checkpoint> ancestors;
  std::set ids{own_.manifest.id};
  for (const Checkpoint* child = &own_; child->manifest.parent; child = &ancestors.back()) {
    Checkpoint parent;
    try {
      parent = read_parent(*child);
    } catch (const Error& error) {
      throw_error(error.get_code(), "{:?} is an increment and needs its parent: {}", child->location, error.what());
    }
    if (parent.manifest.id != child->manifest.parent->id || !ids.insert(parent.manifest.id).second) {
      throw_error(StatusCode::kDataLoss, "{:?} is an increment, but {:?} has another checkpoint than its parent",
                  child->location, parent.location);
    }
    ancestors.push_back(std::move(parent));
  }
  // Other threads may be reading the empty list of a whole checkpoint.
  if (!ancestors.empty()) ancestors_ = std::move(ancestors);
  return ancestors_;
}

std::vector<CheckpointChain::Checkpoint> CheckpointChain::list_checkpoints() const {
  std::vector checkpoints{own_};
  std::ranges::copy(get_ancestors(), std::back_inserter(checkpoints));
  return checkpoints;
}

RangeReader CheckpointChain::open_file(const Checkpoint& checkpoint, const RangeFile& file) const {
  const StoredFile stored{checkpoint.location, get_range_file_name(checkpoint.manifest.id, file)};
  try {
    return {checkpoint.manifest, file, open_file_(stored)};
  } catch (const Error& error) {
    if (error.get_code() == StatusCode::kNotFound || error.get_code() == StatusCode::kIoError) throw;  // Has the path.
    throw_error(error.get_code(), "{}: {}", stored.get_path(), error.what());
  }
}

RangeReader CheckpointChain::open_first_copy(const Checkpoint& checkpoint, const std::vector<RangeFile>& copies) const {
  std::vector<std::string> failures;
  StatusCode code = StatusCode::kDataLoss;
  for (const RangeFile& file : copies) {
    try {
      return open_file(checkpoint, file);
    } catch (const Error& error) {
      if (is_interruption(error)) throw;
      if (error.get_code() == StatusCode::kIoError) code = StatusCode::kIoError;  // That copy may be intact.
      failures.emplace_back(error.what());
    }
  }
  throw_error(code, "{}{}", fmt::join(failures, "; "),
              failures.size() > 1 ? " (a checkpoint on the servers' own disks needs 'chainps gather' first)" : "");
}

// A replica has its parent's mark only if it descends from a range of the parent by splits. So one range has its arc.
RangeReader CheckpointChain::add_ancestors(RangeReader reader) const {
  if (!reader.needs_ancestor()) return reader;
  const Arc arc = reader.get_arc();
  for (const Checkpoint& ancestor : get_ancestors()) {
    const auto copies = std::ranges::find_if(ancestor.manifest.ranges,
                                             [&](const auto& files) { return files.front().arc.contains(arc); });
    if (copies == ancestor.manifest.ranges.end()) break;
    reader.add_ancestor(open_first_copy(ancestor, *copies));
    if (!reader.needs_ancestor()) return reader;
  }
  throw_error(StatusCode::kDataLoss, "no ancestor of {:?} has all rows from ring position {} to {}", own_.location,
              arc.first, arc.last);
}

}  // namespace chainps
