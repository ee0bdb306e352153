#pragma once

#include <filesystem>
#include <string_view>

#include "chainps/status.h"

namespace chainps {

/// Returns kInvalidArgument if `path` starts with a URL scheme, as in "s3://bucket", which would otherwise name the
/// relative directory "s3:". One slash suffices, because path libraries merge the two.
Status validate_file_path(std::string_view path);

/// Returns an error if this process cannot create files in `directory`, or cannot create `directory`. It leaves no
/// file, and creates no missing directory, which may be a mount point. A full disk passes, because that can change.
Status check_writable_directory(const std::filesystem::path& directory);

}  // namespace chainps
