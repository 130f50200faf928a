// One origin comes back on a folder of a history that the cluster has given up.
#include <gmock/gmock.h>

#include "origin/consensus/committed_log.h"
#include "support/origin_trio.h"

namespace tidewave::origin {
namespace {

struct Fork {
  bool from_backup = false;  // Or else from empty folders.
  bool is_longer = false;    // The history that was given up.
  bool has_entries = false;  // Or else only a snapshot could close the gap.
  bool all_restart = false;
  bool has_no_term_history = false;  // The folder, as from an earlier release.
};

std::string without_term_history(const std::string& journal, const std::string& origin = "origin-2") {
  const JournalHeader header{.cluster_id = "harbor", .origin = origin};
  const JournalContent content = decode_journal(journal, header).value();
  CommittedLog log(0);
  EXPECT_EQ(log.load(content), CommittedLog::Loaded::kAll);
  return encode_journal(header, {Bytes(log.ledger().snapshot()), content.hard_state});
}

class GivenUp : public testing::TestWithParam<int>, public Trio {
 protected:
  void stop_all() {
    world.run_for(2s);
    for (std::size_t at = 0; at < kOrigins; ++at) host(at).kill();
  }

  // Whether an origin has the segments of the history that it should.
  bool lists(std::size_t at, std::size_t segments) {
    const timeline::Channel* channel = origin(at).state().channel("match");
    return channel != nullptr && channel->newest().frontier() == segments;
  }

  // Ends with origin 2 started on a folder of the history that was given up.
  void bring_it_back();
  void expect_it_to_stay_out();

