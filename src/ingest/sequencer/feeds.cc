#include "ingest/sequencer/feeds.h"

#include <algorithm>
#include <array>

namespace tidewave::ingest::sequencer {
namespace {

// More changes of fate than a packager's playlist shows.
constexpr std::size_t kMostFates = 16;

// How long the next segment may take. One long entry cannot make that longer than viewers were told, nor can
// a tag that is far from the packager's segments.
Duration target_of(const Context& context, const Listing& listing) {
  std::array<Duration, 2> longest{};
  for (const PlaylistEntry& entry : listing.entries)
    longest = {std::max(longest[0], entry.duration), std::clamp(entry.duration, longest[1], longest[0])};
  const Duration tag = std::chrono::seconds(listing.rules.policy.target_duration);
  const timeline::Event* event = context.event();
  const bool is_plausible = tag <= std::min(2 * longest[0], kLongestAwaited);
  const Duration told = std::max<Duration>(
      event == nullptr ? tag : std::chrono::seconds(event->policy.target_duration), is_plausible ? tag : 0s);
  const Duration usual = listing.entries.size() == 1 ? std::min(longest[0], tag) : longest[1];
  return std::min(std::max(usual, std::min(std::max(longest[0], tag), told)), timeline::kLongestTarget);
}

// Every playlist repeats its date ranges, and may put a new one anywhere. Each is passed on once.
class NewDateRanges {
 public:
  explicit NewDateRanges(InputPlaylist& feed) : feed_(feed) {}

  void keep_in(std::vector<timeline::Marker>& markers) {
    std::erase_if(markers, [&](const timeline::Marker& marker) { return marker.until && !is_new(marker); });
  }
  // Those for which there is no room stay new, and are taken from a later playlist.
  void carry_from(const std::vector<timeline::Marker>& markers, std::size_t room) {
    for (const timeline::Marker& marker : markers) {
      if (!marker.until || !is_new(marker)) continue;
      if (feed_.carried.size() < room) {
        feed_.carried.push_back(marker);
      } else {
        seen_.erase(marker.checksum());
      }
    }
  }
  void remember() { feed_.date_ranges = std::move(seen_); }

 private:
  bool is_new(const timeline::Marker& marker) {
    return seen_.insert(marker.checksum()).second && !feed_.date_ranges.contains(marker.checksum());
  }

