#include "storage/aws_credentials.h"

#include <sys/mman.h>

#include <boost/algorithm/string/trim.hpp>
#include <nlohmann/json.hpp>

#include <ctime>

#include "base/bounded_json.h"
#include "os/file.h"
#include "os/polling.h"
#include "os/process.h"
#include "os/unix_time.h"
#include "storage/aws_xml.h"

namespace chainps {
namespace {

constexpr int64_t kRenewalMarginS = 300;
/// Some sources issue credentials that last for less than the margin.
constexpr Duration kMinRenewalInterval = 10s;
constexpr Duration kCredentialTimeout = 20s;

/// Parses a time of RFC 3339.
int64_t parse_expiry_time(const std::string& text, std::string_view source) {
  std::tm time{};
  const char* rest = strptime(text.c_str(), "%Y-%m-%dT%H:%M:%S", &time);
  if (rest != nullptr && *rest == '.') rest += 1 + std::strspn(rest + 1, "0123456789");
  if (rest != nullptr) rest = strptime(rest, "%z", &time);
  if (rest == nullptr || *rest != '\0')
    throw_error(StatusCode::kUnauthenticated,
                "{} has the Expiration {:?}, expected a time such as 2030-01-31T12:00:00Z", source, text);
  const int64_t offset_s = time.tm_gmtoff;
  return timegm(&time) - offset_s;
}

AwsCredentials require_keys(AwsCredentials credentials, std::string_view source) {
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty())
    throw_error(StatusCode::kUnauthenticated, "{} lacks the access key id or the secret access key", source);
  return credentials;
}

AwsCredentials run_credential_process(const std::string& command, const std::string& source,
                                      const std::stop_token& stop_token) {
  const FileDescriptor output(memfd_create("credentials", MFD_CLOEXEC));
  if (!output) throw_errno("cannot create a file for the output of {}", source);
  const std::string path = fmt::format("/proc/self/fd/{}", output.get());
  // The setting is a command line, with quotes. Its standard error may have secrets, which must not reach a log.
  const ProcessId process =
      spawn_process({{"/bin/sh", "-c", "exec 2>/dev/null; " + command}, path}, ProcessLifetime::kEndsWithCaller);
  poll_until([&] { return !is_running(process) || stop_token.stop_requested(); }, kCredentialTimeout, 5ms);
  if (is_running(process)) {
    kill_process_group(process);
    throw_error(StatusCode::kUnavailable, "{} has not ended within {} s", source, kCredentialTimeout / 1s);
  }
  const auto document = try_parse_bounded_json(read_file(path));
  const auto get_text = [&](const char* key) {
    return document.contains(key) && document[key].is_string() ? document[key].get<std::string>() : "";
  };
  if (!document.contains("Version") || document["Version"] != 1)
    throw_error(StatusCode::kUnauthenticated, "{} has not printed a JSON object with \"Version\": 1; run it to see why",
                source);
  AwsCredentials credentials{get_text("AccessKeyId"), get_text("SecretAccessKey"), get_text("SessionToken")};
  if (!get_text("Expiration").empty())
    credentials.expiry_unix_time_s = parse_expiry_time(get_text("Expiration"), source);
  return require_keys(credentials, source);
}

AwsCredentials assume_role(const AwsSettings& settings, const std::string& token_file, HttpClient& http,
                           const std::stop_token& stop_token) {
  const std::string role = settings.get_value("AWS_ROLE_ARN", "role_arn");
  if (role.empty()) throw_error(StatusCode::kUnauthenticated, "the web identity {:?} needs AWS_ROLE_ARN", token_file);
  const std::string session = settings.get_value("AWS_ROLE_SESSION_NAME", "role_session_name");
  std::string token;
  try {
    token = boost::trim_copy(read_file(token_file));  // Each time, because its issuer replaces it.
  } catch (const Error& error) {
    throw_error(StatusCode::kUnauthenticated, "the web identity token: {}", error.what());
  }
  const std::string form = encode_query({{"Action", "AssumeRoleWithWebIdentity"},
                                         {"Version", "2011-06-15"},
                                         {"RoleArn", role},
                                         {"RoleSessionName", session.empty() ? "chainps" : session},
                                         {"WebIdentityToken", token}});
  const HttpResponse response = http.send_request(
      {.method = "POST",
       .url = settings.find_custom_endpoint("sts").value_or(make_aws_endpoint("sts", settings.get_region())),
       .headers = {{"content-type", "application/x-www-form-urlencoded"}},
       .body = {Buffer::copy_from(std::as_bytes(std::span(form)))}},
      kCredentialTimeout, stop_token);
  const XmlDocument document(response.body);
  const std::string source = fmt::format("the response of STS for role {:?}", role);
  if (response.status != 200) {
    const std::string code = document.get_text("ErrorResponse.Error.Code");
    const bool is_transient =
        response.status >= 500 || response.status == 429 || code == "Throttling" || code == "IDPCommunicationError";
    throw_error(is_transient ? StatusCode::kUnavailable : StatusCode::kUnauthenticated,
                "{} is HTTP {} {:.60}: {:.200?}", source, response.status, code,
                document.get_text("ErrorResponse.Error.Message"));
  }
  const auto get_text = [&](const char* name) {
    return document.get_text(
        fmt::format("AssumeRoleWithWebIdentityResponse.AssumeRoleWithWebIdentityResult.Credentials.{}", name));
  };
  return require_keys({get_text("AccessKeyId"), get_text("SecretAccessKey"), get_text("SessionToken"),
                       parse_expiry_time(get_text("Expiration"), source)},
                      source);
}

}  // namespace

