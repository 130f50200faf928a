// What the packagers sent to release 0.2.0 to make tests/data/cluster-0.2.0, and what they send next. A round
// is two seconds. Nothing before kStopRound may change, as the folders hold it.
#pragma once

#include <algorithm>
#include <vector>

#include "support/packager_playlist.h"

namespace tidewave::migration::evening {

// The origins were stopped in the middle of this round.
inline constexpr int kStopRound = 16;
inline constexpr int kStudioRestart = 5;

struct Upload {
  std::string path;
  std::string body;
};
using Uploads = std::vector<Upload>;

inline std::string bytes_of(std::string_view sender, std::string_view track, int round) {
  return fmt::format("{} {} {}", sender, track, round);
}

// A key lasts five segments.
inline std::string key_of(std::string_view source, int round) {
  return fmt::format("{:.<15}{}", source, round / 5);
}

inline std::string match_tags(int number, bool is_first) {
  std::string tags =
      fmt::format("#EXT-X-PROGRAM-DATE-TIME:2026-06-01T20:{:02}:{:02}.000Z\n", number / 30, number % 30 * 2);
  if (is_first || number % 5 == 0)
    tags += fmt::format("#EXT-X-KEY:METHOD=AES-128,URI=\"{}.key\"\n", number / 5);
  if (number == 1 || (is_first && number > 1))
    tags += "#EXT-X-DATERANGE:ID=\"half\",START-DATE=\"2026-06-01T20:00:02.000Z\",DURATION=2700\n";
  if (number == 11) tags += "#EXT-X-CUE-OUT:4\n";
  if (number == 13 || number == kStopRound) tags += "#EXT-X-CUE-IN\n";
  return tags;
}

// Encrypted fMP4 from a numbered run. The main never sent low's segment 3, nor audio's segment 6.
inline Uploads match_track(std::string_view source, std::string_view track, int round, int start) {
  const int first = std::max(round - 3, start);
  const PackagerPlaylist playlist{.first = first,
                                  .next = round + 1,
                                  .head = fmt::format("#EXT-X-MAP:URI=\"{}.mp4\"\n", track),
                                  .file = [&](int number) { return fmt::format("{}{}.m4s", track, number); },
                                  .tags = [&](int number) { return match_tags(number, number == first); }};
  const Upload list{fmt::format("match@{}.1/{}.m3u8", source, track), playlist.text()};
  if ((track == "low" && round == 3) || (track == "audio" && round == 6)) return {list};
  return {{fmt::format("match@{}.1/{}", source, playlist.file(round)), bytes_of(source, track, round)}, list};
}

// The source is "main", or "backup", which joins late.
inline Uploads match(std::string_view source, int round) {
  const int start = source == "main" ? 0 : 10;
  if (round < start) return {};
  const std::string folder = fmt::format("match@{}.1/", source);
  Uploads uploads;
  if (round == start) {
    uploads.push_back(
        {folder + "master.m3u8",
         "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"English\",LANGUAGE=\"en\",URI=\"audio."
         "m3u8\"\n"
         "#EXT-X-STREAM-INF:BANDWIDTH=5000000,CODECS=\"avc1.640028,mp4a.40.2\",AUDIO=\"a\"\nhigh.m3u8\n"
         "#EXT-X-STREAM-INF:BANDWIDTH=800000,CODECS=\"avc1.64001e,mp4a.40.2\",AUDIO=\"a\"\nlow.m3u8\n"});
  }
  if (round % 5 == 0) uploads.push_back({fmt::format("{}{}.key", folder, round / 5), key_of(source, round)});
  for (const char* track : {"high", "low", "audio"}) {
    if (round == start) uploads.push_back({folder + track + ".mp4", bytes_of(source, track, -1)});
    std::ranges::copy(match_track(source, track, round, start), std::back_inserter(uploads));
  }
  return uploads;
}

// One MPEG-TS rendition with no dates and no master. `sender` is the channel and its label.
inline Uploads plain(std::string_view sender, int round, int start = 0, bool ends = false) {
  const int number = round - start;
  return {{fmt::format("{}/{}.ts", sender, number), bytes_of(sender, "video", round)},
          {fmt::format("{}/video.m3u8", sender),
           PackagerPlaylist{.first = std::max(number - 2, 0), .next = number + 1, .ended = ends}.text()}};
}

// Its packager has no name, and restarted once with the same file names.
inline Uploads studio(int round) {
  return plain("studio", round, round < kStudioRestart ? 0 : kStudioRestart);
}

}  // namespace tidewave::migration::evening
