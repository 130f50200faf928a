#include "net/direct/endpoint.h"

#include <sys/epoll.h>

#include "net/io/prefetch.h"

namespace tidewave::net::direct {
namespace {

// It takes more output while less than this waits, so that no burst is cut short.
constexpr std::size_t kLowWater = 128 << 10;
// For the last alert and both FINs.
constexpr Duration kClosingTime = 5s;

}  // namespace

Endpoint::Endpoint(Wire& wire, ResetGuard::Entry& entry, const tcp::Handover& handover, RecordLayer* tls,
                   OnEvents on_events, Instant now)
    : wire_(wire),
      entry_(entry),
      on_events_(std::move(on_events)),
      output_(tls),
      tcp_(*this, handover, {.tick = kTick}, now) {
  entry_.next_sequence = handover.send_sequence;
  entry_.next_ip_id = handover.send_sequence;
  entry_.is_open = true;
}

void Endpoint::receive(const tcp::Flow& flow, const tcp::Segment& segment, Instant arrived) {
  if (flow != entry_.flow) return;
  tcp_.receive(segment, arrived);
  has_new_input_ |= !segment.payload.empty();
}

void Endpoint::receive(const tcp::TooBig& too_big) {
  if (too_big.flow == entry_.flow) tcp_.packet_too_big(too_big.sequence, too_big.tcp_size);
}

void Endpoint::prefetch() const {
  net::prefetch(&entry_, sizeof entry_ + kCacheLine);
  tcp_.prefetch();
  output_.prefetch();
}

std::optional<Instant> Endpoint::run(Instant now) {
  const std::optional<Instant> again = tcp_.run(now);
  if (is_broken_ || (close_by_ && !tcp_.input().empty())) tcp_.reset(now);
  if (close_by_ && now >= *close_by_) tcp_.abandon(now);
  if (has_ended()) output_.abandon();
  output_.forget(has_ended() ? output_.end() : tcp_.acknowledged());
  if (std::exchange(has_resent_, false)) follow_route(now);
  if (close_by_) return std::min(again.value_or(*close_by_), *close_by_);
  report_events();
  return again;
}

std::size_t Endpoint::send(const tcp::Segment& header, std::uint64_t offset, std::size_t size) {
  if (size > 0) {
    const auto read = is_broken_ ? std::nullopt : output_.read(offset, wire_.egress.payload().first(size));
    is_broken_ = !read;
    if (!read) return 0;
    size = *read;
    has_resent_ |= offset < tcp_.sent();
  }
  tcp::Segment numbered = header;
  numbered.ip_id = entry_.next_ip_id;
  if (!wire_.egress.send(entry_.route, entry_.flow, numbered, size, tcp_.mss())) return 0;
  entry_.next_ip_id += size / tcp_.mss() + 1;
  const std::uint32_t next = header.sequence + size + ((header.flags & tcp::kFin) != 0 ? 1 : 0);
  if (static_cast<std::int32_t>(next - entry_.next_sequence) > 0) entry_.next_sequence = next;
  return size;
}

// A retransmission timeout may mean that the gateway has changed.
void Endpoint::follow_route(Instant now) {
  const std::uint32_t timeouts = tcp_.counters(now).timeouts;
  if (std::exchange(timeouts_seen_, timeouts) != timeouts)
    entry_.route = wire_.routes.find(entry_.flow).value_or(entry_.route);
}

void Endpoint::report_events() {
  std::uint32_t events = 0;
  if (std::exchange(has_new_input_, false) && !tcp_.input().empty()) events |= EPOLLIN;
  if (tcp_.peer_finished() && !std::exchange(reported_fin_, true)) events |= EPOLLRDHUP;
  if (has_ended() && !std::exchange(reported_end_, true)) events |= EPOLLHUP;
  if ((wants_room_ && has_room()) || (wants_delivery_ && !output_.holds_plaintext())) {
    wants_room_ = wants_delivery_ = false;
    events |= EPOLLOUT;
  }
  if (events != 0) on_events_(events);
}

bool Endpoint::has_room() const {
  return output_.waiting() < kLowWater;
}

bool Endpoint::ask_for_room() {
  wants_room_ = !has_room();
  return !wants_room_;
}

bool Endpoint::ask_if_delivering() {
  wants_delivery_ = output_.holds_plaintext();
  return wants_delivery_;
}

std::size_t Endpoint::undelivered() const {
  return has_ended() ? 0 : output_.end() - tcp_.acknowledged();
}

void Endpoint::close(Instant now) {
  close_by_ = now + kClosingTime;
  if (output_.holds_plaintext()) tcp_.reset(now);
  output_.abandon();
  tcp_.finish();
}

}  // namespace tidewave::net::direct
