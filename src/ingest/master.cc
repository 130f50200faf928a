#include "ingest/master.h"

#include <fmt/format.h>

#include <algorithm>

#include "hls/attributes.h"
#include "ingest/attributes.h"
#include "ingest/limits.h"
#include "timeline/earlier_variants.h"

namespace tidewave::ingest {
namespace {

// What the origin has under this label, or else from the same source.
const MasterNote* master_for(const ChannelDraft& channel, const Label& label, OriginIndex origin) {
  const MasterNote* latest = channel.master(label.source, origin);
  const MasterNote* earlier = channel.earlier_master(label, origin);
  return earlier == nullptr || (latest != nullptr && latest->label == label) ? latest : earlier;
}

bool is_used_by(const Run& run, OriginIndex origin) {
  return std::ranges::any_of(
      run.routes, [&](RouteId route) { return origin_of(route) == origin && !run.forks.contains(route); });
}

// Whether it names a playlist that the run sends, and that the other master lacks.
bool adds_to(const MasterNote& master, const MasterNote& other, const Run& run) {
  const auto names = [](const MasterPlaylist& playlist, const std::string& path) {
    return std::ranges::count(playlist.variants, path, &ListedRendition::path) > 0 ||
           std::ranges::count(playlist.alternatives, path, &ListedRendition::path) > 0;
  };
  return std::ranges::any_of(run.feeds, [&](const auto& feed) {
    return names(master.playlist, feed.first) && !names(other.playlist, feed.first);
  });
}

// The newest from the run on air, by the origins that its run uses if they have one.
const MasterNote* chosen_master(const ChannelDraft& channel) {
  const Run* air = channel.air();
  if (air == nullptr) return nullptr;
  const MasterNote* best = nullptr;
  std::tuple<bool, bool, StreamClock> best_rank;
  for (const OriginIndex origin : kEveryOrigin) {
    const MasterNote* received = master_for(channel, air->label, origin);
    if (received == nullptr) continue;
    const std::tuple rank(received->label == air->label, is_used_by(*air, origin), received->sent);
    if (best != nullptr && rank <= best_rank) continue;
    best = received;
    best_rank = rank;
  }
  if (best == nullptr || !air->is_named()) return best;
  // One at another origin may be a second encoder's, unless the run's playlists bear it out.
  for (const OriginIndex origin : kEveryOrigin) {
    const MasterNote* received = master_for(channel, air->label, origin);
    if (received != nullptr && received->label == air->label && received->sent > best->sent &&
        adds_to(*received, *best, *air))
      best = received;
  }
  return best;
}

// A URL on another host may lead into the packager's folders: the longest path that it ends with is meant.
template <class Channel>
auto* track_of(Channel& channel, const ListedRendition& rendition) {
  const std::string_view url = rendition.url_path;
  for (std::size_t slash = url.find('/'); slash != std::string_view::npos; slash = url.find('/', slash + 1)) {
    if (auto* track = find_note(channel.tracks, url.substr(slash + 1))) return track;
  }
  return find_note(channel.tracks, rendition.path);
}

// A variant must not name a group that has no member.
std::string without_groups(const std::string& attributes, const std::set<std::string>& groups) {
  const auto parsed = hls::Attributes::parse(attributes);
  if (groups.empty() || !parsed) return attributes;
  std::vector<std::string_view> kept;
  for (const hls::Attribute& attribute : parsed->all) {
    if (!groups.contains(std::string(attribute.text))) kept.push_back(attribute.text);
  }
  return fmt::format("{}", fmt::join(kept, ","));
}

struct Available {
  timeline::Master master;
  bool complete = true;
};

Available available_part(ChannelDraft& channel, const MasterPlaylist& playlist) {
  Available part{{.lines = playlist.lines}};
  const auto id_of = [&](const ListedRendition& rendition) {
    const Track* track = track_of(channel, rendition);
    return track == nullptr ? std::nullopt : track->id;
  };
  std::set<std::string> empty_groups;
  for (const ListedRendition& alternative : playlist.alternatives) empty_groups.insert(alternative.group);
  for (const ListedRendition& alternative : playlist.alternatives) {
    if (const auto id = id_of(alternative); id || alternative.path.empty()) {
      part.master.alternatives.push_back(with_attributes(timeline::Alternative{id}, alternative.attributes));
      empty_groups.erase(alternative.group);
    }
  }
  for (const ListedRendition& variant : playlist.variants) {
    if (const auto id = id_of(variant)) {
      part.master.variants.push_back(with_attributes(timeline::Variant{.track = *id,
                                                                       .bandwidth = variant.bandwidth,
                                                                       .family = variant.family,
                                                                       .ladder = variant.ladder},
                                                     without_groups(variant.attributes, empty_groups)));
    }
  }
  part.complete = part.master.alternatives.size() == playlist.alternatives.size() &&
                  part.master.variants.size() == playlist.variants.size();
  return part;
}

std::size_t rendition_count(const auto& master) {
  return master.variants.size() + master.alternatives.size();
}

// Shaka Packager begins each run with masters that name only the streams that it has seen so far. It has seen
// them all when one has gone on by two segments.
bool may_still_grow(const timeline::Event& event, const timeline::Master& master,
                    const MasterNote& received) {
  if (!event.master || rendition_count(master) >= rendition_count(*event.master)) return false;
  return std::ranges::none_of(master.variants, [&](const timeline::Variant& variant) {
    const timeline::Track& track = *event.tracks[variant.track];
    const auto is_new_segment = [&](Number number) {
      return track.has(number) && track.at(number).kind == timeline::Slot::Kind::kSegment &&
             track.at(number).added > received.resized;
    };
    return is_new_segment(track.next - 1) && is_new_segment(track.next - 2);
  });
}

// An event's first master has no earlier one to be compared with. Every stream has had its first segment by
// the time that a variant has its second.
bool may_lack_streams(const timeline::Event& event, const timeline::Master& master,
                      const MasterNote& received) {
  return !event.master && received.playlist.grows &&
         std::ranges::none_of(master.variants, [&](const timeline::Variant& variant) {
           return event.tracks[variant.track]->has(event.tracks[variant.track]->first + 1);
         });
}

// For a packager that sends one media playlist and no master.
timeline::Master sole_variant(const timeline::Track& track) {
  double peak = 1;
  for (Number number = track.first; number < track.next; ++number) {
    const timeline::Slot& slot = track.at(number);
    peak = std::max(peak, 8.0 * slot.object.size / std::max(0.1, to_seconds(slot.duration)));
  }
  const auto bandwidth = static_cast<std::uint64_t>(peak);
  return {.variants = {{0, bandwidth}}};
}

}  // namespace

void note_master(ChannelDraft& channel, const MasterPlaylist& playlist, const Stamp& stamp,
                 const Arrival& arrival) {
  StreamClock resized = channel.now();
  if (const MasterNote* before = master_for(channel, arrival.label, stamp.origin)) {
    if (rendition_count(before->playlist) == rendition_count(playlist)) resized = before->resized;
    const MasterNote* chosen = chosen_master(channel);
    const bool is_old = !stamp.follows(before->stamp) || arrival.times.latest < before->sent;
    const bool is_known =
        before->playlist == playlist &&
        (chosen == nullptr || chosen->label != arrival.label || chosen->playlist == playlist);
    if (before->label == arrival.label && (is_old || is_known)) return;
  }
  MasterNote received{playlist, stamp, arrival.times.sent, arrival.label, resized};
  const MasterNote* latest = channel.master(arrival.label.source, stamp.origin);
  if (latest != nullptr && arrival.label.start && arrival.label.start < latest->label.start) {
    channel.set_earlier_master(stamp.origin, std::move(received));
  } else {
    if (latest != nullptr && latest->label != arrival.label)
      channel.set_earlier_master(stamp.origin, *latest);
    channel.set_master(stamp.origin, std::move(received));
  }
  channel.note.master_stale = true;
}

bool is_ahead_of_its_master(const Fact& fact, const Notes& notes) {
  const Label& label = fact.sender.label;
  if (!label.start) return false;
  const auto runs = of_channel(notes.tables().runs, fact.channel);
  const auto listing = [&](const Label& wanted) {
    return std::ranges::find_if(
        runs, [&](const auto& run) { return run.second.label == wanted && run.second.heard; });
  };
  if (listing(label) != runs.end()) return false;
  bool is_habit = false;
  for (const auto& [key, master] : of_channel(notes.tables().masters, fact.channel)) {
    if (master.label == label) return false;
    const auto run = master.label.source == label.source ? listing(master.label) : runs.end();
    is_habit |= run != runs.end() && master.sent + kSlack >= run->second.first;
  }
  return is_habit;
}

void classify_tracks(ChannelDraft& channel) {
  const MasterNote* received = channel.note.master_stale ? chosen_master(channel) : nullptr;
  if (received == nullptr) return;
  for (const ListedRendition& alternative : received->playlist.alternatives) {
    if (Track* track = track_of(channel, alternative)) track->is_alternative = true;
  }
  for (const ListedRendition& variant : received->playlist.variants) {
    if (Track* track = track_of(channel, variant)) {
      track->is_alternative = false;
      track->ladder = variant.ladder.empty() ? variant.family : variant.ladder;
      track->bandwidth = variant.bandwidth;
    }
  }
}

std::set<const Track*> main_variants(const ChannelDraft& channel, const Run& run) {
  const MasterNote* newest = nullptr;
  for (const OriginIndex origin : kEveryOrigin) {
    const MasterNote* received = master_for(channel, run.label, origin);
    if (received != nullptr && (newest == nullptr || received->sent > newest->sent)) newest = received;
  }
  if (newest == nullptr) newest = chosen_master(channel);
  std::set<const Track*> tracks;
  if (newest == nullptr) return tracks;
  // A ladder's name begins with its video codecs.
  const auto is_sound = [](const ListedRendition& variant) { return variant.ladder.starts_with('/'); };
  const bool has_video = std::ranges::any_of(newest->playlist.variants, [&](const ListedRendition& variant) {
    return !is_sound(variant) && !variant.ladder.starts_with("unknown");
  });
  for (const ListedRendition& variant : newest->playlist.variants) {
    const Track* track = track_of(channel, variant);
    if (track != nullptr && !(has_video && is_sound(variant))) tracks.insert(track);
  }
  return tracks;
}

// Only a named run's master is known to be its own.
bool brings_another_codec(ChannelDraft& channel) {
  const timeline::Event* event = channel.event();
  if (event == nullptr || !event->master || !channel.note.master_stale) return false;
  const MasterNote* received = chosen_master(channel);
  return received != nullptr && received->label.start && received->label == channel.air()->label &&
         timeline::changes_codec(*event->master, available_part(channel, received->playlist).master);
}

void publish_master(ChannelDraft& channel, bool may_wait) {
  const timeline::Event* event = channel.event();
  if (event == nullptr || !channel.note.master_stale || brings_another_codec(channel)) return;
  const MasterNote* received = chosen_master(channel);
  Available part =
      received == nullptr ? Available{.complete = false} : available_part(channel, received->playlist);
  const bool is_whole =
      received != nullptr && part.complete && !may_lack_streams(*event, part.master, *received);
  if (!is_whole && may_wait && !channel.reached(channel.note.opened + kMasterPatience)) return;
  if (may_wait && received != nullptr && !part.master.variants.empty() &&
      may_still_grow(*event, part.master, *received))
    return;

  channel.note.master_stale = false;
  if (part.master.variants.empty()) {
    const auto has_track = [](const timeline::Alternative& one) { return one.track.has_value(); };
    // Players read a master once, so sound or subtitles must not be offered as the only variant.
    if (event->master || event->tracks.size() != 1 ||
        std::ranges::any_of(part.master.alternatives, has_track))
      return;
    part.master = sole_variant(*event->tracks.front());
  }
  if (!event->master || *event->master != part.master)
    channel.emit(timeline::SetMaster{std::move(part.master)});
}

}  // namespace tidewave::ingest
