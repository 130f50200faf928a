#include "manifest/excerpts.h"

namespace tidewave::manifest {
namespace {

using timeline::PageSource;

// Guesses the window's length in numbers from the newest slots, and reaches further back until it is enough.
Event excerpt_for_window(const Event& event, const View& view, const PageSource& pages) {
  const timeline::Track& track = *event.tracks[view.track];
  if (!event.archive || track.first == track.next) return event;
  bool has_missed = false;
  const PageSource watched = [&](const timeline::PageRef& ref) {
    const timeline::Page* page = pages(ref);
    has_missed |= page == nullptr;
    return page;
  };
  const Duration usual = extent_of(track, track.next).span / (track.next - track.first);
  for (Number count = event.policy.listed_span(view.rewind) / usual + timeline::kPlaylistContext;;
       count += count / 4) {
    const Number first = track.next - std::min(track.next, count);
    Event part = excerpt(event, view.track, first, timeline::kNoEnd, watched);
    if (has_missed || first <= event.oldest_number(view.track) || first_listed(part, view) >= first)
      return part;
  }
}

// A gap may have been listed as a repeat of the segment before it, so it goes when that expires.
Number after_orphaned_gaps(const Event& event, TrackId track, Number first, const PageSource& pages) {
  const Number oldest = event.oldest_number(track);
  const Number limit = std::min(oldest + timeline::kMostRepeats, event.tracks[track]->next);
  if (event.expired_until == WallTime() || first >= limit) return first;
  timeline::SlotFinder slots(event, pages);
  Number number = oldest;
  while (number < limit && slots.at(track, number).kind == Slot::Kind::kGap) ++number;
  return std::max(first, number);
}

}  // namespace

std::optional<Excerpt> excerpt_for(const Event& event, View view,
                                   const std::optional<timeline::TimeRange>& range, const PageSource& pages) {
  if (!range) return Excerpt{excerpt_for_window(event, view, pages), view};
  // Only what the live playlist has listed counts, so equal versions of that give equal bounds.
  const Number listed = playlist_version(event, view).value_or(PlaylistVersion()).next;
  const std::optional<timeline::Clip> clip = clip_of(event, *range, pages);
  if (!clip) return std::nullopt;
  const timeline::Clip::Numbers& numbers = clip->tracks[view.track];
  const Bounds bounds{after_orphaned_gaps(event, view.track, numbers.first, pages),
                      std::min(numbers.next, listed), numbers.settled_by <= listed};
  if (bounds.first >= bounds.next) return std::nullopt;
  view.bounds = bounds;
  Event part =
      excerpt(event, view.track, bounds.first, bounds.is_closed ? bounds.next : timeline::kNoEnd, pages);
  move_slots(part, *clip);
  return Excerpt{std::move(part), view};
}

bool may_list(const Event& event, TrackId track, const timeline::TimeRange& range, const PageSource& pages) {
  const std::optional<timeline::Clip> clip = event.ended ? std::nullopt : clip_of(event, range, pages);
  return clip && !clip->tracks[track].stays_empty(event);
}

}  // namespace tidewave::manifest
