// The real Transport: calls other nodes over kept-alive connections, with PeerPools for each address.
// Belongs to one loop, which must outlive it.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/ports.h"
#include "net/client/peer_pool.h"

namespace tidewave::net {

class PooledTransport final : public Transport {
 public:
  // The server's idle limit must be longer than this, or it closes the kept connections first.
  static constexpr Duration kKeptIdleFor = PeerPool::kKeptIdleFor;

  // Presents `token` as a bearer token, unless it is empty.
  PooledTransport(Loop& loop, std::string_view token, ClientOptions options = {});

  [[nodiscard]] Handle send(const Address& to, Call call, Done done) override;
  // For when the node at that address is no longer trusted, or another has taken its place.
  void retire_connections(const Address& to);

 private:
  void close_idle();

  Loop& loop_;
  std::string authorization_;
  ClientOptions options_;
  std::map<std::pair<Address, bool>, PeerPool> pools_;  // The flag is Call::is_urgent.
  Handle timer_;
};

}  // namespace tidewave::net
