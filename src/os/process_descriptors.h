#pragma once

#include <sys/types.h>

#include <string_view>
#include <vector>

#include "os/file.h"

namespace chainps {

/// Returns the numeric names in a directory of /proc/`pid`, such as "fd" or "task", or none if the process has exited.
std::vector<int> list_process_entries(pid_t pid, std::string_view directory);

/// Gives access to the open files of another process. That needs Linux 5.6, and the permission to trace the process.
class ProcessDescriptors {
 public:
  explicit ProcessDescriptors(pid_t pid);

  /// The result is empty if the process has closed `descriptor` or exited. Throws if the access is refused.
  [[nodiscard]] FileDescriptor duplicate_descriptor(int descriptor) const;

 private:
  pid_t pid_;
  FileDescriptor process_;
  int open_error_;
};

}  // namespace chainps
