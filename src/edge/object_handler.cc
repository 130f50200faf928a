#include "edge/object_handler.h"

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

void ObjectHandler::serve(PendingRequest& pending, Instant now) {
  const timeline::Event* event = context_.barrier.newest().event(pending.where.channel, pending.where.event);
  const auto located = event == nullptr ? std::nullopt : timeline::locate(*event, pending.object);
  if (!located) return serve_unknown(pending);
  if (put_off(pending, *located, now))
    return context_.hold(pending, pending.waiting_for.value_or(Wait::kRationing));

  context_.sight(pending, *event);
  const auto ready = ready_.find(located->object.digest);
  if (ready == ready_.end()) return await(pending, *located);
  if (near_live(*located)) ready->second.used_at = now;
  context_.meters.hit();
  send(pending, ready->second.replies.reply(pending.options), *located, now);
}

// Another edge may have listed it already, unless a fresh enough refresh says otherwise.
void ObjectHandler::serve_unknown(PendingRequest& pending) {
  if (context_.barrier.floor(context_.delta(pending.where.channel), pending.arrived) == nullptr) {
    return context_.hold(pending, Wait::kBarrier);
  }
  context_.answer(pending,
                  absent_reply(context_.barrier.newest().event(pending.where.channel, pending.where.event),
                               pending.object));
}

// Under pressure, rewinds and repeats wait a little. That slows their senders, and live requests go first.
bool ObjectHandler::put_off(PendingRequest& pending, const timeline::Located& located, Instant now) {
  if (pending.put_off_until) return now < *pending.put_off_until;
  if (!context_.actions.rationing) return false;
  lately_asked_.resize(kLatelyAskedSlots);
  const std::uint64_t mark = pending.session ^ pending.object.checksum_prefix;
  const bool is_repeat = std::exchange(lately_asked_[mark % kLatelyAskedSlots], mark) == mark;
  if (!is_repeat && located.behind_live < cache::ObjectRef::kLiveSegments) return false;
  pending.put_off_until = now + kRationingDelay;
  return true;
}

void ObjectHandler::await(PendingRequest& pending, const timeline::Located& located) {
  const cache::ObjectRef wanted{pending.where.channel, pending.where.event, pending.object, located};
  std::vector<PendingRequest>& waiting = awaited_[wanted.digest()];
  waiting.push_back(std::move(pending));
  if (waiting.size() > 1) return;
  fetch_(wanted, [this, located](const Result<VerifiedBody>& body, cache::Lookup lookup) {
    on_fetched(located, body, lookup);
  });
}

void ObjectHandler::on_fetched(const timeline::Located& located, const Result<VerifiedBody>& body,
                               cache::Lookup lookup) {
  const Instant now = context_.loop.now();
  std::vector<PendingRequest> waiting = std::move(awaited_.extract(located.object.digest).mapped());
  if (!body) {
    for (PendingRequest& pending : waiting) {
      pending.put_off_until = now + kRetryDelay;
      if (now - pending.arrived < kLongestWait) {
        context_.hold(pending, Wait::kFill);
      } else {
        context_.answer(pending, error_reply(503, "no shield has given this segment", "Retry-After: 1\r\n"));
      }
    }
    return;
  }

  const timeline::Format format = located.object.format;
  if (near_live(located)) ready_.emplace(located.object.digest, Ready{{*body, format, "hit"}, now});
  std::optional<ObjectReplies> replies;
  for (PendingRequest& pending : waiting) {
    // Only the first can have caused a fetch. The others joined it.
    if (!replies || lookup == cache::Lookup::kMiss) {
      if (replies) lookup = cache::Lookup::kCollapsed;
      replies.emplace(*body, format, cache_status(lookup));
    }
    lookup == cache::Lookup::kHit ? context_.meters.hit() : context_.meters.miss();
    send(pending, replies->reply(pending.options), located, now);
  }
}

void ObjectHandler::send(PendingRequest& pending, http::Response response, const timeline::Located& located,
                         Instant now) {
  if (!pending.options.head_only && !response.body.empty()) {
    const Delivery::Stage stage = Delivery::note_segment(pending.responder);
    sampler_.sending(pending.responder, response, stage == Delivery::Stage::kPlaying && near_live(located),
                     now);
    if (pacer_.engaged() && pacer_.sending({pending.responder, response}, head_start(stage, located), now))
      context_.meters.wait_began(Wait::kLink);
  }
  context_.answer(pending, std::move(response));
}

void ObjectHandler::tick(Instant now, Observation& observation) {
  observation.deliveries = sampler_.tick(now);
  bytes_per_second_ += observation.deliveries.bytes_delivered - bytes_per_second_ * to_seconds(kTick);
  pacer_.update({context_.actions.pacing, sampler_.usual(), bytes_per_second_});
  observation.waiting += pacer_.waiting();
  for (auto& [digest, waiting] : awaited_) {
    // The first stays, as the sign that a fetch is under way.
    waiting.erase(std::remove_if(waiting.begin() + 1, waiting.end(), is_abandoned), waiting.end());
    observation.waiting += waiting.size();
  }
  boost::unordered::erase_if(ready_,
                             [&](const auto& entry) { return now - entry.second.used_at > kKeptReadyFor; });
  if (!context_.actions.rationing) lately_asked_.clear();
}

}  // namespace tidewave::edge
