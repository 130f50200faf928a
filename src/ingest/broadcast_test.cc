// Random broadcasts through random trouble. Whatever happens, viewers get the packager's segments in order,
// once each, and aligned across renditions.
#include <gtest/gtest.h>

#include <set>

#include "base/text.h"
#include "support/ingest_rig.h"

namespace tidewave::ingest {
namespace {

constexpr int kRenditions = 3;
constexpr int kTroubledSteps = 40;
constexpr int kCalmSteps = 20;
// After a shorter run, a restart whose first uploads go astray looks just like the run going on. Such a crash
// loop may cost segments and alignment. It must still recover, with nothing published twice. With one copy,
// a playlist that follows its segment must still get 200 only if that is published.
constexpr int kShortestRun = 5;

// A segment's bytes are "<rendition>:<step>", where the step counts on through restarts.
int step_of(std::string_view content) {
  take_until(content, ':');
  return parse_number<int>(content).value_or(-1);
}

class Broadcast {
 public:
  explicit Broadcast(std::uint64_t seed) : rig_(seed), dice_(rig_.world) {
    std::string master = "#EXTM3U\n";
    for (int at = 0; at < kRenditions; ++at)
      master += fmt::format("#EXT-X-STREAM-INF:BANDWIDTH={0}00\n{0}-.m3u8\n", at + 1);
    rig_.put("master.m3u8", master);
    for (; step_ < kTroubledSteps + kCalmSteps; ++step_) take_step();
    rig_.wait(30s);
  }

  std::string story() const {
    return fmt::format(
        "roams {}, crash loops {}, tee {}, lossy {}, overtakes {}, window {}, restarts at {}\n{}\n{}\n{}",
        roams_, crash_loops_, tee_, lossy_, overtakes_, window_, fmt::join(restarts_, " "), rig_.listed(0),
        rig_.listed(1), rig_.listed(2));
  }

  void check() {
    ASSERT_TRUE(rig_.publisher.failures.empty());
    ASSERT_TRUE(rig_.state().channel("match")->events.size() == 1U);
    const timeline::Event& event = rig_.event();
    ASSERT_TRUE(event.master && event.master->variants.size() == std::size_t{kRenditions});
    std::set<std::string> published;
    for (timeline::TrackId id = 0; id < kRenditions; ++id) {
      const timeline::Track& track = *event.tracks[id];
      ASSERT_EQ(track.next, event.frontier());
      for (Number number = track.first; number < track.next; ++number) {
        if (track.at(number).kind != timeline::Slot::Kind::kSegment) continue;
        ASSERT_TRUE(published.insert(content_of(track.at(number))).second) << content_of(track.at(number));
      }
    }
    for (int at = 0; at < kRenditions; ++at)
      ASSERT_TRUE(published.contains(fmt::format("{}:{}", at, step_ - 1)));
    const bool is_ambiguous = crash_loops_ && (lossy_ || (roams_ && overtakes_));
    if (!is_ambiguous) check_alignment();
    for (const auto& [content, replies] : acknowledgements_) {
      if (is_ambiguous && (tee_ || overtaken_.contains(content))) continue;
      const auto got_200 = [](const auto& reply) { return reply->response.status == 200; };
      ASSERT_TRUE(published.contains(content) || !std::ranges::all_of(replies, got_200)) << content;
    }
  }

 private:
  // The way from the packager to one origin. What is sent keeps its order.
  struct Path {
    Duration free_at{};
    Duration lag{};
    int down_until = 0;
  };

  const std::string& content_of(const timeline::Slot& slot) const {
    return rig_.publisher.contents.at(slot.object.digest);
  }

  void check_alignment() {
    std::map<Number, int> steps;
    for (const auto& track : rig_.event().tracks) {
      for (Number number = track->first; number < track->next; ++number) {
        ASSERT_NE(track->at(number).kind, timeline::Slot::Kind::kGap);
        const int step = step_of(content_of(track->at(number)));
        ASSERT_EQ(steps.try_emplace(number, step).first->second, step);
      }
    }
    check_order(steps);
  }

  void check_order(const std::map<Number, int>& steps) {
    for (const auto& [number, step] : steps) {
      const auto before = steps.find(number - 1);
      if (before == steps.end()) continue;
      ASSERT_TRUE(step > before->second);
      if (step > before->second + 1 || restarts_.contains(step)) {
        ASSERT_TRUE(std::ranges::count(rig_.event().discontinuities, number) == 1);
      } else if (!lossy_ && !tee_) {
        ASSERT_TRUE(std::ranges::count(rig_.event().discontinuities, number) == 0);
      }
    }
  }

