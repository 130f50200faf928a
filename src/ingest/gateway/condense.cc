#include "ingest/gateway/condense.h"

#include <algorithm>

#include "ingest/limits.h"
#include "ingest/playlist/slide.h"

namespace tidewave::ingest {
namespace {

// Enough overlap to show which run a playlist belongs to.
constexpr Sequence kKeptSegments = 12;

// Whether a run has listed the name since its last upload.
bool is_settled(const NameNote& name, Sequence sequence) {
  const auto is_its = [&](const Use& use) {
    return use.sequence == sequence && (name.files.empty() || use.checksum == name.files.back().checksum());
  };
  return std::ranges::any_of(name.uses, is_its);
}

void drop_before(MediaPlaylist& playlist, Sequence first) {
  if (first == playlist.first) return;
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

void drop_settled(MediaPlaylist& playlist, const IngestRequest& fact, const Notes& notes) {
  const Sequence oldest = playlist.first;
  Sequence first = std::max(oldest, playlist.next() - kKeptSegments);
  for (std::size_t missing = kKeptSegments; first > oldest; --first) {
    const NameNote* name = notes.name(fact.channel, fact.sender.label, playlist.at(first - 1).path);
    if (name == nullptr ? ++missing > kMostMissing : is_settled(*name, first - 1)) break;
  }
  drop_before(playlist, first);
}

bool is_listed_through_another_origin(const IngestRequest& fact, const Notes& notes) {
  const auto* file = std::get_if<Uploaded>(&fact.what);
  const auto* playlist = std::get_if<MediaPlaylist>(&fact.what);
  if (file == nullptr && (playlist == nullptr || playlist->segments.empty())) return false;
  const NameNote* name = notes.name(fact.channel, fact.sender.label,
                                    file != nullptr ? file->path : playlist->segments.back().path);
  return name != nullptr && std::ranges::any_of(name->uses, [&](const Use& use) {
           return use.origin != fact.stamp.origin && use.checksum != 0 &&
                  (file != nullptr ? use.checksum == file->reading.content
                                   : use.sequence == playlist->next() - 1);
         });
}

void correct_sequence(MediaPlaylist& playlist, const IngestRequest& fact, const Notes& notes) {
  const std::uint32_t track = short_checksum(playlist.path);
  const Use* last = nullptr;
  std::vector<Sequence> known;
  for (Sequence sequence = playlist.first; sequence < playlist.next(); ++sequence) {
    const NameNote* name = notes.name(fact.channel, fact.sender.label, playlist.at(sequence).path);
    const Use* use = name == nullptr || name->uses.empty() ? nullptr : &name->uses.back();
    if (use == nullptr || (last != nullptr && use->run != last->run)) break;
    if (use->sequence <= sequence || use->track != track || name->reusable ||
        !is_settled(*name, use->sequence))
      return;
    known.push_back(use->sequence);
    last = use;
  }
  if (last == nullptr) return;
  // Only a window that has slid reaches the newest entry.
  const UploadedPlaylist* feed =
      find_note(notes.tables().feeds, fmt::format("{}/{}", fact.channel, feed_key(last->run, playlist.path)));
  if (feed != nullptr) playlist.first = true_first(playlist.first, known, feed->next);
}

}  // namespace tidewave::ingest
