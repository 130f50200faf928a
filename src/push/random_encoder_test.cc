// Encoders with random habits, restarts and faults. Viewers must get exactly what each one made.
#include "push/push_fixture.h"
#include "support/seeds.h"

namespace tidewave::push {
namespace {

class RandomBroadcast {
 public:
  explicit RandomBroadcast(std::uint64_t seed) : rig_(seed), world_(rig_.trio.world) {
    ring_ = world_.chance(0.5) ? 1 + world_.below(4) : 1000;
    window_ = 1 + world_.below(std::min<std::size_t>(ring_, 5));
    has_init_ = world_.chance(0.5);
    has_key_ = world_.chance(0.4);
    uri_style_ = world_.below(3);
    tracks_.resize(1 + world_.below(3));
  }

  // Far enough apart for push to send playlists beside their segments.
  void spread_origins() {
    crossing_ = 35ms;
    repair();
    rig_.wait(3s);
  }

  void run() {
    for (std::size_t starts = 1 + world_.below(3); starts > 0; --starts) {
      run_encoder();
      if (starts == 1) break;
      rig_.begin("t0/0.ts");
      rig_.wait(world_.between(0s, 2s));
      rig_.receiver->on_cut(rig_.target("t0/0.ts"));
      rig_.receiver->finish(Exit::kFailed);
      rig_.start_encoder();
      for (Track& track : tracks_) track = {.expected = track.expected + " |"};
    }
    for (std::size_t id = 0; id < tracks_.size(); ++id) list(id, "#EXT-X-ENDLIST\n");
    repair();
    const Result<> outcome = rig_.drain();
    SCOPED_TRACE(fmt::format("{}", fmt::join(rig_.reports, "\n")));
    EXPECT_TRUE(outcome) << outcome.error().message;
    std::set<std::string> expected;
    std::set<std::string> listed;
    for (const Track& track : tracks_) expected.insert(track.expected.substr(1));
    for (std::size_t id = 0; id < rig_.event().tracks.size(); ++id) listed.insert(rig_.listed(id));
    EXPECT_EQ(listed, expected);
    EXPECT_TRUE(rig_.event().ended);
  }

 private:
  struct Track {
    std::string expected;
    std::vector<std::string> entries;
    std::string init;
    std::string key;
    std::string slate;
  };

  void run_encoder() {
    std::string master = "#EXTM3U\n";
    for (std::size_t id = 0; id < tracks_.size(); ++id) {
      master += fmt::format("#EXT-X-STREAM-INF:BANDWIDTH={}00000\nt{}/v.m3u8\n", id + 1, id);
      rig_.put(segment_path(id, "slate.ts"), tracks_[id].slate = content("slate"));
    }
    bool was_slate = false;
    for (std::size_t number = 0, count = 1 + world_.below(20); number < count; ++number) {
      const Duration due = world_.elapsed() + 2s;
      rig_.wait(world_.between(0s, 2s));
      if (world_.chance(0.2)) change_faults();
      rig_.wait(due - world_.elapsed());
      const bool is_slate = number > 0 && world_.chance(0.15);
      for (std::size_t id = 0; id < tracks_.size(); ++id) make_segment(id, is_slate, is_slate || was_slate);
      if (number == 0) rig_.put("master.m3u8", master);
      was_slate = is_slate;
    }
  }

  void make_segment(std::size_t id, bool is_slate, bool breaks) {
    Track& track = tracks_[id];
    const auto replace = [&](std::string& shared, std::string_view name) {
      if (!shared.empty() && !world_.chance(0.3)) return;
      if (shared.empty() || world_.chance(0.7)) shared = content(name.substr(0, 1));
      rig_.put(fmt::format("t{}/{}", id, name), shared);
    };
    if (has_init_) replace(track.init, "init.mp4");
    if (has_key_) replace(track.key, "key.bin");
    const std::string name = is_slate ? "slate.ts" : fmt::format("{}.ts", track.entries.size() % ring_);
    const std::string body = is_slate ? track.slate : world_.chance(0.2) ? "silence" : content("s");
    const std::string base = uri_style_ == 1 ? fmt::format("https://cdn.test/live/t{}/", id) : "";
    track.entries.push_back((breaks ? "#EXT-X-DISCONTINUITY\n" : "") + base + name);
    track.expected += fmt::format("{} {}{}{}", breaks ? " |" : "", body, has_init_ ? '+' + track.init : "",
                                  has_key_ ? '+' + track.key : "");
    if (is_slate) return list(id);

    // The playlist is read before the segment's head, before its end, or after it.
    const std::size_t turn = world_.below(3);
    if (turn == 0) list(id);
    rig_.begin(segment_path(id, name));
    if (turn == 1) list(id);
    rig_.wait(world_.between(0s, 10ms));
    rig_.complete(segment_path(id, name), body);
    if (turn == 2 || world_.chance(0.2)) list(id);
  }

