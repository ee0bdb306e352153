#include "base/test_hooks.h"

#ifdef CHAINPS_TEST_HOOKS

#include <cstdlib>
#include <utility>

namespace chainps {
namespace {

std::string& get_seeded_bug() {
  static const char* const initial_name = std::getenv("CHAINPS_SEEDED_BUG");
  static std::string name = initial_name != nullptr ? initial_name : "";
  return name;
}

thread_local std::map<std::string_view, uint64_t> probe_counts;

}  // namespace

void set_seeded_bug(std::string_view name) { get_seeded_bug() = name; }
bool is_bug_seeded(std::string_view name) { return get_seeded_bug() == name; }
void record_probe(std::string_view name) { ++probe_counts[name]; }
std::map<std::string_view, uint64_t> take_probe_counts() { return std::exchange(probe_counts, {}); }

}  // namespace chainps

#endif
