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

  static std::unique_ptr<Snapshot> open_checkpoint(std::string location, TableSelection selection,
                                                   const std::stop_token& stop_token = {});
  static std::unique_ptr<Snapshot> open_export(std::string location, TableSelection selection,
                                               const std::stop_token& stop_token = {});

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
  Snapshot(std::string location, TableSelection selection)
      : location_(std::move(location)), selection_(std::move(selection)) {}

  [[nodiscard]] std::shared_lock<std::shared_mutex> lock_for_reading() const;
  [[nodiscard]] const RowMap& get_rows(const std::string& name) const;

  std::string location_;
  TableSelection selection_;
  mutable std::shared_mutex mutex_;
  Model model_;
};

}  // namespace chainps
