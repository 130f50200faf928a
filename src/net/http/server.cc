// Connections sit in an epoll set of the server's own, which the loop watches as one descriptor. That costs
// an idle connection no operation in Asio, and lets the server choose whom to serve first.
#include "net/http/server.h"

#include <sys/epoll.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/basic_stream_descriptor.hpp>
#include <boost/asio/post.hpp>

#include "net/http/connection.h"
#include "net/http/crowding.h"
#include "net/http/first_bytes.h"
#include "net/io/kept_listeners.h"
#include "net/io/listen_queue.h"
#include "net/io/memory_budget.h"
#include "net/io/shared_port.h"

namespace tidewave::net {
namespace {

namespace asio = boost::asio;

// How long connections are served before the loop's timers and other sockets get a turn.
constexpr Duration kSlice = 2ms;
constexpr Duration kLongestSlice = 25ms;
// What new connections get of a round while the others are behind.
constexpr Duration kCrowdSlice = kSlice / 8;
// With fewer connections, clients that ask again as soon as they are answered would be slowed by gathering.
constexpr std::size_t kCrowdToGather = 500;
constexpr std::size_t kEventsPerRound = 256;
constexpr int kAcceptsPerRound = 128;
constexpr std::size_t kLongestHello = 4096;
constexpr double kCrowded = 0.9;
// Enough for a handshake and a first request on a bad link.
constexpr Duration kTimeToAsk = 2s;

std::atomic<std::size_t> connections_in_process{0};
std::atomic<std::size_t> public_servers{0};

rlim_t descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

rlim_t reserve_of(rlim_t limit) {
  return std::min<rlim_t>(limit / 4, 1000);
}

// For one server that may use the reserve.
std::size_t most_connections_with_reserve() {
  const rlim_t limit = descriptor_limit();
  return std::clamp<rlim_t>(descriptor_use() < 1 ? (limit - reserve_of(limit)) / 16 : reserve_of(limit) / 8,
                            4, 1024);
}

class EpollServer final : public Server, private Connection::Owner {
 public:
  EpollServer(Loop& loop, http::Handler& handler, ServerOptions options, int epoll)
      : loop_(loop),
        service_{
            .clock = loop, .handler = handler, .options = std::move(options), .workers = &loop.workers()},
        epoll_(loop.context(), epoll) {
    if (service_.options.is_public) ++public_servers;
    await_events();
    sweep();
  }

  ~EpollServer() override {
    service_.options.on_refusal = nullptr;
    give_up_listener();
    while (!connections_.empty()) remove(*connections_.back());
    note_who_waits();
    if (service_.options.is_public) --public_servers;
  }

  std::uint16_t port() const override { return service_.options.address.port; }
  const ServerStats& stats() const override { return service_.stats; }
  std::size_t count_ready() const override { return ready_.size() + demanding_.size(); }

  void stop_listening() override {
    give_up_listener();
    port_membership_.reset();
    may_accept_ = false;
  }

  void close_port(Unanswered unanswered) override {
    stop_listening();
    for (const auto& connection : connections_) connection->wind_down(unanswered);
  }

  Result<> reopen_port() override {
    if (listener_.is_open()) return {};
    const Address& address = service_.options.address;
    Result<Socket> socket = service_.options.share_port ? listen_on_shared_port(address, port_membership_)
                                                        : open_listener(address, false);
    if (!socket) return fail(socket.error());
    if (!watch(EPOLL_CTL_ADD, *socket, nullptr))
      return fail("the kernel has no room to watch another socket");
    listener_ = std::move(*socket);
    if (service_.options.filter) listener_.attach_filter(*service_.options.filter);
    listener_.limit_unsent(service_.options.limits.unsent_in_kernel);
    short_queue_.reset();
    service_.options.address.port = listener_.local_port();
    return {};
  }

 private:
  using Turn = Connection::Turn;
  using Queue = boost::intrusive::list<
      Connection,
      boost::intrusive::member_hook<Connection, decltype(Connection::queue_hook), &Connection::queue_hook>,
      boost::intrusive::constant_time_size<false>>;
  using Unproven =
      boost::intrusive::list<Connection,
                             boost::intrusive::member_hook<Connection, decltype(Connection::unproven_hook),
                                                           &Connection::unproven_hook>>;

