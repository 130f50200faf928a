#include "net/direct/breaker.h"

namespace tidewave::net::direct {
namespace {

constexpr Duration kTrialReviewPeriod = 250ms;
constexpr Duration kLongestBreakerPause = 1h;

}  // namespace

class Breaker::Watch final : public Pending {
 public:
  Watch(Breaker& breaker, Trial trial)
      : breaker_(breaker),
        trial_(std::move(trial)),
        place_(breaker.pending_.insert(breaker.pending_.end(), this)) {}
  Watch(const Watch&) = delete;

  ~Watch() override {
    if (place_) breaker_.settle({trial_.judge, [] {}});
    leave();
  }

  void review() {
    if (place_ && breaker_.settle(trial_)) leave();
  }

 private:
  void leave() {
    if (place_) breaker_.pending_.erase(*place_);
    place_.reset();
  }

  Breaker& breaker_;
  Trial trial_;
  std::optional<std::list<Watch*>::iterator> place_;
};

bool Breaker::admits() {
  if (!is_proven_) review();
  return is_proven_ || (pending_.empty() && scheduler_.now() >= paused_until_);
}

Handle Breaker::watch(Trial trial) {
  review_soon();
  return std::make_unique<Watch>(*this, std::move(trial));
}

void Breaker::review() {
  for (auto next = pending_.begin(); next != pending_.end();) (*next++)->review();
}

void Breaker::review_soon() {
  if (timer_) return;
  timer_ = scheduler_.after(kTrialReviewPeriod, [this] {
    review();
    timer_ = nullptr;
    if (!pending_.empty()) review_soon();
  });
}

bool Breaker::settle(const Trial& trial) {
  const Verdict verdict = trial.judge();
  if (verdict == Verdict::kNotYet) return false;
  const bool is_silent = verdict == Verdict::kSilent;
  if (scheduler_.now() >= paused_until_) {
    were_silent_ = (were_silent_ << 1).set(0, is_silent);
    is_proven_ = !is_silent || (is_proven_ && were_silent_.count() <= were_silent_.size() / 2);
    has_tripped_ = !is_proven_;
    if (is_proven_) {
      pause_ = kFirstPause;
    } else {
      were_silent_.reset();
      paused_until_ = scheduler_.now() + std::exchange(pause_, std::min(2 * pause_, kLongestBreakerPause));
    }
  }
  if (is_silent && has_tripped_) trial.give_up();
  return true;
}

}  // namespace tidewave::net::direct
