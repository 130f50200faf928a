// What a redirect of a master playlist carries to the next edge, as `?grant=`.
//
// It names the nodes that the newcomer has passed, so that it is not sent back to one. It also carries an
// access token that came as Authorization, which players drop when they follow a redirect to another host.
// The next edge checks that token again.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "edge/auth/sealer.h"
#include "edge/auth/signer.h"
#include "overload/routing/places.h"

namespace tidewave::edge {

// The nodes that have redirected a request, in order. After this many it is served or refused.
using Hops = std::vector<overload::EdgeId>;
// ffmpeg follows eight redirects, and an MPD's session takes one of them.
inline constexpr std::size_t kMostHops = 7;
// Most playing viewers go through all of their redirects again at each reload.
inline constexpr std::size_t kMostMoves = 4;

std::string write_hops(const Hops& hops);
// Reads as far as the text is well-formed.
Hops read_hops(std::string_view text);

struct Grant {
  Hops hops;
  bool is_valid =
      false;  // If not, only `hops` is set: they still end a loop between edges whose clocks differ.
  bool has_access = false;             // The newcomer has shown an access token.
  std::string access_token;            // Empty if the URL has it anyway.
  WallTime expires = WallTime::max();  // No later than the token or grant that it stands for.
  bool is_for_cdn = false;             // It was sent on for want of a place, so that it gets an overflow CDN.

  bool operator==(const Grant&) const = default;
};

// A grant is "<hops>.<access token>.<flag><expiry><signature>", in hex but for the encrypted token. A letter
// after the hops marks one for a CDN. The signature also covers the channel. Belongs to one thread.
class Grants {
 public:
  static constexpr Duration kLifetime = 60s;

  explicit Grants(std::span<const std::string> keys) : signer_(keys, "grant"), sealer_(keys) {}

  std::string write(std::string_view channel, const Grant& grant, WallTime now) const;
  // Without `now`, its age does not count.
  Grant read(std::string_view channel, std::string_view text, std::optional<WallTime> now) const;

 private:
  Signer signer_;
  Sealer sealer_;
};

}  // namespace tidewave::edge
