#include "serving/publisher.h"

#include <condition_variable>

#include "base/hash.h"
#include "base/log.h"
#include "checkpoint_tools/remote_files.h"
#include "client/blocking_calls.h"
#include "os/temporary_directory.h"
#include "os/unix_time.h"
#include "serving/publication.h"
#include "serving/published_rows.h"

namespace chainps {
namespace {

using PublishClock = std::chrono::steady_clock;

constexpr Duration kPublishRetryDelay = 1s;
constexpr Duration kMaxPublishRetryDelay = 60s;

/// An object store has no lock. There, Publication::add_version() refuses the second publisher.
FileDescriptor lock_publication(const std::string& location) {
  if (!is_object_location(location)) return lock_output_directory(location, Publication::is_entry_name);
  if (!std::ranges::all_of(list_location(location), Publication::is_entry_name)) {
    throw_error(StatusCode::kConflict, "output {:?} is not empty", location);
  }
  return {};
}

class Publisher {
 public:
  Publisher(const ClusterFile& cluster, const PublishOptions& options)
      : cluster_(cluster),
        options_(options),
        stop_token_(options.export_options.stop_token),
        location_(resolve_location(options.location)),
        lock_(lock_publication(location_)),
        publication_(location_),
        rows_(options.export_options.selection) {
    const std::vector<uint64_t> versions = publication_.list_versions();
    if (versions.empty()) return;
    last_version_ = versions.back();
    for (auto version = versions.rbegin(); version != versions.rend() && last_full_version_ == 0; ++version) {
      if (publication_.read_manifest(*version).is_full()) last_full_version_ = *version;
    }
  }

  void run_loop() {
    Duration retry_delay = kPublishRetryDelay;
    fetch_status(cluster_, options_.timeout);  // Throws if the cluster is down.
    remove_checkpoint();                       // A publisher that was killed leaves it.
    for (PublishClock::time_point due_time; published_count_ < options_.version_count && sleep_until(due_time);) {
      try {
        due_time = PublishClock::now() + options_.interval;
        publish_version();
        retry_delay = kPublishRetryDelay;
      } catch (const Error& error) {
        if (published_count_ == 0 && !stop_token_.stop_requested()) {
          remove_checkpoint();
          throw;
        }
        if (!stop_token_.stop_requested()) write_warning("version {} has failed: {}", last_version_ + 1, error.what());
        due_time = PublishClock::now() + std::min(retry_delay, options_.interval);
        retry_delay = std::min(2 * retry_delay, kMaxPublishRetryDelay);
      }
      remove_checkpoint();
      if (is_superseded_) throw_error(StatusCode::kConflict, "another publisher is writing to {}", location_);
    }
  }

 private:
  /// Returns false if the publisher is to stop.
  bool sleep_until(PublishClock::time_point time) const {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait_until(lock, stop_token_, time, [] { return false; });
    return !stop_token_.stop_requested();
  }

  /// A user or the lifecycle rule of a bucket may remove versions, and a new follower needs all since the full one.
  [[nodiscard]] bool has_all_needed_versions() const {
    const auto is_needed = [this](uint64_t version) { return version >= last_full_version_; };
    return std::cmp_greater(std::ranges::count_if(publication_.list_versions(), is_needed),
                            last_version_ - last_full_version_);
  }

