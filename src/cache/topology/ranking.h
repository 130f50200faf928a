// Rendezvous hashing: every cache derives the same order of shields for a key, from their names alone.
//
// Two shields of a region stand in the same order whoever else is listed. So a shield that joins or leaves
// moves only its own keys, and nodes whose lists disagree still agree on which of two is higher.
//
// The best of each region come first, then the second best of each, and so on. So the top two are in
// different regions, and each is the one that its region's edges ask first.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/fleet.h"

namespace tidewave::cache {

std::uint64_t hash_name(std::string_view name);
// What a node scores for a key. The highest comes first.
std::uint64_t score(std::uint64_t name_hash, std::uint64_t key);

class Ranking {
 public:
  explicit Ranking(std::vector<Member> members);

  // All members, best first. The pointers live as long as this ranking.
  std::vector<const Member*> order(std::uint64_t key) const;
  // The same, but with that region's members ahead of the others.
  std::vector<const Member*> order(std::uint64_t key, std::string_view region) const;
  const Member* find(std::string_view name) const;

 private:
  std::vector<Member> members_;
  std::vector<std::uint64_t> hashes_;
  std::vector<std::size_t> regions_;  // By member: the first member of its region.
};

// An object's top shields, which alone fetch it from the origins, and keep it for its whole window.
inline constexpr std::size_t kKeepers = 2;

// The ranks over which the edges spread their fetches of a new segment.
struct Spread {
  std::size_t first = 0;
  std::size_t width = 1;

  static Spread of(std::size_t edges, std::size_t shields, std::uint64_t segment_size);
  bool operator==(const Spread&) const = default;
};

}  // namespace tidewave::cache
