// A viewer's session, which lives wholly in a token in its URLs, so that any edge can check it alone.
//
// A token is "<id>.<expiry><fields><signature>". The fields are those of Session that are not at their
// defaults, in base64url, and the rest is hex. The signature also covers the channel, which stands elsewhere
// in the URL. A subject or an access token comes first, encrypted and followed by "~".
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "edge/auth/sealer.h"
#include "edge/auth/signer.h"
#include "timeline/entry.h"

namespace tidewave::edge {

using SessionId = std::uint64_t;

// All edges share the stream clock.
struct Expiry {
  std::chrono::seconds time{};
  timeline::HistoryId history = 0;  // Whose stream clock.

  bool operator==(const Expiry&) const = default;
};

// A member that is added here travels in the token, and takes room only where it is set.
struct Session {
  SessionId id = 0;
  std::string site;  // Whose ceilings lower it. Empty: it is never lowered.
  Expiry expiry;
  bool has_access = false;   // It began with an access token.
  std::string subject;       // That token's "sub", unless the token itself is carried.
  bool is_chromium = false;  // Its player is Chromium's own.
  bool is_gstreamer = false;
  std::optional<std::uint32_t> network;  // The one that it is bound to: see networks.h.
  std::string access_token;              // The one that it began with, as its proof: see session_checker.h.
  bool is_script = false;                // Its player runs in a web page.
  std::chrono::seconds lifetime{};       // The channel's `session_lifetime` when it began.
  bool is_low_latency = false;
  std::optional<std::uint32_t> audience;  // Of an access token that is not carried: see session_checker.h.
  std::uint32_t asn = 0;                  // Of the ISP in which it began, whose ceilings lower it too.
  // Set if it has taken over the place of a session that its viewer has left: the id of the first session to
  // hold that place, and how many have held it before this one. A session with a `sid` that came by the queue
  // has its ticket's id as its place.
  SessionId place = 0;
  std::uint32_t handovers = 0;

  // What edges count it by, and ration it by.
  SessionId place_id() const { return place != 0 ? place : id; }
  bool operator==(const Session&) const = default;
};

// Belongs to one thread.
class SessionTokens {
 public:
  // Signed with each token. A release that changes the token, or what a session has been listed, takes a new
  // one.
  static constexpr const char* kPurpose = "session 4";

  explicit SessionTokens(std::span<const std::string> keys) : signer_(keys, kPurpose), sealer_(keys) {}

  std::string write(std::string_view channel, const Session& session) const;
  // Accepts only what write() gave for this channel under one of the keys. Does not look at the expiry.
  std::optional<Session> read(std::string_view channel, std::string_view token) const;
  // Reading such a token takes many times as long.
  static bool has_encrypted_part(std::string_view token) { return token.find('~') != std::string_view::npos; }

 private:
  Signer signer_;
  Sealer sealer_;
};

// `target` without its query and without the signature of any token in it, and so fit for a log.
std::string without_secrets(std::string_view target);

}  // namespace tidewave::edge
