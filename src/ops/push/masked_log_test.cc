#include "ops/push/masked_log.h"

#include <gmock/gmock.h>

namespace tidewave::ops {
namespace {

TEST(MaskedLog, HidesWhatHasTheFormOfASecret) {
  const std::vector<std::pair<std::string, std::string>> lines = {
      {"srt://h:1?passphrase=abc&mode=listener: failed", "srt://h:1?passphrase=***&mode=listener: failed"},
      {"from 'rtsp://camera:abc@h/1':", "from 'rtsp://camera:***@h/1':"},
      {"from 'rtmps://h/live/abc':", "from 'rtmps://h/live/***':"},
      {"rtmp://venue:abc@h/live/def failed", "rtmp://venue:***@h/live/*** failed"},
      {"rtsp://venue:a@b:c@h/1?token=d", "rtsp://venue:***@h/1?token=***"},
      {"--keys key_id=01:key=abc", "--keys key_id=01:key=***"},
      {"+ ffmpeg -passphrase abc -i x", "+ ffmpeg -passphrase *** -i x"},
      {"Authorization: Bearer abc\r\n", "Authorization: Bearer ***\r\n"}};
  for (const auto& [line, wanted] : lines) EXPECT_EQ(masked(line, {}), wanted);
}

TEST(MaskedLog, LeavesOtherLinesAlone) {
  for (const std::string& line : {std::string("Opening 'http://:@127.0.0.1:1/ingest/a@main.1/0.ts'\n"),
                                  std::string("keyint=50 non-key frame\r"), std::string(1 << 17, '-')})
    EXPECT_EQ(masked(line, {}), line);
}

TEST(MaskedLog, HidesTheCommandsSecretsInAnyForm) {
  setenv("MASKED_LOG_PASSPHRASE", "one two&three", 1);
  const auto secrets = secrets_of({"ffmpeg", "-passphrase", "0123456789", "-i", "match.mp4"});
  unsetenv("MASKED_LOG_PASSPHRASE");
  EXPECT_EQ(masked("match.mp4: bad 0123456789, bad one two&three", secrets), "match.mp4: bad ***, bad ***");
}

}  // namespace
}  // namespace tidewave::ops
