#include "os/process_descriptors.h"

#include <unistd.h>

#include "base/error.h"

namespace chainps {
namespace {

// The same on every architecture, and missing from the headers of glibc 2.28.
constexpr int kPidfdOpenCall = 434;
constexpr int kPidfdGetfdCall = 438;

}  // namespace

std::vector<int> list_process_entries(pid_t pid, std::string_view directory) {
  std::vector<int> numbers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/{}", pid, directory), error), end; entry != end;
       entry.increment(error)) {
    numbers.push_back(std::stoi(entry->path().filename()));
  }
  return numbers;
}

ProcessDescriptors::ProcessDescriptors(pid_t pid)
    : pid_(pid), process_(static_cast<int>(syscall(kPidfdOpenCall, pid, 0))), open_error_(errno) {}

FileDescriptor ProcessDescriptors::duplicate_descriptor(int descriptor) const {
  FileDescriptor duplicate(process_ ? static_cast<int>(syscall(kPidfdGetfdCall, process_.get(), descriptor, 0)) : -1);
  if (!process_) errno = open_error_;
  if (!duplicate && errno != EBADF && errno != ESRCH)
    throw_errno("cannot access descriptor {} of process {}", descriptor, pid_);
  return duplicate;
}

}  // namespace chainps
