// What an operator can set about an origin.
#pragma once

#include "base/settings.h"
#include "ingest/settings.h"

namespace tidewave::origin {

struct Settings {
  ingest::Settings ingest;
  ByteSize scrub_rate{std::uint64_t{128} << 20};
  ByteSize log_history{std::uint64_t{16} << 20};

  void describe(SettingVisitor& visit) {
    ingest.describe(visit);
    visit.size("scrub_rate", scrub_rate, {1 << 20, std::uint64_t{8} << 30},
               "The most that the scrub reads in a second. It checks every stored object once in 15 s, or "
               "as often as this allows.");
    visit.size(
        "log_history", log_history, {1 << 10, 1 << 30},
        "Log entries of the last five minutes kept in memory for an origin that falls behind. One that is "
        "further behind copies a snapshot. What an origin in contact lacks is kept up to 64 MiB in any case. "
        "A change needs a restart.");
  }
};

}  // namespace tidewave::origin
