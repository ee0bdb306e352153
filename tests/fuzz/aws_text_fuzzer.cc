#include "base/check.h"
#include "base/error.h"
#include "fuzz/fuzz_target.h"
#include "os/location.h"
#include "storage/aws_settings.h"

// An input is an AWS configuration file, an endpoint and a location at once.
namespace chainps {

std::vector<FuzzInput> generate_seeds() {
  std::vector<FuzzInput> seeds;
  for (const std::string_view text :
       {"[profile a]\r\n# b\ns3 =\n  c = d\ne=f", "https://[::1]:9000/a/", "s3://bucket/a/b/"}) {
    const auto bytes = std::as_bytes(std::span(text));
    seeds.emplace_back(bytes.begin(), bytes.end());
  }
  return seeds;
}

void run_input(std::span<const std::byte> input) {
  const std::string_view text(reinterpret_cast<const char*>(input.data()), input.size());
  if (is_object_location(text) && validate_location(text).is_ok())
    CHAINPS_CHECK(validate_location(resolve_location(text)).is_ok());
  try {
    if (text.starts_with("http")) {
      CHAINPS_CHECK(!HttpUrl::parse(text, "url").authority.empty());
    } else {
      parse_aws_file(text, "file");
    }
  } catch (const Error& error) {
    CHAINPS_CHECK(error.get_code() == StatusCode::kInvalidArgument);
  }
}

}  // namespace chainps
