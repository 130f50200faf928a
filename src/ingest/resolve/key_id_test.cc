// dash.js asks a licence server only for a key that the MPD names.
#include <gmock/gmock.h>

#include "manifest/mpd.h"
#include "support/ingest_rig.h"
#include "support/known_issue.h"
#include "support/segments.h"

namespace tidewave::ingest {
namespace {

using testing::HasSubstr;

// The same boxes, with the `avc1` entry protected by `cenc`. Each box around it grows.
std::string protected_init(std::string_view key_id) {
  using namespace segments::detail;
  const std::string added =
      box("sinf", box("frma", "avc1") + box("schm", zeros(4) + "cenc" + hex("00010000")) +
                      box("schi", box("tenc", zeros(6) + hex("0108") + hex(key_id))));
  std::string init = segments::fmp4_init({});
  const std::size_t entry = init.find("avc1", init.find("stsd"));
  init.replace(entry, 4, "encv");
  init.insert(init.find("avcC") - 4, added);
  for (const std::string_view type : {"moov", "trak", "mdia", "minf", "stbl", "stsd", "encv"}) {
    const std::size_t at = init.find(type) - 4;
    std::size_t size = 0;
    for (const char byte : init.substr(at, 4)) size = size * 256 + static_cast<unsigned char>(byte);
    init.replace(at, 4, big_endian(size + added.size(), 4));
  }
  return init;
}

// With no `key`, the segments are clear.
std::string mpd_with(std::string_view key_id, const std::string& key) {
  Rig rig;
  rig.put("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\nv.m3u8\n");
  rig.put("init.mp4", protected_init(key_id));
  PackagerPlaylist playlist{.head = "#EXT-X-MAP:URI=\"init.mp4\"\n" + key + '\n',
                            .file = [](int number) { return fmt::format("v{}.m4s", number); }};
  for (int number = 0; number < 5; ++number) {
    rig.wait(2s);
    rig.put(playlist.file(number), segments::fmp4_segment({.start = number * 2s}));
    playlist.next = number + 1;
    EXPECT_EQ(rig.put("v.m3u8", playlist.text()), 200);
  }
  const manifest::Presentation live = manifest::live_presentation(rig.state(), rig.event(), "");
  return live.periods.empty() ? "" : manifest::write_mpd(rig.event(), live);
}

constexpr std::string_view kKeyId = "0123456789abcdeffedcba9876543210";
constexpr const char* kKeyTag =
    R"(#EXT-X-KEY:METHOD=SAMPLE-AES-CTR,URI="https://keys.example/1",KEYFORMAT="identity")";

TEST(KeyId, ComesFromTheInitSegmentUnlessTheKeysTagStatesIt) {
  EXPECT_THAT(mpd_with(kKeyId, kKeyTag),
              HasSubstr(R"(cenc:default_KID="01234567-89ab-cdef-fedc-ba9876543210")"));
  EXPECT_THAT(mpd_with(kKeyId, fmt::format("{},KEYID=0x{}", kKeyTag, std::string(32, 'A'))),
              HasSubstr(R"(default_KID="aaaaaaaa-)"));
}

TEST(KeyId, IsMissingWithRotatingKeysAndInAClearLead) {
  for (const std::string& mpd : {mpd_with(std::string(32, '0'), kKeyTag), mpd_with(kKeyId, "")}) {
    ASSERT_THAT(mpd, HasSubstr("<Representation"));
    EXPECT_KNOWN_ISSUE("clearkey-in-dash-js", mpd.find("default_KID") != std::string::npos, /*wanted=*/true,
                       /*today=*/false);
  }
}

}  // namespace
}  // namespace tidewave::ingest
