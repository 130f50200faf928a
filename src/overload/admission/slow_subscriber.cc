#include "overload/admission/slow_subscriber.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "overload/tuning.h"

namespace tidewave::overload {
namespace {

constexpr auto kMostVerdicts = static_cast<std::size_t>(10 * kFewestVotes);

using Sessions = boost::unordered_flat_map<std::uint64_t, bool>;

Votes votes_of(const Sessions& sessions) {
  Votes votes;
  for (const auto& [session, vote] : sessions) votes.cast(vote);
  return votes;
}

}  // namespace

void SlowSubscriber::add(const std::vector<Delivery>& deliveries, Instant now) {
  for (const Delivery& delivery : deliveries) verdicts_.push_back({delivery, now});
  while (verdicts_.size() > kMostVerdicts) verdicts_.pop_front();
}

std::optional<Subscriber> SlowSubscriber::find(Instant now) {
  while (!verdicts_.empty() && now - verdicts_.front().at >= kLinger) verdicts_.pop_front();
  boost::unordered_flat_map<Subscriber, int> late;
  for (const Verdict& verdict : verdicts_) {
    if (verdict.is_late) ++late[verdict.subscriber];
  }
  if (late.empty()) return std::nullopt;
  const Subscriber worst =
      std::ranges::max_element(late, {}, [](const auto& each) { return each.second; })->first;

  Sessions own;  // These two say who has been late since its first late delivery.
  Sessions others;
  Sessions all;  // Whether each is its own.
  for (const Verdict& verdict : verdicts_) {
    const bool is_own = verdict.subscriber == worst;
    all[verdict.session] = is_own;
    if (!own.empty() || (is_own && verdict.is_late))
      (is_own ? own : others)[verdict.session] |= verdict.is_late;
  }
  const Votes its = votes_of(own);
  const Votes theirs = votes_of(others);
  const double share = its.queued / its.count();
  const bool is_alone =
      its.queued > 1 && share > kSomeLate && theirs.queued <= kSomeLate * share * theirs.count();
  // A few others must not outvote a crowd behind one address.
  const Votes audience = votes_of(all);
  if (!is_alone || audience.queued > audience.clear) return std::nullopt;
  return worst;
}

}  // namespace tidewave::overload
