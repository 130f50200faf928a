// Renditions that are cut at different times, and that join and leave.
#include <gmock/gmock.h>

#include "base/text.h"
#include "support/ingest_rig.h"
#include "support/url_forms.h"
#include "timeline/lowering.h"

namespace tidewave::ingest {
namespace {

using timeline::Slot;

constexpr auto kMaster =
    "#EXTM3U\n"
    "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"English\",URI=\"en.m3u8\"\n"
    "#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID=\"s\",NAME=\"English\",URI=\"text.m3u8\"\n"
    "#EXT-X-STREAM-INF:BANDWIDTH=4,AUDIO=\"a\"\nlo.m3u8\n"
    "#EXT-X-STREAM-INF:BANDWIDTH=6,AUDIO=\"a\"\nmid.m3u8\n"
    "#EXT-X-STREAM-INF:BANDWIDTH=8,AUDIO=\"a\"\nhi.m3u8\n";

// Sends in real time. A segment's bytes say whose it is, its number, and when it began.
struct Rendition {
  std::string name;
  std::vector<Duration> lengths;  // Repeated.
  Duration from{};
  Duration until = Duration::max();
  int first = 0;
  std::set<int> lost;
  std::set<int> tagged;

  Duration length(int number) const { return lengths[number % lengths.size()]; }
};

class Families : public InBothForms {
 protected:
  Families() : InBothForms(Dating::kByTheTest) { publisher.decides_twice = false; }

  void start(const std::vector<Rendition>& renditions) {
    label_ = fmt::format("@main.{}", world.elapsed() / 1ms);
    start_put("master.m3u8", kMaster, 0, label_);
    for (const Rendition& each : renditions)
      world.schedule(each.from, [this, each, run = run_] { make(each, each.first, each.from, run); });
  }
  void kill() { ++run_; }

  void make(const Rendition& rendition, int number, Duration begins, int run) {
    if (begins >= rendition.until) return;
    world.schedule(rendition.length(number), [=, this] {
      if (run != run_) return;
      const auto path = [&](int each) { return fmt::format("{}{}.ts", rendition.name, each); };
      const std::string bytes =
          fmt::format("{}:{}:{}", rendition.name, number, (world.elapsed() - rendition.length(number)) / 1ms);
      if (!rendition.lost.contains(number)) {
        start_put(path(number), bytes, 0, label_);
        ++sent;
      }
      const int oldest = std::max(rendition.first, number - 4);
      std::string text = fmt::format("#EXTM3U\n#EXT-X-TARGETDURATION:{}\n#EXT-X-MEDIA-SEQUENCE:{}\n",
                                     std::lround(to_seconds(rendition.length(number))), oldest);
      Duration date = world.elapsed();
      for (int each = oldest; each <= number; ++each) date -= rendition.length(each);
      for (int each = oldest; each <= number; date += rendition.length(each++)) {
        if (is_appliance()) text += date_tag(date);
        if (rendition.tagged.contains(each)) text += "#EXT-X-DISCONTINUITY\n";
        text += fmt::format("#EXTINF:{},\n{}\n", to_seconds(rendition.length(each)), path(each));
      }
      start_put(rendition.name + ".m3u8", text, 0, label_);
      make(rendition, number + 1, begins + rendition.length(number), run);
    });
  }

  std::string_view bytes_of(const Slot& slot) const { return publisher.contents.at(slot.object.digest); }
  Duration begin_of(const Slot& slot) const {
    return parse_number<int>(bytes_of(slot).substr(bytes_of(slot).rfind(':') + 1)).value_or(0) * 1ms;
  }
  timeline::TrackId id_of(std::string_view name) const {
    for (std::size_t id = 0; id < event().tracks.size(); ++id) {
      const timeline::Track& track = *event().tracks[id];
      for (Number number = track.first; number < track.next; ++number) {
        if (track.at(number).kind == Slot::Kind::kSegment && bytes_of(track.at(number)).starts_with(name))
          return id;
      }
    }
    throw std::logic_error("no such track");
  }

