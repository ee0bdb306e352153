#include "os/location.h"

#include <algorithm>
#include <filesystem>

#include "base/error.h"
#include "os/path_checks.h"

namespace chainps {

Status validate_location(std::string_view location) {
  if (!is_object_location(location)) {
    Status status = validate_file_path(location);
    if (!status.is_ok()) status.message += ", or s3://BUCKET/KEY";
    return status;
  }
  const auto reject = [&](std::string_view reason) {
    return make_status(StatusCode::kInvalidArgument, "{:?} is not a valid s3://BUCKET/KEY: {}", location, reason);
  };
  const std::string_view path = location.substr(kObjectScheme.size());
  const std::string_view bucket = path.substr(0, path.find('/'));
  constexpr std::string_view kBucketCharacters = "abcdefghijklmnopqrstuvwxyz0123456789.-";
  if (bucket.size() < 3 || bucket.size() > 63 || bucket.find_first_not_of(kBucketCharacters) != std::string::npos)
    return reject("a bucket name has 3 to 63 lowercase letters, digits, periods and hyphens");
  // Stores and proxies differ in whether they normalize such keys.
  const std::string directory = std::string(path) + (path.ends_with('/') ? "" : "/");
  for (const std::string_view component : {"//", "/./", "/../"}) {
    if (directory.find(component) != std::string::npos) return reject("a component of the key is empty, . or ..");
  }
  if (std::ranges::any_of(path, [](unsigned char character) { return character < ' '; }))
    return reject("the key has a control character");
  return {};
}

std::string resolve_location(std::string_view location) {
  throw_if_error(validate_location(location));
  if (is_object_location(location)) return std::string(location.substr(0, location.find_last_not_of('/') + 1));
  std::filesystem::path path;
  for (const std::filesystem::path& component : std::filesystem::absolute(location)) {
    if (!component.empty() && component != ".") path /= component;  // ".." stays, because it may follow a link.
  }
  return path;
}

}  // namespace chainps
