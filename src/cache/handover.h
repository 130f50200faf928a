// What an edge does when its fills from the shields fall behind. It cannot tell its own trouble from a full
// link that its site shares, so it has the next edges of its cell poll the same shields. The first to meet no
// queue is then asked to fetch a sample, since a window that works keeps the queue short on a full link too.
//
//   It comes in time:  the trouble is this edge's own. For a while it fills from that helper, and is nobody's
//   relay. Otherwise:         a second copy would only slow the first, and the site must be lowered.
//
// Belongs to one loop.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "cache/cell.h"
#include "cache/path_probe.h"

namespace tidewave::cache {

class Handover {
 public:
  // `changed` is called when helper() has.
  Handover(Scheduler& scheduler, Transport& transport, std::function<void()> changed)
      : scheduler_(scheduler), transport_(transport), changed_(std::move(changed)) {}

  // Call for as long as the fills are behind.
  void falls_behind(const Cell& cell, const ProbeRequest& request);
  // Call when they are not. An answer could then show a free way just because the fills are done.
  void keeps_up();
  void reconfigure(const Cell& cell);

  const std::optional<Member>& helper() const { return helper_; }
  // Whether no neighbour has lately found a better way.
  bool link_is_shared() const { return scheduler_.now() < shared_until_; }

 private:
  void ask(const Member& neighbour, const ProbeRequest& request);
  void on_answer(Member neighbour, ProbeRequest request, const Result<http::Response>& response);
  void find_link_shared();
  void set_helper(std::optional<Member> helper);

  Scheduler& scheduler_;
  Transport& transport_;
  std::function<void()> changed_;
  std::vector<Handle> probes_;
  std::size_t unanswered_ = 0;
  Handle last_call_;  // For the other answers, once one neighbour has met a queue.
  Instant shared_until_ = Instant::min();
  Instant next_probe_ = Instant::min();
  std::optional<Member> helper_;
  Handle helper_timer_;
};

}  // namespace tidewave::cache
