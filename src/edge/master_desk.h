// Admits newcomers: the one place where a viewer can be refused.
#pragma once

#include "edge/hall.h"
#include "edge/session.h"

namespace tidewave::edge {

class MasterDesk {
 public:
  MasterDesk(Hall& hall, const SessionTokens& tokens) : hall_(hall), tokens_(tokens) {}

  // Answers or holds the visit.
  void serve(Visit& visit, Instant now);
  // The content steering manifest, which sends players to the backup while this edge drains.
  http::Response steering_manifest() const;

 private:
  void greet(Visit& visit);
  void admit(Visit& visit, const timeline::Event& event, Instant now);
  void refuse(Visit& visit, Limit limit);
  std::string master_playlist(const Visit& visit, const timeline::Event& event) const;

  Hall& hall_;
  const SessionTokens& tokens_;
};

// Whether this player goes on decoding fMP4 with its first init segment, whatever the playlist says.
bool keeps_its_init(std::string_view user_agent);

}  // namespace tidewave::edge
