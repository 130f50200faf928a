// What a stolen shield or a damaged file may give a node in place of an edition, and what an operator may
// give it in place of a token. Nothing passes for signed, and no edition is changed by being passed on.
#include <cstdlib>

#include "base/codec.h"
#include "base/text.h"
#include "config/editions.h"
#include "config/join_token.h"
#include "timeline/membership.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidewave;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  static const auto kAdminKey = config::PublicKey::of("admin");

  std::ignore = config::JoinToken::parse(input);
  if (const auto token =
          config::JoinToken::parse("tidewave-join." + to_base64url(seal(std::string(input))))) {
    if (!config::JoinToken::parse(token->text())) std::abort();
    std::ignore = token->decrypt(input);
  }
  std::ignore = codec::decode<timeline::Editions>(input);
  if (const auto change = codec::decode<timeline::PutEdition>(input))
    std::ignore = timeline::Membership().apply({*change});
  if (auto edition = codec::decode<timeline::Edition>(input)) {
    edition->admin_key = kAdminKey.hex();
    if (config::is_signed_by(*edition, kAdminKey)) std::abort();
    const auto passed_on =
        codec::decode<timeline::Edition>(codec::encode(config::signed_with(*std::move(edition), "admin")));
    if (!passed_on || !config::is_signed_by(*passed_on, kAdminKey)) std::abort();
  }
  return 0;
}
