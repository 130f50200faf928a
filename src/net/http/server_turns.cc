// Chooses which connection the server serves next, and for how long.
#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <boost/asio/post.hpp>

#include "net/http/epoll_server.h"
#include "net/http/first_bytes.h"

namespace tidewave::net {
namespace {

// How long connections are served before the loop's timers and other sockets get a turn.
constexpr Duration kSlice = 2ms;
constexpr Duration kLongestSlice = 25ms;
// What new connections get of a round while the others are behind.
constexpr Duration kCrowdSlice = kSlice / 8;
// With fewer connections, clients that ask again as soon as they are answered would be slowed by gathering.
constexpr std::size_t kCrowdToGather = 500;
constexpr std::size_t kEventsPerRound = 256;
constexpr std::size_t kLongestHello = 4096;
// Guests' handshakes are made in runs of this length, and the requests that came meanwhile in one too, which
// costs both less. It is too short to look like a queue.
constexpr Duration kGuestSlice = 10ms;
// Whether guests are coming is judged by about so many connections.
constexpr double kConnectionsJudged = 16;
// For TCP and TLS, the first request, and a segment if that was for a playlist.
constexpr int kRoundTripsToPlay = 4;

}  // namespace

void EpollServer::await_events() {
  if (std::exchange(awaiting_, true)) return;
  epoll_.async_wait(boost::asio::posix::descriptor_base::wait_read,
                    [this, alive = std::weak_ptr(alive_)](boost::system::error_code) {
                      if (alive.expired()) return;
                      awaiting_ = false;
                      if (!round_due_) serve();
                    });
}

void EpollServer::serve_soon() {
  if (std::exchange(round_due_, true)) return;
  boost::asio::post(loop_.context(), [this, alive = std::weak_ptr(alive_)] {
    if (!alive.expired()) serve();
  });
}

void EpollServer::schedule(Connection& connection) {
  serve_soon();
  if (connection.queue_hook.is_linked()) return;
  if (connection.turn == Turn::kAfterOthers) {
    // A handshake is wasted on a client that is about to give up, so of those the latest goes first.
    connection.handshaking() ? newcomers_.push_front(connection) : newcomers_.push_back(connection);
  } else if (connection.is_costly()) {
    costly_.push_back(connection);
  } else if (connection.turn == Turn::kFirst || connection.is_urgent()) {
    urgent_.push_back(connection);
  } else if (!connection.handshaking() || service_.offloads(Workers::Lane::kHandshakes)) {
    // A request that has had to wait for its answer has queued once already.
    (connection.is_answered_late() && connection.is_viewer() ? answered_ : ready_).push_back(connection);
  } else if (connection.handshake_begun()) {
    handshakes_.push_front(connection);  // Finishing is cheap, and frees tens of kilobytes.
  } else {
    handshakes_.push_back(connection);
  }
}

// One round. A handshake or a newcomer costs as much as dozens of small replies. So a round advances one of
// them, which keeps them from starving, and more only if no other connection is waiting. While others wait,
// on any port of the loop, even that one must fit into a share of the time.
void EpollServer::serve() {
  round_due_ = true;
  const bool more_events = collect_events();
  const std::uint64_t requests_before = service_.stats.requests;
  serve_urgent();
  ready_.splice(ready_.begin(), answered_);
  const Instant end = loop_.now() + slice();
  while (!ready_.empty() && loop_.now() < end) serve_first_ready();
  if (!demanding_.empty()) serve_demanding();
  if (service_.options.takes_half_the_loop) yielded_at_ = loop_.now();
  if (connections_.size() >= kCrowdToGather && service_.stats.requests > requests_before + 1)
    loop_.gather_work();
  if (!has_ready() && !more_events) {
    backlog_since_.reset();
  } else if (!backlog_since_) {
    backlog_since_ = loop_.now();
  }
  const bool meets_strangers = may_accept_ || is_connecting() || !costly_.empty();
  const Instant served = meets_strangers ? loop_.now() : Instant();
  bool more_to_accept = meet_crowd();
  note_who_waits();
  SpareTime& spare = loop_.spare_time();
  if (is_connecting() && has_guests() && !more_events && spare.servers_behind == 0) {
    greet_guests();
    more_to_accept = may_accept_;
  } else if (is_connecting()) {
    within_share(spare.for_connecting, spare.servers_behind > 0, [&] {
      if (!handshakes_.empty()) return advance_handshake();
      if (has_guests() || newcomers_.empty()) return greet_guest();
      const bool has_spare_time = !has_ready() && !more_events && !more_to_accept;
      do {
        serve_newcomer();
      } while (has_spare_time && !newcomers_.empty() && loop_.now() < end);
      more_to_accept = may_accept_;  // Connections that were closed have freed descriptors.
    });
  }
  if (!costly_.empty()) {
    const bool others_wait = spare.servers_behind + spare.servers_connecting > 0;
    within_share(spare.for_the_costly, others_wait, [&] {
      do {
        advance_first(costly_);
      } while (!others_wait && !costly_.empty() && loop_.now() < end);
    });
  }
  if (meets_strangers) service_.stats.connecting += loop_.now() - served;
  if (memory_.must_shed()) shed();
  note_who_waits();
  round_due_ = false;
  if (more_to_accept || !urgent_.empty() || has_ready() || is_connecting() || !costly_.empty()) {
    serve_soon();
  } else {
    await_events();
  }
}

Duration EpollServer::slice() const {
  if (!service_.options.takes_half_the_loop || !was_behind_) return kSlice;
  return std::clamp(loop_.now() - yielded_at_, kSlice, kLongestSlice);
}

// One that is demanding waits with the others first, or a short queue would give it more turns than them.
void EpollServer::serve_first_ready() {
  if (!ready_.front().is_demanding()) return advance_first(ready_);
  demanding_.splice(demanding_.end(), ready_, ready_.begin());
}

// Some are CDNs, or players that were being served during a pause, so they get up to half of the time.
void EpollServer::serve_demanding() {
  within_share(for_the_demanding_, !ready_.empty(), [&] {
    const Instant end = loop_.now() + kSlice;
    do {
      advance_first(demanding_);
    } while (!demanding_.empty() && loop_.now() < end);
  });
}

void EpollServer::note_who_waits() {
  const auto note = [](int& count, bool& was, bool is) { count += int{is} - int{std::exchange(was, is)}; };
  note(loop_.spare_time().servers_behind, was_behind_, has_ready() || !urgent_.empty());
  note(loop_.spare_time().servers_connecting, was_connecting_, is_connecting());
}

template <class Work>
void EpollServer::within_share(TimeShare& share, bool others_wait, const Work& work) {
  if (!others_wait) return work();
  const Instant began = loop_.now();
  if (!share.is_due(began)) return;
  work();
  const Instant now = loop_.now();
  share.spend(now - began, now);
}

// Each gets one turn in a round, so the others cannot starve.
void EpollServer::serve_urgent() {
  Queue due;
  due.swap(urgent_);
  while (!due.empty()) advance_first(due);
}

// A newcomer that hears nothing soon connects again, so answering it is less work than letting it wait.
// That may use up the slack that the others have, and no more. Says whether to go on at once.
bool EpollServer::meet_crowd() {
  const Instant now = loop_.now();
  const bool others_are_behind =
      backlog_since_ && now - *backlog_since_ >= service_.options.limits.backlog_time;
  const Instant end = others_are_behind ? now + kCrowdSlice : Instant::max();
  for (int i = 0; i < kAcceptsPerRound && newcomer_is_overdue(); ++i) {
    serve_newcomer();
    if (loop_.now() >= end) return may_accept_;
  }
  return may_accept_ && (newcomer_is_overdue() || accept_some(end));
}

// Says whether there may be more.
bool EpollServer::collect_events() {
  std::array<epoll_event, kEventsPerRound> events;
  const int count = epoll_wait(epoll_.native_handle(), events.data(), events.size(), 0);
  for (int i = 0; i < count; ++i) {
    if (auto* connection = static_cast<Connection*>(events[i].data.ptr)) {
      on_events(*connection, events[i].events);
    } else {
      may_accept_ = true;
    }
  }
  return count == std::ssize(events);
}

void EpollServer::on_events(Connection& connection, std::uint32_t events) {
  connection.note_events(events);
  if (connection.awaits_proxy_header() && !connection.take_proxy_header()) return remove(connection);
  if (!connection.awaits_proxy_header()) take_turn(connection, events);
}

void EpollServer::take_turn(Connection& connection, std::uint32_t events) {
  const bool hung_up = (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  // It may be a long way from the head of its queue.
  const bool awaits_handshake = connection.turn == Turn::kAfterOthers || connection.is_ungreeted();
  if (awaits_handshake && connection.handshaking() && hung_up) return remove(connection);
  if (connection.turn == Turn::kUnknown && (events & EPOLLIN) != 0) connection.turn = turn_of(connection);
  if (connection.turn != Turn::kUnknown || hung_up) schedule(connection);
}

EpollServer::Turn EpollServer::turn_of(const Connection& connection) const {
  std::array<char, kLongestHello> buffer;
  const std::string_view bytes = peek(connection.socket(), buffer);
  if (bytes.empty()) return Turn::kUnknown;
  if (!service_.options.is_newcomer)
    return service_.options.is_urgent(first_path(bytes)) ? Turn::kFirst : Turn::kUsual;
  if (!service_.options.tls)
    return service_.options.is_newcomer(first_path(bytes)) ? Turn::kAfterOthers : Turn::kUsual;
  const std::optional<bool> resumes = offers_ticket(bytes);
  if (!resumes && bytes.size() < buffer.size()) return Turn::kUnknown;
  return resumes == true ? Turn::kUsual : Turn::kAfterOthers;
}

// In a queue that is longer than the clients' patience, each handshake would go to one that is about to
// leave, and their retries would keep it so. Those that are passed over get their turn once the arrivals
// allow.
void EpollServer::advance_handshake() {
  const Connection& oldest = handshakes_.front();
  if (!oldest.handshake_begun())
    handshakes_are_overdue_ = loop_.now() - oldest.awaited_since >= service_.options.limits.handshake_wait;
  if (!oldest.handshake_begun() && handshakes_are_overdue_)
    handshakes_.splice(handshakes_.begin(), handshakes_, std::prev(handshakes_.end()));
  advance_first(handshakes_);
}

void EpollServer::advance_first(Queue& queue) {
  Connection& connection = queue.front();
  queue.pop_front();
  // A first request may take several turns to arrive.
  if (connection.turn != Turn::kFirst || connection.is_urgent()) connection.turn = Turn::kUsual;
  const bool was_costly = connection.is_costly();
  const bool goes_on = advance(connection);
  // Otherwise a stranger could have a long turn among the viewers for each handshake.
  if (!was_costly && connection.is_costly())
    loop_.spare_time().for_connecting.spend(connection.spent(), loop_.now());
  if (!goes_on || !charge(connection)) remove(connection);
  if (memory_.must_shed()) shed();
}

bool EpollServer::advance(Connection& connection) {
  const bool had_begun = connection.handshake_begun();
  const bool had_asked = connection.has_asked();
  const bool goes_on = connection.advance();
  if (!had_asked && connection.has_asked() && service_.options.tls && service_.options.is_newcomer)
    share_of_viewers_ =
        std::lerp(share_of_viewers_, connection.is_viewer() ? 1.0 : 0.0, 1 / kConnectionsJudged);
  if (!connection.is_unproven()) {
    stop_awaiting(connection);
  } else if (connection.handshake_begun() != had_begun || !connection.unproven_hook.is_linked()) {
    await_request(connection);
  }
  return goes_on;
}

bool EpollServer::newcomer_is_overdue() const {
  if (service_.options.tls || newcomers_.empty()) return false;
  // One that got into a short queue may have spent its wait on connecting.
  const Duration wait = service_.options.limits.newcomer_wait / (short_queue_ ? 4 : 1);
  return newcomers_.front().socket().input_age() >= wait;
}

void EpollServer::greet_guests() {
  const Instant end = loop_.now() + kGuestSlice;
  do {
    handshakes_.empty() ? greet_guest() : advance_handshake();
  } while (is_connecting() && loop_.now() < end);
}

// A hello does not show that its client is playing, but those before it do. Such a client has a deadline, and
// a lost site's come in one burst. So the oldest goes first, unless it would give up before it was answered.
void EpollServer::greet_guest() {
  while (!newcomers_.empty()) {
    const http::SocketCounters oldest = newcomers_.back().socket().counters();
    const bool is_in_time =
        oldest.input_age + kRoundTripsToPlay * oldest.round_trip < service_.options.limits.guest_wait;
    Queue& to = is_in_time ? newcomers_ : passed_over_;
    to.splice(to.begin(), newcomers_, std::prev(newcomers_.end()));
    if (is_in_time) return advance_first(newcomers_);
  }
  advance_first(passed_over_);
}

// One that is sent away costs only a single packet, and no place in the epoll set.
void EpollServer::serve_newcomer() {
  Connection& connection = newcomers_.front();
  if (connection.handshaking()) return advance_first(newcomers_);
  newcomers_.pop_front();
  connection.turn = Turn::kUsual;
  connection.socket().cork(true);
  const std::uint64_t malformed_before = service_.stats.refused;
  const bool goes_on = advance(connection) && charge(connection);
  // More of a malformed request may be on its way, and closing over that would destroy the reply.
  if (!goes_on || (connection.output_ended() && service_.stats.refused == malformed_before))
    return remove(connection);
  connection.socket().cork(false);
  if (!connection.watched) begin_watching(connection);
}

}  // namespace tidewave::net
