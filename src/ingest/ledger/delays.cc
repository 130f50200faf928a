#include "ingest/ledger/delays.h"

#include <algorithm>

#include "ingest/limits.h"

namespace tidewave::ingest {
namespace {

// A packager may wait for the reply to a segment before it sends the playlist.
constexpr int kRequestsInTurn = 2;

void raise_to(Duration& delay, Duration least) {
  delay = std::max(delay, least);
}

}  // namespace

Duration Delays::of(std::string_view channel) const {
  Duration longest{};
  for (const std::string_view name : {channel, kAnyChannel}) {
    if (const auto found = channels.find(name); found != channels.end())
      longest = std::max(longest, found->second);
  }
  if (const auto found = copies.find(channel); found != copies.end())
    longest = std::max(longest, found->second);
  return std::min(longest, kMostLag);
}

void Delays::merge(const Delays& other) {
  for (const auto& [channel, delay] : other.channels) raise_to(channels[channel], delay);
}

void Delays::merge_copies(const Delays& one, const Delays& other) {
  for (const auto& [channel, delay] : one.copies) {
    if (const Duration both = std::min(delay, other.of(channel)); both > 0s)
      raise_to(channels[channel], both);
  }
}

void DelayMeter::note(std::string_view channel, Duration waited, Instant now) {
  if (waited <= kNegligible) return;
  Longest& longest = longest_[std::string(channel)];
  if (waited >= longest.waited || now - longest.at > Delays::kRemembered) longest = {waited, now};
}

Delays DelayMeter::read(Instant now) {
  std::erase_if(longest_, [&](const auto& each) { return now - each.second.at > Delays::kRemembered; });
  Delays delays;
  for (const auto& [channel, longest] : longest_)
    delays.channels.emplace_hint(delays.channels.end(), channel, kRequestsInTurn * longest.waited);
  return delays;
}

}  // namespace tidewave::ingest
