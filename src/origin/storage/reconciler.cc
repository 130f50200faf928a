#include "origin/storage/reconciler.h"

#include <algorithm>

#include "base/log.h"
#include "ingest/gateway/publisher.h"
#include "origin/storage/replicator.h"

namespace tidewave::origin {
namespace {

const metrics::GaugeDef kMissing{
    "tidewave_origin_copies_missing",
    "Objects in use of which this origin has no good copy, or one that it has not "
    "checked since it started. Normally zero."};
const metrics::GaugeDef kStored{"tidewave_origin_stored_bytes",
                                "The size of the objects on this origin's disk."};

constexpr Duration kReconcileTick = 250ms;
constexpr Duration kSurveyInterval = 4s;
// While nothing is amiss, a large store is surveyed less often. It would take a fifth of the loop.
constexpr Duration kSurveyIntervalPerObject = 40us;
// The third copy of an upload may come this long after its entry.
constexpr Duration kOnItsWay = 1s;
constexpr Duration kLongestCompletion = 3s;
// A survey goes in short steps, as uploads wait for each.
constexpr Duration kStep = 20ms;
constexpr std::size_t kSurveyedPerStep = 3000;
constexpr int kRestsPerStep = 9;

// From a put to the last moment at which its fact can be proposed: it is submitted, offered to the leader,
// delayed on its way, and held there while contact lasts. The rest is for clocks that run at different rates.
constexpr Duration kGrace = 15s;
static_assert((Replicator::kOldestCopy + ingest::Publisher::kSubmitWithin + Submissions::kDeadline +
               kOldestEcho + kContactTimeout) *
                  1.25 <
              kGrace);

std::uint8_t first_byte(const Digest& digest) {
  return digest.bytes[0];
}

}  // namespace

Reconciler::Reconciler(const Context& context)
    : scheduler_(context.scheduler),
      ledger_(context.ledger),
      replica_(context.replica),
      store_(context.store),
      repair_(
          scheduler_, store_, context.fetcher, [this] { return replica_.may_hold_up_uploads(); },
          context.registry),
      pages_(scheduler_, store_, context.fetcher),
      missing_gauge_(context.registry.gauge(kMissing)),
      stored_gauge_(context.registry.gauge(kStored)),
      tick_(scheduler_.after(0s, [this] { tick(); })) {
  store_.on_damage = [this](const Digest& digest) { repair_.want(digest, store_.index().at(digest).size); };
  survey_now();
}

// A new page's contents follow from the state before it, so no origin has to read them back.
void Reconciler::follow(const LogEntry& entry) {
  expect(entry.uploaded);
  const timeline::State before = std::exchange(before_, ledger_.state());
  if (std::ranges::count(entry.uploaded, timeline::Format::kPage, &timeline::Object::format) == 0) return;
  const timeline::TimelineEntry decoded =
      timeline::decode_entry(entry.record.entry).value_or(timeline::TimelineEntry());
  for (const timeline::Change& change : decoded.changes) {
    const auto* seal = std::get_if<timeline::Seal>(&change.what);
    const timeline::Event* event = seal == nullptr ? nullptr : before.event(change.channel, seal->event);
    if (event == nullptr) continue;
    if (const auto page = make_page(*event, seal->page)) pages_.learn(seal->page.object.digest, *page);
  }
}

void Reconciler::expect(std::span<const timeline::Object> objects) {
  for (const timeline::Object& object : objects) {
    if (!store_.holds(object.digest)) awaited_.emplace(object.digest, Awaited{object.size, scheduler_.now()});
  }
}

void Reconciler::survey_now() {
  before_ = ledger_.state();
  awaits_survey_ = true;
  if (store_.is_listing()) return;
  begin_survey();
  continue_survey(kSurveyedPerStep);
}

std::size_t Reconciler::count_missing() const {
  const auto is_late = [this](const auto& awaited) {
    const Digest& digest = awaited.first;
    return !store_.holds(digest) && !store_.about_to_hold(digest) && !repair_.is_missing(digest);
  };
  const std::size_t missing = repair_.missing() + store_.unchecked() + unread_pages_ +
                              (awaits_survey_ ? 1 : 0) + std::ranges::count_if(awaited_, is_late);
  missing_gauge_.Set(static_cast<double>(missing));
  return missing;
}

std::size_t Reconciler::count_unobtainable() const {
  return repair_.unobtainable_since(scheduler_.now() - 3 * kSurveyInterval);
}

void Reconciler::complete(std::span<const timeline::Object> objects, std::function<void()> done) {
  expect(objects);
  std::vector<Digest> digests = repair_.obtainable();
  for (const auto& [digest, copy] : awaited_) digests.push_back(digest);
  await_copies(std::move(digests), scheduler_.now() + kLongestCompletion, std::move(done));
}

void Reconciler::await_copies(std::vector<Digest> digests, Instant deadline, std::function<void()> done) {
  while (!digests.empty() && store_.holds(digests.back())) digests.pop_back();
  if (digests.empty()) return done();
  if (scheduler_.now() >= deadline) {
    log::error("stopping with copies missing, so this data folder is no whole backup");
    return done();
  }
  completion_ = scheduler_.after(
      kStep, [this, digests = std::move(digests), deadline, done = std::move(done)]() mutable {
        await_copies(std::move(digests), deadline, std::move(done));
      });
}

void Reconciler::fetch_overdue() {
  std::erase_if(awaited_, [this](const auto& awaited) {
    const auto& [digest, copy] = awaited;
    if (store_.holds(digest)) return true;
    if (store_.writing(digest) || scheduler_.now() - copy.since < kOnItsWay) return false;
    repair_.want(digest, copy.size);
    return true;
  });
}

Duration Reconciler::survey_interval() const {
  if (repair_.missing() > 0 || unread_pages_ > 0 || !store_.works()) return kSurveyInterval;
  return std::max(kSurveyInterval, kSurveyIntervalPerObject * std::ssize(store_.index()));
}

bool Reconciler::is_survey_urgent() const {
  return awaits_survey_ || pages_.has_read_since(survey_.begun);
}

void Reconciler::tick() {
  const bool is_due = is_survey_urgent() || scheduler_.now() - survey_.begun >= survey_interval();
  if (survey_.in_use.empty() && is_due && !store_.is_listing()) begin_survey();
  const Instant began = scheduler_.now();
  continue_survey(kSurveyedPerStep);
  const Duration step = scheduler_.now() - began;
  // With a backlog, repair gains nothing from haste, and uploads may need this origin's loop.
  const bool hurries = survey_.is_urgent && !repair_.has_backlog();
  const Duration rest =
      hurries ? std::min(step, kStep) : std::clamp(kRestsPerStep * step, kStep, kReconcileTick);
  tick_ = scheduler_.after(survey_.in_use.empty() ? kReconcileTick : rest, [this] { tick(); });
  fetch_overdue();
  repair_.start_batches();
  store_.probe();
}

void Reconciler::begin_survey() {
  survey_ = {
      .begun = scheduler_.now(), .deletable_before = deletable_before_, .is_urgent = is_survey_urgent()};
  survey_.in_use.resize(ObjectIndex::kSlices);
  survey_.channels_left = ledger_.channel_names();
}

void Reconciler::note_in_use(const timeline::Object& object) {
  survey_.in_use[first_byte(object.digest)].push_back(object.digest);
  want_if_missing(object, Repair::Urgency::kArchived);
}

void Reconciler::want_if_missing(const timeline::Object& object, Repair::Urgency urgency) {
  if (store_.holds(object.digest) || awaited_.contains(object.digest)) return;
  store_.writing(object.digest) ? expect({&object, 1}) : repair_.want(object.digest, object.size, urgency);
}

// Each channel is listed in one go, so an object that moves from its notes to its timeline, or on into a
// page, is not missed. An object comes into another channel only by an upload, which makes it too fresh to
// delete.
std::size_t Reconciler::list_channel(const std::string& name) {
  std::size_t count = 0;
  ledger_.state().for_each_object(
      name, [this](const timeline::Object& object) { want_if_missing(object, Repair::Urgency::kLive); });
  ledger_.for_each_object(name, [&](const timeline::Object& object) {
    note_in_use(object);
    ++count;
  });
  if (const timeline::Channel* channel = ledger_.state().channel(name)) {
    for (const auto& event : channel->events)
      std::ranges::copy(event->pages(), std::back_inserter(survey_.pages_left));
  }
  return count;
}

std::size_t Reconciler::list_page(const timeline::PageRef& page) {
  const PageIndex::Contents* contents = pages_.find(page);
  if (contents == nullptr) {
    ++survey_.unread_pages;
    survey_.kept_through = std::max(survey_.kept_through, pages_.unread_since(page));
    return 1;
  }
  for (const timeline::Object& object : contents->objects) note_in_use(object);
  std::ranges::copy(contents->pages, std::back_inserter(survey_.pages_left));
  return contents->objects.size();
}

void Reconciler::continue_survey(std::size_t budget) {
  std::size_t done = 0;
  for (auto& left = survey_.channels_left; done < budget && !left.empty(); left.erase(left.begin()))
    done += list_channel(*left.begin());
  while (done < budget && !survey_.pages_left.empty()) {
    const timeline::PageRef page = std::move(survey_.pages_left.back());
    survey_.pages_left.pop_back();
    done += list_page(page);
  }
  for (; done < budget && !survey_.in_use.empty(); survey_.in_use.pop_back()) {
    const auto slice = static_cast<std::uint8_t>(survey_.in_use.size() - 1);
    if (slice == UINT8_MAX) pages_.forget_unused(survey_.begun);
    unread_pages_ = survey_.unread_pages;
    awaits_survey_ = false;
    repair_.forget(slice, survey_.begun);
    std::vector<Digest>& in_use = survey_.in_use.back();
    std::ranges::sort(in_use);
    delete_unused(slice, in_use);
    done += in_use.size();
  }
  stored_gauge_.Set(static_cast<double>(store_.bytes()));
}

void Reconciler::delete_unused(std::uint8_t slice, std::span<const Digest> in_use) {
  for (const Digest& digest : store_.index().list(slice)) {
    if (std::ranges::binary_search(in_use, digest)) continue;
    const ObjectStore::Copy copy = store_.index().at(digest);
    if (unread_pages_ > 0 && copy.came <= survey_.kept_through) continue;
    store_.discard(digest, survey_.deletable_before);
    if (copy.touched >= deletable_before_ && survey_.begun - copy.touched > kGrace) pass_barrier();
  }
}

void Reconciler::pass_barrier() {
  if (std::exchange(barrier_under_way_, true)) return;
  replica_.submit(std::nullopt, [this, begun = scheduler_.now()](const Result<ingest::IngestResult>& passed) {
    barrier_under_way_ = false;
    if (passed) deletable_before_ = begun - kGrace;
  });
}

}  // namespace tidewave::origin
