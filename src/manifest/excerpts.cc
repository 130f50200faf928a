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

}  // namespace

std::optional<Excerpt> excerpt_for(const Event& event, View view,
                                   const std::optional<timeline::TimeRange>& range, const PageSource& pages) {
  if (!range) return Excerpt{excerpt_for_window(event, view, pages), view};
  // Only what the live playlist has listed counts, so equal versions of that give equal bounds.
  const Number listed = playlist_version(event, view).value_or(PlaylistVersion()).next;
  const std::optional<timeline::Numbers> numbers = numbers_in(event, view.track, *range, pages);
  if (!numbers || numbers->first >= listed) return std::nullopt;
  const Bounds bounds{numbers->first, std::min(numbers->next, listed), numbers->closed_by < listed};
  view.bounds = bounds;
  return Excerpt{
      excerpt(event, view.track, bounds.first, bounds.is_closed ? bounds.next : timeline::kNoEnd, pages),
      view};
}

}  // namespace tidewave::manifest
