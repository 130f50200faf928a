// The refresh queries that a cache has open at one parent.
//
// Queries overlap, so a lost or slow one does not hold up the next. A parent that has stopped answering is
// asked less often, which bounds the connections spent on it.
//
// Overlapping queries fetch the same entries. So while a large reply is slow but moves, it is the only one,
// and it gets more time. Belongs to one loop.
#pragma once

#include <functional>
#include <map>

#include "cache/refresh.h"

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

  // How many bytes of such a reply have come. Zero if none is coming.
  std::size_t backlog(Instant now) const;
  // Whether a query is open that is too young to be called slow.
  bool is_awaited(Instant now) const;
  // Drops every open query.
  void hang_up() { open_.clear(); }

  // Sends `query`, made by to_call(), unless too many are open. Says whether it did: only then is `done`
  // called, unless the query is dropped for one that fetches the same entries.
  bool ask(Call query, Done done);

 private:
  // Queries may overlap for this long after an answer. Each open query takes a connection, and more
  // handshakes do not help a parent that is too busy to answer one.
  static constexpr Duration kAnswerCountsFor = 1s;

  struct Open {
    Done done;
    Instant sent;
    std::size_t received = 0;
    Instant moved_at;
    Handle timer;
    Handle call;
  };

  bool is_large(std::uint64_t id) const;
  bool is_backlog(std::uint64_t id, Instant now) const;
  void on_progress(std::uint64_t id, std::size_t received);
  void check_time(std::uint64_t id);
  void finish(std::uint64_t id, const Result<http::Response>& response);

  Scheduler& scheduler_;
  Transport& transport_;
  Member parent_;
  std::map<std::uint64_t, Open> open_;
  std::uint64_t asked_ = 0;
  std::uint64_t answered_ = 0;  // The newest.
  Instant last_sent_;
  Instant answered_at_ = Instant::min();
};

}  // namespace tidewave::cache
