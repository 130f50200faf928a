// What counts as a key, and the rule that one which was withdrawn does not come back.
// See journal/rules-in-force.md.
#pragma once

#include <set>

#include "config/cluster.h"
#include "timeline/edition.h"

namespace tidewave::config {

struct Key {
  std::string mark;    // A checksum of the key and its holder.
  std::string holder;  // As an error names it.
  // No command makes it, so the operator may have mistyped its successor, or want it for another event.
  bool is_hand_written = false;

  auto operator<=>(const Key&) const = default;
};
using KeySet = std::set<Key>;

// Those that cluster.toml has, or has the checksums of.
KeySet keys_of_file(const Cluster& cluster);
// The session keys, the entry keys and the HTTPS certificate in secrets/, as a text that gives none away.
std::string list_shared_keys(const Cluster& cluster);
// The certificate's mark in such a text, if it has one.
std::string_view certificate_among(std::string_view shared);
// Whether an edition has replaced this chain, and the last one has not brought it back.
bool is_withdrawn_certificate(std::string_view chain, const timeline::Editions& editions);

// All the keys of one edition.
struct KeysOfEdition {
  const Cluster& file;
  std::string_view shared;  // From list_shared_keys(). Empty in an edition of 0.5.0.
};

// Fails if `next` has a withdrawn key that `last` lacks, or lifts a revocation. With `reinstates`, it may do
// that for a revocation or a hand-written key.
Result<> revives_no_key(const KeysOfEdition& next, const KeysOfEdition& last, std::string_view withdrawn,
                        bool reinstates);
// The marks of those that `next` lacks.
std::string withdrawn_by(const KeysOfEdition& next, const KeysOfEdition& last);

}  // namespace tidewave::config
