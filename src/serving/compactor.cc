#include "serving/compactor.h"

#include "base/log.h"
#include "os/polling.h"
#include "serving/compaction.h"

namespace chainps {

Compactor::Compactor(const Publication& publication, std::vector<VersionManifest> path, ExportOptions options)
    : publication_(publication), path_(std::move(path)), options_(std::move(options)) {
  options_.stop_token = stop_source_.get_token();
  result_ = std::async(std::launch::async, &Compactor::compact_versions, this);
}

VersionManifest Compactor::get_manifest() const {
  const ExportOrigin& origin = path_.back().origin;
  return {path_.back().version, {origin.checkpoint, {}, origin.unix_time_s}, /*is_compacted=*/true};
}

std::optional<ExportSummary> Compactor::take_result() {
  return result_.wait_for(0s) == std::future_status::ready ? std::optional(result_.get()) : std::nullopt;
}

ExportSummary Compactor::compact_versions() {
  const TimePoint start_time = TimePoint::clock::now();
  const auto report_line = std::exchange(options_.report_progress, nullptr);
  std::vector<std::string> locations;
  locations.reserve(path_.size());
  for (const VersionManifest& manifest : path_) locations.push_back(publication_.get_location(manifest));
  VersionManifest manifest = get_manifest();
  const auto wait_while_paused = [this] {
    while (TimePoint::clock::now() < resume_time_.load() && sleep_unless_stopped(options_.stop_token, 10ms)) {
    }
    if (options_.stop_token.stop_requested()) throw_error(StatusCode::kCancelled, "the compaction was cancelled");
  };
  ExportSummary summary = publication_.write_export(manifest, [&](const std::string& location) {
    return compact_exports(locations, location, options_, wait_while_paused);
  });
  // Invariant: no damage passes into a full version, which every later one would copy.
  for (const VersionManifest& input : path_) publication_.verify_export(input, wait_while_paused);
  manifest.content_hash = summary.content_hash;
  publication_.add_version(manifest);
  if (report_line) {
    report_line(fmt::format("Compacted versions {} to {} in {:.1f} s: {} rows and {} bytes.", path_.front().version,
                            manifest.version, (TimePoint::clock::now() - start_time) / 1.0s, summary.row_count,
                            summary.byte_count));
  }
  try {
    publication_.remove_versions_before(path_.front().version);
  } catch (const Error& error) {  // The next full version repeats the removal.
    write_warning("cannot remove the versions before {}: {}", path_.front().version, error.what());
  }
  return summary;
}

}  // namespace chainps
