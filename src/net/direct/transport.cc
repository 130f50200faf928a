#include "net/direct/transport.h"

#include <net/if.h>

#include <algorithm>

#include "net/direct/direct_stream.h"
#include "net/direct/kernel_socket.h"
#include "net/io/prefetch.h"
#include "net/xv.h"

namespace tidewave::net::direct {
namespace {

// They take at least 1.4 s, and longer on a slow path.
constexpr std::uint32_t kTimeoutsOfSilence = 3;

}  // namespace

Result<std::shared_ptr<Transport>> Transport::open(Loop& loop, std::uint32_t number, const Xdp& xdp,
                                                   const Broker& broker, std::shared_ptr<ResetGuard> guard) {
  Result<Broker::ForLoop> opened = broker.open_loop(number);
  if (!opened) return fail(opened.error());
  Result<Routes> routes = Routes::open();
  if (!routes) return fail(routes.error());
  auto transport = std::make_shared<Transport>(loop, xdp, std::move(opened->channel), std::move(guard),
                                               Wire{std::move(opened->egress), *std::move(routes)});
  auto ingress =
      Ingress::open(std::move(opened->ring), std::bind_front(&Transport::on_packet, transport.get()));
  if (!ingress) return fail(ingress.error());
  transport->ingress_ = *std::move(ingress);
  Result<RedundantAcks> redundant_acks = RedundantAcks::open(opened->redundant_acks);
  if (!redundant_acks) return fail(redundant_acks.error());
  transport->redundant_acks_ = *std::move(redundant_acks);
  return transport;
}

Transport::Transport(Loop& loop, const Xdp& xdp, BrokerChannel broker, std::shared_ptr<ResetGuard> guard,
                     Wire wire)
    : loop_(loop), xdp_(xdp), broker_(std::move(broker)), guard_(std::move(guard)), wire_(std::move(wire)) {}

Transport::Outcome Transport::take_over(const Socket& socket, std::unique_ptr<Stream>& stream,
                                        OnEvents on_events) {
  const std::optional<RecordLayer*> tls = stream->record_layer();
  if (!tls) return Outcome::kNever;
  if (!breaker_.admits() || stream->unsent() > 0 || socket.undelivered() > 0 || has_unread_input(socket))
    return Outcome::kNotNow;
  const std::optional<Candidate> candidate = examine(socket);
  const std::optional<Route> route = candidate ? wire_.routes.find(candidate->flow) : std::nullopt;
  if (!route) return Outcome::kNever;
  if (std::ranges::count(xdp_.cards(), candidate->arrives_by, &Card::index) == 0) {
    unnamed_device_ = candidate->arrives_by;
    return Outcome::kNever;
  }
  if (!has_free_slot()) return Outcome::kNever;

  // Read first, so that our timestamps never lag the kernel's.
  const Instant now = loop_.now();
  using Verdict = BrokerAnswer::Verdict;
  const auto [verdict, handover] = broker_.take(socket, free_.back());
  lacks_conntrack_ = verdict == Verdict::kLacksConntrack;
  lacks_broker_ = !broker_.answers();
  if (verdict == Verdict::kLate) {
    // It may yet be frozen, so the viewer must connect again.
    broker_.thaw(socket);
    broker_.flush();
    socket.discard_on_close();
    socket.close_output();
  }
  if (verdict != Verdict::kTaken) return verdict == Verdict::kNotNow ? Outcome::kNotNow : Outcome::kNever;
  unnamed_device_ = 0;
  const std::uint32_t index = free_.back();
  free_.pop_back();
  Slot& slot = slots_[index];
  *slot.entry = {.flow = candidate->flow, .route = *route};
  slot.hash = RedundantAcks::hash_of(candidate->flow);
  slot.endpoint = std::make_unique<Endpoint>(wire_, *slot.entry, handover, *tls, std::move(on_events), now);
  stream = make_direct_stream(*this, index, std::move(stream), socket.counters(), begin_trial(index, socket));
  if (!ticker_) ticker_ = loop_.after(kTick, [this] { tick(); });
  return Outcome::kTaken;
}

Handle Transport::begin_trial(std::uint32_t slot, const Socket& socket) {
  const auto judge = [this, slot] {
    const tcp::Connection& tcp = endpoint(slot).tcp();
    if (tcp.acknowledged() > 0) return Breaker::Verdict::kAnswered;
    return tcp.counters(now()).timeouts >= kTimeoutsOfSilence ? Breaker::Verdict::kSilent
                                                              : Breaker::Verdict::kNotYet;
  };
  // Our reset may not arrive either, so the kernel sends one too. The viewer then connects again.
  const auto give_up = [this, slot, &socket] {
    broker_.thaw(socket);
    socket.discard_on_close();
    endpoint(slot).tcp().reset(now());
    run(slot);
  };
  return breaker_.watch({judge, give_up});
}

std::string Transport::obstacle() const {
  if (breaker_.has_tripped()) return "viewers do not answer what it sends, so it only tries one now and then";
  if (lacks_broker_) return std::string(kBrokerIsSilent);
  if (lacks_conntrack_)
    return "it cannot remove connections from the firewall's table, so load the module nf_conntrack_netlink";
  std::array<char, IF_NAMESIZE> name{};
  if (const int device = unnamed_device_; device != 0 && if_indextoname(device, name.data()) != nullptr)
    return fmt::format("viewers arrive by {}, so name that in `network_cards`", name.data());
  return "";
}

bool Transport::has_free_slot() {
  if (!free_.empty()) return true;
  ResetGuard::Entry* const entry = guard_->allocate();
  if (entry == nullptr) return false;
  free_.push_back(slots_.size());
  slots_.push_back({.entry = entry});
  return true;
}

void Transport::run(std::uint32_t slot) {
  Slot& own = slots_[slot];
  own.acks.give_to(own.endpoint->tcp());
  own.due = own.endpoint->run(loop_.now()).value_or(Instant::max());
  own.acks.begin(own.endpoint->tcp());
  redundant_acks_.set(own.hash, own.acks.redundant());
  if (!own.endpoint->can_be_removed()) return set_alarm(slot);
  broker_.release(slot);
  own = {.entry = own.entry};
  free_.push_back(slot);
}

// Most acknowledgements only put a timeout off. The old alarm then stays, and sets the next when it rings.
void Transport::set_alarm(std::uint32_t slot) {
  Slot& own = slots_[slot];
  if (own.due >= own.alarm) return;
  own.alarm = own.due;
  alarms_.emplace(own.due, slot);
}

void Transport::on_packet(std::uint32_t slot, std::string_view packet, Instant arrived) {
  // Just after a restart, it may be one of the former loop's.
  if (slot >= slots_.size() || !slots_[slot].endpoint) return;
  Slot& own = slots_[slot];
  if (const std::optional<tcp::Incoming> incoming = tcp::parse_ip(packet)) {
    const std::optional<tcp::Segment> segment = tcp::parse_segment(incoming->tcp);
    if (!segment || !tcp::has_valid_checksum(*incoming)) return;
    // Both of its sequence numbers must fit, which rules out the slot's former connection.
    if (own.acks.add(*segment, arrived)) {
      redundant_acks_.set(own.hash, own.acks.redundant());
      if (own.acks.is_due()) make_ready(slot);
      return;
    }
    own.acks.give_to(own.endpoint->tcp());
    own.endpoint->receive(incoming->flow, *segment, arrived);
  } else if (const std::optional<tcp::TooBig> too_big = tcp::parse_too_big(packet)) {
    own.acks.give_to(own.endpoint->tcp());
    own.endpoint->receive(*too_big);
  }
  make_ready(slot);
}

void Transport::make_ready(std::uint32_t slot) {
  if (!std::exchange(slots_[slot].is_ready, true)) ready_.push_back(slot);
}

// A connection's state has left the cache since it last ran. It is fetched while those before it run: first
// the endpoint, and then what that points to.
void Transport::run_ready() {
  const auto ready = [this](std::size_t place) { return place < ready_.size() ? &slots_[ready_[place]] : nullptr; };
  const bool on = xv() & 16;
  for (std::size_t place = 0; place < ready_.size() + 2; ++place) {
    if (const Slot* later = ready(place); on && later) {
      prefetch(later, sizeof *later);
      prefetch(later->endpoint.get(), sizeof(Endpoint));
    }
    if (const Slot* next = ready(place - 1); on && next) { next->endpoint->prefetch(); redundant_acks_.prefetch(next->hash); }
    if (Slot* own = ready(place - 2)) {
      own->is_ready = false;
      run(ready_[place - 2]);
    }
  }
  ready_.clear();
}

void Transport::tick() {
  const Instant began = loop_.now();
  ingress_->poll();
  while (!alarms_.empty() && alarms_.top().first <= began) {
    const auto [time, slot] = alarms_.top();
    alarms_.pop();
    if (slots_[slot].alarm != time) continue;
    slots_[slot].alarm = Instant::max();
    slots_[slot].due <= began ? make_ready(slot) : set_alarm(slot);
  }
  run_ready();
  const bool is_idle = broker_.flush() && free_.size() == slots_.size();
  ticker_ = is_idle ? nullptr : loop_.after(began + kTick - loop_.now(), [this] { tick(); });
}

}  // namespace tidewave::net::direct
