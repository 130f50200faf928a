#include "net/direct/tcp/ack_batch.h"

#include <span>
#include <utility>

namespace tidewave::net::tcp {

void AckBatch::begin(const Connection& connection) {
  wanted_ = connection.awaited_acks();
}

bool AckBatch::add(const Segment& segment, Instant arrived) {
  const bool is_plain = segment.flags == kAck && segment.payload.empty() && segment.sack_count == 0 &&
                        segment.sequence == wanted_.sequence;
  const std::int64_t advance = distance(wanted_.after, segment.acknowledgement);
  if (!is_plain || advance <= 0 || advance > distance(wanted_.after, wanted_.last) || count_ == kCapacity)
    return false;
  wanted_.after = segment.acknowledgement;
  acks_[count_++] = {arrived,        segment.acknowledgement, segment.timestamp, segment.timestamp_echo,
                     segment.window, segment.has_timestamps};
  return true;
}

AckRange AckBatch::redundant() const {
  const auto span = std::clamp<std::int64_t>(distance(wanted_.after, wanted_.tail), 0, wanted_.stride);
  return {wanted_.sequence, wanted_.after, static_cast<std::uint32_t>(span)};
}

void AckBatch::give_to(Connection& connection) {
  Segment segment{.sequence = std::exchange(wanted_, {}).sequence, .flags = kAck};
  for (const Ack& ack : std::span(acks_).first(std::exchange(count_, 0))) {
    segment.acknowledgement = ack.acknowledgement;
    segment.window = ack.window;
    segment.has_timestamps = ack.has_timestamps;
    segment.timestamp = ack.timestamp;
    segment.timestamp_echo = ack.timestamp_echo;
    connection.receive(segment, ack.arrived);
  }
}

}  // namespace tidewave::net::tcp
