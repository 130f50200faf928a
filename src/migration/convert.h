// From the frozen structs of 0.2.0 to today's. When a stored struct changes, only these functions follow it.
//
// Each origin converts its own folder, and origins at one position must get equal ledgers. So the result
// depends on nothing but the arguments: on no clock, setting or stored object.
#pragma once

#include "ingest/ledger/notes.h"
#include "migration/v2/journal.h"
#include "timeline/state.h"

namespace tidewave::migration {

timeline::Object convert(const v2::Object& object);
timeline::Marker convert(const v2::Marker& marker);
timeline::Policy convert(const v2::Policy& policy);
timeline::Decoding convert(const v2::Decoding& decoding);
// The notes tell where each live track stands in its encoder's time.
Result<timeline::State> convert(const v2::State& state, const v2::notes::Tables<v2::Table>& tables);

ingest::NoteEdits convert_notes(const v2::notes::Tables<v2::Table>& tables, const timeline::State& state);

}  // namespace tidewave::migration
