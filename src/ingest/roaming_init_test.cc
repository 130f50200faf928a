// An unnamed packager that sends each request to any origin, after a process that left only its init segment.
#include <gtest/gtest.h>

#include "support/ingest_rig.h"
#include "support/known_issue.h"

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
    rig.put(name + ".mp4", "dead", 0);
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
  KNOWN_ISSUE("unnamed-init-goes-back", { EXPECT_EQ(with_dead, 0); });
}

}  // namespace
}  // namespace tidewave::ingest
