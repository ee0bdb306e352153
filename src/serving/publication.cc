#include "serving/publication.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <charconv>

#include "base/bounded_json.h"
#include "base/containers.h"
#include "safetensors/tensor_reader.h"

namespace chainps {
namespace {

constexpr std::string_view kVersionPrefix = "version-";

std::string_view get_name_suffix(bool is_compacted) { return is_compacted ? "-full" : ""; }

std::string get_manifest_name(uint64_t version, bool is_compacted) {
  return fmt::format("{}{:010}{}.json", kVersionPrefix, version, get_name_suffix(is_compacted));
}

/// Returns the version to which an entry belongs, or 0.
uint64_t parse_version(std::string_view name) {
  uint64_t version = 0;
  if (name.starts_with(kVersionPrefix)) std::from_chars(name.begin() + kVersionPrefix.size(), name.end(), version);
  return name.starts_with(fmt::format("{}{:010}", kVersionPrefix, version)) ? version : 0;
}

std::string get_directory_name(const VersionManifest& manifest) {
  return fmt::format("{}{:010}-{:016x}{}", kVersionPrefix, manifest.version, to_underlying(manifest.origin.checkpoint),
                     get_name_suffix(manifest.is_compacted));
}

}  // namespace

bool Publication::is_entry_name(const std::string& name) { return parse_version(name) != 0; }

VersionList Publication::list_versions() const {
  VersionList list;
  if (!is_object_location(location_) && std::filesystem::is_regular_file(location_)) return list;
  for (const std::string& name : list_location(location_)) {
    const uint64_t version = parse_version(name);
    if (version == 0) continue;
    if (name == get_manifest_name(version, /*is_compacted=*/false)) list.versions.push_back(version);
    if (name == get_manifest_name(version, /*is_compacted=*/true)) list.compacted_versions.push_back(version);
  }
  std::ranges::sort(list.versions);
  std::ranges::sort(list.compacted_versions);
  return list;
}

VersionManifest Publication::read_manifest(uint64_t version, bool is_compacted) const {
  constexpr size_t kMaxManifestBytes = 4 * kKiB;
  const RandomAccessFile file(get_manifest_location(version, is_compacted));
  const Buffer content = file.read_range(0, kMaxManifestBytes);
  try {
    const auto fields =
        parse_bounded_json(std::string_view(reinterpret_cast<const char*>(content.data()), content.size()));
    VersionManifest manifest{
        version, {fields.at("checkpoint"), fields.at("parent_checkpoint"), fields.at("unix_time_s")}, is_compacted};
    if (fields.contains("content_hash")) manifest.content_hash = fields.at("content_hash").get<uint64_t>();
    return manifest;
  } catch (const nlohmann::json::exception& error) {
    throw_error(StatusCode::kDataLoss, "{} is not a valid manifest: {}", file.get_location(), error.what());
  }
}

std::vector<VersionManifest> Publication::find_path(const VersionList& list, CheckpointId checkpoint) const {
  if (list.versions.empty()) throw_error(StatusCode::kNotFound, "{} has no version", location_);
  std::vector<VersionManifest> path = {read_manifest(list.versions.back())};
  if (path.back().origin.checkpoint == checkpoint) return {};
  const auto is_compacted = [&](const VersionManifest& manifest) {
    return contains_value(list.compacted_versions, manifest.version);
  };
  while (path.back().is_full() || path.back().origin.parent != checkpoint) {
    const bool may_reach_checkpoint = checkpoint != CheckpointId{} && !path.back().is_full() &&
                                      std::ranges::binary_search(list.versions, path.back().version - 1);
    if (const auto base = may_reach_checkpoint ? path.end() : std::ranges::find_if(path, is_compacted);
        base != path.end()) {
      *base = read_manifest(base->version, /*is_compacted=*/true);
      path.erase(std::next(base), path.end());
      break;
    }
    if (path.back().is_full()) break;
    const VersionManifest parent = read_manifest(path.back().version - 1);
    if (parent.origin.checkpoint != path.back().origin.parent) {
      throw_error(StatusCode::kDataLoss, "version {} of {} is not the parent of the next", parent.version, location_);
    }
    path.push_back(parent);
  }
  std::ranges::reverse(path);
  return path;
}

std::string Publication::get_location(const VersionManifest& manifest) const {
  return join_location(location_, get_directory_name(manifest));
}

void Publication::verify_export(const VersionManifest& manifest, const std::function<void()>& before_read) const {
  const std::string location = get_location(manifest);
  if (manifest.content_hash && TensorReader(location).hash_files(before_read) != *manifest.content_hash)
    throw_error(StatusCode::kDataLoss, "{} is damaged: its files lack the content_hash of their version", location);
}

ExportSummary Publication::write_export(const VersionManifest& manifest,
                                        const std::function<ExportSummary(const std::string&)>& export_version) const
    try {
  return export_version(get_location(manifest));
} catch (const Error&) {
  std::error_code ignored_error;
  std::filesystem::remove(get_location(manifest), ignored_error);
  throw;
}

void Publication::add_version(const VersionManifest& manifest) const {
  const nlohmann::json fields = {{"version", manifest.version},
                                 {"is_full", manifest.is_full()},
                                 {"directory", get_directory_name(manifest)},
                                 {"checkpoint", manifest.origin.checkpoint},
                                 {"parent_checkpoint", manifest.origin.parent},
                                 {"unix_time_s", manifest.origin.unix_time_s},
                                 {"content_hash", manifest.content_hash.value()}};
  publish_bytes(get_manifest_location(manifest.version, manifest.is_compacted), fields.dump(2) + "\n");
}

void Publication::remove_versions_before(uint64_t version) const {
  std::vector<std::string> names = list_location(location_);
  std::erase_if(names, [&](const std::string& name) { return !is_entry_name(name) || parse_version(name) >= version; });
  // The manifests go first, so that every listed version is complete.
  const auto is_file = [](const std::string& name) { return name.find('.') != std::string::npos; };
  std::ranges::stable_partition(names, is_file);
  for (const std::string& name : names) {
    const std::string location = join_location(location_, name);
    if (!is_file(name)) {
      for (const std::string& file_name : list_location(location)) remove_location(join_location(location, file_name));
    }
    remove_location(location);
  }
}

std::string Publication::get_manifest_location(uint64_t version, bool is_compacted) const {
  return join_location(location_, get_manifest_name(version, is_compacted));
}

}  // namespace chainps
