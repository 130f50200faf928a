#include "overload/pacing/rate_limiter.h"

#include <algorithm>
#include <vector>

#include "overload/tuning.h"

namespace tidewave::overload {
namespace {

// Waiting replies are let go this often.
constexpr Duration kPaceStep = 2500us;

}  // namespace

void RateLimiter::set_rate(double bytes_per_second) {
  has_credit(loop_.now());
  rate_ = bytes_per_second;
}

// No more than a harmless burst is saved up. But those who wait lose nothing by a timer that is late.
bool RateLimiter::has_credit(Instant now) {
  const double elapsed = to_seconds(now - std::exchange(credited_at_, now));
  const Duration saved = queue_.empty() ? 2 * kPaceStep : kRecent;
  credit_ = rate_ == kUnlimited ? 0 : std::min(credit_ + rate_ * elapsed, rate_ * to_seconds(saved));
  return rate_ == kUnlimited || credit_ > 0;
}

bool RateLimiter::take(double bytes, Instant now) {
  if (!queue_.empty() || !has_credit(now)) return false;
  credit_ -= bytes;
  return true;
}

void RateLimiter::wait(Instant needed_by, Waiter waiter) {
  has_credit(loop_.now());
  waiting_bytes_ += waiter.bytes;
  queue_.emplace(needed_by, std::move(waiter));
  if (!timer_) timer_ = loop_.after(kPaceStep, [this] { pump(); });
}

void RateLimiter::release(Queue::iterator place) {
  const Waiter waiter = std::move(queue_.extract(place).mapped());
  waiting_bytes_ -= waiter.bytes;
  if (!waiter.is_wanted()) return;
  credit_ -= waiter.bytes;
  waiter.release();
}

void RateLimiter::pump() {
  timer_ = nullptr;
  const Instant now = loop_.now();
  for (std::size_t left = free_turns_ ? std::min(queue_.size(), free_turns_()) : 0; left > 0; --left) {
    release(queue_.begin());
    forgive();
  }
  for (std::size_t left = queue_.size(); left > 0 && has_credit(now); --left) release(queue_.begin());
  if (!queue_.empty() && !timer_) timer_ = loop_.after(kPaceStep, [this] { pump(); });
}

Duration RateLimiter::tick(Duration longest, Instant now) {
  Duration waited{};
  std::vector<Queue::iterator> overdue;
  for (auto place = queue_.begin(); place != queue_.end(); ++place) {
    Waiter& waiter = place->second;
    if (waiter.is_needed) waited = std::max(waited, now - waiter.since);
    if (now - waiter.since >= longest || !waiter.is_wanted()) {
      overdue.push_back(place);
    } else if (waiter.remind && now - waiter.reminded_at >= kLongestSilence) {
      waiter.reminded_at = now;
      waiter.remind();
    }
  }
  for (const Queue::iterator place : overdue) release(place);
  return waited;
}

}  // namespace tidewave::overload
