#include "ingest/condense.h"

#include <algorithm>

#include "ingest/feeds.h"
#include "ingest/limits.h"
#include "ingest/paths.h"

namespace tidewave::ingest {
namespace {

// Enough overlap to tell a restart from a copy.
constexpr Sequence kKeptSegments = 12;

// Whether the folder has a playlist of its own, whose segments may have the same names.
bool has_track(const Notes& notes, std::string_view channel, std::string_view folder) {
  const std::string prefix = fmt::format("{}/{}", channel, folder);
  const auto& tracks = notes.tables().tracks;
  for (auto at = tracks.lower_bound(prefix); at != tracks.end() && at->first.starts_with(prefix); ++at) {
    if (folder_of(at->first) == prefix) return true;
  }
  return false;
}

// Whether a run has listed the name since its last upload.
bool is_settled(const NameNote& name, Sequence sequence) {
  const auto is_its = [&](const Use& use) {
    return use.sequence == sequence && (name.files.empty() || use.checksum == name.files.back().checksum());
  };
  return std::ranges::any_of(name.uses, is_its);
}

void drop_before(MediaPlaylist& playlist, Sequence first) {
  if (first == playlist.first) return;
  for (Sequence dropped = playlist.first; dropped < first; ++dropped) {
    const ListedSegment& segment = playlist.at(dropped);
    playlist.earlier = (segment.discontinuity ? 0s : playlist.earlier) + segment.duration;
  }

  // A packager may put a new date range anywhere in its playlist.
  const auto kept = playlist.segments.begin() + (first - playlist.first);
  std::vector<timeline::Marker> ranges;
  for (auto dropped = playlist.segments.begin(); dropped != kept; ++dropped) {
    std::ranges::copy_if(dropped->markers, std::back_inserter(ranges), [&](const timeline::Marker& marker) {
      return marker.until && (!kept->date || *marker.until >= *kept->date);
    });
  }
  kept->markers.insert(kept->markers.begin(), ranges.begin(), ranges.end());
  playlist.segments.erase(playlist.segments.begin(), kept);
  playlist.dropped += first - std::exchange(playlist.first, first);
}

}  // namespace

void drop_oldest(MediaPlaylist& playlist) {
  if (playlist.segments.size() <= kMostAwaited) return;
  drop_before(playlist, playlist.next() - static_cast<Sequence>(kMostAwaited));
  playlist.segments.shrink_to_fit();
}

void drop_settled(MediaPlaylist& playlist, const Fact& fact, const Notes& notes) {
  const Sequence oldest = playlist.first;
  Sequence first = std::max(oldest, playlist.next() - kKeptSegments);
  for (std::size_t missing = kKeptSegments; first > oldest; --first) {
    const std::string key = name_key(fact.channel, fact.sender.label, playlist.at(first - 1).path);
    const NameNote* name = find_note(notes.tables().names, key);
    if (name == nullptr ? ++missing > kMostMissing : is_settled(*name, first - 1)) break;
  }
  drop_before(playlist, first);
}

bool find_in_subfolders(MediaPlaylist& playlist, const Fact& fact, const Notes& notes, UploadTime sent) {
  const auto& names = notes.tables().names;
  const auto is_its = [track = short_checksum(playlist.path)](const Use& use) { return use.track == track; };
  bool is_found = false;
  bool is_confirmed = false;
  Duration since = duration_from(playlist, playlist.first);
  for (ListedSegment& segment : playlist.segments) {
    const UploadTime begun = sent - std::exchange(since, since - segment.duration);
    const std::string key = name_key(fact.channel, fact.sender.label, segment.path);
    const auto below = [&](auto file) { return file != names.end() && file->first.starts_with(key); };
    const auto file = names.lower_bound(key);
    if (!below(file)) continue;
    const NameNote& name = file->second;
    // This packager lists its files by their paths.
    if (file->first == key && !name.files.empty()) break;
    if (file->first == key || below(std::next(file)) || !std::ranges::all_of(name.uses, is_its)) continue;
    const std::string folder = std::string(folder_of(segment.path)) + file->first.substr(key.size());
    is_confirmed |= !name.uses.empty();
    const bool is_fresh = !name.files.empty() && name.files.back().times.done > begun;
    if (has_track(notes, fact.channel, folder) || !(is_confirmed || is_fresh)) continue;
    segment.path = folder + std::string(name_of(segment.path));
    is_found = true;
  }
  return is_confirmed || !is_found;
}

}  // namespace tidewave::ingest
