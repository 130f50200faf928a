// Answers other caches' fills from a Filler: at a shield, and at an edge that fetches for its cell.
//
// Invariant: every fill gets some answer within about kLongestHold. Belongs to one loop.
#pragma once

#include <functional>
#include <map>

#include "base/parked.h"
#include "cache/fetch/complaints.h"
#include "cache/fetch/filler.h"
#include "cache/fetch/send_window.h"

namespace tidewave::cache {

class FillServer {
 public:
  struct Owner {
    std::function<const timeline::State&()> state;
    // Whether it is too far behind the timeline to help.
    std::function<bool()> cut_off;
    // Told that somebody has seen further.
    std::function<void()> hurry = [] {};
    // For an object that it has: whether to send kSpareFetchHeader.
    std::function<bool(const Digest&)> has_spare_fetch = [](const Digest&) { return false; };
    // None while it is not to be fetched.
    std::function<std::optional<ObjectRef>(const ShieldFill&)> find_announced = [](const ShieldFill&) {
      return std::nullopt;
    };
  };

  FillServer(Scheduler& scheduler, metrics::Registry& metrics, Filler& filler, Owner owner);

  void serve(const Caller& caller, ShieldFill fill, http::Responder responder);
  // Call when the state has moved, or more is announced.
  void on_advanced();

 private:
  // A fill that has not been answered yet.
  struct Request {
    ShieldFill fill;
    http::Responder responder;
  };
  struct Held {
    http::Parked<Request> request;
    Instant since;
  };
  using HeldId = std::uint64_t;

  // Without fetching a page.
  std::optional<ObjectRef> find(const ShieldFill& fill);
  http::Response with_body(const VerifiedBody& verified, std::optional<ByteRange> range,
                           const http::Responder& to);
  // Null once it has been answered or abandoned.
  std::shared_ptr<Request> request_of(HeldId id) const;
  void look_up(HeldId id);
  void fetch(HeldId id, const std::optional<ObjectRef>& ref);
  void refuse(HeldId id, const Error& error);
  void answer(HeldId id, http::Response response);
  void expire_held();

  Scheduler& scheduler_;
  Filler& filler_;
  Owner owner_;
  PageReader pages_;
  metrics::Counter& requests_;
  metrics::Counter& bytes_;

  Complaints complaints_;
  SendWindow window_;
  std::map<HeldId, Held> held_;  // The oldest first.
  HeldId last_held_ = 0;
  std::multimap<timeline::Position, HeldId> ahead_;  // Fills that name a position not reached yet.
  std::vector<HeldId> unannounced_;
  Handle expiry_timer_;
};

// The answer of a cache that has no recent refresh.
http::Response cut_off_response();

}  // namespace tidewave::cache
