#include "overload/admission/delivery_sampler.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "overload/tuning.h"

namespace tidewave::overload {
namespace {

Duration time_on_link(const http::SocketCounters& counters) {
  return counters.sending - counters.held_by_receiver;
}

// How long the connection usually takes for so many bytes. It is not expected to be quicker with fewer,
// because round trips do not shrink. Nothing until it is past a newcomer's three segments.
std::optional<Duration> usual_time(Connection& connection, const http::SocketCounters& counters,
                                   double bytes) {
  if (connection.segments < 3) return std::nullopt;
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

void vote(std::optional<Duration>& limit, Duration taken, bool has_arrived, Votes& votes) {
  if (!limit || (taken <= *limit && !has_arrived)) return;
  votes.cast(taken > *limit);
  limit.reset();
}

}  // namespace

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
    sample.left = sample.bytes = bytes;
    stratum.unsampled = 0;
    sample.weight = std::exchange(stratum.unsampled_bytes, 0) / bytes;
    released_ += sample.weight * bytes;
    if (grant.votes) {
      in_loop_.cast(counters.input_age - held >= kQueueDelay);
      // A viewer whose own link was always too slow says nothing about this one.
      if (grant.keeps_up) sample.played_after = grant.duration;
      sample.usual = usual_time(connection, counters, bytes);
      if (sample.usual) sample.late_after = from_seconds(kSlowdown * to_seconds(*sample.usual + kQueueDelay));
      // Some paths always lose packets, and most do at a connection's start.
      if (connection.segments >= 2)
        sample.usual_loss = counters.retransmitted / static_cast<double>(1 + counters.acknowledged);
    }
    samples_.push_back(std::move(sample));
  }
  ++connection.segments;
}

void DeliverySampler::tick(Usage& usage, Instant now) {
  for (Stratum* stratum : {&advancing_, &others_}) {
    stratum->sent_per_tick = std::lerp(stratum->sent_per_tick, std::exchange(stratum->sent, 0),
                                       to_seconds(kTick) / to_seconds(kRecent));
  }
  usage.released_bytes = std::exchange(released_, 0);
  usage.in_loop = std::exchange(in_loop_, {});
  std::erase_if(samples_, [&](Sample& sample) {
    if (!follow(sample, usage, now)) return false;
    usage.released_bytes -= sample.weight * sample.left;
    return true;
  });
}

// A young connection has no usual time, and is taken to go on as it has begun.
double DeliverySampler::claim(const Sample& sample, Duration taken) {
  const double usual = sample.usual
                           ? to_seconds(*sample.usual)
                           : to_seconds(taken) * sample.bytes / std::max(1.0, sample.bytes - sample.left);
  return std::min(sample.bytes / (usual + to_seconds(kShortQueue)), sample.left / to_seconds(kShortQueue));
}

bool DeliverySampler::follow(Sample& sample, Usage& usage, Instant now) {
  const http::SocketCounters counters = sample.responder.socket_counters();
  if (counters.is_closed) {
    // Some players close the connection as soon as they have the segment. Others have given up on it.
    if (now - sample.began < kLongestSilence) {
      usage.delivered_bytes += sample.weight * std::exchange(sample.left, 0);
      vote(sample.played_after, {}, true, usage.real_time);
    } else if (sample.played_after && sample.is_held_by_link) {
      usage.real_time.cast(true);
    }
    return true;
  }
  const double left = std::clamp(sample.end - static_cast<double>(counters.acknowledged), 0.0, sample.left);
  const double arrived = std::exchange(sample.left, left) - left;
  usage.delivered_bytes += sample.weight * arrived;

  // Once the next reply is on its way, the socket's time is no longer this one's alone.
  const Duration taken = time_on_link(counters) - time_on_link(sample.at_start) -
                         (left == 0 && counters.backlog != 0 ? kTick : 0s);
  sample.is_held_by_link = 2 * taken > now - sample.began;
  if (sample.is_held_by_link && left > 0) {
    usage.claimed_rate += sample.weight * claim(sample, taken);
    if (arrived == 0 && taken >= kTick) sample.responder.retry_output();
  }
  if (sample.late_after) sample.is_late = taken > *sample.late_after;
  if (sample.usual_loss) {  // One vote in all, divided as its bytes were lost and not.
    const double resent = (counters.retransmitted - sample.at_start.retransmitted) / sample.bytes;
    const double lost = std::clamp(resent - 2 * *sample.usual_loss, 0.0, 1.0);
    usage.lossy.queued += lost - std::exchange(sample.lost, lost);
    usage.lossy.clear += arrived / sample.bytes;
  }
  if (sample.is_late && left == 0) {
    const double rate = sample.bytes / to_seconds(counters.sending - sample.at_start.sending);
    usage.quickest_late = std::max(usage.quickest_late, rate);
  }
  vote(sample.late_after, taken, left == 0, usage.on_link);
  vote(sample.played_after, taken, left == 0, usage.real_time);
  return left == 0 || now - sample.began >= kLinger;
}

}  // namespace tidewave::overload
