// How long after a part's commit a blocking reload lists it, though each reload also waits for its proof.
#include <gtest/gtest.h>

#include "base/text.h"
#include "sim/parts/parts_rig.h"
#include "timeline/parts.h"

namespace tidewave::sim {
namespace {

// Asks each time for the part after the last one that it has seen.
class ReloadingPlayer {
 public:
  ReloadingPlayer(PartsRig& rig, std::string edge) : rig_(rig), edge_(std::move(edge)) {
    const std::string base = fmt::format("/live/{}/", kChannel);
    const std::string uri(hls::parse_master(get(base + "low-latency.m3u8")).value().variants.at(0).uri);
    playlist_ = base + uri;
    std::string_view file = std::string_view(uri).substr(uri.rfind('/') + 1);
    track_ = parse_number<timeline::TrackId>(take_until(file, '.')).value();
    read(get(playlist_));
  }

  // From the part's commit, or from the request if that is later, until the reply.
  Duration reload() {
    std::optional<Duration> due;
    const auto watch = [&] {
      if (!due && has_next_part()) due = rig_.world.elapsed();
    };
    read(get(fmt::format("{}?_HLS_msn={}&_HLS_part={}", playlist_, number_, part_), watch));
    return rig_.world.elapsed() - due.value_or(rig_.world.elapsed());
  }

 private:
  std::string get(
      const std::string& target, const std::function<void()>& meanwhile = [] {}) {
    std::optional<Result<Bytes>> body;
    const Handle call = host_.send({edge_, kViewerPort}, {.target = target, .timeout = 5s},
                                   [&](const Result<http::Response>& reply) { body = http::body_of(reply); });
    for (; !body; rig_.world.run_for(1ms)) meanwhile();
    if (!*body) throw std::runtime_error(target + ": " + body->error().message);
    return std::string((*body)->view());
  }

  void read(std::string_view text) {
    number_ = hls::parse_media(text).value().next_number();
    part_ = 0;
    for (text.remove_prefix(text.rfind("#EXTINF")); !text.empty();)
      part_ += take_until(text, '\n').starts_with("#EXT-X-PART:") ? 1 : 0;
  }

  bool has_next_part() const {
    const timeline::Track& track = *rig_.event().tracks.at(track_);
    const timeline::SegmentParts* asked = parts_of(track, number_);
    return (asked != nullptr && asked->parts.size() > part_) || parts_of(track, number_ + 1) != nullptr;
  }

  PartsRig& rig_;
  Host& host_ = rig_.world.add_host("player");
  std::string edge_;
  std::string playlist_;
  timeline::TrackId track_ = 0;
  timeline::Number number_ = 0;
  std::size_t part_ = 0;
};

// The longest of 100 reloads at an edge below a relay. The player pauses for up to `pause` after each reply.
Duration longest_reload(Duration one_way, Duration pause) {
  PartsRig rig({.low_latency = true}, 1, one_way);
  // With no stated capacity, it would go by a link that the simulation does not measure.
  rig.tree.set_max_viewers(rig.tree.edges().back(), 1000);
  const auto encoder = rig.start(rig.direct());
  rig.world.run_for(12s);
  ReloadingPlayer player(rig, rig.tree.edges().back());
  std::vector<Duration> delays(100);
  for (Duration& delay : delays) {
    rig.world.run_for(rig.world.between(0s, pause));
    delay = player.reload();
  }
  std::ranges::sort(delays);
  fmt::print("links of {} us, pauses of up to {} ms: median {} ms, longest {} ms\n", one_way / 1us,
             pause / 1ms, delays[delays.size() / 2] / 1ms, delays.back() / 1ms);
  return delays.back();
}

TEST(BlockingReloads, ThatComeInTimeHaveTheirProofBeforeTheirPart) {
  EXPECT_LT(longest_reload(200us, 1ms), 50ms);
}

// As long as any other playlist may wait.
TEST(BlockingReloads, ThatComeLateWaitOnlyForTheirProof) {
  EXPECT_LE(longest_reload(200us, 600ms), 85ms);
}

}  // namespace
}  // namespace tidewave::sim
