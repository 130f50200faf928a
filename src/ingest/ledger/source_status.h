// What an operator should know of a channel's sources.
#pragma once

#include <map>
#include <string>

#include "base/node.h"
#include "ingest/ledger/ledger.h"
#include "ingest/sequencer/sequencer.h"

namespace tidewave::ingest {

struct SourceStatus {
  using State = sequencer::SourceState;

  std::map<std::string, State> sources;  // By the name that `tidewave switch` takes.
  sequencer::EndMarkers end_markers;
  bool operator_ends = false;  // These two are the rules of the run on air.
  bool all_sources_end = false;
};

SourceStatus source_status(const Ledger& ledger, const std::string& channel);

// One for each URL whose uploads no playlist has claimed for a while.
std::vector<Problem> unclaimed_uploads(const Ledger& ledger);

// Of the source's runs that a new one is compared with. 0 if none has a number.
std::uint64_t highest_run_number(const Ledger& ledger, const std::string& channel, std::string_view source);

}  // namespace tidewave::ingest
