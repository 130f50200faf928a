// Which process proposed which stretch of the log. A process never goes back in the log, so two logs that
// have the same leader at a position are the same up to there. That shows a fork when its entries are long
// gone.
//
// Entries from before 0.2.0 name no leader, and all later ones do. So a log that had none yet at some
// position is of another history than one that has a leader there.
#pragma once

#include <algorithm>
#include <vector>

#include "base/tags.h"
#include "origin/consensus/vote.h"

namespace tidewave::origin {

// Sent and stored as it is.
struct TermHistory {
  struct Term {
    Position from = 0;
    Incarnation leader = 0;

    TIDEWAVE_TAGS(Term, (1, from), (2, leader));
  };
  static constexpr std::size_t kMostTerms = 4096;

  std::vector<Term> terms;  // Oldest first.

  // Zero if the entry names none, or is older than the oldest term.
  Incarnation at(Position position) const {
    const auto later = std::ranges::upper_bound(terms, position, {}, &Term::from);
    return later == terms.begin() ? 0 : std::prev(later)->leader;
  }

  // Whether a log that ends at `position`, with an entry by `leader`, is surely no part of this one.
  bool rule_out(Position position, Incarnation leader) const {
    if (leader == 0) return false;
    if (at(position) != 0) return at(position) != leader;
    const bool has_dropped_terms = terms.size() == kMostTerms;
    return !has_dropped_terms && (terms.empty() || position < terms.front().from);
  }

  void add(Position position, Incarnation leader) {
    if (leader == at(position)) return;
    if (terms.size() == kMostTerms) terms.erase(terms.begin());
    terms.push_back({position, leader});
  }

  TIDEWAVE_TAGS(TermHistory, (1, terms));
};

}  // namespace tidewave::origin
