// What the dispatcher tells the queue of the places to which it could send a newcomer.
#include "overload/routing/dispatcher.h"

namespace tidewave::overload {

bool Dispatcher::own_sites_of(const Whereabouts& viewer, std::vector<const Site*>& sites) const {
  const Site* home = own_site_ != nullptr && own_site_->is_open_to(viewer) ? own_site_ : nullptr;
  if (home == nullptr && !viewer.claims.empty()) home = site_named(viewer.claims.front().site);
  if (home != nullptr && home->is_confined()) {
    sites.push_back(home);
    for (const Site* other : *home->overflow) {
      if (other->is_open_to(viewer)) sites.push_back(other);
    }
    return false;
  }
  for (const Whereabouts::Claim& claim : viewer.claims) {
    const Site* site = site_named(claim.site);
    if (site != nullptr && site->listing->settings.exclusive) sites.push_back(site);
  }
  return true;
}

std::uint64_t Dispatcher::area_of(const IpAddress& address) const {
  const Whereabouts viewer = locate(address, &Locator::claims_on);
  const std::lock_guard lock(mutex_);
  std::vector<const Site*> sites;
  own_sites_of(viewer, sites);
  std::uint64_t area = 0;
  for (const Site* site : sites) area += site->hash;
  return area;
}

std::vector<std::string> Dispatcher::sites_of_area(const IpAddress& address) const {
  const Whereabouts viewer = locate(address, &Locator::claims_on);
  const std::lock_guard lock(mutex_);
  std::vector<const Site*> sites;
  own_sites_of(viewer, sites);
  std::vector<std::string> names;
  names.reserve(sites.size());
  for (const Site* site : sites) names.emplace_back(site->name);
  return names;
}

bool Dispatcher::has_confined_home(const IpAddress& address) const {
  const Whereabouts viewer = locate(address, &Locator::claims_on);
  const std::lock_guard lock(mutex_);
  const Site* home = viewer.claims.empty() ? nullptr : site_named(viewer.claims.front().site);
  return home != nullptr && home->is_confined();
}

AreaVacancy Dispatcher::vacancy_for(const IpAddress& address) const {
  return vacancy_open_to(locate(address, &Locator::claims_on));
}

AreaVacancy Dispatcher::vacancy_open_to(const Whereabouts& viewer) const {
  const std::lock_guard lock(mutex_);
  std::vector<const Site*> sites;
  AreaVacancy vacancy{.is_confined = !own_sites_of(viewer, sites),
                      .sharers = own_site_ == nullptr ? std::max(1.0, static_cast<double>(routers_)) : 1};
  // A router sends twice its share. If as many left its queue, they would race for the places.
  const double part = vacancy.sharers > 1 ? 0.5 : 1;
  if (!vacancy.is_confined) vacancy.common.add(vacant_in_open_sites_, part);
  for (const Site* site : sites) vacancy.own.add(site->vacant, part);
  return vacancy;
}

}  // namespace tidewave::overload
