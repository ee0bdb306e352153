#include "net/credentials.h"

#include <unistd.h>
#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/trim.hpp>

#include <algorithm>
#include <iterator>

#include "base/error.h"
#include "os/file.h"

namespace chainps {

Secret generate_secret() {
  Secret secret;
  if (getentropy(secret.data(), secret.size()) != 0) throw_errno("cannot generate random bytes");
  return secret;
}

void create_secret_file(const std::filesystem::path& path) {
  if (std::filesystem::exists(path)) return;
  std::string digits;
  boost::algorithm::hex_lower(generate_secret(), std::back_inserter(digits));
  write_file_atomically(path, digits + '\n', kPrivateFileMode);
}

Secret read_secret_file(const std::filesystem::path& path) {
  const std::string digits = boost::algorithm::trim_copy(read_file(path));
  Secret secret;
  if (digits.size() != 2 * secret.size() || !std::ranges::all_of(digits, boost::algorithm::is_xdigit())) {
    throw_error(StatusCode::kInvalidArgument, "secret file {} must contain exactly {} hexadecimal digits",
                path.native(), 2 * secret.size());
  }
  boost::algorithm::unhex(digits, secret.begin());
  return secret;
}

}  // namespace chainps
