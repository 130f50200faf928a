#include "overload/admission/link.h"

#include <utility>

namespace tidewave::overload {
namespace {

// A link is congested when connections lose this much more of their bytes than they usually do.
constexpr double kLossyShare = 0.04;
// A slow provider does not make this share of the deliveries late.
constexpr double kMostLate = 0.65;
// Lengths of queue. A path that grows longer gives the first, but seldom the second.
constexpr Duration kShortQueue = 150ms;
constexpr Duration kLongQueue = 400ms;
// Lateness without loss must last this long, as a passing delay does not.
constexpr Duration kSecondLook = 700ms;
// Two rates are level if each is at least this share of the other.
constexpr double kLevel = 0.8;
// After loss, the pace regains the capacity once segments have waited for this long.
constexpr Duration kRecovery = 2s;
// A probe offers the link this many times its measured capacity.
constexpr double kProbeGain = 1.4;
// A measurement is forgotten once it has limited nothing for this long.
constexpr Duration kMemory = 60s;

}  // namespace

Link::Link() : some_late_(kSomeLate), most_late_(kMostLate), lossy_(kLossyShare) {}

void Link::add(const Usage& usage, Instant now) {
  meter_.add(usage);
  some_late_.add(usage.on_link, now);
  most_late_.add(usage.on_link, now);
  lossy_.add(usage.lossy, now);
  waiting_ += usage.paced_bytes;
}

void Link::update(double declared_rate, const Demand& demand, Instant now) {
  now_ = now;
  declared_ = declared_rate;
  const double waiting = std::exchange(waiting_, 0);
  if (!meter_.tick(now)) return;

  // What it carried before the trouble began must not count.
  const Instant began = std::min({most_late_.began(), lossy_.began(), now - kRecent});
  recent_ = meter_.since(std::max(began, meter_.latest().began));
  if (some_late_.is_on() || is_suspect()) late_at_ = now;
  // Lateness that lasts and is not congestion comes from the viewers' own paths. Otherwise what is usual
  // changes slowly, or a queue that grows slowly would become part of it.
  if (late_at_ != now || (now - some_late_.began() >= kRecovery && !was_congested_within(kRecovery)))
    meter_.learn_usual(recent_.acknowledged, demand.present, late_at_ == now ? kTrendWindow : kCooldown);
  const double overdue =
      meter_.overdue_bytes(std::max(recent_.acknowledged, std::min(demand.present, measured_)));
  const auto time_for = [&](double bytes) {
    return from_seconds(ratio(bytes, std::max(recent_.acknowledged, demand.present / 2)));
  };
  queue_ = time_for(overdue);
  lag_ = time_for(overdue + waiting);

  least_overdue_ = std::min(least_overdue_, overdue);
  const Signs signs = read_signs(demand, time_for(overdue - least_overdue_));
  if (signs.loss || signs.long_queue || signs.short_queue) {
    measure(signs, demand);
    congested_at_ = now;
    if (signs.loss) lost_at_ = now;
    least_overdue_ = overdue;
    recovery_ = 0;
    before_probe_ = kUnlimited;
  }
  // The highest of many samples is a little too high.
  if (const DeliveryMeter::Window longer = meter_.latest(2); longer.began >= measured_from_)
    measured_ = std::max(measured_, kFullShare * longer.acknowledged);
  // A small edge's window may still hold the lull before a burst.
  if (signs.short_queue && !signs.loss)
    measured_ = std::max(measured_,
                         kFullShare * meter_.since(std::max(recent_.began, now - kSecondLook)).acknowledged);
  // Downloads fill the link only in short bursts.
  if (demand.filler > 0 && now >= short_at_ + kRecovery)
    measured_ = std::max(measured_, kFullShare * meter_.highest_rate(now - kRecovery, kLoadWindow));
  if (now > std::max(congested_at_, probed_at_) + kMemory) measured_ = kUnlimited;

  pace_ = kFullShare * declared_;
  if (is_narrower_than_declared()) {
    // There is no call to try the limit while the segments that wait are already getting fewer.
    usual_waiting_ = std::lerp(waiting, usual_waiting_, fading(kTick, kLoadWindow));
    if (waiting == 0 && now < lost_at_ + kMemory) recovery_ = std::min(recovery_, 1.0);
    // A long lag on a link that shows no strain may come from too low an estimate.
    const double haste =
        has_late_deliveries() ? 1 : std::max(1.0, to_seconds(lag_) / to_seconds(kSecondLook));
    // On a link that drops nothing, too high a pace does little harm.
    if (waiting > to_seconds(2 * kTick) * measured_ && (recovery_ < 1 || waiting >= usual_waiting_))
      recovery_ += to_seconds(kTick) /
                   (now < lost_at_ + kMemory ? to_seconds(kRecovery) / haste : to_seconds(kSecondLook));
    // What was dropped comes again in a moment, and must find room. Otherwise a short queue is left, as a
    // longer one slows the highest renditions most.
    const double queued =
        late_at_ == now && (is_suspect() || was_congested_within(kReaction)) ? overdue / measured_ : 0;
    const double cut = signs.loss ? queued / to_seconds(kRecent)
                                  : (queued - to_seconds(kShortQueue)) / to_seconds(kLoadWindow);
    const double pace = gain(demand) * measured_;
    // Without loss the measurement may be that of a longer path, for which nobody must be starved. Only a
    // small edge's link can hold a harmful queue and drop nothing.
    const bool is_doubtful =
        now >= lost_at_ + kMemory && now - meter_.latest().began <= kLoadWindow && pace > 0;
    pace_ = std::min(pace_,
                     is_doubtful ? std::max(pace, demand.unlowered) : pace * std::clamp(1 - cut, 0.5, 1.0));
  }
}

// Without loss, a queue looks like a longer path. So the more harm a mistake would do, the more proof it
// takes.
Link::Signs Link::read_signs(const Demand& demand, Duration growth) const {
  const double rate = recent_.acknowledged;
  // A full link delivers at a level rate. When paths grow longer, the rate collapses and climbs back.
  const double earlier = meter_.since(std::min(recent_.began, now_ - kSecondLook)).acknowledged;
  const bool is_level =
      std::min(rate, earlier) >= std::max(kLevel * std::max(rate, earlier), demand.present / 3) &&
      rate >= kLevel * meter_.since(now_ - kShortQueue).acknowledged;
  // Where other edges have shown that the site is short, it takes no second look.
  const bool is_long =
      (most_late_.is_on() && now_ - most_late_.began() >= kSecondLook && growth >= kLongQueue) ||
      (demand.site_is_short && some_late_.is_on() && growth >= kRecent && rate < demand.present);
  // A capacity that carries everybody, or is much as it was, is safe to believe.
  const bool lasts = now_ - some_late_.began() >= kLongestSilence;
  const bool is_harmless =
      rate >= std::min(demand.unlowered / (lasts ? 1 : kAdmissionShare), kAdmissionShare * measured_);
  // Beside a queue, half of the loss is proof enough.
  const bool has_some_loss = recent_.loss.queued > std::max(1.0, kLossyShare / 2 * recent_.loss.count()) &&
                             meter_.since(now_ - kReaction).loss.count() >= kFewestVotes;
  return {.loss = lossy_.is_on() ||
                  (has_some_loss && queue_ >= kShortQueue && (is_harmless || most_late_.is_on())),
          .long_queue = is_long && is_level,
          .short_queue = some_late_.is_on() && growth >= kShortQueue && is_harmless};
}

// As in BBR, the capacity is the highest recent rate, so a rate that follows the pace down does not count.
void Link::measure(const Signs& signs, const Demand& demand) {
  const bool falls_behind =
      recent_.acknowledged < kAdmissionShare * recent_.sent && recent_.acknowledged < pace_;
  const bool has_narrowed = signs.long_queue || (signs.loss && falls_behind && queue_ >= kShortQueue &&
                                                 kAdmissionShare * recent_.acknowledged < demand.present);
  if (has_narrowed) {
    measured_from_ = recent_.began;
  } else if (!was_congested_within(kRecovery)) {
    measured_from_ = std::min(recent_.began, lossy_.began());
  }
  // Nor does the pause before a probe.
  measured_from_ = std::max({measured_from_, now_ - kRecovery, std::min(now_, probed_at_ + probe_hold_)});
  if (now_ - measured_from_ < kRecent) return;

  // Bursts lose packets on a link that is idle in between. So without a lag, signs only stop the newcomers.
  const bool is_short = has_narrowed || (signs.loss && !falls_behind && lag_ >= kRecent);
  if (is_short) short_at_ = now_;
  if (!is_short && !falls_behind && now_ - lossy_.began() < kSecondLook && queue_ < 2 * kTick) return;
  // A link that delivers next to nothing is down, and will come back as wide as it was.
  const double least = is_short ? demand.present / 3 : std::min(measured_, demand.unlowered / kFullShare);
  // The first acknowledgements may be of what left before the link narrowed.
  const double shown =
      is_short
          ? meter_.highest_rate(std::clamp(now_ - kLoadWindow, measured_from_, measured_from_ + kShortQueue),
                                kLoadWindow)
          : meter_.highest_rate(measured_from_, now_ - meter_.latest().began);
  measured_ = std::max(least, std::min(measured_, shown));
}

bool Link::is_probing() const {
  return is_narrower_than_declared() && congested_at_ < probed_at_ &&
         now_ < probed_at_ + probe_hold_ + 2 * (now_ - meter_.latest(2).began);
}

// A link may have widened, and admission or a ceiling keeps the load too low to show it. So segments are now
// and then held for a moment, and the burst that follows is timed. Nobody is held for bytes that wait anyway.
double Link::gain(const Demand& demand) {
  const bool is_due =
      kFullShare * measured_ > before_probe_ ||
      (demand.wants_more && now_ >= std::max(congested_at_ + kRecovery, probed_at_ + kSettling));
  // A link that is nearly full is slow to make up for its last congestion, and for the hold.
  const double fullest = was_congested_within(kSettling) ? kAdmissionShare : kFullShare;
  if (is_due && !is_probing() && demand.present > 0 && demand.present < fullest * measured_ &&
      !has_late_deliveries() && !demand.site_is_short && queue_ < kShortQueue) {
    probed_at_ = now_;
    const double hold =
        to_seconds(now_ - meter_.latest(2).began) * (kProbeGain * measured_ / demand.present - 1) -
        demand.filler / demand.present;
    const double made_up = to_seconds(kRecovery) * (measured_ / demand.present - 1);
    probe_hold_ = from_seconds(std::clamp(hold, 0.0, std::min(made_up, to_seconds(kLoadWindow))));
    before_probe_ = measured_;
  }
  if (is_probing()) return now_ < probed_at_ + probe_hold_ ? 0 : kProbeGain;
  return 1 + (1 - kAdmissionShare) * std::pow(recovery_ - 1, 3);
}

}  // namespace tidewave::overload
