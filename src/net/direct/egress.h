// Gives a network card up to 64 KB at a time through a packet socket. The card cuts that into segments and
// sums them (TSO). Where it cannot, the kernel does.
#pragma once

#include <memory>
#include <span>
#include <utility>

#include "net/direct/routes.h"
#include "net/direct/tcp/packet.h"

namespace tidewave::net::direct {

class Egress {
 public:
  // Needs CAP_NET_RAW and CAP_NET_ADMIN. Whoever is given it can send any frame, but can receive none.
  static Result<Socket> open_socket();
  explicit Egress(Socket socket) : socket_(std::move(socket)) {}

  int descriptor() const { return socket_.descriptor(); }
  // Where the next packet's payload goes. All packets share it, so it stays in the processor's cache.
  std::span<char> payload() { return packet_->payload; }
  // Sends the first `size` bytes of that. False if the socket had no room. Any other failure may have let a
  // part through, so it counts as a loss on the way.
  bool send(const Route& route, const tcp::Flow& flow, const tcp::Segment& header, std::size_t size,
            std::size_t mss);

 private:
  struct alignas(64) Packet {
    std::array<char, 128> headers;  // They end where this does.
    std::array<char, 64 << 10> payload;
  };

  void free_oldest_packets();

  Socket socket_;
  int unfreed_ = 0;
  std::unique_ptr<Packet> packet_ = std::make_unique<Packet>();
};

}  // namespace tidewave::net::direct
