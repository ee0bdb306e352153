#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <vector>

namespace chainps {

/// Decides which pulls of a shared session wait for other ranks, so that they can be sent together.
///
/// Pulls are not collective, because one rank may evaluate alone. Ranks that run the same program make their nth pull
/// after the same push at about the same time, so a pull waits for the ranks that have not reached that position.
/// A rank for which it has waited in vain delays no further pull until its next push.
class PullSchedule {
 public:
  struct Position {
    uint64_t push_count = 0;
    uint64_t pull_count = 0;  // Since the last push.

    auto operator<=>(const Position&) const = default;
  };

  explicit PullSchedule(size_t rank_count) : ranks_(rank_count) {}

  /// Returns the position of the pull.
  Position record_pull(uint32_t rank) {
    ++ranks_[rank].position.pull_count;
    return ranks_[rank].position;
  }
  void record_push(uint32_t rank) { ranks_[rank] = {{ranks_[rank].position.push_count + 1, 0}}; }
  void remove_rank(uint32_t rank) { ranks_[rank].is_awaited = false; }
  /// The pull at `position` has waited long enough.
  void stop_waiting(const Position& position) {
    for (Rank& rank : ranks_) rank.is_awaited = rank.is_awaited && rank.position >= position;
  }

  [[nodiscard]] bool is_ready(const Position& position) const {
    return std::ranges::none_of(ranks_, [&](const Rank& rank) { return rank.is_awaited && rank.position < position; });
  }

 private:
  struct Rank {
    Position position;
    bool is_awaited = true;
  };

  std::vector<Rank> ranks_;
};

}  // namespace chainps
