// The whole tree while links above the edges shrink, at a tenth of the bytes. Every edge plays every
// rendition.
#include <gmock/gmock.h>

#include <list>

#include "cache/topology/ranking.h"
#include "hls/parse.h"
#include "sim/tree.h"
#include "support/packager_playlist.h"

namespace tidewave::sim {
namespace {

constexpr std::array<std::size_t, 6> kSizes{10'000, 20'000, 40'000, 75'000, 125'000, 200'000};
constexpr double kBytesPerSecond = 470'000 / 2.0;
constexpr Duration kRound = 2s;
constexpr std::uint64_t kSeeds = 6;

struct Shape {
  std::size_t shields = 4;
  std::size_t sites = 1;
  std::size_t edges = 3;
  bool cells = true;
};

class Match {
 public:
  Match(std::uint64_t seed, const Shape& shape)
      : world(seed),
        tree(world, shape.shields, shape.edges, shape.cells, {.sites = shape.sites}),
        seed_(seed) {
    // Each starts at its own time, so that their probes are not in step.
    for (const std::string& node : tree.nodes()) {
      tree.start(node);
      world.run_for(world.between(0ms, 50ms));
    }
    world.run_for(2s);
    std::string master = "#EXTM3U\n";
    for (std::size_t track = 0; track < kSizes.size(); ++track)
      master += fmt::format("#EXT-X-STREAM-INF:BANDWIDTH={}\n{}.m3u8\n", kSizes[track] * 40, track);
    put("master.m3u8", master, [] {});
    publish();
    world.run_for(3s);
    for (std::size_t index = 0; index < shape.edges; ++index)
      join(tree.edges()[index], index * shape.sites / shape.edges);
    world.run_for(4s + world.between(0s, kRound));
    slowest_ = {};
  }

  // What `from` sends to `to` passes one link, which carries so many copies of the stream.
  void narrow(const std::vector<std::string>& from, const std::vector<std::string>& to, double copies) {
    const auto pipe = std::make_shared<Pipe>(Pipe{copies * kBytesPerSecond});
    for (const std::string& sender : from) {
      for (const std::string& receiver : to) world.link(tree.host(sender), tree.host(receiver)).pipe = pipe;
    }
  }

  void await_upload() {
    const std::size_t before = uploaded_.size();
    world.run_until([&] { return uploaded_.size() > before; }, 2 * kRound);
  }

  // The longest in milliseconds from an upload until a player had what its playlist lists for it.
  std::int64_t play(Duration span) {
    world.run_for(span);
    for (const Player& player : players_) {
      if (player.next < uploaded_.size())
        slowest_ = std::max(slowest_, world.elapsed() - uploaded_[player.next]);
    }
    return slowest_ / 1ms;
  }

  // One session asks for its playlist every millisecond, at the edges in turn, as if the last had just
  // failed. Gives the longest that a reply took, in milliseconds.
  std::int64_t longest_failover(Duration span) {
    std::vector<Duration> waits;
    for (std::int64_t nth = 0; nth < span / 1ms; ++nth) {
      get(tree.edges()[nth % tree.edges().size()], players_.front().playlist,
          [&, asked = world.elapsed()](std::string_view) { waits.push_back(world.elapsed() - asked); });
      world.run_for(1ms);
    }
    world.run_for(1s);
    EXPECT_EQ(std::ssize(waits), span / 1ms);
    return std::ranges::max(waits) / 1ms;
  }

  World world;
  Tree tree;

 private:
  struct Player {
    std::string edge;
    std::size_t site = 0;
    std::size_t track = 0;
    std::string playlist;
    std::size_t next = 0;
  };
  using OnBody = std::function<void(std::string_view)>;

