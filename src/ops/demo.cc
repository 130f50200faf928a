#include "ops/demo.h"

#include "base/text.h"
#include "config/secrets.h"

namespace tidewave::ops {
namespace {

struct Rung {
  int height;
  int kilobits;
};
// Small enough to encode on one core.
constexpr Rung kLadder[] = {{144, 200}, {180, 300}, {234, 450}, {270, 600}, {360, 900}, {540, 1600}};

void append_words(std::vector<std::string>& command, std::string_view words) {
  while (!words.empty()) command.emplace_back(take_until(words, ' '));
}

}  // namespace

Result<Pusher::Options> demo_push(const config::Cluster& cluster) {
  const auto token = read_secret(cluster, config::secret::kIngestToken);
  if (!token) return fail(token.error());

  std::vector<std::string> command;
  append_words(command,
               "ffmpeg -nostdin -loglevel warning -re -f lavfi -i testsrc2=size=960x540:rate=25 "
               "-f lavfi -i sine=frequency=440:sample_rate=48000");
  std::string streams;
  for (std::size_t i = 0; i < std::size(kLadder); ++i) {
    append_words(command, fmt::format("-map 0:v -map 1:a -filter:v:{0} scale=-2:{1} -b:v:{0} {2}k", i,
                                      kLadder[i].height, kLadder[i].kilobits));
    streams += fmt::format("v:{0},a:{0} ", i);
  }
  append_words(command,
               "-c:v libx264 -preset ultrafast -g 50 -sc_threshold 0 -c:a aac -b:a 64k -f hls -hls_time 2 "
               "-flags +global_header -hls_flags program_date_time -master_pl_name master.m3u8");
  command.insert(command.end(), {"-var_stream_map", std::string(trim(streams)), "{url}/v%v_.m3u8"});
  return Pusher::Options{.stream = fmt::format("{}@main", kDemoChannel),
                         .origins = ingest_urls(cluster),
                         .token = *token,
                         .encoder = {.command = command, .log = cluster.resolve("logs/ffmpeg.log")}};
}

}  // namespace tidewave::ops
