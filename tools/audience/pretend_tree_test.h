// For tests: what a faultless tree answers for the channel "match", which has two renditions.
#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "audience/synthetic.h"
#include "base/digest.h"

namespace tidewave::audience {

// Number 9 is sent at time 0, and another every 2 s. Each is listed 300 ms later.
inline Label label(std::uint64_t rendition, std::uint64_t number) {
  return {channel_id("match"), rendition, number, 500,
          WallTime((static_cast<std::int64_t>(number) - 9) * 2s)};
}

inline std::uint64_t newest_at(Duration time) {
  return (time + 18s - 300ms) / 2s;
}

inline std::string name_of(const Label& label) {
  return fmt::format("{}-{}-{}.ts", label.rendition, label.number, Digest::of(make_segment(label)).hex());
}

inline std::string playlist(std::uint64_t rendition, std::uint64_t last) {
  std::string text = fmt::format("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{}\n", last - 5);
  for (std::uint64_t number = last - 5; number <= last; ++number) {
    text += fmt::format("#EXTINF:2.000,\n{}\n", name_of(label(rendition, number)));
  }
  return text;
}

struct Exchange {
  Duration at{};
  std::size_t edge = 0;
  std::string target;
  std::size_t pace = 0;
  enum class For : std::uint8_t { kMaster, kPlaylist, kSegment } what = For::kMaster;
  std::uint64_t rendition = 0;
  std::uint64_t number = 0;

  int status = 200;
  std::string body;
  std::string location;

  void redirect(int code, const std::string& server, const std::string& query) {
    status = code;
    location = server + target + query;
  }

  bool is_playlist() const { return what == For::kPlaylist; }
  bool is_segment() const { return what == For::kSegment; }
};

inline void answer_rightly(Exchange& exchange) {
  const char* target = exchange.target.c_str();
  if (sscanf(target, "/live/match/s/token/%lu-%lu", &exchange.rendition, &exchange.number) == 2) {
    exchange.what = Exchange::For::kSegment;
    exchange.body = make_segment(label(exchange.rendition, exchange.number));
  } else if (sscanf(target, "/live/match/s/token/%lu.m3u8", &exchange.rendition) == 1) {
    exchange.what = Exchange::For::kPlaylist;
    exchange.body = playlist(exchange.rendition, newest_at(exchange.at));
  } else {
    ASSERT_EQ(exchange.target.substr(0, exchange.target.find('?')), "/live/match/master.m3u8");
    exchange.body =
        "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=800000\ns/token/1.m3u8\n"
        "#EXT-X-STREAM-INF:BANDWIDTH=400000\ns/token/0.m3u8\n";
  }
}

}  // namespace tidewave::audience
