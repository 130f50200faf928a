#include "overload/admission/delivery_sampler.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "overload/tuning.h"

namespace tidewave::overload {
namespace {

// A delivery is late if it takes this many times its connection's usual time and kQueueDelay.
constexpr double kSlowdown = 1.3;
// A newcomer fetches so many at once, which say little of what is usual.
constexpr double kFirstSegments = 3;
// After a pause, a connection needs about so many to reach its full speed.
constexpr int kRoundTripsToStart = 4;
// With offloading, so many bytes can be acknowledged at once. Within its usual time, a delivery may be that
// far on.
constexpr double kLargestPacket = 64 << 10;

Duration time_on_link(const http::SocketCounters& counters) {
  return counters.sending - counters.held_by_receiver;
}

// How long the connection usually takes for so many bytes. It is not expected to be quicker with fewer,
// because round trips do not shrink.
std::optional<Duration> usual_time(Connection& connection, const http::SocketCounters& counters,
                                   double bytes) {
  if (connection.segments < kFirstSegments) return std::nullopt;
  const double time = to_seconds(time_on_link(counters) - connection.sending_before);
  const double carried = static_cast<double>(counters.acknowledged) - connection.acknowledged_before;
  const double usual = time * std::max(1 / connection.segments, bytes / std::max(bytes, carried));

  // Older segments fade, so that a path that has changed for good becomes the usual one.
  const double kept = std::min(connection.segments, kFewestVotes);
  const double forgotten = 1 - kept / std::exchange(connection.segments, kept);
  connection.sending_before += from_seconds(forgotten * time);
  connection.acknowledged_before += forgotten * carried;
  return from_seconds(usual);
}

}  // namespace

Duration transfer_time(const http::Responder& responder, double bytes) {
  const Connection& connection = Connection::of(responder);
  if (connection.segments == 0) return {};
  const http::SocketCounters counters = responder.socket_counters();
  const double time = to_seconds(time_on_link(counters) - connection.sending_before);
  const double carried = static_cast<double>(counters.acknowledged) - connection.acknowledged_before;
  return from_seconds(kSlowdown * time * ratio(bytes, carried));
}

void DeliverySampler::sending(const http::Responder& responder, double bytes, const Grant& grant,
                              bool is_queued, Duration held, Instant now) {
  Connection& connection = Connection::of(responder);
  Stratum& stratum = grant.advances ? advancing_ : others_;
  ++stratum.sent;
  stratum.unsampled_bytes += bytes;
  if (++stratum.unsampled * kFewestVotes >= std::max(stratum.sent, stratum.sent_per_tick)) {
    const http::SocketCounters counters = responder.socket_counters();
    Sample sample{responder, counters, now};
    sample.end = static_cast<double>(counters.acknowledged + counters.backlog) + (is_queued ? 0 : bytes);
    sample.owed = sample.left = sample.bytes = bytes;
    sample.subscriber = connection.subscriber;
    stratum.unsampled = 0;
    sample.weight = std::exchange(stratum.unsampled_bytes, 0) / bytes;
    released_ += sample.weight * bytes;
    if (grant.votes) {
      in_loop_.cast(counters.input_age - held >= kQueueDelay);
      // In a long queue, a player's reloads take up the rest of its time.
      sample.starves_after = grant.falls_behind ? grant.duration / 4 : grant.duration;
      sample.session = connection.session;
      sample.kept_up = grant.keeps_up;
      // A new connection is judged by real time, unless its viewer's own link was always too slow for that.
      if (const auto usual = usual_time(connection, counters, bytes)) {
        sample.late_after = from_seconds(kSlowdown * to_seconds(*usual + kQueueDelay));
        sample.usual = *usual;
        sample.at_full_speed = std::max<Duration>(0s, *usual - kRoundTripsToStart * counters.round_trip);
      } else if (grant.keeps_up) {
        sample.late_after = grant.duration;
      }
      // A path that has never carried such segments in real time is its own bottleneck.
      if (connection.segments > 0 && grant.keeps_up) sample.usual_loss = usual_loss(connection, counters);
    }
    samples_.push_back(std::move(sample));
  }
  ++connection.segments;
}

// Some paths always lose packets, and in bursts: on a crowded home link, one segment may lose nothing and the
// next twice as much as usual. So the audience's mean loss is allowed on top of a connection's own, and
// stands in for that during its first segments.
double DeliverySampler::usual_loss(const Connection& connection, const http::SocketCounters& counters) {
  const double own = counters.retransmitted / static_cast<double>(1 + counters.acknowledged);
  losses_ += own;
  ++loss_samples_;
  const double mean = losses_ / loss_samples_;
  return (connection.segments < kFirstSegments ? mean : own) + mean;
}

void DeliverySampler::tick(Usage& usage, Instant now) {
  for (double* sum : {&losses_, &loss_samples_}) *sum *= fading(kTick, kCooldown);
  for (Stratum* stratum : {&advancing_, &others_}) {
    stratum->sent_per_tick = std::lerp(stratum->sent_per_tick, std::exchange(stratum->sent, 0),
                                       to_seconds(kTick) / to_seconds(kRecent));
  }
  usage.released_bytes += std::exchange(released_, 0);
  usage.in_loop = std::exchange(in_loop_, {});
  std::erase_if(samples_, [&](Sample& sample) {
    if (!follow(sample, usage, now)) return false;
    usage.released_bytes -= sample.weight * sample.owed;
    return true;
  });
}

bool DeliverySampler::follow(Sample& sample, Usage& usage, Instant now) const {
  const http::SocketCounters counters = sample.responder.socket_counters();
  if (counters.is_closed) {
    // Some players close the connection as soon as they have the segment. Others have given up on it.
    if (now - sample.began < kLongestSilence)
      usage.delivered_bytes += sample.weight * std::exchange(sample.owed, 0);
    return true;
  }
  const double left = std::clamp(sample.end - static_cast<double>(counters.acknowledged), 0.0, sample.left);
  const double arrived = std::exchange(sample.left, left) - left;
  usage.delivered_bytes += sample.weight * arrived;

  // Once the next reply is on its way, the socket's time is no longer this one's alone.
  const Duration taken = time_on_link(counters) - time_on_link(sample.at_start) -
                         (left == 0 && counters.backlog != 0 ? kTick : 0s);
  const Duration unread = counters.held_by_receiver - sample.at_start.held_by_receiver;
  const bool is_apart = sample.subscriber == apart_;
  const double owed = is_apart || 2 * unread > now - sample.began ? 0 : left;
  usage.released_bytes += sample.weight * (arrived + owed - std::exchange(sample.owed, owed));
  // What this machine's own queue has dropped is otherwise sent again only after a timeout.
  if (left > 0 && arrived == 0 && taken >= kTick && 2 * taken > now - sample.began)
    sample.responder.retry_output();
  // It is late as soon as the rest cannot arrive in time at the usual speed.
  const Duration at_best =
      taken + from_seconds(to_seconds(sample.at_full_speed) *
                           std::max(0.0, left - (taken > sample.usual ? 0 : kLargestPacket)) / sample.bytes);
  if (sample.late_after && (at_best > *sample.late_after || left == 0)) {
    const bool is_late = at_best > *std::exchange(sample.late_after, std::nullopt);
    if (!is_apart) usage.on_link.cast(is_late);
    if (sample.starves_after) usage.deliveries.push_back({sample.session, sample.subscriber, is_late});
  }
  if (sample.starves_after && taken > *sample.starves_after) {
    sample.starves_after.reset();
    usage.deliveries.push_back({sample.session, sample.subscriber, true, sample.kept_up});
  }
  if (sample.usual_loss && !is_apart) {  // One vote in all, divided as its bytes were lost and not.
    const double resent =
        static_cast<std::int32_t>(counters.retransmitted - sample.at_start.retransmitted) / sample.bytes;
    const double lost = std::clamp(resent - *sample.usual_loss, sample.lost, 1.0);
    usage.lossy.queued += lost - std::exchange(sample.lost, lost);
    usage.lossy.clear += arrived / sample.bytes;
  }
  return left == 0 || now - sample.began >= kLinger;
}

}  // namespace tidewave::overload
