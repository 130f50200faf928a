// Orders the newcomers of a full edge or router: by the `tier` of their access tokens, and then by their
// arrival, which a ticket proves. See journal/queue.md.
//
// Belongs to one loop. The loops share the Balancer's waiting list.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/metrics.h"
#include "base/node.h"
#include "base/ports.h"
#include "edge/redirect/balancer.h"
#include "edge/redirect/join.h"
#include "overload/admission/session_table.h"

namespace tidewave::edge {

class Queue {
 public:
  Queue(Scheduler& loop, Balancer& balancer, std::shared_ptr<const Configuration> configuration);

  void reconfigure(std::shared_ptr<const Configuration> configuration);

  QueuePlace read_place(const http::Request& request, std::string_view channel) const;
  // Makes it a new arrival if its ticket is another account's.
  void check_owner(Join& join) const;

  enum class Standing : std::uint8_t {
    kMayGo,
    kMayWait,  // Those who are ahead of it take this router's share of the places, but not all of them.
    kBehind,
  };
  // Call it before each try for a place. An edge gives its `own` sessions.
  Standing standing_of(Join& join, const overload::SessionTable* own = nullptr);
  // Its request is being held for a place.
  void hold(Join& join);
  // It has been given one, here or by a redirect.
  void serve(const Join& join, bool is_elsewhere);
  // The header lines of its refusal. `retry_after` is for one who may never come back.
  std::string refuse(const Join& join, Duration retry_after);

 private:
  overload::Waiter waiter_of(const Join& join) const;
  QueueTicket new_ticket() const;
  bool is_behind_at_routers(const Join& join, const overload::SessionTable& own) const;

  Scheduler& loop_;
  Balancer& balancer_;
  std::shared_ptr<const Configuration> configuration_;
  QueueTickets tickets_;
};

// For a router to tell the edges: the first tier and time of arrival for which its queue leaves no place.
std::vector<overload::Cutoff> find_cutoffs(Balancer& balancer, Instant now);

// How many are waiting, for an operator: "queued", and "queued_tier:N" for each tier above 0 that has any.
void add_queue_figures(overload::WaitingList& list, Instant now, NodeStatus::Figures& figures);
void set_queue_gauge(overload::WaitingList& list, Instant now, metrics::Registry& registry);

}  // namespace tidewave::edge
