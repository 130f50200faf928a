// The access token that a paid channel asks for at its master playlist: a JSON Web Token.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/http.h"
#include "base/result.h"
#include "base/time.h"
#include "edge/auth/jws.h"
#include "edge/settings.h"

namespace tidewave::edge {

struct AccessClaims {
  static constexpr std::size_t kLongestSubject = 255;

  std::string channel;
  WallTime expires;
  std::string audience;  // Each of these is left out if empty.
  std::string subject;
  std::string sid;              // Names the one session that it starts.
  std::optional<IpAddress> ip;  // The viewer's. Read only where sessions are bound to networks.
  bool is_proof = false;        // Not a claim: it is signed with a private key, which no edge has.
  int tier = 0;                 // While places are short, higher tiers get them first.
};

std::string make_access_token(const JwsKey& key, const AccessClaims& claims);

// From `?entry=`, or else the Authorization header.
std::string access_token_of(const http::Request& request);

// Belongs to one thread.
class AccessTokens {
 public:
  explicit AccessTokens(std::shared_ptr<const Configuration> configuration)
      : configuration_(std::move(configuration)) {}

  // Gives the token's claims, if it admits to this channel at `now`, or without that ever did.
  // A token has expired when its key was retired, at the latest.
  Result<AccessClaims> check(std::string_view token, std::string_view channel,
                             std::optional<WallTime> now) const;
  bool takes_shared_secret(std::string_view channel) const;

 private:
  const std::vector<JwsKey>& keys_of(const ChannelSettings& settings) const;

  std::shared_ptr<const Configuration> configuration_;
  mutable std::map<const ChannelSettings*, std::vector<JwsKey>> keys_;  // Read when first needed.
};

}  // namespace tidewave::edge