  std::size_t in_given_up_ = 0;
  Digest its_chain_;
  sim::MemoryDisk::Image backup_;  // Of origin 1, from before the two histories part.
  Fork fork_{(GetParam() & 1) != 0, (GetParam() & 2) != 0, (GetParam() & 4) != 0, (GetParam() & 8) != 0};
};
INSTANTIATE_TEST_SUITE_P(EveryWay, GivenUp, testing::Range(0, 16));

void GivenUp::bring_it_back() {
  if (!fork_.has_entries) settings.log_history.bytes = 1 << 10;
  ASSERT_TRUE(form());
  ASSERT_LT(keep_publishing(0, 1s), 1s);
  stop_all();
  const sim::MemoryDisk::Image backup = fork_.from_backup ? host(0).disk().image() : sim::MemoryDisk::Image();
  if (fork_.from_backup) {
    backup_ = host(1).disk().image();
    if (fork_.has_no_term_history)
      backup_.at("journal") = without_term_history(backup_.at("journal"), "origin-1");
  }
  const std::size_t in_backup = fork_.from_backup ? published : 0;
  ASSERT_TRUE(form());
  ASSERT_LT(keep_publishing(0, fork_.is_longer ? 30s : 1s), 1s);
  stop_all();
  sim::MemoryDisk::Image given_up = host(2).disk().image();
  if (fork_.has_no_term_history) given_up.at("journal") = without_term_history(given_up.at("journal"));
  in_given_up_ = std::exchange(published, in_backup);
  its_chain_ = origin(2).state().chain();

  for (std::size_t at = 0; at < kOrigins; ++at) host(at).disk().restore(backup);
  ASSERT_TRUE(form());
  ASSERT_LT(keep_publishing(0, fork_.is_longer ? 1s : 30s), 1s);
  world.run_for(2s);
  fork_.all_restart ? stop_all() : host(2).kill();
  host(2).disk().restore(given_up);
  for (std::size_t at = fork_.all_restart ? 0 : 2; at < kOrigins; ++at) start(at);
  world.run_for(5s);
}

void GivenUp::expect_it_to_stay_out() {
  EXPECT_TRUE(lists(0, published) && lists(1, published)) << summary();
  EXPECT_LT(keep_publishing(0, 1s), 1s);
  world.run_for(2min);
  const Result<> ready = origin(2).ready();
  EXPECT_THAT(ready ? "" : ready.error().message, testing::HasSubstr("another history than both"));
  EXPECT_EQ(origin(2).state().chain(), its_chain_);
  EXPECT_TRUE(host(2).disk().has_synced(segment(in_given_up_ - 1)));
  EXPECT_TRUE(has_full_copies(0) && has_full_copies(1));
}

TEST_P(GivenUp, ItIsNotSentTheSameBacklogAgainAndAgain) {
  ASSERT_NO_FATAL_FAILURE(bring_it_back());
  int backlogs = 0;
  world.on_request = [&](const sim::Host&, const sim::Host& to, const http::Request& request) {
    if (&to == &host(2) && request.path() == kLogBatchPath && request.body.size() > 16 << 10) ++backlogs;
  };
  EXPECT_LT(keep_publishing(0, 5s), 1s);
  world.on_request = {};
  // At most one a second from each peer.
  EXPECT_LE(backlogs, 12);
}

TEST_P(GivenUp, ItsOriginStaysOutAndKeepsItsFilesAndTheOthersGoOn) {
  ASSERT_NO_FATAL_FAILURE(bring_it_back());
  expect_it_to_stay_out();
}

using GivenUpAndLonger = GivenUp;
INSTANTIATE_TEST_SUITE_P(WhileTheOthersRun, GivenUpAndLonger, testing::Values(2, 3, 6, 7));

TEST_P(GivenUpAndLonger, ItStaysOutThoughItsFolderHasNoTermHistory) {
  fork_.has_no_term_history = true;
  ASSERT_NO_FATAL_FAILURE(bring_it_back());
  expect_it_to_stay_out();
}

TEST_P(GivenUpAndLonger, ItOverwritesNothingThoughItHasNoTermHistoryAndPeersStartWithIt) {
  fork_.has_no_term_history = fork_.all_restart = true;
  ASSERT_NO_FATAL_FAILURE(bring_it_back());
  expect_it_to_stay_out();
}

TEST_P(GivenUpAndLonger, ItStaysOutThoughItHasNoTermHistoryAndOnePeerStartsAgain) {
  fork_.has_no_term_history = true;
  ASSERT_NO_FATAL_FAILURE(bring_it_back());
  for (const bool is_emptied : {false, true}) {
    host(1).kill();
    host(2).kill();
    if (is_emptied) host(1).disk().restore({});
    start(2);
    world.run_for(1500ms);
    start(1);
    world.run_for(10s);
    expect_it_to_stay_out();
  }
}

TEST_P(GivenUpAndLonger, ItStaysOutWhenAPeerStartsEmpty) {
  ASSERT_NO_FATAL_FAILURE(bring_it_back());
  host(1).kill();
  host(1).disk().restore({});
  start(1);
  world.run_for(10s);
  expect_it_to_stay_out();
}

TEST_P(GivenUpAndLonger, ACopyThatItTakesOutlivesTheOnlyOther) {
  struct RefusesCopies : http::Handler {
    void handle(const http::Request& request, http::Responder responder) override {
      if (request.path() == kMessagePath || (takes_them && request.method == http::Method::kPut))
        return next->handle(request, responder);
      responder.send(http::text_response(503, "not now"));
    }
    http::Handler* next = nullptr;
    bool takes_them = false;
  };
  ASSERT_NO_FATAL_FAILURE(bring_it_back());
  std::array<RefusesCopies, kOrigins> handlers;
  for (std::size_t at = 0; at < kOrigins; ++at) {
    handlers[at].next = &origin(at).peer_handler();
    handlers[at].takes_them = at == 2;
    host(at).serve(kPeerPort, handlers[at]);
  }
  ASSERT_EQ(publish(0).status, 200);
  world.run_for(5min);
  ASSERT_FALSE(host(1).disk().has_synced(segment(published - 1)));

  host(0).kill();
  host(0).disk().restore({});
  start(0);
  for (const std::size_t at : {1, 2}) host(at).serve(kPeerPort, origin(at).peer_handler());
  world.run_for(30s);
  EXPECT_TRUE(has_full_copies(0) && has_full_copies(1)) << summary();
}

TEST_P(GivenUpAndLonger, NobodyChoosesBetweenTwoHistoriesBesideAnEmptyFolder) {
  ASSERT_NO_FATAL_FAILURE(bring_it_back());
  stop_all();
  host(1).disk().restore({});
  for (std::size_t at = 0; at < kOrigins; ++at) start(at);
  world.run_for(1min);
  for (std::size_t at = 0; at < kOrigins; ++at) EXPECT_FALSE(refresh(at)) << at;
  EXPECT_TRUE(lists(0, published) && host(0).disk().has_synced(segment(published - 1)));
  EXPECT_EQ(origin(2).state().chain(), its_chain_);
}

// The empty origin then hears both before it copies either, and has waited long enough to join at once.
TEST_P(GivenUpAndLonger, NobodyChoosesBesideAnEmptyFolderThoughOneStartsLate) {
  ASSERT_NO_FATAL_FAILURE(bring_it_back());
  for (Duration late = 1500ms; late < 1600ms; late += 10ms) {
    for (const std::size_t last : {0, 2}) {
      stop_all();
      host(1).disk().restore({});
      start(1);
      start(2 - last);
      world.run_for(late);
      start(last);
      world.run_for(3s);
      for (std::size_t at = 0; at < kOrigins; ++at) ASSERT_FALSE(refresh(at)) << summary();
    }
  }
}

// Origin 1 starts empty just as origin 2 does, and origin 0 stands still for that moment.
class GivenUpAndHeardFirst : public GivenUp {
 protected:
  void expect_the_empty_origin_to_pass_it_over() {
    ASSERT_NO_FATAL_FAILURE(bring_it_back());
    host(1).kill();
    host(2).kill();
    host(1).disk().restore({});
    start(1);
    host(0).pause();
    start(2);
    world.run_for(300ms);
    host(0).resume();
    world.run_for(30s);
    EXPECT_TRUE(lists(0, published)) << summary();
    EXPECT_TRUE(lists(1, published)) << summary();
  }
};
INSTANTIATE_TEST_SUITE_P(FromABackup, GivenUpAndHeardFirst, testing::Values(3));

TEST_P(GivenUpAndHeardFirst, AnEmptyOriginTakesNothingFromAnEarlierReleasesFolder) {
  fork_.has_no_term_history = true;
  expect_the_empty_origin_to_pass_it_over();
}

TEST_P(GivenUpAndHeardFirst, AnEmptyOriginTakesNothingFromThisRelease) {
  expect_the_empty_origin_to_pass_it_over();
}

// Origin 1 starts on a folder that fits both histories, and origin 2 with it.
class GivenUpBesideAnOldFolder : public GivenUp {
 protected:
  void start_both() {
    host(1).kill();
    host(2).kill();
    host(1).disk().restore(backup_);
    start(1);
    start(2);
  }
};
INSTANTIATE_TEST_SUITE_P(WhileTheThirdRuns, GivenUpBesideAnOldFolder, testing::Range(0, 8));

TEST_P(GivenUpBesideAnOldFolder, TheRunningHistoryIsKeptWhoeverHearsItLate) {
  settings.ingest.defaults.retention = 1h;
  ASSERT_NO_FATAL_FAILURE(bring_it_back());
  for (const auto& [to_1, to_2] : {std::pair(500, 500), {500, 0}, {0, 500}, {1500, 500}, {500, 1500}}) {
    SCOPED_TRACE(fmt::format("origin 0 is heard after {} and {} ms", to_1, to_2));
    start_both();
    world.cut_both_ways(host(0), host(1));
    world.cut_both_ways(host(0), host(2));
    for (const auto& [at, after] : {std::pair(1, to_1), {2, to_2}}) {
      world.schedule(after * 1ms, [this, at = at] {
        world.link(host(0), host(at)).cut = world.link(host(at), host(0)).cut = 0;
      });
    }
    world.run_for(10s);
    expect_it_to_stay_out();
    if (HasFailure()) return;
  }
}

TEST_P(GivenUpBesideAnOldFolder, TheyDoNotOutvoteTheKeptHistoryWhenAllStart) {
  ASSERT_NO_FATAL_FAILURE(bring_it_back());
  for (const std::size_t last : {0, 1, 2}) {
    stop_all();
    host(1).disk().restore(backup_);
    start((last + 1) % kOrigins);
    start((last + 2) % kOrigins);
    world.run_for(1500ms);
    start(last);
    world.run_for(10s);
    for (std::size_t at = 0; at < kOrigins; ++at) ASSERT_FALSE(refresh(at)) << summary();
  }
  stop_all();
  for (const std::size_t at : {1, 2}) host(at).disk().restore({});
  ASSERT_TRUE(form());
  EXPECT_TRUE(repaired_within(20s)) << summary();
}

// All three folders are from a release that kept no term history. They are upgraded while origin 1 is far
// behind, and perhaps origin 0 has lost its disk.
class Upgraded : public testing::TestWithParam<bool>, public Trio {};
INSTANTIATE_TEST_SUITE_P(BesideASoundOrAnEmptyDisk, Upgraded, testing::Bool());

TEST_P(Upgraded, AnOriginThatKeptNoTermHistoryIsNotTakenForAnotherHistory) {
  settings.log_history.bytes = 1 << 10;
  ASSERT_TRUE(form());
  ASSERT_LT(keep_publishing(0, 1s), 1s);
  ASSERT_LT(keep_publishing(0, 3s), 1s);
  host(1).kill();
  ASSERT_LT(keep_publishing(0, 10s), 1s);
  world.run_for(2s);
  host(0).kill();
  host(2).kill();
  for (std::size_t at = 0; at < kOrigins; ++at) {
    sim::MemoryDisk::Image folder = host(at).disk().image();
    folder.at("journal") = without_term_history(folder.at("journal"), host(at).name());
    host(at).disk().restore(folder);
  }
  if (GetParam()) host(0).disk().restore({});

  ASSERT_TRUE(form()) << summary();
  EXPECT_LT(keep_publishing(0, 1s), 1s);
  EXPECT_TRUE(repaired_within(10s)) << summary();
}

TEST(TermHistory, ThoseThatWereDroppedForRoomRuleNothingOut) {
  TermHistory term_history;
  for (Position position = 1; position <= TermHistory::kMostTerms + 1; ++position)
    term_history.add(position, position);
  EXPECT_FALSE(term_history.rule_out(1, 1));
  EXPECT_FALSE(term_history.rule_out(2, 2));
  EXPECT_TRUE(term_history.rule_out(2, 1));
}

TEST(OverwrittenJournal, WithEntriesMissingInItsMiddleItIsDamagedAndIsRepaired) {
  Trio trio;
  ASSERT_TRUE(trio.form());
  const auto journal_after_a_while = [&] {
    EXPECT_LT(trio.keep_publishing(0, 1s), 1s);
    trio.world.run_for(1500ms);
    return trio.host(1).disk().image().at("journal");
  };
  const std::string backup = journal_after_a_while();
  const std::size_t overwritten_at = journal_after_a_while().size();
  const std::string appended = journal_after_a_while().substr(overwritten_at);
  trio.host(1).kill();
  sim::MemoryDisk::Image image = trio.host(1).disk().image();
  image.at("journal") = backup + appended;
  trio.host(1).disk().restore(image);
  for (int start = 0; start < 2; ++start) {
    trio.start(1);
    ASSERT_TRUE(trio.repaired_within(10s)) << trio.summary();
    trio.world.run_for(2s);
    EXPECT_EQ(trio.metric(1, "tidewave_origin_journal_damage_total"), start == 0 ? 1 : 0);
    trio.host(1).kill();
  }
}

}  // namespace
}  // namespace tidewave::origin
