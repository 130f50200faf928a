#include "cache/fetch/hedged_fetch.h"

#include <algorithm>

#include "base/text.h"
#include "cache/fetch/path_probe.h"

namespace tidewave::cache {
namespace {

using Tier = Source::Tier;

constexpr Duration kLongestSilence = 3s;
// A cache begins some reply within kLongestHold, so it can be timed out sooner than an origin.
constexpr Duration kLongestCacheSilence = kLongestHold + 1s;
constexpr Duration kLongestTransfer = 30s;
constexpr Duration kCheckAfter = ParentLinks::kQueueTarget;
constexpr Duration kCheckIsLateAfter = kCheckAfter / 2;
constexpr Duration kBudgetRetry = 20ms;
// A fetch that is all of the demand lets those go first that begin this much later.
constexpr Duration kLongestYield = 1s;
constexpr Duration kLeastOriginTimeout = 30ms;
constexpr Duration kRacingTimeout = 5ms;
// On congested links a piece is repeated only when none of it has come for this long.
constexpr Duration kCongestedTimeout = ParentLinks::kLongestGap;
// The keepers, and the next in rank, which goes to an origin when their links are full.
constexpr std::size_t kUsefulShields = 3;
constexpr Duration kHeardCountsFor = 1min;
// A shield that has answered a request this much younger has not got the older one, or its answer is stuck.
constexpr Duration kOvertakenBy = kLongestHold + 50ms;
// After that a fetch is left to fail, so that it is begun afresh.
constexpr Duration kAsksAgainFor = 4s;
constexpr std::size_t kLongestErrorBody = 4096;

double share(std::size_t part, std::size_t whole) {
  return static_cast<double>(part) / static_cast<double>(std::max<std::size_t>(whole, 1));
}

}  // namespace

HedgedFetch::HedgedFetch(FetchContext& context, const ObjectRef& ref, Route route, Urgency urgency, Done done)
    : context_(context),
      place_(context.fetches.insert(context.fetches.end(), this)),
      ref_(ref),
      route_(std::move(route)),
      urgency_(urgency),
      done_(std::move(done)),
      assembly_(ref.located.object.size) {
  const Instant now = context_.scheduler.now();
  skip_to_origin(now);
  pass_over_silent_shields(now);
  if (may_ask_another()) ask_next_source(now);
  set_timer(now);
}

void HedgedFetch::set_urgency(Urgency urgency) {
  const Urgency before = std::exchange(urgency_, urgency);
  if (before == urgency) return;
  if (!before.awaited && urgency.awaited && context_.has_regions) tell_neighbours_of_viewer();
  set_timer(context_.scheduler.now());
}

void HedgedFetch::on_listed() {
  const Instant now = context_.scheduler.now();
  for (Attempt& attempt : attempts_) {
    if (attempt.source.tier == Tier::kOrigin) continue;
    attempt.progress.began = attempt.progress.last_heard = now;
    if (attempt.request) attempt.request->progress.began = attempt.request->progress.last_heard = now;
  }
  // While it was only announced, it may have been allowed no source.
  if (attempts_.empty() && may_ask_another()) ask_next_source(now);
  set_timer(now);
}

// They took the request for a prefetch, and would be as patient. Asking for a byte leaves that request alone.
void HedgedFetch::tell_neighbours_of_viewer() {
  if (ref_.located.object.size == 0) return;
  for (Attempt& attempt : attempts_) {
    if (attempt.source.tier != Tier::kNeighbour || !attempt.request || attempt.request->head_at) continue;
    const FillOptions options{.range = ByteRange{0, 1}, .peek = attempt.source.peek, .first_try = true};
    attempt.request->reminder = context_.transport.send(
        attempt.source.address,
        {.target = ShieldFill::target(ref_, options), .timeout = kLongestCacheSilence},
        [](const Result<http::Response>&) {});
  }
}

// The live end goes before rewinds, sessions that can be lowered before the others, and what a player waits
// for before prefetches. Then the oldest goes first, as its players run dry first, and within a round the
// smallest.
std::tuple<bool, bool, bool, Instant> HedgedFetch::priority(std::size_t demand) const {
  const Duration yield = from_seconds(to_seconds(kLongestYield) * share(ref_.located.object.size, demand));
  return {!ref_.live(), urgency_.last, !urgency_.awaited, urgency_.wanted_since + yield};
}

bool HedgedFetch::is_from_shields(Instant now) const {
  return std::ranges::any_of(attempts_, [&](const Attempt& attempt) {
    return attempt.source.tier == Tier::kShield && !leaves_it_to_a_neighbour(attempt.source, now);
  });
}

std::size_t HedgedFetch::outstanding(Instant now) const {
  return is_from_shields(now) ? assembly_.missing() : 0;
}

std::vector<Address> HedgedFetch::busiest_shields() const {
  std::vector<const Attempt*> asked;
  for (const Attempt& attempt : attempts_) {
    if (attempt.source.tier == Tier::kShield) asked.push_back(&attempt);
  }
  std::ranges::stable_sort(asked, std::greater(),
                           [](const Attempt* one) { return std::pair(!one->failed, one->delivered); });
  std::vector<Address> shields(asked.size());
  std::ranges::transform(asked, shields.begin(), [](const Attempt* one) { return one->source.address; });
  for (std::size_t next = attempts_.size(); !shields.empty() && next < route_.size(); ++next)
    shields.push_back(route_[next].address);
  shields.resize(std::min(shields.size(), ProbeRequest::kMostShields));
  return shields;
}

bool HedgedFetch::is_arriving(Instant now) const {
  return std::ranges::any_of(attempts_, [now](const Attempt& attempt) {
    return attempt.source.tier == Tier::kShield && now < attempt.moved_at + ParentLinks::kLongestGap;
  });
}

bool HedgedFetch::waits_for(const Address& source) const {
  return std::ranges::any_of(attempts_, [&](const Attempt& attempt) {
    return !attempt.failed && attempt.source.address == source && attempt.progress.share_received == 0;
  });
}

bool HedgedFetch::waits_for_neighbour() const {
  return !route_.empty() && route_.front().tier == Tier::kNeighbour &&
         std::ranges::all_of(attempts_, [](const Attempt& attempt) { return attempt.delivered == 0; });
}

void HedgedFetch::count_in(WindowUse& use, Instant now) const {
  const Instant overdue =
      now - (context_.links.congested(now) ? 2 * kCongestedTimeout : ParentLinks::kQueueTarget);
  for (const Attempt& attempt : attempts_) {
    const std::optional<Request>& request = attempt.request;
    if (!request || !request->range || request->held) continue;
    // If a later piece has overtaken an overdue one, the delay is not a queue on a link that they share.
    const bool recent = request->moved_at > overdue;
    if (recent) use.open_at[attempt.source.address] += request->range->length;
    if (recent || request->sent > context_.last_answered) use.open += request->range->length;
  }
  if (!ref_.live() || !is_from_shields(now)) return;
  use.demand += ref_.located.object.size;
  if (!urgency_.last) use.urgent_demand += ref_.located.object.size;
}

bool HedgedFetch::ask_for_pieces(WindowUse& use, Instant now) {
  bool waiting = false;
  bool asked = false;
  for (Attempt& attempt : attempts_) {
    const bool urgent = ref_.live() && !urgency_.last;
    if (use.is_full && attempt.delivered > 0 && !attempt.failed && assembly_.has_unclaimed()) {
      use.keeps_out_the_rest |= urgent && is_from_shields(now);
      if (attempt.request) use.keep_for_next_piece(attempt.source.address);
    }
    if (now < next_piece_due(attempt, now)) continue;
    std::size_t room = use.keeps_out_the_rest && !urgent ? 0 : use.room(attempt.source.address);
    if (attempt.delivered == 0 && (attempt.source.begins_with_a_byte || awaits_spare_fetch(now))) room = 1;
    waiting |= room == 0;
    if (room == 0) continue;
    const ByteRange range =
        assembly_.has_unclaimed()
            ? assembly_.claim(in_one_piece_
                                  ? assembly_.missing()
                                  : std::min(room, context_.window.largest_piece(attempt.source.address)))
            : first_stuck(now)->second;
    use.open += range.length;
    use.open_at[attempt.source.address] += range.length;
    ask(attempt, range, now);
    asked = true;
  }
  if (asked) set_timer(now);
  return waiting;
}

void HedgedFetch::ask_next_source(Instant now) {
  const Source& source = route_[attempts_.size()];
  Attempt& attempt = attempts_.emplace_back(Attempt{source, {now, now}});
  source.tier == Tier::kShield ? context_.share_window() : ask(attempt, std::nullopt, now);
  context_.requests_to(source.tier).Increment();
  if (source.tier == Tier::kOrigin) context_.origins.asked(ref_.digest(), Listing::of(ref_), now);
  excused_ = false;
}

void HedgedFetch::ask(Attempt& attempt, std::optional<ByteRange> range, Instant now) {
  attempt.request = Request{.range = range, .progress = {now, now}, .moved_at = now};
  attempt.progress.last_heard = now;
  send(attempt);
}

void HedgedFetch::send(Attempt& attempt) {
  Request& request = *attempt.request;
  const std::uint32_t size = ref_.located.object.size;
  FillOptions options{
      .peek = attempt.source.peek, .prefetch = !urgency_.awaited, .first_try = !urgency_.insists};
  if (size > 0) options.range = request.range;
  request.sent = context_.scheduler.now();
  options.congested = context_.links.congested(request.sent);
  request.head_at.reset();
  request.is_checked = false;
  request.progress.share_received = 0;
  request.call = context_.transport.send(
      attempt.source.address,
      {.target = attempt.source.tier == Tier::kOrigin ? OriginFill::target(ref_)
                                                      : ShieldFill::target(ref_, options),
       .timeout = kLongestTransfer,
       .max_reply_size = std::max<std::size_t>(size, kLongestErrorBody),
       .on_progress = std::bind_front(&HedgedFetch::on_progress, this, std::ref(attempt)),
       .expects_object = !options.range || options.range->length == size},
      std::bind_front(&HedgedFetch::on_response, this, std::ref(attempt)));
}

void HedgedFetch::on_progress(Attempt& attempt, std::size_t received) {
  const Instant now = context_.scheduler.now();
  const std::uint32_t size = ref_.located.object.size;
  Request& request = *attempt.request;
  request.progress.last_heard = attempt.progress.last_heard = now;
  request.progress.share_received = share(received, request.range ? request.range->length : size);
  attempt.progress.share_received = share(attempt.delivered + received, size);
  if (received > 0) attempt.moved_at = request.moved_at = now;
  request.head_at = request.head_at.value_or(now);
  context_.links.heard(attempt.source.address, now);
  context_.health.heard(attempt.source.address);
  if (attempt.source.tier != Tier::kShield) return;
  context_.links.answered(attempt.source.address, request.sent);
  context_.links.note_arrival(attempt.source.address, request.sent, now);
  context_.links.note_delay(attempt.source.address, received, context_.stalls.running_since(*request.head_at),
                            now);
}

void HedgedFetch::on_response(Attempt& attempt, const Result<http::Response>& response) {
  const Instant now = context_.scheduler.now();
  const int status = response ? response->status : 0;
  const std::optional<ByteRange> range = attempt.request->range;
  if (range) context_.share_window();
  if (response && range) time_transfer(attempt, *response, now);
  spared_ |= response && !response->header(kSpareFetchHeader).empty();
  const bool shield_lacks =
      attempt.source.tier == Tier::kShield && (status == kStatusAskAgain || status >= 400);
  if (status == kStatusAskAgain || shield_lacks) context_.parent_lacked_at = now;
  if (shield_lacks) context_.shield_lacked_at = now;
  attempt.request->held = status == kStatusAskAgain;
  if (status == kStatusAskAgain && now - attempt.progress.began < kLongestTransfer) return send(attempt);
  if (status == kStatusPiece && range && !response->body.empty() && response->body.size() <= range->length)
    return take_piece(attempt, response->body);
  const Result<Bytes> whole = http::body_of(response);
  if (whole) return take_whole(attempt, *whole);
  attempt.unreachable = !response || status == kStatusCutOff;
  if (!attempt.source.peek) attempt.refused_at = now;
  give_up(attempt, whole.error());
  advance();
}

void HedgedFetch::time_transfer(const Attempt& attempt, const http::Response& response, Instant now) {
  const Address& parent = attempt.source.address;
  const Duration elapsed = now - attempt.request->sent;
  const Duration held(parse_number<std::uint32_t>(response.header(kHeldHeader)).value_or(0));
  const Duration time = context_.stalls.running_since(attempt.request->sent + std::min(held, elapsed));
  context_.bytes_from_shields += response.body.size();
  context_.last_answered = std::max(context_.last_answered, attempt.request->sent);
  context_.links.transferred(parent, elapsed - std::min(held, elapsed), now);
  context_.links.note_transfer(parent, response.body.size(), time, now);
  context_.window.transferred(parent, response.body.size(), time, *context_.links.round_trip(parent), now);
}

void HedgedFetch::take_piece(Attempt& attempt, const Bytes& bytes) {
  const ByteRange range = *attempt.request->range;
  assembly_.add(range, bytes);
  attempt.delivered += bytes.size();
  attempt.moved_at = context_.scheduler.now();
  attempt.progress.share_received = share(attempt.delivered, ref_.located.object.size);
  attempt.request.reset();
  // Another source that was asked for the same piece is left to finish it, since a further request would
  // only queue behind that.
  if (!assembly_.complete()) return advance();
  if (const auto body = VerifiedBody::check(assembly_.joined(), ref_.digest())) return win(attempt, *body);
  start_again_after_wrong_piece();
}

// If several sources gave pieces, nothing tells whose was wrong. So each is then asked for the whole.
void HedgedFetch::start_again_after_wrong_piece() {
  context_.corrupt.Increment();
  assembly_ = Assembly(ref_.located.object.size);
  in_one_piece_ = true;
  const bool one_source = std::ranges::count(attempts_, 0, &Attempt::delivered) + 1 == std::ssize(attempts_);
  for (Attempt& attempt : attempts_) {
    if (attempt.request && attempt.request->range) attempt.request.reset();
    if (std::exchange(attempt.delivered, 0) > 0 && one_source)
      give_up(attempt, {"the bytes do not match the published checksum"});
  }
  advance();
}

void HedgedFetch::take_whole(Attempt& attempt, const Bytes& bytes) {
  if (const auto body = VerifiedBody::check(bytes, ref_.digest())) return win(attempt, *body);
  context_.corrupt.Increment();
  give_up(attempt, {"the bytes do not match the published checksum"});
  advance();
}

void HedgedFetch::win(const Attempt& attempt, const VerifiedBody& body) {
  if (attempt.source.tier == Tier::kOrigin)
    context_.origins.delivered(ref_.digest(), context_.scheduler.now());
  context_.usual_time(ref_).add(context_.scheduler.now() - attempt.progress.began);
  for (const Attempt& other : attempts_) {
    if (&other == &attempt) break;
    if (!other.request || other.request->head_at) continue;
    context_.links.overtaken(other.source.address, other.request->sent, context_.scheduler.now());
    context_.health.check(other.source.address);
  }
  const auto helped = [&](const Attempt& one) { return &one == &attempt || one.delivered > 0; };
  if (std::any_of(attempts_.begin() + 1, attempts_.end(), helped)) {
    context_.budget.credit(spent_);
    context_.rescues.Increment();
  }
  std::exchange(done_, {})(body);
}

void HedgedFetch::give_up(Attempt& attempt, Error error) {
  const std::optional<ByteRange> range = attempt.request ? attempt.request->range : std::nullopt;
  attempt.request.reset();
  attempt.failed = true;
  last_error_ = std::move(error);
  const auto fetches_it = [&](const Attempt& one) { return one.request && one.request->range == range; };
  if (range && std::ranges::none_of(attempts_, fetches_it)) assembly_.release(*range);
}

void HedgedFetch::advance() {
  const Instant now = context_.scheduler.now();
  for (Attempt& attempt : attempts_) {
    if (attempt.request && attempt.request->range &&
        context_.stalls.running_since(attempt.request->progress.last_heard) > kCongestedTimeout)
      context_.links.note_silence(attempt.source.address, now);
    // A shield that has answered one check may stop before it answers the request.
    if (attempt.request && now >= context_.links.last_heard(attempt.source.address) + check_after() &&
        now >= attempt.request->sent + check_after() &&
        (!std::exchange(attempt.request->is_checked, true) || is_urgent_across_regions()))
      context_.health.check(attempt.source.address);
    ask_again_if_lost(attempt, now);
    if (now < gone_at(attempt, now)) continue;
    // If a shield behind a full link counted as down, one shield after another would fetch from the origins
    // in its place.
    const bool excused = now < context_.silence_excused_until || context_.links.congested(now) ||
                         context_.links.last_heard(attempt.source.address) > now - kLongestCacheSilence;
    attempt.unreachable = attempt.source.tier == Tier::kOrigin || !excused;
    give_up(attempt, {"no answer in time"});
  }
  pass_over_silent_shields(now);
  const auto wants_piece = [&](const Attempt& attempt) { return next_piece_due(attempt, now) <= now; };
  if (std::ranges::any_of(attempts_, wants_piece)) context_.share_window();
  skip_to_origin(now);
  turn_to_followed_shield(now);
  consider_next_source(now);
  if (!running()) return std::exchange(done_, {})(fail(last_error_));
  set_timer(now);
}

// TCP's own retries grow too far apart to notice a repair, and by then the next shield may be the faulty one.
void HedgedFetch::ask_again_if_lost(Attempt& attempt, Instant now) {
  if (attempt.source.tier != Tier::kShield || now - attempt.progress.began > kAsksAgainFor) return;
  const bool is_back = attempt.passed_over && !context_.health.is_silent(attempt.source.address);
  if (is_back || (attempt.refused_at && now >= *attempt.refused_at + kOvertakenBy)) {
    attempt.refused_at.reset();
    attempt.failed = attempt.unreachable = attempt.passed_over = false;
  }
  // Where links queue, a request may only be waiting its turn, and another would lose its place.
  if (!attempt.request || attempt.request->head_at || context_.links.has_just_queued(now)) return;
  const Instant overdue = attempt.request->sent + kOvertakenBy;
  if (context_.links.last_answered(attempt.source.address) >= overdue) return send(attempt);
  if (now >= overdue) context_.greet(attempt.source.address);
}

// A byte brings a keeper's word as well as a piece does, and waits for no room.
bool HedgedFetch::awaits_spare_fetch(Instant now) const {
  return !spared_ && ref_.live() && (context_.congested(now) || now < context_.silence_excused_until) &&
         std::ranges::find(route_, Source::When::kUnreachableOrSpared, &Source::when) != route_.end();
}

// A copy from another shield would take a full link from the edges, so those that may ask an origin do.
void HedgedFetch::skip_to_origin(Instant now) {
  if (!ref_.live() || !context_.shields_links_are_full(now)) return;
  const auto origin = std::ranges::find(route_, Tier::kOrigin, &Source::tier);
  if (origin == route_.end() || origin->when == Source::When::kUnreachable ||
      origin->when == Source::When::kEmptyHanded)
    return;
  if (origin->when == Source::When::kUnreachableOrSpared && !spared_) return;
  while (std::ssize(attempts_) < origin - route_.begin())
    attempts_.push_back({.source = route_[attempts_.size()], .progress = {now, now}, .failed = true});
}

// They count as unreachable without a wait. Those at the end of the route are all that is left, and are
// asked.
void HedgedFetch::pass_over_silent_shields(Instant now) {
  const auto is_silent = [this](std::size_t nth) { return context_.health.is_silent(route_[nth].address); };
  std::size_t end = route_.size();
  while (end > 0 && is_silent(end - 1)) --end;
  for (std::size_t nth = 0; nth < end && nth <= attempts_.size(); ++nth) {
    if (!is_silent(nth)) continue;
    if (nth == attempts_.size()) attempts_.push_back({route_[nth], {now, now}});
    if (attempts_[nth].failed) continue;
    attempts_[nth].unreachable = attempts_[nth].passed_over = true;
    give_up(attempts_[nth], {"the shield answers no health check"});
  }
}

// One silent shield is routine, and then every edge goes to the same next one. More are a cut, and not a
// queue.
bool HedgedFetch::shields_are_silent(Instant now) const {
  int silent = 0;
  for (const Attempt& attempt : attempts_) {
    if (attempt.source.tier != Tier::kShield) continue;
    if (context_.links.last_heard(attempt.source.address) > now - kCongestedTimeout) return false;
    silent += attempt.request || attempt.failed ? 1 : 0;
  }
  return silent >= 2;
}

void HedgedFetch::turn_to_followed_shield(Instant now) {
  if (!context_.polled_shield || now < next_source_due(now).value_or(now) || !shields_are_silent(now)) return;
  const auto polled = std::ranges::find(route_, *context_.polled_shield, &Source::address);
  if (polled - route_.begin() < std::ssize(attempts_) && polled != route_.end()) return;
  if (polled != route_.end()) route_.erase(polled);
  route_.insert(route_.begin() + std::ssize(attempts_), Source{*context_.polled_shield});
}

// A cache that is only slow says so in this time.
bool HedgedFetch::is_unanswered(Instant now) const {
  return !(context_.links.has_just_queued(now) && context_.links.congested(now)) &&
         std::ranges::all_of(attempts_, [now](const Attempt& attempt) {
           return attempt.failed ||
                  (attempt.request && now - attempt.progress.last_heard > kCongestedTimeout);
         });
}

bool HedgedFetch::is_only_way_left(const Source& source, Instant now) const {
  return source.address == context_.polled_shield && shields_are_silent(now);
}

void HedgedFetch::consider_next_source(Instant now) {
  if (now < next_source_due(now).value_or(Instant::max())) return;
  // Going on from a source that could not be reached, or was only peeked at, adds to nobody's load.
  // Nor is the other relay rationed: while the first is slow, half of those hedges are bound to lose.
  const Attempt& last = attempts_.back();
  const Source& next = route_[attempts_.size()];
  // The other keeper of an old segment has it. Live hedges may use up the budget for as long as a fault
  // lasts.
  const bool is_other_keeper =
      !ref_.live() && attempts_.size() == 1 && next.tier == Tier::kShield &&
      (last.failed || now >= std::max(last.progress.began, last.moved_at) + kLongestHold);
  const bool free = is_other_keeper || is_raced(last) || last.unreachable || last.source.peek ||
                    next.tier == Tier::kNeighbour ||
                    (next.tier == Tier::kShield && ref_.live() && is_unanswered(now)) ||
                    is_only_way_left(next, now);
  if (!free && !context_.budget.spend(ref_.live(), now)) {
    if (budget_retry_at_ == Instant::min()) context_.over_budget.Increment();
    budget_retry_at_ = now + kBudgetRetry;
    return;
  }
  spent_ += free ? 0 : 1;
  (running() ? context_.hedges : context_.retries).Increment();
  ask_next_source(now);
}

void HedgedFetch::set_timer(Instant now) {
  Instant wake = running() ? next_source_due(now).value_or(Instant::max()) : now;
  for (const Attempt& attempt : attempts_) {
    wake = std::min(wake, gone_at(attempt, now));
    if (const Instant due = next_piece_due(attempt, now); due > now) wake = std::min(wake, due);
  }
  const bool looks_often = ref_.live() && is_urgent_across_regions();
  wake = std::clamp(wake, now, now + check_after() / (looks_often ? 4 : 1));
  timer_ = context_.scheduler.after(wake - now, [this, wake] {
    const Duration stall = context_.scheduler.now() - wake;
    // After a stall of its own, a reply may lie unread in its socket.
    if (stall < OwnStalls::kLeast || std::exchange(excused_, true)) return advance();
    timer_ = context_.scheduler.after(std::min(stall, urgency_.timeout), [this] { advance(); });
  });
}

bool HedgedFetch::running() const {
  return std::ranges::any_of(attempts_, [](const Attempt& attempt) { return !attempt.failed; });
}

bool HedgedFetch::may_ask_another() const {
  if (attempts_.size() == route_.size()) return false;
  return !ref_.is_announced || (attempts_.empty() && context_.origins.requests_ever(ref_.digest()) == 0);
}

// An outlier is still asked, which shows when it is well again, but only an origin's turn waits for it.
bool HedgedFetch::is_raced(const Attempt& attempt) const {
  if (attempts_.size() < route_.size() && route_[attempts_.size()].tier == Tier::kOrigin) return false;
  return context_.links.is_outlier(attempt.source.address, context_.scheduler.now()) || has_stopped(attempt);
}

// With regions a timeout allows for several long trips. A shield that waits for those answers its checks.
bool HedgedFetch::has_stopped(const Attempt& attempt) const {
  const Duration distance = attempt.source.tier == Tier::kOtherRegion ? context_.regions_distance : 0s;
  return is_urgent_across_regions() &&
         context_.health.is_late(attempt.source.address, kCheckIsLateAfter + distance);
}

// A shield is not told when a viewer begins to wait for a prefetch, and has few peers to check.
bool HedgedFetch::is_urgent_across_regions() const {
  if (urgency_.awaited) return context_.has_regions;
  return ref_.live() && std::ranges::count(route_, Tier::kOtherRegion, &Source::tier) > 0;
}

// A viewer's wait may have to cover this at each tier, and the long trips too.
Duration HedgedFetch::check_after() const {
  return is_urgent_across_regions() ? kCheckIsLateAfter : kCheckAfter;
}

Duration HedgedFetch::timeout_with(const Attempt& attempt) const {
  // Rewinds share a few places, so waiting afresh for a hung source each time would cap their rate.
  if (!ref_.live() && context_.links.is_mute(attempt.source.address)) return kRacingTimeout;
  if (is_raced(attempt)) return kRacingTimeout;
  const UsualTime& usual = context_.usual_time(ref_);
  const Duration distance = context_.origins_distance;
  if (attempt.source.tier == Tier::kOrigin) {
    // A shield's timeout is the time until edges list the segment, so an origin gets what is left of it.
    // On full links that time is lost anyway, and three shields may be asking.
    if (context_.congested(attempt.progress.began) || attempt.progress.began < context_.silence_excused_until)
      return usual.timeout(2 * urgency_.timeout, distance);
    const Duration left = urgency_.timeout - (attempt.progress.began - attempts_.front().progress.began);
    return usual.timeout(std::max(left, kLeastOriginTimeout), distance);
  }
  // An origin is next, and is asked as soon as this keeper counts as faulty.
  if (has_stopped(attempt)) return UsualTime().timeout(urgency_.timeout, distance);
  // A neighbour is given the time for a hedge of its own.
  const Duration least = urgency_.timeout * (attempt.source.tier == Tier::kNeighbour ? 2 : 1);
  return std::max(usual.timeout(least, distance), usual.known() ? 0s : route_.front().first_timeout);
}

// The time from which its silence means that the request is lost.
Instant HedgedFetch::gone_at(const Attempt& attempt, Instant now) const {
  if (!attempt.request) return Instant::max();
  const bool awaits_cache = attempt.source.tier != Tier::kOrigin && attempt.progress.share_received == 0 &&
                            !context_.links.congested(now);
  return attempt.progress.last_heard + (awaits_cache ? kLongestCacheSilence : kLongestSilence);
}

// The missing piece that is the first to be overdue at every source that was asked for it, and when.
std::optional<std::pair<Instant, ByteRange>> HedgedFetch::first_stuck(Instant now) const {
  std::map<ByteRange, Instant> stuck_at;
  for (const Attempt& attempt : attempts_) {
    const std::optional<Request>& request = attempt.request;
    if (!request || !request->range || assembly_.has(*request->range)) continue;
    // A source that another has overtaken gets little time.
    const bool rival =
        attempt.delivered < std::ranges::max_element(attempts_, {}, &Attempt::delivered)->delivered;
    Instant at = request->progress.slow_at(
        rival ? context_.usual_time(ref_).timeout(ParentLinks::kQueueTarget / 2) : timeout_with(attempt));
    if (context_.congested(now)) at = std::max(at, request->moved_at + kCongestedTimeout);
    Instant& latest = stuck_at.try_emplace(*request->range, at).first->second;
    latest = std::max(latest, at);
  }
  if (stuck_at.empty()) return std::nullopt;
  const auto& [range, at] =
      *std::ranges::min_element(stuck_at, {}, [](const auto& one) { return one.second; });
  return std::pair(at, range);
}

// For a shield that is between two pieces. From then on it waits for room in the window.
Instant HedgedFetch::next_piece_due(const Attempt& attempt, Instant now) const {
  if (attempt.failed || attempt.request || leaves_it_to_a_neighbour(attempt.source, now))
    return Instant::max();
  return assembly_.has_unclaimed() ? now : first_stuck(now)->first;
}

// None if, as things stand, the next source is not to be asked at all.
std::optional<Instant> HedgedFetch::next_source_due(Instant now) const {
  if (!may_ask_another()) return std::nullopt;
  const Source& next = route_[attempts_.size()];
  if (leaves_it_to_a_neighbour(next, now)) return std::nullopt;
  if (next.tier == Tier::kShield && has_enough_shields(now) && !is_only_way_left(next, now))
    return std::nullopt;
  const bool congested = context_.congested(now) || now < context_.silence_excused_until;
  const bool needs_unreachable = next.when == Source::When::kUnreachable ||
                                 (next.when == Source::When::kUnreachableOrSpared && !(congested && spared_));
  Instant due = Instant::min();
  for (const Attempt& attempt : attempts_) {
    if (needs_unreachable && attempt.source.tier != Tier::kOrigin && !attempt.unreachable)
      return std::nullopt;
    if (next.tier == Tier::kOrigin && attempt.source.begins_with_a_byte && attempt.delivered > 0)
      return std::nullopt;
    if (attempt.failed) continue;
    if (next.when == Source::When::kFailed) return std::nullopt;
    // A copy from an origin spares a full link, however steadily that delivers.
    const bool spares_link = congested && next.when != Source::When::kEmptyHanded &&
                             next.tier == Tier::kOrigin && attempt.source.tier == Tier::kShield;
    const Instant slow_at = spares_link ? attempts_.front().progress.began +
                                              (context_.shields_links_are_full(now) ? 0s : urgency_.timeout)
                                        : attempt.progress.slow_at(timeout_with(attempt));
    due = std::max({due, slow_at, budget_retry_at_, attempts_.front().progress.began + next.not_before});
  }
  if (next.tier != Tier::kShield || assembly_.has_unclaimed()) return due;
  return std::max(due, first_stuck(now)->first);
}

// Unless this cache hears none of them, a further shield would only copy the object over their links. But all
// that were asked may be outliers that it has yet to find.
bool HedgedFetch::has_enough_shields(Instant now) const {
  std::size_t asked = 0;
  bool heard = context_.congested(now);
  const auto delivers = [](const Attempt& attempt) { return !attempt.failed && attempt.delivered > 0; };
  const bool replaces_failed = !heard || std::ranges::none_of(attempts_, delivers);
  for (const Attempt& attempt : attempts_) {
    if ((attempt.failed && replaces_failed) || is_raced(attempt)) continue;
    asked += attempt.source.tier == Tier::kShield ? 1 : 0;
    heard |= attempt.source.tier == Tier::kNeighbour && !attempt.failed;
    heard |= attempt.source.tier == Tier::kShield &&
             context_.links.last_heard(attempt.source.address) > now - kHeardCountsFor;
  }
  return heard && asked >= kUsefulShields && asked > context_.links.most_outliers();
}

// When the links above are full, a second copy for the same cell would only slow the first. What goes last
// is expected to wait, so a moment without a queue does not send the whole cell after its backlog.
bool HedgedFetch::leaves_it_to_a_neighbour(const Source& source, Instant now) const {
  if (source.tier != Tier::kShield || !(urgency_.last || context_.congested(now))) return false;
  return std::ranges::any_of(attempts_, [now](const Attempt& attempt) {
    // One that has begun to send has the object, and one that waits for it says so. So the links above are
    // not what holds up any other.
    return !attempt.failed && attempt.source.tier == Tier::kNeighbour &&
           attempt.progress.share_received == 0 &&
           now - attempt.progress.last_heard < kLongestHold + 2 * ParentLinks::kQueueTarget;
  });
}

}  // namespace tidewave::cache
