#pragma once

#include <mutex>
#include <optional>

#include "storage/aws_settings.h"

namespace chainps {

struct AwsCredentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;
  int64_t expiry_unix_time_s = INT64_MAX;

  bool operator==(const AwsCredentials&) const = default;
};

/// Takes credentials from the first source that is configured: the variables, a web identity, the profile's keys, its
/// credential_process. It never asks an instance or container metadata service. Thread-safe. Errors quote no secret.
class AwsCredentialSource {
 public:
  AwsCredentialSource(AwsEnvironment environment, HttpClient& http)
      : environment_(std::move(environment)), http_(http) {}

  /// Renews them shortly before they expire. Throws kUnavailable if a repeat may succeed, and otherwise
  /// kUnauthenticated.
  AwsCredentials get_credentials(const std::stop_token& stop_token);
  /// Makes the next call read the source again, unless the store's refusal was of earlier credentials.
  void discard_credentials(const AwsCredentials& refused);

 private:
  AwsCredentials load_credentials(const std::stop_token& stop_token);

  AwsEnvironment environment_;
  HttpClient& http_;
  std::mutex mutex_;
  std::optional<AwsCredentials> credentials_;
  TimePoint load_time_;
};

/// Adds the headers of AWS Signature Version 4 for S3. `payload_hash` is hash_payload() of the body.
void sign_request(HttpRequest& request, const std::string& payload_hash, const AwsCredentials& credentials,
                  const std::string& region, int64_t unix_time_s);
std::string hash_payload(std::span<const Buffer> body);

}  // namespace chainps