  void send(const Address& to, Call call, const OnBody& on_body) {
    const auto place = calls_.emplace(calls_.end());
    call.timeout = 1min;
    *place = client_.send(to, std::move(call), [=, this](const Result<http::Response>& reply) {
      ASSERT_TRUE(reply && reply->status / 100 == 2) << (reply ? reply->body.view() : reply.error().message);
      on_body(reply->body.view());
      calls_.erase(place);
    });
  }

  void put(const std::string& path, std::string body, const std::function<void()>& done) {
    send({origin_name(0), kIngestPort},
         {http::Method::kPut, fmt::format("/ingest/{}@main.1/{}", kChannel, path),
          bearer_header(kIngestToken), Bytes(std::move(body))},
         [done](std::string_view) { done(); });
  }

  void get(const std::string& edge, const std::string& target, const OnBody& on_body) {
    send({edge, kViewerPort}, {.target = target, .headers = fmt::format("Host: {}\r\n", edge)}, on_body);
  }

  void publish() {
    world.schedule(kRound, [this] { publish(); });
    const auto number = static_cast<int>(uploaded_.size());
    uploaded_.push_back(world.elapsed());
    for (std::size_t track = 0; track < kSizes.size(); ++track) {
      const auto file = [track](int nth) { return fmt::format("{}-{}.ts", track, nth); };
      std::string body = fmt::format("{} of seed {}", file(number), seed_);
      body.resize(kSizes[track]);
      put(file(number), std::move(body), [=, this] {
        const PackagerPlaylist playlist{.first = std::max(number - 4, 0), .next = number + 1, .file = file};
        put(fmt::format("{}.m3u8", track), playlist.text(), [] {});
      });
    }
  }

  void join(const std::string& edge, std::size_t site) {
    const std::string base = fmt::format("/live/{}/", kChannel);
    get(edge, base + "master.m3u8", [=, this](std::string_view text) {
      const hls::MasterPlaylist master = hls::parse_master(text).value();
      ASSERT_EQ(master.variants.size(), kSizes.size());
      for (std::size_t track = 0; track < kSizes.size(); ++track)
        reload(
            players_.emplace_back(Player{edge, site, track, base + std::string(master.variants[track].uri)}));
    });
  }

  void reload(Player& player) {
    get(player.edge, player.playlist, [this, &player](std::string_view text) {
      const hls::MediaPlaylist playlist = hls::parse_media(text).value();
      const std::size_t first = playlist.next_number() - playlist.segments.size();
      for (std::size_t number = first; const hls::Segment& segment : playlist.segments) {
        const auto earlier = listed_.try_emplace({player.site, player.track, number++}, segment.uri).first;
        ASSERT_EQ(earlier->second, segment.uri);
      }
      if (player.next >= playlist.next_number())
        return world.schedule(50ms, [this, &player] { reload(player); });
      const std::string folder = player.playlist.substr(0, player.playlist.rfind('/') + 1);
      get(player.edge, folder + listed_.at({player.site, player.track, player.next}),
          [this, &player](std::string_view) {
            slowest_ = std::max(slowest_, world.elapsed() - uploaded_[player.next++]);
            reload(player);
          });
    });
  }

  std::uint64_t seed_;
  Host& client_ = world.add_host("client");
  std::list<Handle> calls_;
  std::list<Player> players_;
  std::vector<Duration> uploaded_;  // By number.
  std::map<std::tuple<std::size_t, std::size_t, std::size_t>, std::string>
      listed_;  // By site, track and number.
  Duration slowest_{};
};

// A player has 4.5 s from the upload at the least, and may look for a segment only a second after it is
// listed.
constexpr std::int64_t kStallsNobody = 3500;

template <class Narrow>
void expect_no_stall(const Shape& shape, Duration span, const Narrow& narrow) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    Match match(seed, shape);
    narrow(match, match.tree);
    EXPECT_LE(match.play(span), kStallsNobody) << seed;
  }
}

TEST(SoundLinks, GiveEverySegmentWithinASecond) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    Match match(seed, {.sites = 2, .edges = 6});
    EXPECT_LT(match.play(10s), 1000) << seed;
    EXPECT_FALSE(match.tree.has_ceiling()) << seed;
  }
}

