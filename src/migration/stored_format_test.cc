// Pins today's stored format. Until a storage version is released, tests/data/stored-format.txt simply
// follows the structs: TIDEWAVE_WRITE_FORMAT=1 rewrites it. Afterwards, a change needs the next version and a
// migration.
#include <gtest/gtest.h>

#include "origin/consensus/committed_log.h"
#include "support/schema.h"
#include "timeline/page.h"

namespace tidewave::migration {
namespace {

TEST(TodaysFormat, HasThePinnedTagsAndTypes) {
  Schema schema;
  // A journal's frames, and what their fields hold in encoded form.
  schema.add<origin::JournalHeader>();
  schema.add<origin::Checkpoint>();
  schema.add<origin::Update>();
  schema.add<origin::LogEntry>();
  schema.add<ingest::Ledger::Snapshot>();
  schema.add<ingest::BoundFile>();
  schema.add<ingest::NoteEdits>();
  schema.add<timeline::TimelineEntry>();
  schema.add<timeline::State::Data>();
  schema.add<timeline::Page>();
  schema.expect_pinned("stored-format.txt", fmt::format("Storage version {}", origin::kStorageVersion));
}

template <class Enum>
bool count_from_zero(std::initializer_list<Enum> values) {
  return std::ranges::all_of(values,
                             [next = 0](Enum value) mutable { return static_cast<int>(value) == next++; });
}

TEST(TodaysFormat, HasThePinnedEnumValues) {
  using timeline::Format;
  using Slot = timeline::Slot::Kind;
  EXPECT_TRUE(count_from_zero({Format::kTs, Format::kMp4, Format::kAac, Format::kAc3, Format::kEc3,
                               Format::kMp3, Format::kVtt, Format::kKey, Format::kInit, Format::kPage}));
  EXPECT_TRUE(count_from_zero({Slot::kSegment, Slot::kStandIn, Slot::kGap}));
  EXPECT_TRUE(count_from_zero({media::Kind::kVideo, media::Kind::kAudio, media::Kind::kSubtitles}));
  using Group = timeline::GroupType;
  EXPECT_TRUE(count_from_zero({Group::kAudio, Group::kVideo, Group::kSubtitles, Group::kCaptions}));
  using media::Container;
  EXPECT_TRUE(count_from_zero({Container::kUnknown, Container::kTs, Container::kFmp4, Container::kFmp4Init,
                               Container::kPackedAudio, Container::kWebVtt}));
  EXPECT_EQ(static_cast<int>(ingest::Run::Status::kAdmitted), 3);
  using Bar = ingest::sequencer::Run::Bar;
  EXPECT_TRUE(count_from_zero({Bar::kNone, Bar::kNoNewEvent, Bar::kOffAir}));
  using Cause = ingest::sequencer::Period::Cause;
  EXPECT_TRUE(count_from_zero({Cause::kStart, Cause::kTakeover, Cause::kTag, Cause::kOutage}));
  using ingest::sequencer::Fate;
  EXPECT_TRUE(
      count_from_zero({Fate::kListed, Fate::kWaiting, Fate::kStandingBy, Fate::kPassed, Fate::kEnded}));
  using enum ingest::IngestResult::Kind;
  EXPECT_TRUE(count_from_zero({kDone, kAwaitingBytes, kUndecided, kDiverged, kLate, kIncomplete, kTakenDown,
                               kOverLimit, kNoSuchEvent, kFailed, kPlaced, kStandby, kClosed, kEnded,
                               kOutOfOrder, kInLine}));
}

}  // namespace
}  // namespace tidewave::migration
