#include "serving/publisher.h"

#include "base/containers.h"
#include "base/hash.h"
#include "base/log.h"
#include "checkpoint_tools/remote_files.h"
#include "checkpoint_tools/removal.h"
#include "client/blocking_calls.h"
#include "os/polling.h"
#include "os/temporary_directory.h"
#include "os/unix_time.h"
#include "serving/compactor.h"
#include "serving/published_rows.h"

namespace chainps {
namespace {

using PublishClock = std::chrono::steady_clock;

constexpr Duration kPublishRetryDelay = 1s;
constexpr Duration kMaxPublishRetryDelay = 60s;
/// Larger deltas are compacted early, which bounds the output's size and the time that a new follower needs.
constexpr uint64_t kMaxDeltaBytesPerFullByte = 4;
constexpr uint64_t kMinCompactedDeltaBytes = 1024 * kMiB;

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
    const auto [versions, compacted_versions] = publication_.list_versions();
    if (versions.empty()) return;
    last_version_ = versions.back();
    for (auto version = versions.rbegin(); version != versions.rend() && last_full_.version == 0; ++version) {
      const VersionManifest manifest =
          publication_.read_manifest(*version, contains_value(compacted_versions, *version));
      if (manifest.is_full()) last_full_ = manifest;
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
    if (options_.version_count != UINT64_MAX && published_count_ < options_.version_count) {
      throw_error(StatusCode::kCancelled, "interrupted after {} of {} versions", published_count_,
                  options_.version_count);
    }
  }

 private:
  /// Returns false if the publisher is to stop.
  bool sleep_until(PublishClock::time_point time) const {
    return sleep_unless_stopped(stop_token_, time - PublishClock::now());
  }

  /// A user or the lifecycle rule of a bucket may remove versions, and a new follower needs all since the full one.
  [[nodiscard]] bool has_all_needed_versions() const {
    const auto [versions, compacted_versions] = publication_.list_versions();
    const auto is_later = [this](uint64_t version) { return version > last_full_.version; };
    return contains_value(last_full_.is_compacted ? compacted_versions : versions, last_full_.version) &&
           std::cmp_greater_equal(std::ranges::count_if(versions, is_later), last_version_ - last_full_.version);
  }

  /// Invariant: while the chain of deltas is intact, full versions come from it and not from the cluster. They then
  /// delay no delta, and a follower that keeps up never loads one.
  void start_compaction_if_due() {
    const auto now = PublishClock::now();
    const bool is_due = now >= full_time_ + options_.full_interval ||
                        delta_bytes_ > std::max(kMaxDeltaBytesPerFullByte * full_bytes_, kMinCompactedDeltaBytes);
    if (compactor_ || !is_due || deltas_.empty() || published_count_ == options_.version_count) return;
    deltas_.insert(deltas_.begin(), last_full_);
    compactor_.emplace(publication_, std::exchange(deltas_, {}), options_.export_options);
    full_time_ = now;
    delta_bytes_ = 0;
  }

  /// After a failure, the next version is a full one from the cluster.
  void finish_compaction() try {
    const std::optional<ExportSummary> summary = compactor_ ? compactor_->take_result() : std::nullopt;
    if (!summary) return;
    last_full_ = compactor_->get_manifest();
    last_full_.content_hash = summary->content_hash;
    full_bytes_ = summary->byte_count;
    compactor_.reset();
  } catch (const Error& error) {
    write_warning("cannot compact version {}: {}", compactor_->get_manifest().version, error.what());
    compactor_.reset();
    parent_.reset();
  }

  void publish_version() {
    const auto start_time = PublishClock::now();
    add_written_version();
    finish_compaction();
    // It gets at least half of the time, so that it ends even if the deltas leave none.
    if (compactor_) compactor_->pause_until(start_time + options_.interval / 2);
    if (!has_all_needed_versions()) parent_.reset();
    const Manifest manifest =
        write_volatile_checkpoint(cluster_, get_checkpoint_location(), options_.timeout, stop_token_, parent_);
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
    VersionManifest version{last_version_ + 1, rows_.get_plan().origin};
    if (version.is_full()) compactor_.reset();
    const ExportSummary summary = publication_.write_export(
        version, [this](const std::string& location) { return export_rows(rows_, location, options_.export_options); });
    parent_ = CheckpointParent{manifest.id};
    if (version.is_full()) {
      full_time_ = start_time;
      full_bytes_ = summary.byte_count;
    }
    version.content_hash = summary.content_hash;
    delta_bytes_ = version.is_full() ? 0 : delta_bytes_ + summary.byte_count;
    written_version_ = version;
    add_written_version();
    if (compactor_) compactor_->pause_until({});
    start_compaction_if_due();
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
    gather_checkpoint(cluster_, location, path, options_.timeout, GatherMode::kVolatileFiles);
    return path;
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
    if (!version.is_full()) return deltas_.push_back(version);
    deltas_.clear();
    // The previous full version and its deltas remain for the followers that are reading them.
    publication_.remove_versions_before(std::exchange(last_full_, version).version);
  }

  /// It depends only on the output, so that the next publisher finds the files of one that was killed.
  [[nodiscard]] std::string get_checkpoint_location() const {
    return join_location(
        resolve_location(cluster_.checkpoint_directory.native()),
        fmt::format("{}{:016x}", kPublishCheckpointPrefix, hash_bytes(std::as_bytes(std::span(location_)), 0)));
  }

  void remove_checkpoint() const { remove_temporary_checkpoint(cluster_, get_checkpoint_location()); }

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
  VersionManifest last_full_;
  uint64_t full_bytes_ = 0;
  std::vector<VersionManifest> deltas_;  // Since the version of `compactor_`, or else since `last_full_`.
  uint64_t delta_bytes_ = 0;
  std::optional<Compactor> compactor_;
  uint64_t published_count_ = 0;
  bool is_superseded_ = false;
};

}  // namespace

void publish_versions(const ClusterFile& cluster, const PublishOptions& options) {
  PublishOptions hashing_options = options;
  hashing_options.export_options.hashes_files = true;
  Publisher(cluster, hashing_options).run_loop();
}

}  // namespace chainps
