// A packager that sends each request to any origin, after a process that left only its init segment.
#include <gmock/gmock.h>

#include "support/dice.h"
#include "support/ingest_rig.h"
#include "support/seeds.h"

namespace tidewave::ingest {
namespace {

struct Request {
  int at = 0;  // In ms.
  OriginIndex origin = 0;
  char kind = 's';  // A segment, or else its playlist.
  int rendition = 0;
  int number = 0;
};

// As a recorder of the real programs saw them.
const std::vector<Request> kRequests{
    {3, 0, 's', 2, 0},     {7, 1, 's', 0, 0},     {17, 1, 'p', 0, 0},   {487, 1, 's', 1, 0},
    {491, 2, 'p', 1, 0},   {743, 2, 'p', 2, 0},   {1996, 1, 's', 0, 1}, {1997, 2, 's', 1, 1},
    {1997, 1, 's', 2, 1},  {2002, 1, 'p', 1, 1},  {2300, 0, 'p', 0, 1}, {2300, 1, 'p', 2, 1},
    {3995, 1, 'p', 0, 2},  {3995, 2, 's', 1, 2},  {3995, 1, 'p', 2, 2}, {3999, 1, 'p', 1, 2},
    {4059, 0, 's', 0, 2},  {4060, 0, 's', 2, 2},  {5996, 0, 's', 0, 3}, {5996, 1, 's', 1, 3},
    {5996, 1, 'p', 2, 3},  {6000, 1, 'p', 0, 3},  {6815, 0, 's', 2, 3}, {6817, 2, 'p', 1, 3},
    {7997, 2, 's', 0, 4},  {7997, 0, 's', 2, 4},  {7997, 2, 's', 1, 4}, {8003, 2, 'p', 0, 4},
    {8005, 2, 'p', 2, 4},  {8007, 0, 'p', 1, 4},  {9996, 0, 's', 1, 5}, {9996, 1, 'p', 2, 5},
    {10000, 1, 's', 0, 5}, {10002, 1, 'p', 1, 5}, {10005, 2, 'p', 0, 5}};

TEST(RoamingPackager, DoesNotGoBackToAnInitSegmentThatItHasPassedOver) {
  Rig rig;
  std::vector<Encoder> renditions;
  for (const std::string name : {"a", "b", "c"}) {
    Encoder& encoder = renditions.emplace_back(Encoder{.rig = &rig, .name = name, .window = 5});
    encoder.head = fmt::format("#EXT-X-MAP:URI=\"{}.mp4\"\n", name);
    rig.put(name + ".mp4", "dead", 0, "@main.0");
  }
  rig.wait(1s);
  for (const Encoder& encoder : renditions)
    rig.put(encoder.name + ".mp4", "own", encoder.name == "b" ? 0 : 1);
  int now = 0;
  for (const auto& [at, origin, kind, rendition, number] : kRequests) {
    rig.wait(1ms * (at - std::exchange(now, at)));
    const Encoder& encoder = renditions.at(rendition);
    if (kind == 's') {
      rig.start_put(encoder.segment_path(number), fmt::format("{}{}", encoder.name, number), origin);
    } else {
      rig.start_put(encoder.path(), encoder.playlist(number), origin);
    }
  }
  rig.wait(4s);
  int with_own = 0;
  int with_dead = 0;
  for (const auto& track : rig.event().tracks) {
    for (Number number = track->first; number < track->next; ++number) {
      const auto& decoding = track->at(number).tracks_decoding();
      if (!decoding) continue;
      const Digest init = decoding->init.value_or(timeline::Object{}).digest;
      with_dead += init == Digest::of("dead") ? 1 : 0;
      with_own += init == Digest::of("own") ? 1 : 0;
    }
  }
  EXPECT_GE(with_own, 12);
  EXPECT_EQ(with_dead, 0);
}

// What makes a packager seem to send copies, or that it does.
enum class Trouble : std::uint8_t { kLate, kRetried, kLateRetriedAndLost, kLossyCopies };
constexpr int kRoamingSegments = 10;

// A process leaves its init segment at one origin. The next one's own comes before its first playlist.
class Restart {
 public:
  Restart(std::uint64_t seed, Trouble trouble) : roll_(seed, "dead init"), trouble_(trouble) {
    const Encoder encoder{.window = 5, .head = "#EXT-X-MAP:URI=\"init.mp4\"\n"};
    requests_.insert({3s - roll_.between(100ms, 2500ms), {any_origin(), "init.mp4", "dead"}});
    send(3s, "init.mp4", "own", true);
    for (int number = 0; number < kRoamingSegments; ++number) {
      send(3010ms + number * 2s, encoder.segment_path(number), std::to_string(number), false);
      send(3020ms + number * 2s, encoder.path(), encoder.playlist(number), false);
    }
  }