  void take_step() {
    rig_.wait(2s);
    troubled_ = step_ < kTroubledSteps;
    if (troubled_) stir();
    for (OriginIndex origin = 0; origin < kOrigins; ++origin) {
      if (tee_ ? step_ < paths_[origin].down_until : origin != sole_origin_) continue;
      for (int rendition = 0; rendition < kRenditions; ++rendition) send(rendition, origin);
    }
  }

  void stir() {
    if (step_ >= run_began_ + (crash_loops_ ? 1 : kShortestRun) && dice_.chance(crash_loops_ ? 0.3 : 0.1)) {
      restarts_.insert(run_began_ = step_);
      rig_.wait(dice_.between(0s, 4s));
    }
    if (dice_.chance(0.1)) sole_origin_ = dice_.below(kOrigins);
    if (dice_.chance(0.1)) rig_.publisher.reload();
    if (!rig_.publisher.facts.empty() && dice_.chance(0.3)) {
      const Fact again = rig_.publisher.facts[dice_.below(rig_.publisher.facts.size())];
      rig_.publisher.commit({&again, 1});
    }
    // One origin at a time is down, frozen or behind.
    if (!tee_ || !dice_.chance(0.15)) return;
    Path& path = paths_[weak_origin_];
    switch (dice_.below(3)) {
      case 0:
        path.down_until = step_ + 1 + static_cast<int>(dice_.below(6));
        break;
      case 1:
        path.free_at = std::max(path.free_at, rig_.world.elapsed() + dice_.between(0s, 15s));
        break;
      default:
        path.lag = dice_.between(0s, 15s);
    }
  }

  void send(int rendition, OriginIndex origin) {
    const int sequence = step_ - run_began_;
    const Encoder encoder{.name = fmt::format("{}-", rendition + 1), .window = window_};
    const std::string content = fmt::format("{}:{}", rendition, step_);
    const auto lost = [&] { return troubled_ && lossy_ && dice_.chance(0.05); };
    const std::size_t key = acknowledgements_.size();
    acknowledgements_.push_back({content, {std::make_shared<Rig::Reply>(), std::make_shared<Rig::Reply>()}});

    std::vector<std::function<void()>> uploads;
    const auto add = [&](int part, std::string path, std::string body) {
      if (lost()) return;
      uploads.emplace_back([=, this] {
        acknowledgements_[key].second[part] =
            rig_.start_put(path, body, roams_ ? dice_.below(kOrigins) : origin);
      });
    };
    add(0, encoder.segment_path(sequence), content);
    add(1, encoder.path(), encoder.playlist(sequence));
    if (overtakes_ && dice_.chance(0.5)) {
      std::ranges::reverse(uploads);
      overtaken_.insert(content);
    }
    Path& path = paths_[origin];
    for (auto& upload : uploads) {
      path.free_at = std::max(path.free_at, rig_.world.elapsed() + path.lag) + dice_.between(5ms, 20ms);
      rig_.world.schedule(path.free_at - rig_.world.elapsed(), std::move(upload));
    }
  }

  Rig rig_;
  sim::World& dice_;
  const bool tee_ = dice_.chance(0.5);
  const bool crash_loops_ = dice_.chance(0.2);
  const bool roams_ = !tee_ && dice_.chance(0.4);  // Each request goes to any origin.
  const bool lossy_ = dice_.chance(0.5);
  const bool overtakes_ = dice_.chance(0.5);
  const int window_ = 3 + static_cast<int>(dice_.below(4));
  const OriginIndex weak_origin_ = dice_.below(kOrigins);
  OriginIndex sole_origin_ = 0;
  std::array<Path, kOrigins> paths_;
  int step_ = 0;
  int run_began_ = 0;
  bool troubled_ = true;
  std::set<int> restarts_;
  std::set<std::string> overtaken_;  // Segments that came after their playlist.
  // For each segment that was sent, the replies to it and to its playlist.
  std::vector<std::pair<std::string, std::array<std::shared_ptr<Rig::Reply>, 2>>> acknowledgements_;
};

TEST(Broadcasts, ComeOutInOrderOnceEachAndAligned) {
  const char* asked = std::getenv("TIDEWAVE_SEEDS");
  const int seeds = parse_number<int>(asked == nullptr ? "" : asked).value_or(100);
  for (int seed = 1; seed <= seeds; ++seed) {
    Broadcast broadcast(seed);
    SCOPED_TRACE(fmt::format("seed {}: {}", seed, broadcast.story()));
    broadcast.check();
  }
}

}  // namespace
}  // namespace tidewave::ingest
