#include "origin/consensus/peers.h"

#include <algorithm>

#include "base/codec.h"

namespace tidewave::origin {
namespace {

constexpr Duration kOutage = 700ms;
constexpr Duration kCallTimeout = 1s;
// Pipelined votes take five in a round trip, and must not wait behind facts and news of copies. Heartbeats go
// beyond this, so that calls that hang do not hide a link's recovery.
constexpr std::size_t kMaxCalls = 16;

}  // namespace

Peers::Peers(Scheduler& scheduler, Transport& transport, const Fleet& fleet, std::size_t self,
             Listener& listener)
    : scheduler_(scheduler), transport_(transport), fleet_(fleet), self_(self), listener_(listener) {
  links_[self].current.incarnation = scheduler.random() | 1;
}

std::optional<Duration> Peers::contact(std::size_t peer) const {
  const Link& link = links_[peer];
  const Instant now = scheduler_.now();
  if (!link.answered_at || now - *link.answered_at > kContactTimeout) return std::nullopt;
  return now - link.contact_since;
}

bool Peers::is_current(std::size_t peer) const {
  return contact(peer) && links_[peer].echoed >= links_[peer].contact_since;
}

Duration Peers::round_trip(std::size_t peer) const {
  const Link& link = links_[peer];
  const Duration ended = std::ranges::min(link.round_trips);
  if (link.calls.size() < link.round_trips.size()) return ended;
  const Instant sent_at = std::next(link.calls.begin(), std::ssize(link.round_trips) - 1)->first;
  return std::max(ended, scheduler_.now() - sent_at);
}

bool Peers::hears(const Link& link) const {
  return link.heard_at && scheduler_.now() - *link.heard_at <= kContactTimeout;
}

void Peers::tell(std::size_t peer) {
  links_[peer].stale = true;
  if (!std::exchange(flush_posted_, true)) scheduler_.post([this] { flush(); });
}

void Peers::tell_all() {
  for (const std::size_t peer : others()) {
    if (hears(links_[peer])) tell(peer);
  }
}

void Peers::beat() {
  for (const std::size_t peer : others()) {
    const Link& link = links_[peer];
    if (scheduler_.now() - link.sent_at >= kHeartbeat / 2 || link.told_heard != hears(link)) send(peer);
  }
}

Result<> Peers::check_sender(std::size_t from, std::string_view caller) const {
  if (from < kOrigins && from != self_ && caller == member(from).name) return {};
  return fail("the origins' lists of origins differ: cluster.toml must name them in one order everywhere");
}

Result<> Peers::receive(std::string_view encoded_message, std::string_view caller) {
  auto message = codec::decode<Message>(encoded_message);
  if (!message) return fail(message.error());
  const Envelope envelope = message->envelope;
  const std::size_t peer = envelope.from;
  if (auto sender = check_sender(peer, caller); !sender) return sender;
  if (!take_as_latest(peer, envelope)) return {};

  Link& link = links_[peer];
  const Instant now = scheduler_.now();
  link.heard_at = now;
  if (!link.told_heard) tell(peer);
  if (envelope.echo.incarnation != incarnation(self_)) return {};
  if (envelope.hears && now - envelope.echo.sent <= kOldestEcho) {
    if (!contact(peer)) link.contact_since = now;
    link.answered_at = now;
    link.echoed = envelope.echo.sent;
    if (now - std::exchange(link.contact_until, now) > kOutage) listener_.reconnected(peer);
  } else {
    link.answered_at.reset();
  }
  listener_.deliver(peer, std::move(*message));
  return {};
}

// Incarnations have no order. But one that echoes a message which was sent after the current one was adopted
// must be the newer.
bool Peers::take_as_latest(std::size_t peer, const Envelope& envelope) {
  Link& link = links_[peer];
  const Stamp& stamp = envelope.stamp;
  if (stamp.incarnation == link.current.incarnation) {
    if (stamp.sent <= link.current.sent) return false;
  } else {
    const Stamp& proof = envelope.echo.incarnation == incarnation(self_) ? envelope.echo : envelope.other_run;
    if (proof.incarnation != incarnation(self_) ||
        (link.current.incarnation != 0 && proof.sent <= link.adopted_at)) {
      if (std::exchange(link.other_run, stamp).incarnation != stamp.incarnation) tell(peer);
      return false;
    }
    link.adopted_at = std::max(scheduler_.now(), link.sent_at);
    link.answered_at.reset();
    link.told_heard = false;
    listener_.restarted(peer);
  }
  link.current = stamp;
  return true;
}

void Peers::flush() {
  flush_posted_ = false;
  for (const std::size_t peer : others()) {
    if (links_[peer].stale && links_[peer].calls.size() < kMaxCalls) send(peer);
  }
}

void Peers::send(std::size_t peer) {
  Link& link = links_[peer];
  link.stale = false;
  link.sent_at = std::max(scheduler_.now(), link.sent_at + 1us);
  link.told_heard = hears(link);
  Message message = listener_.compose(peer);
  message.envelope = {.from = static_cast<std::uint8_t>(self_),
                      .stamp = {incarnation(self_), link.sent_at},
                      .echo = link.current,
                      .other_run = link.other_run,
                      .hears = link.told_heard};
  Call call{.method = http::Method::kPost,
            .target = std::string(kMessagePath),
            .body = Bytes(codec::encode(message)),
            .timeout = kCallTimeout,
            .is_urgent = true};
  const auto finished = [this, peer, sent_at = link.sent_at](const Result<http::Response>& reply) {
    if (reply) {
      links_[peer].least_round_trip.add(scheduler_.now() - sent_at, scheduler_.now());
      links_[peer].usual_round_trip.add(scheduler_.now() - sent_at);
    }
    auto& round_trips = links_[peer].round_trips;
    std::shift_left(round_trips.begin(), round_trips.end(), 1);
    round_trips.back() = scheduler_.now() - sent_at;
    if (links_[peer].stale) tell(peer);
    links_[peer].calls.erase(Instant(sent_at));
  };
  link.calls[link.sent_at] = transport_.send(member(peer).address, std::move(call), finished);
}

}  // namespace tidewave::origin
