// The refresh queries that a cache has open at one parent.
//
// Queries overlap, so a lost or slow one does not hold up the next. A parent that has stopped answering is
// asked less often, which bounds the connections spent on it. Belongs to one loop.
#pragma once

#include <functional>
#include <map>

#include "cache/replication/refresh.h"

namespace tidewave::cache {

class Poller {
 public:
  // `sent` was read before the query left.
  using Done = std::function<void(Result<Reply> reply, Instant sent)>;

  Poller(Scheduler& scheduler, Transport& transport, Member parent)
      : scheduler_(scheduler), transport_(transport), parent_(std::move(parent)) {}
  Poller(const Poller&) = delete;
  Poller& operator=(const Poller&) = delete;

  const Member& parent() const { return parent_; }
  // Whether it has lately given any answer, of use or not.
  bool answering(Instant now) const { return now < answered_at_ + kAnswerCountsFor; }

  // When it last did.
  Instant answered_at() const { return answered_at_; }

  // Sends `query`, made by to_call(), unless too many are open. Says whether it did: only then is `done`
  // called.
  bool ask(Call query, Done done);

 private:
  // Queries may overlap for this long after an answer. Each open query takes a connection, and more
  // handshakes do not help a parent that is too busy to answer one.
  static constexpr Duration kAnswerCountsFor = 1s;

  Scheduler& scheduler_;
  Transport& transport_;
  Member parent_;
  std::map<std::uint64_t, Handle> open_;
  std::uint64_t asked_ = 0;
  Instant last_sent_;
  Instant answered_at_ = Instant::min();
};

}  // namespace tidewave::cache
