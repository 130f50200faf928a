// Adds one session's backups to a live MPD, with DASH Content Steering (ETSI TS 103 998) between them.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace tidewave::manifest {

struct Presentation;

// All URLs are absolute.
struct MpdPathways {
  struct Pathway {
    std::string id;
    std::string base_url;
    std::string mpd_url;
  };
  std::vector<Pathway> pathways;  // The player begins with the first.
  std::string steering_url;
};

// dash.js stops reloading for good once a reload has failed. These events make it try again, where steering
// says, just before it has played all that is listed. Each newer MPD moves them on, so they fire at no other
// time. The presentation must have a period.
std::string reload_events(const Presentation& presentation);

// `mpd` is from write_mpd(), and `events` from the above.
std::string with_pathways(std::string_view mpd, const MpdPathways& session, std::string_view events);

}  // namespace tidewave::manifest
