// The media playlist that a packager uploads, for all tests in virtual time.
#pragma once

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <functional>
#include <string>

#include "base/time.h"

namespace tidewave {

// Milliseconds since 1970, for a time within a test.
inline std::int64_t clock_reading(Duration time) {
  return 1'800'000'000'000 + time / 1ms;
}

inline std::string date_text(Duration time) {
  const std::int64_t ms = clock_reading(time);
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(ms / 1000), ms % 1000);
}

inline std::string date_tag(Duration time) {
  return fmt::format("#EXT-X-PROGRAM-DATE-TIME:{}\n", date_text(time));
}

// Lists the numbers [first, next).
struct PackagerPlaylist {
  using ByNumber = std::function<std::string(int)>;

  std::string text() const {
    std::string text =
        fmt::format("#EXTM3U\n#EXT-X-TARGETDURATION:{}\n#EXT-X-MEDIA-SEQUENCE:{}\n{}", target, first, head);
    for (int number = first; number < next; ++number)
      text += fmt::format("{}#EXTINF:{},\n{}\n", tags(number), duration_of ? duration_of(number) : duration,
                          file(number));
    return ended ? text + "#EXT-X-ENDLIST\n" : text;
  }

  int first = 0;
  int next = 0;
  int target = 2;
  std::string duration = "2";  // As it is written.
  std::string head;            // Whole lines, as are the tags.
  ByNumber file = [](int number) { return fmt::format("{}.ts", number); };
  ByNumber tags = [](int) { return ""; };  // Before a segment.
  bool ended = false;
  ByNumber duration_of;  // In place of `duration`.
};

}  // namespace tidewave
