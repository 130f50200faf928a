#include "net/direct/direct_stream.h"

#include "net/direct/kernel_socket.h"
#include "net/direct/transport.h"

namespace tidewave::net::direct {
namespace {

// Taking a reply costs only a reference, so most are taken whole, as by a kernel's large send buffer.
constexpr std::size_t kMaxWaiting = 2 << 20;
// More can only pile up for a client that provokes alerts and never reads them.
constexpr std::size_t kMaxAlertBytes = 16 << 10;
// The endpoint's containers, when they are empty.
constexpr std::size_t kContainerMemory = 2 << 10;

class DirectStream final : public Stream {
 public:
  DirectStream(Transport& transport, std::uint32_t slot, std::unique_ptr<Stream> former,
               const http::SocketCounters& so_far, Handle trial)
      : transport_(transport),
        endpoint_(transport.endpoint(slot)),
        former_(std::move(former)),
        so_far_(so_far),
        trial_(std::move(trial)),
        slot_(slot) {}

  ~DirectStream() override {
    trial_ = nullptr;
    if (must_discard_) endpoint_.tcp().reset(transport_.now());
    endpoint_.close(transport_.now());
    transport_.run(slot_);
  }

  Received receive(const Socket& socket) override {
    tcp::Connection& tcp = endpoint_.tcp();
    const std::size_t size = tcp.input().size();
    const Decoded decoded = former_->decode(tcp.input());
    tcp.consume(size);
    if (!output_ended_) endpoint_.output().push_sealed(decoded.answer);
    alert_bytes_ += decoded.answer.size();
    if (decoded.failed) {
      endpoint_.output().abandon();
      output_ended_ = true;
    }
    // A packet that another core had in hand during the hand-over may have reached the kernel's socket.
    const bool must_reset = alert_bytes_ > kMaxAlertBytes || (size == 0 && has_unread_input(socket));
    if (must_reset) tcp.reset(transport_.now());
    transport_.run(slot_);
    return {.data = decoded.data, .ended = decoded.ended || tcp.peer_finished() || endpoint_.has_ended()};
  }

  Sent send(const Socket& /*socket*/, SendQueue& queue) override {
    if (output_ended_ || endpoint_.has_ended()) return Sent::kBroken;
    PinnedStream& output = endpoint_.output();
    while (!queue.empty()) {
      if (!endpoint_.ask_for_room()) return Sent::kBlocked;
      while (!queue.empty() && output.waiting() < kMaxWaiting)
        output.push(queue.take(kMaxWaiting - output.waiting()));
      transport_.run(slot_);
    }
    return Sent::kAll;
  }

  void say_goodbye(const Socket& /*socket*/) override {
    if (!std::exchange(output_ended_, true) && !endpoint_.has_ended()) endpoint_.output().finish();
  }

  void close_output(const Socket& /*socket*/) override {
    endpoint_.tcp().finish();
    transport_.run(slot_);
  }

  void discard_on_close(const Socket& /*socket*/) override { must_discard_ = true; }
  std::size_t undelivered(const Socket& /*socket*/) const override { return endpoint_.undelivered(); }
  std::optional<std::size_t> lost(const Socket& /*socket*/) const override {
    if (!endpoint_.has_ended()) return std::nullopt;
    const PinnedStream& output = endpoint_.output();
    const tcp::Connection& tcp = endpoint_.tcp();
    const auto end = output.end() + output.abandoned();
    return probably_lost(end - tcp.acknowledged(), std::cmp_greater_equal(tcp.sent(), end), tcp.mss());
  }
  bool must_stay_open() override { return endpoint_.ask_if_delivering(); }

  http::SocketCounters counters(const Socket& /*socket*/) const override {
    const tcp::Connection& tcp = endpoint_.tcp();
    const tcp::Counters since = tcp.counters(transport_.now());
    return {.acknowledged = so_far_.acknowledged + tcp.acknowledged(),
            .backlog = endpoint_.undelivered(),
            .sending = so_far_.sending + since.sending,
            .held_by_receiver = so_far_.held_by_receiver + since.held_by_receiver,
            .input_age = since.input_age,
            .output_age = since.output_age,
            .retransmitted = static_cast<std::uint32_t>(so_far_.retransmitted + since.retransmitted),
            .peer_closed = tcp.peer_finished() || endpoint_.has_ended(),
            .round_trip = since.round_trip};
  }

  Footprint footprint() const override {
    return former_->footprint() + Footprint{sizeof(Endpoint) + kContainerMemory, endpoint_.output().memory()};
  }

 private:
  Transport& transport_;
  Endpoint& endpoint_;
  std::unique_ptr<Stream> former_;
  http::SocketCounters so_far_;
  Handle trial_;
  std::size_t alert_bytes_ = 0;
  std::uint32_t slot_;
  bool output_ended_ = false;
  bool must_discard_ = false;
};

}  // namespace

std::unique_ptr<Stream> make_direct_stream(Transport& transport, std::uint32_t slot,
                                           std::unique_ptr<Stream> former, const http::SocketCounters& so_far,
                                           Handle trial) {
  return std::make_unique<DirectStream>(transport, slot, std::move(former), so_far, std::move(trial));
}

}  // namespace tidewave::net::direct
