// The real Transport: calls other nodes over a pool of kept-alive connections.
//
// A call takes the connection that was used last, so the others fall idle and are closed. One to each peer is
// kept for good: across an ocean a new connection costs more round trips than the fetch it carries.
// For the same reason a small call that is cancelled or times out is quietly finished, to save its
// connection. Otherwise a peer that is slow because of handshakes would be sent ever more of them. Belongs to
// one loop, which must outlive it. It must outlive its calls.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/ports.h"
#include "net/client.h"

namespace tidewave::net {

class PooledTransport final : public Transport {
 public:
  // The server's idle limit must be longer than kKeptIdleFor, or it closes the kept connections first.
  static constexpr Duration kKeptIdleFor = 1h;
  static constexpr Duration kSpareIdleFor = 30s;
  static constexpr std::size_t kMaxIdlePerPeer = 16;

  // Presents `token` as a bearer token, unless it is empty.
  PooledTransport(Loop& loop, std::string_view token, ClientOptions options = {});
  ~PooledTransport() override;

  [[nodiscard]] Handle send(const Address& to, Call call, Done done) override;

  std::size_t idle_connections() const;

 private:
  class Exchange;
  class PendingCall;
  struct Idle {
    std::unique_ptr<ClientConnection> connection;
    Instant since;
  };

  std::unique_ptr<ClientConnection> connect(const Address& to);
  std::unique_ptr<ClientConnection> take(const Address& to);
  void give_back(const Address& to, std::unique_ptr<ClientConnection> connection);
  void adopt(std::unique_ptr<Exchange> exchange);
  void close_idle();

  Loop& loop_;
  std::string authorization_;
  ClientOptions options_;
  std::map<Address, std::vector<Idle>> idle_;  // The last used comes last.
  std::vector<std::unique_ptr<Exchange>> abandoned_;
  Handle timer_;
};

}  // namespace tidewave::net
