// Reads a session's token, and checks its proof of access.
//
// Every edge holds the keys that sign sessions, and edges get stolen. So a paid session carries the access
// token that the backend signed, and each edge verifies that for itself, once. Belongs to one thread.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "edge/auth/access_token.h"
#include "edge/auth/session.h"

namespace tidewave::edge {

struct CheckedSession {
  Session session;  // With the subject of its access token, and without that token.
  std::optional<timeline::RevocationKey> account;
  WallTime latest_end = WallTime::max();  // Of any session that its access token could start.
};

// None for no subject.
std::optional<timeline::RevocationKey> account_of(std::string_view channel, std::string_view subject);

// Stands for an `entry_audience` in a session.
std::uint32_t audience_mark(std::string_view audience);

class SessionChecker {
 public:
  explicit SessionChecker(const std::shared_ptr<const Configuration>& configuration)
      : configuration_(configuration), tokens_(configuration->keys.session), access_tokens_(configuration) {}

  // Keeps what it has verified, unless the keys or that channel's settings change. Every edge that joins
  // brings a new configuration, and a full edge would need seconds to verify its sessions again.
  void reconfigure(const std::shared_ptr<const Configuration>& configuration);
  std::size_t remembered() const { return recent_.size() + older_.size(); }

  // Looks at no time.
  Result<CheckedSession> check(std::string_view channel, std::string_view token);
  // Forgets the tokens that have not come for a while.
  void tick(Instant now);

  const SessionTokens& tokens() const { return tokens_; }

 private:
  struct Known {
    std::string channel;
    CheckedSession checked;
  };
  struct Hash : std::hash<std::string_view> {
    using is_transparent = void;
  };
  using Generation = boost::unordered_flat_map<std::string, std::unique_ptr<Known>, Hash, std::equal_to<>>;

  Result<CheckedSession> verify(std::string_view channel, std::string_view token) const;

  std::shared_ptr<const Configuration> configuration_;
  SessionTokens tokens_;
  AccessTokens access_tokens_;
  Generation recent_;
  Generation older_;
  Instant turned_at_;
};

}  // namespace tidewave::edge
