#include "net/direct/broker_process.h"

#include <unistd.h>

#include <algorithm>
#include <optional>
#include <span>
#include <thread>
#include <utility>
#include <vector>

#include "net/direct/broker_messages.h"
#include "net/direct/child_process.h"
#include "net/direct/claims.h"
#include "net/direct/conntrack.h"
#include "net/direct/egress.h"
#include "net/direct/kernel_socket.h"
#include "net/direct/netlink.h"

namespace tidewave::net::direct {
namespace {

// Serves one channel.
class BrokerThread {
 public:
  BrokerThread(const BpfObject& program, std::uint32_t loop)
      : claims_(program, loop), divert_(program.program("direct_divert")), redundant_acks_(program.map("direct_redundant")), loop_(loop) {}

  void serve(const Socket& channel) {
    if (const Result<> opened = open(channel); !opened) {
      send_with_descriptors(channel, opened.error().message);
      return;
    }
    while (true) {
      PassedMessage message = receive_with_descriptors(channel);
      if (message.bytes.empty()) return;
      const auto request = from_raw<BrokerRequest>(message.bytes);
      message.descriptors.resize(1);
      if (request.verb == BrokerRequest::Verb::kTake) {
        const BrokerAnswer answer = take(message.descriptors[0], request.slots[0]);
        message.descriptors.clear();
        send_with_descriptors(channel, raw_bytes(answer));
      } else if (request.verb == BrokerRequest::Verb::kThaw) {
        thaw(message.descriptors[0]);
      } else {
        const auto count = std::min<std::size_t>(request.count, request.slots.size());
        for (const std::uint32_t slot : std::span(request.slots).first(count)) claims_.release(slot);
      }
    }
  }

 private:
  Result<> open(const Socket& channel) const {
    const Result<Socket> egress = Egress::open_socket();
    if (!egress) return fail(egress.error());
    const Result<Socket> ring = loop_ == ChannelRequest::kNoLoop ? Socket() : claims_.make_ring();
    if (!ring) return fail(ring.error());
    const std::array all{egress->descriptor(), ring->descriptor(), redundant_acks_};
    send_with_descriptors(channel, kChannelOpened, std::span(all).first(ring->is_open() ? all.size() : 1));
    return {};
  }

  BrokerAnswer take(const Socket& socket, std::uint32_t slot) {
    using Verdict = BrokerAnswer::Verdict;
    const std::optional<Candidate> candidate = examine(socket);
    if (!candidate) return {Verdict::kNever};
    if (candidate->is_tracked && !conntrack_.finds(candidate->flow)) return {Verdict::kLacksConntrack};
    if (!claims_.claim(candidate->flow, slot)) return {Verdict::kNever};
    const std::optional<tcp::Handover> handover = freeze(socket, divert_);
    if (!handover) {
      claims_.release(slot);
      return {Verdict::kNotNow};
    }
    if (candidate->is_tracked) conntrack_.remove(candidate->flow);
    return {Verdict::kTaken, *handover};
  }

  Claims claims_;
  Conntrack conntrack_;
  int divert_;
  int redundant_acks_;
  std::uint32_t loop_;
};

}  // namespace

void serve_as_broker(const Socket& control, const BpfObject& program) {
  become_helper_process("tidewave-broker", {control.descriptor(), program.map("direct_flows"),
                                            program.map("direct_rings"), program.map("direct_redundant"), program.program("direct_divert")});
  while (true) {
    PassedMessage message = receive_with_descriptors(control);
    if (message.bytes.empty()) _exit(0);
    message.descriptors.resize(1);
    const auto request = from_raw<ChannelRequest>(message.bytes);
    if (request.version != kBrokerVersion) {
      send_with_descriptors(message.descriptors[0],
                            "its broker is another release's, so restart the service");
      continue;
    }
    const auto channel = std::make_shared<Socket>(std::move(message.descriptors[0]));
    try {
      std::thread([&program, loop = request.loop, channel] {
        BrokerThread(program, loop).serve(*channel);
      }).detach();
    } catch (const std::system_error&) {
      send_with_descriptors(*channel, "its broker is at the limit of tasks");
    }
  }
}

}  // namespace tidewave::net::direct
