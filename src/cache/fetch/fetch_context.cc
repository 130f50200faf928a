#include "cache/fetch/fetch_context.h"

#include <algorithm>
#include <bit>

#include "cache/fetch/hedged_fetch.h"

namespace tidewave::cache {
namespace {

constexpr std::size_t kLeastPiece = 4 << 10;
// After this long without a request, what the window has learned of a free link no longer counts.
constexpr Duration kBurstGap = 50ms;
// Requests that are overdue leave the window without any event.
constexpr Duration kLookAgain = 10ms;
constexpr Duration kBetweenGreetings = 250ms;

const metrics::CounterDef kRequests{"tidewave_cache_upstream_requests_total",
                                    "Times this cache asked a parent for a segment, by tier: neighbour, "
                                    "shield, other_region (between shields) or origin."};
const metrics::CounterDef kHedges{"tidewave_cache_hedges_total",
                                  "Requests sent to a further parent because the last one was slow."};
const metrics::CounterDef kRetries{"tidewave_cache_retries_total",
                                   "Requests sent to a further parent because the others had failed."};
const metrics::CounterDef kRescues{"tidewave_cache_rescues_total", "Fills that a hedge or a retry helped."};
const metrics::CounterDef kOverBudget{
    "tidewave_cache_over_budget_total",
    "Fills whose hedge or retry was put off because too many were useless."};
const metrics::CounterDef kCorrupt{"tidewave_cache_checksum_failures_total",
                                   "Bodies from a parent that did not match the published checksum."};

}  // namespace

std::size_t WindowUse::room(const Address& shield) const {
  const auto there = open_at.find(shield);
  const std::size_t used = there == open_at.end() ? 0 : there->second;
  const std::size_t room = std::min(size - std::min(size, open), share - std::min(share, used));
  if (room >= std::max(kLeastPiece, share / 4)) return room;
  // This finds out whether it is the link that is full, or the other shields that are silent.
  return used == 0 ? kLeastPiece : 0;
}

void WindowUse::keep_for_next_piece(const Address& shield) {
  open_at[shield] = std::max(open_at[shield], share - share / 4);
}

FetchContext::FetchContext(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics)
    : scheduler(scheduler),
      transport(transport),
      budget(scheduler.now()),
      health(scheduler, transport, metrics, links, stalls,
             [this] {
               const Instant now = this->scheduler.now();
               return congested(now) || now < silence_excused_until;
             }),
      requests{&metrics.counter(kRequests, {{"tier", "shield"}}),
               &metrics.counter(kRequests, {{"tier", "origin"}}),
               &metrics.counter(kRequests, {{"tier", "neighbour"}}),
               &metrics.counter(kRequests, {{"tier", "other_region"}})},
      hedges(metrics.counter(kHedges)),
      retries(metrics.counter(kRetries)),
      rescues(metrics.counter(kRescues)),
      over_budget(metrics.counter(kOverBudget)),
      corrupt(metrics.counter(kCorrupt)) {}

UsualTime& FetchContext::usual_time(const ObjectRef& ref) {
  // Below 32 KiB, size makes no difference. Each class above is four times the last.
  const auto size_class = static_cast<int>(std::bit_width(ref.located.object.size >> 15) + 1) / 2;
  return usual_times[{ref.live(), size_class}];
}

void FetchContext::share_window() {
  if (!std::exchange(share_is_due_, true))
    share_timer_ = scheduler.after(0us, [this] { share_window_now(); });
}

void FetchContext::greet(const Address& shield) {
  const Instant now = scheduler.now();
  Greeting& greeting = greetings_[shield];
  if (now < greeting.next_at) return;
  greeting.next_at = now + kBetweenGreetings + links.round_trip(shield).value_or(0s);
  greeting.call = transport.send(shield, {.target = std::string(kGreetingPath)},
                                 [this, shield, now](const Result<http::Response>& response) {
                                   if (response) links.answered(shield, now);
                                 });
}

void FetchContext::note_poll(const Address& shield, Instant sent) {
  const Instant now = scheduler.now();
  links.note_contact(now);
  health.heard(shield);
  links.answered(shield, sent);
  links.transferred(shield, now - sent, now);
  const Duration time = stalls.running_since(sent);
  if (time > *links.round_trip(shield) + ParentLinks::kQueueTarget / 2) poll_queued_at[shield] = now;
  const auto busy = [now](const HedgedFetch* fetch) { return fetch->outstanding(now) > 0; };
  window.polled(now - sent, busy_at_ < sent && std::ranges::none_of(fetches, busy), now);
}

void FetchContext::share_window_now() {
  share_is_due_ = false;
  const Instant now = scheduler.now();
  WindowUse use;
  for (const HedgedFetch* fetch : fetches) fetch->count_in(use, now);
  if (use.open == 0 && busy_at_ < now - kBurstGap && !links.congested(now))
    window.restart(links.usual_round_trip());
  busy_at_ = now;
  use.is_full = links.congested(now) || window.has_met_queue();
  use.size = window.size(use.urgent_demand);
  use.share = use.size / (links.has_one_shield() ? 1 : links.congested(now) ? 4 : 2);

  std::vector<HedgedFetch*> in_order(fetches.begin(), fetches.end());
  std::ranges::stable_sort(in_order, {},
                           [&](const HedgedFetch* fetch) { return fetch->priority(use.demand); });
  bool left_waiting = false;
  for (HedgedFetch* fetch : in_order) left_waiting |= fetch->ask_for_pieces(use, now);
  if (left_waiting) share_timer_ = scheduler.after(kLookAgain, [this] { share_window_now(); });
}

}  // namespace tidewave::cache
