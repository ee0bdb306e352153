#pragma once

#include <array>
#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "base/retention.h"
#include "checkpoint/manifest.h"

// The list of a cluster's checkpoints, which the managers keep in etcd. Each change is an idempotent
// function.
//
// A checkpoint is its id. Several entries may have one id, for copies and for other spellings of a path. A pin, a hold
// or a descendant keeps all of them from expiring.
namespace chainps {

enum class CheckpointOrigin : uint32_t {
  kPeriodic = 0,  // The managers remove it once it has expired. They remove no other saved one.
  kManual = 1,
  kRestored = 2,   // The catalog did not list it before a restore.
  kTemporary = 3,  // Of a restore: its hold, and the checkpoint of a rollback. It never counts as saved.
};

inline constexpr std::array<std::string_view, 4> kCheckpointOriginNames = {"periodic", "manual", "restored",
                                                                           "temporary"};

struct CatalogEntry {
  enum class State : uint32_t { kStarted = 0, kFailed = 1, kSaved = 2, kExpired = 3 };

  std::string directory;  // Unique in the catalog.
  State state = State::kStarted;
  CheckpointOrigin origin = CheckpointOrigin::kPeriodic;
  std::string error;  // With kFailed. Empty if the attempt was cancelled.
  // From the manifest. All are 0 until it is saved, and if 0.3.0 or an earlier release saved it.
  CheckpointId id{};
  CheckpointId parent{};  // The checkpoint whose rows it builds on, or 0 if it holds all rows itself.
  int64_t unix_time_s = 0;
  uint64_t byte_count = 0;
  uint32_t range_count = 0;
  ClusterId cluster_id{};
  MapVersion map_version{};
  /// The names of the servers that have files of it on their own disks, sorted. Empty with shared storage. Once it
  /// has expired, those that have yet to remove theirs.
  std::vector<std::string> holders;
  bool is_pinned = false;  // It does not expire.
  bool is_undone = false;  // A restore has discarded its training, so a rollback by age must not bring that back.
  /// The holders that have missed its last unpin. Their pin files do not count.
  std::vector<std::string> stale_pin_holders;

  static constexpr std::array kEarlierFieldCounts = {2, 2, 2, 14};

  [[nodiscard]] bool is_saved() const { return state == State::kSaved; }

  /// Whether `names` include its manifest, and a file of each range.
  [[nodiscard]] bool is_complete(const std::vector<std::string>& names) const;

  bool operator==(const CatalogEntry&) const = default;
};

/// What an attempt to remove one checkpoint has found and achieved.
struct RemovalOutcome {
  CheckpointParent target;
  std::vector<CheckpointId> pins;            // Of the pin files, which have prevented it.
  bool has_other_checkpoint = false;         // That has prevented it too.
  std::vector<std::string> cleared_servers;  // The names of those that now see no file of it.
  Status status;                             // The last failure of a server.
};

struct ServerRelease {
  ServerId server{};
  MapVersion map_version{};  // In which it held no range.

  bool operator==(const ServerRelease&) const = default;
};

/// Consecutive entries that the catalog's record in etcd takes from its base. See CatalogRecord.
struct CatalogBaseRun {
  uint32_t index = 0;  // Among all entries.
  uint32_t base_index = 0;
  uint32_t count = 0;

  bool operator==(const CatalogBaseRun&) const = default;
};

struct CheckpointCatalog {
  static constexpr const char* kKey = "checkpoints";
  /// The active version from which a base and `stale_pin_holders` may be stored.
  static constexpr uint32_t kExtensionVersion = 5;

  std::vector<CatalogEntry> checkpoints;  // Oldest first.
  // The checkpoint that was last saved or restored. The directory is empty if there is none.
  std::string latest_directory;
  int64_t latest_unix_time_s = 0;
  /// Invariant: no saved checkpoint has the last copy of a file on these drained servers, so they may exit for good.
  std::vector<ServerRelease> released_servers;
  /// Set, and changing, while a manager works on the last periodic checkpoint. See PeriodicTimer.
  std::optional<uint64_t> heartbeat_count;
  // These are set only in the stored record.
  uint64_t base_hash = 0;
  std::vector<CatalogBaseRun> base_runs;

  static constexpr std::array kEarlierFieldCounts = {3, 3, 3, 5};