  // Between discontinuities, each segment that a site lists begins where the one before ended.
  void expect_seamless(std::string_view site = "") const {
    for (std::size_t id = 0; id < event().tracks.size(); ++id) {
      const manifest::View view{static_cast<timeline::TrackId>(id), state().site(site)};
      for (Number number = event().tracks[id]->first + 1;
           number < playlist_version(event(), view).value().next; ++number) {
        const Slot& before = listed_slot(event(), view, number - 1);
        const Slot& slot = listed_slot(event(), view, number);
        if (before.kind == Slot::Kind::kGap || slot.kind == Slot::Kind::kGap ||
            event().breaks_before(id, number))
          continue;
        EXPECT_LE(std::chrono::abs(begin_of(before) + before.duration - begin_of(slot)), 100ms)
            << bytes_of(slot);
      }
    }
  }

  std::size_t count(Slot::Kind kind) const {
    std::size_t slots = 0;
    for (const auto& track : event().tracks) {
      for (Number number = track->first; number < track->next; ++number)
        slots += track->at(number).kind == kind ? 1 : 0;
    }
    return slots;
  }
  void expect_whole(std::uint64_t discontinuities = 0) const {
    EXPECT_EQ(count(Slot::Kind::kSegment), sent);
    EXPECT_EQ(metrics.total("tidewave_origin_uploads_refused_total"), 0);
    for (const auto& track : event().tracks)
      EXPECT_EQ(track->newest().placement.discontinuity_sequence, discontinuities);
    expect_seamless();
  }

  std::size_t sent = 0;

