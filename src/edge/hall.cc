#include "edge/hall.h"

#include <algorithm>

#include "edge/delivery.h"

namespace tidewave::edge {
namespace {

// Longer than a blocking reload, and short enough that a leaver's place is free within 10 s.
constexpr std::uint32_t kLeastLingerSeconds = 7;
constexpr std::uint32_t kMostLingerSeconds = 300;

}  // namespace

void note_tenant(const Visit& visit) {
  http::Tenant& tenant = visit.responder.tenant();
  if (tenant.id != 0) (tenant.id == visit.session ? tenant.came_again : tenant.shares) = true;
  tenant.id = visit.session;
}

void Hall::answer(Visit& visit, http::Response response) {
  note_wait(visit, std::nullopt);
  if (response.status >= 400) meters.error(response.status);
  Delivery::count(visit.responder, response);
  visit.responder.send(std::move(response));
}

void Hall::hold(Visit& visit, Wait reason) {
  note_wait(visit, reason);
  held_.push_back(std::move(visit));
}

void Hall::note_wait(Visit& visit, std::optional<Wait> reason) {
  if (visit.waiting_for == reason) return;
  if (visit.waiting_for == Wait::kGate) meters.gate_wait_ended(loop.now() - visit.arrived);
  if (reason) meters.wait_began(*reason);
  visit.waiting_for = reason;
}

Duration Hall::delta(std::string_view channel) const {
  const timeline::Channel* known = gate.newest().channel(channel);
  return known == nullptr ? 0s : known->newest().policy.delta;
}

Sighting Hall::sighting(const Visit& visit, const timeline::Event& event) const {
  const std::uint32_t linger =
      std::clamp(3 * event.policy.target_duration, kLeastLingerSeconds, kMostLingerSeconds);
  return {visit.session, channel_mark(visit.where.channel), static_cast<std::uint16_t>(linger),
          visit.resource == Resource::kObject};
}

void Hall::flush_sightings(Instant now) {
  if (sightings_.empty()) return;
  census.note(sightings_, now);
  sightings_.clear();
}

void Hall::vacate(const http::Tenant& tenant) {
  // Some players open a connection for each request.
  if (!tenant.came_again || tenant.shares) return;
  flush_sightings(loop.now());
  census.leave(tenant.id);
}

}  // namespace tidewave::edge