  InputPlaylist& feed_;
  std::set<std::uint64_t> seen_;
};

void carry(InputPlaylist& feed, timeline::Marker marker) {
  if (feed.carried.size() >= kMostMarkers) feed.carried.erase(feed.carried.begin());
  feed.carried.push_back(std::move(marker));
}

// Its slot cannot change, so the next one gets its tags.
void hear_late(InputPlaylist& feed, const PlaylistEntry& entry) {
  feed.unheard.reset();
  feed.owes_discontinuity |= entry.discontinuity;
  for (const timeline::Marker& marker : entry.markers) {
    if (!marker.until) carry(feed, marker);
  }
}

void note_fate(InputPlaylist& feed, Sequence from, Fate fate) {
  if (!feed.fates.empty() && feed.fates.rbegin()->second == fate) return;
  feed.fates[from] = fate;
  if (feed.fates.size() > kMostFates) feed.fates.erase(feed.fates.begin());
}

}  // namespace

Listing listing_of(const MediaPlaylist& playlist) {
  Listing listing{.first = playlist.first,
                  .ended = playlist.ended,
                  .rules = {playlist.policy, playlist.operator_ends && !playlist.all_sources_end,
                            playlist.locked_encoders, playlist.sources, playlist.all_sources_end},
                  .sender_has_more = playlist.sender_has_more};
  listing.entries.reserve(playlist.segments.size());
  for (const ListedSegment& each : playlist.segments)
    listing.entries.push_back({each.duration, each.date, each.markers, each.format, each.discontinuity,
                               each.gap, each.piece.value_or(0), each.after_hole});
  return listing;
}

void take_listing(const Context& context, InputPlaylist& feed, const Listing& stated) {
  std::optional<Listing> corrected;
  feed.overstated.erase(feed.overstated.begin(), feed.overstated.lower_bound(stated.first));
  for (const auto& [sequence, excess] : feed.overstated) {
    if (sequence >= stated.next()) break;
    if (!corrected) corrected = stated;
    Duration& length = corrected->entries[sequence - stated.first].duration;
    length = std::max<Duration>(length - excess, 0s);
  }
  const Listing& listing = corrected ? *corrected : stated;
  feed.own_numbers |= listing.own_numbers;
  feed.begins_run |= listing.begins_run;
  const std::optional<Sequence> newest = newest_sequence(feed);
  const Sequence last = listing.next() - 1;
  const bool is_current = listing.entries.empty() || last >= newest;
  Duration after{};
  Duration longest = 10ms;
  for (const PlaylistEntry& entry : listing.entries) {
    after += entry.duration;
    longest = std::max(longest, entry.duration);
  }
  const StreamClock came = std::min(listing.came, context.now());
  NewDateRanges ranges(feed);
  for (Sequence sequence = listing.first; sequence <= last; ++sequence) {
    const PlaylistEntry& entry = listing.entries[sequence - listing.first];
    after -= entry.duration;
    if (Pending* known = find(feed.pending, sequence)) known->made = std::min(known->made, came - after);
    if ((!feed.done || sequence > feed.done->sequence) && !feed.pending.contains(sequence)) {
      Pending& added =
          feed.pending[sequence] = {.entry = entry, .made = came - after, .since = context.now()};
      if (listing.spooled < came) added.spooled = listing.spooled - after;
      if (listing.sender) added.sender = {listing.sender->had - after, listing.sender->age};
      ranges.keep_in(added.entry.markers);
      if (entry.gap) feed.supplied = context.now();
    } else if (is_current) {
      if (sequence == feed.unheard) hear_late(feed, entry);
      ranges.carry_from(entry.markers, listing.ended ? kMostDateRanges : kMostMarkers);
    }
  }
  if (!is_current) return;
  if (!listing.entries.empty()) ranges.remember();
  if (!listing.entries.empty() && last > newest) {
    feed.fed = context.now();
    feed.usual = longest;
    feed.target = target_of(context, listing);
    const Duration tag = std::chrono::seconds(listing.rules.policy.target_duration);
    feed.promised = std::max(feed.target, std::min(std::max(longest, tag), kLongestAwaited));
    feed.ended.reset();
    feed.outlook.reset();
  }
  feed.outlook = std::max(feed.outlook, listing.outlook);
  if (!listing.ended) return;
  feed.ended = feed.ended.value_or(context.now());
  if (!feed.pending.empty()) feed.pending.rbegin()->second.last = true;
}

std::optional<Sequence> newest_sequence(const InputPlaylist& feed) {
  if (!feed.pending.empty()) return feed.pending.rbegin()->first;
  return feed.done ? std::optional(feed.done->sequence) : std::nullopt;
}

SegmentTimes mark_of(Sequence sequence, const Pending& pending) {
  SegmentTimes mark{sequence,
                    pending.start.value_or(0s),
                    pending.entry.duration,
                    {},
                    pending.entry.date,
                    pending.made,
                    pending.entry.discontinuity_sequence,
                    pending.spooled,
                    pending.sender,
                    pending.entry.after_hole};
  if (pending.segment && pending.segment->timing.is_known())
    mark.timestamp = pending.segment->timing.start_time();
  return mark;
}

std::optional<SegmentTimes> newest_mark(const InputPlaylist& feed) {
  const auto newest = std::find_if(feed.pending.rbegin(), feed.pending.rend(),
                                   [](const auto& each) { return each.second.start.has_value(); });
  if (newest != feed.pending.rend()) return mark_of(newest->first, newest->second);
  return feed.is_done_placed ? feed.done : std::nullopt;
}

std::optional<SegmentTimes> first_ready(const InputPlaylist& feed, Duration from) {
  for (const auto& [sequence, pending] : feed.pending) {
    if (!pending.is_ready()) continue;
    if (const SegmentTimes mark = mark_of(sequence, pending); mark.middle() >= from) return mark;
  }
  return std::nullopt;
}

void pop_entry(InputPlaylist& feed, Fate fate, bool keeps_markers) {
  auto node = feed.pending.extract(feed.pending.begin());
  Pending& pending = node.mapped();
  SegmentTimes mark = mark_of(node.key(), pending);
  const bool follows = feed.done && feed.done->sequence + 1 == mark.sequence;
  if (feed.done && !follows)
    note_fate(feed, feed.done->sequence + 1, fate == Fate::kListed ? Fate::kPassed : fate);
  note_fate(feed, mark.sequence, fate);
  // So that a step back in the timestamps shows across a lost segment.
  if (follows && !mark.timestamp && feed.done->timestamp && !pending.entry.discontinuity)
    mark.timestamp = *feed.done->timestamp + feed.done->duration;
  feed.done = mark;
  feed.owes_discontinuity |= pending.hands_on_tag;
  feed.is_done_placed = pending.start.has_value();
  for (timeline::Marker& marker : pending.entry.markers) {
    if (keeps_markers || marker.until) carry(feed, std::move(marker));
  }
}

}  // namespace tidewave::ingest::sequencer