 private:
  std::string label_;
  int run_ = 0;
};

TEST_P(Families, AudioAndSubtitlesOfOtherLengthsAreCarriedWholeForADay) {
  start({{"lo", {2s}}, {"hi", {2s}}, {"en", {1920ms}}, {"text", {6s}}});
  wait((is_appliance() ? 2h : 24h) + 500ms);
  std::size_t published = 0;
  for (const auto& track : event().tracks) {
    published += track->next;
    EXPECT_LT(track->next - track->first, 700);
  }
  EXPECT_EQ(published, sent);
  EXPECT_THAT(publisher.notices, testing::ElementsAre(Notice::Kind::kBegan));
  EXPECT_EQ(metrics.total("tidewave_origin_uploads_refused_total"), 0);
  expect_seamless();
}

TEST_P(Families, VideoWithLongAndUnevenKeyframeIntervalsIsCarriedWhole) {
  for (const std::vector<Duration>& lengths : {std::vector<Duration>{10s}, {2s, 2s, 10s, 3400ms, 7s}}) {
    channel = fmt::format("match{}", lengths.size());
    sent = 0;
    start({{"lo", lengths}, {"hi", lengths}, {"en", {2005ms, 1984ms, 2005ms, 2006ms}}});
    wait(5min + 100ms);
    expect_whole();
    EXPECT_EQ(count(Slot::Kind::kGap) + count(Slot::Kind::kStandIn), 0);
    EXPECT_EQ(event().tracks[id_of("lo")]->newest().placement.family,
              event().tracks[id_of("hi")]->newest().placement.family);
    kill();
  }
}

TEST_P(Families, StandInsAndLoweringKeepToVariantsThatAreCutAlike) {
  ASSERT_TRUE(command({"ceiling", {{"site", "north"}, {"bandwidth", "1"}}}));
  start({{"lo", {3s}}, {"mid", {2s}}, {.name = "hi", .lengths = {2s}, .lost = {20}}, {"en", {2s}}});
  wait(2min + 100ms);
  expect_whole();
  expect_seamless("north");
  EXPECT_THAT(listed(id_of("hi")), testing::HasSubstr(" mid:20:"));
  EXPECT_EQ(lowered(event(), state().site("north"), id_of("hi"), 50), id_of("mid"));
}

TEST_P(Families, RestartsKeepDiscontinuityNumbersAndLengthsInStep) {
  for (const Duration life : {21s, 3s, 47s, 30s}) {
    kill();
    wait(1s);
    start({{"lo", {2s}}, {"en", {1920ms}}, {"text", {6s}}});
    wait(life + 100ms);
  }
  expect_whole(3);
  for (const auto& track : event().tracks) {
    Duration length{};
    for (Number number = track->first; number < track->next; ++number) length += track->at(number).duration;
    EXPECT_NEAR(to_seconds(length), 98, 4);
  }
}

TEST_P(Families, RenditionsMayJoinAndLeave) {
  start({{"lo", {2s}},
         {.name = "hi", .lengths = {2s}, .from = 61300ms},
         {.name = "mid", .lengths = {2s}, .from = 80s, .until = 120s, .first = 40},
         {.name = "en", .lengths = {1920ms}, .from = 41500ms},
         {.name = "text", .lengths = {6s}, .until = 60s},
         {.name = "text", .lengths = {6s}, .from = 150s, .first = 25}});
  wait(5min + 100ms);
  expect_whole();
  EXPECT_EQ(event().master->variants.size(), 3);
  EXPECT_EQ(event().tracks[id_of("mid")]->newest().kind, Slot::Kind::kStandIn);
}

TEST_P(Families, ARenditionThatComesBackWithItsNextNumberGoesOnAtTheLiveEnd) {
  start({{"lo", {2s}},
         {.name = "en", .lengths = {2s}, .until = 20s},
         {.name = "en", .lengths = {2s}, .from = 100s, .first = 10}});
  wait(3min + 100ms);
  EXPECT_THAT(listed(id_of("en")), testing::EndsWith("en:48:176000 en:49:178000"));
  EXPECT_GE(count(Slot::Kind::kSegment) + 1, sent);
}

TEST_P(Families, ADiscontinuityInTheVideoAloneIsGivenToAll) {
  for (const Duration lead : {-30ms, 30ms}) {
    channel = fmt::format("match{}", lead / 1ms);
    sent = 0;
    start({{.name = "lo", .lengths = {2s}, .from = 30ms, .tagged = {5}},
           {.name = "hi", .lengths = {2s}, .from = 30ms, .tagged = {5}},
           {.name = "en", .lengths = {2s}, .from = 30ms + lead}});
    wait(31s);
    expect_whole(1);
    EXPECT_TRUE(event().breaks_before(id_of("lo"), 5));
    EXPECT_EQ(count(Slot::Kind::kGap) + count(Slot::Kind::kStandIn), 0);
    kill();
  }
}

// It numbers by the clock, and keeps its URL.
TEST_P(Families, ARestartWhoseNumbersJumpAheadIsADiscontinuityThoughTheCutsDiffer) {
  for (const Duration dies : {12100ms, 13600ms}) {
    channel = fmt::format("match{}", dies / 1ms);
    const int first = 1'800'000'000;
    start({{.name = "lo", .lengths = {2s}, .until = dies - 2s, .first = first},
           {.name = "en", .lengths = {1500ms}, .until = dies - 1500ms, .first = first},
           {.name = "lo", .lengths = {2s}, .from = 15s, .first = first + 15},
           {.name = "en", .lengths = {1500ms}, .from = 15s, .first = first + 15}});
    wait(31s);
    for (const std::string name : {"lo", "en"}) {
      EXPECT_THAT(listed(id_of(name)), testing::ContainsRegex("\\| (gap )*" + name + ":1800000015:"))
          << channel;
      EXPECT_EQ(std::ranges::count(listed(id_of(name)), '|'), 1) << channel;
    }
    kill();
  }
}

INSTANTIATE_TEST_SUITE_P(, Families, both_forms(), form_name);

}  // namespace
}  // namespace tidewave::ingest
