// The edge's side. The broker's is in broker_process.cc.
#include "net/direct/broker.h"

#include <sys/socket.h>
#include <sys/time.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <utility>

#include "base/time.h"
#include "net/direct/broker_process.h"
#include "net/direct/netlink.h"
#include "net/io/inheritance.h"

namespace tidewave::net::direct {
namespace {

constexpr const char* kBrokerVariable = "TIDEWAVE_BROKER";
constexpr Duration kBrokerOpensIn = 5s;
// In a restart, viewers wait at the open ports meanwhile, and their players give up after 2 s.
constexpr Duration kInheritedBrokerOpensIn = 1s;
// A hand-over takes it some 30 µs, and the loop serves nobody meanwhile.
constexpr Duration kBrokerAnswersIn = 500ms;

Result<std::pair<Socket, Socket>> make_channel() {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return fail("cannot make a socket: {}", std::strerror(errno));
  return std::pair(Socket(ends[0]), Socket(ends[1]));
}

void wait_at_most(const Socket& channel, Duration time) {
  const timeval limit{time / 1s, time % 1s / 1us};
  setsockopt(channel.descriptor(), SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit);
}

}  // namespace

BrokerAnswer BrokerChannel::take(const Socket& socket, std::uint32_t slot) {
  // The late answer's slot has been released, so its content no longer matters.
  if (!answers_ && receive_with_descriptors(socket_, MSG_DONTWAIT).bytes.empty()) return {};
  answers_ = true;
  const BrokerRequest request{BrokerRequest::Verb::kTake, 1, {slot}};
  if (!flush() || !send_with_descriptors(socket_, raw_bytes(request), std::array{socket.descriptor()})) {
    answers_ = errno != EPIPE && errno != ECONNRESET;
    return {};
  }
  const PassedMessage answer = receive_with_descriptors(socket_);
  if (!answer.bytes.empty()) return from_raw<BrokerAnswer>(answer.bytes);
  answers_ = false;
  release(slot);
  return {.verdict = BrokerAnswer::Verdict::kLate};
}

void BrokerChannel::thaw(const Socket& socket) const {
  send_with_descriptors(socket_, raw_bytes(BrokerRequest{BrokerRequest::Verb::kThaw}),
                        std::array{socket.descriptor()});
}

bool BrokerChannel::flush() {
  while (!released_.empty()) {
    BrokerRequest request{BrokerRequest::Verb::kRelease};
    request.count = std::min(released_.size(), request.slots.size());
    std::copy(released_.end() - request.count, released_.end(), request.slots.begin());
    if (!send_with_descriptors(socket_, raw_bytes(request)) && errno == EAGAIN) return false;
    released_.resize(released_.size() - request.count);
  }
  return true;
}

Result<Broker> Broker::start(const BpfObject& program) {
  // What the broker would be refused, this process is refused too.
  if (const Result<Socket> trial = Egress::open_socket(); !trial) return fail(trial.error());
  auto ends = make_channel();
  if (!ends) return fail(ends.error());
  const pid_t child = fork();
  if (child < 0) return fail("cannot start a process: {}", std::strerror(errno));
  if (child == 0) serve_as_broker(ends->second, program);
  Broker broker;
  broker.control_ = std::move(ends->first);
  return broker;
}

int Broker::bequeath() const {
  return bequeath_descriptor(kBrokerVariable, control_);
}

std::optional<Broker> Broker::inherit() {
  Broker broker;
  broker.control_ = inherit_descriptor(kBrokerVariable);
  broker.is_inherited_ = true;
  return broker.control_.is_open() ? std::optional(std::move(broker)) : std::nullopt;
}

Result<Broker::ForLoop> Broker::open_loop(std::uint32_t loop) const {
  auto ends = make_channel();
  if (!ends) return fail(ends.error());
  auto& [ours, theirs] = *ends;
  send_with_descriptors(control_, raw_bytes(ChannelRequest{.loop = loop}), std::array{theirs.descriptor()});
  theirs = Socket();
  wait_at_most(ours, is_inherited_ ? kInheritedBrokerOpensIn : kBrokerOpensIn);
  PassedMessage answer = receive_with_descriptors(ours);
  if (answer.bytes.empty()) return fail("{}", kBrokerIsSilent);
  if (answer.bytes != kChannelOpened) return fail("{}", answer.bytes);
  if (answer.descriptors.empty()) return fail("it has run out of descriptors");
  answer.descriptors.resize(3);
  wait_at_most(ours, kBrokerAnswersIn);
  return ForLoop{BrokerChannel(std::move(ours)), Egress(std::move(answer.descriptors[0])),
                 std::move(answer.descriptors[1]), std::move(answer.descriptors[2])};
}

Result<Egress> Broker::open_egress() const {
  return open_loop(ChannelRequest::kNoLoop).map([](ForLoop opened) { return std::move(opened.egress); });
}

}  // namespace tidewave::net::direct
