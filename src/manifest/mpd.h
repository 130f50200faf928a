// Writes DASH manifests. Each is a pure function of the timeline, so all edges give the same text.
#pragma once

#include "manifest/excerpts.h"
#include "timeline/periods.h"

namespace tidewave::manifest {

// Fails, and says why, unless newcomers can play those renditions of the event as DASH.
Result<> check_dash(const Event& event, const Master& master);

// What one MPD lists. It points into the slots of its event.
struct Presentation {
  std::vector<timeline::DashPeriod> periods;
  bool is_finished = false;
  bool is_replay = false;
  // For an event that has ended: where its static MPD is. If this is empty, it is that MPD.
  std::string static_location;
  // While no segment comes, the time shift buffer must grow, or Shaka Player takes what it has for expired.
  // At step n it has 2^n hold-backs more.
  int outage_steps = 0;
  Duration backlog{};  // What it lists beyond the live window. The buffer is deeper by that.
  // All variants state the highest one's profile and level. After a lowering, Shaka Player follows the codec
  // that it last played, and would stay on the low variant. ExoPlayer would take a weak device to play none
  // of them.
  bool shares_codecs = false;

  // It never falls as the timeline grows.
  PlaylistVersion version() const;
};

// The live window, for a session that began at that site, and in that ISP.
Presentation live_presentation(const timeline::State& state, const Event& event, std::string_view site,
                               std::uint32_t asn = 0);

// The clip as an event of its own, which was offered whole and ended at once. timeline/archive.h explains
// PageSource.
Event replay_event(const Event& event, const timeline::Clip& clip, const timeline::PageSource& pages);
// That of the range. None unless it is over, and has something that DASH can list.
std::optional<Excerpt> replay_excerpt(const Event& event, const timeline::TimeRange& range,
                                      const timeline::PageSource& pages);
// Of a replay_excerpt(). Its time begins at zero, and it is not lowered.
Presentation replay_presentation(const Excerpt& excerpt);

// The presentation must have a period.
std::string write_mpd(const Event& event, const Presentation& presentation);
// That MPD, with all its URLs relative to `base`.
std::string with_base_url(std::string_view mpd, std::string_view base);

}  // namespace tidewave::manifest
