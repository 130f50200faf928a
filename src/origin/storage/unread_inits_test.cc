// A run whose init segment was stored by 0.2.0, which did not read its tracks.
#include <gmock/gmock.h>

#include "support/origin_trio.h"
#include "support/segments.h"
#include "timeline/intervals.h"

namespace tidewave::origin {
namespace {

class UnreadInit : public testing::Test, public Trio {
 protected:
  void put(std::string_view path, std::string body) {
    EXPECT_EQ(upload(0, path, std::move(body)).status, 200) << path;
  }

  // As migration/convert_resolve.cc leaves it. Its bytes are stored under another name.
  void put_unread(const std::string& path, const std::string& body) {
    put("other.mp4", body);
    const timeline::Object object{
        .digest = Digest::of(body), .size = static_cast<std::uint32_t>(body.size()), .holders = 0b111};
    const ingest::Uploaded file{
        .path = path, .object = object, .reading = {.content = object.digest.prefix()}};
    origin(0).commit(ingest::IngestRequest{"match", file, {.boot = 1, .serial = 1}, {.label = {"main", 1}}},
                     [](const Result<ingest::IngestResult>& verdict) { EXPECT_TRUE(verdict); });
  }

  void add_segment(int number) {
    world.run_for(2s);
    put(fmt::format("{}.m4s", number), segments::fmp4_segment({.start = number * 2s}));
    put("v.m3u8", playlist_ += fmt::format("#EXTINF:2,\n{}.m4s\n", number));
  }

  const timeline::Slot& newest() {
    return origin(0).state().channel("match")->newest().tracks.at(0)->newest();
  }

 private:
  std::string playlist_ = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MAP:URI=\"init.mp4\"\n";
};

TEST_F(UnreadInit, KeepsNoLaterSegmentFromDash) {
  ASSERT_TRUE(form());
  put_unread("init.mp4", segments::fmp4_init({}));
  add_segment(0);
  ASSERT_THAT(std::string(timeline::dash_obstacle(newest())), testing::HasSubstr("no codec"));

  world.run_for(2s);  // Until the folders hold all that as committed, as converted ones do.
  for (const std::size_t at : {0, 1, 2}) host(at).kill();
  for (const std::size_t at : {0, 1, 2}) start(at);
  add_segment(1);
  EXPECT_EQ(timeline::dash_obstacle(newest()), "");
  EXPECT_FALSE(newest().breaks);
  EXPECT_EQ(newest().placement.start, 2s);
}

}  // namespace
}  // namespace tidewave::origin
