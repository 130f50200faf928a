#include "edge/object_desk.h"

#include <utility>

namespace tidewave::edge {
namespace {

constexpr timeline::Number kNearLive = 4;  // Players join three segments behind.
constexpr Duration kKeptReadyFor = 3s;

constexpr Duration kRationingDelay = 400ms;
constexpr std::size_t kLatelyAskedSlots = 1 << 14;

// A viewer gets an error only when its player must long since have given up.
constexpr Duration kLongestWait = cache::SegmentCache::kKeepTrying;
constexpr Duration kRetryDelay = 250ms;

bool near_live(const timeline::Located& located) {
  return located.behind_live < kNearLive;
}

// On a full link, those with the least in their buffers go first: viewers who have lost time on another edge,
// and then those who are not at the newest segment.
Duration head_start(Delivery::Stage stage, const timeline::Located& located) {
  if (!near_live(located) || stage == Delivery::Stage::kStarting) return 0s;
  if (stage == Delivery::Stage::kFailingOver) return 3s;
  return located.behind_live > 0 ? 1500ms : 0s;
}

std::string_view cache_status(cache::Lookup lookup) {
  if (lookup == cache::Lookup::kHit) return "hit";
  return lookup == cache::Lookup::kMiss ? "fwd=uri-miss" : "fwd=uri-miss; collapsed";
}

}  // namespace

void ObjectDesk::serve(Visit& visit, Instant now) {
  const timeline::Event* event = hall_.gate.newest().event(visit.where.channel, visit.where.event);
  const auto located = event == nullptr ? std::nullopt : timeline::locate(*event, visit.object);
  if (!located) return serve_unknown(visit);
  if (put_off(visit, *located, now)) return hall_.hold(visit, visit.waiting_for.value_or(Wait::kRationing));

  hall_.sight(visit, *event);
  const auto ready = ready_.find(located->object.digest);
  if (ready == ready_.end()) return await(visit, *located);
  if (near_live(*located)) ready->second.used_at = now;
  hall_.meters.hit();
  send(visit, ready->second.replies.reply(visit.wishes), *located, now);
}

// Another edge may have listed it already, unless a fresh enough refresh says otherwise.
void ObjectDesk::serve_unknown(Visit& visit) {
  if (hall_.gate.floor(hall_.delta(visit.where.channel), visit.arrived) == nullptr) {
    return hall_.hold(visit, Wait::kGate);
  }
  hall_.answer(visit,
               absent_reply(hall_.gate.newest().event(visit.where.channel, visit.where.event), visit.object));
}

// Under pressure, rewinds and repeats wait a little. That slows their senders, and live requests go first.
bool ObjectDesk::put_off(Visit& visit, const timeline::Located& located, Instant now) {
  if (visit.put_off_until) return now < *visit.put_off_until;
  if (!hall_.stance.rationing) return false;
  lately_asked_.resize(kLatelyAskedSlots);
  const std::uint64_t mark = visit.session ^ visit.object.checksum_prefix;
  const bool is_repeat = std::exchange(lately_asked_[mark % kLatelyAskedSlots], mark) == mark;
  if (!is_repeat && located.behind_live < cache::Wanted::kLiveSegments) return false;
  visit.put_off_until = now + kRationingDelay;
  return true;
}

void ObjectDesk::await(Visit& visit, const timeline::Located& located) {
  const cache::Wanted wanted{visit.where.channel, visit.where.event, visit.object, located};
  std::vector<Visit>& waiting = awaited_[wanted.digest()];
  waiting.push_back(std::move(visit));
  if (waiting.size() > 1) return;
  fetch_(wanted, [this, located](const Result<VerifiedBody>& body, cache::Lookup lookup) {
    on_fetched(located, body, lookup);
  });
}

void ObjectDesk::on_fetched(const timeline::Located& located, const Result<VerifiedBody>& body,
                            cache::Lookup lookup) {
  const Instant now = hall_.loop.now();
  std::vector<Visit> waiting = std::move(awaited_.extract(located.object.digest).mapped());
  if (!body) {
    for (Visit& visit : waiting) {
      visit.put_off_until = now + kRetryDelay;
      if (now - visit.arrived < kLongestWait) {
        hall_.hold(visit, Wait::kFill);
      } else {
        hall_.answer(visit, error_reply(503, "no shield has given this segment", "Retry-After: 1\r\n"));
      }
    }
    return;
  }

  const timeline::Format format = located.object.format;
  if (near_live(located)) ready_.emplace(located.object.digest, Ready{{*body, format, "hit"}, now});
  std::optional<ObjectReplies> replies;
  for (Visit& visit : waiting) {
    // Only the first can have caused a fetch. The others joined it.
    if (!replies || lookup == cache::Lookup::kMiss) {
      if (replies) lookup = cache::Lookup::kCollapsed;
      replies.emplace(*body, format, cache_status(lookup));
    }
    lookup == cache::Lookup::kHit ? hall_.meters.hit() : hall_.meters.miss();
    send(visit, replies->reply(visit.wishes), located, now);
  }
}

void ObjectDesk::send(Visit& visit, http::Response response, const timeline::Located& located, Instant now) {
  if (!visit.wishes.head_only && !response.body.empty()) {
    const Delivery::Stage stage = Delivery::note_segment(visit.responder);
    sampler_.sending(visit.responder, response, stage == Delivery::Stage::kPlaying && near_live(located),
                     now);
    if (pacer_.engaged() && pacer_.sending({visit.responder, response}, head_start(stage, located), now))
      hall_.meters.wait_began(Wait::kLink);
  }
  hall_.answer(visit, std::move(response));
}

void ObjectDesk::tick(Instant now, Observation& observation) {
  observation.deliveries = sampler_.tick(now);
  bytes_per_second_ += observation.deliveries.bytes_delivered - bytes_per_second_ * to_seconds(kTick);
  pacer_.update({hall_.stance.pacing, sampler_.usual(), bytes_per_second_});
  observation.waiting += pacer_.waiting();
  for (auto& [digest, waiting] : awaited_) {
    // The first stays, as the sign that a fetch is under way.
    waiting.erase(std::remove_if(waiting.begin() + 1, waiting.end(), is_abandoned), waiting.end());
    observation.waiting += waiting.size();
  }
  boost::unordered::erase_if(ready_,
                             [&](const auto& entry) { return now - entry.second.used_at > kKeptReadyFor; });
  if (!hall_.stance.rationing) lately_asked_.clear();
}

}  // namespace tidewave::edge
