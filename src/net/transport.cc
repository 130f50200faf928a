#include "net/transport.h"

#include <algorithm>
#include <utility>

#include "net/loop.h"

namespace tidewave::net {

namespace {

constexpr Duration kAbandonedFor = 5s;
constexpr std::ptrdiff_t kMaxAbandonedPerPeer = 2;
// Beyond this many bytes, finishing an exchange that nobody wants costs more than a new connection.
constexpr std::size_t kWorthFinishing = 64 << 10;

}  // namespace

// One call on its connection. It belongs to the caller's handle, and to the pool once the caller has given
// up.
class PooledTransport::Exchange {
 public:
  Exchange(PooledTransport& pool, Address to, Call call, Done done)
      : pool_(pool), to_(std::move(to)), call_(std::move(call)), done_(std::move(done)) {
    call_.headers += pool_.authorization_;
    on_progress_ = std::exchange(call_.on_progress, [this](std::size_t received) { progress(received); });
    send_on(pool_.take(to_));
  }

  const Address& to() const { return to_; }
  bool under_way() const { return connection_ != nullptr; }
  bool worth_finishing() const { return under_way() && call_.body.size() + received_ <= kWorthFinishing; }

  // No callback of the caller's runs after this.
  Done abandon() {
    timer_ = pool_.loop_.after(kAbandonedFor, [this] { connection_.reset(); });
    return std::exchange(done_, {});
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
      if (done_ && response.error().kind == ClientFailure::Kind::kStale) return send_on(pool_.connect(to_));
      finish(fail(Error{response.error().message}));
    });
  }

  void progress(std::size_t received) {
    received_ = received;
    if (!done_ && !worth_finishing()) return connection_.reset();
    // A copy, because the callback may destroy this exchange.
    if (const auto report = on_progress_; done_ && report) report(received);
  }

  void finish(Result<http::Response> response) {
    connection_.reset();
    if (done_) std::exchange(done_, {})(std::move(response));
  }

  PooledTransport& pool_;
  Address to_;
  Call call_;
  Done done_;
  std::function<void(std::size_t)> on_progress_;
  std::size_t received_ = 0;
  std::unique_ptr<ClientConnection> connection_;
  Handle timer_;
};

class PooledTransport::PendingCall final : public Pending {
 public:
  PendingCall(PooledTransport& pool, const Address& to, Call call, Done done) : pool_(pool) {
    timer_ = pool_.loop_.after(call.timeout, std::bind_front(&PendingCall::time_out, this, call.timeout));
    exchange_ = std::make_unique<Exchange>(pool, to, std::move(call), std::move(done));
  }
  ~PendingCall() override {
    if (exchange_ && exchange_->under_way()) give_up();
  }

 private:
  void time_out(Duration limit) {
    if (!exchange_->under_way()) return;
    const Address to = exchange_->to();
    give_up()(fail("no reply from {}:{} in {} s", to.host, to.port, to_seconds(limit)));
  }

  Done give_up() {
    Done done = exchange_->abandon();
    pool_.adopt(std::move(exchange_));
    return done;
  }

  PooledTransport& pool_;
  std::unique_ptr<Exchange> exchange_;
  Handle timer_;
};

PooledTransport::PooledTransport(Loop& loop, std::string_view token, ClientOptions options)
    : loop_(loop), authorization_(token.empty() ? "" : bearer_header(token)), options_(std::move(options)) {
  close_idle();
}

PooledTransport::~PooledTransport() = default;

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

void PooledTransport::adopt(std::unique_ptr<Exchange> exchange) {
  std::erase_if(abandoned_, [](const auto& other) { return !other->under_way(); });
  const auto same_peer = [&](const auto& other) { return other->to() == exchange->to(); };
  if (exchange->worth_finishing() && std::ranges::count_if(abandoned_, same_peer) < kMaxAbandonedPerPeer) {
    abandoned_.push_back(std::move(exchange));
  }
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