  void list(std::size_t id, std::string_view tail = "") {
    const std::vector<std::string>& all = tracks_[id].entries;
    const auto first = all.end() - static_cast<int>(std::min(window_, all.size()));
    const auto breaks =
        std::count_if(all.begin(), first, [](const std::string& entry) { return entry.starts_with('#'); });
    std::vector<std::string> entries(first, all.end());
    entries.front().insert(0, fmt::format("#EXT-X-DISCONTINUITY-SEQUENCE:{}\n{}{}", breaks,
                                          has_init_ ? "#EXT-X-MAP:URI=\"init.mp4\"\n" : "",
                                          has_key_ ? "#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"key.bin\"\n" : ""));
    rig_.list(static_cast<int>(first - all.begin()), entries, tail, fmt::format("t{}/v.m3u8", id));
  }

  // One origin is faulty at a time, but the encoder may lose its way to all of them.
  void change_faults() {
    if (std::exchange(is_faulty_, !is_faulty_)) return repair();
    const std::size_t origin = world_.below(3);
    switch (world_.below(5)) {
      case 0:
        return rig_.trio.host(origin).pause();
      case 1:
        return rig_.trio.host(origin).kill();
      case 2:
        rig_.cut_off(origin);
        return rig_.cut_off(world_.below(3));
      case 3:
        for (const std::size_t each : {0, 1, 2}) rig_.cut_off(each);
        return;
      default:
        for (const std::size_t each : {0, 1, 2})
          world_.link(rig_.host, rig_.trio.host(each)) = {
              .delay = world_.between(1ms, 100ms), .jitter = 20ms, .loss = 0.05};
    }
  }

  void repair() {
    world_.heal();
    for (const std::size_t origin : {0, 1, 2}) {
      for (const std::size_t other : {0, 1, 2}) {
        if (crossing_) world_.link(rig_.trio.host(origin), rig_.trio.host(other)).delay = *crossing_;
      }
      rig_.trio.host(origin).resume();
      if (!rig_.trio.host(origin).running()) rig_.trio.start(origin);
    }
  }

  std::string content(std::string_view kind) { return fmt::format("{}{}", kind, ++made_); }
  std::string segment_path(std::size_t id, std::string_view name) const {
    return fmt::format("t{}/{}{}", id, uri_style_ == 2 ? "media/" : "", name);
  }

  PushRig rig_;
  sim::World& world_;
  std::size_t ring_;
  std::size_t window_;
  bool has_init_;
  bool has_key_;
  std::size_t uri_style_;  // Relative; under a base URL; a bare name for a file in a subfolder.
  std::vector<Track> tracks_;
  std::optional<Duration> crossing_;
  bool is_faulty_ = false;
  int made_ = 0;
};

TEST(RandomEncoders, ViewersGetEverySegmentWithItsOwnInitSegmentAndKey) {
  for (const std::uint64_t seed : seeds(40)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomBroadcast(seed).run();
  }
}

TEST(RandomEncoders, TheyDoSoFromDistantOriginsToo) {
  for (const std::uint64_t seed : seeds(40)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomBroadcast broadcast(seed);
    broadcast.spread_origins();
    broadcast.run();
  }
}

// A backlog with several discontinuities, an outage between two renditions, and late copies after the end.
TEST(RandomEncoders, SeedsThatOnceFailed) {
  for (const std::uint64_t seed : {47, 161, 338, 636, 734, 1194, 1244, 2109, 3439, 3727}) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomBroadcast(seed).run();
  }
}

}  // namespace
}  // namespace tidewave::push
