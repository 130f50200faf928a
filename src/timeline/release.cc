#include "timeline/release.h"

#include <algorithm>
#include <limits>
#include <protozero/buffer_string.hpp>
#include <protozero/varint.hpp>

namespace tidewave::timeline {
namespace {

// The site's playlists list no slot of a later position.
Number end_at(const Track& track, Position through) {
  Number end = track.next;
  while (end > track.first && track.at(end - 1).position > through) --end;
  return end;
}

// Whether `matches` holds for the position of any slot that some site has yet to be given.
bool any_unreleased(const State& state, const auto& matches) {
  const Site slowest = slowest_site(state);
  for (const auto& [name, channel] : state.channels()) {
    const Position through = released_through(channel->newest(), slowest);
    for (const auto& track : channel->newest().tracks) {
      for (Number number = end_at(*track, through); number < track->next; ++number) {
        if (matches(track->at(number).position)) return true;
      }
    }
  }
  return false;
}

// Each lag is a varint: 0 for no change, or else one more than the distance from `through`. Sites after the
// last have no lag.
Result<std::vector<Position>> unpack_lags(const Release& change, std::size_t sites) {
  std::vector<Position> positions(sites, change.through);
  const char* next = change.lags.data();
  const char* const end = next + change.lags.size();
  try {
    for (auto site = positions.begin(); site != positions.end() && next != end; ++site) {
      const std::uint64_t lag = protozero::decode_varint(&next, end);
      *site = lag == 0 ? 0 : change.through - std::min(change.through, lag - 1);
    }
  } catch (const protozero::exception&) {
    return fail("the release is malformed");
  }
  if (next != end) return fail("the release has more sites than the timeline");
  return positions;
}

void number_new_sites(Releases& releases, const Release& change) {
  std::shared_ptr<Releases::Numbers> numbers;
  for (const auto& [name, position] : change.held) {
    if (name.empty() || releases.numbers->contains(name)) continue;
    if (!numbers) releases.numbers = numbers = std::make_shared<Releases::Numbers>(*releases.numbers);
    numbers->emplace(name, releases.sites.size());
    releases.sites.push_back(releases.through);
  }
}

bool fits(const ChannelRelease& one, const Releases& releases) {
  return !one.sites.empty() && std::ranges::is_sorted(one.sites) && one.sites.back() < releases.sites.size();
}

bool is_ahead(const ChannelRelease& one, const Releases& releases) {
  return std::ranges::any_of(one.sites, [&](SiteNumber site) { return releases.sites[site] < one.through; });
}

}  // namespace

Site slowest_site(const State& state) {
  const Releases& releases = state.released();
  return {.released = releases.sites.empty() ? releases.through : std::ranges::min(releases.sites)};
}

Position released_through(const Event& event, const Site& site) {
  if (!event.policy.awaits_release) return std::numeric_limits<Position>::max();
  return std::max(site.released_on(event.channel), event.releases.empty() ? 0 : event.releases.back());
}

Number released_end(const Event& event, TrackId track, const Site& site) {
  return end_at(*event.tracks[track], released_through(event, site));
}

const Slot* newest_released(const Event& event, const Site& site) {
  const Position through = released_through(event, site);
  const Slot* newest = nullptr;
  for (const auto& track : event.tracks) {
    const Number last = end_at(*track, through) - 1;
    if (track->has(last) && (newest == nullptr || track->at(last).position > newest->position))
      newest = &track->at(last);
  }
  return newest;
}

bool is_all_released(const Event& event, const Site& site) {
  const Position through = released_through(event, site);
  return std::ranges::all_of(event.tracks,
                             [through](const auto& track) { return end_at(*track, through) == track->next; });
}

WallTime published_at(const Event& event, const Slot& slot) {
  StreamClock last = slot.added;
  for (const auto& track : event.tracks) {
    if (!track->blocks.empty()) last = std::max(last, track->newest().added);
  }
  return event.last_published - (last - slot.added);
}

bool has_unreleased(const State& state) {
  return any_unreleased(state, [](Position /*slot*/) { return true; });
}

bool releases_any(const State& state, const Releases& before, const Release& change) {
  const Result<Releases> after = merged(before, change);
  if (!after) return false;
  for (const ChannelRelease& one : change.channels) {
    const auto lacks_it = [&](SiteNumber site) {
      return before.site(site).released_on(one.channel) < one.through;
    };
    if (std::ranges::any_of(one.sites, lacks_it)) return true;
  }
  std::vector<std::pair<Position, Position>> steps{{before.through, after->through}};
  for (SiteNumber site = 0; site < after->sites.size(); ++site) {
    if (const Position from = before.site(site).released; from < after->sites[site])
      steps.emplace_back(from, after->sites[site]);
  }
  return any_unreleased(state, [&](Position slot) {
    return std::ranges::any_of(steps,
                               [slot](const auto& step) { return step.first < slot && slot <= step.second; });
  });
}

std::string pack_lags(Position through, std::span<const Position> sites) {
  while (!sites.empty() && sites.back() >= through) sites = sites.first(sites.size() - 1);
  std::string lags;
  for (const Position position : sites)
    protozero::add_varint_to_buffer(&lags, position == 0 ? 0 : 1 + through - std::min(through, position));
  return lags;
}

Result<Releases> merged(Releases releases, const Release& change) {
  number_new_sites(releases, change);
  auto positions = unpack_lags(change, releases.sites.size());
  if (!positions) return fail(positions.error());
  for (const auto& [name, position] : change.held) {
    if (!name.empty()) (*positions)[releases.numbers->at(name)] = std::min(position, change.through);
  }
  std::ranges::transform(releases.sites, *positions, releases.sites.begin(), std::ranges::max);
  releases.through = std::max(releases.through, change.through);

  std::vector<ChannelRelease>& channels = releases.channels;
  for (const ChannelRelease& one : change.channels) {
    if (!fits(one, releases)) return fail("the release of {} has sites that the timeline lacks", one.channel);
    channels.insert(std::ranges::upper_bound(channels, one.channel, {}, &ChannelRelease::channel), one);
  }
  std::erase_if(channels, [&](const ChannelRelease& one) { return !is_ahead(one, releases); });
  return releases;
}

bool well_formed(const Releases& releases) {
  const auto has_position = [&](const auto& site) { return site.second < releases.sites.size(); };
  return releases.numbers && std::ranges::all_of(*releases.numbers, has_position) &&
         std::ranges::is_sorted(releases.channels, {}, &ChannelRelease::channel) &&
         std::ranges::all_of(releases.channels, [&](const auto& one) { return fits(one, releases); });
}

}  // namespace tidewave::timeline
