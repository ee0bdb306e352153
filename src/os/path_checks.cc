#include "os/path_checks.h"

#include <unistd.h>

#include <algorithm>
#include <cctype>
#include <cstdlib>

#include "base/error.h"

namespace chainps {

Status validate_file_path(std::string_view path) {
  // RFC 3986, section 3.1.
  const auto is_scheme_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '+' || character == '-' || character == '.';
  };
  const std::string_view scheme(path.begin(), std::ranges::find_if_not(path, is_scheme_character));
  if (scheme.empty() || std::isalpha(scheme.front()) == 0 || !path.substr(scheme.size()).starts_with(":/")) return {};
  return make_status(StatusCode::kInvalidArgument,
                     "{:?} has the unsupported URL scheme {:?}; expected a path on a local or mounted file system",
                     path, scheme);
}

Status check_writable_directory(const std::filesystem::path& directory) {
  // access(2) grants root what some file systems then refuse, so only an attempt tells.
  for (std::filesystem::path parent = std::filesystem::absolute(directory);; parent = parent.parent_path()) {
    std::string probe = parent / ".chainps-probe-XXXXXX";
    if (mkdtemp(probe.data()) != nullptr) {
      rmdir(probe.c_str());
      return {};
    }
    const int error = errno;
    if (error == ENOSPC || error == EDQUOT) return {};
    std::error_code ignored;
    if (error == ENOENT && !exists(symlink_status(parent, ignored))) continue;
    return make_status(StatusCode::kIoError, "cannot write to {:?}: {}", parent.native(),
                       std::generic_category().message(error));
  }
}

}  // namespace chainps
