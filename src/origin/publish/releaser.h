// Decides when published slots are released for listing (timeline/release.h). Every origin keeps the times,
// and the leader acts.
//
// A site gets a slot when one of its relays vouches for it, and otherwise when it is `release_within` old.
// One that has said nothing lately is not waited for. One entry serves all the sites that are ready. That is
// the entry that publishes the slot, for the sites that have fetched it on its announcement or do not watch
// it.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <list>

#include "cache/replication/ready.h"
#include "origin/consensus/replica.h"
#include "origin/publish/announcer.h"
#include "origin/settings.h"

namespace tidewave::origin {

class Releaser {
 public:
  Releaser(Scheduler& scheduler, const CommittedLog& log, Replica& replica, const Settings& settings,
           const Announcer& announcer)
      : scheduler_(scheduler), log_(log), replica_(replica), settings_(settings), announcer_(announcer) {
    follow();
  }

  // Call whenever the log has grown.
  void follow();
  void hear(const std::string& site, const cache::Ready& ready);
  // Call for each entry that this origin decides on. Gives the release that it is to carry.
  std::optional<timeline::Release> release_with(const timeline::State& before, const timeline::State& draft);

 private:
  // A slot that an entry adds.
  struct NewSlot {
    cache::ChannelMask channel = 0;
    Announcer::Serials serials{};
  };
  using NewSlots = std::vector<NewSlot>;
  struct Commit {
    Position position = 0;
    Instant at;
    std::optional<NewSlots> slots;  // Only a leader that hears a site looks for them.
  };
  struct Site {
    cache::Ready ready;
    Instant heard_at;
    Position due = 0;  // As due() last found. It may be an entry that is still under way.
  };

  void tick();
  // Both give the time until the next tick.
  Duration act_as_leader();
  Duration act_as_follower();
  // `numbered` gives the sites' numbers.
  timeline::Release due(const timeline::Releases& numbered, const timeline::Releases& expected);
  NewSlots new_slots(const timeline::State& before, const timeline::State& after) const;
  static bool has_all(const cache::Foresight& site, const NewSlots& slots);
  static Position foreseen(const cache::Foresight& site, Position through, const std::deque<Commit>& entries);
  const timeline::State& newest() const { return proposals_.empty() ? log_.state() : proposed_; }
  bool uses_foresight() const { return !sites_.empty() && log_.state().level() >= kLevelThree; }
  void start_ticking();
  Position due_to_unheard_sites() const;
  void submit(const timeline::Release& change);
  Position committed_by(Instant time) const;

  Scheduler& scheduler_;
  const CommittedLog& log_;
  Replica& replica_;
  const Settings& settings_;
  const Announcer& announcer_;
  timeline::State followed_;
  std::deque<Commit> commits_;
  std::deque<Commit> proposals_;  // The leader's entries that are under way,
  timeline::State proposed_;      // and what they lead to.
  Instant next_ride_ = Instant::min();
  boost::unordered_flat_map<std::string, Site> sites_;
  bool is_ticking_ = false;
  std::list<timeline::Release> unanswered_;
  std::optional<timeline::Release> left_to_leader_;  // At the last tick.
  Handle tick_;
};

}  // namespace tidewave::origin
