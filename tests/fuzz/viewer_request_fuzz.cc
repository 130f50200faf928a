// All that an edge reads from a viewer: the URL, the session token, the access token and the headers.
// The input is a request target, then a header a line.
#include <cassert>
#include <vector>

#include "base/text.h"
#include "edge/auth/access_token.h"
#include "edge/auth/session.h"
#include "edge/cdn/overflow_urls.h"
#include "edge/serve/replies.h"
#include "edge/serve/route.h"

namespace tidewave::edge {
namespace {

void check_tokens(const http::Request& request) {
  static const std::vector<std::string> keys{"first", "second"};
  static const SessionTokens tokens(keys);
  static const Signer signer(keys, SessionTokens::kPurpose);
  const Route route = parse_route(request.path());
  assert(!tokens.read(route.channel, route.token));
  static const OverflowUrls overflow(keys);
  assert(!overflow.check_pass(route, {}));
  assert(!overflow.is_ticket(route.channel, request.query(OverflowUrls::kTicket).value_or("")));
  static const AccessTokens access(std::make_shared<Configuration>(Configuration{.keys = {.access = keys}}));
  assert(!access.check(access_token_of(request), route.channel, {}));
  const std::string text =
      to_base64url(request.header("jose")) + '.' + to_base64url(request.header("claims"));
  const auto admitted =
      access.check(text + '.' + to_base64url(JwsKey::shared("first").sign(text)), "match", {});
  assert(!admitted || admitted->subject.size() <= AccessClaims::kLongestSubject);
  assert(without_secrets(request.target).size() <= request.path().size());

  // A fuzzer cannot sign, so this takes its text past the signature check.
  const std::string claims(route.token);
  if (const auto session = tokens.read("match", claims + signer.sign("match", claims))) {
    const auto again = tokens.read("match", tokens.write("match", *session));
    assert(again && again->id == session->id && again->site == session->site);
  }
}

void check_headers(const http::Request& request) {
  static const Bytes content(std::string(100, 'x'));
  static const ObjectReplies replies(*VerifiedBody::check(content, Digest::of(content.view())), {}, "hit");
  RequestOptions options;
  if (!read_options(request, options)) return;
  const http::Response reply = replies.reply(options);
  assert(reply.status != 206 || (!reply.body.empty() && reply.body.size() <= content.size()));
}

}  // namespace
}  // namespace tidewave::edge

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidewave;
  std::string_view text(reinterpret_cast<const char*>(data), size);
  const std::string_view target = take_until(text, '\n');
  std::vector<http::Header> headers;
  while (!text.empty()) {
    std::string_view value = take_until(text, '\n');
    const std::string_view name = take_until(value, ':');
    headers.push_back({name, trim(value)});
  }
  const http::Request request{http::Method::kGet, target, headers};
  edge::check_tokens(request);
  edge::check_headers(request);
  return 0;
}
