#pragma once

#include <string>
#include <vector>

namespace chainps {

/// In PEM format.
struct Certificates {
  std::string ca_certificate;
  std::string certificate;
  std::string private_key;
};

/// Generates a certificate authority and one certificate that is valid both for a TLS client and for a TLS server at
/// any of `hosts` (names or IP addresses). The authority's key is discarded, so it can sign nothing else.
[[nodiscard]] Certificates generate_certificates(const std::vector<std::string>& hosts);

}  // namespace chainps
