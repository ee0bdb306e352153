#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/buffer.h"
#include "base/ids.h"
#include "ring/arc.h"

namespace chainps {

class RangeLog;

/// Keeps the RangeLog that holds it on disk. ReplicaWriter implements it.
class LogPersistence {
 public:
  virtual ~LogPersistence() = default;

  /// Returns the persistence of `part`, the share of this log in `arc`. Its files continue those of this log.
  [[nodiscard]] virtual std::unique_ptr<LogPersistence> split_off(const Arc& arc, RangeLog& part) const = 0;
  /// Whether it still needs the files of the parts of a merge.
  [[nodiscard]] virtual bool continues_merged_parts() const { return false; }
  /// The log calls it with each entry that it has appended.
  virtual void append_entry(const Buffer& entry) = 0;
  /// States that the log holds every entry acknowledged before `epoch`, and is a prefix of the log of `epoch`.
  /// A rebuild ranks files by this epoch first, because a longer log of an earlier epoch may end in dropped entries.
  virtual void record_epoch(Epoch epoch) = 0;
  /// Keeps the files as they are until start_snapshot(), so that a rebuild may replace entries of the log.
  virtual void suspend_writes() = 0;
  virtual void start_snapshot() = 0;
  /// Starts a compaction if one is due and no other is running. A member calls it periodically.
  virtual void compact_if_due() = 0;

  /// Returns how many bytes of pending pushes the disk has room for, or 0 if all must wait for a snapshot.
  [[nodiscard]] virtual uint64_t get_push_limit() const = 0;
  /// The same for a background writer, which no acknowledgement waits for. It is also 0 while the disk is behind.
  [[nodiscard]] virtual uint64_t get_background_push_limit() const { return UINT64_MAX; }

  /// Returns nullopt until the first snapshot and the recorded epoch are durable. So a member acknowledges nothing in
  /// an epoch that its files do not name.
  [[nodiscard]] virtual std::optional<LogIndex> get_durable_index() const = 0;
  /// `observer`, which may be empty, is called when the durable index may have advanced.
  virtual void set_observer(std::function<void()> observer) = 0;
};

}  // namespace chainps
