#include "config/join_token.h"

#include <cctype>

#include "base/codec.h"
#include "base/text.h"
#include "edge/auth/sealer.h"

namespace tidewave::config {
namespace {

constexpr std::string_view kJoinTokenPrefix = "tidewave-join.";

}  // namespace

std::string JoinToken::text() const {
  return std::string(kJoinTokenPrefix) + to_base64url(seal(codec::encode(*this)));
}

Result<JoinToken> JoinToken::parse(std::string_view text) {
  std::string line(text);
  std::erase_if(line, [](unsigned char c) { return std::isspace(c) != 0; });
  std::string_view rest = line;
  if (!take_prefix(rest, kJoinTokenPrefix))
    return fail("this is no join token: `tidewave invite` prints one, which begins with \"{}\"",
                kJoinTokenPrefix);
  const std::string sealed = from_base64url(rest).value_or("");
  const auto body = unseal(sealed);
  if (!body) return fail("the join token is cut short or altered; copy it again");
  return codec::decode<JoinToken>(*body);
}

Bytes JoinToken::encrypt(const Files& files) const {
  return Bytes(edge::Sealer({&secret, 1}).seal("files of " + invitation, codec::encode(files)));
}

Result<JoinToken::Files> JoinToken::decrypt(std::string_view encrypted) const {
  const auto opened = edge::Sealer({&secret, 1}).open("files of " + invitation, encrypted);
  if (!opened || opened->empty()) return fail("the keys that the cluster sent were not made for this token");
  return codec::decode<Files>(*opened);
}

}  // namespace tidewave::config
