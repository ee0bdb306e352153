#include <boost/asio/buffer.hpp>

#include "base/bounded_json.h"
#include "base/check.h"
#include "fuzz/fuzz_target.h"
#include "net/http_response.h"
#include "storage/aws_xml.h"

// An input is a response of an object store or etcd. Its text between the first two 0xFF bytes is repeated, so that a
// small input reaches the parsers with great depths and sizes.
namespace chainps {
namespace {

constexpr size_t kRepeatedBytes = 512 * kKiB;
constexpr size_t kMaxBodyBytes = kMiB;

std::string expand_input(std::string_view input) {
  const size_t start = input.find('\xFF');
  const size_t end = start == std::string_view::npos ? start : input.find('\xFF', start + 1);
  if (end == std::string_view::npos || end == start + 1) return std::string(input);
  std::string text(input.substr(0, start));
  while (text.size() < kRepeatedBytes) text += input.substr(start + 1, end - start - 1);
  return text.append(input.substr(end + 1));
}

std::string read_body(std::string_view response) {
  const auto read_some = [&](HttpResponseParser& parser) {
    boost::system::error_code error;
    if (!response.empty()) {
      response.remove_prefix(parser.put(boost::asio::buffer(response), error));
    } else if (parser.got_some()) {
      parser.put_eof(error);
    } else {
      error = boost::beast::http::error::end_of_stream;
    }
    if (error) throw boost::system::system_error(error);
  };
  HttpMessage message = read_final_response(kMaxBodyBytes, read_some);
  CHAINPS_CHECK(message.result_int() / 100 != 1 && message.body().size() <= kMaxBodyBytes);
  return std::move(message.body());
}

}  // namespace

std::vector<FuzzInput> generate_seeds() {
  std::vector<FuzzInput> seeds;
  for (const std::string_view text : {
           "HTTP/1.1 403 Forbidden\r\n\r\n<html>\xFF<p>\xFF</html>",
           "HTTP/1.1 403 Forbidden\r\n\r\n\xFF<p a='></p>'><!--></p>-->\xFF",
           "HTTP/1.1 200 OK\r\n\r\n<?xml?><List>\xFF<Contents><Key>&#x41;&amp;</Key></Contents>\xFF</List>",
           "HTTP/1.1 200 OK\r\n\r\n{\"kvs\":\xFF[{\"\\\"\":\xFF",
           "\xFFHTTP/1.1 100 Continue\r\n\r\n\xFFHTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}",
           "HTTP/1.1 200 OK\r\nContent-Length: 99999999999\r\n\r\n<a/>",
           "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n\3773\r\n<a>\r\n\3770\r\n\r\n",
       }) {
    const auto bytes = std::as_bytes(std::span(text));
    seeds.emplace_back(bytes.begin(), bytes.end());
  }
  return seeds;
}

void run_input(std::span<const std::byte> input) {
  std::string body = expand_input({reinterpret_cast<const char*>(input.data()), input.size()});
  try {
    body = read_body(body);
  } catch (const boost::system::system_error&) {  // NOLINT(bugprone-empty-catch): the whole input is then the body.
  }
  const XmlDocument document(body);
  CHAINPS_CHECK(document.list_texts("List", "Contents", "Key").size() <= XmlDocument::kMaxTagCount);
  const nlohmann::json json = try_parse_bounded_json(body);
  CHAINPS_CHECK(nlohmann::json(json).size() == json.size());  // A copy recurses.
}

}  // namespace chainps
