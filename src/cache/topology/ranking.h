// Rendezvous hashing: every cache derives the same order of shields for a key, from their names alone.
//
// Two shields stand in the same order whoever else is listed. So a shield that joins or leaves moves only its
// own keys, and nodes whose lists disagree still agree on which of two is higher.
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
  const Member* find(std::string_view name) const;

 private:
  std::vector<Member> members_;
  std::vector<std::uint64_t> hashes_;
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
