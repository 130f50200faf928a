#include "rehearse/relay.h"

#include <array>
#include <boost/asio.hpp>
#include <deque>
#include <list>
#include <mutex>
#include <thread>

namespace tidewave::rehearse {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using Clock = std::chrono::steady_clock;

constexpr std::uint32_t kFirstSource = 0x7f800001;  // 127.128.0.1
constexpr std::size_t kShortMessage = 1024;
constexpr std::size_t kMaxQueuedChunks = 64;
constexpr Duration kRecheck = 20ms;

// The faults in force.
class Faults {
 public:
  explicit Faults(Duration delay) : delay_(delay) {}

  void add(std::weak_ptr<const LinkFault> fault) {
    const std::lock_guard lock(mutex_);
    std::erase_if(faults_, [](const auto& old) { return old.expired(); });
    faults_.push_back(std::move(fault));
  }

  LinkFault between(std::size_t sender, std::size_t receiver) const {
    const std::lock_guard lock(mutex_);
    LinkFault sum{.delay = delay_};
    for (const auto& weak : faults_) {
      const auto fault = weak.lock();
      if (!fault || !fault->senders.contains(sender) || !fault->receivers.contains(receiver)) continue;
      sum.drop |= fault->drop;
      sum.delay += fault->delay;
      sum.trickle = std::max(sum.trickle, fault->trickle);
    }
    return sum;
  }

 private:
  Duration delay_;
  mutable std::mutex mutex_;
  std::vector<std::weak_ptr<const LinkFault>> faults_;
};

struct End {
  std::shared_ptr<tcp::socket> socket;
  std::size_t node;
};

// One direction of a connection. Lives for as long as it is reading, waiting or writing.
class Pipe : public std::enable_shared_from_this<Pipe> {
 public:
  Pipe(const Faults& faults, End from, End to)
      : faults_(faults), from_(std::move(from)), to_(std::move(to)), timer_(to_.socket->get_executor()) {}

  void read() {
    reading_ = queue_.size() < kMaxQueuedChunks;
    if (!reading_) return;
    from_.socket->async_read_some(asio::buffer(buffer_), [self = shared_from_this()](error_code, auto size) {
      self->queue_.push_back({Clock::now(), std::string(self->buffer_.data(), size)});
      if (self->queue_.size() == 1) self->forward();
      if (size > 0) self->read();
    });
  }

 private:
  struct Chunk {
    Clock::time_point arrived;
    std::string bytes;  // Empty: the sender has closed.
    std::size_t sent = 0;
  };

  void forward() {
    const LinkFault fault = faults_.between(from_.node, to_.node);
    Chunk& chunk = queue_.front();
    const auto now = Clock::now();
    if (fault.drop) return forward_at(now + kRecheck);
    if (const auto due = std::max(chunk.arrived + fault.delay, next_drip_); due > now) return forward_at(due);
    if (chunk.bytes.empty()) return close();

    std::size_t size = chunk.bytes.size() - chunk.sent;
    if (fault.trickle > 0 && chunk.bytes.size() > kShortMessage) {
      const auto drip = static_cast<std::size_t>(fault.trickle * to_seconds(kRecheck)) + 1;
      size = std::min(size, chunk.sent == 0 ? kShortMessage : drip);
      next_drip_ = now + kRecheck;
    }
    asio::async_write(*to_.socket, asio::buffer(chunk.bytes.data() + chunk.sent, size),
                      [self = shared_from_this()](error_code error, std::size_t written) {
                        error ? self->close() : self->advance(written);
                      });
  }

  void forward_at(Clock::time_point time) {
    timer_.expires_at(time);
    timer_.async_wait([self = shared_from_this()](error_code) { self->forward(); });
  }

  void advance(std::size_t written) {
    Chunk& chunk = queue_.front();
    chunk.sent += written;
    if (chunk.sent == chunk.bytes.size()) queue_.pop_front();
    if (!queue_.empty()) forward();
    if (!reading_) read();
  }

  // The opposite pipe then reads the end of its stream, and closes the other socket.
  void close() const {
    error_code ignored;
    to_.socket->close(ignored);
  }

  const Faults& faults_;
  End from_;
  End to_;
  asio::steady_timer timer_;
  std::array<char, 32 << 10> buffer_{};
  std::deque<Chunk> queue_;
  bool reading_ = false;
  Clock::time_point next_drip_;
};

// The port that leads to one node.
class Listener {
 public:
  Listener(asio::io_context& context, const Faults& faults, std::size_t callee, std::uint16_t port)
      : faults_(faults),
        callee_(callee),
        destination_(asio::ip::address_v4::loopback(), port),
        acceptor_(context, {asio::ip::address_v4::loopback(), 0}) {}

  std::uint16_t port() const { return acceptor_.local_endpoint().port(); }

  void accept() {
    acceptor_.async_accept(source_, [this](error_code error, tcp::socket socket) {
      const std::size_t caller = source_.address().to_v4().to_uint() - kFirstSource;
      if (!error) connect({std::make_shared<tcp::socket>(std::move(socket)), caller});
      accept();
    });
  }

 private:
  void connect(const End& caller) {
    const End callee{std::make_shared<tcp::socket>(acceptor_.get_executor()), callee_};
    callee.socket->async_connect(destination_, [this, caller, callee](error_code error) {
      if (error) return;
      for (const End& end : {caller, callee}) end.socket->set_option(tcp::no_delay(true), error);
      std::make_shared<Pipe>(faults_, caller, callee)->read();
      std::make_shared<Pipe>(faults_, callee, caller)->read();
    });
  }

  const Faults& faults_;
  std::size_t callee_;
  tcp::endpoint destination_;
  tcp::acceptor acceptor_;
  tcp::endpoint source_;
};

}  // namespace

struct Relay::State {
  explicit State(Duration delay) : faults(delay) {}

  Faults faults;
  asio::io_context context;
  asio::any_io_executor work =
      asio::prefer(context.get_executor(), asio::execution::outstanding_work.tracked);
  std::mutex doors_mutex;
  std::list<Listener> listeners;
  std::jthread thread{[this] { context.run(); }};
};

Relay::Relay(Duration delay) : state_(std::make_unique<State>(delay)) {}

Relay::~Relay() {
  state_->context.stop();
}

std::uint32_t Relay::source_address(std::size_t caller) {
  return kFirstSource + caller;
}

std::uint16_t Relay::open(std::size_t callee, std::uint16_t port) {
  const std::lock_guard lock(state_->doors_mutex);
  Listener& listener = state_->listeners.emplace_back(state_->context, state_->faults, callee, port);
  const std::uint16_t opened = listener.port();
  asio::post(state_->context, [&listener] { listener.accept(); });
  return opened;
}

std::shared_ptr<const LinkFault> Relay::impose(LinkFault fault) {
  auto imposed = std::make_shared<const LinkFault>(std::move(fault));
  state_->faults.add(imposed);
  return imposed;
}

}  // namespace tidewave::rehearse
