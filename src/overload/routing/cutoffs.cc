#include "overload/routing/cutoffs.h"

#include <algorithm>

#include "overload/tuning.h"

namespace tidewave::overload {
namespace {

// Whatever a router claims, the tables stay small.
constexpr std::size_t kMostKindsOfPlaces = 5000;
constexpr std::size_t kMostCutoffsOfAKind = 8;

}  // namespace

void Cutoffs::hear(std::span<const Cutoff> told, Duration longest, Instant now) {
  if (!is_empty() && now >= swept_at_ + kTick) {
    swept_at_ = now;
    for (auto& [places, entries] : by_places_)
      std::erase_if(entries, [&](const Entry& entry) { return entry.until <= now; });
    std::erase_if(by_places_, [](const auto& each) { return each.second.empty(); });
  }
  const auto covers = [](const Entry& one, const Entry& other) {
    return one.cutoff.rank() <= other.cutoff.rank() && one.until >= other.until;
  };
  for (const Cutoff& cutoff : told) {
    const std::pair places(cutoff.site, cutoff.reserve);
    if (by_places_.size() >= kMostKindsOfPlaces && !by_places_.contains(places)) continue;
    const Entry heard{cutoff, now + std::min<Duration>(longest, std::chrono::milliseconds(cutoff.lasts_ms))};
    std::vector<Entry>& entries = by_places_[places];
    if (std::ranges::any_of(entries, [&](const Entry& entry) { return covers(entry, heard); })) continue;
    std::erase_if(entries, [&](const Entry& entry) { return covers(heard, entry); });
    entries.push_back(heard);
    if (entries.size() > kMostCutoffsOfAKind)
      entries.erase(std::ranges::min_element(entries, {}, &Entry::until));
  }
}

void Cutoffs::list(std::string_view site, Instant now, std::vector<Cutoff>& into) const {
  const auto add = [&](const std::vector<Entry>& entries) {
    for (const Entry& entry : entries) {
      if (entry.until >= now + 1ms) into.emplace_back(entry.cutoff).lasts_ms = (entry.until - now) / 1ms;
    }
  };
  if (site.empty()) {
    for (const auto& [places, entries] : by_places_) add(entries);
    return;
  }
  for (const std::string& name : {std::string(), std::string(site)}) {
    for (auto each = by_places_.lower_bound({name, 0}); each != by_places_.end() && each->first.first == name;
         ++each)
      add(each->second);
  }
}

bool Cutoffs::keeps_out(const std::string& site, ChannelMark reserve, int tier, WallTime arrived,
                        double vacant, Instant now) const {
  const auto found = by_places_.find({site, reserve});
  const auto rank = Cutoff{.tier = static_cast<std::uint32_t>(tier),
                           .arrived_ms = static_cast<std::uint64_t>(arrived.time_since_epoch() / 1ms)}
                        .rank();
  return found != by_places_.end() && std::ranges::any_of(found->second, [&](const Entry& entry) {
           return now < entry.until && vacant <= entry.cutoff.waiting && entry.cutoff.rank() <= rank;
         });
}

}  // namespace tidewave::overload
