#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "os/file.h"

namespace chainps {

/// A new directory under $TMPDIR. The destructor removes it with its content.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const std::string& name_prefix) {
    std::string path = std::filesystem::temp_directory_path() / (name_prefix + "-XXXXXX");
    if (mkdtemp(path.data()) == nullptr) throw_errno("cannot create {}", path);
    path_ = path;
  }
  ~TemporaryDirectory() {
    std::error_code ignored_error;
    std::filesystem::remove_all(path_, ignored_error);
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace chainps
