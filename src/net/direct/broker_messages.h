// What an edge and its broker (broker.h) say to each other, over sockets that keep messages apart.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "net/direct/tcp/handover.h"
#include "net/io/socket.h"

namespace tidewave::net::direct {

// A broker and its XDP program outlive `tidewave restart`, so they may be an earlier release's. Raise this
// with any change to this file, arrival.h, redundant_acks.bpf.h or tcp/handover.h that the other side would misread.
constexpr std::uint32_t kBrokerVersion = 1;

// The first message, which comes with the broker's end of a new channel.
struct ChannelRequest {
  static constexpr std::uint32_t kNoLoop = UINT32_MAX;

  std::uint32_t version = kBrokerVersion;
  std::uint32_t loop = kNoLoop;
};
// Its answer is text, and comes on the channel: this or why not. With this come a packet socket, the loop's ring and the table of redundant acknowledgements, which 0.5.0 neither sends nor takes.
constexpr std::string_view kChannelOpened = "+";

struct BrokerRequest {
  enum class Verb : std::uint32_t {
    kTake,     // The socket that comes with it, into the first slot. Only this has an answer.
    kThaw,     // The socket that comes with it.
    kRelease,  // The slots.
  };

  Verb verb = Verb::kTake;
  std::uint32_t count = 0;
  std::array<std::uint32_t, 254> slots{};
};

struct BrokerAnswer {
  enum class Verdict : std::uint32_t { kTaken, kNotNow, kNever, kLacksConntrack, kLate };

  Verdict verdict = Verdict::kNever;
  tcp::Handover handover;
};
static_assert(sizeof(BrokerAnswer) == 64, "raise kBrokerVersion");

// Never waits. False, with the cause in errno, if it was not sent.
bool send_with_descriptors(const Socket& channel, std::string_view bytes,
                           std::span<const int> descriptors = {});

struct PassedMessage {
  std::string
      bytes;  // Empty, with the cause in errno, if none came. That is 0 once the other end has closed.
  std::vector<Socket> descriptors;
};
PassedMessage receive_with_descriptors(const Socket& channel, int flags = 0);

}  // namespace tidewave::net::direct
