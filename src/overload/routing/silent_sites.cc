#include "overload/routing/silent_sites.h"

#include <algorithm>

namespace tidewave::overload {
namespace {

constexpr Duration kCallersPeriod = 150ms;
constexpr Duration kSilentAfter = 800ms;
// Long enough for each parent to have answered a few times.
constexpr Duration kAgreedAfter = 200ms;
constexpr Duration kJudgingPeriod = 25ms;

}  // namespace

void SilentSites::note_call(const std::string& site, Instant now) {
  called_at_[site] = now;
}

SilentSites::Names SilentSites::take_callers(Instant now) {
  if (now < callers_taken_at_ + kCallersPeriod) return {};
  callers_taken_at_ = now;
  Names callers;
  for (const auto& [site, at] : called_at_) callers.push_back(site);
  called_at_.clear();
  return callers;
}

void SilentSites::judge(Duration span, Instant now) {
  if (now < known_at_ + kJudgingPeriod) return;
  std::erase_if(called_at_, [&](const auto& site) { return site.second + span < now; });
  Names silent;
  for (const auto& [site, at] : called_at_) {
    if (at + kSilentAfter <= now) silent.push_back(site);
  }
  replace(std::move(silent), now);
}

void SilentSites::hear(const Names& told, Instant now) {
  std::map<std::string, Instant> listed;
  for (const std::string& site : told) {
    const auto before = listed_since_.find(site);
    listed.emplace_hint(listed.end(), site, before == listed_since_.end() ? now : before->second);
  }
  listed_since_ = std::move(listed);
  Names silent;
  for (const auto& [site, since] : listed_since_) {
    if (since + kAgreedAfter <= now) silent.push_back(site);
  }
  replace(std::move(silent), now);
}

void SilentSites::replace(Names silent, Instant now) {
  known_at_ = now;
  if (silent != silent_) ++revision_;
  silent_ = std::move(silent);
}

std::optional<SilentSites::Names> SilentSites::to_pass_on(Instant now) const {
  return now < known_at_ + kSilentAfter ? std::optional(silent_) : std::nullopt;
}

bool SilentSites::contains(const std::string& site) const {
  return std::ranges::binary_search(silent_, site);
}

}  // namespace tidewave::overload
