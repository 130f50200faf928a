#include "net/transport.h"

#include "net/loop.h"

namespace tidewave::net {

class PooledTransport::PendingCall final : public Pending {
 public:
  PendingCall(PooledTransport& pool, Address to, Call call, Done done)
      : pool_(pool), to_(std::move(to)), call_(std::move(call)), done_(std::move(done)) {
    call_.headers += pool_.authorization_;
    timer_ = pool_.loop_.after(call_.timeout, [this] {
      finish(fail("no reply from {}:{} in {} s", to_.host, to_.port, to_seconds(call_.timeout)));
    });
    send_on(pool_.take(to_));
  }

 private:
  void send_on(std::unique_ptr<ClientConnection> connection) {
    connection_ = std::move(connection);
    connection_->send(call_, [this](tl::expected<http::Response, ClientFailure> response) {
      if (response) {
        pool_.give_back(to_, std::move(connection_));
        return finish(*std::move(response));
      }
      // A new connection cannot be stale, so this happens once at most.
      if (response.error().kind == ClientFailure::Kind::kStale) return send_on(pool_.connect(to_));
      finish(fail(Error{response.error().message}));
    });
  }

  // `done_` may destroy this call.
  void finish(Result<http::Response> response) {
    timer_.reset();
    connection_.reset();
    std::exchange(done_, {})(std::move(response));
  }

  PooledTransport& pool_;
  Address to_;
  Call call_;
  Done done_;
  std::unique_ptr<ClientConnection> connection_;
  Handle timer_;
};

PooledTransport::PooledTransport(Loop& loop, std::string_view token, ClientOptions options)
    : loop_(loop), authorization_(token.empty() ? "" : bearer_header(token)), options_(std::move(options)) {
  close_idle();
}

Handle PooledTransport::send(const Address& to, Call call, Done done) {
  return std::make_unique<PendingCall>(*this, to, std::move(call), std::move(done));
}

std::size_t PooledTransport::idle_connections() const {
  std::size_t count = 0;
  for (const auto& [peer, idle] : idle_) count += idle.size();
  return count;
}

std::unique_ptr<ClientConnection> PooledTransport::connect(const Address& to) {
  return std::make_unique<ClientConnection>(loop_, to, options_);
}

std::unique_ptr<ClientConnection> PooledTransport::take(const Address& to) {
  std::vector<Idle>& idle = idle_[to];
  while (!idle.empty()) {
    auto connection = std::move(idle.back().connection);
    idle.pop_back();
    if (connection->usable()) return connection;
  }
  return connect(to);
}

void PooledTransport::give_back(const Address& to, std::unique_ptr<ClientConnection> connection) {
  std::vector<Idle>& idle = idle_[to];
  if (connection->usable() && idle.size() < kMaxIdlePerPeer)
    idle.push_back({std::move(connection), loop_.now()});
}

void PooledTransport::close_idle() {
  timer_ = loop_.after(kSpareIdleFor / 2, [this] { close_idle(); });
  const Instant now = loop_.now();
  for (auto& [peer, idle] : idle_) {
    if (idle.empty()) continue;
    const ClientConnection* kept = idle.back().connection.get();
    std::erase_if(idle, [&](const Idle& one) {
      return !one.connection->usable() ||
             now - one.since > (one.connection.get() == kept ? kKeptIdleFor : kSpareIdleFor);
    });
  }
  std::erase_if(idle_, [](const auto& peer) { return peer.second.empty(); });
}

}  // namespace tidewave::net
