#pragma once

#include <cstdint>
#include <istream>
#include <string>
#include <string_view>
#include <vector>

// Files with one value per line. Lines end with LF, CRLF or CR, and blank ones are skipped. The functions throw
// kInvalidArgument or kIoError, with a message that names `path` and the line.
namespace chainps {

/// Returns the distinct ids of an --ids-file, sorted. They are decimal, signed or unsigned.
std::vector<uint64_t> parse_ids_file(std::istream& input, std::string_view path);
/// Returns the names in a --shards-file. It refuses those that may not be meant literally.
std::vector<std::string> parse_shards_file(std::istream& input, std::string_view path);

}  // namespace chainps
