#include "cache/hedged_fetch.h"

#include <algorithm>
#include <bit>

namespace tidewave::cache {
namespace {

constexpr Duration kLongestSilence = 3s;
// A shield begins some reply within kLongestHold, so its silence tells sooner.
constexpr Duration kLongestShieldSilence = kLongestHold + 1s;
constexpr Duration kLongestTransfer = 30s;
constexpr Duration kBudgetRetry = 20ms;
constexpr Duration kLeastOriginPatience = 30ms;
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
    "Fills whose hedge or retry was put off because too many were useless."};
const metrics::CounterDef kCorrupt{"tidewave_cache_checksum_failures_total",
                                   "Bodies from a parent that did not match the published checksum."};

}  // namespace

FetchContext::FetchContext(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics)
    : scheduler(scheduler),
      transport(transport),
      budget(scheduler.now()),
      requests{&metrics.counter(kRequests, {{"tier", "shield"}}),
               &metrics.counter(kRequests, {{"tier", "origin"}})},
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

Instant HedgedFetch::Attempt::gone_at() const {
  const bool awaits_shield = source.tier == Source::Tier::kShield && progress.share_received == 0;
  return progress.last_heard + (awaits_shield ? kLongestShieldSilence : kLongestSilence);
}

HedgedFetch::HedgedFetch(FetchContext& track, const ObjectRef& wanted, Route route, Duration patience,
                         Done done)
    : track_(track), wanted_(wanted), route_(std::move(route)), patience_(patience), done_(std::move(done)) {
  if (!route_.empty()) ask_next();
  set_timer(track_.scheduler.now());
}

void HedgedFetch::set_patience(Duration patience) {
  if (std::exchange(patience_, patience) != patience) set_timer(track_.scheduler.now());
}

void HedgedFetch::ask_next() {
  const Source& source = route_[attempts_.size()];
  const Instant now = track_.scheduler.now();
  send(attempts_.emplace_back(Attempt{source, {now, now}}));
  track_.requests_to(source.tier).Increment();
  excused_ = false;
}

void HedgedFetch::send(Attempt& attempt) {
  const bool to_origin = attempt.source.tier == Source::Tier::kOrigin;
  attempt.progress.share_received = 0;
  attempt.call = track_.transport.send(
      attempt.source.address,
      {.target = to_origin ? OriginFill::target(wanted_) : ShieldFill::target(wanted_, attempt.source.peek),
       .timeout = kLongestTransfer,
       .max_reply_size = std::max<std::size_t>(wanted_.located.object.size, kLongestErrorBody),
       .on_progress = std::bind_front(&HedgedFetch::on_progress, this, std::ref(attempt))},
      std::bind_front(&HedgedFetch::on_response, this, std::ref(attempt)));
}

void HedgedFetch::on_progress(Attempt& attempt, std::size_t received) {
  attempt.progress.last_heard = track_.scheduler.now();
  attempt.progress.share_received = static_cast<double>(received) / std::max(wanted_.located.object.size, 1U);
}

void HedgedFetch::on_response(Attempt& attempt, const Result<http::Response>& response) {
  if (response && response->status == kStatusAskAgain &&
      track_.scheduler.now() - attempt.progress.began < kLongestTransfer) {
    return send(attempt);
  }
  attempt.call.reset();
  const Result<Bytes> bytes = http::body_of(response);
  if (const auto body = bytes ? VerifiedBody::check(*bytes, wanted_.digest()) : std::nullopt)
    return win(attempt, *body);
  if (bytes) track_.corrupt.Increment();
  last_error_ = bytes ? Error{"the bytes do not match the published checksum"} : bytes.error();
  attempt.unreachable = !response || response->status == kStatusCutOff;
  advance();
}

void HedgedFetch::win(const Attempt& attempt, const VerifiedBody& body) {
  track_.usual_time(wanted_).add(track_.scheduler.now() - attempt.progress.began);
  if (&attempt != &attempts_.front()) {
    track_.budget.credit(spent_);
    track_.rescues.Increment();
  }
  std::exchange(done_, {})(body);
}

void HedgedFetch::advance() {
  const Instant now = track_.scheduler.now();
  for (Attempt& attempt : attempts_) {
    if (attempt.call && now >= attempt.gone_at()) {
      attempt.call.reset();
      attempt.unreachable = true;
      last_error_ = {"no answer in time"};
    }
  }
  consider_next(now);
  if (!running()) return std::exchange(done_, {})(fail(last_error_));
  set_timer(now);
}

void HedgedFetch::consider_next(Instant now) {
  const std::optional<Instant> due = next_source_due();
  if (!due || now < *due) return;
  // Going on from a source that could not be reached, or was only peeked at, adds to nobody's load.
  const Attempt& last = attempts_.back();
  const bool free = last.unreachable || last.source.peek;
  if (!free && !track_.budget.spend(wanted_.live(), now)) {
    if (budget_retry_at_ == Instant::min()) track_.over_budget.Increment();
    budget_retry_at_ = now + kBudgetRetry;
    return;
  }
  spent_ += free ? 0 : 1;
  (running() ? track_.hedges : track_.retries).Increment();
  ask_next();
}

void HedgedFetch::set_timer(Instant now) {
  Instant wake = running() ? next_source_due().value_or(Instant::max()) : now;
  for (const Attempt& attempt : attempts_) {
    if (attempt.call) wake = std::min(wake, attempt.gone_at());
  }
  wake = std::max(wake, now);
  timer_ = track_.scheduler.after(wake - now, [this, wake] {
    const Duration stall = track_.scheduler.now() - wake;
    if (stall < kOwnStall || std::exchange(excused_, true)) return advance();
    timer_ = track_.scheduler.after(std::min(stall, patience_), [this] { advance(); });
  });
}

bool HedgedFetch::running() const {
  return std::ranges::any_of(attempts_, [](const Attempt& attempt) { return attempt.call != nullptr; });
}

Duration HedgedFetch::patience_with(const Attempt& attempt) const {
  const UsualTime& usual = track_.usual_time(wanted_);
  if (attempt.source.tier == Source::Tier::kShield) {
    return usual.known() ? usual.patience(patience_) : std::max(patience_, route_.front().first_patience);
  }
  // A shield's patience is the time until edges list the segment, so an origin gets only what is left of it.
  const Duration left = patience_ - (attempt.progress.began - attempts_.front().progress.began);
  return usual.patience(std::max(left, kLeastOriginPatience));
}

// None if, as things stand, the next source is not to be asked at all.
std::optional<Instant> HedgedFetch::next_source_due() const {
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

}  // namespace tidewave::cache
