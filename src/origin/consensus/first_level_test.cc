// Origins that start on journals from before levels reach the first one before they decide anything.
#include <gmock/gmock.h>

#include "ingest/ledger/ledger.h"
#include "origin/storage/journal_format.h"
#include "support/origin_trio.h"
#include "timeline/broadcast_fixture.h"

namespace tidewave::origin {
namespace {

class FirstLevel : public testing::Test, public Trio {
 protected:
  void leave_journals_with(int channels) {
    timeline::Broadcast match;
    for (int round = 0; round < 10; ++round) match.publish_round();
    match.commit({timeline::EndEvent{}});
    timeline::State::Data data{
        .position = match.state.position(), .chain = match.state.chain(), .clock = match.state.clock()};
    timeline::Event event = match.event();
    event.level = 0;
    for (int at = 0; at < channels; ++at) {
      event.channel = fmt::format("earlier-{}", at);
      data.channels[event.channel] = std::make_shared<timeline::Channel>(
          timeline::Channel{.events = {std::make_shared<timeline::Event>(event)}});
    }
    const ingest::Ledger ledger(timeline::State::from_data(std::move(data)).value(), {}, {});
    for (std::size_t at = 0; at < kOrigins; ++at) {
      const JournalHeader header{.cluster_id = fleet.cluster_id, .origin = host(at).name()};
      host(at).disk().restore({{kJournalPath, encode_journal(header, {Bytes(ledger.snapshot())})}});
    }
  }
};

TEST_F(FirstLevel, IsReachedThoughNothingIsUploaded) {
  leave_journals_with(0);
  ASSERT_TRUE(form());
  world.run_for(3s);
  for (std::size_t at = 0; at < kOrigins; ++at) EXPECT_EQ(origin(at).state().level(), 1U);
}

TEST_F(FirstLevel, IsThatOfAnEventWhoseUploadsComeDuringTheRestatement) {
  settings.ingest.max_channels = 1000;
  leave_journals_with(900);
  ASSERT_TRUE(form());
  ASSERT_EQ(origin(0).state().level(), 0U);
  ASSERT_LT(keep_publishing(0, 1s), 1h);
  EXPECT_EQ(origin(0).state().channel("match")->newest().level, 1U);
}

}  // namespace
}  // namespace tidewave::origin
