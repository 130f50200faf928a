// What an edge does when its fills from the shields fall behind. It cannot tell its own trouble from a full
// link that its site shares, so it has the edges behind it in its cell poll the shields that it is waiting
// for. One that meets no queue at some shield is then asked to fetch a sample there, since a window that
// works keeps the queue short on a full link too.
//
//   The sample comes in time: the trouble is this edge's own. For a while it fills from that helper, and is
//   nobody's relay.
//   Most neighbours fail, or two that take samples do: a second copy would only slow the first, and the site
//   must be lowered. Neither: nothing is known, since it is a bad link of its own that loses answers. It asks
//   again.
//
// Belongs to one loop.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "cache/fetch/path_probe.h"
#include "cache/topology/cell.h"

namespace tidewave::cache {

class Handover {
 public:
  // `changed` is called when helper() has.
  Handover(Scheduler& scheduler, Transport& transport, std::function<void()> changed)
      : scheduler_(scheduler), transport_(transport), changed_(std::move(changed)) {}

  // Call for as long as the fills are behind. Unless that `looks_full` throughout an inquiry, it can only
  // lead to a handover.
  void falls_behind(const ProbeRequest& request, bool looks_full);
  // Call when they are not. An answer could then show a free way just because the fills are done.
  void keeps_up() { inquiry_.reset(); }
  // Its helper does no better.
  void take_back() { set_helper(std::nullopt); }
  // This edge has been polled by that one.
  void hear_from(std::string_view edge);
  void reconfigure(const Cell& cell);

  const std::optional<Member>& helper() const { return helper_; }
  // Whether its neighbours have lately tried, and done no better.
  bool link_is_shared() const { return scheduler_.now() < shared_until_; }
  // Whether it has lately asked in vain, and no neighbour seems to run.
  bool has_no_witness() const { return scheduler_.now() < unanswered_until_ && witnesses() == 0; }

 private:
  struct Neighbour {
    Member member;
    Instant heard_at = Instant::min();
  };
  // It is repeated until it is answered, since the link that is in doubt may lose it or the answer.
  struct Question {
    Address to;
    Call call;
    Transport::Done done;
    std::vector<Handle> calls;
    Handle repeat;
  };
  struct Inquiry {
    ProbeRequest request;
    bool looks_full = false;
    std::deque<Question> questions;
    std::size_t unanswered = 0;
    std::size_t refusals = 0;
    std::set<std::string> failed_samplers;
    std::deque<std::pair<Member, Address>> unqueued;  // With the shield. The first is taking the sample.
    Handle last_call;                                 // For the other answers, once most have failed.
  };

  std::size_t witnesses() const;
  void ask(const Member& neighbour, ProbeRequest request, Transport::Done done);
  void send(Question& question, Duration repeat_after);
  void on_polled(const Member& neighbour, const Result<http::Response>& response);
  void ask_for_sample();
  void on_sampled(const Result<http::Response>& response);
  void weigh_answers();
  void conclude(Instant& holds_until, Duration rest);
  void set_helper(std::optional<Member> helper);

  Scheduler& scheduler_;
  Transport& transport_;
  std::function<void()> changed_;
  std::vector<Neighbour> behind_;
  std::optional<Inquiry> inquiry_;
  Instant shared_until_ = Instant::min();
  Instant unanswered_until_ = Instant::min();
  Instant next_inquiry_ = Instant::min();
  Instant next_verdict_ = Instant::min();  // Sooner, if the last inquiry did not count.
  std::optional<Member> helper_;
  Handle helper_timer_;
};

}  // namespace tidewave::cache
