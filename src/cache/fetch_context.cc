#include "cache/fetch_context.h"

#include <bit>

namespace tidewave::cache {
namespace {

const metrics::CounterDef kRequests{
    "tidewave_cache_upstream_requests_total",
    "Times this cache asked a parent for a segment, by tier: neighbour, shield or origin."};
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

FetchContext::FetchContext(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics)
    : scheduler(scheduler),
      transport(transport),
      budget(scheduler.now()),
      requests{&metrics.counter(kRequests, {{"tier", "shield"}}),
               &metrics.counter(kRequests, {{"tier", "origin"}}),
               &metrics.counter(kRequests, {{"tier", "neighbour"}})},
      hedges(metrics.counter(kHedges)),
      retries(metrics.counter(kRetries)),
      rescues(metrics.counter(kRescues)),
      over_budget(metrics.counter(kOverBudget)),
      corrupt(metrics.counter(kCorrupt)) {}

UsualTime& FetchContext::usual_time(const ObjectRef& wanted) {
  // Below 32 KiB, size makes no difference. Each class above is four times the last.
  const auto size_class = static_cast<int>(std::bit_width(wanted.located.object.size >> 15) + 1) / 2;
  return usual_times[{wanted.live(), size_class}];
}

}  // namespace tidewave::cache
