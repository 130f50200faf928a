// A small child process that keeps the capabilities which the direct transport needs, so that the edge can
// give them up. It reads no byte from the network, and acts only on connections whose sockets the edge shows
// it. It outlives a restart, and ends with the edge. See journal/direct-broker.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "net/direct/broker_messages.h"
#include "net/direct/egress.h"
#include "net/io/bpf.h"

namespace tidewave::net::direct {

constexpr std::string_view kBrokerIsSilent =
    "the process tidewave-broker does not answer, so restart the service";

// One loop's line to the broker, where a thread of its own answers. Closing it releases all its slots.
class BrokerChannel {
 public:
  explicit BrokerChannel(Socket socket) : socket_(std::move(socket)) {}

  // Freezes the socket (kernel_socket.h), and has XDP set its packets aside for `slot`. Waits for the broker,
  // but if that is late, the socket's state is unknown. Later calls then give kNever until it has answered.
  BrokerAnswer take(const Socket& socket, std::uint32_t slot);
  // Soon, and at the latest before the socket really closes.
  void thaw(const Socket& socket) const;
  void release(std::uint32_t slot) { released_.push_back(slot); }
  // Sends what release() has gathered. False if some must wait.
  bool flush();
  // As of the last take().
  bool answers() const { return answers_; }

 private:
  Socket socket_;
  std::vector<std::uint32_t> released_;
  bool answers_ = true;
};

class Broker {
 public:
  // Needs CAP_BPF, CAP_NET_ADMIN and CAP_NET_RAW. Forks, so call it before the process has grown.
  static Result<Broker> start(const BpfObject& program);
  // For a restart. Notes the descriptor in the environment, and gives it, to be kept open across exec.
  int bequeath() const;
  static std::optional<Broker> inherit();

  struct ForLoop {
    BrokerChannel channel;
    Egress egress;
    Socket ring;  // For Ingress.
    Socket redundant_acks;
  };
  // Loops are numbered from 0. It replaces the ring of an earlier loop with that number.
  Result<ForLoop> open_loop(std::uint32_t loop) const;
  Result<Egress> open_egress() const;

 private:
  Socket control_;
  bool is_inherited_ = false;
};

}  // namespace tidewave::net::direct
