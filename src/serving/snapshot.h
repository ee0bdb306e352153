#pragma once

#include <shared_mutex>

#include "serving/model_loader.h"

namespace chainps {

/// A model that answers pulls from memory, with the values that the servers had. Methods are thread-safe, and throw
/// Error.
class Snapshot {
 public:
  struct Pull {
    std::string table_name;
    std::span<const uint64_t> ids;  // Empty selects the whole of a dense tensor.
    std::span<float> output;
  };

  /// The latest published version, or its changes since that of the snapshot.
  struct Update {
    uint64_t version = 0;
    Model model;
  };

  static std::unique_ptr<Snapshot> open_checkpoint(const std::string& location, TableSelection selection,
                                                   const std::stop_token& stop_token = {});
  /// `location` has an export, or the versions of a publisher, of which this loads the latest.
  static std::unique_ptr<Snapshot> open_export(const std::string& location, TableSelection selection,
                                               const std::stop_token& stop_token = {});

  /// Returns null unless the publisher has another version. Pulls continue meanwhile.
  [[nodiscard]] std::unique_ptr<Update> load_update(const std::stop_token& stop_token = {}) const;
  /// Returns a copy of the tables `names` as they would be after `update`, which must have them.
  [[nodiscard]] std::unique_ptr<Snapshot> preview_tables(const Update& update,
                                                         const std::vector<std::string>& names) const;
  /// Is atomic. `update` is the last result of load_update(), and receives the rows that are no longer needed.
  void apply_update(Update& update);

  /// 0 unless the snapshot follows a publisher.
  [[nodiscard]] uint64_t get_version() const;
  [[nodiscard]] int64_t get_unix_time_s() const;
  [[nodiscard]] std::vector<std::string> list_table_names() const;
  [[nodiscard]] TableRecord get_table(const std::string& name) const;
  /// Throws kConflict unless the table reads as one of `spec` would. Its optimizer and row policy may differ.
  void check_definition(const TableSpec& spec) const;
  [[nodiscard]] uint64_t count_rows(const std::string& name) const;
  [[nodiscard]] std::vector<uint64_t> list_ids(const std::string& name) const;
  /// All of `pulls` read the same version.
  void pull_rows(std::span<const Pull> pulls) const;

 private:
  Snapshot(const std::string& location, TableSelection selection)
      : location_(resolve_location(location)), selection_(std::move(selection)) {}

  [[nodiscard]] std::unique_ptr<Update> load_versions(CheckpointId checkpoint, const std::stop_token& stop_token) const;
  [[nodiscard]] std::shared_lock<std::shared_mutex> lock_for_reading() const;
  [[nodiscard]] const RowMap& get_rows(const std::string& name) const;

  std::string location_;
  TableSelection selection_;
  mutable std::mutex entry_mutex_;  // A waiting update holds it, so that overlapping pulls cannot starve that.
  mutable std::shared_mutex mutex_;
  uint64_t version_ = 0;
  Model model_;
};

}  // namespace chainps
