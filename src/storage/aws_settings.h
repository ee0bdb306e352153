#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "storage/http_client.h"

namespace chainps {

/// By section, then by key. A setting that is indented below a key without a value has the key "PARENT.KEY".
using AwsFile = std::map<std::string, std::map<std::string, std::string>>;

/// Parses ~/.aws/config or ~/.aws/credentials. Throws kInvalidArgument, with the number but not the text of the line.
AwsFile parse_aws_file(std::string_view text, std::string_view path);

/// The values of the variables that AwsSettings reads.
using AwsEnvironment = std::map<std::string, std::string>;
AwsEnvironment read_aws_environment();

/// The settings that the AWS tools share. A variable takes precedence over the profile.
class AwsSettings {
 public:
  /// Reads the profile's files. Throws kInvalidArgument.
  explicit AwsSettings(AwsEnvironment environment);

  /// Either name may be empty. Returns an empty string if neither is set.
  [[nodiscard]] std::string get_value(const std::string& variable, const std::string& profile_key = {}) const;
  [[nodiscard]] const std::string& get_profile_name() const { return profile_name_; }
  [[nodiscard]] std::string get_region() const;
  /// `service` is "s3" or "sts". Returns nullopt for that of AWS.
  [[nodiscard]] std::optional<HttpUrl> find_custom_endpoint(const std::string& service) const;
  /// `key` is empty for a request to the bucket.
  [[nodiscard]] HttpUrl make_object_url(const std::string& bucket, const std::string& key,
                                        const std::string& region) const;

 private:
  AwsEnvironment environment_;
  std::string profile_name_;
  std::map<std::string, std::string> profile_;
  std::map<std::string, std::string> services_;  // The section that the profile names.
};

bool is_valid_region(std::string_view region);
HttpUrl make_aws_endpoint(std::string_view service, std::string_view region);

}  // namespace chainps
