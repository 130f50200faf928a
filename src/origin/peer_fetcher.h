// Gets an object that this origin lacks from the other two. One origin's "not found" is never believed.
//
// Invariant: an object has at most one fetch, and each waiter is answered exactly once.
#pragma once

#include <map>

#include "origin/object_store.h"
#include "origin/peers.h"

namespace tidewave::origin {

class PeerFetcher {
 public:
  PeerFetcher(Scheduler& scheduler, Transport& transport, const Peers& peers)
      : scheduler_(scheduler), transport_(transport), peers_(peers) {}

  // `urgent`: a playing viewer may be waiting, so the peers read at once and a slow one is bypassed sooner.
  void fetch(const Digest& digest, bool urgent, Found found);

 private:
  struct Fetch {
    bool urgent = false;
    std::array<std::size_t, 2> order{};
    std::vector<Found> waiters;
    std::vector<Handle> calls;
    std::size_t failures = 0;
    Handle hedge;
  };

  void ask_next(const Digest& digest);
  void answered(const Digest& digest, const Result<http::Response>& reply);

  Scheduler& scheduler_;
  Transport& transport_;
  const Peers& peers_;
  std::map<Digest, Fetch> fetches_;
};

}  // namespace tidewave::origin
