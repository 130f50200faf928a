#include "path/link.h"

#include <algorithm>
#include <cmath>

namespace tidewave::path {
namespace {

constexpr std::size_t kHeaders = 66;  // Ethernet, IP, and TCP with timestamps.
constexpr std::size_t kSegment = 1448;
constexpr std::size_t kFlightSegments = 2;

constexpr double kCubicScale = 0.4;
constexpr double kCubicDecrease = 0.7;
constexpr double kRenoIncrease = 3 * (1 - kCubicDecrease) / (1 + kCubicDecrease);

double seconds(Time span) {
  return std::chrono::duration<double>(span).count();
}

}  // namespace

std::vector<LinkSpec> LinkMix::links() const {
  std::vector<LinkSpec> all;
  for (const double round_trip : round_trip_ms) {
    for (const double rate : mbit)
      all.push_back({rate, from_seconds(round_trip / 1e3), from_seconds(queue_ms / 1e3), loss, shared});
  }
  return all;
}

Link::Link(const LinkSpec& spec, Time now, std::uint32_t seed) : spec_(spec), random_(seed) {
  if (!spec.shared) return;
  // It has been running for a while, and has just backed off from a full queue.
  const double full = spec.mbit * 1e6 / 8 * to_seconds(spec.round_trip + spec.queue) / (kSegment + kHeaders);
  const double window = kCubicDecrease * full;
  competitor_ = Competitor{.window = window, .window_at_loss = full, .reno_window = window, .last_loss = now};
  fill_window(now);
}

std::optional<Time> Link::send(Time now, std::size_t payload) {
  if (competitor_) run_competitor(now);
  return enqueue(now, payload, 1);
}

std::optional<Time> Link::enqueue(Time now, std::size_t payload, std::size_t segments) {
  if (empty_at_ - now > spec_.queue) return std::nullopt;
  const auto bits = static_cast<double>(8 * segments * (payload + kHeaders));
  empty_at_ = std::max(empty_at_, now) + Time(std::lround(bits * 1e3 / spec_.mbit));
  if (spec_.loss > 0 &&
      std::generate_canonical<double, 30>(random_) < spec_.loss * static_cast<double>(segments))
    return std::nullopt;
  return empty_at_ + delay();
}

void Link::run_competitor(Time until) {
  auto& flights = competitor_->flights;
  while (flights.front().heard <= until) {
    const Competitor::Flight flight = flights.front();
    flights.pop_front();
    competitor_bytes_ += flight.lost ? 0 : kFlightSegments * kSegment;
    adjust_window(flight);
    fill_window(flight.heard);
  }
}

void Link::adjust_window(const Competitor::Flight& flight) {
  Competitor& sender = *competitor_;
  if (flight.lost) {
    if (flight.sent < sender.last_loss) return;  // One reduction answers all losses of a round trip.
    sender.last_loss = flight.heard;
    sender.window_at_loss = sender.window;
    sender.window = sender.reno_window = std::max<double>(kCubicDecrease * sender.window, kFlightSegments);
    return;
  }
  const double recovery = std::cbrt(sender.window_at_loss * (1 - kCubicDecrease) / kCubicScale);
  const double past = seconds(flight.heard - sender.last_loss) - recovery;
  const double cubic = sender.window_at_loss + kCubicScale * past * past * past;
  sender.reno_window += kRenoIncrease * kFlightSegments / sender.window;
  sender.window = std::clamp(std::max(cubic, sender.reno_window), sender.window, sender.window + 1);
}

void Link::fill_window(Time now) {
  auto& flights = competitor_->flights;
  while (static_cast<double>(flights.size() * kFlightSegments) < competitor_->window) {
    const bool lost = !enqueue(now, kSegment, kFlightSegments);
    flights.push_back({now, empty_at_ + spec_.round_trip, lost});
  }
}

}  // namespace tidewave::path
