// A cache's link to one parent: sends it probes, and dates the marks in its frames on this node's clock.
//
// A parent that is followed gets a stream. Any other probe is a call of its own, with one frame in reply, so
// that a search among many parents uses up no connections. So is a probe of a parent whose stream has fallen
// silent, since TCP takes long to notice that a path is mended. A parent that does not answer is probed less
// often. Belongs to one loop.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "base/freeze_watch.h"
#include "cache/replication/refresh.h"

namespace tidewave::cache {

struct Frame {
  Reply reply;
  Instant marked_at;  // The parent's mark was made at this time or later.
  Instant received;
  timeline::Position known = 0;  // This cache had at least this much before the mark was made.
  // The rest is about the probe that it echoes.
  Duration round_trip{};  // Without the time at the parent.
  bool is_first_echo = false;
  // When the newest probe left that reached the parent before its FreshnessMark::proven. Zero if none did.
  Instant proven;
  Instant asked;  // When the probe that it echoes left.
};

class Subscription {
 public:
  using Heard = std::function<void(const Result<Frame>& frame)>;

  Subscription(Scheduler& scheduler, Transport& transport, Member parent, Heard heard)
      : scheduler_(scheduler), transport_(transport), parent_(std::move(parent)), heard_(std::move(heard)) {}
  Subscription(const Subscription&) = delete;
  Subscription& operator=(const Subscription&) = delete;

  const Member& parent() const { return parent_; }
  // Whether it has lately given any answer to a probe, of use or not.
  bool answering(Instant now) const { return now < answered_at_ + kAnswerCountsFor; }
  // When it last did.
  Instant answered_at() const { return answered_at_; }
  // By the last probe.
  bool was_asked_for_backlog() const { return wanted_backlog_; }

  // Sends `query`, unless too many probes are unanswered, and says whether it did. With `follow`, frames go
  // on coming for as long as probes are sent.
  bool probe(Query query, bool follow);
  // Ends the stream, and drops what is under way in it.
  void hang_up() { stream_.reset(); }

 private:
  // Calls may overlap for this long after an answer. Each takes a connection, and more handshakes do not help
  // a parent that is too busy to answer one.
  static constexpr Duration kAnswerCountsFor = 1s;

  struct Probe {
    std::uint64_t number = 0;
    Instant sent;  // Read before it left.
    timeline::Position known = 0;
    bool is_echoed = false;
  };
  struct Arrival {
    Instant sent;
    Duration reached{};  // By the parent's clock.
  };
  struct Stream {
    std::deque<Probe> probes;  // From the last that was echoed. Never empty.
    Instant heard_at;
    Call::Writer write;  // Set once the parent has accepted.
    Handle call;
    Update last;  // Without its entries.
  };

  bool has_live_stream(Instant now) const;
  bool may_call(Instant now) const;
  void call(Call call, const Probe& probe);
  void offer_stream(Call call, const Probe& probe);
  void on_message(const Bytes& message);
  void on_reply(const Result<http::Response>& response, Probe probe);
  Instant proven_by(const Reply& reply, const Probe& echoed) const;
  void deliver(Reply reply, Probe& probe);

  Scheduler& scheduler_;
  Transport& transport_;
  Member parent_;
  Heard heard_;
  FreezeWatch freezes_{scheduler_};
  std::unique_ptr<Stream> stream_;
  std::map<std::uint64_t, Handle> calls_;  // By the probe's number.
  std::deque<Arrival> arrivals_;           // Of the probes that were last echoed.
  std::uint64_t probes_ = 0;
  Instant last_sent_;
  bool wanted_backlog_ = false;
  Instant answered_at_ = Instant::min();
};

}  // namespace tidewave::cache
