// Which process proposed which stretch of the log. A process never goes back in the log, so two logs that
// have the same author at a position are the same up to there. That shows a fork when its entries are long
// gone.
#pragma once

#include <algorithm>
#include <vector>

#include "origin/vote.h"

namespace tidewave::origin {

// Sent and stored as it is.
struct Authors {
  struct Term {
    Position from = 0;
    Incarnation author = 0;
  };
  static constexpr std::size_t kMostTerms = 4096;

  std::vector<Term> terms;  // Oldest first.

  // Zero if it is not known: before the oldest term, or after a snapshot from a release that keeps none.
  Incarnation at(Position position) const {
    const auto later = std::ranges::upper_bound(terms, position, {}, &Term::from);
    return later == terms.begin() ? 0 : std::prev(later)->author;
  }

  // Whether a log that ends at `position`, with an entry by `author`, is surely no part of this one.
  bool rule_out(Position position, Incarnation author) const {
    return author != 0 && at(position) != 0 && at(position) != author;
  }

  // An earlier release names no author, and its entries count as the last one's.
  void add(Position position, Incarnation author) {
    if (author == 0 || author == at(position)) return;
    if (terms.size() == kMostTerms) terms.erase(terms.begin());
    terms.push_back({position, author});
  }
};

}  // namespace tidewave::origin