// A release waits for the bytes to come down, and for the relay's word to go up again.
TEST(SoundLinks, OfEightyMillisecondsGiveEverySegmentWithinASecond) {
  Match match(0, {});
  for (const std::string& shield : match.tree.shields()) {
    for (const std::string& node : match.tree.nodes()) {
      if (node.starts_with("shield")) continue;
      const Host& far = match.tree.host(node);
      match.world.link(match.tree.host(shield), far).delay = 40ms;
      match.world.link(far, match.tree.host(shield)).delay = 40ms;
    }
  }
  const std::int64_t slowest = match.play(10s);
  EXPECT_LT(slowest, 1000);
  EXPECT_FALSE(match.tree.has_ceiling());
}

// Players whose edge has gone silent can have as little as 140 ms left.
TEST(SoundLinks, HoldAViewerWhoFailsOverOnlyBriefly) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed)
    EXPECT_LE(Match(seed, {.edges = 6}).longest_failover(4s), 85) << seed;
}

// Long enough for the ceiling to be raised in vain.
TEST(NarrowLinks, AHalvedUplinkStallsNobody) {
  expect_no_stall({}, 60s, [](Match& match, Tree& tree) { match.narrow(tree.shields(), tree.edges(), 0.5); });
}

TEST(NarrowLinks, AnUplinkCutToAQuarterStallsNobody) {
  expect_no_stall({}, 10s,
                  [](Match& match, Tree& tree) { match.narrow(tree.shields(), tree.edges(), 0.25); });
}

TEST(NarrowLinks, AHalvedUplinkOfThreeCellsStallsNobody) {
  expect_no_stall({.cells = false}, 10s,
                  [](Match& match, Tree& tree) { match.narrow(tree.shields(), tree.edges(), 1.5); });
}

// The shields send a copy for each cell, and one for the second keepers.
void halve_shields(Match& match, std::size_t cells) {
  const std::vector<std::string>& shields = match.tree.shields();
  for (const std::string& shield : shields)
    match.narrow({shield}, match.tree.nodes(),
                 0.5 * static_cast<double>(cells + 1) / static_cast<double>(shields.size()));
}

TEST(NarrowLinks, FourHalvedShieldsStallNobody) {
  expect_no_stall({}, 10s, [](Match& match, Tree&) { halve_shields(match, 1); });
}

TEST(NarrowLinks, TwelveHalvedShieldsOfFourSitesStallNobody) {
  expect_no_stall({.shields = 12, .sites = 4, .edges = 8}, 10s,
                  [](Match& match, Tree&) { halve_shields(match, 4); });
}

// The uplink dips, so the site is given the round only when its hold ends. Just then the edge that is last to
// become a relay loses its cell, and all shields but one.
TEST(AHeldRound, ReachesAnEdgeThatLosesItsCellAsItIsReleased) {
  constexpr std::size_t kShields = 40;
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    Match match(seed, {.shields = kShields, .edges = 8});
    Tree& tree = match.tree;
    const std::string last = std::ranges::max(tree.edges(), {}, cache::hash_name);
    match.await_upload();
    match.narrow(tree.shields(), tree.edges(), 0.02);
    match.world.run_for(1950ms);
    match.world.heal();
    // It searches them in this order.
    std::vector<Member> shields;
    for (const std::string& shield : tree.shields()) shields.push_back({shield});
    const std::string left =
        cache::Ranking(shields).order(cache::hash_name(last)).at(kShields - 1 - 7 * seed)->name;
    for (const std::string& node : tree.nodes()) {
      if (node != left) match.world.cut_both_ways(tree.host(last), tree.host(node));
    }
    EXPECT_LE(match.play(4s), 4000) << seed;
  }
}

}  // namespace
}  // namespace tidewave::sim