  void publish_version() {
    const auto start_time = PublishClock::now();
    add_written_version();
    if (start_time >= full_time_ + options_.full_interval || !has_all_needed_versions()) parent_.reset();
    const Manifest manifest =
        write_checkpoint(cluster_, get_checkpoint_location(), options_.timeout, stop_token_, {}, parent_);
    const auto save_time = PublishClock::now();
    if (published_count_ == 0) {
      std::vector<TableSpec> tables;
      std::ranges::transform(manifest.tables, std::back_inserter(tables), &TableRecord::spec);
      options_.export_options.selection.check_names(tables, "the cluster");
    }
    std::optional<TemporaryDirectory> gathered_directory;
    const CheckpointDirectory checkpoint(fetch_checkpoint(manifest, gathered_directory), manifest);

    // Invariant: `rows_` describes `parent_`. An export that fails has changed a part of them, so the next is full.
    parent_.reset();
    rows_.begin_version(checkpoint);
    const VersionManifest version{last_version_ + 1, {manifest.id, rows_.get_parent(), manifest.unix_time_s}};
    const ExportSummary summary = export_version(checkpoint, version);
    parent_ = CheckpointParent{manifest.id};
    if (version.is_full()) full_time_ = start_time;
    written_version_ = version;
    add_written_version();
    if (!options_.export_options.report_progress) return;
    options_.export_options.report_progress(fmt::format(
        "Published version {} ({}) as of {}: {} rows, {} deleted ids and {} bytes. Saved in {:.1f} s, exported in "
        "{:.1f} s.",
        version.version, version.is_full() ? "full" : "delta", format_unix_time(manifest.unix_time_s),
        summary.row_count, summary.deleted_id_count, summary.byte_count, (save_time - start_time) / 1.0s,
        (PublishClock::now() - save_time) / 1.0s));
  }

  /// Returns a location at which this machine can read a copy of each range.
  std::string fetch_checkpoint(const Manifest& manifest, std::optional<TemporaryDirectory>& gathered_directory) const {
    std::string location = get_checkpoint_location();
    if (count_ranges_with_file(manifest.id, list_location(location)) == manifest.ranges.size()) return location;
    const std::filesystem::path& path = gathered_directory.emplace("chainps-publish").get_path();
    gather_checkpoint(cluster_, location, path, options_.timeout);
    return path;
  }

  ExportSummary export_version(const CheckpointDirectory& checkpoint, const VersionManifest& version) {
    try {
      return export_rows(checkpoint, rows_, publication_.get_location(version), options_.export_options);
    } catch (const Error&) {
      std::error_code ignored_error;
      std::filesystem::remove(publication_.get_location(version), ignored_error);
      throw;
    }
  }

  /// A failed write of a manifest may have taken effect, so the next attempt repeats it with the same content.
  void add_written_version() {
    if (!written_version_) return;
    try {
      publication_.add_version(*written_version_);
    } catch (const Error& error) {
      is_superseded_ = error.get_code() == StatusCode::kConflict;
      throw;
    }
    const VersionManifest version = *std::exchange(written_version_, std::nullopt);
    last_version_ = version.version;
    ++published_count_;
    // The previous full version and its deltas remain for the followers that are reading them.
    if (version.is_full()) publication_.remove_versions_before(std::exchange(last_full_version_, version.version));
  }

  /// It depends only on the output, so that the next publisher finds the files of one that was killed.
  [[nodiscard]] std::string get_checkpoint_location() const {
    return join_location(resolve_location(cluster_.checkpoint_directory.native()),
                         fmt::format("publish-{:016x}", hash_bytes(std::as_bytes(std::span(location_)), 0)));
  }

  void remove_checkpoint() const {
    try {
      remove_checkpoints(cluster_, {get_checkpoint_location()});
    } catch (const Error& error) {
      write_warning("cannot remove {} on every server: {}", get_checkpoint_location(), error.what());
    }
  }

  const ClusterFile& cluster_;
  const PublishOptions& options_;
  std::stop_token stop_token_;
  std::string location_;
  FileDescriptor lock_;
  Publication publication_;
  PublishedRows rows_;
  std::optional<CheckpointParent> parent_;
  std::optional<VersionManifest> written_version_;  // Only its manifest remains to be written.
  PublishClock::time_point full_time_;
  uint64_t last_version_ = 0;
  uint64_t last_full_version_ = 0;
  uint64_t published_count_ = 0;
  bool is_superseded_ = false;
};

}  // namespace

void publish_versions(const ClusterFile& cluster, const PublishOptions& options) {
  Publisher(cluster, options).run_loop();
}

}  // namespace chainps
