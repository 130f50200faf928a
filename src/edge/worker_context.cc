#include "edge/worker_context.h"

#include <algorithm>

#include "edge/delivery.h"
#include "edge/web_origins.h"

namespace tidewave::edge {
namespace {

// Longer than a blocking reload, and short enough that a leaver's place is free within 10 s.
constexpr std::uint32_t kLeastLingerSeconds = 7;
constexpr std::uint32_t kMostLingerSeconds = 300;

// "<session> <subject>". A newcomer that is sent away has no session.
Bytes log_note(const PendingRequest& pending, const http::Response& response) {
  const bool has_session =
      pending.session != 0 && (pending.resource != Resource::kMaster || response.status == 200);
  return Bytes(
      fmt::format("{} {}", has_session ? fmt::format("{:016x}", pending.session) : "", pending.subject));
}

}  // namespace

void note_tenant(const PendingRequest& pending) {
  http::Tenant& tenant = pending.responder.tenant();
  if (tenant.id != 0) (tenant.id == pending.session ? tenant.came_again : tenant.shares) = true;
  tenant.id = pending.session;
}

void WorkerContext::answer(PendingRequest& pending, http::Response response) {
  note_wait(pending, std::nullopt);
  if (response.status >= 400) meters.error(response.status);
  if (!pending.cors_headers.empty()) replace_cors_headers(response, pending.cors_headers);
  if (configuration->settings.access_log) response.log_note = log_note(pending, response);
  Delivery::count(pending.responder, response);
  pending.responder.send(std::move(response));
}

void WorkerContext::hold(PendingRequest& pending, Wait reason) {
  note_wait(pending, reason);
  held_.push_back(std::move(pending));
}

void WorkerContext::note_wait(PendingRequest& pending, std::optional<Wait> reason) {
  if (pending.waiting_for == reason) return;
  if (pending.waiting_for == Wait::kBarrier) meters.barrier_wait_ended(loop.now() - pending.arrived);
  if (reason) meters.wait_began(*reason);
  pending.waiting_for = reason;
}

Duration WorkerContext::delta(std::string_view channel) const {
  const timeline::Channel* known = barrier.newest().channel(channel);
  return known == nullptr ? 0s : known->newest().policy.delta;
}

SessionActivity WorkerContext::activity(const PendingRequest& pending, const timeline::Event& event) const {
  const std::uint32_t linger =
      std::clamp(3 * event.policy.target_duration, kLeastLingerSeconds, kMostLingerSeconds);
  return {pending.session, channel_mark(pending.where.channel), static_cast<std::uint16_t>(linger),
          pending.resource == Resource::kObject};
}

void WorkerContext::flush_activity(Instant now) {
  if (activities_.empty()) return;
  sessions.note(activities_, now);
  activities_.clear();
}

void WorkerContext::vacate(const http::Tenant& tenant) {
  // Some players open a connection for each request.
  if (!tenant.came_again || tenant.shares) return;
  flush_activity(loop.now());
  sessions.leave(tenant.id);
}

}  // namespace tidewave::edge
