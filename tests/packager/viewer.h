// Follows every playlist of a channel, by its text, and keeps all that each has listed.
#pragma once

#include <map>

#include "packager/broadcast.h"
#include "packager/findings.h"
#include "timeline/event.h"

namespace tidewave::ingest {
class Rig;
}

namespace tidewave::packager {

// The site that ceilings are set for.
inline constexpr std::string_view kSite = "north";

struct Entry {
  timeline::Number number = 0;
  std::string uri, iv, date;
  std::string_view bytes, init, key;  // No bytes: a gap.
  std::vector<std::string> markers;
  Duration at{};  // The sum of the lengths before it.
  Duration length{};
  Duration target{};         // The target duration when it was first seen.
  std::uint64_t period = 0;  // Its discontinuity sequence number.
  bool is_own = false;       // Neither a stand-in nor a gap.
  bool is_held = false;      // It is in the timeline, and waits for what follows it before it is listed.
  timeline::Placement placement;
  Duration added{};
  const Segment* segment = nullptr;  // The oracle finds it.
};
using Listing = std::vector<Entry>;

struct SeenTrack {
  Listing listing;
  Listing lowered;  // At kSite.
  bool is_offered = false;
  // When each segment was added that had slid out of a full window at the first look. By its bytes.
  std::map<std::string_view, Duration> slid_out;
};

struct SeenEvent {
  std::vector<SeenTrack> tracks;
  bool has_master = false;
  std::optional<Duration> ended;
};
using SeenEvents = std::map<timeline::EventId, SeenEvent>;

class Viewer {
 public:
  // The broadcast's time is the rig's, less `start`.
  Viewer(const ingest::Rig& rig, Duration start, Findings& findings)
      : rig_(rig), start_(start), findings_(findings) {}

  void look();
  // The last look, which also takes in what is held.
  void finish();
  // Whether a track has a gap that has not been seen, or that is waiting to be listed.
  bool has_new_gaps();

  SeenEvents events;

 private:
  std::string_view fetch(const timeline::Event& event, std::string_view uri) const;
  Listing read(const timeline::Event& event, timeline::TrackId track, std::string_view site) const;
  void note_slid_out(const timeline::Track& track, Duration window, SeenTrack& seen) const;
  void follow(Listing& all, Listing now);

  const ingest::Rig& rig_;
  const Duration start_;
  Findings& findings_;
  timeline::Position searched_ = 0;  // For gaps.
  std::map<timeline::EventId, std::shared_ptr<const timeline::Event>> read_;
};

}  // namespace tidewave::packager
