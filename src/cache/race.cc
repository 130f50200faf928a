#include "cache/race.h"

#include <algorithm>

#include "cache/refresh.h"

namespace tidewave::cache {
namespace {

constexpr Duration kLongestSilence = kLongestHold + 1s;
constexpr Duration kLongestTransfer = 30s;
constexpr std::size_t kLongestErrorBody = 4096;
// A timer this late shows that this process was held up itself, and a reply may lie unread in its socket.
constexpr Duration kOwnStall = 10ms;

const metrics::CounterDef kRequests{"tidewave_cache_upstream_requests_total",
                                    "Requests for segments that this cache sent, by tier: shield or origin."};
const metrics::CounterDef kHedges{"tidewave_cache_hedges_total",
                                  "Requests sent to a further parent because the last one was slow."};
const metrics::CounterDef kRetries{"tidewave_cache_retries_total",
                                   "Requests sent to a further parent because the others had failed."};
const metrics::CounterDef kRescues{"tidewave_cache_rescues_total", "Fills that a hedge or a retry won."};
const metrics::CounterDef kOverBudget{
    "tidewave_cache_over_budget_total",
    "Times that a hedge or a retry was put off because too many were useless."};
const metrics::CounterDef kCorrupt{"tidewave_cache_checksum_failures_total",
                                   "Bodies from a parent that did not match the published checksum."};

}  // namespace

RaceTrack::RaceTrack(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics)
    : scheduler(scheduler),
      transport(transport),
      budget(scheduler.now()),
      tiers{{{metrics.counter(kRequests, {{"tier", "shield"}})},
             {metrics.counter(kRequests, {{"tier", "origin"}})}}},
      hedges(metrics.counter(kHedges)),
      retries(metrics.counter(kRetries)),
      rescues(metrics.counter(kRescues)),
      over_budget(metrics.counter(kOverBudget)),
      corrupt(metrics.counter(kCorrupt)) {}

Race::Race(RaceTrack& track, const Wanted& wanted, Route route, Duration patience, Done done)
    : track_(track), wanted_(wanted), route_(std::move(route)), patience_(patience), done_(std::move(done)) {
  if (!route_.empty()) ask_next();
  set_timer(track_.scheduler.now());
}

void Race::set_patience(Duration patience) {
  if (std::exchange(patience_, patience) != patience) set_timer(track_.scheduler.now());
}

void Race::ask_next() {
  const Source& source = route_[attempts_.size()];
  const Instant now = track_.scheduler.now();
  Attempt* attempt = &attempts_.emplace_back(Attempt{source.tier, {now, now}});
  Call call{.target = source.tier == Source::Tier::kOrigin ? OriginFill::target(wanted_)
                                                           : ShieldFill::target(wanted_),
            .timeout = kLongestTransfer,
            .max_reply_size = std::max<std::size_t>(wanted_.located.object.size, kLongestErrorBody),
            .on_progress = [this, attempt](std::size_t received) { on_progress(*attempt, received); }};
  attempt->call = track_.transport.send(
      source.address, std::move(call),
      [this, attempt](const Result<http::Response>& response) { on_response(*attempt, response); });
  track_.parents(source.tier).requests.Increment();
  excused_ = false;
}

void Race::on_progress(Attempt& attempt, std::size_t received) {
  Progress& progress = attempt.progress;
  progress.last_heard = track_.scheduler.now();
  progress.share_received = static_cast<double>(received) / std::max(wanted_.located.object.size, 1U);
  if (!std::exchange(attempt.head_seen, true)) {
    track_.parents(attempt.tier).usual.add(progress.last_heard - progress.began);
  }
}

void Race::on_response(Attempt& attempt, const Result<http::Response>& response) {
  attempt.call.reset();
  const Result<Bytes> bytes = body_of(response);
  if (const auto body = bytes ? VerifiedBody::check(*bytes, wanted_.digest()) : std::nullopt) {
    if (&attempt != &attempts_.front()) {
      track_.budget.credit(spent_);
      track_.rescues.Increment();
    }
    return std::exchange(done_, {})(*body);
  }
  if (bytes) track_.corrupt.Increment();
  last_error_ = bytes ? Error{"the bytes do not match the published checksum"} : bytes.error();
  attempt.unreachable = !response || response->status == kStatusCutOff;
  advance();
}

void Race::advance() {
  const Instant now = track_.scheduler.now();
  for (Attempt& attempt : attempts_) {
    if (attempt.call && now >= attempt.progress.last_heard + kLongestSilence) {
      attempt.call.reset();
      attempt.unreachable = true;
      last_error_ = {"no answer in time"};
    }
  }
  consider_next(now);
  if (!running()) return std::exchange(done_, {})(fail(last_error_));
  set_timer(now);
}

void Race::consider_next(Instant now) {
  const std::optional<Instant> due = next_source_due();
  if (!due || now < *due) return;
  // Replacing a source that could not be reached adds to nobody's load.
  const bool free = !attempts_.back().call && attempts_.back().unreachable;
  if (!free && !track_.budget.spend(wanted_.live(), now)) {
    track_.over_budget.Increment();
    budget_retry_at_ = now + patience_;
    return;
  }
  spent_ += free ? 0 : 1;
  (running() ? track_.hedges : track_.retries).Increment();
  ask_next();
}

void Race::set_timer(Instant now) {
  Instant wake = running() ? next_source_due().value_or(Instant::max()) : now;
  for (const Attempt& attempt : attempts_) {
    if (attempt.call) wake = std::min(wake, attempt.progress.last_heard + kLongestSilence);
  }
  wake = std::max(wake, now);
  timer_ = track_.scheduler.after(wake - now, [this, wake] {
    const Duration stall = track_.scheduler.now() - wake;
    if (stall < kOwnStall || std::exchange(excused_, true)) return advance();
    timer_ = track_.scheduler.after(std::min(stall, patience_), [this] { advance(); });
  });
}

bool Race::running() const {
  return std::ranges::any_of(attempts_, [](const Attempt& attempt) { return attempt.call != nullptr; });
}

// None if, as things stand, the next source is not to be asked at all.
std::optional<Instant> Race::next_source_due() const {
  if (attempts_.size() == route_.size()) return std::nullopt;
  const Source::When when = route_[attempts_.size()].when;
  Instant due = Instant::min();
  for (const Attempt& attempt : attempts_) {
    if (when == Source::When::kUnreachable && !attempt.unreachable) return std::nullopt;
    if (!attempt.call) continue;
    if (when == Source::When::kFailed) return std::nullopt;
    due = std::max({due, attempt.progress.slow_at(patience_with(attempt)), budget_retry_at_});
  }
  return due;
}

Duration Race::patience_with(const Attempt& attempt) const {
  return track_.parents(attempt.tier).usual.patience(patience_);
}

}  // namespace tidewave::cache
