// Follows every playlist of a varied broadcast, by its text, and keeps all that each has listed.
#pragma once

#include <map>
#include <set>

#include "hls/parse.h"
#include "support/ingest_rig.h"
#include "support/varied_packager.h"
#include "timeline/names.h"

namespace tidewave::ingest::varied {

// The first example of each kind of fault.
struct Faults {
  template <class... Args>
  void add(const std::string& kind, fmt::format_string<Args...> format, Args&&... args) {
    examples.try_emplace(kind, fmt::format(format, std::forward<Args>(args)...));
  }

  std::map<std::string, std::string> examples;
};

struct Entry {
  Number number = 0;
  std::string uri, init, key, iv, date;
  std::vector<std::string> markers;
  Duration at{};  // The sum of the lengths before it.
  Duration length{};
  std::uint64_t period = 0;
  const Segment* segment = nullptr;  // None: a gap.
  bool is_repeat = false;            // A gap that is shown as the segment before it.
  Duration added{};

  auto text() const { return std::tie(uri, init, key, iv, date, length, period); }
};
using Listing = std::vector<Entry>;

// The site that ceilings are set for.
inline constexpr std::string_view kSite = "north";

inline timeline::TrackId track_count(const timeline::Event& event) {
  return static_cast<timeline::TrackId>(event.tracks.size());
}

class Viewer {
 public:
  Viewer(const Broadcast& broadcast, const Rig& rig, Faults& faults)
      : broadcast_(broadcast), rig_(rig), faults_(faults) {
    for (const Segment& segment : broadcast.segments) by_bytes_[segment.bytes()] = &segment;
  }

  void look() {
    if (!rig_.has_event()) return;
    note_published();
    for (const auto& event : rig_.state().channel("match")->events) {
      events_[event->id] = event;
      for (timeline::TrackId id = 0; id < track_count(*event); ++id) {
        follow(seen_[{event->id, id, ""}], read(*event, id, ""));
        if (event->master && broadcast_.has(kCeiling))
          follow(seen_[{event->id, id, kSite}], read(*event, id, kSite));
      }
    }
  }

  // Whether a track has a gap that has not been seen, or that is waiting to be listed.
  bool has_new_gaps() {
    if (!rig_.has_event() || std::exchange(searched_, rig_.state().position()) == rig_.state().position())
      return false;
    const timeline::Event& event = rig_.event();
    for (timeline::TrackId id = 0; id < track_count(event); ++id) {
      const Listing& seen = listing(event.id, id);
      const timeline::Track& track = *event.tracks[id];
      for (Number number = seen.empty() ? track.first : seen.back().number + 1; number < track.next;
           ++number) {
        if (track.has(number) && track.at(number).kind == timeline::Slot::Kind::kGap) return true;
      }
    }
    return false;
  }

  bool is_published(const Segment& segment) {
    if (!published_.contains(&segment) && rig_.has_event()) note_published();
    return published_.contains(&segment);
  }

  // Each as it was last seen.
  const auto& events() const { return events_; }
  const Listing& listing(timeline::EventId event, timeline::TrackId track, std::string_view site = "") {
    return seen_[{event, track, site}];
  }
  // Empty if the track has had no segment of its own.
  const std::string& rendition(timeline::EventId event, timeline::TrackId track) {
    return scanned_[{event, track}].second;
  }

 private:
  void note_published() {
    for (const auto& event : rig_.state().channel("match")->events) {
      for (timeline::TrackId id = 0; id < track_count(*event); ++id) {
        const timeline::Track& track = *event->tracks[id];
        auto& [number, name] = scanned_[{event->id, id}];
        for (number = std::max(number, track.first); number < track.next; ++number) {
          const timeline::Slot& slot = track.at(number);
          if (slot.kind != timeline::Slot::Kind::kSegment) continue;
          const Segment* segment = by_bytes_.at(rig_.publisher.contents.at(slot.object.digest));
          published_.insert(segment);
          name = segment->rendition;
        }
      }
    }
  }

  std::string fetch(const timeline::Event& event, std::string_view uri) {
    const auto located = timeline::locate(event, timeline::ObjectName::parse(uri).value());
    const std::string* bytes = located ? find_note(rig_.publisher.contents, located->object.digest) : nullptr;
    return bytes == nullptr ? "" : *bytes;
  }

  Listing read(const timeline::Event& event, timeline::TrackId track, std::string_view site) {
    const std::string text = manifest::write_media_playlist(event, {track, site, true});
    const hls::MediaPlaylist playlist = hls::parse_media(text).value();
    Listing listing;
    Entry entry;
    auto tag = playlist.other_tags.begin();
    for (const hls::Segment& segment : playlist.segments) {
      entry.markers.clear();
      for (; tag != playlist.other_tags.end() && tag->before == listing.size(); ++tag) {
        if (tag->name == "EXT-X-KEY") {
          const hls::Attributes key = hls::Attributes::parse(tag->value).value();
          entry.key = key.find("URI") ? fetch(event, *key.find("URI")) : "";
          entry.iv = key.find("IV").value_or("");
        } else if (tag->name.starts_with("EXT-X-CUE") || tag->name == "EXT-X-DATERANGE") {
          entry.markers.push_back(fmt::format("#{}:{}", tag->name, tag->value));
        }
      }
      entry.number = segment.number;
      entry.uri = segment.uri;
      entry.init = segment.map_uri.empty() ? "" : fetch(event, segment.map_uri);
      entry.date = segment.date;
      entry.length = segment.duration;
      entry.period = segment.discontinuity_number;
      const timeline::Slot& slot = manifest::listed_slot(event, {track, site, true}, segment.number);
      const bool is_gap = slot.kind == timeline::Slot::Kind::kGap;
      entry.is_repeat = is_gap && !segment.gap && slot.object.format != timeline::Format::kVtt;
      entry.segment = is_gap ? nullptr : by_bytes_.at(fetch(event, segment.uri));
      entry.added = slot.added;
      listing.push_back(entry);
    }
    return listing;
  }

  // Adds what is new to all that a playlist has listed. A listed entry never changes.
  void follow(Listing& all, const Listing& now) {
    if (!all.empty() && (now.empty() || now.back().number < all.back().number))
      faults_.add("shrank", "{}", all.back().uri);
    for (Entry entry : now) {
      if (all.empty() || entry.number > all.back().number) {
        entry.at = all.empty() ? 0s : all.back().at + all.back().length;
        if (!all.empty() && entry.number > all.back().number + 1)
          faults_.add("skipped", "before {}", entry.uri);
        all.push_back(entry);
      } else if (const auto old = std::ranges::find(all, entry.number, &Entry::number);
                 old == all.end() || old->text() != entry.text()) {
        faults_.add("changed", "{} at {:.0f} s", entry.uri, to_seconds(rig_.world.elapsed()));
      }
    }
  }

  const Broadcast& broadcast_;
  const Rig& rig_;
  Faults& faults_;
  timeline::Position searched_ = 0;  // For gaps.
  std::map<std::string, const Segment*> by_bytes_;
  std::set<const Segment*> published_;
  std::map<timeline::EventId, std::shared_ptr<const timeline::Event>> events_;
  // How far each track has been searched, and its rendition.
  std::map<std::pair<timeline::EventId, timeline::TrackId>, std::pair<Number, std::string>> scanned_;
  std::map<std::tuple<timeline::EventId, timeline::TrackId, std::string_view>, Listing> seen_;
};

}  // namespace tidewave::ingest::varied
