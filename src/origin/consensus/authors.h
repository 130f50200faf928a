// Which process proposed which stretch of the log. A process never goes back in the log, so two logs that
// have the same author at a position are the same up to there. That shows a fork when its entries are long
// gone.
//
// Entries from before 0.2.0 name no author, and all later ones do. So a log that had none yet at some
// position is of another history than one that has an author there.
#pragma once

#include <algorithm>
#include <vector>

#include "origin/consensus/vote.h"

namespace tidewave::origin {

// Sent and stored as it is.
struct Authors {
  struct Term {
    Position from = 0;
    Incarnation author = 0;
  };
  static constexpr std::size_t kMostTerms = 4096;

  std::vector<Term> terms;  // Oldest first.

  // Zero if the entry names none, or is older than the oldest term.
  Incarnation at(Position position) const {
    const auto later = std::ranges::upper_bound(terms, position, {}, &Term::from);
    return later == terms.begin() ? 0 : std::prev(later)->author;
  }

  // Whether a log that ends at `position`, with an entry by `author`, is surely no part of this one.
  bool rule_out(Position position, Incarnation author) const {
    if (author == 0) return false;
    if (at(position) != 0) return at(position) != author;
    const bool has_dropped_terms = terms.size() == kMostTerms;
    return !has_dropped_terms && (terms.empty() || position < terms.front().from);
  }

  void add(Position position, Incarnation author) {
    if (author == at(position)) return;
    if (terms.size() == kMostTerms) terms.erase(terms.begin());
    terms.push_back({position, author});
  }
};

}  // namespace tidewave::origin
