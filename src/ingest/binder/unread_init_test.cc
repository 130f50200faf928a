// A run whose init segment was stored by 0.2.0, which did not read its tracks.
#include "support/ingest_rig.h"
#include "support/known_issue.h"
#include "support/segments.h"
#include "timeline/intervals.h"

namespace tidewave::ingest {
namespace {

TEST(UnreadInit, KeepsNoLaterSegmentFromDash) {
  Rig rig;
  rig.rewrite_put = [](std::string& /*label*/, std::string& path, std::string& body) {
    std::string& names = path.ends_with(".m3u8") ? body : path;
    for (std::size_t at = names.find(".ts"); at != std::string::npos; at = names.find(".ts"))
      names.replace(at, 3, ".m4s");
  };
  const Encoder encoder{.rig = &rig, .head = "#EXT-X-MAP:URI=\"init.mp4\"\n", .bytes_of = [](int number) {
                          return segments::fmp4_segment({.start = number * 2s});
                        }};
  ASSERT_EQ(rig.put("init.mp4", segments::fmp4_init({})), 200);
  ASSERT_EQ(encoder.push(0), 200);
  const auto obstacle = [&] { return timeline::dash_obstacle(rig.event().tracks.at(0)->newest()); };
  ASSERT_EQ(obstacle(), "");

  // As migration/convert_binder.cc leaves them.
  NoteEdits edits;
  for (const auto& [key, name] : rig.publisher.ledger().notes().tables().names) {
    for (File& file : edits.names[key].emplace(name).files)
      file.reading = {.content = file.reading.content, .signature = file.reading.signature};
  }
  Record record = empty_record(rig.publisher.ledger(), rig.publisher.clock(), {});
  record.notes = encode_notes(edits);
  rig.publisher.apply(record);
  for (int number = 1; number < 12; ++number) {
    rig.wait(2s);
    ASSERT_EQ(encoder.push(number), 200);
  }
  EXPECT_KNOWN_ISSUE("no-dash-after-upgrade", std::string(obstacle()), /*wanted=*/"",
                     /*today=*/testing::HasSubstr("no codec"));
}

}  // namespace
}  // namespace tidewave::ingest
