// Overload control on one of an edge's loops: measures what it serves, and keeps to the controller's rates.
//
// What a session takes beyond its share is answered only as capacity is spare. On a full link or processor,
// segments wait in order of need, and playlists pass them. Belongs to its loop.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <vector>

#include "overload/admission/delivery_sampler.h"
#include "overload/pacing/rate_limiter.h"
#include "overload/pacing/slicer.h"

namespace tidewave::overload {

class LoopControl {
 public:
  // `count_ready` gives the connections that wait for their turn on the loop.
  LoopControl(Scheduler& loop, SessionTable& sessions, FairShare& shares,
              std::function<std::size_t()> count_ready);

  // Call one of these three for each request. The first two say whether it is within a share.
  // A master frees the place of its connection's session, unless it `names_what_it_leaves`: that place is
  // handed on to its new session later.
  bool charge_master(const http::Responder& responder, Instant now, bool names_what_it_leaves = false);
  bool charge_request(const http::Responder& responder, SessionId session, Instant now);
  Grant charge_segment(const http::Responder& responder, SessionId session, Subscriber subscriber,
                       const Segment& segment, Instant now);

  // Call when its master has been given a place.
  void note_booking(const http::Responder& responder, SessionId session);

  // For a request beyond a share: says whether it may be answered now. If not, call await_spare().
  bool take_spare(double bytes, Instant now);
  void await_spare(const http::Responder& responder, double bytes, std::function<void()> answer, Instant now);

  // Call just before sending a segment. Says whether it will wait for the link.
  bool sending(const http::Responder& responder, const http::Response& response, const Grant& grant,
               Instant arrived, Instant now);
  // In place of sending(), for a reply that the caller lets go slowly, so that its delivery says nothing of
  // the link. False while others wait for the link or the processor.
  bool begin_throttled(const http::Responder& responder, double bytes, const Grant& grant, Instant now);
  // For bytes that leave without being sampled.
  void count_released(double bytes);

  void note(const SessionActivity& activity) { activities_.push_back(activity); }
  void on_closed(http::ConnectionState& state, Instant now);

  void apply(const Rates& rates);
  Usage tick(const LoopTotals& totals, Instant now);
  std::size_t waiting() const { return turns_.waiting() + pacer_.waiting() + waiting_for_spare(); }

 private:
  struct Reply {
    http::Responder responder;
    double bytes = 0;
    std::size_t head_size = 0;
    Grant grant;
    Instant arrived;
  };

  // Holds the reply back, until the limiter calls `release`.
  static void hold(RateLimiter& limiter, const Reply& reply, double cost, Instant deadline,
                   std::function<void()> release);
  void hold_for_link(const Reply& reply);
  void let_go(const Reply& reply);
  Connection& carry(const http::Responder& responder, SessionId session, Instant now);
  void vacate(Connection& connection, Instant now);
  void count_segment(double bytes, const Grant& grant);
  void count_excess(double bytes);
  std::size_t waiting_for_spare() const { return spare_.waiting() + spare_link_.waiting(); }
  void flush_activity(Instant now);

  SessionTable& sessions_;
  FairShare& shares_;
  boost::unordered_flat_map<SessionId, std::uint32_t> connections_of_;  // By their first session.
  DeliverySampler sampler_;
  std::size_t least_ready_ = 0;
  RateLimiter turns_;  // Of the processor.
  RateLimiter pacer_;  // Of the link.
  Slicer slicer_;
  RateLimiter spare_;
  RateLimiter spare_link_;  // Then this, if the reply has a size.
  // Their queues are in order of a clock that counts bytes: where that stands, and each session's last turn.
  Instant spare_turn_;
  std::map<std::pair<SessionId, bool>, Instant> spare_turns_;
  std::vector<SessionActivity> activities_;
  Usage usage_;
  Instant ticked_at_;
};

}  // namespace tidewave::overload
