#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

// Seeded bugs show that the checkers detect violations, and probes show that tests reach rare branches.
// Both compile to nothing without the CMake option CHAINPS_TEST_HOOKS.
namespace chainps {

#ifdef CHAINPS_TEST_HOOKS

/// Enables one seeded bug in this process. The initial value is the environment variable CHAINPS_SEEDED_BUG.
void set_seeded_bug(std::string_view name);
bool is_bug_seeded(std::string_view name);

void record_probe(std::string_view name);
/// Returns and resets the calling thread's probe counts.
std::map<std::string_view, uint64_t> take_probe_counts();

#else

constexpr bool is_bug_seeded(std::string_view /*name*/) { return false; }
constexpr void record_probe(std::string_view /*name*/) {}

#endif

}  // namespace chainps
