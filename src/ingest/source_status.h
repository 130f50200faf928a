// What an operator should know of a channel's sources.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "ingest/ledger.h"

namespace tidewave::ingest {

struct SourceStatus {
  // Status and metrics show these as 0, 1 and 2.
  enum class State : std::uint8_t { kSilent, kStandingBy, kOnAir };

  std::map<std::string, State> sources;  // By the name that `tidewave switch` takes.
  // An ingest URL that names its runs, if the packager names none and has used file names again.
  std::optional<std::string> better_url;
};

SourceStatus source_status(const Ledger& ledger, const std::string& channel);

}  // namespace tidewave::ingest
