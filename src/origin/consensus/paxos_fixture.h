// A model of the origins' agreement, which fails the running test if two entries are chosen for one position.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>
#include <memory>
#include <random>

#include "origin/consensus/paxos.h"
#include "origin/consensus/rejoin.h"

namespace tidewave::origin {

// Three origins' Paxos under an adversary who picks every step, with no timing to protect them.
class PaxosModel {
 public:
  using Log = std::vector<std::string>;

  // `with_batches`: half of the states come without their proposals.
  PaxosModel(std::uint64_t seed, bool with_batches) : random_(seed), with_batches_(with_batches) {
    for (std::size_t at = 0; at < kOrigins; ++at) restart(at);
  }

  const Log& chosen() const { return chosen_; }
  std::size_t lone_starts() const { return lone_starts_; }
  std::size_t chosen_from_pipelines() const {
    return std::ranges::count_if(chosen_, [this](const std::string& one) { return follows_.contains(one); });
  }
  void allow_pipelines() { with_pipelines_ = true; }

  void step() {
    const std::size_t at = random_() % kOrigins;
    const std::size_t peer = (at + 1 + random_() % 2) % kOrigins;
    if (one_in(60)) change_weather();
    if (one_in(eagerness_)) campaign(at);
    if (one_in(300)) restart(at);
    if (one_in(200)) lose_disk(at);
    if (one_in(2)) adopt(at, peer);
    if (one_in(2)) send(at, peer);
    if (members_[at].hears[peer]) deliver(peer, at);
    if (members_[at].disk_works) write(at);
    act(at);
    if (with_pipelines_) check_marks(at);
  }

  // Also sets origins aside and takes them back. Two often work well together, while the third hears little.
  void step_with_seats() {
    with_seats_ = true;
    const std::size_t at = random_() % kOrigins;
    const std::size_t peer = (at + 1 + random_() % 2) % kOrigins;
    if (one_in(spell_)) one_in(5) ? change_weather() : shun_one();
    if (one_in(at == shunned_ ? 10 : 4 * eagerness_)) campaign(at);
    if (one_in(600)) restart(at);
    if (at != shunned_ && one_in(members_[at].paxos->seats().aside ? 40 : 300)) lose_disk(at);
    if (one_in(2)) send(at, peer);
    if (members_[at].hears[peer]) {
      adopt(at, peer);
      deliver(peer, at);
    }
    if (members_[at].disk_works) write(at);
    act(at);
    check_marks(at);
  }

  // For scripts, in which each step is stored at once.
  Paxos& paxos(std::size_t at) { return *members_[at].paxos; }
  void tell(std::size_t from, std::size_t to) {
    adopt(from, to);
    adopt(to, from);
    send(from, to);
    deliver(from, to);
    settle(to);
  }
  void take_lead(std::size_t at) {
    campaign(at);
    settle(at);
  }
  void try_to_propose(std::size_t at, std::string entry) {
    if (paxos(at).may_propose()) paxos(at).propose(Bytes(std::move(entry)));
    settle(at);
  }
  void try_to_pipeline(std::size_t at, std::string entry) {
    pipeline(at, std::move(entry));
    settle(at);
  }
  void restart_empty(std::size_t at) {
    members_[at].disks.emplace_back();
    restart(at);
  }

 private:
  struct Image {
    bool whole = false;
    HardState hard_state;
    Log log;
  };
  struct Word {
    Incarnation from;
    Incarnation knows;
    PeerState peer_state;
    Log log;
  };
  struct Member {
    std::unique_ptr<Paxos> paxos;
    Incarnation incarnation = 0;
    std::array<Incarnation, kOrigins> knows{};
    Log log;
    std::vector<Image> disks{Image{}};  // Every state that its disk has had.
    std::optional<Image> writing;
    std::pair<Position, std::size_t>
        mark;  // What it last had accepted as a voter, and how much was chosen then.
    bool lost_disk = false;
    bool disk_works = true;
    bool catches_up = true;
    std::array<bool, kOrigins> hears{};
    std::array<std::deque<Word>, kOrigins> inbox;
  };

  bool one_in(std::uint64_t count) { return random_() % count == 0; }

  void change_weather() {
    for (Member& member : members_) {
      member.disk_works = !one_in(4);
      member.catches_up = one_in(2);
      for (bool& hears : member.hears) hears = !one_in(3);
    }
  }

  void shun_one() {
    if (one_in(4)) shunned_ = random_() % kOrigins;
    const std::size_t contact = random_() % (2 * kOrigins);
    const bool is_heard = !one_in(3);
    for (std::size_t at = 0; at < kOrigins; ++at) {
      Member& member = members_[at];
      member.disk_works = member.catches_up = true;
      for (std::size_t peer = 0; peer < kOrigins; ++peer)
        member.hears[peer] =
            at == shunned_ ? peer == contact : peer != shunned_ || (at == contact && is_heard);
    }
  }

  // Such an entry is "seats", and then the origin that it sets aside or "-".
  static bool changes_seats(std::string_view entry) { return entry.starts_with("seats"); }
  static Seats seats_after(const Log& log) {
    const auto last = std::find_if(log.rbegin(), log.rend(), changes_seats);
    if (last == log.rend()) return {};
    Seats seats{.since = static_cast<Position>(log.rend() - last)};
    if (const char origin = last->at(5); origin != '-') seats.aside = origin - '0';
    return seats;
  }
  static Digest chain_of(const Log& log) { return Digest::of(log.empty() ? "" : log.back()); }
  static void learn(Member& member) {
    member.paxos->learn(member.log.size(), seats_after(member.log), chain_of(member.log));
  }

