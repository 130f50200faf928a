#include "cache/replication/subscription.h"

#include <algorithm>

namespace tidewave::cache {
namespace {

// Enough for the full rate at a round trip of 150 ms. Beyond it, a call goes only every kSlowInterval.
constexpr std::size_t kOverlappingCalls = 3;
constexpr Duration kSlowInterval = 400ms;
constexpr Duration kCallTimeout = 2s;
// TCP's shortest timeout. A loss that it can mend quickly has been mended by then.
constexpr Duration kStreamSilence = 200ms;
// For a stream whose frames come, but lag ever further behind its probes.
constexpr std::size_t kMostUnanswered = 256;

// At most as long as `span` by any other node's clock.
constexpr Duration less_slew(Duration span) {
  return from_seconds(to_seconds(span) / to_seconds(allowing_for_slew(1s)));
}

}  // namespace

bool Subscription::probe(Query query, bool follow) {
  const Instant now = scheduler_.now();
  // Another parent has taken over the backlog, so the window of it that is under way here would come twice.
  if (std::exchange(wanted_backlog_, query.wants_backlog) && !query.wants_backlog && stream_ &&
      stream_->last.unsent > 0)
    hang_up();
  const bool is_streaming = has_live_stream(now);
  if (!is_streaming && !may_call(now)) return false;
  freezes_.last_thaw();  // So that a thaw is dated before this probe.
  const Probe probe{query.probe = ++probes_, last_sent_ = scheduler_.now(), query.known};
  Call request = to_call(query);
  request.timeout = kCallTimeout;
  if (is_streaming) {
    if (stream_->probes.back().is_echoed) stream_->heard_at = now;  // The parent owed no frame until now.
    stream_->probes.push_back(probe);
    stream_->write(request.body);
  } else if (follow && !stream_ && answering(now)) {
    offer_stream(std::move(request), probe);
  } else {
    call(std::move(request), probe);
  }
  return true;
}

bool Subscription::has_live_stream(Instant now) const {
  if (!stream_ || !stream_->write || stream_->probes.size() > kMostUnanswered) return false;
  return stream_->probes.back().is_echoed || now - stream_->heard_at < kStreamSilence;
}

bool Subscription::may_call(Instant now) const {
  const std::size_t open = calls_.size() + (stream_ && !stream_->write ? 1 : 0);
  if (answering(now)) return open < kOverlappingCalls || now - last_sent_ >= kSlowInterval;
  return open == 0 || now - last_sent_ >= kAnswerCountsFor;
}

void Subscription::call(Call call, const Probe& probe) {
  calls_[probe.number] = transport_.send(
      parent_.address, std::move(call), [this, probe](const Result<http::Response>& response) {
        calls_.erase(probe.number);
        // The path works, so it is the stream that does not.
        if (response && stream_ && stream_->heard_at + kStreamSilence <= probe.sent) stream_.reset();
        on_reply(response, probe);
      });
}

void Subscription::offer_stream(Call call, const Probe& probe) {
  stream_ = std::make_unique<Stream>(Stream{{probe}, probe.sent});
  call.on_progress = [this](std::size_t) { stream_->heard_at = scheduler_.now(); };
  call.on_open = [this](Call::Writer writer) { stream_->write = std::move(writer); };
  call.on_message = std::bind_front(&Subscription::on_message, this);
  stream_->call =
      transport_.send(parent_.address, std::move(call), [this](const Result<http::Response>& response) {
        const Probe last = std::exchange(stream_, nullptr)->probes.back();
        on_reply(response, last);
      });
}

void Subscription::on_message(const Bytes& message) {
  stream_->heard_at = scheduler_.now();
  Result<Reply> reply = read_frame(message);
  std::deque<Probe>& probes = stream_->probes;
  const auto echoed = reply ? std::ranges::find(probes, reply->probe, &Probe::number) : probes.end();
  if (echoed == probes.end()) {
    stream_.reset();
    return heard_(reply ? fail("a frame echoes a probe that was not sent") : fail(reply.error()));
  }
  probes.erase(probes.begin(), echoed);
  if (reply->is_bare) reply->update = stream_->last;
  stream_->last = reply->update;
  stream_->last.entries = {};
  deliver(*std::move(reply), probes.front());
}

void Subscription::on_reply(const Result<http::Response>& response, Probe probe) {
  // A call that fails late says nothing of a parent that has answered since.
  if (!response && probe.sent + kSlowInterval < answered_at_) return;
  if (response) answered_at_ = scheduler_.now();
  Result<Reply> reply = read_reply(response);
  reply ? deliver(*std::move(reply), probe) : heard_(fail(reply.error()));
}

// A later probe may have reached the parent's next process, whose clock can begin anywhere.
Instant Subscription::proven_by(const Reply& reply, const Probe& echoed) const {
  const auto newest = std::find_if(arrivals_.rbegin(), arrivals_.rend(), [&](const Arrival& arrival) {
    return arrival.sent <= echoed.sent && arrival.reached <= reply.made - reply.proof_age;
  });
  return newest == arrivals_.rend() ? Instant() : newest->sent;
}

void Subscription::deliver(Reply reply, Probe& probe) {
  // The probe reached the parent after it was sent, so counting from then errs on the safe side. So does
  // the margin for the parent's clock. If this clock has stood still since, it has not run as far as that
  // one.
  const Duration later = (probe.sent < freezes_.last_thaw() ? 0s : reply.held) - reply.age;
  const Instant marked_at = probe.sent + (later < 0s ? -allowing_for_slew(-later) : less_slew(later));
  const Instant received = scheduler_.now();
  const Duration round_trip = std::max<Duration>(0s, received - probe.sent - reply.held);
  const bool is_first_echo = !std::exchange(probe.is_echoed, true);
  if (is_first_echo) {
    answered_at_ = received;
    arrivals_.push_back({probe.sent, reply.made - reply.held});
    if (arrivals_.size() > kMostUnanswered) arrivals_.pop_front();
  }
  const Instant proven = proven_by(reply, probe);
  heard_(Frame{std::move(reply), std::min(marked_at, received), received, later < 0s ? 0 : probe.known,
               round_trip, is_first_echo, proven, probe.sent});
}

}  // namespace tidewave::cache
