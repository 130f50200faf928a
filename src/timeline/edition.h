// The operator's cluster.toml and shared keys, as they travel through the log to every node.
// config/editions.h makes, verifies and opens them.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/tags.h"

namespace tidewave::timeline {

struct Edition {
  static constexpr std::size_t kLargestText = 2 << 20;

  std::uint64_t number = 0;  // The higher one wins. It follows the operator's clock, and always rises.
  Bytes text;                // Of cluster.toml.
  // Sets of files for secrets/, each encrypted with a key of its own. And in the clear, the sites'
  // networks and the checksums of the shared keys.
  std::map<std::string, Bytes> parcels;
  // By node, the name and key of its host's parcel, encrypted with that node's private key.
  std::map<std::string, std::string> parcel_keys;
  std::uint64_t rotations = 0;  // How many steps of rotation the shared keys have behind them.
  std::string admin_key;        // The public one, in hex.
  std::string signature;        // With that key, of all the rest.

  TIDEWAVE_TAGS(Edition, (1, number), (2, text), (3, parcels), (4, parcel_keys), (5, rotations),
                (6, admin_key), (7, signature));
};

using SharedEdition = std::shared_ptr<const Edition>;

// An origin proposes this only with an edition that it has verified.
struct PutEdition {
  Edition edition;
  // If set, it fails unless the last edition has this number, or there is none and this is 0.
  std::optional<std::uint64_t> replaces;
  Bytes previous_text;  // If set, what was in force before it. Otherwise that is the last edition.
  Bytes withdraws;      // From level 3, the keys that the last edition has and this one lacks.

  TIDEWAVE_TAGS(PutEdition, (1, edition), (2, replaces), (3, previous_text), (4, withdraws));
  static constexpr codec::Tag kAlternativeTag = 6;
};

struct Editions {
  static constexpr std::size_t kMarkSize = 12;
  static constexpr std::size_t kMostWithdrawn = 20'000;
  // Stands as `previous_text` once a later edition has changed only other files.
  static constexpr std::string_view kNoPreviousText = "# The last change was not one of cluster.toml.";

  SharedEdition last;   // Null until there is one.
  Bytes previous_text;  // The last cluster.toml that differed from its own.
  Bytes withdrawn;      // The marks of keys (config/keys.h), the oldest first.

  std::uint64_t last_number() const { return last ? last->number : 0; }
  // Numbers from before `tidewave rotate everything` do not count, as a thief may have chosen them.
  // An export from a folder that missed a rotation has a higher number, but would bring retired keys back.
  bool is_outranked_by(const Edition& other) const {
    return !last || other.admin_key != last->admin_key ||
           (other.number > last->number && other.rotations >= last->rotations);
  }

  TIDEWAVE_TAGS(Editions, (1, last), (2, previous_text), (3, withdrawn));
};

}  // namespace tidewave::timeline
