#include "cli/text_table.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"
#include "base/units.h"

namespace chainps {

std::string format_table(const std::vector<Row>& rows) {
  if (rows.size() == 1) return "";
  std::vector<size_t> widths(rows.front().size());  // The last column is not padded.
  for (const Row& row : rows) {
    for (size_t index = 0; index + 1 < row.size(); ++index)
      widths[index] = std::max(widths[index], row[index].size() + 2);
  }
  std::string text = "\n";
  for (const Row& row : rows) {
    std::string line;
    for (size_t index = 0; index < row.size(); ++index) line += fmt::format("{:{}}", row[index], widths[index]);
    text += replace_control_characters(line) + '\n';
  }
  return text;
}

std::string format_bytes(uint64_t byte_count) {
  if (byte_count < kGiB) return fmt::format("{} MiB", byte_count / kMiB);
  return fmt::format("{:.1f} GiB", static_cast<double>(byte_count) / kGiB);
}

}  // namespace chainps
