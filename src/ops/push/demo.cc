#include "ops/push/demo.h"

#include "base/text.h"
#include "config/secrets.h"
#include "ops/setup/init.h"

namespace tidewave::ops {
namespace {

struct Rung {
  int height;
  int kilobits;
};
// Small enough to encode on one core.
constexpr Rung kLadder[] = {{144, 200}, {180, 300}, {270, 600}, {360, 900}, {540, 1600}};

void append_words(std::vector<std::string>& command, std::string_view words) {
  while (!words.empty()) command.emplace_back(take_until(words, ' '));
}

}  // namespace

Result<config::Cluster> init_demo(const std::filesystem::path& dir) {
  return init({.dir = dir, .channels = {{std::string(kDemoChannel), {{"low_latency", true}}}}});
}

Result<Pusher::Options> demo_push(const config::Cluster& cluster) {
  const auto token = read_secret(cluster, config::secret::kIngestToken);
  if (!token) return fail(token.error());

  std::vector<std::string> command;
  append_words(command,
               "ffmpeg -nostdin -loglevel warning -re -f lavfi -i testsrc2=size=960x540:rate=24 "
               "-f lavfi -i sine=frequency=440:sample_rate=48000");
  for (std::size_t i = 0; i < std::size(kLadder); ++i) {
    append_words(command, fmt::format("-map 0:v -filter:v:{0} scale=-2:{1} -b:v:{0} {2}k", i,
                                      kLadder[i].height, kLadder[i].kilobits));
  }
  append_words(
      command,
      "-map 1:a -c:v libx264 -preset ultrafast -tune zerolatency -g 48 -sc_threshold 0 -c:a aac -b:a 64k "
      "-f dash -streaming 1 -ldash 1 -seg_duration 2 -frag_type duration -frag_duration 0.5 "
      "-use_timeline 0 -window_size 6 -hls_playlist 1 -method PUT {url}/live.mpd");
  return Pusher::Options{.stream = fmt::format("{}@main", kDemoChannel),
                         .origins = ingest_urls(cluster),
                         .token = *token,
                         .encoder = {.command = command, .log = cluster.resolve("logs/ffmpeg.log")}};
}

}  // namespace tidewave::ops
