#include "edge/serve/rewind_throttle.h"

#include <algorithm>
#include <utility>

namespace tidewave::edge {
namespace {

constexpr Duration kThrottleStep = 100ms;
// Players choose a variant only if they measure more than its BANDWIDTH.
constexpr double kThrottleHeadroom = 1.25;
constexpr Duration kPlaybackKeptFor = 10s;

}  // namespace

std::uint64_t RewindThrottle::limit_for(std::uint64_t ceiling, bool rewinds_are_late,
                                        std::uint64_t top_bandwidth) {
  if (!rewinds_are_late) return ceiling >= top_bandwidth ? 0 : ceiling;
  return ceiling == 0 ? top_bandwidth / 2 : std::min(ceiling, top_bandwidth / 2);
}

Duration RewindThrottle::plan(std::uint64_t session, const Segment& segment, std::uint64_t limit,
                              Instant now) {
  Playback& playback = sessions_.try_emplace(session, Playback{segment.number, now}).first->second;
  const std::uint64_t last = std::exchange(playback.number, segment.number);
  // A seek empties the buffer, and a change of variant may.
  const Duration buffered =
      segment.number == last + 1 ? std::max<Duration>(playback.buffer_end - now, 0s) : 0s;
  playback.buffer_end = now + buffered + segment.duration;
  if (limit == 0) return 0s;
  const Duration at_limit =
      from_seconds(8 * static_cast<double>(segment.size) / (kThrottleHeadroom * static_cast<double>(limit)));
  const Duration time = std::min({at_limit, segment.duration, buffered - segment.duration});
  return time < kThrottleStep ? 0s : time;
}

void RewindThrottle::spread(const http::Responder& responder, std::size_t size, Duration time, Instant now) {
  responder.limit_output(0);
  if (!timer_) timer_ = loop_.after(kThrottleStep, [this] { step(); });
  replies_.push_back({responder, size, now, time});
}

void RewindThrottle::step() {
  const Handle running = std::move(timer_);
  const Instant now = loop_.now();
  for (Reply& reply : std::exchange(replies_, {})) {
    const double share = std::min(1.0, to_seconds(now - reply.began) / to_seconds(reply.time));
    const auto due = static_cast<std::size_t>(share * static_cast<double>(reply.size));
    const std::size_t more = due - std::exchange(reply.released, due);
    on_release_(static_cast<double>(more));
    reply.responder.limit_output(due < reply.size ? std::optional(more) : std::nullopt);
    if (due < reply.size) replies_.push_back(std::move(reply));
  }
  if (!replies_.empty()) timer_ = loop_.after(kThrottleStep, [this] { step(); });
}

void RewindThrottle::forget_idle(Instant now) {
  if (now - swept_at_ < kPlaybackKeptFor) return;
  swept_at_ = now;
  boost::unordered::erase_if(sessions_, [&](const auto& each) { return each.second.buffer_end < now; });
}

}  // namespace tidewave::edge
