#include "overload/pacing/loop_control.h"

#include <utility>

#include "overload/tuning.h"

namespace tidewave::overload {
namespace {

// At least what a server adds to a reply's head.
constexpr std::size_t kFraming = 128;
// About what a playlist takes of the link, where it never waits.
constexpr double kSmallReply = 1000;
// Between two requests of a player that takes a new connection, however short its segments or parts are.
constexpr Duration kShortestPause = 2s;
// On one loop. A browser opens six.
constexpr std::uint32_t kMostConnectionsOfSession = 8;

}  // namespace

LoopControl::LoopControl(Scheduler& loop, SessionTable& sessions, FairShare& shares,
                         std::function<std::size_t()> count_ready)
    : sessions_(sessions),
      shares_(shares),
      turns_(
          loop,
          [this, count = std::move(count_ready)] { return least_ready_ - std::min(least_ready_, count()); }),
      pacer_(loop),
      slicer_(loop),
      spare_(loop),
      spare_link_(loop),
      ticked_at_(loop.now()) {}

// A player that restarts gets its own place back. Only one that has had the connection to itself is believed,
// and only once, since a proxy's connection brings one viewer after another.
bool LoopControl::charge_master(const http::Responder& responder, Instant now, bool names_what_it_leaves) {
  Connection& connection = Connection::of(responder);
  if (names_what_it_leaves) {
    flush_activity(now);
    connection.is_alone = false;
  }
  vacate(connection, now);
  connection.is_shared |= connection.session != 0;
  return !std::exchange(connection.awaits_playing, true);
}

void LoopControl::note_booking(const http::Responder& responder, SessionId session) {
  const SessionId earlier = std::exchange(Connection::of(responder).booked, session);
  if (earlier != 0) sessions_.doubt(earlier);  // HTTP/2 can ask for many at once.
}

Connection& LoopControl::carry(const http::Responder& responder, SessionId session, Instant now) {
  Connection& connection = Connection::of(responder);
  if (connection.session == session) return connection;
  if (connection.first_session == 0 && !connection.is_closed) {
    connection.first_session = session;
    if (++connections_of_[session] > kMostConnectionsOfSession) responder.mark_connection_surplus();
  }
  connection.is_shared |= connection.session != 0;
  connection.session = session;
  connection.session_since = now;
  responder.favour_connection();
  return connection;
}

bool LoopControl::charge_request(const http::Responder& responder, SessionId session, Instant now) {
  carry(responder, session, now);
  const bool is_within_share = shares_.charge(session, now);
  ++usage_.reloads;
  count_released(kSmallReply);
  if (is_within_share) usage_.needed_bytes += kSmallReply;
  usage_.requests += is_within_share ? 1 : 0;
  return is_within_share;
}

Grant LoopControl::charge_segment(const http::Responder& responder, SessionId session, Subscriber subscriber,
                                  const Segment& segment, Instant now) {
  Connection& connection = carry(responder, session, now);
  connection.is_alone = now - connection.session_since >= segment.duration / 2;
  connection.booked = 0;
  connection.subscriber = subscriber;
  connection.segment = segment.duration;
  const bool is_starting = std::exchange(connection.awaits_playing, false);
  const Grant grant = shares_.charge(session, segment, is_starting, now);
  usage_.joins += is_starting ? 1 : 0;
  if (grant.votes && !is_starting && connection.segments == 0) ++usage_.reconnections;
  usage_.requests += grant.is_excess ? 0 : 1;
  usage_.has_players |= grant.votes;
  return grant;
}

void LoopControl::count_excess(double bytes) {
  ++usage_.excess_requests;
  usage_.excess_bytes += bytes;
}

bool LoopControl::take_spare(double bytes, Instant now) {
  if ((bytes > 0 && !spare_link_.take(0, now)) || !spare_.take(bytes + kRequestBytes, now)) return false;
  spare_link_.charge(bytes);
  count_excess(bytes);
  return true;
}

void LoopControl::await_spare(const http::Responder& responder, double bytes, std::function<void()> answer,
                              Instant now) {
  const auto is_wanted = [responder] { return !responder.client_gone(); };
  // Sessions take turns by bytes, so that nobody waits for the whole of another's download. Small replies
  // have turns of their own, and so do those that belong to no session.
  Instant& last = spare_turns_[{Connection::of(responder).session, bytes == 0}];
  last = std::max(last, spare_turn_) + Duration(static_cast<Duration::rep>(bytes + kRequestBytes));
  const auto release = [this, bytes, turn = last, answer = std::move(answer)] {
    spare_turn_ = std::max(spare_turn_, turn);
    count_excess(bytes);
    answer();
  };
  const auto await_link = [=, this, turn = last] {
    if (bytes == 0 || spare_link_.take(bytes, spare_link_.now())) return release();
    spare_link_.wait(turn, {bytes, now, is_wanted, release});
  };
  spare_.wait(last, {bytes + kRequestBytes, now, is_wanted, await_link});
}

void LoopControl::count_segment(double bytes, const Grant& grant) {
  if (!grant.is_excess) usage_.bytes += bytes;
  if (grant.is_needed) usage_.needed_bytes += bytes;
  usage_.media_seconds += to_seconds(grant.media);
}

void LoopControl::count_released(double bytes) {
  pacer_.charge(bytes);
  usage_.delivered_bytes += bytes;
  usage_.released_bytes += bytes;
}

bool LoopControl::begin_throttled(const http::Responder& responder, double bytes, const Grant& grant,
                                  Instant now) {
  if (!pacer_.take(0, now) || !turns_.take(bytes + kRequestBytes, now)) return false;
  count_segment(bytes, grant);
  ++Connection::of(responder).segments;
  return true;
}

bool LoopControl::sending(const http::Responder& responder, const http::Response& response,
                          const Grant& grant, Instant arrived, Instant now) {
  const auto bytes = static_cast<double>(response.body.size());
  count_segment(bytes, grant);
  if (grant.is_excess) pacer_.charge(bytes);
  const bool has_turn = grant.is_excess || turns_.take(bytes + kRequestBytes, now);
  if (grant.is_excess || (has_turn && pacer_.take(bytes, now))) {
    sampler_.sending(responder, bytes, grant, false, now - arrived, now);
    if (slicer_.is_too_long(bytes)) slicer_.let_go(responder, bytes);
    return false;
  }

  responder.limit_output(0);
  Reply reply{responder, bytes, response.headers.size() + kFraming, grant, arrived};
  if (has_turn) {
    hold_for_link(reply);
    return true;
  }
  // A full processor can use up nearly all of every buffer, so here a fraction of a second counts.
  const Instant deadline =
      grant.needed_by + grant.start_delay - std::min(grant.duration, transfer_time(responder, bytes));
  hold(turns_, reply, bytes + kRequestBytes, deadline, [this, reply, now]() mutable {
    reply.arrived += turns_.now() - now;  // It counts as having lain unread meanwhile.
    pacer_.take(reply.bytes, turns_.now()) ? let_go(reply) : hold_for_link(reply);
  });
  return false;
}

void LoopControl::hold(RateLimiter& limiter, const Reply& reply, double cost, Instant deadline,
                       std::function<void()> release) {
  const auto is_wanted = [responder = reply.responder] { return !Connection::of(responder).is_closed; };
  // Players give up on a silent connection, so a reply that waits sends its head, and then a few bytes.
  const auto remind = [responder = reply.responder, size = reply.head_size]() mutable {
    responder.limit_output(std::exchange(size, kFraming / 4));
  };
  limiter.wait(deadline, {cost, limiter.now(), is_wanted, std::move(release), remind, reply.grant.is_needed});
}

void LoopControl::hold_for_link(const Reply& reply) {
  hold(pacer_, reply, reply.bytes, reply.grant.needed_by, [this, reply] { let_go(reply); });
}

void LoopControl::let_go(const Reply& reply) {
  slicer_.let_go(reply.responder, reply.bytes);
  const Instant now = pacer_.now();
  sampler_.sending(reply.responder, reply.bytes, reply.grant, true, now - reply.arrived, now);
}

void LoopControl::flush_activity(Instant now) {
  if (!activities_.empty()) usage_.guests += static_cast<double>(sessions_.note(activities_, now));
  activities_.clear();
}

void LoopControl::on_closed(http::ConnectionState& state, Instant now) {
  auto& connection = static_cast<Connection&>(state);
  connection.is_closed = true;
  if (const auto count = connections_of_.find(connection.first_session);
      count != connections_of_.end() && --count->second == 0)
    connections_of_.erase(count);
  vacate(connection, now);
}

void LoopControl::vacate(Connection& connection, Instant now) {
  if (connection.booked != 0) sessions_.doubt(std::exchange(connection.booked, 0));
  if (!connection.is_alone || connection.is_shared) return;
  flush_activity(now);
  if (!connection.is_closed) return sessions_.leave(connection.session);
  sessions_.note_closed(connection.session, connection.subscriber,
                        now + std::max(connection.segment, kShortestPause) * 5 / 4);
}

void LoopControl::apply(const Rates& rates) {
  pacer_.set_rate(rates.segments);
  if (rates.link_is_idle) pacer_.forgive();
  slicer_.set_rate(rates.link);
  // Let go all at once, those who still wait would leave new requests unread for as long as they take.
  if (rates.work != kUnlimited || turns_.waiting() <= least_ready_) {
    turns_.set_rate(rates.work);
    least_ready_ = rates.least_ready;
  }
  spare_.set_rate(rates.excess);
  spare_link_.set_rate(rates.excess_bytes);
  sampler_.set_apart(rates.slow_subscriber);
}

Usage LoopControl::tick(const LoopTotals& totals, Instant now) {
  flush_activity(now);
  shares_.forget_idle(now);
  // By then the viewer is about to stall, and the fault may lie with the estimate of the link.
  usage_.paced_for = pacer_.tick(kLinger, now);
  turns_.tick(kLinger, now);
  spare_.tick(Duration::max(), now);
  spare_link_.tick(Duration::max(), now);
  std::erase_if(spare_turns_,
                [this](const auto& each) { return waiting_for_spare() == 0 || each.second <= spare_turn_; });
  usage_.paced_bytes = pacer_.waiting_bytes();
  usage_.waiting_excess = spare_.waiting_bytes() + spare_link_.waiting_bytes();
  sampler_.tick(usage_, now);
  usage_.totals = totals;
  usage_.elapsed = now - std::exchange(ticked_at_, now);
  return std::exchange(usage_, {});
}

}  // namespace tidewave::overload
