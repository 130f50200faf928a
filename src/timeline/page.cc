#include "timeline/page.h"

#include <algorithm>
#include <set>

#include "base/codec.h"
#include "timeline/date_ranges.h"
#include "timeline/edit.h"
#include "timeline/expiry.h"
#include "timeline/periods.h"
#include "timeline/repeats.h"

namespace tidewave::timeline {
namespace {

// Of one track. A backlog, as after an upgrade, is sealed in several pages.
constexpr Number kMostSlotsInPage = 8 * Track::kBlockSize;
// Above the leaves. A key for every segment would otherwise make the state grow with the archive.
constexpr std::size_t kMostSharedListed = 256;

// The track's slots below `next`.
Track head_of(const Track& track, Number next, bool omits_lasting_ranges) {
  Track head{.first = track.first, .next = next, .first_of_blocks = track.first_of_blocks};
  for (Number begin = head.first_of_blocks; begin < next; begin += Track::kBlockSize) {
    const auto& block = track.blocks[head.blocks.size()];
    const auto size = static_cast<std::ptrdiff_t>(std::min(next - begin, Track::kBlockSize));
    head.blocks.push_back(size == std::ssize(*block)
                              ? block
                              : std::make_shared<Track::Block>(block->begin(), block->begin() + size));
  }
  if (omits_lasting_ranges) {
    head.date_ranges = std::make_shared<DateRanges>(date_ranges_ending_before(track, next));
  } else if (track.date_ranges) {
    auto ranges = std::make_shared<DateRanges>(*track.date_ranges);
    std::erase_if(*ranges, [&](const DateRange& range) { return range.number >= next; });
    head.date_ranges = std::move(ranges);
  }
  return head;
}

std::size_t bytes_below(const DateRanges& ranges, Number next) {
  std::size_t bytes = 0;
  for (const DateRange& range : ranges) {
    if (range.number < next) bytes += sizeof(range) + range.marker.line.size() + range.marker.id.size();
  }
  return bytes;
}

void describe_date_ranges(PageRef& leaf, const Event& event, const SealRule& rule) {
  std::size_t lasting_bytes = 0;
  for (std::size_t id = 0; id < leaf.tracks.size(); ++id) {
    const Track& track = *event.tracks[id];
    if (!track.date_ranges) continue;
    Extent& extent = leaf.tracks[id];
    const DateRanges ending = date_ranges_ending_before(track, extent.next);
    if (!ending.empty()) extent.first_ending_range = ending.front().number;
    lasting_bytes += bytes_below(*track.date_ranges, extent.next) - bytes_below(ending, extent.next);
  }
  leaf.omits_lasting_ranges = lasting_bytes > rule.lasting_range_bytes;
}

// Lowers the cuts to where a page may end, and says whether one is due. A page waits for a block of each
// track, so that tracks whose blocks end at different times share it.
bool fit_cuts(const Event& event, const SealRule& rule, std::vector<Number>& cuts) {
  Number least = kMostSlotsInPage;
  Number most = 0;
  for (std::size_t id = 0; id < cuts.size(); ++id) {
    const Track& track = *event.tracks[id];
    Number& cut = cuts[id];
    cut = std::clamp(cut, track.first_of_blocks, track.first_of_blocks + kMostSlotsInPage);
    if (!event.ended) cut -= (cut - track.first_of_blocks) % rule.slots;
    cut = std::max(cut, track.first);
    least = std::min(least, cut - track.first);
    most = std::max(most, cut - track.first);
  }
  return event.ended ? most > 0 : most >= 2 * rule.slots || (most > 0 && least >= rule.slots);
}

std::optional<PageRef> due_leaf(const Event& event, const Site& slowest, const SealRule& rule) {
  std::vector<Number> cuts = first_needed_live(event, slowest, event.ended ? 0s : rule.margin);
  if (!fit_cuts(event, rule, cuts)) return std::nullopt;
  // This reads all intervals, so it is asked last.
  std::ranges::transform(cuts, first_needed_by_mpd(event, slowest), cuts.begin(), std::ranges::min);
  if (!fit_cuts(event, rule, cuts)) return std::nullopt;

  PageRef ref{.index = next_page_index(event), .oldest = std::numeric_limits<Position>::max()};
  std::set<std::uint32_t> shared;
  for (std::size_t id = 0; id < cuts.size(); ++id) {
    const Track& track = *event.tracks[id];
    ref.tracks.push_back(extent_of(track, cuts[id]));
    if (track.has(track.first)) ref.oldest = std::min(ref.oldest, track.at(track.first).position);
    for (Number number = track.first; number < cuts[id]; ++number) {
      const Slot& slot = track.at(number);
      ref.added = std::max(ref.added, slot.added);
      ref.behind = std::max(ref.behind, slot.behind);
      if (const auto& decoding = slot.tracks_decoding()) {
        decoding->for_each_object(
            [&](const Object& object) { shared.insert(static_cast<std::uint32_t>(object.digest.prefix())); });
      }
    }
  }
  ref.shared.emplace(shared.begin(), shared.end());
  describe_date_ranges(ref, event, rule);
  return ref;
}

PageRef parent_of(std::span<const PageRef> children) {
  const PageRef& first = children.front();
  PageRef parent{
      .level = static_cast<std::uint8_t>(first.level + 1), .index = first.index, .oldest = first.oldest};
  std::set<std::uint32_t> shared;
  for (const PageRef& child : children) {
    parent.added = std::max(parent.added, child.added);
    parent.behind = std::max(parent.behind, child.behind);
    if (child.shared) shared.insert(child.shared->begin(), child.shared->end());
    for (std::size_t id = 0; id < child.tracks.size(); ++id) {
      const Extent& part = child.tracks[id];
      if (id == parent.tracks.size()) parent.tracks.push_back({part.first});
      Extent& whole = parent.tracks[id];
      whole = {whole.first,
               part.next,
               whole.span + part.span,
               std::min(whole.earliest, part.earliest),
               std::max(whole.latest, part.latest),
               whole.first_ending_range};
      if (const std::optional<Number> ending = part.first_ending_range)
        whole.first_ending_range = std::min(whole.first_ending_range.value_or(*ending), *ending);
    }
  }
  const bool are_listed =
      std::ranges::all_of(children, [](const PageRef& child) { return child.shared.has_value(); });
  if (are_listed && shared.size() <= kMostSharedListed) parent.shared.emplace(shared.begin(), shared.end());
  return parent;
}

}  // namespace

void Page::for_each_object(const std::function<void(const Object&)>& visit) const {
  for (const Track& track : tracks) track.for_each_object(visit);
  for (const PageRef& page : pages) visit(page.object);
}

std::optional<PageRef> due_page(const Event& event, const Site& slowest, const SealRule& rule) {
  // Levels fall from the oldest page to the newest.
  for (std::uint8_t level = 0; level < kHighestPageLevel; ++level) {
    const auto pages = std::ranges::equal_range(event.pages(), level, std::greater(), &PageRef::level);
    if (pages.size() >= rule.pages + kPageFanOut) return parent_of({pages.begin(), kPageFanOut});
  }
  return due_leaf(event, slowest, rule);
}

std::optional<Page> make_page(const Event& event, const PageRef& ref) {
  Page page;
  if (ref.level > 0) {
    const std::span<const PageRef> children = children_of(event, ref);
    page.pages.assign(children.begin(), children.end());
    return children.empty() ? std::nullopt : std::optional(std::move(page));
  }
  if (ref.tracks.size() > event.tracks.size()) return std::nullopt;
  for (std::size_t id = 0; id < ref.tracks.size(); ++id) {
    const Track& track = *event.tracks[id];
    if (ref.tracks[id].first != track.first || ref.tracks[id].next > track.next) return std::nullopt;
    page.tracks.push_back(head_of(track, ref.tracks[id].next, ref.omits_lasting_ranges));
  }
  return page;
}

std::string encode_page(Page page) {
  for (Track& track : page.tracks) leave_out_repeats(track);
  return codec::encode(page);
}

Result<Page> decode_page(std::string_view bytes, const PageRef& ref) {
  Result<Page> page = codec::decode<Page>(bytes);
  if (!page) return page;
  const std::size_t count = ref.tracks.size();
  const auto is_child = [&](const PageRef& child) {
    return child.level + 1 == ref.level && well_formed(child, count);
  };
  const auto fits = [&](const Track& track, const Extent& extent) {
    return well_formed(track, count) && track.first == extent.first && track.next == extent.next;
  };
  const bool is_sound = ref.level == 0
                            ? page->pages.empty() && std::ranges::equal(page->tracks, ref.tracks, fits)
                            : page->tracks.empty() && std::ranges::all_of(page->pages, is_child);
  if (!is_sound) return fail("page {} contradicts itself or the timeline", ref.index);
  for (Track& track : page->tracks) share_repeats(track);
  return page;
}

Extent extent_of(const Track& track, Number next) {
  Extent extent{track.first, next};
  for (Number number = track.first; number < next; ++number) {
    const Slot& slot = track.at(number);
    extent.span += slot.span();
    if (const std::optional<WallTime> time = slot.time()) {
      extent.earliest = std::min(extent.earliest, *time);
      extent.latest = std::max(extent.latest, *slot.end_time());
    }
  }
  return extent;
}

std::uint64_t leaves_in(const PageRef& page) {
  std::uint64_t leaves = 1;
  for (std::uint8_t level = 0; level < page.level; ++level) leaves *= kPageFanOut;
  return leaves;
}

std::uint64_t next_page_index(const Event& event) {
  return event.archive ? event.archive->back().index + leaves_in(event.archive->back()) : 0;
}

std::span<const PageRef> children_of(const Event& event, const PageRef& parent) {
  const std::span<const PageRef> all = event.pages();
  const std::span<const PageRef> rest(std::ranges::find(all, parent.index, &PageRef::index), all.end());
  const auto is_child = [&](const PageRef& page) {
    return page.level + 1 == parent.level && page.tracks.size() <= parent.tracks.size();
  };
  if (rest.size() < kPageFanOut || !std::ranges::all_of(rest.first(kPageFanOut), is_child)) return {};
  return rest.first(kPageFanOut);
}

}  // namespace tidewave::timeline
