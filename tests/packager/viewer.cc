#include "packager/viewer.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include "hls/parse.h"
#include "support/ingest_rig.h"
#include "timeline/names.h"

namespace tidewave::packager {
namespace {

using Kind = timeline::Slot::Kind;

auto listed_fields(const Entry& entry) {
  return std::tie(entry.uri, entry.init, entry.key, entry.iv, entry.date, entry.length, entry.period);
}

bool offers(const timeline::Master& master, timeline::TrackId track) {
  const auto is_its = [&](const auto& line) { return line.track == track; };
  return std::ranges::any_of(master.variants, is_its) || std::ranges::any_of(master.alternatives, is_its);
}

}  // namespace

void Viewer::look() {
  if (!rig_.has_event()) return;
  for (const auto& event : rig_.state().channel(rig_.channel)->events) {
    if (std::exchange(read_[event->id], event) == event) continue;
    SeenEvent& seen = events[event->id];
    seen.tracks.resize(event->tracks.size());
    seen.has_master = event->master != nullptr;
    if (const auto ended = event->ended) seen.ended = rig_.publisher.real_time(*ended) - start_;
    for (timeline::TrackId id = 0; SeenTrack & track : seen.tracks) {
      const bool is_first_look = track.listing.empty();
      follow(track.listing, read(*event, id, ""));
      if (is_first_look) note_slid_out(*event->tracks[id], event->policy.rewind_window, track);
      if (event->master && (rig_.state().ceiling_steps().contains(kSite) || !track.lowered.empty()))
        follow(track.lowered, read(*event, id, kSite));
      track.is_offered = event->master && offers(*event->master, id);
      ++id;
    }
  }
}

void Viewer::finish() {
  look();
  if (!rig_.has_event() || rig_.event().ended) return;
  timeline::Event ended = rig_.event();
  ended.ended = rig_.state().clock();
  for (timeline::TrackId id = 0; SeenTrack & track : events[ended.id].tracks) {
    Listing all = read(ended, id++, "");
    std::erase_if(all, [&](const Entry& entry) {
      return !track.listing.empty() && entry.number < track.listing.back().number;
    });
    for (Entry& entry : all) entry.is_held = true;
    follow(track.listing, std::move(all));
  }
}

bool Viewer::has_new_gaps() {
  if (!rig_.has_event() || std::exchange(searched_, rig_.state().position()) == rig_.state().position())
    return false;
  const timeline::Event& event = rig_.event();
  std::vector<SeenTrack>& tracks = events[event.id].tracks;
  tracks.resize(event.tracks.size());
  for (std::size_t id = 0; id < tracks.size(); ++id) {
    const Listing& seen = tracks[id].listing;
    const timeline::Track& track = *event.tracks[id];
    for (auto number = seen.empty() ? track.first : seen.back().number + 1; number < track.next; ++number) {
      if (track.has(number) && track.at(number).kind == Kind::kGap) return true;
    }
  }
  return false;
}

std::string_view Viewer::fetch(const timeline::Event& event, std::string_view uri) const {
  const auto name = timeline::ObjectName::parse(uri);
  const auto located = name ? timeline::locate(event, *name) : std::nullopt;
  if (!located) throw std::logic_error(fmt::format("{} is listed, and cannot be fetched", uri));
  return rig_.publisher.contents.at(located->object.digest);
}

Listing Viewer::read(const timeline::Event& event, timeline::TrackId track, std::string_view site) const {
  const manifest::View view{track, rig_.state().site(site), event.policy.rewind_window > 0s};
  const std::string text = manifest::write_media_playlist(event, view);
  const hls::MediaPlaylist playlist = hls::parse_media(text).value();
  Listing listing;
  Entry entry;
  auto tag = playlist.other_tags.begin();
  for (const hls::Segment& segment : playlist.segments) {
    entry.markers.clear();
    for (; tag != playlist.other_tags.end() && tag->before == listing.size(); ++tag) {
      if (tag->name == "EXT-X-KEY") {
        const hls::Attributes key = hls::Attributes::parse(tag->value).value();
        const auto uri = key.find("URI");
        entry.key = uri ? fetch(event, *uri) : "";
        entry.iv = key.find("IV").value_or("");
      } else if (tag->name.starts_with("EXT-X-CUE") || tag->name == "EXT-X-DATERANGE") {
        entry.markers.push_back(fmt::format("#{}:{}", tag->name, tag->value));
      }
    }
    const timeline::Slot& slot = manifest::listed_slot(event, view, segment.number);
    entry.number = segment.number;
    entry.uri = segment.uri;
    entry.bytes = slot.kind == Kind::kGap ? "" : fetch(event, segment.uri);
    entry.init = segment.map_uri.empty() ? "" : fetch(event, segment.map_uri);
    entry.date = segment.date;
    entry.length = segment.duration;
    entry.target = playlist.target_duration;
    entry.period = segment.discontinuity_number;
    entry.is_own = slot.kind == Kind::kSegment;
    entry.placement = slot.placement;
    entry.added = rig_.publisher.real_time(slot.added) - start_;
    listing.push_back(entry);
  }
  return listing;
}

void Viewer::note_slid_out(const timeline::Track& track, Duration window, SeenTrack& seen) const {
  if (seen.listing.empty() || seen.listing.back().at + seen.listing.back().length < window) return;
  for (auto number = track.first; number < seen.listing.front().number; ++number) {
    const timeline::Slot& slot = track.at(number);
    // What an earlier step added must have been listed then.
    if (slot.kind != Kind::kSegment || slot.added != rig_.state().clock()) continue;
    seen.slid_out.try_emplace(rig_.publisher.contents.at(slot.object.digest),
                              rig_.publisher.real_time(slot.added) - start_);
  }
}

// Adds what is new to all that a playlist has listed. A listed entry never changes.
void Viewer::follow(Listing& all, Listing now) {
  const Duration time = rig_.world.elapsed() - start_;
  if (!all.empty() && (now.empty() || now.back().number < all.back().number))
    findings_.add(kWrong, "shrank", time, "{} is no longer listed", all.back().uri);
  for (Entry& entry : now) {
    if (all.empty() || entry.number > all.back().number) {
      entry.at = all.empty() ? 0s : all.back().at + all.back().length;
      all.push_back(std::move(entry));
    } else if (const Entry& old = *std::ranges::lower_bound(all, entry.number, {}, &Entry::number);
               listed_fields(old) != listed_fields(entry)) {
      findings_.add(kWrong, "changed", time, "{} became {}", listed_fields(old), listed_fields(entry));
    }
  }
}

}  // namespace tidewave::packager