  [[nodiscard]] bool is_released(ServerId server) const;
  [[nodiscard]] const CatalogEntry* find_latest() const;
  [[nodiscard]] const CatalogEntry* find_last_periodic() const;
  /// Returns the error of the last periodic checkpoint that has ended, if that has failed.
  [[nodiscard]] std::string get_periodic_error() const;
  [[nodiscard]] std::vector<CatalogEntry> list_saved() const;
  /// Returns `entry`, and then those of its ancestors that the catalog lists.
  [[nodiscard]] std::vector<const CatalogEntry*> list_chain(const CatalogEntry& entry) const;
  /// Returns all entries of the checkpoint of `entry` and of its ancestors.
  [[nodiscard]] std::set<const CatalogEntry*> list_needed_entries(const CatalogEntry& entry) const;
  /// Returns the last periodic checkpoint, if the next is to be an increment on it.
  [[nodiscard]] const CatalogEntry* find_periodic_parent(uint32_t max_increment_count) const;
  /// Returns the checkpoints that have failed or expired, except those that another entry needs.
  [[nodiscard]] std::vector<CatalogEntry> list_obsolete_entries() const;

  /// Call it after decoding. Earlier releases kept a restored checkpoint only in `latest_directory`.
  void add_latest_entry();
  /// Begins a periodic checkpoint.
  void record_start(const std::string& directory);
  /// Nullopt ends the work on the periodic checkpoint in `directory`. Does nothing once a later one has begun.
  void record_heartbeat(const std::string& directory, std::optional<uint64_t> count);
  /// Precedes the verification of a restore, and keeps `chain`, a checkpoint and its ancestors, from expiring until
  /// another cluster saves one. The managers then remove `directory`, in which a rollback may write a checkpoint.
  /// Returns kConflict, and changes nothing, if they are removing one of `chain`.
  [[nodiscard]] Status record_hold(const std::string& directory, ClusterId cluster_id, int64_t unix_time_s,
                                   std::span<const CatalogEntry> chain);
  /// Ends a hold whose restore has failed.
  void release_hold(const std::string& directory);
  /// Lists the members of `chain` that are not listed yet, once a restore has verified them.
  void record_verified(std::span<const CatalogEntry> chain);
  /// Lists each result of make_found_entry(), unless its directory or id is listed.
  void record_found(std::span<const CatalogEntry> entries);
  /// Adds `names` to the holders of `entry`, if it lists any. Returns false unless it is still saved.
  [[nodiscard]] bool record_holders(const CatalogEntry& entry, const std::set<std::string>& names);
  /// Forgets an expired checkpoint whose files are gone, or lists it again if they have a pin.
  void record_removal(const RemovalOutcome& outcome);
  void record_failure(const std::string& directory, const std::string& error);
  /// Adds a manual checkpoint, or ends a periodic one, which expires all earlier periodic ones but the retained.
  /// Returns kConflict, and changes nothing, if some range is only on servers that were released since it began, or
  /// if the parent has expired.
  [[nodiscard]] Status record_saved(const std::string& directory, CheckpointOrigin origin, const Manifest& manifest,
                                    bool is_shared, std::span<const RetentionRule> retention = {});
  /// Applies to all entries of the checkpoint. Returns kNotFound unless a saved one has `directory`.
  [[nodiscard]] Status record_pin(const std::string& directory, bool is_pinned,
                                  const std::vector<std::string>& stale_pin_holders = {});
  /// `directory` is empty after the restore of an empty model. Marks the checkpoints that are no ancestors as undone.
  void record_restored(const std::string& directory, CheckpointId id, int64_t unix_time_s);

  bool operator==(const CheckpointCatalog&) const = default;

 private:
  void limit_size();
};

/// Returns a saved entry without holders.
CatalogEntry make_saved_entry(const std::string& directory, CheckpointOrigin origin, const Manifest& manifest);
/// Returns the entry of a checkpoint that etcd has forgotten. It never expires, because it may have been pinned.
/// `holder` has its files, and is empty with shared storage.
CatalogEntry make_found_entry(const std::string& directory, const Manifest& manifest, const std::string& holder);

/// A call to any manager, after the conventions of wire/manager_messages.h.
struct CatalogRequest {
  static constexpr FrameType kType = FrameType::kCatalogRequest;
  uint64_t call_id = 0;
  // If set, a manual checkpoint to add. The tables and workers of its manifest are not needed.
  std::optional<Manifest> manifest;
  std::string directory;
  bool is_shared = false;
  std::optional<bool> is_pinned;               // If set, pins or unpins the checkpoint in `directory`.
  std::vector<std::string> stale_pin_holders;  // Those that an unpin has not reached.

  static constexpr std::array kEarlierFieldCounts = {5, 5, 5, 5};
};

struct CatalogResponse {
  static constexpr FrameType kType = FrameType::kCatalogResponse;
  uint64_t call_id = 0;
  Status status;
  CheckpointCatalog catalog;  // As etcd had it during the call.
};

}  // namespace chainps
