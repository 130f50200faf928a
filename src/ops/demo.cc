#include "ops/demo.h"

#include "base/text.h"
#include "config/secrets.h"
#include "ops/init.h"
#include "ops/progress.h"
#include "ops/supervisor.h"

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

// Each call names a new run.
Result<Process::Options> encoder_options(const config::Cluster& cluster, const config::NodeConfig& origin) {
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
               "-flags +global_header -hls_flags program_date_time -master_pl_name master.m3u8 -method PUT "
               "-http_persistent 1 -ignore_io_errors 1");
  command.insert(command.end(),
                 {"-var_stream_map", std::string(trim(streams)), "-headers", bearer_header(*token),
                  fmt::format("{}/ingest/{}@main.{}/v%v.m3u8", url_of(origin, origin.port), kDemoChannel,
                              std::chrono::system_clock::now().time_since_epoch() / 1ms)});
  return Process::Options{.command = command, .log = cluster.resolve("logs/ffmpeg.log")};
}

}  // namespace

Result<> DemoEncoder::keep_running(Instant now, bool has_played) {
  constexpr Duration kLeastBetweenStarts = 1s;
  if (process_ && (!process_->exit_status() || now - started_at_ < kLeastBetweenStarts)) return {};
  if (has_played && is_held_()) return {};
  const config::NodeList origins = cluster_.with_role(config::Role::kOrigin);
  const auto options = encoder_options(cluster_, *origins[starts_ % origins.size()]);
  if (!options) return fail(options.error());
  if (starts_ >= origins.size() && !has_played) return fail("ffmpeg has ended: {}", last_line(options->log));
  if (process_) warn("ffmpeg has ended: {}\nStarting it again.", last_line(options->log));
  auto started = Process::start(*options);
  if (!started) return fail("{}; the demo needs Debian's package ffmpeg", started.error().message);
  process_ = std::move(*started);
  started_at_ = now;
  ++starts_;
  return {};
}

}  // namespace tidewave::ops
