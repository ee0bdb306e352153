#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "os/locked_directory.h"
#include "os/space_reservation.h"

namespace chainps {

/// A file in the data directory whose allocated blocks keep the space of the save from every other writer.
///
/// Invariant: the save takes that space in small steps, each just before it writes. A program that fills the disk
/// during the save, such as a worker that saves its own state at the same signal, therefore gets at most one step.
///
/// Invariant: only stop markers and maps get the last blocks. If the snapshots do not all fit, the finished ones count.
///
/// Thread-safe. Every method but the first three may block on the disk.
class ReserveFile final : public SpaceReservation::Holder {
 public:
  static constexpr const char* kName = "save.reserve";

  /// Removes the file of an earlier process.
  explicit ReserveFile(std::shared_ptr<LockedDirectory> directory);
  ~ReserveFile() override;
  ReserveFile(const ReserveFile&) = delete;
  ReserveFile& operator=(const ReserveFile&) = delete;

  [[nodiscard]] uint64_t get_byte_count() const { return byte_count_; }
  /// Call it before the first write of the save. The file then only shrinks.
  void begin_save() { is_saving_ = true; }
  [[nodiscard]] bool is_saving() const { return is_saving_; }

  /// One call grows the file only as far as the file system has space, and for a fraction of a second. It does not grow
  /// in the first call after release_bytes(), whose `byte_count` may have been computed before that.
  void resize_file(uint64_t byte_count);
  void release_bytes(uint64_t byte_count) override;
  void prepare_write(uint64_t byte_count) override;
  void prepare_replacement(uint64_t byte_count) override;

 private:
  void truncate_file(uint64_t byte_count);
  /// Returns whether the file has grown.
  bool grow_by_one_step(uint64_t byte_count);

  const std::shared_ptr<LockedDirectory> directory_;
  std::atomic<bool> is_saving_ = false;
  std::mutex mutex_;  // Protects the members below.
  FileDescriptor file_;
  std::atomic<uint64_t> byte_count_ = 0;
  uint64_t unused_bytes_ = 0;  // Freed by prepare_write() ahead of the writes.
  bool may_grow_ = true;
};

}  // namespace chainps
