// Finds the sites that have stopped calling, sooner than a large fleet's figures expire (places.h).
//
// Shields tell the origins which sites call them, and every answer lists those that have stopped. A node
// believes that only while all of its parents say so, as one origin may be cut off from a site's shields.
// Belongs to one loop. Does no I/O and reads no clock.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace tidewave::overload {

class SilentSites {
 public:
  using Names = std::vector<std::string>;  // Sorted.

  // At a shield or an origin.
  void note_call(const std::string& site, Instant now);
  // At a shield: the sites that have called since it last said. Most calls give none.
  Names take_callers(Instant now);
  // At an origin. A site is listed for `span`, by when its figures have expired everywhere.
  void judge(Duration span, Instant now);
  // At every other node: takes a parent's list.
  void hear(const Names& told, Instant now);

  // None if this node has not heard lately.
  std::optional<Names> to_pass_on(Instant now) const;
  bool contains(const std::string& site) const;
  // Rises whenever the list changes.
  std::uint64_t revision() const { return revision_; }

 private:
  void replace(Names silent, Instant now);

  std::map<std::string, Instant> called_at_;
  Instant callers_taken_at_ = Instant::min();
  std::map<std::string, Instant> listed_since_;
  Names silent_;
  Instant known_at_ = Instant::min();
  std::uint64_t revision_ = 0;
};

}  // namespace tidewave::overload
