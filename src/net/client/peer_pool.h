// The connections to one other node, and the calls that wait for one.
//
// A TLS handshake costs both sides as much as a hundred calls. A peer that is slow must therefore not be sent
// more handshakes, or it never recovers. So connections belong to the pool and not to a call:
//   - A call takes whichever connection is free first, and giving it up stops no handshake.
//   - One handshake is under way at a time, or two if the peer is answering or the first is stuck.
//   - A small call that was given up is quietly finished, to save its connection.
//   - A firewall may forget connections. So if all fall silent but a new one gets through, the idle ones go.
//   - A stream keeps its connection for good, so the pool replaces its last one at once.
// Belongs to one loop, which must outlive it.
#pragma once

#include <list>
#include <memory>
#include <vector>

#include "base/ports.h"
#include "net/client/client.h"

namespace tidewave::net {

class PeerPool {
 public:
  // The connection used last stays this long: across an ocean a new one costs more than the call it carries.
  static constexpr Duration kKeptIdleFor = 1h;
  static constexpr Duration kSpareIdleFor = 2min;

  // `options` must outlive the pool.
  PeerPool(Loop& loop, Address peer, const ClientOptions& options);
  PeerPool(const PeerPool&) = delete;
  PeerPool& operator=(const PeerPool&) = delete;

  // As Transport::send. The handle may outlive the pool.
  [[nodiscard]] Handle send(Call call, Transport::Done done);
  void close_idle();
  // Uses none of the present connections for a further call, and ends the streams.
  void retire_connections();

 private:
  using Connection = std::unique_ptr<ClientConnection>;
  struct Job;
  class Canceller;
  using Jobs = std::list<std::shared_ptr<Job>>;
  struct Idle {
    Connection connection;
    Instant since;
  };
  struct Dial {
    Connection connection;
    Instant began;
    Handle timer;
  };
  using Dials = std::list<Dial>;

  void dispatch();
  void start(Job& job, Connection connection);
  void on_progress(Job& job, std::size_t received);
  void on_open(Job& job, Call::Writer writer);
  void fail_soon(Job& job, Error error);
  void on_reply(Job& job, tl::expected<http::Response, ClientFailure> reply);
  Transport::Done give_up(Job& job);
  void remove(Job& job);

  bool has_fallen_silent() const;
  Instant next_dial_at() const;
  void dial();
  void watch(Dials::iterator dial);
  void on_dialled(Dials::iterator dial, const tl::expected<void, ClientFailure>& result);

  Loop& loop_;
  Address peer_;
  const ClientOptions& options_;
  Jobs waiting_;
  Jobs running_;
  Jobs streams_;
  std::vector<Idle> idle_;  // The last used comes last.
  Dials dials_;
  Instant heard_at_ = Instant::min();  // On any connection.
  Instant answering_until_ = Instant::min();
  Instant no_dial_before_ = Instant::min();
  Handle dial_timer_;
};

}  // namespace tidewave::net
