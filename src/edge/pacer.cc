#include "edge/pacer.h"

#include <algorithm>
#include <utility>

#include "base/log.h"

namespace tidewave::edge {
namespace {

constexpr int kPumpsPerTarget = 16;      // Each asks the kernel about every reply under way.
constexpr Duration kLeastTarget = 70ms;  // Leaves room for a delayed acknowledgement.
constexpr Duration kNoQueue = 10ms;

// The window, as shares of what the link was carrying.
constexpr double kFirstWindow = 0.45;
constexpr double kLeastWindow = 0.08;
constexpr int kLeastVerdicts = 4;
constexpr double kOverdueShare = 0.2;
constexpr double kShrinkingIfAllOverdue = 0.4;
constexpr double kGrowth = 1.08;
constexpr double kUnhinderedShare = 0.05;
constexpr double kGrowthWithoutQueue = 1.4;
constexpr int kMostPatience = 8;

// Long enough for what the link dropped before pacing began to get through.
constexpr Duration kLongestTrickle = 1s;
constexpr Duration kStandDown = 10s;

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
  const Instant now = loop_.now();
  target_ = std::max(kLeastTarget, conditions.usual.slow);
  unhindered_ = conditions.usual.quick + kNoQueue;
  if (!is_trickling()) trickling_since_.reset();
  if (engaged_ && trickling_since_ && now - *trickling_since_ >= kLongestTrickle + target_) {
    log::info("segments are late however few are sent, so they are not paced");
    stood_down_until_ = now + kStandDown;
  }

  if (!conditions.link_is_tight || now < stood_down_until_) {
    engaged_ = false;
  } else if (!engaged_ && conditions.bytes_per_second > 0) {
    engage(conditions.bytes_per_second, now);
  }
  give_signs_of_life(now);
}

void Pacer::engage(double bytes_per_second, Instant now) {
  carried_ = bytes_per_second * to_seconds(target_);
  window_ = kFirstWindow * carried_;
  engaged_ = clearing_ = true;
  trickling_since_.reset();
  round_ = {now};
}

bool Pacer::sending(Delivery delivery, Duration head_start, Instant now) {
  const auto size = static_cast<double>(delivery.size());
  usual_size_ += (size - usual_size_) * std::max(kSizeSmoothing, 1 / ++sizes_seen_);
  if (size < kSmallShare * usual_size_) head_start += kSmallHeadStart;
  const bool waits = !queue_.empty() || !has_room(now);
  if (waits) {
    delivery.connection().limit_output(0);
    queue_.emplace(now - head_start, Reply{std::move(delivery), now});
  } else {
    let_go({std::move(delivery)}, now);
  }
  if (!timer_) pump_soon();
  return waits;
}

// Now and then one goes regardless, in case all those under way are for viewers with slow links of their own.
bool Pacer::has_room(Instant now) const {
  return bytes_under_way_ <= (clearing_ ? 0 : window_) ||
         (under_way_.back().overdue && now - last_let_go_ >= target_ * patience_);
}

bool Pacer::is_trickling() const {
  return clearing_ || window_ < 2 * kLeastWindow * carried_;
}

void Pacer::pump_soon() {
  timer_ = loop_.after(target_ / kPumpsPerTarget, [this] { pump(); });
}

void Pacer::pump() {
  const Instant now = loop_.now();
  follow_replies_under_way(now);
  while (!queue_.empty() && (!engaged_ || has_room(now) || now - queue_.begin()->first >= kLongestWait)) {
    Reply reply = std::move(queue_.extract(queue_.begin()).mapped());
    reply.delivery.connection().limit_output(std::nullopt);
    reply.delivery.advance();
    // A viewer who has gone takes no room.
    if (reply.delivery.left() != 0) let_go(std::move(reply), now);
  }
  if (!engaged_) {
    under_way_.clear();
    bytes_under_way_ = 0;
  }
  round_.window_was_full |= !queue_.empty();
  adapt_window(now);
  timer_ = nullptr;
  if (!under_way_.empty()) pump_soon();
}

void Pacer::let_go(Reply reply, Instant now) {
  if (!under_way_.empty() && under_way_.back().overdue) patience_ = std::min(kMostPatience, 2 * patience_);
  last_let_go_ = reply.since = now;
  bytes_under_way_ += static_cast<double>(reply.delivery.left());
  under_way_.push_back(std::move(reply));
}

// An overdue reply is written off once a later one has arrived. Until then it may be in the link's queue, and
// to send more in its place would only lengthen that.
void Pacer::follow_replies_under_way(Instant now) {
  for (Reply& reply : under_way_) {
    reply.delivery.advance();
    if (reply.delivery.left() == 0) {
      note_arrival(reply, now);
      continue;
    }
    reply.at_least = now - reply.since;
    // On a narrow link one reply can be larger than the window, and takes that much longer.
    const double windows =
        static_cast<double>(reply.delivery.size()) / std::max(window_, kFirstWindow * carried_);
    if (!reply.overdue && reply.at_least > target_ * std::max(1.0, windows)) {
      reply.overdue = true;
      ++round_.overdue;
    }
  }
  std::erase_if(under_way_, [&](const Reply& reply) {
    return reply.delivery.left() == 0 || (reply.overdue && reply.since <= overtaken_until_) ||
           reply.at_least > kLongestWait;
  });
  bytes_under_way_ = 0;
  for (const Reply& reply : under_way_) bytes_under_way_ += static_cast<double>(reply.delivery.left());
}

void Pacer::note_arrival(const Reply& reply, Instant now) {
  patience_ = 1;
  overtaken_until_ = std::max(overtaken_until_, reply.since);
  if (!trickling_since_) trickling_since_ = now;
  if (reply.overdue) return;
  clearing_ = false;
  ++round_.on_target;
  if (reply.at_least <= unhindered_) ++round_.unhindered;
}

void Pacer::adapt_window(Instant now) {
  const double verdicts = round_.on_target + round_.overdue;
  if (clearing_) round_ = {now};
  if (now - round_.began < target_ || verdicts < kLeastVerdicts) return;
  if (round_.unhindered >= kUnhinderedShare * verdicts) {
    // The link has no queue, so whatever is overdue is not its doing, and it is the window that hinders.
    if (round_.window_was_full) window_ *= kGrowthWithoutQueue;
  } else if (round_.overdue > kOverdueShare * verdicts) {
    window_ =
        std::max(kLeastWindow * carried_, window_ * (1 - kShrinkingIfAllOverdue * round_.overdue / verdicts));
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
