// The archive: an event's old slots, sealed into immutable pages that are stored and fetched like segments.
//
// The state keeps only what live playlists need, and a PageRef for each page. Old PageRefs are sealed into
// pages of their own, so the state grows with the logarithm of an event's length. archive.h reads pages. See
// journal/archive.md.
#pragma once

#include <optional>
#include <span>

#include "base/result.h"
#include "timeline/event.h"
#include "timeline/site.h"

namespace tidewave::timeline {

// How many pages a page above the leaves names.
inline constexpr std::size_t kPageFanOut = 8;
inline constexpr std::uint8_t kHighestPageLevel = 4;

// Stored and sent. It has tracks or pages, and never both.
struct Page {
  // Each with the date ranges that a playlist of its numbers may show, but see PageRef::omits_lasting_ranges.
  std::vector<Track> tracks;
  std::vector<PageRef> pages;

  // Perhaps more than once. It does not look into `pages`.
  void for_each_object(const std::function<void(const Object&)>& visit) const;

  TIDEWAVE_TAGS(Page, (1, tracks), (2, pages));
};

// Only tests change it, in order to seal within seconds.
struct SealRule {
  // What stays beyond the live window. Ingest may place a late rendition beside slots of up to 30 s ago.
  Duration margin = 60s;
  // A live event's tracks are cut at multiples of this, so that pages are joined without copying a slot.
  Number slots = Track::kBlockSize;
  // So many pages of each level stay in the state. A page expires whole, so this bounds the excess to an
  // eighth.
  std::size_t pages = kPageFanOut * kPageFanOut;
  // A leaf repeats the date ranges that outlast it up to so many bytes, so that a clip needs no later page.
  std::size_t lasting_range_bytes = 64 << 10;
};

// The event's next page, if one is due. Its object is for the caller to fill in.
std::optional<PageRef> due_page(const Event& event, const Site& slowest, const SealRule& rule = {});
// What that page holds. None if the event has changed so that it cannot be sealed.
std::optional<Page> make_page(const Event& event, const PageRef& ref);

std::string encode_page(Page page);
// Refuses a page that contradicts itself or `ref`.
Result<Page> decode_page(std::string_view bytes, const PageRef& ref);

// Of the track's slots below `next`.
Extent extent_of(const Track& track, Number next);
std::uint64_t leaves_in(const PageRef& page);
std::uint64_t next_page_index(const Event& event);
// The event's pages that `parent` is to replace. Empty if it does not have them.
std::span<const PageRef> children_of(const Event& event, const PageRef& parent);

}  // namespace tidewave::timeline
