// One channel's part of the notes of 0.2.0, gathered from their tables.
#pragma once

#include "migration/v2/notes.h"

namespace tidewave::migration {

namespace old = v2::notes;

struct OldChannel {
  OldChannel(const old::Tables<v2::Table>& tables, const std::string& channel);

  // The row that gave the live event's track this number. Null if it is no longer kept.
  const old::Row* row(v2::TrackId track, v2::Number number) const;

  old::ChannelNote note;
  // With their feeds. A copy that had diverged is left out, unless it has been on air.
  std::map<old::RunId, old::Run> runs;
  v2::Table<old::Track> tracks;  // By path.
  std::map<old::FamilyId, old::Family> families;
  std::vector<old::MasterNote> masters;
  std::vector<old::Use> uses;  // Of all names.
};

// As operators know it.
std::string source_name(const std::string& stored);

inline old::OriginIndex origin_of(old::RouteId route) {
  return route & 3;
}

}  // namespace tidewave::migration
