#include "origin/publish/intake_window.h"

#include <algorithm>

namespace tidewave::origin {
namespace {

constexpr double kUploadsPerSecond = 8000;  // About the most that one loop stores or decides.
constexpr double kLeastWindow = 48;
constexpr double kLargestWindow = 512;
constexpr Duration kPeriod = 10s;
constexpr Duration kLongestWait = 2s;

}  // namespace

void IntakeWindow::add(Waiting waiting) {
  waiting_.push_back(std::move(waiting));
  admit();
  if (!waiting_.empty() && !expiry_) expiry_ = scheduler_.after(kLongestWait, [this] { expire(); });
}

void IntakeWindow::finished(Instant began) {
  const Instant now = scheduler_.now();
  if (now - period_began_ >= kPeriod) {
    period_began_ = now;
    quickest_ = {Duration::max(), quickest_[0]};
  }
  quickest_[0] = std::min(quickest_[0], now - began);
  --under_way_;
  admit();
}

std::size_t IntakeWindow::size() const {
  const double wanted = kUploadsPerSecond * to_seconds(std::ranges::min(quickest_));
  return static_cast<std::size_t>(std::clamp(wanted, kLeastWindow, kLargestWindow));
}

void IntakeWindow::admit() {
  while (!waiting_.empty() && under_way_ < size()) {
    const Waiting next = std::move(waiting_.front());
    waiting_.pop_front();
    ++under_way_;
    next.begin();
  }
}

void IntakeWindow::expire() {
  const Instant oldest = scheduler_.now() - kLongestWait;
  while (!waiting_.empty() && waiting_.front().since <= oldest) {
    const Waiting late = std::move(waiting_.front());
    waiting_.pop_front();
    late.give_up({"earlier uploads of the channels without priority have not finished"});
  }
  expiry_.reset();
  if (!waiting_.empty()) expiry_ = scheduler_.after(waiting_.front().since - oldest, [this] { expire(); });
}

}  // namespace tidewave::origin
