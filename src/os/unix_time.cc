#include "os/unix_time.h"

#include <fmt/chrono.h>

#include "base/time.h"

namespace chainps {

int64_t get_unix_time_s() { return std::chrono::system_clock::now().time_since_epoch() / 1s; }

std::string format_unix_time(int64_t unix_time_s) { return fmt::format("{:%F %T} UTC", fmt::gmtime(unix_time_s)); }

}  // namespace chainps
