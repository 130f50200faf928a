#include "origin/consensus/paxos.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>

#include "origin/consensus/rejoin.h"

namespace tidewave::origin {
namespace {

using Log = std::vector<std::string>;

// Three Agreements under an adversary who picks every step, with no timing to protect them.
class Model {
 public:
  // `with_batches`: half of the states come without their proposals.
  Model(std::uint64_t seed, bool with_batches) : random_(seed), with_batches_(with_batches) {
    for (std::size_t at = 0; at < kOrigins; ++at) restart(at);
  }

  const Log& chosen() const { return chosen_; }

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
        PeerState{disk.whole ? Phase::kStarting : Phase::kBlank, disk.log.size(), disk.hard_state});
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
      member.paxos->learn(member.log.size());
    }
    if (with_batches_ && one_in(2)) word.peer_state.hard_state.proposal = {};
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

  void act(std::size_t at) {
    Member& member = members_[at];
    Paxos& paxos = *member.paxos;
    if (const auto entry = paxos.chosen()) {
      if (member.log.size() == chosen_.size()) chosen_.emplace_back(entry->view());
      ASSERT_EQ(chosen_.at(member.log.size()), entry->view());
      member.log.emplace_back(entry->view());
      paxos.learn(member.log.size());
    }
    const StartUp start_up{.waited = 1min};
    if (!paxos.voting() && may_rejoin(paxos, start_up)) paxos.rejoin();
    if (paxos.may_propose()) paxos.propose(Bytes(std::to_string(random_())));
  }

  std::mt19937_64 random_;
  bool with_batches_;
  std::uint64_t eagerness_ = 20 + random_() % 100;
  std::array<Member, kOrigins> members_;
  Log chosen_;
};

void expect_one_entry_a_position(bool with_batches) {
  constexpr std::uint64_t kSeeds = 1500;
  std::size_t entries = 0;
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    Model model(seed, with_batches);
    for (int step = 0; step < 5000 && !testing::Test::HasFailure(); ++step) model.step();
    ASSERT_FALSE(testing::Test::HasFailure()) << "seed " << seed;
    entries += model.chosen().size();
  }
  EXPECT_GT(entries, 5 * kSeeds);
}

TEST(Paxos, ChoosesOneEntryAPositionThroughDuelsRestartsAndLostDisks) {
  expect_one_entry_a_position(/*with_batches=*/false);
}

TEST(Paxos, ChoosesOneEntryAPositionWhenProposalsComeApartFromVotes) {
  expect_one_entry_a_position(/*with_batches=*/true);
}

PeerState voter(Vote vote, std::string proposal = {}) {
  return {.phase = Phase::kVoting,
          .hard_state = {.vote = vote, .proposal = Bytes(std::move(proposal))},
          .synced = vote};
}

TEST(Paxos, DoesNotCountAnEntryTakenOverAgainstAPromise) {
  const Ballot old{1, 11};
  const Ballot newer{2, 22};
  Paxos paxos(0, 7, {.phase = Phase::kStarting, .hard_state = {.vote = {.promised = newer}}});
  paxos.hear(1, voter({old, old, 1}, "entry"));
  paxos.hear(2, voter({}));
  paxos.rejoin();
  paxos.synced(paxos.to_store());
  EXPECT_EQ(paxos.accepted_position(), 1U);
  EXPECT_FALSE(paxos.chosen());
}

TEST(Rejoin, NeedsWhatThePeersHadWhenFirstHeardAndNotWhatTheyChooseAfterwards) {
  const Ballot ballot{1, 11};
  const auto at = [&](Position committed) {
    PeerState peer_state = voter({ballot, ballot, committed + 1});
    peer_state.committed = committed;
    return peer_state;
  };
  Paxos paxos(0, 7, {.phase = Phase::kStarting});
  for (const Position committed : {10, 20}) {
    for (const std::size_t peer : {1, 2}) paxos.hear(peer, at(committed));
  }
  paxos.learn(10);
  EXPECT_FALSE(may_rejoin(paxos, {}));
  paxos.learn(11);
  EXPECT_TRUE(may_rejoin(paxos, {}));
}

TEST(Rejoin, AnyDiskNeedsBothPeers) {
  for (const std::uint64_t known_writes : {5, 6}) {
    Paxos paxos(0, 7, {.phase = Phase::kStarting, .hard_state = {.generations = {5, 0, 0}}});
    PeerState witness = voter({});
    witness.hard_state.generations = {known_writes, 9, 0};
    paxos.hear(1, witness);
    EXPECT_FALSE(may_rejoin(paxos, {.waited = 10ms}));
    EXPECT_FALSE(may_rejoin(paxos, {.waited = 1min, .shields_know_more = true}));
    EXPECT_FALSE(may_rejoin(paxos, {.waited = 1min}));
    paxos.hear(2, voter({.promised = {3, 11}}));
    EXPECT_TRUE(may_rejoin(paxos, {}));
    paxos.rejoin();
    EXPECT_EQ(paxos.mine().hard_state.vote.promised, (Ballot{3, 11}));
  }
}

}  // namespace
}  // namespace tidewave::origin
