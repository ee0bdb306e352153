#pragma once

#include <boost/beast/http/error.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

namespace chainps {

using HttpMessage = boost::beast::http::response<boost::beast::http::string_body>;
using HttpResponseParser = boost::beast::http::response_parser<boost::beast::http::string_body>;

/// Returns the final response to one request. `read_some(parser)` passes further bytes to an HttpResponseParser, and
/// throws on an error, which includes a header over 8 KiB and a body over `max_body_bytes`.
///
/// Invariant: the interim responses (RFC 9110, section 15.2) are consumed too. Otherwise each later request on the
/// connection would get the response to its predecessor.
template <class ReadSome>
HttpMessage read_final_response(size_t max_body_bytes, const ReadSome& read_some) {
  constexpr size_t kMaxInterimResponseCount = 1000;
  for (size_t count = 0; count <= kMaxInterimResponseCount; ++count) {
    HttpResponseParser parser;
    parser.body_limit(max_body_bytes);
    // Beast 1.81 drops the error of an excessive Content-Length if it continues with the body in the same call.
    while (!parser.is_header_done()) read_some(parser);
    parser.eager(true);
    while (!parser.is_done()) read_some(parser);
    if (parser.get().result_int() / 100 == 1) continue;
    if (!parser.keep_alive()) parser.get().keep_alive(false);  // Also if the end of the connection has ended the body.
    return parser.release();
  }
  throw boost::system::system_error(boost::beast::http::error::bad_status);
}

}  // namespace chainps
