#include "sim/world/exchange.h"

#include "base/growing_body.h"
#include "base/text.h"
#include "sim/world/world.h"

namespace tidewave::sim {
namespace {

// How long the kernel goes on sending what a closed socket had accepted.
constexpr Duration kLinger = 10s;

}  // namespace

class Exchange::Canceller : public Pending {
 public:
  explicit Canceller(std::shared_ptr<Exchange> exchange) : exchange_(std::move(exchange)) {}
  ~Canceller() override {
    exchange_->done_ = nullptr;
    exchange_->timeout_ = nullptr;
  }

 private:
  std::shared_ptr<Exchange> exchange_;
};

Handle Exchange::begin(Host& caller, const Address& to, Call call, Transport::Done done) {
  auto exchange = std::make_shared<Exchange>(caller, to, std::move(call), std::move(done));
  exchange->timeout_ =
      caller.after(exchange->call_.timeout, [raw = exchange.get()] { raw->finish(fail("timed out")); });
  if (exchange->server_ != nullptr) exchange->send_request(0);
  return std::make_unique<Canceller>(exchange);
}

Exchange::Exchange(Host& caller, const Address& to, Call call, Transport::Done done)
    : caller_(caller),
      identity_(caller.identity),
      callers_process_(caller.process_),
      server_(caller.world().find_host(to.host)),
      port_(to.port),
      call_(std::move(call)),
      done_(std::move(done)),
      begun_at_(caller.world().elapsed()),
      gives_up_at_(caller.world().elapsed() + call_.timeout + kLinger) {}

void Exchange::cross(Host& from, Host& to, std::function<void()> arrived, Duration retry) {
  World& world = caller_.world();
  if (const auto delay = world.send_packet(from, to)) return world.schedule(*delay, std::move(arrived));
  // Most abandoned calls never connected. A few arrive long after their caller gave up.
  if (world.elapsed() > gives_up_at_ || (!done_ && world.chance(0.5))) return;
  world.schedule(retry, [self = shared_from_this(), &from, &to, arrived = std::move(arrived),
                         retry]() mutable { self->cross(from, to, std::move(arrived), retry * 2); });
}

void Exchange::send_request(std::size_t sent) {
  const Bottleneck link = Bottleneck::of_requests(caller_, *server_);
  if (!link.is_narrow() || sent == call_.body.size())
    return cross(caller_, *server_, [self = shared_from_this()] { self->arrive(); });
  if (!done_ || caller_.process_ != callers_process_) return;
  const std::size_t burst = std::min(link.burst, call_.body.size() - sent);
  link.pass(burst, [self = shared_from_this(), sent, burst] { self->send_request(sent + burst); });
}

void Exchange::arrive() {
  if (!server_->handlers_.contains(port_)) return fail_from_server("connection refused");
  arrived_at_ = caller_.world().elapsed();
  servers_process_ = server_->process_;
  arrival_ = ++server_->arrivals_;
  server_->serving_[arrival_] = weak_from_this();
  if (arrival_ % 1024 == 0)
    std::erase_if(server_->serving_, [](const auto& call) { return call.second.expired(); });
  server_->run(server_->process_, [self = shared_from_this()] { self->deliver(); });
}

void Exchange::deliver() {
  const auto handler = server_->handlers_.find(port_);
  if (handler == server_->handlers_.end()) return reset();
  std::vector<http::Header> headers;
  for (std::string_view rest = call_.headers; !rest.empty();) {
    std::string_view value = take_until(rest, '\n');
    const std::string_view name = take_until(value, ':');
    headers.push_back({name, trim(value)});
  }
  if (call_.growing_body) headers.push_back({"Transfer-Encoding", "chunked"});
  http::Request request{call_.method, call_.target, headers};
  request.client = caller_.address;
  if (identity_) request.caller = &*identity_;
  if ((!call_.body.empty() || call_.growing_body) && !chunks_) {
    if (auto refusal = handler->second->screen(request)) return reply(0, std::move(*refusal));
  }
  if (call_.growing_body && !chunks_) {
    watcher_ = handler->second->watch_body(request);
    return open_chunks();
  }
  const std::unique_ptr<http::BodyWatcher> watched = std::move(watcher_);
  request.watcher = watched.get();
  request.body = call_.body;
  if (const auto& watcher = caller_.world().on_request) watcher(caller_, *server_, request);
  handler->second->handle(request, http::Responder(shared_from_this(), 0));
}

void Exchange::open_chunks() {
  chunks_ = std::make_shared<Flow>(caller_, *server_, Bottleneck::of_requests);
  call_.growing_body->on_change = [weak = weak_from_this()] {
    if (const auto self = weak.lock()) self->send_chunks();
  };
  send_chunks();
}

void Exchange::send_chunks() {
  if (!done_ || caller_.process_ != callers_process_) return;
  // An empty one is the last.
  const auto send = [this](const Bytes& chunk) {
    chunks_->send(chunk.size(), [weak = weak_from_this(), chunk](std::size_t arrived) {
      if (const auto self = weak.lock(); self && arrived == chunk.size())
        self->server_->run(self->servers_process_, [self, chunk] { self->take_chunk(chunk); });
    });
  };
  const GrowingBody& body = *call_.growing_body;
  while (chunks_sent_ < body.pieces().size()) send(body.pieces()[chunks_sent_++]);
  if (body.is_finished()) send({});
}

void Exchange::take_chunk(const Bytes& chunk) {
  if (broken_) return;
  arrived_at_ = caller_.world().elapsed();
  chunks_taken_ += chunk.view();
  if (chunk.empty()) {
    call_.body = Bytes(std::move(chunks_taken_));
    deliver();
  } else if (watcher_) {
    watcher_->on_body(chunks_taken_);
  }
}

// Each call has a connection of its own. One that arrives after its caller gave up had connected at once.
http::SocketCounters Exchange::socket_counters() const {
  const auto age = [&](Duration since) {
    return from_seconds(to_seconds(caller_.world().elapsed() - since) * server_->clock_rate);
  };
  return {.input_age = age(arrived_at_),
          .output_age = age(done_ ? arrived_at_ : begun_at_),
          .peer_closed = !done_};
}

void Exchange::reply(std::uint64_t /*ticket*/, http::Response response) {
  if (!done_ || broken_) return;
  if (down_) return reset();
  response_ = std::move(response);
  if (call_.method == http::Method::kHead) response_.body = {};
  if (response_.body.size() > call_.max_reply_size) return fail_from_server("the reply is too large");
  if (Bottleneck::of_replies(*server_, caller_).is_narrow()) return send_body(0);
  server_->serving_.erase(arrival_);
  tell_caller([this] {
    if (call_.on_progress) call_.on_progress(0);
    finish(std::move(response_));
  });
}

// Replies take turns on the server's link, a burst at a time.
void Exchange::send_body(std::size_t sent) {
  if (!done_ || broken_) return;
  if (sent == response_.body.size()) {
    server_->serving_.erase(arrival_);
    return tell_caller([this] { finish(std::move(response_)); });
  }
  if (call_.on_progress) tell_caller([this, sent] { call_.on_progress(sent); });
  const Bottleneck link = Bottleneck::of_replies(*server_, caller_);
  const std::size_t burst = std::min(link.burst, response_.body.size() - sent);
  link.pass(burst, [self = shared_from_this(), sent, burst] { self->send_body(sent + burst); });
}

void Exchange::push(std::uint64_t ticket, Bytes message) {
  if (!is_stream(ticket)) return ReplySink::push(ticket, std::move(message));
  if (!done_ || broken_) return;
  if (!down_) open_stream();
  if (message.size() > call_.max_reply_size) return reset();
  down_->send(message.size(), [weak = weak_from_this(), message](std::size_t arrived) {
    const auto self = weak.lock();
    if (!self) return;
    self->run_at_caller([&call = self->call_, message, arrived] {
      if (arrived == message.size()) return call.on_message(message);
      if (call.on_progress) call.on_progress(arrived);
    });
  });
}

void Exchange::open_stream() {
  up_ = std::make_shared<Flow>(caller_, *server_, Bottleneck::of_requests);
  down_ = std::make_shared<Flow>(*server_, caller_, Bottleneck::of_replies);
  down_->send(0, [weak = weak_from_this()](std::size_t) {
    const auto self = weak.lock();
    if (!self) return;
    self->run_at_caller([self, weak] {
      self->timeout_ = nullptr;
      self->call_.on_open([weak](const Bytes& message) {
        if (const auto alive = weak.lock(); alive && alive->done_) alive->write(message);
      });
    });
  });
}

void Exchange::write(const Bytes& message) {
  if (identity_) identity_ = caller_.identity;
  up_->send(message.size(), [weak = weak_from_this(), message](std::size_t arrived) {
    const auto self = weak.lock();
    if (!self || arrived < message.size()) return;
    self->server_->run(self->server_->process_, [self, message] {
      self->call_.body = message;
      if (!self->broken_) self->deliver();
    });
  });
}

void Exchange::reset() {
  broken_ = true;
  if (down_) gives_up_at_ = caller_.world().elapsed() + kLinger;
  fail_from_server("connection reset");
}

void Exchange::fail_from_server(const char* reason) {
  tell_caller([this, reason] { finish(fail("{}", reason)); });
}

void Exchange::tell_caller(std::function<void()> news) {
  cross(*server_, caller_,
        [self = shared_from_this(), news = std::move(news)] { self->run_at_caller(news); });
}

void Exchange::run_at_caller(std::function<void()> news) {
  caller_.run(callers_process_, [self = shared_from_this(), news = std::move(news)] {
    if (self->done_) news();
  });
}

void Exchange::finish(Result<http::Response> result) {
  const auto keep_alive = shared_from_this();
  timeout_ = nullptr;
  if (const auto done = std::exchange(done_, nullptr)) done(std::move(result));
}

}  // namespace tidewave::sim
