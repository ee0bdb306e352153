#pragma once

#include <cstdint>
#include <string>

namespace chainps {

int64_t get_unix_time_s();
std::string format_unix_time(int64_t unix_time_s);

}  // namespace chainps
