// The parts of convert_notes(). Each fills one channel's tables, with keys that lack the channel's name.
#pragma once

#include "migration/convert.h"
#include "migration/old_channel.h"

namespace tidewave::migration {

using ChannelTables = ingest::Tables<ingest::Table>;

inline ingest::Label convert(const old::Label& label) {
  return {.source = label.source, .start = label.start};
}

inline ingest::Stamp convert(const old::Stamp& stamp) {
  return {.origin = stamp.origin, .boot = stamp.boot, .serial = stamp.serial};
}

// Which bytes each name stands for, and which run sent them.
void add_names(ChannelTables& tables, const std::string& name, const v2::Table<old::NameNote>& names);
void add_resolve_runs(ChannelTables& tables, const OldChannel& channel, timeline::StreamClock now);
// What is on air, and where each playlist stands. `event` is the live one, if any.
void add_sequencer_state(ChannelTables& tables, const OldChannel& channel, const timeline::Event* event);

}  // namespace tidewave::migration
