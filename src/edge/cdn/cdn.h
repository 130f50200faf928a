// Another CDN: one [cdns.NAME] table.
#pragma once

#include <map>
#include <string>

#include "base/fleet.h"

namespace tidewave::edge {

struct Cdn {
  // Newcomers who would be refused for a full link get their segments there, so an edge's audience is limited
  // only by the playlists that it can serve. Off, as a CDN charges for its bytes. Set it before a match that
  // may outgrow the fleet. See journal/another-cdn.md.
  std::string url;
  TokenCheck key;  // With which it pulls.
  // Sends this share of the viewers there while the edges still have room, which takes as much off their
  // links. Off for the same reason. Set it to keep the CDN's caches warm, or to meet a contract. See
  // journal/another-cdn.md.
  double share = 0;
};

using Cdns = std::map<std::string, Cdn, std::less<>>;  // By name.
// Whether each works. One that has not been asked lately is missing.
using CdnHealth = std::map<std::string, bool, std::less<>>;

}  // namespace tidewave::edge