  // A shield takes any two origins' marks for proof that nothing more was chosen before the earlier of them.
  void check_marks(std::size_t at) {
    if (!members_[at].paxos->voting()) return;
    members_[at].mark = {members_[at].paxos->accepted_position(), chosen_.size()};
    for (const Member& other : members_) {
      if (&other == &members_[at]) continue;
      ASSERT_GE(std::max(members_[at].mark.first, other.mark.first), other.mark.second)
          << "a chosen entry is forgotten";
    }
  }

  void restart(std::size_t at) {
    Member& member = members_[at];
    if (member.writing && one_in(2)) member.disks.push_back(*member.writing);
    member.writing.reset();
    const Image& disk = member.disks.back();
    member.incarnation = random_() | 1;
    member.knows = {};
    member.log = disk.log;
    member.paxos = std::make_unique<Paxos>(
        at, member.incarnation,
        PeerState{disk.whole ? Phase::kStarting : Phase::kBlank, disk.log.size(), disk.hard_state},
        seats_after(disk.log), chain_of(disk.log));
  }

  void lose_disk(std::size_t at) {
    if (std::ranges::any_of(members_, &Member::lost_disk)) return;
    Member& member = members_[at];
    member.writing.reset();
    member.disks.push_back(Image(member.disks[random_() % member.disks.size()]));
    member.lost_disk = true;
    restart(at);
  }

  void adopt(std::size_t at, std::size_t peer) {
    const Incarnation now = members_[peer].incarnation;
    if (std::exchange(members_[at].knows[peer], now) != now) members_[at].paxos->forget(peer);
  }

  void send(std::size_t from, std::size_t to) {
    const Member& sender = members_[from];
    auto& queue = members_[to].inbox[from];
    if (queue.size() == 3) queue.pop_back();
    queue.push_back({sender.incarnation, sender.knows[to], sender.paxos->mine(), sender.log});
  }

  void deliver(std::size_t from, std::size_t to) {
    Member& member = members_[to];
    if (member.inbox[from].empty()) return;
    Word word = std::move(member.inbox[from].front());
    member.inbox[from].pop_front();
    if (word.from != member.knows[from] || word.knows != member.incarnation) return;
    if (member.catches_up && word.log.size() > member.log.size()) {
      member.log = word.log;
      learn(member);
    }
    if (with_batches_ && one_in(2)) word.peer_state.hard_state.proposal = {};
    if (auto& pipeline = word.peer_state.hard_state.pipeline; pipeline && with_batches_) {
      for (Pipeline::Stage& stage : pipeline->stages) stage.entry = one_in(4) ? Bytes() : stage.entry;
    }
    member.paxos->hear(from, word.peer_state);
  }

  void write(std::size_t at) {
    Member& member = members_[at];
    if (const auto written = std::exchange(member.writing, std::nullopt)) {
      member.disks.push_back(*written);
      member.lost_disk = false;
      member.paxos->synced(written->hard_state);
    } else if (member.paxos->voting()) {
      member.writing = Image{true, member.paxos->to_store(), member.log};
    }
  }

  void campaign(std::size_t at) {
    if (members_[at].paxos->voting()) members_[at].paxos->campaign();
  }

  void settle(std::size_t at) {
    conclude(at);
    do write(at);
    while (members_[at].writing);
    conclude(at);
  }

  void conclude(std::size_t at) {
    Member& member = members_[at];
    Paxos& paxos = *member.paxos;
    if (const auto entry = paxos.chosen()) {
      if (member.log.size() == chosen_.size()) chosen_.emplace_back(entry->view());
      ASSERT_EQ(chosen_.at(member.log.size()), entry->view()) << "the log has forked";
      if (const auto base = follows_.find(std::string(entry->view())); base != follows_.end()) {
        ASSERT_EQ(base->second, member.log.back()) << "a void entry is chosen";
      }
      member.log.emplace_back(entry->view());
      learn(member);
    }
    const auto best = paxos.best_proposal();
    const StartUp start_up{.waited = 1min, .seats_may_change = best && changes_seats(best->entry.view())};
    if (!paxos.voting() && may_rejoin(paxos, start_up)) {
      lone_starts_ += std::ranges::count(paxos.peer_states(), false, &std::optional<PeerState>::has_value);
      paxos.rejoin();
    }
  }

  void pipeline(std::size_t at, std::string entry) {
    Paxos& paxos = *members_[at].paxos;
    if (!paxos.may_pipeline()) return;
    const Bytes last = paxos.mine().hard_state.accepted_after(paxos.mine().committed).back();
    if (changes_seats(last.view())) return;
    follows_[entry] = last.view();
    paxos.pipeline({Digest::of(last.view()), Bytes(std::move(entry))});
  }

  void act(std::size_t at) {
    conclude(at);
    if (with_pipelines_ && one_in(4)) pipeline(at, std::to_string(random_()));
    Paxos& paxos = *members_[at].paxos;
    if (!paxos.may_propose()) return;
    std::string entry = std::to_string(random_());
    if (with_seats_ && one_in(2))
      entry.insert(0, paxos.seats().aside ? "seats-" : "seats" + std::to_string(shunned_));
    paxos.propose(Bytes(std::move(entry)));
  }

  std::mt19937_64 random_;
  bool with_batches_;
  std::uint64_t eagerness_ = 20 + random_() % 100;
  std::array<Member, kOrigins> members_;
  Log chosen_;
  bool with_pipelines_ = false;
  std::map<std::string, std::string> follows_;  // For each pipelined entry, the one on which it was decided.
  bool with_seats_ = false;
  std::uint64_t spell_ = 15 << eagerness_ % 4;
  std::size_t shunned_ = 0;
  std::size_t lone_starts_ = 0;
};

}  // namespace tidewave::origin
