#include "origin/storage/torn_segments.h"

#include "cache/fetch/join_parts.h"

namespace tidewave::origin {

void TornSegments::follow(const timeline::State& state) {
  const timeline::State before = std::exchange(seen_, state);
  const timeline::State::Channels& earlier = before.channels();
  for (std::size_t nth = 0; const auto& [name, channel] : state.channels()) {
    if (const auto at = nth++; at < earlier.size() && earlier.nth(at)->second == channel) continue;
    for (const auto& event : channel->events) {
      if (event->policy.part_target == 0s) continue;
      for (const auto& track : event->tracks) {
        for (const auto& segment : track->parts) {
          if (!track->has(segment->number)) continue;
          const timeline::Slot& slot = track->at(segment->number);
          if (slot.torn || slot.object.holders == 0) join(*segment);
        }
      }
    }
  }
}

void TornSegments::join(const timeline::SegmentParts& segment) {
  const Digest whole = segment.joined().digest;
  if (store_.holds(whole) || !joining_.insert(whole).second) return;
  const auto get_part = [&](std::size_t index, const cache::GotBody& got) {
    const Found tell = [got](const std::optional<VerifiedBody>& body) {
      body ? got(*body) : got(fail("no origin has the part"));
    };
    const Digest part = segment.parts[index].object.digest;
    store_.get(part, Disk::Lane::kLiveRead, [this, part, tell](const std::optional<VerifiedBody>& body) {
      body ? tell(body) : fetcher_.fetch(part, /*urgent=*/true, tell);
    });
  };
  cache::join_parts(whole, segment.parts.size(), get_part, [this, whole](const Result<VerifiedBody>& body) {
    const auto done = [this, whole](const Result<>& stored) {
      joining_.erase(whole);
      if (!stored) seen_ = {};
    };
    body ? store_.put(*body, Disk::Lane::kPublish, done) : done(fail(body.error()));
  });
}

}  // namespace tidewave::origin
