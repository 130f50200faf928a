#include "edge/serve/worker_context.h"

#include <algorithm>

#include "edge/auth/networks.h"
#include "edge/serve/finished.h"
#include "edge/serve/replies.h"
#include "edge/serve/web_origins.h"

namespace tidewave::edge {
namespace {

// By then an edge that is cut off has begun to send its viewers to fresher ones, if there are any.
constexpr Duration kLeaseUsedAfter = 2500ms;

// A newcomer that is sent away has none.
bool has_session(const PendingRequest& pending, const http::Response& response) {
  return pending.session != 0 &&
         (pending.resource != Resource::kMaster || response.status == 200 || pending.has_token);
}

// "<session> <subject>".
Bytes log_note(const PendingRequest& pending, const http::Response& response) {
  return Bytes(fmt::format("{} {}",
                           has_session(pending, response) ? fmt::format("{:016x}", pending.session) : "",
                           pending.subject));
}

}  // namespace

ClientTable::ClientId PendingRequest::client_id() const {
  return account ? *account : subscriber_of(client);
}

ClientTable::Sighting PendingRequest::sighting(Duration linger) const {
  return {session, client_id(), subscriber_of(client), linger, where.channel, subject};
}

void WorkerContext::answer(PendingRequest& pending, http::Response response) {
  note_wait(pending, std::nullopt);
  if (response.status >= 400) meters.error(response.status);
  if ((response.status < 300 || pending.has_token) && !pending.options.head_only)
    note_delivery(pending, response.body.size());
  if (pending.is_pull) {
    let_cdn_cache(response);
  } else if (pending.resource == Resource::kObject && is_restricted(pending.where.channel)) {
    keep_from_shared_caches(response);
  }
  if (!pending.backups_header.empty() && response.status == 200)
    response.headers = Bytes(std::string(response.headers.view()) + pending.backups_header);
  if (!pending.cors_headers.empty()) replace_cors_headers(response, pending.cors_headers);
  if (configuration->settings.access_log) response.log_note = log_note(pending, response);
  if (pending.options.is_logged) response.receipt = log_reply(pending, response);
  pending.responder.send(std::move(response));
}

std::uint64_t WorkerContext::log_reply(const PendingRequest& pending, const http::Response& response) {
  if (!has_session(pending, response) || pending.options.head_only || pending.responder.client_gone())
    return 0;
  const bool plays_on = response.status < 300 && pending.grant;
  return session_log->note({.session = pending.session,
                            .channel = pending.where.channel,
                            .account = pending.subject,
                            .client = pending.client,
                            .options = pending.options,
                            .bytes = response.status == 304 ? 0 : response.body.size(),
                            .media = plays_on ? pending.grant->played : 0s},
                           *configuration, loop.wall_time());
}

bool WorkerContext::is_restricted(const std::string& name) const {
  const ChannelSettings& channel = configuration->channel(name);
  return channel.require_entry || !channel.countries.empty() || channel.binds_sessions() ||
         barrier.newest().restrictions().blackouts.contains(name);
}

void WorkerContext::note_delivery(const PendingRequest& pending, std::size_t bytes) {
  if (pending.join) {
    deliveries.push_back({.session = pending.session, .at = pending.arrived - pending.queued});
  } else if (pending.expiry && pending.grant && pending.object.number) {
    deliveries.push_back({pending.session, pending.where.channel, pending.client, loop.now(),
                          pending.object.number, pending.grant->played, bytes,
                          pending.options.client.starved});
  }
}

void WorkerContext::hold(PendingRequest& pending, Wait reason, const Wake& wake) {
  note_wait(pending, reason);
  held.add(ParkedRequest(std::move(pending)), wake);
}

void WorkerContext::hold_at_barrier(PendingRequest& pending, Wake::Key or_on) {
  const Instant now = loop.now();
  // The lease may come to cover it, also later, through entries that come without a proof.
  const Instant lease_begins = refreshed_at + kLeaseUsedAfter + 1us;
  hurry_proof_.trigger();
  hold(pending, Wait::kBarrier,
       {.key = or_on,
        .proof = pending.arrived,
        .deadline = lease_begins > now ? lease_begins : now + kLeaseUsedAfter});
}

const timeline::State* WorkerContext::pass_barrier(PendingRequest& pending, Instant now) {
  if (barrier.has_proof(pending.arrived)) return &barrier.newest();
  const timeline::State* leased = under_lease(pending, now);
  if (leased == nullptr) hold_at_barrier(pending);
  return leased;
}

void WorkerContext::hold_for_admission(PendingRequest& pending) {
  ++held_for_admission_;
  hold(pending, Wait::kAdmission, {.key = &held_for_admission_});
}

void WorkerContext::wake_for_admission() {
  held_for_admission_ = 0;
  held.wake(&held_for_admission_);
}

void WorkerContext::await_spare(PendingRequest& pending, double bytes,
                                std::function<void(PendingRequest&)> serve) {
  note_wait(pending, Wait::kRationing);
  const http::Responder responder = pending.responder;
  auto resume = [parked = ParkedRequest(std::move(pending)), serve = std::move(serve)] {
    if (const auto later = parked.get()) serve(*later);
  };
  control.await_spare(responder, bytes, std::move(resume), loop.now());
}

void WorkerContext::note_wait(PendingRequest& pending, std::optional<Wait> reason) {
  if (pending.waiting_for == reason) return;
  if (pending.waiting_for == Wait::kBarrier) meters.barrier_wait_ended(loop.now() - pending.arrived);
  if (reason) meters.wait_began(*reason);
  pending.waiting_for = reason;
}

bool WorkerContext::is_beyond_lease(std::string_view channel, Instant now) const {
  return now > refreshed_at + kLeaseUsedAfter && now > refreshed_at + configuration->channel(channel).lease;
}

const timeline::State* WorkerContext::under_lease(const PendingRequest& pending, Instant now) const {
  const std::string& channel = pending.where.channel;
  if (now <= refreshed_at + kLeaseUsedAfter && !actions.evacuating) return nullptr;
  const std::optional<Duration> age = lease_clock.longest_age(now);
  if (!age) return nullptr;
  const Instant latest_now = std::max(now, refreshed_at + *age);
  if (latest_now > refreshed_at + configuration->channel(channel).lease) return nullptr;
  // A master for saving names the range's other events, and one may have begun since the last timeline.
  const auto& range = pending.where.range;
  if (pending.options.all_variants && range && range->end > loop.wall_time() - *age) return nullptr;
  const timeline::State& state = barrier.newest();
  const timeline::StreamClock known = state.clock();
  const timeline::StreamClock latest =
      known + allowing_for_slew(session_clock.if_it_ran_on(latest_now) - known);
  const auto check = pending.resource == Resource::kMaster ? is_finished_master : is_finished;
  return check(state, pending.where, latest) ? &state : nullptr;
}

// If this edge alone is cut off, the others' clock has run on.
Expiry WorkerContext::expiry_after(Duration lifetime) const {
  return {std::chrono::ceil<std::chrono::seconds>(session_clock.if_it_ran_on(loop.now()) + lifetime),
          barrier.newest().history()};
}

bool WorkerContext::is_of_another_history(const Expiry& expiry) const {
  const timeline::HistoryId history = barrier.newest().history();
  return history != 0 && expiry.history != history;
}

Result<> WorkerContext::check(const Expiry& expiry, Instant now) const {
  if (is_of_another_history(expiry))
    return fail("the origins have begun afresh since the session began: start from master.m3u8");
  if (expiry.time <= session_clock.read(now)) return fail("the session has expired: start from master.m3u8");
  return {};
}

bool WorkerContext::may_have_passed(const Expiry& expiry, Instant now) const {
  return expiry.time <= session_clock.if_it_ran_on(now);
}

void WorkerContext::note_activity(const PendingRequest& pending, const timeline::Event& event) {
  if (pending.is_pull) return;
  const bool is_segment = pending.resource == Resource::kObject;
  const timeline::Track& track = *event.tracks[is_segment ? pending.object.track : pending.where.track];
  const Duration linger =
      std::max<Duration>(overload::kLinger, 3 * std::chrono::seconds(event.policy.target_duration));
  if (is_segment || !pending.where.cdn_ticket.empty())
    sightings.emplace_back(pending.sighting(linger)).takes_place = is_segment;
  // Reloads keep a place while a viewer waits for the next segment, and none follows an event's end.
  const std::uint32_t live_end =
      event.ended && !is_segment ? UINT32_MAX : static_cast<std::uint32_t>(track.next);
  control.note(
      {pending.place_id(), overload::channel_mark(pending.where.channel), live_end, linger, is_segment});
}

}  // namespace tidewave::edge
