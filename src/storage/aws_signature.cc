#include <fmt/chrono.h>
#include <fmt/ranges.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <ranges>

#include "base/check.h"
#include "storage/aws_credentials.h"

namespace chainps {
namespace {

using Sha256Digest = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

std::string format_digest(const Sha256Digest& digest) { return fmt::format("{:02x}", fmt::join(digest, "")); }

template <class Key>
Sha256Digest compute_hmac(const Key& key, std::string_view text) {
  Sha256Digest digest{};
  CHAINPS_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                     reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data(),
                     nullptr) != nullptr);
  return digest;
}

}  // namespace

std::string hash_payload(std::span<const Buffer> body) {
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  CHAINPS_CHECK(EVP_DigestInit_ex(context.get(), EVP_sha256(), nullptr) == 1);
  for (const Buffer& bytes : body) CHAINPS_CHECK(EVP_DigestUpdate(context.get(), bytes.data(), bytes.size()) == 1);
  Sha256Digest digest{};
  CHAINPS_CHECK(EVP_DigestFinal_ex(context.get(), digest.data(), nullptr) == 1);
  return format_digest(digest);
}

void sign_request(HttpRequest& request, const std::string& payload_hash, const AwsCredentials& credentials,
                  const std::string& region, int64_t unix_time_s) {
  const std::string time = fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(unix_time_s));
  const std::string date = time.substr(0, time.find('T'));
  HttpFields& headers = request.headers;
  headers["host"] = request.url.authority;
  headers["x-amz-content-sha256"] = payload_hash;
  headers["x-amz-date"] = time;
  if (!credentials.session_token.empty()) headers["x-amz-security-token"] = credentials.session_token;

  std::string header_lines;
  for (const auto& [name, value] : headers) header_lines += fmt::format("{}:{}\n", name, value);
  const std::string header_names = fmt::format("{}", fmt::join(std::views::keys(headers), ";"));
  const std::string canonical_request =
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request.method, request.url.path, encode_query(request.query), header_lines,
                  header_names, payload_hash);
  const std::string scope = fmt::format("{}/{}/s3/aws4_request", date, region);
  const std::string request_hash =
      hash_payload(std::array{Buffer::copy_from(std::as_bytes(std::span(canonical_request)))});

  Sha256Digest digest = compute_hmac("AWS4" + credentials.secret_access_key, date);
  for (const std::string& text : {region, std::string("s3"), std::string("aws4_request"),
                                  fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", time, scope, request_hash)})
    digest = compute_hmac(digest, text);
  headers["authorization"] = fmt::format("AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}",
                                         credentials.access_key_id, scope, header_names, format_digest(digest));
}

}  // namespace chainps
