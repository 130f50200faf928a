#include "cache/fetch/fill_server.h"

namespace tidewave::cache {
namespace {

const metrics::CounterDef kServedRequests{"tidewave_cache_served_requests_total",
                                          "Other caches' requests for segments, or for pieces of them."};
const metrics::CounterDef kBytes{"tidewave_cache_served_bytes_total",
                                 "Bytes of segments sent to other caches."};

std::optional<ObjectRef> find_fill(const timeline::State& state, const ShieldFill& fill,
                                   const timeline::PageSource& pages) {
  if (auto ref = ObjectRef::find(state, fill.channel, fill.event, fill.name)) return ref;
  const timeline::Event* event = state.event(fill.channel, fill.event);
  const auto located = event != nullptr ? find_archived(*event, fill.name, pages).located : std::nullopt;
  if (!located) return std::nullopt;
  return ObjectRef{fill.channel, fill.event, fill.name, *located};
}

}  // namespace

http::Response cut_off_response() {
  return http::text_response(kStatusCutOff, "this node has no recent refresh from two origins");
}

FillServer::FillServer(Scheduler& scheduler, metrics::Registry& metrics, Filler& filler, Owner owner)
    : scheduler_(scheduler),
      filler_(filler),
      owner_(std::move(owner)),
      pages_(filler.pages(),
             [&filler](const ObjectRef& ref, auto done) {
               filler.get(ref,
                          [done = std::move(done)](const Result<VerifiedBody>& body, Lookup) { done(body); },
                          {.awaited = true, .insists = true});
             }),
      requests_(metrics.counter(kServedRequests)),
      bytes_(metrics.counter(kBytes)) {}

void FillServer::serve(const Caller& caller, ShieldFill fill, http::Responder responder) {
  requests_.Increment();
  const FillOptions& options = fill.options;
  if (complaints_.are_common(caller, options.congested, scheduler_.now())) filler_.excuse_silence();
  const bool later_piece = options.range && options.range->offset > 0;
  if (options.peek || later_piece) {
    const auto ref = find(fill);
    if (const auto body = ref ? filler_.stored(*ref) : std::nullopt)
      return responder.send(with_body(*body, options.range, responder));
    if (options.peek) return responder.send(http::text_response(404, "the object is not in memory"));
  }

  const timeline::Position position = fill.position;
  const HeldId id = ++last_held_;
  held_.emplace(id, Held{http::Parked(Request{std::move(fill), std::move(responder)}), scheduler_.now()});
  if (position > owner_.state().position()) {
    if (ahead_.empty()) owner_.hurry();
    ahead_.emplace(position, id);
  } else {
    look_up(id);
  }
  if (!expiry_timer_) expire_held();
}

void FillServer::on_advanced() {
  while (!ahead_.empty() && ahead_.begin()->first <= owner_.state().position())
    look_up(ahead_.extract(ahead_.begin()).mapped());
  for (const HeldId id : std::exchange(unannounced_, {})) look_up(id);
}

std::optional<ObjectRef> FillServer::find(const ShieldFill& fill) {
  if (fill.is_announced) {
    const auto listed = ObjectRef::find(owner_.state(), fill.channel, fill.event, fill.name);
    return listed ? listed : owner_.find_announced(fill);
  }
  std::optional<ObjectRef> ref;
  const bool is_known = pages_.read_at_once(
      [&](const timeline::PageSource& pages) { ref = find_fill(owner_.state(), fill, pages); });
  return is_known ? ref : std::nullopt;
}

http::Response FillServer::with_body(const VerifiedBody& verified, std::optional<ByteRange> range,
                                     const http::Responder& to) {
  const Bytes& body = verified.bytes();
  if (range && (range->offset > body.size() || range->length > body.size() - range->offset))
    return http::text_response(416, "the object is shorter than that");
  http::Response response{.body = body};
  if (range)
    response = {.status = kStatusPiece,
                .body = body.slice(range->offset, window_.admit(to, range->length, scheduler_.now()))};
  if (owner_.has_spare_fetch(verified.digest()))
    response.headers = Bytes(fmt::format("{}: 1\r\n", kSpareFetchHeader));
  bytes_.Increment(static_cast<double>(response.body.size()));
  return response;
}

std::shared_ptr<FillServer::Request> FillServer::request_of(HeldId id) const {
  const auto held = held_.find(id);
  return held == held_.end() ? nullptr : held->second.request.get();
}

void FillServer::look_up(HeldId id) {
  const auto request = request_of(id);
  if (!request) return;
  const ShieldFill& fill = request->fill;
  if (fill.is_announced) {
    const auto ref = find(fill);
    return ref ? fetch(id, ref) : unannounced_.push_back(id);
  }
  if (const auto ref = ObjectRef::find(owner_.state(), fill.channel, fill.event, fill.name))
    return fetch(id, ref);
  const auto ref = std::make_shared<std::optional<ObjectRef>>();
  pages_.read(
      fill.channel, fill.event,
      [ref, fill, state = owner_.state()](const timeline::PageSource& pages) {
        *ref = find_fill(state, fill, pages);
      },
      [this, id, ref](const Result<>& read) { read ? fetch(id, *ref) : refuse(id, read.error()); });
}

void FillServer::refuse(HeldId id, const Error& error) {
  if (held_.contains(id))
    answer(id, owner_.cut_off() ? cut_off_response() : http::text_response(503, error.message));
}

void FillServer::fetch(HeldId id, const std::optional<ObjectRef>& ref) {
  const auto request = request_of(id);
  if (!request) return;
  const FillOptions options = request->fill.options;
  if (!ref) return answer(id, http::text_response(404, "the timeline does not list this object"));
  const auto done = [this, id, options, ref = *ref](const Result<VerifiedBody>& body, Lookup) {
    const auto asker = request_of(id);
    if (!asker) return;
    if (!body) return refuse(id, body.error());
    // What does not fit in memory goes whole, or each piece would cost a fetch.
    answer(id, with_body(*body, filler_.stored(ref) ? options.range : std::nullopt, asker->responder));
  };
  // The live end may be listed where a cut has kept its bytes from coming, and then no try can succeed.
  const bool insists = !options.first_try && !(ref->live() && owner_.cut_off());
  filler_.get(*ref, done, {!options.prefetch, insists}, [this, id] { return request_of(id) != nullptr; });
}

void FillServer::answer(HeldId id, http::Response response) {
  const auto held = held_.extract(id);
  if (const Duration time = scheduler_.now() - held.mapped().since; time >= 100us) {
    response.headers = Bytes(fmt::format("{}{}: {}\r\n", response.headers.view(), kHeldHeader, time / 1us));
  }
  if (const auto request = held.mapped().request.get()) request->responder.send(std::move(response));
}

// The fetch goes on. The answer tells the asker that this cache is alive, so it must not take its place.
void FillServer::expire_held() {
  const Instant since = scheduler_.now() - kLongestHold;
  while (!held_.empty() && held_.begin()->second.since <= since)
    answer(held_.begin()->first,
           owner_.cut_off() ? cut_off_response() : http::Response{.status = kStatusAskAgain});
  std::erase_if(ahead_, [&](const auto& waiting) { return !held_.contains(waiting.second); });
  std::erase_if(unannounced_, [&](HeldId id) { return !held_.contains(id); });
  if (held_.empty()) return expiry_timer_.reset();
  // Deadlines close together share one pass.
  const Duration wait = std::max<Duration>(held_.begin()->second.since - since, 50ms);
  expiry_timer_ = scheduler_.after(wait, [this] { expire_held(); });
}

}  // namespace tidewave::cache
