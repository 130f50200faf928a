#include "timeline/expiry.h"

#include <algorithm>
#include <limits>
#include <set>

#include "timeline/gaps.h"
#include "timeline/live_window.h"
#include "timeline/lowering.h"
#include "timeline/release.h"

namespace tidewave::timeline {
namespace {

// Edges list a version a little after its entry was stamped, and the packager's reply comes later too.
constexpr Duration kSlack = 10s;

// The least stream time that is sure to cover the retention, though a proposer's clock may run fast.
Duration retention(const Policy& policy) {
  return policy.retention * 11 / 10 + kSlack;
}

// How long a segment stays after it left the longest playlist.
Duration grace(const Policy& policy) {
  return policy.listed_span(true) + 2 * std::chrono::seconds(policy.target_duration) + kSlack;
}

// Tracks whose playlists may list each other's segments, and so must keep the same numbers.
struct Group {
  std::set<std::uint32_t> families;
  std::vector<TrackId> ids;
  std::vector<const Track*> tracks;
};

std::vector<Group> groups_of(const Event& event) {
  std::vector<Group> groups;
  for (std::size_t id = 0; id < event.tracks.size(); ++id) {
    const Track& track = *event.tracks[id];
    Group joined{{}, {static_cast<TrackId>(id)}, {&track}};
    if (track.first == track.next) joined.families.insert(0);
    for (Number number = track.first; number < track.next; ++number)
      joined.families.insert(track.at(number).placement.family);
    const auto is_apart = [&](const Group& group) {
      return std::ranges::none_of(group.families,
                                  [&](auto family) { return joined.families.contains(family); });
    };
    const auto related = std::stable_partition(groups.begin(), groups.end(), is_apart);
    for (auto group = related; group != groups.end(); ++group) {
      joined.families.merge(group->families);
      joined.ids.insert(joined.ids.end(), group->ids.begin(), group->ids.end());
      joined.tracks.insert(joined.tracks.end(), group->tracks.begin(), group->tracks.end());
    }
    groups.erase(related, groups.end());
    groups.push_back(std::move(joined));
  }
  return groups;
}

// The first number that some track had not reached by `time`.
Number reached_by(const Group& group, StreamClock time) {
  Number slowest = std::numeric_limits<Number>::max();
  for (const Track* track : group.tracks) {
    Number number = track->first;
    while (number < track->next && track->at(number).added <= time) ++number;
    slowest = std::min(slowest, number);
  }
  return slowest;
}

// No playlist that reaches `next` begins below the result, whichever tracks it takes its entries from.
Number lowest_listed(const Group& group, const Policy& policy, Duration span, Number next, Number oldest) {
  Number backlog = next;
  for (const Track* track : group.tracks)
    backlog = std::min(backlog, first_of_backlog(*track, next, policy.target_duration));
  while (next > oldest && span > Duration::zero()) {
    --next;
    Duration shortest = span;
    for (const Track* track : group.tracks) {
      if (track->has(next)) shortest = std::min(shortest, track->at(next).span());
    }
    span -= shortest;
  }
  return std::min(next, backlog);
}

// How a gap is shown depends on the slots before it, so those stay for as long as it does.
Number kept_for_gaps(const Group& group, Number first) {
  for (Number number = first; number < first + kMostRepeats; ++number) {
    const auto has_gap = [&](const Track* track) {
      return track->has(number) && track->at(number).kind == Slot::Kind::kGap;
    };
    if (std::ranges::any_of(group.tracks, has_gap)) return number - std::min(number, kMostRepeats);
  }
  return first;
}

// A playlist reaches back beyond its window for the gaps and closing segments that it has held. It finds
// where they begin by the slot before them, so that stays too.
Number kept_for_held(const Group& group, Number first) {
  const auto may_be_held = [&](Number number) {
    return std::ranges::any_of(group.tracks, [&](const Track* track) {
      return track->has(number) &&
             (track->at(number).kind == Slot::Kind::kGap || track->at(number).placement.closing);
    });
  };
  const Number lowest = first - std::min(first, kPlaylistContext);
  while (first > lowest && may_be_held(first - 1)) --first;
  const Number before = first > 0 && may_be_held(first) ? first - 1 : first;
  return std::min(before, kept_for_gaps(group, first));
}

// No playlist of the group ends before this number, at any site.
Number listed_by_all(const Event& event, const Group& group, const Site& slowest) {
  Number next = std::numeric_limits<Number>::max();
  for (const TrackId id : group.ids)
    next = std::min(next, listable_end(event, id, released_end(event, id, slowest)));
  return next;
}

std::vector<Trim> due_trims(const Event& event, const Policy& policy, const Site& slowest,
                            StreamClock clock) {
  const std::vector<Group> groups = groups_of(event);
  std::vector<Trim> due;
  for (const Group& group : groups) {
    const Number oldest = (*std::ranges::min_element(group.tracks, {}, &Track::first))->first;
    const Number retained = reached_by(group, clock - retention(policy));
    const Number next =
        std::min(reached_by(group, clock - grace(policy)), listed_by_all(event, group, slowest));
    const Number listed = lowest_listed(group, policy, policy.listed_span(true), next, oldest);
    const Number first = kept_for_held(group, std::min(retained, listed));
    if (first > oldest) {
      due.push_back({event.id, first, groups.size() > 1 ? group.ids : std::vector<TrackId>()});
    }
  }
  return due;
}

// How many of the oldest pages lay wholly before the track's longest playlist at `time`.
std::size_t pages_unlisted_by(const Event& event, TrackId id, const Policy& policy, StreamClock time) {
  const Track& track = *event.tracks[id];
  // How a gap is shown depends on the slots before it.
  const Duration context = kMostRepeats * std::chrono::seconds(policy.target_duration);
  Duration followed_by = -context;
  StreamClock newest{};
  for (Number number = track.first; number < track.next && track.at(number).added <= time; ++number) {
    followed_by += track.at(number).span();
    newest = track.at(number).added;
  }
  const std::span<const PageRef> pages = event.pages();
  std::size_t count = pages.size();
  for (std::size_t index = count; index-- > 0 && id < pages[index].tracks.size();) {
    const PageRef& page = pages[index];
    if (followed_by < policy.listed_span(true) ||
        is_kept_as_backlog(page.behind, newest - page.added, followed_by, policy.target_duration))
      count = index;
    if (page.added > time) continue;
    followed_by += page.tracks[id].span;
    newest = std::max(newest, page.added);
  }
  return count;
}

// A page holds all tracks, so one that has stopped for good must not keep the others' segments for ever.
std::size_t due_pages(const Event& event, const Policy& policy, StreamClock clock) {
  const std::span<const PageRef> pages = event.pages();
  std::size_t count = 0;
  while (count < pages.size() && pages[count].added <= clock - retention(policy)) ++count;
  StreamClock newest{};
  for (const auto& track : event.tracks) {
    if (!track->blocks.empty()) newest = std::max(newest, track->newest().added);
  }
  for (TrackId id = 0; count > 0 && std::size_t{id} < event.tracks.size(); ++id) {
    const Track& track = *event.tracks[id];
    if (!track.blocks.empty() && track.newest().added > newest - grace(policy))
      count = std::min(count, pages_unlisted_by(event, id, policy, clock - grace(policy)));
  }
  return count;
}

std::optional<ForgetCeilings> due_ceilings(const State& state) {
  Position oldest = state.position() + 1;
  for (const auto& [name, channel] : state.channels()) {
    for (const auto& event : channel->events) oldest = std::min(oldest, event->oldest_position());
  }
  const bool is_due = std::ranges::any_of(state.ceiling_steps(), [&](const auto& site) {
    return needed_from(*site.second, oldest).size() < site.second->size();
  });
  return is_due ? std::optional(ForgetCeilings{oldest}) : std::nullopt;
}

}  // namespace

std::vector<Number> first_needed_live(const Event& event, const Site& slowest, Duration margin) {
  std::vector<Number> firsts(event.tracks.size());
  for (const Group& group : groups_of(event)) {
    const Number oldest = (*std::ranges::min_element(group.tracks, {}, &Track::first))->first;
    const Number next = listed_by_all(event, group, slowest);
    const Duration span = event.policy.listed_span(false);
    const Number listed = lowest_listed(group, event.policy, span, next, oldest);
    const Number first = std::min(listed - std::min(listed, kPlaylistContext),
                                  lowest_listed(group, event.policy, span + margin, next, oldest));
    for (const TrackId id : group.ids) firsts[id] = std::max(first, event.tracks[id]->first);
  }
  return firsts;
}

Duration playable_for(const Policy& policy) {
  return std::max(policy.retention, policy.listed_span(true) * 19 / 10);
}

std::vector<Change> due_expiry(const State& state, StreamClock clock,
                               const std::function<bool(std::size_t)>& is_swept,
                               const std::function<Duration(std::string_view, EventId)>& raised_retention) {
  std::vector<Change> due;
  if (const auto ceilings = !is_swept || is_swept(0) ? due_ceilings(state) : std::nullopt)
    due.push_back({"", *ceilings});
  const Site slowest = slowest_site(state);
  std::size_t nth = 0;
  for (const auto& [name, channel] : state.channels()) {
    if (is_swept && !is_swept(nth++)) continue;
    for (const auto& event : channel->events) {
      Policy policy = event->policy;
      if (raised_retention) policy.retention = std::max(policy.retention, raised_retention(name, event->id));
      const Duration afterlife = std::max(retention(policy), grace(policy));
      if (event->ended && clock - *event->ended >= afterlife) {
        due.push_back({name, ForgetEvent{event->id}});
      } else if (event->archive) {
        if (const std::size_t count = due_pages(*event, policy, clock); count > 0)
          due.push_back({name, ForgetPages{event->id, static_cast<std::uint32_t>(count)}});
      } else {
        for (Trim& trim : due_trims(*event, policy, slowest, clock)) due.push_back({name, std::move(trim)});
      }
    }
  }
  return due;
}

}  // namespace tidewave::timeline
