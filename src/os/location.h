#pragma once

#include <string>
#include <string_view>

#include "chainps/status.h"

// A location is a path of the file system, or s3://BUCKET/KEY. As in the AWS CLI, the key is not percent-encoded.
namespace chainps {

inline constexpr std::string_view kObjectScheme = "s3://";

inline bool is_object_location(std::string_view location) { return location.starts_with(kObjectScheme); }

/// Returns kInvalidArgument for another URL scheme, and for an invalid bucket or key.
Status validate_location(std::string_view location);
/// Returns the absolute path or the URL, without "." components or a trailing slash, as the catalog lists it. Throws
/// the error of validate_location().
std::string resolve_location(std::string_view location);

inline std::string join_location(std::string_view directory, std::string_view name) {
  return std::string(directory).append("/").append(name);
}

}  // namespace chainps
