// Uploads and orders in any order that the input spells out. The timeline must take every decision, and what
// a track has listed must stay.
#include <cstdint>

#include "support/ingest_rig.h"

namespace {

using namespace tidewave;
using namespace tidewave::ingest;

// Four bytes: what happens, to which copy of which rendition, with which number, and in which run.
void act(Rig& rig, const std::uint8_t* step) {
  const int what = step[0] % 16;
  const int number = step[2] % 8 + (step[2] >= 240 ? 1000 : 0);
  Encoder encoder{&rig, std::to_string(step[1] % 3) + "-", std::to_string(step[1] / 9 % 3),
                  static_cast<OriginIndex>(step[1] / 3 % 3)};
  encoder.content += encoder.name;
  encoder.window = 1 + step[0] / 64;
  if (step[1] >= 192) encoder.tags[number] = "#EXT-X-DISCONTINUITY";
  encoder.label = std::array{"", "", "@main", "@main.1", "@main.2", "@backup.1"}.at(step[3] % 6);
  encoder.seconds = std::array{2, 2, 2, 2, 6, 0}.at(step[3] / 6 % 6);
  if (step[3] >= 216) encoder.tags[number] = step[3] % 2 == 0 ? "#EXT-X-GAP" : "#EXT-X-MAP:URI=\"0-0.ts\"";
  const auto put = [&](const std::string& path, const std::string& body) {
    rig.start_put(path, body, encoder.origin, encoder.label);
  };
  if (what < 9 && what % 3 != 0) put(encoder.segment_path(number), encoder.content + std::to_string(number));
  if (what < 9 && what % 3 != 1) put(encoder.path(), encoder.playlist(number));
  if (what == 9) put(encoder.path(), encoder.playlist(number, "#EXT-X-ENDLIST\n"));
  if (what == 10)
    rig.command({std::array{"end", "take-down", "allow", "switch"}.at(step[2] % 4),
                 {{"channel", "match"}, {"source", "backup"}}});
  if (what == 11) rig.publisher.reload();
  rig.wait(what > 11 ? step[2] * 40ms : 5ms);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  constexpr std::size_t kMostBytes = 400;
  Rig rig;
  rig.put("master.m3u8",
          "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\n0-.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\n1-.m3u8\n");
  std::map<timeline::EventId, std::string> listed;
  for (std::size_t at = 0; at + 4 <= std::min(size, kMostBytes); at += 4) {
    act(rig, data + at);
    if (!rig.publisher.failures.empty()) __builtin_trap();
    if (!rig.has_event() || rig.event().tracks[0]->first_of_blocks != rig.event().tracks[0]->first) continue;
    const std::string before = std::exchange(listed[rig.event().id], rig.listed(0));
    if (!rig.listed(0).starts_with(before)) __builtin_trap();
  }
  return 0;
}
