#pragma once

#include <atomic>
#include <future>

#include "base/time.h"
#include "safetensors/export.h"
#include "serving/publication.h"

namespace chainps {

/// Adds the compacted form of one version to a Publication, on its own thread, and then removes the versions before the
/// previous full one. The destructor cancels it.
class Compactor {
 public:
  /// `path` is a full version and its deltas.
  Compactor(const Publication& publication, std::vector<VersionManifest> path, ExportOptions options);
  ~Compactor() { stop_source_.request_stop(); }
  Compactor(const Compactor&) = delete;
  Compactor& operator=(const Compactor&) = delete;

  /// Of the result, without its `content_hash`.
  [[nodiscard]] VersionManifest get_manifest() const;
  /// Leaves the disk to the next delta until `time`, or until the next call.
  void pause_until(TimePoint time) { resume_time_ = time; }
  /// Returns nullopt while it runs, and then once its result or throws its error.
  std::optional<ExportSummary> take_result();

 private:
  ExportSummary compact_versions();

  const Publication& publication_;
  const std::vector<VersionManifest> path_;
  ExportOptions options_;
  std::stop_source stop_source_;
  std::atomic<TimePoint> resume_time_ = TimePoint::min();
  std::future<ExportSummary> result_;  // Is last, because its destructor waits for the thread.
};

}  // namespace chainps
