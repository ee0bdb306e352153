#pragma once

#include <bit>
#include <cstdint>
#include <initializer_list>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "base/time.h"

namespace chainps::simulation {

/// SplitMix64 with integer-only distributions, so that a seed replays identically with any standard library.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(mix_bits(seed)) {}

  uint64_t draw_bits() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }
  /// Both bounds are inclusive.
  uint64_t draw_integer(uint64_t min, uint64_t max) { return min + draw_bits() % (max - min + 1); }
  bool draw_boolean(uint32_t true_percent = 50) { return draw_bits() % 100 < true_percent; }

  /// Approximately log-uniform, so that short and long durations both occur.
  Duration draw_duration(Duration min, Duration max) {
    const auto octave_count = std::bit_width(static_cast<uint64_t>(max / min));
    const Duration low = min * (int64_t{1} << draw_integer(0, octave_count - 1));
    return Duration(draw_integer(low.count(), std::min(2 * low, max).count()));
  }

  template <class Container>
  auto& draw_element(Container& container) {
    return container.begin()[draw_integer(0, container.size() - 1)];
  }
  template <class T>
  T draw_choice(std::initializer_list<T> choices) {
    return draw_element(choices);
  }
  /// Draws in proportion to the member `weight`, among the elements whose bit is set in `mask`.
  /// Returns the first element if none is.
  template <class T>
  const T& draw_weighted_element(const std::vector<T>& elements, uint64_t mask) {
    size_t selected_index = 0;
    uint64_t total_weight = 0;
    for (size_t index = 0; index < elements.size(); ++index) {
      if ((mask >> index) % 2 == 0) continue;
      total_weight += elements[index].weight;
      if (draw_integer(1, total_weight) <= elements[index].weight) selected_index = index;
    }
    return elements[selected_index];
  }
  template <class T>
  void shuffle_elements(std::vector<T>& elements) {
    for (size_t index = 1; index < elements.size(); ++index)
      std::swap(elements[index], elements[draw_integer(0, index)]);
  }

 private:
  uint64_t state_;
};

}  // namespace chainps::simulation
