#include "net/write_pacer.h"

#include <algorithm>

namespace tidewave::net {
namespace {

// The loop ticks each millisecond, which is too seldom for nearer or quicker clients.
constexpr Duration kLeastRoundTrip = 2ms;
constexpr std::uint64_t kMostDeliveryRate = 300'000'000 / 8;
// The share of packets that a link loses when other traffic fills its queue.
constexpr double kCrowdedLink = 1.0 / 32;
// A packet arrives at the viewer's link as one burst, which should fit a short queue.
constexpr Duration kLongestBurst = 25ms;
// For the headers and tags of the TLS records in a packet.
constexpr std::size_t kRecordOverhead = 128;

}  // namespace

std::optional<std::size_t> WritePacer::allow(const SendState& state, Instant now) {
  stands_aside_ = state.recovering || state.lost > (state.starting ? 0 : kCrowdedLink) || state.unsent > 0 ||
                  state.round_trip < kLeastRoundTrip || state.delivery_rate > kMostDeliveryRate ||
                  state.pacing_rate == 0 || state.segment_size <= kRecordOverhead;
  if (stands_aside_) {
    due_.reset();
    return std::nullopt;
  }
  const auto rate = static_cast<double>(state.pacing_rate);
  const auto burst =
      static_cast<std::size_t>(std::min<double>(kLargestPacket, rate * to_seconds(kLongestBurst)));
  // The kernel puts at most half of the window into one packet.
  const std::size_t segments =
      std::max<std::size_t>(1, std::min(burst / state.segment_size, state.window / 2));
  const std::size_t size = segments * state.segment_size;
  // Like the kernel, make up for lateness by at most half of a packet's time. The kernel grants the first
  // packet that much too. Not taking it leaves a margin for changes of the rate.
  const Duration time = from_seconds(static_cast<double>(size) / rate);
  due_ = std::max(due_.value_or(now), now - time / 2) + time;
  return size - kRecordOverhead;
}

}  // namespace tidewave::net
