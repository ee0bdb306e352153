#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "wire/frame.h"

namespace chainps {

struct SavedFile {
  std::string name;
  uint64_t byte_count = 0;  // Its chained record checksums are valid up to here.

  static SavedFile describe_file(const std::string& path, uint64_t byte_count) {
    return {path.substr(path.rfind('/') + 1), byte_count};
  }

  bool operator==(const SavedFile&) const = default;
};

/// The content of a stop marker since format version 3: the files that hold the final state of a stopped server. It
/// proves that they are complete, since a missing, truncated or damaged end of a log would look like fewer entries.
struct StopMarker {
  static constexpr FrameType kType = FrameType::kStopMarker;
  /// The DataFileName::number of such a marker. The empty markers of earlier versions have 0.
  static constexpr uint64_t kFileNumber = 1;

  std::vector<SavedFile> files;
};

}  // namespace chainps
