#include "edge/serve/object_handler.h"

#include <algorithm>
#include <utility>

#include "edge/auth/networks.h"
#include "timeline/parts.h"

namespace tidewave::edge {
namespace {

constexpr timeline::Number kNearLive = 4;  // Players join three segments behind.
constexpr Duration kKeptReadyFor = 3s;

// A viewer gets an error only when its player must long since have given up.
constexpr Duration kLongestFillWait = cache::SegmentCache::kKeepTrying;
constexpr Duration kRetryDelay = 250ms;

bool near_live(const timeline::Located& located) {
  return located.behind_live < kNearLive;
}

std::string_view cache_status(cache::Lookup lookup) {
  if (lookup == cache::Lookup::kHit) return "hit";
  return lookup == cache::Lookup::kMiss ? "fwd=uri-miss" : "fwd=uri-miss; collapsed";
}

// A segment's size, beside the largest of its number.
double share_of_top(const timeline::Event& event, timeline::Number number, std::uint32_t size) {
  std::uint32_t top_size = std::max<std::uint32_t>(1, size);
  for (const auto& track : event.tracks) {
    if (track->has(number)) top_size = std::max(top_size, track->at(number).object.size);
  }
  return static_cast<double>(size) / top_size;
}

// To a session's share, a part is a short segment. A whole segment is numbered as its last possible part.
overload::Segment as_charged(const timeline::Event& event, timeline::TrackId id, timeline::Number number,
                             const timeline::Located& located) {
  const timeline::Track& track = *event.tracks[id];
  const std::uint64_t first = number * timeline::kMaxParts;
  if (!located.is_part) {
    return {first + timeline::kMaxParts - 1, track.at(number).duration,
            share_of_top(event, number, located.object.size)};
  }
  const std::vector<timeline::Part>& parts = parts_of(track, number)->parts;
  const auto part = std::ranges::find(parts, located.object, &timeline::Part::object);
  // Other renditions may not have closed the newest segment yet.
  const timeline::Number whole = std::max(track.first + 2, track.next) - 2;
  return {first + (part - parts.begin()), part->duration,
          track.has(whole) ? share_of_top(event, whole, track.at(whole).object.size) : 1};
}

// It is no playing, but takes its turn on the link. Viewers wait for it if a cache fetches in slices, or if
// it is the rest of a download that broke off.
overload::Grant for_small_range(const PendingRequest& pending, const timeline::Located& located,
                                Instant now) {
  const overload::Grant whole = pending.grant.value_or(overload::Grant());
  const ByteRange range = pending.options.range.value_or(ByteRange());
  const bool is_the_rest = !range.first || !range.last || *range.last >= located.object.size - 1;
  if (!pending.is_pull && !near_live(located) && !is_the_rest)
    return {.is_excess = whole.is_excess, .needed_by = now + overload::kLinger};
  return {.is_excess = whole.is_excess, .is_needed = whole.is_needed, .needed_by = whole.needed_by};
}

}  // namespace

void ObjectHandler::serve(PendingRequest& pending, Instant now) {
  const timeline::Event* event = context_.barrier.newest().event(pending.where.channel, pending.where.event);
  auto located = event == nullptr ? std::nullopt : timeline::locate(*event, pending.object);
  const bool needs_pages = !located && event != nullptr && may_be_archived(*event, pending.object);
  if ((located || needs_pages) && now < pending.put_off_until)
    return context_.hold(pending, Wait::kFill, {.deadline = *pending.put_off_until});
  if (needs_pages) {
    if (!pending.archived) return look_in_pages(pending);
    event = &pending.archived->excerpt;
    located = pending.archived->located;
  }
  if (!located) return serve_unknown(pending, event);
  if (!pending.grant) {
    pending.grant = charge(pending, *event, *located, now);
    const double bytes = pending.options.head_only ? 0 : located->object.size;
    if (pending.grant->is_excess && !context_.control.take_spare(bytes, now))
      return context_.await_spare(pending, bytes,
                                  [this](PendingRequest& later) { serve(later, context_.loop.now()); });
  }

  const auto ready = ready_.find(located->object.digest);
  if (ready == ready_.end()) return await(pending, *located);
  if (near_live(*located)) ready->second.used_at = now;
  context_.meters.hit();
  send(pending, ready->second.replies.reply(pending.options), *located, now);
}

void ObjectHandler::look_in_pages(PendingRequest& pending) {
  const PlaylistId where = pending.where;
  const auto found = std::make_shared<timeline::Archived>();
  const auto attempt = [found, where, state = context_.barrier.newest(),
                        name = pending.object](const timeline::PageSource& pages) {
    *found = find_archived(*state.event(where.channel, where.event), name, pages);
  };
  pages_.read(where.channel, where.event, attempt,
              [this, found, parked = ParkedRequest(std::move(pending))](const Result<>& read) {
                const auto waiting = parked.get();
                if (!waiting) return;
                if (!read) return retry_later(*waiting, context_.loop.now());
                waiting->archived = found;
                serve(*waiting, context_.loop.now());
              });
}

void ObjectHandler::retry_later(PendingRequest& pending, Instant now) {
  pending.put_off_until = now + kRetryDelay;
  if (now - pending.arrived < kLongestFillWait)
    return context_.hold(pending, Wait::kFill, {.deadline = *pending.put_off_until});
  context_.answer(pending, error_reply(503, "no shield has given this segment", "Retry-After: 1\r\n"));
}

// Another edge may have listed it just now, unless a refresh that began after this request says
// otherwise. Its entry may come long before that proof, and is enough.
void ObjectHandler::serve_unknown(PendingRequest& pending, const timeline::Event* event) {
  http::Response reply = absent_reply(event, pending.object);
  const bool is_gap = reply.status == 200;
  if (!is_gap && !context_.barrier.has_proof(pending.arrived)) return context_.hold_at_barrier(pending, this);
  context_.answer(pending, std::move(reply));
}

overload::Grant ObjectHandler::charge(const PendingRequest& pending, const timeline::Event& event,
                                      const timeline::Located& located, Instant now) {
  const std::optional<timeline::Number> number = pending.object.number;
  if (!number)
    return {.is_excess = !context_.control.charge_request(pending.responder, pending.place_id(), now)};
  // Scrubbing is no playing, and gets what is spare.
  const auto& range = pending.options.range;
  if (range && range->first == 0 && range->last && *range->last + 1 == located.object.key_frame_end &&
      located.object.key_frame_end < located.object.size && !near_live(located))
    return {.is_excess = true};
  // A packager may list an audio track as a variant too.
  const timeline::TrackId own = pending.object.track;
  overload::Segment segment = as_charged(event, own, *number, located);
  segment.is_live = near_live(located);
  segment.handovers = pending.handovers;
  segment.stride = timeline::kMaxParts;
  segment.is_alternative =
      event.master && std::ranges::count(event.master->alternatives, own, &timeline::Alternative::track) > 0;
  return context_.control.charge_segment(pending.responder, pending.place_id(), subscriber_of(pending.client),
                                         segment, now);
}

void ObjectHandler::await(PendingRequest& pending, const timeline::Located& located) {
  const cache::ObjectRef ref{pending.where.channel, pending.where.event, pending.object, located};
  // No player waits for a HEAD.
  const bool is_excess = pending.options.head_only || (pending.grant && pending.grant->is_excess);
  const overload::SessionId excess_of = !ref.live() && is_excess ? pending.place_id() : 0;
  const auto [entry, is_new] = awaited_.try_emplace({ref.digest(), excess_of});
  entry->second.emplace_back(std::move(pending));
  if (!is_new) return;
  fetch_(ref, excess_of, [this, located, excess_of](const Result<VerifiedBody>& body, cache::Lookup lookup) {
    on_fetched(located, excess_of, body, lookup);
  });
}

void ObjectHandler::on_fetched(const timeline::Located& located, overload::SessionId excess_of,
                               const Result<VerifiedBody>& body, cache::Lookup lookup) {
  const Instant now = context_.loop.now();
  const std::vector<ParkedRequest> waiting =
      std::move(awaited_.extract({located.object.digest, excess_of}).mapped());
  if (!body) {
    for (const ParkedRequest& parked : waiting) {
      if (const auto pending = parked.get()) retry_later(*pending, now);
    }
    return;
  }

  const timeline::Format format = located.object.format;
  if (near_live(located)) ready_.emplace(located.object.digest, Ready{{*body, format, "hit"}, now});
  std::optional<ObjectReplies> replies;
  for (const ParkedRequest& parked : waiting) {
    const auto pending = parked.get();
    if (!pending) continue;
    // Only the first can have caused a fetch. The others joined it.
    if (!replies || lookup == cache::Lookup::kMiss) {
      if (replies) lookup = cache::Lookup::kCollapsed;
      replies.emplace(*body, format, cache_status(lookup));
    }
    lookup == cache::Lookup::kHit ? context_.meters.hit() : context_.meters.miss();
    send(*pending, replies->reply(pending->options), located, now);
  }
}

void ObjectHandler::send(PendingRequest& pending, http::Response response, const timeline::Located& located,
                         Instant now) {
  if (pending.object.number && !pending.options.head_only && response.status < 300 &&
      !response.body.empty()) {
    const bool is_playing = 2 * response.body.size() > located.object.size;
    if (!is_playing) pending.grant = for_small_range(pending, located, now);
    const timeline::Event* event =
        is_playing ? context_.barrier.newest().event(pending.where.channel, pending.where.event) : nullptr;
    if (event != nullptr) context_.note_activity(pending, *event);
    const bool is_throttled = event != nullptr && throttle(pending, *event, located, response, now);
    if (!is_throttled &&
        context_.control.sending(pending.responder, response, *pending.grant, pending.arrived, now))
      context_.meters.wait_began(Wait::kLink);
  }
  context_.answer(pending, std::move(response));
}

// Whether it has begun to. A live viewer who lags is left to catch up.
bool ObjectHandler::throttle(const PendingRequest& pending, const timeline::Event& event,
                             const timeline::Located& located, http::Response& response, Instant now) {
  if (near_live(located) || pending.is_pull || !pending.grant || !event.master) return false;
  const timeline::Event& holder = pending.archived ? pending.archived->excerpt : event;
  const timeline::Track& track = *holder.tracks[pending.object.track];
  const timeline::Number number = pending.object.number.value_or(0);
  const timeline::Master& master = *event.master;
  if (!track.has(number) ||
      std::ranges::count(master.variants, pending.object.track, &timeline::Variant::track) == 0)
    return false;
  const Duration duration = track.at(number).duration;
  if (static_cast<std::int64_t>(located.behind_live) * duration <= event.policy.listed_span(false))
    return false;

  const Configuration& configuration = *context_.configuration;
  const std::uint64_t limit = RewindThrottle::limit_for(
      context_.barrier.newest().ceiling_for(configuration.site, configuration.asn_of(pending.client)),
      context_.actions.rewinds_are_late,
      std::ranges::max_element(master.variants, {}, &timeline::Variant::bandwidth)->bandwidth);
  const std::size_t size = response.body.size();
  const Duration time = throttle_.plan(pending.session, {number, duration, size}, limit, now);
  if (time == 0s ||
      !context_.control.begin_throttled(pending.responder, static_cast<double>(size), *pending.grant, now))
    return false;
  throttle_.spread(pending.responder, size, time, now);
  // Or the client library would take it for late, and fetch it elsewhere.
  response.headers = Bytes(fmt::format("{}CMSD-Dynamic: \"tidewave\";tidewave-ceiling={}\r\n",
                                       response.headers.view(), (limit + 999) / 1000));
  return true;
}

void ObjectHandler::tick(Instant now, Observation& observation) {
  throttle_.forget_idle(now);
  for (auto& [digest, waiting] : awaited_) {
    std::erase_if(waiting, std::mem_fn(&ParkedRequest::is_over));
    observation.waiting += waiting.size();
  }
  boost::unordered::erase_if(ready_,
                             [&](const auto& entry) { return now - entry.second.used_at > kKeptReadyFor; });
}

}  // namespace tidewave::edge
