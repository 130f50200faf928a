#include "edge/pacer.h"

#include <algorithm>
#include <utility>

namespace tidewave::edge {
namespace {

constexpr int kPumpsPerTarget = 16;      // Each asks the kernel about every reply under way.
constexpr Duration kLeastTarget = 70ms;  // Leaves room for a delayed acknowledgement.

// The window, as shares of what the loop was sending in one target time when pacing began.
constexpr double kFirstWindow = 0.4;
constexpr double kLeastWindow = 0.25;
constexpr int kLeastVerdicts = 4;
constexpr double kOverdueShare = 0.2;
constexpr double kShrinking = 0.85;
constexpr Duration kUnhindered = 15ms;
constexpr double kUnhinderedShare = 0.3;
constexpr double kGrowthWithoutQueue = 1.4;
constexpr double kLateLoopShare = 0.15;  // Of the target.
constexpr double kGrowth = 1.08;
constexpr double kMostPatience = 8;

// What the link dropped before pacing began must get through first: each further loss doubles its timeout.
constexpr Duration kLongestClearing = 1200ms;

// A small reply, such as a lowered segment, costs those whom it passes little.
constexpr double kSmallShare = 0.5;
constexpr double kSizeSmoothing = 0.05;
constexpr Duration kSmallHeadStart = 1s;

// Players give up on a silent connection, so a reply that waits sends its head, and then a few bytes at a
// time.
constexpr Duration kLongestSilence = 1s;
constexpr std::size_t kHeadSize = 700;
constexpr std::size_t kSignOfLife = 32;
// By now the viewer has stalled, and the fault may lie with the pacer's own estimates.
constexpr Duration kLongestWait = 5s;

}  // namespace

void Pacer::update(const Conditions& conditions) {
  target_ = std::max(kLeastTarget, conditions.usual_delivery);
  if (conditions.link_is_tight && !engaged_) {
    const double bytes_in_target = conditions.bytes_per_second * to_seconds(target_);
    window_ = kFirstWindow * bytes_in_target;
    least_window_ = kLeastWindow * bytes_in_target;
    clearing_until_ = loop_.now() + kLongestClearing;
  }
  engaged_ = conditions.link_is_tight && window_ > 0;
  give_signs_of_life(loop_.now());
}

void Pacer::sending(Delivery delivery, Duration head_start, Instant now) {
  const auto size = static_cast<double>(delivery.left());
  usual_size_ += (size - usual_size_) * std::max(kSizeSmoothing, 1 / ++sizes_seen_);
  if (size < kSmallShare * usual_size_) head_start += kSmallHeadStart;
  if (queue_.empty() && has_room(now)) {
    let_go({std::move(delivery)}, now);
  } else {
    delivery.connection().limit_output(0);
    queue_.emplace(now - head_start, Reply{std::move(delivery), now});
  }
  if (!timer_) pump_soon();
}

bool Pacer::has_room(Instant now) const {
  return bytes_under_way_ <= (now < clearing_until_ ? 0 : window_);
}

void Pacer::pump_soon() {
  pump_due_ = loop_.now() + target_ / kPumpsPerTarget;
  timer_ = loop_.after(target_ / kPumpsPerTarget, [this] { pump(); });
}

void Pacer::pump() {
  const Instant now = loop_.now();
  follow_replies_under_way(now);
  // A loop that comes late must not leave the link idle, so it lets more go at a time.
  const double missed = to_seconds(now - pump_due_) / to_seconds(target_);
  if (missed > kLateLoopShare && under_way_.empty() && !queue_.empty()) window_ *= kGrowthWithoutQueue;
  while (!queue_.empty() && (!engaged_ || has_room(now) || now - queue_.begin()->first >= kLongestWait)) {
    Reply reply = std::move(queue_.extract(queue_.begin()).mapped());
    reply.delivery.connection().limit_output(std::nullopt);
    reply.delivery.advance();
    // A viewer who has gone takes no room.
    if (reply.delivery.left() != 0) let_go(std::move(reply), now);
  }
  round_.window_was_full |= !queue_.empty();
  adapt_window(now);
  timer_ = nullptr;
  if (!under_way_.empty()) pump_soon();
}

void Pacer::let_go(Reply reply, Instant now) {
  reply.since = now;
  bytes_under_way_ += static_cast<double>(reply.delivery.left());
  under_way_.push_back(std::move(reply));
}

// An overdue reply is written off, so that a viewer with a slow link of its own does not hold the window.
// If none at all arrives they are stuck in the link's queue, and each write-off would only lengthen that.
void Pacer::follow_replies_under_way(Instant now) {
  bytes_under_way_ = 0;
  const Round before = round_;
  std::erase_if(under_way_, [&](Reply& reply) {
    reply.delivery.advance();
    const std::size_t left = reply.delivery.left();
    if (left == 0) clearing_until_ = now;
    // On a narrow link one reply can be larger than the window, and takes that much longer.
    const bool over =
        left == 0 || now - reply.since > target_ * std::max(patience_, static_cast<double>(left) / window_);
    if (over) {
      ++(left == 0 ? round_.on_target : round_.overdue);
      if (left == 0 && now - reply.since <= kUnhindered) ++round_.unhindered;
    } else {
      bytes_under_way_ += static_cast<double>(left);
    }
    return over;
  });
  if (round_.on_target != before.on_target) {
    patience_ = 1;
  } else if (round_.overdue != before.overdue && under_way_.empty()) {
    patience_ = std::min(kMostPatience, 2 * patience_);
  }
}

void Pacer::adapt_window(Instant now) {
  const int verdicts = round_.on_target + round_.overdue;
  if (now < clearing_until_) round_ = {now};
  if (now - round_.began < target_ || verdicts < kLeastVerdicts) return;
  if (round_.unhindered >= kUnhinderedShare * verdicts) {
    // The link has no queue, so whatever is overdue is not its doing, and it is the window that hinders.
    if (round_.window_was_full) window_ *= kGrowthWithoutQueue;
  } else if (round_.overdue > kOverdueShare * verdicts) {
    window_ = std::max(least_window_, window_ * kShrinking);
  } else if (round_.window_was_full) {
    window_ *= kGrowth;
  }
  round_ = {now};
}

void Pacer::give_signs_of_life(Instant now) {
  for (auto& [place, reply] : queue_) {
    if (now - reply.since < kLongestSilence) continue;
    reply.since = now;
    reply.delivery.connection().limit_output(std::exchange(reply.has_head, true) ? kSignOfLife : kHeadSize);
  }
}

}  // namespace tidewave::edge