  // Other nodes have somewhere else to go, and a refusal sends them there soonest.
  void give_up_listener() {
    if (!listener_.is_open()) return;
    watch(EPOLL_CTL_DEL, listener_, nullptr);
    Socket listener = std::move(listener_);
    if (service_.options.is_public) release_listener(service_.options.address, std::move(listener));
  }

  // The listener has no `connection`.
  bool watch(int operation, const Socket& socket, Connection* connection) {
    epoll_event event{EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, {.ptr = connection}};
    return epoll_ctl(epoll_.native_handle(), operation, socket.descriptor(), &event) == 0;
  }

  void await_events() {
    if (std::exchange(awaiting_, true)) return;
    epoll_.async_wait(asio::posix::descriptor_base::wait_read,
                      [this, alive = std::weak_ptr(alive_)](boost::system::error_code) {
                        if (alive.expired()) return;
                        awaiting_ = false;
                        if (!round_due_) serve();
                      });
  }

  void serve_soon() {
    if (std::exchange(round_due_, true)) return;
    asio::post(loop_.context(), [this, alive = std::weak_ptr(alive_)] {
      if (!alive.expired()) serve();
    });
  }

  void schedule(Connection& connection) override {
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
      ready_.push_back(connection);
    } else if (connection.handshake_begun()) {
      handshakes_.push_front(connection);  // Finishing is cheap, and frees tens of kilobytes.
    } else {
      handshakes_.push_back(connection);
    }
  }

