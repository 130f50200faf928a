// Channels' names are case-sensitive, so a new name that differs from a known one only in case is a mistake.
#pragma once

#include <fmt/format.h>

#include "base/result.h"
#include "base/text.h"
#include "ingest/ledger/ledger.h"
#include "ingest/ledger/notes.h"

namespace tidewave::ingest {

// Each of `known` is a map by channels' names. A name that one has as it is written always passes.
template <class... Maps>
Result<> check_case(const std::string& name, const Maps&... known) {
  if ((known.contains(name) || ...)) return {};
  std::string_view other;
  const auto has_variant = [&](const auto& channels) {
    for (const auto& [each, channel] : channels) {
      if (equal_ignoring_case(each, name)) other = each;
    }
    return !other.empty();
  };
  if (!(has_variant(known) || ...)) return {};
  return fail(
      "{} differs only in upper and lower case from the channel {}; use that name, or one that differs in "
      "more",
      name, other);
}

// Among the channels that have settings, events, a blackout or a take-down.
template <class Map>
Result<> check_case_in(const Ledger& ledger, const Map& configured, const std::string& name) {
  const Table<ChannelNote>& notes = ledger.notes().tables().channels;
  if (notes.contains(name)) return {};
  Table<bool> taken_down;
  for (const auto& [each, note] : notes) {
    if (note.taken_down) taken_down[each];
  }
  const timeline::State& state = ledger.state();
  return check_case(name, configured, state.channels(), state.restrictions().blackouts, taken_down);
}

}  // namespace tidewave::ingest