  // The init segment of each segment that is listed.
  std::vector<std::string> play() const {
    Rig rig;
    for (const auto& [at, upload] : requests_) {
      rig.wait(at - rig.world.elapsed());
      rig.start_put(upload.path, upload.body, upload.origin, upload.body == "dead" ? "@main.0" : "@main.1");
    }
    rig.wait(5s);
    std::vector<std::string> inits;
    if (!rig.has_event()) return inits;
    for (Number number = rig.event().tracks[0]->first; number < rig.event().tracks[0]->next; ++number) {
      if (const auto& decoding = rig.event().tracks[0]->at(number).tracks_decoding())
        inits.push_back(rig.publisher.contents.at(decoding->init.value_or(timeline::Object{}).digest));
    }
    return inits;
  }

 private:
  struct Upload {
    OriginIndex origin = 0;
    std::string path, body;
  };

  OriginIndex any_origin() { return static_cast<OriginIndex>(roll_.below(kOrigins)); }

  void send(Duration at, const std::string& path, const std::string& body, bool is_sure) {
    const OriginIndex origin = any_origin();
    if (trouble_ == Trouble::kLossyCopies) {
      for (const OriginIndex each : kEveryOrigin) {
        if ((is_sure && each == origin) || roll_.percent(80))
          requests_.insert({at + each * 3ms, {each, path, body}});
      }
      return;
    }
    if (!is_sure && trouble_ == Trouble::kLateRetriedAndLost && roll_.percent(10)) return;
    if (!is_sure && trouble_ != Trouble::kRetried && roll_.percent(20)) at += roll_.between(0s, 900ms);
    requests_.insert({at, {origin, path, body}});
    const auto next = static_cast<OriginIndex>((origin + 1) % kOrigins);
    if (trouble_ != Trouble::kLate && roll_.percent(15))
      requests_.insert({at + roll_.between(10ms, 900ms), {next, path, body}});
  }

  Dice roll_;
  const Trouble trouble_;
  std::multimap<Duration, Upload> requests_;
};

TEST(RoamingPackager, IsNeverListedWithTheInitSegmentThatItsOwnFollowed) {
  for (const Trouble trouble :
       {Trouble::kLate, Trouble::kRetried, Trouble::kLateRetriedAndLost, Trouble::kLossyCopies}) {
    int wrong = 0;
    std::ptrdiff_t right = 0;
    std::ptrdiff_t made = 0;
    for (const std::uint64_t seed : seeds(100)) {
      const std::vector<std::string> inits = Restart(seed, trouble).play();
      EXPECT_THAT(inits, testing::Each("own")) << "seed " << seed;
      wrong += std::ranges::count(inits, "dead") > 0 ? 1 : 0;
      right += std::ranges::count(inits, "own");
      made += kRoamingSegments;
    }
    fmt::print("total: wrong {} right {} made {}\n", wrong, right, made);
    EXPECT_GE(right, made * (trouble == Trouble::kLateRetriedAndLost ? 85 : 97) / 100);
  }
}

}  // namespace
}  // namespace tidewave::ingest