  // One round. A handshake or a newcomer costs as much as dozens of small replies. So a round advances one of
  // them, which keeps them from starving, and more only if no other connection is waiting. While others wait,
  // on any port of the loop, even that one must fit into a share of the time.
  void serve() {
    round_due_ = true;
    const bool more_events = collect_events();
    const std::uint64_t requests_before = service_.stats.requests;
    serve_urgent();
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
    if (is_connecting()) {
      within_share(spare.for_connecting, spare.servers_behind > 0, [&] {
        if (!handshakes_.empty()) return advance_first(handshakes_);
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

  Duration slice() const {
    if (!service_.options.takes_half_the_loop || !was_behind_) return kSlice;
    return std::clamp(loop_.now() - yielded_at_, kSlice, kLongestSlice);
  }

  // One that is demanding waits with the others first, or a short queue would give it more turns than them.
  void serve_first_ready() {
    if (!ready_.front().is_demanding()) return advance_first(ready_);
    demanding_.splice(demanding_.end(), ready_, ready_.begin());
  }

  // Some are CDNs, or players that were being served during a pause, so they get up to half of the time.
  void serve_demanding() {
    within_share(for_the_demanding_, !ready_.empty(), [&] {
      const Instant end = loop_.now() + kSlice;
      do {
        advance_first(demanding_);
      } while (!demanding_.empty() && loop_.now() < end);
    });
  }

  bool has_ready() const { return !ready_.empty() || !demanding_.empty(); }
  bool is_connecting() const { return !handshakes_.empty() || !newcomers_.empty(); }

  void note_who_waits() {
    const auto note = [](int& count, bool& was, bool is) { count += int{is} - int{std::exchange(was, is)}; };
    note(loop_.spare_time().servers_behind, was_behind_, has_ready() || !urgent_.empty());
    note(loop_.spare_time().servers_connecting, was_connecting_, is_connecting());
  }

  template <class Work>
  void within_share(TimeShare& share, bool others_wait, const Work& work) {
    if (!others_wait) return work();
    const Instant began = loop_.now();
    if (!share.is_due(began)) return;
    work();
    const Instant now = loop_.now();
    share.spend(now - began, now);
  }

  // Each gets one turn in a round, so the others cannot starve.
  void serve_urgent() {
    Queue due;
    due.swap(urgent_);
    while (!due.empty()) advance_first(due);
  }

  // A newcomer that hears nothing soon connects again, so answering it is less work than letting it wait.
  // That may use up the slack that the others have, and no more. Says whether to go on at once.
  bool meet_crowd() {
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
  bool collect_events() {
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

  void on_events(Connection& connection, std::uint32_t events) {
    connection.note_events(events);
    if (connection.awaits_proxy_header() && !connection.take_proxy_header()) return remove(connection);
    if (!connection.awaits_proxy_header()) take_turn(connection, events);
  }

  void take_turn(Connection& connection, std::uint32_t events) {
    const bool hung_up = (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
    if (connection.turn == Turn::kAfterOthers && connection.handshaking() && hung_up)
      return remove(connection);
    if (connection.turn == Turn::kUnknown && (events & EPOLLIN) != 0) connection.turn = turn_of(connection);
    if (connection.turn != Turn::kUnknown || hung_up) schedule(connection);
  }

  Turn turn_of(const Connection& connection) const {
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

  void advance_first(Queue& queue) {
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

  bool advance(Connection& connection) {
    const bool had_begun = connection.handshake_begun();
    const bool goes_on = connection.advance();
    if (!connection.is_unproven()) {
      stop_awaiting(connection);
    } else if (connection.handshake_begun() != had_begun || !connection.unproven_hook.is_linked()) {
      await_request(connection);
    }
    return goes_on;
  }

  void await_request(Connection& connection) {
    stop_awaiting(connection);
    connection.awaited_since = loop_.now();
    unproven_.push_back(connection);
    if (service_.options.use_reserve) crowding_.add(connection);
  }

  void stop_awaiting(Connection& connection) {
    if (!connection.unproven_hook.is_linked()) return;
    unproven_.erase(unproven_.iterator_to(connection));
    if (service_.options.use_reserve) crowding_.remove(connection);
  }

  // Gives false if the connection must go.
  bool charge(Connection& connection) {
    const Footprint footprint = connection.footprint();
    memory_.change(std::exchange(connection.charged, footprint.total()), footprint.total());
    if (!connection.is_over_its_limit(footprint)) return true;
    condemn(connection);
    return false;
  }

  static void condemn(const Connection& connection) {
    connection.discard_on_close();
    MemoryAccount::note_shed();
  }

  // Closes those that have held the most for the longest. Those that make progress are spared if the others
  // hold enough. Shares of replies shift as connections come and go, so all are counted afresh.
  void shed() {
    std::vector<Connection*> candidates;
    std::vector<Connection*> players;
    std::size_t held_without_progress = 0;
    for (const auto& connection : connections_) {
      const Footprint footprint = connection->footprint();
      memory_.change(std::exchange(connection->charged, footprint.total()), footprint.total());
      if (connection->is_playing(footprint)) {
        players.push_back(connection.get());
        continue;
      }
      candidates.push_back(connection.get());
      if (!connection->makes_progress()) held_without_progress += footprint.total();
    }
    memory_.publish();
    if (held_without_progress >= memory_.excess())
      std::erase_if(candidates, std::mem_fn(&Connection::makes_progress));
    std::ranges::sort(candidates, {}, [](const Connection* connection) {
      return static_cast<double>(connection->charged) * to_seconds(connection->stuck_for() + 1s);
    });
    shed_from_the_back(candidates, memory_.excess());
    shed_largest_players(std::move(players));
    memory_.done_shedding();
  }

  // Anybody can get a session, so the requests of those who seem to play can fill the limit by themselves.
  // Then the largest must go, or all would go with the process. Replies that are being taken do not count.
  void shed_largest_players(std::vector<Connection*> players) {
    std::size_t excess = memory_.excess();
    if (excess == 0 || players.empty()) return;
    std::vector<std::pair<std::size_t, Connection*>> by_requests;
    for (Connection* player : players) {
      const Footprint footprint = player->footprint();
      excess -= std::min(excess, footprint.replies);
      by_requests.emplace_back(footprint.requests, player);
    }
    std::ranges::sort(by_requests);
    players.clear();
    // The connection with the fewest requests is always spared.
    for (std::size_t i = 1; i < by_requests.size(); ++i) players.push_back(by_requests[i].second);
    shed_from_the_back(players, excess);
  }

  void shed_from_the_back(std::vector<Connection*>& candidates, std::size_t excess) {
    for (; excess > 0 && !candidates.empty(); candidates.pop_back()) {
      excess -= std::min(excess, candidates.back()->charged);
      condemn(*candidates.back());
      remove(*candidates.back());
    }
    memory_.publish();
  }

  bool newcomer_is_overdue() const {
    if (service_.options.tls || newcomers_.empty()) return false;
    // One that got into a short queue may have spent its wait on connecting.
    const Duration wait = service_.options.limits.newcomer_wait / (short_queue_ ? 4 : 1);
    return newcomers_.front().socket().input_age() >= wait;
  }

  // One that is sent away costs only a single packet, and no place in the epoll set.
  void serve_newcomer() {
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

  // Says whether to go on at once. With no descriptor to spare, a later round or sweep tries again.
  bool accept_some(Instant end) {
    const double allowed = connections_allowed();
    int accepted = 0;
    do {
      const double use = service_.options.use_reserve ? 0 : connections_in_process / allowed;
      service_.crowded = use >= kCrowded;
      if (service_.options.use_reserve && connections_.size() >= most_connections_with_reserve()) {
        if (accepted > 0) return true;  // Those are read first.
        if (!make_room_in_reserve()) return false;
      }
      if (!service_.options.use_reserve && !limit_unauthenticated(allowed)) return false;
      if (use >= 1) return false;
      IpAddress peer;
      Socket socket = listener_.accept(peer);
      if (socket.is_open()) {
        const auto& admits = service_.options.admits;
        if (!admits || admits(socket.descriptor())) add(std::move(socket), peer);
      } else if (errno != ECONNABORTED) {
        may_accept_ = errno != EAGAIN;
        if (!may_accept_) listen_queue_.note(accepted, 0, loop_.now());
        return false;
      }
    } while (++accepted < kAcceptsPerRound && loop_.now() < end);
    listen_queue_.note(accepted, listener_.queued(), loop_.now());
    size_listen_queue();
    return true;
  }

  // Closes the connection that has been awaited longest, if that is at least `time` and the fault is its own.
  template <class Connections>
  bool close_oldest(Connections&& unproven, Duration time) {
    constexpr int kMostLooks = 16;
    int looks = 0;
    for (Connection& connection : std::forward<Connections>(unproven)) {
      if (++looks > kMostLooks || loop_.now() - connection.awaited_since < time) break;
      if (connection.queue_hook.is_linked() || connection.is_offloaded()) continue;
      ++service_.stats.timeouts;
      remove(connection);
      return true;
    }
    return false;
  }

  // Says whether there is now room for a client that waits.
  bool make_room_in_reserve() {
    may_accept_ = listener_.queued() > 0;
    if (!may_accept_) return false;
    if (close_oldest(crowding_.of_largest(), 0s)) return true;
    const auto idle = std::ranges::find_if(connections_, [](const auto& connection) {
      return connection->is_idle() && !connection->queue_hook.is_linked();
    });
    if (idle == connections_.end()) return false;
    remove(**idle);
    return true;
  }

  // Unproven connections get half of the descriptors. More is lent to them, for a crowd, but never
  // the last tenth. Says whether another may come.
  bool limit_unauthenticated(double allowed) {
    const double share = allowed / 2 / std::max(1.0, static_cast<double>(public_servers));
    return static_cast<double>(unproven_.size()) < share || close_oldest(unproven_, kTimeToAsk) ||
           !service_.crowded;
  }

  // Only on a port that admits viewers, where a refusal makes the crowd leave.
  void size_listen_queue() {
    if (!service_.options.is_newcomer || !listener_.is_open()) return;
    const std::optional<std::size_t> length = listen_queue_.short_length(loop_.now());
    if (std::exchange(short_queue_, length) != length) listener_.limit_queue(length);
  }

  void add(Socket socket, const IpAddress& peer) {
    Owner& owner = *this;
    Connection& connection =
        *connections_.emplace_back(std::make_unique<Connection>(owner, service_, std::move(socket), peer));
    connection.index = connections_.size() - 1;
    await_request(connection);
    ++connections_in_process;
    ++service_.stats.connections;
    ++service_.stats.accepted;
    if (service_.options.is_newcomer || (service_.options.is_urgent && !service_.options.tls)) {
      connection.turn = Turn::kUnknown;
      if (!connection.awaits_proxy_header()) on_events(connection, EPOLLIN);
    }
    if (connection.turn != Turn::kAfterOthers || connection.handshaking()) begin_watching(connection);
  }

  void begin_watching(Connection& connection) {
    connection.watched = watch(EPOLL_CTL_ADD, connection.socket(), &connection);
    if (!connection.watched) remove(connection);
  }

  void remove(Connection& connection) {
    // Closing alone would leave it in the set while a child process, between fork and exec, holds a copy.
    if (connection.watched) watch(EPOLL_CTL_DEL, connection.socket(), nullptr);
    memory_.change(connection.charged, 0);
    stop_awaiting(connection);
    connections_.back()->index = connection.index;
    std::swap(connections_[connection.index], connections_.back());
    connections_.pop_back();
    --connections_in_process;
    --service_.stats.connections;
  }

  // Time is counted in sweeps, so a pause of this process makes no client look slow.
  void sweep() {
    const ServerLimits& limits = service_.options.limits;
    const Duration shortest = std::min(
        {limits.head_time, limits.body_silence, limits.answer_time, limits.send_silence, limits.idle_time});
    const Duration period = std::min<Duration>(shortest / 4, 1s);
    service_.crowded = !service_.options.use_reserve && descriptor_use() >= kCrowded;
    service_.has_many = connections_.size() > limits.many_connections;
    for (std::size_t i = connections_.size(); i-- > 0;) {
      Connection& connection = *connections_[i];
      const bool was_at_rest = connection.is_at_rest();
      const bool stays =
          connection.age(period) && ((was_at_rest && connection.is_at_rest()) || charge(connection));
      if (!stays) {
        remove(connection);
      } else if (service_.crowded && !connection.unproven_hook.is_linked() && connection.is_unproven()) {
        await_request(connection);
      }
    }
    memory_.publish();
    if (memory_.excess() > 0) shed();
    size_listen_queue();
    if (may_accept_) serve_soon();
    sweep_timer_ = loop_.after(period, [this] { sweep(); });
  }

  Loop& loop_;
  Service service_;
  asio::posix::basic_stream_descriptor<asio::io_context::executor_type> epoll_;
  MemoryAccount memory_;
  std::shared_ptr<void> port_membership_;
  Socket listener_;
  ListenQueue listen_queue_;
  std::optional<std::size_t> short_queue_;  // The length that the kernel was last given.
  std::vector<std::unique_ptr<Connection>> connections_;
  Queue urgent_;
  Queue ready_;
  Queue demanding_;
  TimeShare for_the_demanding_{2};
  Queue handshakes_;
  Queue newcomers_;
  Queue costly_;
  Unproven unproven_;                     // By `awaited_since`.
  Crowding crowding_;                     // Of those, on a port that uses the reserve.
  std::optional<Instant> backlog_since_;  // No round since has served all that were ready.
  Instant yielded_at_;
  Handle sweep_timer_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();  // For callbacks that Asio has already queued.
  bool may_accept_ = false;
  bool awaiting_ = false;
  bool was_behind_ = false;  // As the loop was last told, like the next.
  bool was_connecting_ = false;
  bool round_due_ = false;  // Or running.
};

}  // namespace

Result<std::unique_ptr<Server>> Server::listen(Loop& loop, http::Handler& handler, ServerOptions options) {
  const int epoll = epoll_create1(EPOLL_CLOEXEC);
  if (epoll < 0) return fail("cannot start a server: {}", std::generic_category().message(errno));
  std::unique_ptr<Server> server = std::make_unique<EpollServer>(loop, handler, std::move(options), epoll);
  if (const Result<> opened = server->reopen_port(); !opened) return fail(opened.error());
  return server;
}

double connections_allowed() {
  const rlim_t limit = descriptor_limit();
  return static_cast<double>(limit - reserve_of(limit));
}

double descriptor_use() {
  return connections_in_process / connections_allowed();
}

}  // namespace tidewave::net
