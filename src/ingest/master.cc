#include "ingest/master.h"

#include <fmt/format.h>

#include <algorithm>

#include "hls/attributes.h"
#include "ingest/limits.h"
#include "ingest/rivals.h"

namespace tidewave::ingest {
namespace {

// The newest, but not from an origin whose stream is being refused, while there is another.
const OfferNote* chosen_offer(const ChannelDraft& channel) {
  const OfferNote* best = nullptr;
  std::pair<bool, StreamClock> best_rank;
  for (OriginIndex origin = 0; origin < kOrigins; ++origin) {
    const OfferNote* offer = channel.offer(origin);
    if (offer == nullptr) continue;
    const auto astray = [&](const TrackNote& track) { return is_astray(channel, track, origin); };
    const std::pair rank(std::ranges::none_of(channel.tracks, astray), offer->clock);
    if (best != nullptr && rank <= best_rank) continue;
    best = offer;
    best_rank = rank;
  }
  return best;
}

// A variant must not name a group that has no member.
std::string without_groups(const std::string& attributes, const std::set<std::string>& groups) {
  const auto parsed = hls::Attributes::parse(attributes);
  if (groups.empty() || !parsed) return attributes;
  std::vector<std::string_view> kept;
  for (const hls::Attribute& attribute : parsed->all) {
    if (!groups.contains(std::string(attribute.text))) kept.push_back(attribute.text);
  }
  return fmt::format("{}", fmt::join(kept, ","));
}

struct Available {
  timeline::Master master;
  bool complete = true;
};

Available available_part(ChannelDraft& channel, const Offering& offering) {
  Available part{{.lines = offering.lines}};
  const auto id_of = [&](const OfferedRendition& rendition) {
    const TrackNote* track = channel.track(rendition.path);
    return track == nullptr ? std::nullopt : track->id;
  };
  std::set<std::string> empty_groups;
  for (const OfferedRendition& alternative : offering.alternatives) empty_groups.insert(alternative.group);
  for (const OfferedRendition& alternative : offering.alternatives) {
    if (const auto id = id_of(alternative); id || alternative.path.empty()) {
      part.master.alternatives.push_back({id, alternative.attributes});
      empty_groups.erase(alternative.group);
    }
  }
  for (const OfferedRendition& variant : offering.variants) {
    if (const auto id = id_of(variant)) {
      part.master.variants.push_back(
          {*id, variant.bandwidth, without_groups(variant.attributes, empty_groups), variant.family});
    }
  }
  part.complete = part.master.alternatives.size() == offering.alternatives.size() &&
                  part.master.variants.size() == offering.variants.size();
  return part;
}

// For a packager that sends one media playlist and no master.
timeline::Master sole_variant(const timeline::Track& track) {
  double peak = 1;
  for (Number number = track.first; number < track.next; ++number) {
    const timeline::Slot& slot = track.at(number);
    peak = std::max(peak, 8.0 * slot.object.size / std::max(0.1, to_seconds(slot.duration)));
  }
  const auto bandwidth = static_cast<std::uint64_t>(peak);
  return {.variants = {{0, bandwidth, fmt::format("BANDWIDTH={}", bandwidth)}}};
}

}  // namespace

void note_offering(ChannelDraft& channel, const Offering& offering, const Stamp& stamp) {
  const OfferNote* before = channel.offer(stamp.origin);
  if (before != nullptr) {
    if (!stamp.follows(before->stamp)) return;
    if (before->offering == offering && chosen_offer(channel)->offering == offering) return;
  }
  channel.set_offer(stamp.origin, {offering, stamp, channel.now()});
  channel.note.master_stale = true;
}

void classify_tracks(ChannelDraft& channel) {
  const OfferNote* offer = channel.note.master_stale ? chosen_offer(channel) : nullptr;
  if (offer == nullptr) return;
  for (const OfferedRendition& variant : offer->offering.variants) {
    if (TrackNote* track = channel.track(variant.path)) {
      track->family = variant.family;
      track->bandwidth = variant.bandwidth;
    }
  }
}

std::optional<StreamClock> publish_master(ChannelDraft& channel, bool may_wait) {
  const timeline::Event* event = channel.event();
  if (event == nullptr || !channel.note.master_stale) return std::nullopt;
  const OfferNote* offer = chosen_offer(channel);
  Available part = offer == nullptr ? Available{.complete = false} : available_part(channel, offer->offering);
  const StreamClock deadline = channel.note.opened + kMasterPatience;
  if (!part.complete && may_wait && channel.now() < deadline) return deadline;

  channel.note.master_stale = false;
  if (part.master.variants.empty()) {
    if (event->master || event->tracks.size() != 1) return std::nullopt;
    part.master = sole_variant(*event->tracks.front());
  }
  if (!event->master || *event->master != part.master)
    channel.emit(timeline::SetMaster{std::move(part.master)});
  return std::nullopt;
}

}  // namespace tidewave::ingest
