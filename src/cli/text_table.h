#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace chainps {

using Row = std::vector<std::string>;

/// The first row is the heading, and an empty line precedes it. A table without other rows is omitted.
std::string format_table(const std::vector<Row>& rows);
std::string format_bytes(uint64_t byte_count);

}  // namespace chainps
