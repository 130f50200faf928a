#include "net/http/offload.h"

namespace tidewave::net {

void Offload::start(const Stream& stream, Workers::Lane lane, bool at_front, std::function<void()> work) {
  unsent_ = stream.unsent();
  footprint_ = stream.footprint();
  job_ = service_.workers->run({lane, &service_, at_front}, std::move(work), [this] {
    is_ready_ = true;
    on_ready_();
  });
}

// Finishing comes first, as it is cheap and frees tens of kilobytes.
void Offload::shake_hands(Stream& stream, bool has_begun) {
  Input& input = outcome_.emplace<Input>();
  start(stream, Workers::Lane::kHandshakes, has_begun, [this, &stream, has_begun, &input] {
    // A client that gave up in the queue can never finish.
    input.ended = !has_begun && socket_.counters().peer_closed;
    if (input.ended) return;
    const Stream::Received received = stream.receive(socket_);
    input.data.append(received.data);
    input.more = received.more;
    input.ended = received.ended;
    // The connection sends what is left, and finds out if the socket is broken.
    SendQueue nothing;
    stream.send(socket_, nothing);
  });
}

void Offload::receive_body(Stream& stream, Protocol& protocol, Buffer held, bool is_urgent) {
  protocols_footprint_ = protocol.footprint();
  Input& input = outcome_.emplace<Input>(Input{std::move(held)});
  start(stream, Workers::Lane::kTransfers, is_urgent, [this, &stream, &protocol, &input] {
    for (std::size_t reads = 0; reads < Workers::kLargestTransfer / kReadSize; ++reads) {
      const Stream::Received received = stream.receive(socket_);
      input.more = received.more;
      input.ended = received.ended;
      if (received.data.empty()) return;
      const bool continues = !input.data.empty();
      if (continues) input.data.append(received.data);
      std::string_view rest = continues ? input.data.view() : received.data;
      const bool wants_more = protocol.collect_body(rest);
      continues ? input.data.consume(input.data.size() - rest.size()) : input.data.append(rest);
      if (!wants_more || input.ended) return;
    }
  });
}

void Offload::send(Stream& stream, SendQueue part, bool is_urgent) {
  sending_ = part.size() + stream.unsent();
  Output& output = outcome_.emplace<Output>(Output{std::move(part)});
  output.offered = output.left.size();
  start(stream, Workers::Lane::kTransfers, is_urgent, [this, &stream, &output] {
    const http::SocketCounters before = socket_.counters();
    sending_to_ = before.acknowledged + before.backlog + sending_;
    output.sent = stream.send(socket_, output.left);
    output.has_moved = output.left.size() + stream.unsent() < sending_;
  });
}

std::uint64_t Offload::backlog(const http::SocketCounters& socket, std::size_t unsent) const {
  const std::uint64_t end = sending_to_;
  if (end == 0) return socket.backlog + unsent;
  return std::max(socket.backlog, end - std::min(end, socket.acknowledged)) + unsent - sending_;
}

std::optional<Offload::Outcome> Offload::take_outcome() {
  if (!std::exchange(is_ready_, false)) return std::nullopt;
  job_.reset();
  protocols_footprint_.reset();
  sending_to_ = 0;
  service_.stats.handshakes += std::exchange(stats_.handshakes, 0);
  service_.stats.handshakes_resumed += std::exchange(stats_.handshakes_resumed, 0);
  service_.stats.handshakes_failed += std::exchange(stats_.handshakes_failed, 0);
  return std::exchange(outcome_, {});
}

}  // namespace tidewave::net
