#include "timeline/archive.h"

#include <algorithm>
#include <numeric>

#include "timeline/date_ranges.h"
#include "timeline/gaps.h"
#include "timeline/lowering.h"

namespace tidewave::timeline {
namespace {

// Calls `visit` for the leaves that are `wanted`, and whose parents are, from the oldest until it gives true.
template <class Wanted, class Visit>
bool find_leaf(std::span<const PageRef> refs, const PageSource& pages, const Wanted& wanted,
               const Visit& visit) {
  return std::ranges::any_of(refs, [&](const PageRef& ref) {
    if (!wanted(ref)) return false;
    if (ref.level == 0) return static_cast<bool>(visit(ref));
    const Page* page = pages(ref);
    return page != nullptr && find_leaf(page->pages, pages, wanted, visit);
  });
}

// For a search that wants only the first match: it asks for no more pages once one was not at hand.
PageSource until_first_miss(const PageSource& pages, bool& has_missed) {
  return [&pages, &has_missed](const PageRef& ref) {
    const Page* page = has_missed ? nullptr : pages(ref);
    has_missed = page == nullptr;
    return page;
  };
}

// The first number from `from` on whose slot `matches`. `may_match` rules out extents.
template <class MayMatch, class Matches>
std::optional<Number> find_slot(const Event& event, TrackId id, Number from, const PageSource& pages,
                                const MayMatch& may_match, const Matches& matches) {
  std::optional<Number> found;
  const auto search = [&](const Track& track) {
    for (Number number = std::max(from, track.first); number < track.next && !found; ++number) {
      if (matches(track.at(number))) found = number;
    }
    return found.has_value();
  };
  const auto wanted = [&](const PageRef& ref) {
    return id < ref.tracks.size() && ref.tracks[id].next > from && may_match(ref.tracks[id]);
  };
  const bool is_sealed = find_leaf(event.pages(), pages, wanted, [&](const PageRef& leaf) {
    const Page* page = pages(leaf);
    return page != nullptr && search(page->tracks[id]);
  });
  if (!is_sealed) search(*event.tracks[id]);
  return found;
}

// Puts a track together from parts that follow each other.
class TrackJoiner {
 public:
  void add(const Track& part) {
    if (has_begun_ && part.first != track_.next) return;
    if (part.date_ranges) {
      std::ranges::copy_if(*part.date_ranges, std::back_inserter(ranges_),
                           [&](const DateRange& range) { return !has_begun_ || range.number >= part.first; });
    }
    if (!std::exchange(has_begun_, true)) {
      track_ = part;
      return;
    }
    // A part's first block also has the slots before its first number, so it replaces a block that was cut.
    const Number whole_blocks = (part.first_of_blocks - track_.first_of_blocks) / Track::kBlockSize;
    if (part.first_of_blocks < track_.first_of_blocks ||
        part.first_of_blocks != track_.first_of_blocks + whole_blocks * Track::kBlockSize)
      return;
    track_.blocks.resize(whole_blocks);
    track_.blocks.insert(track_.blocks.end(), part.blocks.begin(), part.blocks.end());
    track_.next = part.next;
  }

  std::shared_ptr<const Track> finish(const Track& live) {
    if (!has_begun_) track_ = {live.first, live.first, live.first};
    track_.date_ranges = ranges_.empty() ? nullptr : std::make_shared<DateRanges>(std::move(ranges_));
    track_.raised_from = live.raised_from;
    return std::make_shared<Track>(std::move(track_));
  }

