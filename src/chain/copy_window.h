#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace chainps {

/// Limits the row bytes that a copy stream has in flight. Log entries queue behind them, so the window starts small and
/// doubles only after a round trip without queueing delay. It never shrinks: other load must not starve a repair.
class CopyWindow {
 public:
  explicit CopyWindow(size_t max_bytes);

  [[nodiscard]] size_t get_chunk_bytes() const;
  [[nodiscard]] uint64_t get_sent_chunk_number() const { return sent_chunk_number_; }
  [[nodiscard]] bool is_full() const;

  void record_chunk(TimePoint now);
  void record_echo(uint64_t chunk_number, TimePoint now);

 private:
  struct Sample {
    uint64_t chunk_number = 0;
    TimePoint send_time;
  };

  size_t max_bytes_;
  size_t window_bytes_;
  uint64_t sent_chunk_number_ = 0;
  uint64_t echoed_chunk_number_ = 0;
  std::optional<Sample> sample_;  // The chunk whose round trip is being timed.
  Duration min_round_trip_ = Duration::max();
};

}  // namespace chainps
