#pragma once

#include <cstdint>
#include <istream>
#include <string_view>
#include <vector>

namespace chainps {

/// Returns the distinct ids of an --ids-file, sorted. They are decimal, signed or unsigned, and separated by white
/// space. Throws kInvalidArgument or kIoError, with a message that names `path`.
std::vector<uint64_t> parse_ids_file(std::istream& input, std::string_view path);

}  // namespace chainps
