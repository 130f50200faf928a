// Our end of one direct connection: joins the TCP state machine to its bytes and to the wire.
#pragma once

#include <functional>

#include "net/direct/egress.h"
#include "net/direct/pinned_stream.h"
#include "net/direct/reset_guard.h"
#include "net/direct/tcp/connection.h"

namespace tidewave::net::direct {

// Told of readiness, as EPOLLIN and its like. It must not call back.
using OnEvents = std::function<void(std::uint32_t epoll_events)>;

constexpr Duration kTick = 1ms;

// What the endpoints of a loop share.
struct Wire {
  Egress egress;
  Routes routes;
};

class Endpoint final : private tcp::Owner {
 public:
  // `entry` holds its flow and route.
  Endpoint(Wire& wire, ResetGuard::Entry& entry, const tcp::Handover& handover, RecordLayer* tls,
           OnEvents on_events, Instant now);
  Endpoint(const Endpoint&) = delete;
  ~Endpoint() override { entry_.is_open = false; }

  tcp::Connection& tcp() { return tcp_; }
  PinnedStream& output() { return output_; }

  // These ignore what is another connection's.
  void receive(const tcp::Flow& flow, const tcp::Segment& segment, Instant arrived);
  void receive(const tcp::TooBig& too_big);
  // What run() will need from outside this object.
  void prefetch() const;
  // Sends what is due, reports events, and gives the time to run again.
  std::optional<Instant> run(Instant now);

  // Whether it takes more output. If not, EPOLLOUT follows when it does.
  bool ask_for_room();
  // Whether replies are unacknowledged. If so, EPOLLOUT follows when none are.
  bool ask_if_delivering();
  std::size_t undelivered() const;
  // Nothing more can be sent or received.
  bool has_ended() const { return tcp_.state() != tcp::State::kOpen; }

  // Its user is gone. It ends in order if all replies are acknowledged, and otherwise with a reset.
  void close(Instant now);
  bool can_be_removed() const { return close_by_ && has_ended(); }

 private:
  std::uint64_t unsent() override { return output_.end() - tcp_.sent(); }
  std::size_t send(const tcp::Segment& header, std::uint64_t offset, std::size_t size) override;
  bool has_room() const;
  void follow_route(Instant now);
  void report_events();

  Wire& wire_;
  ResetGuard::Entry& entry_;
  OnEvents on_events_;
  std::optional<Instant> close_by_;
  std::uint32_t timeouts_seen_ = 0;
  bool has_resent_ = false;
  bool has_new_input_ = false;
  bool is_broken_ = false;
  bool wants_room_ = false;
  bool wants_delivery_ = false;
  bool reported_fin_ = false;
  bool reported_end_ = false;
  PinnedStream output_;
  tcp::Connection tcp_;
};

}  // namespace tidewave::net::direct