AwsCredentials AwsCredentialSource::load_credentials(const std::stop_token& stop_token) {
  const AwsSettings settings(environment_);  // Another program may have renewed the keys in the files.
  if (const std::string id = settings.get_value("AWS_ACCESS_KEY_ID"); !id.empty())
    return require_keys({id, settings.get_value("AWS_SECRET_ACCESS_KEY"), settings.get_value("AWS_SESSION_TOKEN")},
                        "the environment");
  if (const std::string file = settings.get_value("AWS_WEB_IDENTITY_TOKEN_FILE", "web_identity_token_file");
      !file.empty())
    return assume_role(settings, file, http_, stop_token);
  const std::string profile = fmt::format("AWS profile {:?}", settings.get_profile_name());
  // The profile's own keys would act as another identity than the AWS tools use.
  for (const char* key : {"role_arn", "sso_session", "sso_start_url"}) {
    if (settings.get_value("", key).empty()) continue;
    throw_error(StatusCode::kUnauthenticated,
                "{} has the unsupported {}; use a profile with credential_process = aws configure export-credentials "
                "--profile NAME",
                profile, key);
  }
  if (const std::string id = settings.get_value("", "aws_access_key_id"); !id.empty())
    return require_keys(
        {id, settings.get_value("", "aws_secret_access_key"), settings.get_value("", "aws_session_token")}, profile);
  if (const std::string command = settings.get_value("", "credential_process"); !command.empty())
    return run_credential_process(command, "the credential_process of " + profile, stop_token);
  throw_error(StatusCode::kUnauthenticated,
              "no AWS credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, AWS_WEB_IDENTITY_TOKEN_FILE and "
              "AWS_ROLE_ARN, or AWS_PROFILE");
}

AwsCredentials AwsCredentialSource::get_credentials(const std::stop_token& stop_token) {
  const std::scoped_lock lock(mutex_);
  const int64_t remaining_s = credentials_ ? credentials_->expiry_unix_time_s - get_unix_time_s() : 0;
  if (remaining_s > kRenewalMarginS || (remaining_s > 0 && TimePoint::clock::now() < load_time_ + kMinRenewalInterval))
    return *credentials_;
  try {
    credentials_ = load_credentials(stop_token);
  } catch (const Error&) {
    if (remaining_s <= 0) throw;
  }
  load_time_ = TimePoint::clock::now();
  return *credentials_;
}

void AwsCredentialSource::discard_credentials(const AwsCredentials& refused) {
  const std::scoped_lock lock(mutex_);
  if (credentials_ == refused) credentials_.reset();
}

}  // namespace chainps
