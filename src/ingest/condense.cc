#include "ingest/condense.h"

#include <algorithm>

#include "ingest/limits.h"
#include "ingest/paths.h"

namespace tidewave::ingest {
namespace {

// Enough overlap to tell a restart from a copy.
constexpr Sequence kKeptSegments = 12;

bool has_unspent_upload(const FileNote* file) {
  return file != nullptr &&
         std::ranges::any_of(file->uploads, [](const auto& upload) { return upload && !upload->spent; });
}

// Whether the folder has a playlist of its own, whose segments may have the same names.
bool has_track(const ChannelNote& channel, std::string_view folder) {
  return std::ranges::any_of(channel.tracks,
                             [&](const std::string& path) { return folder_of(path) == folder; });
}

}  // namespace

void drop_settled(Listing& listing, std::string_view channel, const Notes& notes) {
  const TrackNote* track = find_note(notes.tracks, track_key(channel, listing.path));
  const Sequence oldest = std::max(listing.first, listing.next() - static_cast<Sequence>(kMostAwaited));
  Sequence first = std::max(oldest, listing.next() - kKeptSegments);
  for (std::size_t missing = kKeptSegments; first > oldest; --first) {
    if (has_unspent_upload(find_note(notes.files, file_key(channel, listing.at(first - 1).path)))) continue;
    if ((track != nullptr && first <= track->head) || ++missing > kMostMissing) break;
  }

  // A packager may put a new date range anywhere in its playlist.
  const auto kept = listing.segments.begin() + (first - listing.first);
  std::vector<timeline::Marker> ranges;
  for (auto dropped = listing.segments.begin(); dropped != kept; ++dropped) {
    std::ranges::copy_if(dropped->markers, std::back_inserter(ranges), [&](const timeline::Marker& marker) {
      return marker.until && (!kept->date || *marker.until >= *kept->date);
    });
  }
  kept->markers.insert(kept->markers.begin(), ranges.begin(), ranges.end());
  listing.segments.erase(listing.segments.begin(), kept);
  listing.first = first;
}

void find_in_subfolders(Listing& listing, std::string_view channel, const Notes& notes) {
  const ChannelNote* note = find_note(notes.channels, channel);
  for (ListedSegment& segment : listing.segments) {
    const std::string key = file_key(channel, segment.path);
    const auto below = [&](auto file) { return file != notes.files.end() && file->first.starts_with(key); };
    const auto file = notes.files.lower_bound(key);
    if (note == nullptr || !below(file) || file->first == key || below(std::next(file))) continue;
    const std::string folder = std::string(folder_of(segment.path)) + file->first.substr(key.size());
    if (!has_track(*note, folder)) segment.path = folder + std::string(name_of(segment.path));
  }
}

}  // namespace tidewave::ingest
