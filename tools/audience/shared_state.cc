#include "audience/shared_state.h"

#include <algorithm>

#include "base/text.h"

namespace tidewave::audience {

SharedState::SharedState(const Plan& plan, std::uint64_t seed) : plan(plan), random(seed) {
  for (const Channel& channel : plan.channels) {
    for (std::size_t rendition = 0; rendition < plan.ladder.size(); ++rendition) {
      catalogs_.emplace_back(channel.name, rendition, plan.urls_hold_checksums);
    }
  }
  for (std::size_t edge = 0; edge < plan.edges.size(); ++edge) {
    edges_by_site_[plan.edges[edge].site].push_back(edge);
    const auto& [host, port] = plan.edges[edge].address;
    const bool ipv6 = host.find(':') != std::string::npos;
    edges_by_authority_[fmt::format("{}:{}", ipv6 ? "[" + host + "]" : host, port)] = edge;
  }
}

Catalog& SharedState::catalog(std::size_t channel, std::size_t rendition) {
  return catalogs_.at(channel * plan.ladder.size() + rendition);
}

std::size_t SharedState::another_edge(std::size_t edge) {
  const std::vector<std::size_t>& site = edges_by_site_.at(plan.edges[edge].site);
  if (site.size() == 1) return edge;
  const std::size_t drawn = site[random() % (site.size() - 1)];
  return drawn == edge ? site.back() : drawn;
}

std::size_t SharedState::entrance(std::size_t edge) {
  const auto routers = edges_by_site_.find(kRouters);
  return routers == edges_by_site_.end() ? edge : routers->second[random() % routers->second.size()];
}

std::optional<std::size_t> SharedState::edge_at(std::string_view url) const {
  if (!take_prefix(url, "http://") && !take_prefix(url, "https://")) return std::nullopt;
  const auto found = edges_by_authority_.find(take_until(url, '/'));
  return found == edges_by_authority_.end() ? std::nullopt : std::optional(found->second);
}

bool SharedState::is_out(std::size_t edge, const Period& period) const {
  return std::ranges::any_of(plan.edges[edge].outages,
                             [&](const Period& out) { return out.overlaps(period); });
}

const SiteLoss* SharedState::loss_at(std::size_t edge, Duration now) const {
  const auto found = std::ranges::find_if(plan.site_losses, [&](const SiteLoss& loss) {
    return loss.period.holds(now) && loss.sites.contains(plan.edges[edge].site);
  });
  return found == plan.site_losses.end() ? nullptr : &*found;
}

bool SharedState::has_lost_a_site(const Period& period) const {
  return std::ranges::any_of(plan.site_losses,
                             [&](const SiteLoss& loss) { return loss.period.overlaps(period); });
}

bool SharedState::in_surge(Surge::Kind kind, double lot, Duration now) const {
  return std::ranges::any_of(plan.surges, [&](const Surge& surge) {
    return surge.kind == kind && lot < surge.share && surge.period.holds(now);
  });
}

}  // namespace tidewave::audience
