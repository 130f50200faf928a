// The one implementation of Server. Connections sit in an epoll set of its own, which the loop watches as one
// descriptor. That costs an idle connection no operation in Asio, and lets the server choose whom to serve
// first.
#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/basic_stream_descriptor.hpp>
#include <vector>

#include "net/http/connection.h"
#include "net/http/crowding.h"
#include "net/http/server.h"
#include "net/io/listen_queue.h"
#include "net/io/memory_budget.h"

namespace tidewave::net {

class EpollServer final : public Server, private Connection::Owner {
 public:
  EpollServer(Loop& loop, http::Handler& handler, ServerOptions options, int epoll);
  ~EpollServer() override;
  std::uint16_t port() const override { return service_.options.address.port; }
  const ServerStats& stats() const override { return service_.stats; }
  std::size_t count_ready() const override { return ready_.size() + answered_.size() + demanding_.size(); }
  std::size_t count_connecting() const override { return handshakes_.size() + newcomers_.size(); }
  std::optional<Instant> oldest_upload() const override;
  bool is_worth_awaiting() const override;
  void stop_listening() override;
  void close_port(Unanswered unanswered) override;
  Result<> reopen_port() override;

 private:
  friend double descriptor_use();

  using Turn = Connection::Turn;
  using Queue = boost::intrusive::list<
      Connection,
      boost::intrusive::member_hook<Connection, decltype(Connection::queue_hook), &Connection::queue_hook>,
      boost::intrusive::constant_time_size<false>>;
  using Unproven =
      boost::intrusive::list<Connection,
                             boost::intrusive::member_hook<Connection, decltype(Connection::unproven_hook),
                                                           &Connection::unproven_hook>>;

  static constexpr int kAcceptsPerRound = 128;
  static constexpr double kCrowded = 0.9;

  // The listener and the set of connections: server.cc.
  void give_up_listener();
  bool watch(int operation, const Socket& socket, Connection* connection);
  void add(Socket socket, const IpAddress& peer);
  void begin_watching(Connection& connection);
  void remove(Connection& connection);
  void sweep();

  // Whose turn it is: server_turns.cc.
  void await_events();
  void serve_soon();
  void schedule(Connection& connection) override;
  void serve();
  Duration slice() const;
  void serve_first_ready();
  void serve_demanding();
  bool has_ready() const { return !ready_.empty() || !answered_.empty() || !demanding_.empty(); }
  bool is_connecting() const { return !handshakes_.empty() || !newcomers_.empty() || !passed_over_.empty(); }
  void note_who_waits();
  template <class Work>
  void within_share(TimeShare& share, bool others_wait, const Work& work);
  void serve_urgent();
  bool meet_crowd();
  bool collect_events();
  void on_events(Connection& connection, std::uint32_t events);
  void take_turn(Connection& connection, std::uint32_t events);
  Turn turn_of(const Connection& connection) const;
  void advance_handshake();
  void advance_first(Queue& queue);
  bool advance(Connection& connection);
  bool newcomer_is_overdue() const;
  void serve_newcomer();
  bool has_guests() const { return share_of_viewers_ > 0.5; }
  void greet_guests();
  void greet_guest();

  // Accepting, within the descriptors that the process has: server_accepting.cc.
  void await_request(Connection& connection);
  void stop_awaiting(Connection& connection);
  Socket accept_next(IpAddress& peer);
  std::size_t count_queued() const;
  bool accept_some(Instant end);
  template <class Connections>
  bool close_oldest(Connections&& unproven, Duration time);
  bool make_room_in_reserve();
  bool limit_unauthenticated(double allowed);
  void size_listen_queue();

  // Keeping within the memory that connections may use: server_shedding.cc.
  bool charge(Connection& connection);
  static void condemn(Connection& connection);
  void shed();
  void shed_largest_players(std::vector<Connection*> players);
  void shed_from_the_back(std::vector<Connection*>& candidates, std::size_t excess);

  static inline std::atomic<std::size_t> connections_in_process{0};
  static inline std::atomic<std::size_t> public_servers{0};

  Loop& loop_;
  Service service_;
  boost::asio::posix::basic_stream_descriptor<boost::asio::io_context::executor_type> epoll_;
  MemoryAccount memory_;
  std::shared_ptr<void> port_membership_;
  Socket listener_;
  std::shared_ptr<const std::vector<Socket>> surplus_;  // See kept_listeners.h.
  std::vector<const Socket*> listeners_;                // Both of those, by whose turn it is.
  ListenQueue listen_queue_;
  std::optional<std::size_t> short_queue_;  // The length that the kernel was last given.
  std::vector<std::unique_ptr<Connection>> connections_;
  Queue urgent_;
  Queue ready_;
  Queue answered_;  // They go before those when the next round begins.
  Queue demanding_;
  TimeShare for_the_demanding_{2};
  Queue handshakes_;
  Queue newcomers_;
  Queue passed_over_;  // Guests who would leave before they were answered. The latest is first.
  Queue costly_;
  Unproven unproven_;                     // By `awaited_since`.
  Crowding crowding_;                     // Of those, on a port that uses the reserve.
  std::optional<Instant> backlog_since_;  // No round since has served all that were ready.
  Instant yielded_at_;
  double share_of_viewers_ = 0;  // Of the last TLS connections: those whose first request was a session's.
  Handle sweep_timer_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();  // For callbacks that Asio has already queued.
  bool may_accept_ = false;
  bool handshakes_are_overdue_ = false;  // When one was last begun.
  bool is_flooded_ = false;              // They have been, and the listen queue has not been empty since.
  bool awaiting_ = false;
  bool was_behind_ = false;  // As the loop was last told, like the next.
  bool was_connecting_ = false;
  bool round_due_ = false;  // Or running.
};

}  // namespace tidewave::net
