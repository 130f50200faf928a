// The URLs by which a viewer gets its playlists from an edge, and its segments from another CDN.
//
// A playlist's URL has a ticket, "<the CDN's URL in base64url><signature>". The ticket alone decides what is
// listed, so no entry changes when the configuration or the signing key does. A segment's URL has a pass,
// "<expiry><signature>", which is the same for all viewers. So any cache shares the segment, and checks
// passes with no secret: a wrong one is a miss, which an edge refuses. Belongs to one thread.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "edge/auth/signer.h"
#include "edge/serve/route.h"

namespace tidewave::edge {

class OverflowUrls {
 public:
  static constexpr std::string_view kTicket = "cdn";  // The parameter's name.
  static constexpr Duration kPassLifetime = 10min;    // From the segment's publication.

  explicit OverflowUrls(std::span<const std::string> keys);

  std::string ticket(std::string_view channel, std::string_view cdn_url) const;
  bool is_ticket(std::string_view channel, std::string_view text) const {
    return signer_of(channel, text) != nullptr;
  }
  // Empty unless the ticket is valid. Use it before any of the arguments changes.
  manifest::SegmentUri segment_uris(std::string_view channel, timeline::EventId event,
                                    std::string_view ticket) const;
  Result<> check_pass(const Route& segment, timeline::StreamClock now) const;

 private:
  const Signer* signer_of(std::string_view channel, std::string_view ticket) const;

  std::vector<Signer> signers_;  // One for each key.
};

}  // namespace tidewave::edge
