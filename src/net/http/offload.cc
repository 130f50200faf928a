#include "net/http/offload.h"

namespace tidewave::net {

void Offload::start(Stream& stream, Workers::Lane lane, bool at_front, std::function<void()> work) {
  unsent_ = stream.unsent();
  footprint_ = stream.footprint();
  is_ready_ = false;
  job_ = service_.workers->run({lane, &service_, at_front}, std::move(work), [this] {
    is_ready_ = true;
    on_ready_();
  });
}

// Finishing comes first, as it is cheap and frees tens of kilobytes.
void Offload::shake_hands(Stream& stream, bool has_begun) {
  start(stream, Workers::Lane::kHandshakes, has_begun, [this, &stream, has_begun, &input = input_.emplace()] {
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

std::optional<Offload::Input> Offload::take_input() {
  if (!is_ready_ || !input_) return std::nullopt;
  job_.reset();
  service_.stats.handshakes += std::exchange(stats_.handshakes, 0);
  service_.stats.handshakes_resumed += std::exchange(stats_.handshakes_resumed, 0);
  service_.stats.handshakes_failed += std::exchange(stats_.handshakes_failed, 0);
  return std::exchange(input_, std::nullopt);
}

}  // namespace tidewave::net
