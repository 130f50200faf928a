#include "cache/fetch/filler.h"

#include <algorithm>
#include <cassert>

#include "base/log.h"
#include "cache/fetch/join_parts.h"
#include "cache/replication/announcement.h"
#include "timeline/parts.h"

namespace tidewave::cache {
namespace {

constexpr Duration kLongestPause = 800ms;
constexpr Duration kSweepInterval = 10s;

const metrics::CounterDef kLookups{
    "tidewave_cache_requests_total",
    "Requests for segments, by result: hit, miss (began a fill) or collapsed (joined one under way)."};
const metrics::CounterDef kFills{"tidewave_cache_fills_total", "Fetches begun, prefetches included."};
const metrics::CounterDef kFailures{"tidewave_cache_fill_failures_total",
                                    "Fetches given up because no parent had the segment."};
const metrics::CounterDef kRewindsRefused{"tidewave_cache_rewinds_refused_total",
                                          "Requests for old segments refused because too many were queued."};
const metrics::HistogramDef kFillTime{"tidewave_cache_fill_seconds",
                                      "From the start of a fetch to its verified body, queueing included."};

// A page has its slots' key URIs, and a data URI is the key itself.
bool may_hold_a_key(const ObjectRef& ref, const VerifiedBody& body) {
  if (ref.name.format != timeline::Format::kPage) return ref.name.format == timeline::Format::kKey;
  const auto lower = [](char letter) { return letter >= 'A' && letter <= 'Z' ? letter - 'A' + 'a' : letter; };
  return !std::ranges::search(body.bytes().view(), std::string_view("data:"), {}, lower).empty();
}

}  // namespace

Filler::Filler(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics, FillPolicy policy,
               Planner planner, std::uint64_t memory_limit)
    : context_(scheduler, transport, metrics),
      policy_(policy),
      planner_(std::move(planner)),
      metrics_(metrics),
      store_(metrics, memory_limit),
      lookups_{&metrics.counter(kLookups, {{"result", "hit"}}),
               &metrics.counter(kLookups, {{"result", "miss"}}),
               &metrics.counter(kLookups, {{"result", "collapsed"}})},
      fills_(metrics.counter(kFills)),
      failures_(metrics.counter(kFailures)),
      rewinds_refused_(metrics.counter(kRewindsRefused)),
      fill_time_(metrics.histogram(kFillTime)),
      next_sweep_(scheduler.now() + kSweepInterval) {
  set_memory_limit(memory_limit);
}

void Filler::set_memory_limit(std::uint64_t limit, std::uint64_t spare) {
  store_limit_ = limit;
  spare_memory_ = spare;
  store_.set_limit(limit);
  pages_.size_by(limit, spare);
}

void Filler::get(const ObjectRef& ref, std::function<void(Result<VerifiedBody>, Lookup)> done, Want want,
                 std::function<bool()> is_wanted) {
  note_wanted(ref);
  auto held = stored(ref);
  const Lookup lookup = held || (disk_ && disk_->can_read(ref.digest())) ? Lookup::kHit
                        : fetches_.contains(ref.digest())                ? Lookup::kCollapsed
                                                                         : Lookup::kMiss;
  lookups_[static_cast<std::size_t>(lookup)]->Increment();
  if (held) return done(*std::move(held), lookup);
  auto tell = [lookup, done = std::move(done)](Result<VerifiedBody> body) { done(std::move(body), lookup); };
  join(ref, {std::move(tell), std::move(is_wanted)}, want);
}

void Filler::prefetch(const ObjectRef& ref, Done done) {
  note_wanted(ref);
  auto held = stored(ref);
  if (!held) return join(ref, {std::move(done)}, {.awaited = false});
  // A segment of one part has that part's checksum, and parts are not kept.
  if (!ref.located.is_part && should_keep_(ref.digest())) keep(ref, *held);
  if (done) done(*std::move(held));
}

void Filler::fetch_ahead(const ObjectRef& ref, Done done) {
  auto held = stored(ref);
  held ? done(*std::move(held)) : join(ref, {std::move(done)}, {.awaited = false});
}

void Filler::note_wanted(const ObjectRef& ref) {
  if (ref.live() && !ref.is_announced) wanted_(ref);
}

// For a spare copy.
void Filler::keep(const ObjectRef& ref, const VerifiedBody& body) {
  if (store_.keep_spare(ref.digest()) && disk_ && should_keep_(ref.digest()))
    disk_->put(body, Listing::of(ref));
}

std::optional<VerifiedBody> Filler::stored(const ObjectRef& ref) {
  return store_.find(ref.digest(), {ref.live(), context_.scheduler.now(), Listing::of(ref)});
}

void Filler::reroute() {
  for (auto& [digest, fetch] : fetches_) {
    if (fetch.running) start_fetch(fetch);
  }
}

void Filler::reroute_from_neighbours() {
  for (auto& [digest, fetch] : fetches_) {
    if (fetch.running && fetch.running->waits_for_neighbour()) start_fetch(fetch);
  }
}

void Filler::reroute_from(const Address& source) {
  for (auto& [digest, fetch] : fetches_) {
    if (!fetch.running || !fetch.running->waits_for(source)) continue;
    // An old segment's route keeps its owner, and beginning again would only put off the hedge.
    if (std::ranges::count(planner_(fetch.ref).route, source, &Source::address) == 0) start_fetch(fetch);
  }
}

void Filler::demote() {
  for (auto& [digest, fetch] : fetches_) {
    if (!fetch.running || !fetch.ref.live() || fetch.last == true || !planner_(fetch.ref).last) continue;
    fetch.last = true;
    fetch.want.awaited ? fetch.running->set_urgency(urgency_of(fetch)) : give_up_unless_asked(fetch);
  }
}

// An error at once would send a cache below to the shields, if it has yet to hear of the ceiling.
void Filler::give_up_unless_asked(Fetch& fetch) {
  fetch.running.reset();
  leave_rewind_place(fetch);
  fetch.queued = fetch.is_stopped = true;
  fetch.timer = context_.scheduler.after(2 * kLongestHold,
                                         [this, &fetch] { give_up(fetch, {"the site has been lowered"}); });
}

void Filler::give_up(Fetch& fetch, const Error& error) {
  for (const Waiter& waiter : remove_fetch(fetch)) waiter.done(fail(error));
}

std::vector<Filler::Waiter> Filler::remove_fetch(Fetch& fetch) {
  assert(!fetch.place);
  return std::move(fetches_.extract(Digest(fetch.ref.digest())).mapped().waiters);
}

void Filler::follow(const timeline::State& state) {
  if (std::exchange(state_, state).position() != state.position()) follow_announced();
  if (policy_.keep_trying > 0s) drop_unlisted(state);
  const Instant now = context_.scheduler.now();
  if (now < next_sweep_) return;
  next_sweep_ = now + kSweepInterval;
  store_.sweep(state, now);
  if (disk_) disk_->sweep(state);
  context_.origins.sweep(state);
}

void Filler::follow_announced() {
  for (auto& [digest, fetch] : fetches_) {
    if (const auto listed = fetch.ref.is_announced ? fetch.ref.as_listed_in(state_) : std::nullopt)
      on_listed(fetch, *listed);
  }
  const Instant oldest = context_.scheduler.now() - Store::kLiveFor;
  for (auto& [ref, came] : std::exchange(announced_, {})) {
    const auto listed = ref.as_listed_in(state_);
    if (!listed && came > oldest) announced_.emplace_back(std::move(ref), came);
    if (const auto body = listed ? stored(*listed) : std::nullopt; body && !planner_(*listed).spare)
      keep(*listed, *body);
  }
}

void Filler::on_listed(Fetch& fetch, const ObjectRef& listed) {
  fetch.ref = listed;
  begin_timing(fetch);
  if (fetch.running) {
    fetch.timer.reset();
    fetch.running->on_listed();
  } else if (std::exchange(fetch.awaits_listing, false)) {
    start_fetch(fetch);
  }
}

void Filler::begin_timing(Fetch& fetch) {
  fetch.began = context_.scheduler.now();
  fetch.bytes_before = context_.bytes_from_shields;
  fetch.verified_before = verified_bytes_;
}

// Parents know an object by its name, so they refuse such a fetch for good. Whoever wants the same bytes
// under another name must begin their own.
void Filler::drop_unlisted(const timeline::State& state) {
  std::vector<Digest> unlisted;
  for (const auto& [digest, fetch] : fetches_) {
    const ObjectRef& ref = fetch.ref;
    if (!ref.is_announced && state.position() > ref.located.position && !ref.is_listed_in(state))
      unlisted.push_back(digest);
  }
  for (const Digest& digest : unlisted) {
    Fetch& fetch = fetches_.at(digest);
    leave_rewind_place(fetch);
    give_up(fetch, {"the timeline no longer lists it under that name"});
  }
  start_queued_rewinds();
}

// NOLINTNEXTLINE(misc-no-recursion): a part has no parts.
void Filler::join(const ObjectRef& ref, Waiter waiter, Want want) {
  const auto refuse = [&](const Error& error) {
    if (waiter.done) waiter.done(fail(error));
  };
  const bool is_new = !fetches_.contains(ref.digest());
  if (is_new && !ref.live() && queued_rewinds() >= kMaxQueuedRewinds) {
    rewinds_refused_.Increment();
    return refuse({"too many old segments are being fetched"});
  }
  Fetch& fetch = fetches_[ref.digest()];
  if (fetch.failure) return refuse(*fetch.failure);
  if (fetch.waiters.size() == fetch.waiters.capacity()) {
    std::erase_if(fetch.waiters, [](const Waiter& other) { return other.is_wanted && !other.is_wanted(); });
    fetch.waiters.reserve(2 * fetch.waiters.size());
  }
  if (waiter.done) fetch.waiters.push_back(std::move(waiter));
  fetch.want.awaited |= want.awaited;
  fetch.want.insists |= want.insists;

  if (is_new) {
    fetch.ref = ref;
    begin_timing(fetch);
    fetch.pause = policy_.pause;
    if (disk_ && disk_->can_read(ref.digest())) {
      ref.live() ? read_from_disk(fetch) : enqueue(fetch, Queue::kDisk);
    } else {
      fetch.parts = parts_to_join(ref);
      fetch.parts.empty() ? ask_parents(fetch) : fetch_parts(fetch);
    }
  } else if (ref.is_announced) {
    return;
  } else {
    if (fetch.ref.is_announced) on_listed(fetch, ref);
    for (const ObjectRef& part : fetch.parts) {
      if (fetches_.contains(part.digest())) join(part, {}, fetch.want);
    }
  }
  if (ref.live()) {
    live_channels_[ref.channel] = context_.scheduler.now();
    fetch.ref = ref;
    // A cache below that has yet to hear of the ceiling goes on prefetching.
    if (fetch.queued && (fetch.want.awaited || !fetch.is_stopped)) start_fetch(fetch);
  }
  if (fetch.running) fetch.running->set_urgency(urgency_of(fetch));
  start_queued_rewinds();
}

// None, if the segment is better fetched whole: the parents keep parts only while they are live.
std::vector<ObjectRef> Filler::parts_to_join(const ObjectRef& ref) {
  const timeline::Event* event = state_.event(ref.channel, ref.event);
  if (event == nullptr || !ref.name.number || ref.name.track >= event->tracks.size()) return {};
  const timeline::Track& track = *event->tracks[ref.name.track];
  const timeline::SegmentParts* segment = parts_of(track, *ref.name.number);
  if (segment == nullptr || segment->parts.size() < 2 || !track.has(segment->number) ||
      segment->joined().digest != ref.digest())
    return {};
  std::vector<ObjectRef> parts;
  parts.reserve(segment->parts.size());
  for (const timeline::Part& part : segment->parts) {
    parts.push_back({ref.channel,
                     ref.event,
                     timeline::ObjectName::of(ref.name.track, segment->number, part.object),
                     {part.object, part.position, ref.located.behind_live, true}});
  }
  const bool is_recent =
      state_.clock() - track.at(segment->number).added + segment->duration() < Store::kLiveFor * 3 / 4;
  const auto is_here = [this](const ObjectRef& part) { return stored(part).has_value(); };
  return is_recent || std::ranges::all_of(parts, is_here) ? parts : std::vector<ObjectRef>();
}

void Filler::fetch_parts(Fetch& fetch) {
  join_parts(
      fetch.ref.digest(), fetch.parts.size(),
      [&](std::size_t index, Done got) {
        auto held = stored(fetch.parts[index]);
        held ? got(*std::move(held)) : join(fetch.parts[index], {std::move(got)}, fetch.want);
      },
      [this, digest = fetch.ref.digest()](const Result<VerifiedBody>& body) {
        context_.scheduler.post([this, digest, body] { on_joined(digest, body); });
      });
}

void Filler::on_joined(const Digest& digest, const Result<VerifiedBody>& body) {
  const auto found = fetches_.find(digest);
  if (found == fetches_.end() || found->second.parts.empty()) return;
  if (body) return on_success(found->second, *body, planner_(found->second.ref).spare);
  // Each part has had all of its tries, unless the timeline has forgotten them meanwhile.
  Fetch failed = std::move(fetches_.extract(found).mapped());
  assert(!failed.place && !failed.running);
  const bool may_come_whole = failed.ref.is_listed_in(state_) && parts_to_join(failed.ref).empty();
  for (Waiter& waiter : failed.waiters)
    may_come_whole ? join(failed.ref, std::move(waiter), failed.want) : waiter.done(body);
}

void Filler::read_from_disk(Fetch& fetch) {
  assert(!fetch.running && !fetch.reads_disk && fetch.parts.empty());
  fetch.queued = false;
  fetch.reads_disk = true;
  disk_->read(fetch.ref.digest(),
              [this, digest = fetch.ref.digest()](const std::optional<VerifiedBody>& body) {
                const auto found = fetches_.find(digest);
                if (found == fetches_.end() || !found->second.reads_disk) return;
                Fetch& waiting = found->second;
                leave_rewind_place(waiting);
                if (body) {
                  on_success(waiting, *body, false);
                } else {
                  waiting.reads_disk = false;
                  ask_parents(waiting);
                  if (waiting.ref.live()) start_fetch(waiting);
                }
                start_queued_rewinds();
              });
}

void Filler::ask_parents(Fetch& fetch) {
  fetch.queued = true;
  fills_.Increment();
  context_.budget.count_fetch();
  if (fetch.ref.live()) return;
  const Instant now = context_.scheduler.now();
  const Instant rested = context_.origins.rests_until(fetch.ref.digest());
  now < rested ? queue_after(rested - now, fetch) : queue_rewind(fetch);
}

// Says whether there is room now. Evicting a body that is being sent frees nothing yet. When no other is
// under way or in use, waiting would not help.
bool Filler::make_room(std::uint64_t size) {
  while (bodies_.bytes() + pages_.bytes() + size > store_limit_ + spare_memory_) {
    if (!store_.evict_one(context_.scheduler.now())) return bodies_.bytes() <= store_.bytes();
  }
  return true;
}

void Filler::queue_after(Duration wait, Fetch& fetch) {
  fetch.queued = false;
  fetch.timer = context_.scheduler.after(wait, [this, &fetch] {
    // The disk may have recovered meanwhile.
    const bool is_on_disk = disk_ && disk_->can_read(fetch.ref.digest());
    if (fetch.ref.live()) return is_on_disk ? read_from_disk(fetch) : start_fetch(fetch);
    is_on_disk ? enqueue(fetch, Queue::kDisk) : queue_rewind(fetch);
    start_queued_rewinds();
  });
}

void Filler::start_fetch(Fetch& fetch) {
  assert(!fetch.reads_disk && fetch.parts.empty() && !fetch.failure);
  fetch.queued = false;
  fetch.timer.reset();
  if (fetch.ref.is_announced) {
    fetch.timer = context_.scheduler.after(
        fetch.began + kAnnouncedFor - context_.scheduler.now(),
        [this, &fetch] { give_up(fetch, {"it was announced, but has not been published"}); });
  }
  if (fetch.want.insists) context_.origins.insist(fetch.ref.digest(), context_.scheduler.now());
  Plan plan = planner_(fetch.ref);
  fetch.last = fetch.last.value_or(plan.last);
  fetch.running = std::make_unique<HedgedFetch>(
      context_, fetch.ref, std::move(plan.route), urgency_of(fetch),
      [this, &fetch, spare = plan.spare](const Result<VerifiedBody>& body) {
        fetch.running.reset();
        leave_rewind_place(fetch);
        body ? on_success(fetch, *body, spare) : on_failure(fetch, body.error());
        start_queued_rewinds();
      });
}

void Filler::on_success(Fetch& fetch, const VerifiedBody& verified, bool spare) {
  assert(verified.digest() == fetch.ref.digest());
  const Instant now = context_.scheduler.now();
  spare |= fetch.ref.located.is_part || fetch.ref.is_announced;
  if (fetch.ref.is_announced) announced_.emplace_back(fetch.ref, now);
  make_room(Store::cost(verified));
  const VerifiedBody sendable = verified.for_sending();
  const VerifiedBody body = sendable.keeping(bodies_.charge(Store::cost(sendable)));
  const bool is_guest =
      !fetch.reads_disk && fetch.ref.name.format != timeline::Format::kPage && !should_keep_(body.digest());
  store_.put(body, {fetch.ref.live(), now, Listing::of(fetch.ref), is_guest}, spare);
  // A key does not belong on the disk that has the segments which it opens.
  if (disk_ && !spare && !is_guest && !may_hold_a_key(fetch.ref, body))
    disk_->put(body, Listing::of(fetch.ref));
  verified_bytes_ += body.bytes().size();
  note_if_late(fetch, now);
  fill_time_.Observe(to_seconds(now - fetch.began));
  for (const Waiter& waiter : remove_fetch(fetch)) waiter.done(body);
  fetched_();
}

void Filler::on_failure(Fetch& fetch, const Error& error) {
  fetch.awaits_listing = fetch.ref.is_announced;
  if (fetch.awaits_listing) return;
  const Duration pause = std::exchange(fetch.pause, std::min(2 * fetch.pause, kLongestPause));
  if (context_.scheduler.now() - fetch.began < policy_.keep_trying) {
    // Jittered, so that a fleet which failed together does not come back together.
    const Duration jitter(context_.scheduler.random() % (pause.count() / 2 + 1));
    fetch.want.insists = true;
    return queue_after(pause + jitter, fetch);
  }
  failures_.Increment();
  log::warn("a segment could not be fetched",
            {{"channel", fetch.ref.channel}, {"name", fetch.ref.name.text()}, {"reason", error.message}});
  fetch.failure = error;
  fetch.timer = context_.scheduler.after(pause, [this, &fetch] {
    assert(fetch.waiters.empty());
    remove_fetch(fetch);
  });
  for (const Waiter& waiter : std::exchange(fetch.waiters, {})) waiter.done(fail(error));
}

HedgedFetch::Urgency Filler::urgency_of(const Fetch& fetch) const {
  return {fetch.want.awaited ? policy_.timeout : policy_.prefetch_timeout, fetch.want.awaited,
          fetch.last.value_or(false), fetch.began, fetch.want.insists};
}

}  // namespace tidewave::cache
