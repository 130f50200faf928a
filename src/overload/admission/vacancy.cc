#include "overload/admission/vacancy.h"

#include <algorithm>
#include <functional>

namespace tidewave::overload {

ChannelMark channel_mark(std::string_view channel) {
  return static_cast<ChannelMark>(std::hash<std::string_view>()(channel));
}

Vacancy Vacancy::of(double vacant, const std::vector<HeldPlaces>& held) {
  Vacancy vacancy{vacant};
  for (const HeldPlaces& each : held) {
    vacancy.held.push_back({each.channel, std::min<double>(each.places, vacant)});
    vacancy.open = std::max(0.0, vacancy.open - each.places);
  }
  return vacancy;
}

void Vacancy::add(const Vacancy& more, double part) {
  open += part * more.open;
  for (const Held& each : more.held) {
    const auto same = std::ranges::find(held, each.channel, &Held::channel);
    if (same != held.end()) {
      same->places += part * each.places;
    } else if (held.size() < kMostReserves) {
      held.push_back({each.channel, part * each.places});
    }
  }
}

double Vacancy::held_for(ChannelMark channel) const {
  const auto found = std::ranges::find(held, channel, &Held::channel);
  return found == held.end() ? 0 : found->places;
}

double Vacancy::take(ChannelMark channel, double newcomers) {
  const auto fill = [&](double& places) {
    const double taken = std::min(places, newcomers);
    places -= taken;
    newcomers -= taken;
  };
  if (const auto own = std::ranges::find(held, channel, &Held::channel); own != held.end()) fill(own->places);
  fill(open);
  return newcomers;
}

Vacancy AreaVacancy::total() const {
  Vacancy sum = common;
  sum.add(own);
  return sum;
}

}  // namespace tidewave::overload
