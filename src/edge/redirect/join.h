// A request for a master playlist, as far as admission and redirects need it.
#pragma once

#include <optional>
#include <string>

#include "base/ip.h"
#include "edge/auth/access_token.h"
#include "edge/auth/grant.h"
#include "edge/auth/queue_ticket.h"
#include "edge/auth/session.h"
#include "edge/redirect/approach.h"
#include "overload/admission/session_table.h"

namespace tidewave::edge {

// Where a newcomer stands in the queue.
struct QueuePlace {
  QueueTicket ticket;        // The one that it brought, or else one for this arrival.
  bool was_brought = false;  // And has not been spent.
  bool comes_back = false;   // It says that it will, if it is refused. No place is kept for any other.
  bool asks_again = false;   // For the master that it has just been given with this ticket.
  bool is_left_out = false;  // Of the waiting list, while this node holds its request.
};

struct Join {
  std::string target;  // Path and query, without the grant, and ready for one.
  std::string channel;
  IpAddress client;
  Approach approach;
  Grant grant;                         // What it brought, and what this node has checked.
  std::optional<AccessClaims> claims;  // On a paid channel, with the token that has them.
  std::string access_token;
  bool token_is_in_url = false;
  bool stays = false;
  Instant read_at;
  QueuePlace place;
  std::string leaves;              // "CHANNEL/TOKEN" of a session whose place it wants.
  bool renews = false;             // That session has ended, and its player goes on with the same URLs.
  std::optional<Session> renewed;  // That session, once its token has been checked.
  overload::SessionTable::Outcome left = overload::SessionTable::Outcome::kNoPlace;
  bool may_suit_cdn = false;       // As far as its request tells.
  std::optional<Instant> turn_at;  // Once it has been told to wait.
  bool has_turn = false;           // At that time, and not only another try.
  bool has_arrived = false;
  bool meets_reserve = false;  // This edge has places, but holds them for another channel.
  bool suits_cdn = false;      // Its segments could come from another CDN.
  std::string cdn;             // The one that it begins with, if any.

  bool has_left_a_place() const { return left != overload::SessionTable::Outcome::kNoPlace; }
  bool keeps_its_place() const { return left == overload::SessionTable::Outcome::kKept; }
  bool has_passed_a_queue() const { return grant.is_valid && !grant.is_for_cdn; }
  // All others rank alike, and take their turns as they come.
  bool has_rank() const { return (place.was_brought || (claims && claims->tier > 0)) && !place.is_left_out; }
};

}  // namespace tidewave::edge
