#include "storage/aws_settings.h"

#include <boost/algorithm/string.hpp>

#include "base/check.h"
#include "os/file.h"

namespace chainps {
namespace {

constexpr std::array kAwsVariables = {"AWS_ACCESS_KEY_ID",
                                      "AWS_CA_BUNDLE",
                                      "AWS_CONFIG_FILE",
                                      "AWS_DEFAULT_REGION",
                                      "AWS_ENDPOINT_URL",
                                      "AWS_ENDPOINT_URL_S3",
                                      "AWS_ENDPOINT_URL_STS",
                                      "AWS_MAX_ATTEMPTS",
                                      "AWS_PROFILE",
                                      "AWS_REGION",
                                      "AWS_ROLE_ARN",
                                      "AWS_ROLE_SESSION_NAME",
                                      "AWS_SECRET_ACCESS_KEY",
                                      "AWS_SESSION_TOKEN",
                                      "AWS_SHARED_CREDENTIALS_FILE",
                                      "AWS_WEB_IDENTITY_TOKEN_FILE",
                                      "HOME"};

AwsFile read_aws_file(std::string path, const std::string& home, const char* default_name) try {
  if (path.empty()) path = fmt::format("~/.aws/{}", default_name);
  if (path.starts_with("~/")) path.replace(0, 1, home);
  return parse_aws_file(read_file(path), path);
} catch (const Error& error) {
  // A service may have inherited the HOME of another user.
  std::error_code ignored;
  if (error.get_code() == StatusCode::kInvalidArgument || std::filesystem::exists(path, ignored))
    throw Error(StatusCode::kInvalidArgument, error.what());
  return {};
}

}  // namespace

AwsFile parse_aws_file(std::string_view text, std::string_view path) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  AwsFile file;
  AwsFile::mapped_type* section = nullptr;
  std::string parent_key;
  size_t parent_indent = 0;
  for (size_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view raw_line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(raw_line.size() + 1, text.size()));
    const std::string line = boost::trim_copy(std::string(raw_line));
    if (line.empty() || line.starts_with('#') || line.starts_with(';')) continue;
    const size_t separator = line.find(line.starts_with('[') ? ']' : '=');
    if (separator == std::string::npos || (section == nullptr && !line.starts_with('[')))
      throw_error(StatusCode::kInvalidArgument, "{}:{}: expected [SECTION], or KEY = VALUE below one", path,
                  line_number);
    if (line.starts_with('[')) {
      section = &file[boost::trim_copy(line.substr(1, separator - 1))];
      parent_key.clear();
      continue;
    }
    const std::string key = boost::to_lower_copy(boost::trim_copy(line.substr(0, separator)));
    const std::string value = boost::trim_copy(line.substr(separator + 1));
    const size_t indent = raw_line.find_first_not_of(" \t");
    if (!parent_key.empty() && indent > parent_indent) {
      (*section)[fmt::format("{}.{}", parent_key, key)] = value;
      continue;
    }
    (*section)[key] = value;
    parent_key = value.empty() ? key : "";
    parent_indent = indent;
  }
  return file;
}

AwsEnvironment read_aws_environment() {
  AwsEnvironment environment;
  for (const char* name : kAwsVariables) {
    if (const char* value = std::getenv(name)) environment[name] = value;
  }
  return environment;
}

AwsSettings::AwsSettings(AwsEnvironment environment) : environment_(std::move(environment)) {
  profile_name_ = get_value("AWS_PROFILE");
  const bool is_named = !profile_name_.empty() && profile_name_ != "default";
  if (!is_named) profile_name_ = "default";
  AwsFile config = read_aws_file(get_value("AWS_CONFIG_FILE"), get_value("HOME"), "config");
  AwsFile credentials = read_aws_file(get_value("AWS_SHARED_CREDENTIALS_FILE"), get_value("HOME"), "credentials");
  const std::string section = "profile " + profile_name_;
  if (is_named && !config.contains(section) && !credentials.contains(profile_name_))
    throw_error(StatusCode::kInvalidArgument, "AWS_PROFILE is {:?}, but neither AWS file has that profile",
                profile_name_);
  profile_ = std::move(credentials[profile_name_]);
  profile_.merge(config[section]);
  if (!is_named) profile_.merge(config["default"]);
  const std::string services = get_value("", "services");
  if (!services.empty() && !config.contains("services " + services))
    throw_error(StatusCode::kInvalidArgument, "AWS profile {:?} names the missing section [services {}]", profile_name_,
                services);
  services_ = std::move(config["services " + services]);
}

std::string AwsSettings::get_value(const std::string& variable, const std::string& profile_key) const {
  CHAINPS_CHECK(variable.empty() || std::ranges::find(kAwsVariables, variable) != kAwsVariables.end());
  if (const auto found = environment_.find(variable); found != environment_.end() && !found->second.empty())
    return found->second;
  const auto found = profile_.find(profile_key);
  return found != profile_.end() && !profile_key.empty() ? found->second : "";
}

std::string AwsSettings::get_region() const {
  std::string region = get_value("AWS_REGION");
  if (region.empty()) region = get_value("AWS_DEFAULT_REGION", "region");
  if (region.empty()) region = "us-east-1";
  if (!is_valid_region(region))
    throw_error(StatusCode::kInvalidArgument,
                "the AWS region is {:?}, expected letters, digits, hyphens and underscores", region);
  return region;
}

std::optional<HttpUrl> AwsSettings::find_custom_endpoint(const std::string& service) const {
  for (const std::string& variable :
       {"AWS_ENDPOINT_URL_" + boost::to_upper_copy(service), std::string("AWS_ENDPOINT_URL")}) {
    if (const std::string url = get_value(variable); !url.empty()) return HttpUrl::parse(url, variable);
  }
  const auto found = services_.find(service + ".endpoint_url");
  const std::string url = found != services_.end() ? found->second : get_value("", "endpoint_url");
  if (url.empty()) return std::nullopt;
  return HttpUrl::parse(url, fmt::format("endpoint_url of AWS profile {:?}", profile_name_));
}

HttpUrl AwsSettings::make_object_url(const std::string& bucket, const std::string& key,
                                     const std::string& region) const {
  const std::optional<HttpUrl> custom_endpoint = find_custom_endpoint("s3");
  HttpUrl url = custom_endpoint.value_or(make_aws_endpoint("s3", region));
  const std::string style = get_value("", "s3.addressing_style");
  // A wildcard certificate covers no name with a further period.
  if (style == "virtual" || (style != "path" && !custom_endpoint && bucket.find('.') == std::string::npos)) {
    url.authority.insert(0, bucket + ".");
    url.path += "/" + encode_uri(key, "/");
  } else {
    url.path += "/" + bucket + (key.empty() ? "" : "/" + encode_uri(key, "/"));
  }
  return url;
}

bool is_valid_region(std::string_view region) {
  return !region.empty() && boost::all(region, boost::is_alnum(std::locale::classic()) || boost::is_any_of("-_"));
}

HttpUrl make_aws_endpoint(std::string_view service, std::string_view region) {
  return {true, fmt::format("{}.{}.amazonaws.com{}", service, region, region.starts_with("cn-") ? ".cn" : "")};
}

}  // namespace chainps