 private:
  bool has_begun_ = false;
  Track track_;
  DateRanges ranges_;
};

// Of the leaves from index `from` to index `through`. The slots that are not sealed count as one more.
Event joined(const Event& event, std::uint64_t from, std::uint64_t through, const PageSource& pages) {
  std::vector<TrackJoiner> tracks(event.tracks.size());
  const auto wanted = [&](const PageRef& ref) {
    return ref.index <= through && from < ref.index + leaves_in(ref);
  };
  find_leaf(event.pages(), pages, wanted, [&](const PageRef& leaf) {
    const Page* page = pages(leaf);
    for (std::size_t id = 0; page != nullptr && id < page->tracks.size(); ++id)
      tracks[id].add(page->tracks[id]);
    return false;
  });
  Event whole = event;
  whole.archive = nullptr;
  for (std::size_t id = 0; id < tracks.size(); ++id) {
    if (through >= next_page_index(event)) tracks[id].add(*event.tracks[id]);
    whole.tracks[id] = tracks[id].finish(*event.tracks[id]);
  }
  return whole;
}

bool may_share(const PageRef& ref, const ObjectName& name) {
  return name.track < ref.tracks.size() &&
         (!ref.shared ||
          std::ranges::binary_search(*ref.shared, static_cast<std::uint32_t>(name.checksum_prefix)));
}

std::optional<Located> locate_page(std::span<const PageRef> refs, const ObjectName& name,
                                   const PageSource& pages) {
  const auto later = std::ranges::upper_bound(refs, name.number.value_or(0), {}, &PageRef::index);
  if (later == refs.begin()) return std::nullopt;
  const PageRef& ref = *std::prev(later);
  if (name_of(ref) == name) return location_of(ref);
  const Page* page = ref.level > name.track ? pages(ref) : nullptr;
  return page == nullptr ? std::nullopt : locate_page(page->pages, name, pages);
}

std::vector<Extent> needed_for_playlist(const Event& event, TrackId track, Number first, Number next) {
  first -= std::min(first, kPlaylistContext);
  next += std::min(kNoEnd - next, kPlaylistContext);
  const std::uint64_t needed = lowering_sources(event, track) | std::uint64_t{1} << track;
  std::vector<Extent> tracks(event.tracks.size());
  for (std::size_t id = 0; id < tracks.size(); ++id) {
    if ((needed >> id & 1) != 0) tracks[id] = {first, next};
  }
  return tracks;
}

// By index, as joined() takes them.
struct Leaves {
  std::uint64_t from = 0;
  std::uint64_t through = 0;
  bool omit_ranges = false;
};

Leaves leaves_with(const Event& event, std::span<const Extent> tracks, const PageSource& pages) {
  const auto has_some = [&](std::size_t id, const auto& numbers) {
    return std::max(tracks[id].first, numbers.first) < std::min(tracks[id].next, numbers.next);
  };
  const auto wanted = [&](const PageRef& ref) {
    for (std::size_t id = 0; id < ref.tracks.size(); ++id) {
      if (has_some(id, ref.tracks[id])) return true;
    }
    return false;
  };
  const std::uint64_t live = next_page_index(event);
  Leaves leaves{live, live};
  find_leaf(event.pages(), pages, wanted, [&](const PageRef& leaf) {
    leaves = {std::min(leaves.from, leaf.index), leaf.index, leaves.omit_ranges || leaf.omits_lasting_ranges};
    return false;
  });
  for (std::size_t id = 0; id < event.tracks.size(); ++id) {
    if (has_some(id, *event.tracks[id])) leaves.through = live;
  }
  return leaves;
}

// The track's date ranges below `next` that were still in the state when the leaf `from` was sealed, or came
// later.
DateRanges gather_date_ranges(const Event& event, std::size_t id, std::uint64_t from, Number next,
                              const PageSource& pages) {
  std::vector<const DateRange*> ranges;
  const auto take_from = [&](const Track& track) {
    if (!track.date_ranges) return;
    for (const DateRange& range : *track.date_ranges) {
      if (range.number < next) ranges.push_back(&range);
    }
  };
  const auto wanted = [&](const PageRef& ref) {
    return from < ref.index + leaves_in(ref) && id < ref.tracks.size() &&
           ref.tracks[id].first_ending_range.value_or(kNoEnd) < next;
  };
  find_leaf(event.pages(), pages, wanted, [&](const PageRef& leaf) {
    if (const Page* page = pages(leaf)) take_from(page->tracks[id]);
    return false;
  });
  take_from(*event.tracks[id]);
  return merged(std::move(ranges));
}

}  // namespace

Event excerpt(const Event& event, TrackId track, Number first, Number next, const PageSource& pages) {
  return excerpt(event, needed_for_playlist(event, track, first, next), pages);
}

Event excerpt(const Event& event, std::span<const Extent> tracks, const PageSource& pages) {
  const Leaves leaves = leaves_with(event, tracks, pages);
  Event part = joined(event, leaves.from, leaves.through, pages);
  for (std::size_t id = 0; leaves.omit_ranges && id < part.tracks.size(); ++id) {
    if (tracks[id].first >= tracks[id].next) continue;
    auto track = std::make_shared<Track>(*part.tracks[id]);
    const Number next = leaves.through < next_page_index(event) ? track->next : kNoEnd;
    track->date_ranges =
        std::make_shared<DateRanges>(gather_date_ranges(event, id, leaves.from, next, pages));
    part.tracks[id] = std::move(track);
  }
  return part;
}

bool may_be_archived(const Event& event, const ObjectName& name) {
  if (!event.archive) return false;
  if (name.format == Format::kPage) return name.number >= event.archive->front().index;
  if (name.track >= event.tracks.size()) return false;
  if (name.number)
    return event.oldest_number(name.track) <= *name.number &&
           *name.number < event.tracks[name.track]->first + kMostRepeats;
  return std::ranges::any_of(event.pages(), [&](const PageRef& ref) { return may_share(ref, name); });
}

Archived find_archived(const Event& event, const ObjectName& name, const PageSource& pages) {
  if (!may_be_archived(event, name)) return {event};
  if (name.format == Format::kPage) return {event, locate_page(event.pages(), name, pages)};
  Archived found{event};
  const auto look_in = [&](Event part) {
    found.located = locate(part, name);
    if (found.located)
      found.located->behind_live += event.tracks[name.track]->next - part.tracks[name.track]->next;
    found.excerpt = std::move(part);
    return found.located.has_value();
  };
  if (name.number) {
    const Leaves leaves =
        leaves_with(event, needed_for_playlist(event, name.track, *name.number, *name.number + 1), pages);
    look_in(joined(event, leaves.from, leaves.through, pages));
    return found;
  }
  bool has_missed = false;
  const PageSource one_by_one = until_first_miss(pages, has_missed);
  find_leaf(
      event.pages(), one_by_one, [&](const PageRef& ref) { return may_share(ref, name); },
      [&](const PageRef& leaf) {
        return one_by_one(leaf) == nullptr || look_in(joined(event, leaf.index, leaf.index, pages));
      });
  return found;
}

ObjectName name_of(const PageRef& page) {
  return ObjectName::of(page.level, page.index, page.object);
}

Located location_of(const PageRef& page) {
  return {page.object, page.sealed, kNoEnd};
}

SlotFinder::SlotFinder(const Event& event, const PageSource& pages)
    : event_(event), pages_(until_first_miss(pages, has_missed_)) {}

const Page* SlotFinder::leaf_with(TrackId track, Number number) {
  if (number >= event_.tracks[track]->first) return nullptr;
  const auto has_it = [&](const auto& page) {
    return track < page.tracks.size() && page.tracks[track].first <= number &&
           number < page.tracks[track].next;
  };
  if (last_leaf_ != nullptr && has_it(*last_leaf_)) return last_leaf_;
  last_leaf_ = nullptr;
  find_leaf(event_.pages(), pages_, has_it, [&](const PageRef& leaf) {
    last_leaf_ = pages_(leaf);
    return true;
  });
  return last_leaf_;
}

const Slot& SlotFinder::at(TrackId track, Number number) {
  static const Slot missed;
  if (event_.tracks[track]->has(number)) return event_.tracks[track]->at(number);
  const Page* leaf = leaf_with(track, number);
  has_missed_ |= leaf == nullptr;
  return leaf == nullptr ? missed : leaf->tracks[track].at(number);
}

std::optional<Number> SlotFinder::first_overlapping(TrackId track, Number from, const TimeRange& range) {
  return find_slot(
      event_, track, from, pages_,
      [&](const Extent& extent) { return extent.earliest < range.end && extent.latest > range.start; },
      [&](const Slot& slot) {
        return slot.time() && slot.time() < range.end && slot.end_time() > range.start;
      });
}

Number SlotFinder::number_beside(TrackId track, Number number, TrackId other) {
  const Page* leaf = leaf_with(track, number);
  if (leaf == nullptr) return event_.tracks[other]->next;
  if (other >= leaf->tracks.size()) return event_.oldest_number(other);
  return std::midpoint(leaf->tracks[other].first, leaf->tracks[other].next);
}

}  // namespace tidewave::timeline
