// The whole tree fetches segments while origins that are 70 ms apart agree on them. Two sites each have a
// viewer of the first of two renditions.
#include <gmock/gmock.h>

#include <list>

#include "cache/store/object_ref.h"
#include "hls/parse.h"
#include "sim/tree.h"
#include "support/packager_playlist.h"
#include "timeline/release.h"

namespace tidewave::sim {
namespace {

using testing::Each;
using testing::ElementsAre;

class Announcements : public testing::Test {
 protected:
  static constexpr std::size_t kSize = 20'000;

  void begin() {
    for (const std::string& from : tree.origins()) {
      for (const std::string& to : tree.origins()) world.link(tree.host(from), tree.host(to)).delay = 35ms;
    }
    world.on_request = [this](const Host& from, const Host& /*to*/, const http::Request& request) {
      if (const auto fill = cache::OriginFill::parse(request)) ++origin_fetches[fill->digest];
      if (const auto fill = cache::ShieldFill::parse(request); fill && from.name().starts_with("edge"))
        asked_by_edges.insert(fill->name.checksum_prefix);
    };
    for (const std::string& node : tree.nodes()) tree.start(node);
    world.run_for(4s);
    put("master.m3u8",
        "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=800000\n0.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=400000\n1.m3u8\n");
    for (int round = 0; round < 2; ++round) play_round();
    for (const std::size_t edge : {1, 3}) join(tree.edges()[edge]);
    for (int round = 0; round < 2; ++round) play_round();
  }

  static std::string file(int track, int number) { return fmt::format("{}-{}.ts", track, number); }
  static std::string bytes(int track, int number, int attempt = 0) {
    std::string body = fmt::format("{}, attempt {}", file(track, number), attempt);
    body.resize(kSize);
    return body;
  }
  Digest digest(int track, int attempt = 0) const { return Digest::of(bytes(track, next, attempt)); }

  void send(const Address& to, Call call, std::function<void(const http::Response&)> done) {
    call.timeout = 1min;
    calls_.push_back(client_.send(to, std::move(call), [done](const Result<http::Response>& reply) {
      done(reply.value_or(http::Response{.status = 0}));
    }));
  }

  void start_put(const std::string& path, const std::string& body, std::string_view label = "main.1") {
    ++uploading_;
    send({origin_name(origin), kIngestPort},
         {http::Method::kPut, fmt::format("/ingest/{}@{}/{}", kChannel, label, path),
          bearer_header(kIngestToken), Bytes(body)},
         [this](const http::Response&) { --uploading_; });
  }
  void await_puts() {
    ASSERT_TRUE(world.run_until([this] { return uploading_ == 0; }, 20s));
  }
  void put(const std::string& path, const std::string& body) {
    start_put(path, body);
    await_puts();
  }

  void upload_segments(std::string_view label = "main.1", int attempt = 0) {
    for (const int track : {0, 1}) start_put(file(track, next), bytes(track, next, attempt), label);
    await_puts();
  }
  void upload_playlists(std::string_view label = "main.1") {
    for (const int track : {0, 1}) {
      const auto name = [track](int number) { return file(track, number); };
      start_put(fmt::format("{}.m3u8", track),
                PackagerPlaylist{.first = std::max(next - 4, 0), .next = next + 1, .file = name}.text(),
                label);
    }
  }

  // Says for each site whether the first rendition's segment was released by the entry that published it.
  std::vector<bool> publish() {
    const auto track = [](const timeline::State& state) {
      const timeline::Channel* channel = state.channel(kChannel);
      return channel == nullptr || channel->newest().tracks.empty() ? nullptr
                                                                    : channel->newest().tracks[0].get();
    };
    upload_playlists();
    timeline::State state;
    EXPECT_TRUE(world.run_until(
        [&] {
          state = tree.newest_state();
          return track(state) != nullptr && std::cmp_greater(track(state)->next, next);
        },
        20s));
    await_puts();
    ++next;
    std::vector<bool> released;
    for (const std::size_t edge : {0, 2}) {
      const timeline::Site site = state.site(tree.host(tree.edges()[edge]).identity->site);
      released.push_back(std::cmp_equal(released_end(state.channel(kChannel)->newest(), 0, site), next));
    }
    return released;
  }

  std::vector<bool> play_round() {
    const Duration began = world.elapsed();
    upload_segments();
    std::vector<bool> released = publish();
    world.run_for(std::max<Duration>(began + 2s - world.elapsed(), 0s));
    return released;
  }

  void get(const std::string& edge, const std::string& target,
           std::function<void(const http::Response&)> done) {
    send({edge, kViewerPort}, {.target = target, .headers = fmt::format("Host: {}\r\n", edge)},
         std::move(done));
  }

  void join(const std::string& edge) {
    const std::string base = fmt::format("/live/{}/", kChannel);
    get(edge, base + "master.m3u8", [=, this](const http::Response& reply) {
      const hls::MasterPlaylist master = hls::parse_master(reply.body.view()).value();
      const auto top =
          std::ranges::max_element(master.variants, {}, [](const auto& one) { return one.bandwidth; });
      reload(edge, base + std::string(top->uri));
    });
  }

  void reload(const std::string& edge, const std::string& playlist) {
    get(edge, playlist, [=, this](const http::Response& reply) {
      if (const auto listed = hls::parse_media(reply.body.view()))
        newest_url[edge] =
            playlist.substr(0, playlist.rfind('/') + 1) + std::string(listed->segments.back().uri);
      world.schedule(500ms, [=, this] { reload(edge, playlist); });
    });
  }

  http::Response fetch(const std::string& edge, const std::string& url) {
    std::optional<http::Response> got;
    get(edge, url, [&](const http::Response& reply) { got = reply; });
    world.run_until([&] { return got.has_value(); }, 2min);
    return got.value();
  }

  void set_ceiling(std::string_view bandwidth) {
    const Command command{
        "ceiling", {{"site", tree.host("edge-0").identity->site}, {"bandwidth", std::string(bandwidth)}}};
    std::optional<Result<std::string>> done;
    tree.node(origin_name(0)).command(command, [&](Result<std::string> result) { done = std::move(result); });
    ASSERT_TRUE(world.run_until([&] { return done.has_value(); }, 5s));
    ASSERT_TRUE(*done) << done->error().message;
  }

  World world{1};
  Tree tree{world, 3, 4, true, {.sites = 2}};
  std::size_t origin = 0;  // That gets the uploads.
  int next = 0;
  std::map<Digest, int> origin_fetches;
  std::set<std::uint64_t> asked_by_edges;
  std::map<std::string, std::string> newest_url;  // By edge.

 private:
  Host& client_ = world.add_host("client");
  std::list<Handle> calls_;
  int uploading_ = 0;
};

class AnnouncementsAt : public Announcements, public testing::WithParamInterface<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(EachOrigin, AnnouncementsAt, testing::Values(0, 1, 2));

TEST_P(AnnouncementsAt, LetOneEntryPublishAndReleaseForOneOriginFetch) {
  origin = GetParam();
  begin();
  for (int round = 0; round < 5; ++round) {
    upload_segments();
    world.run_for(200ms);
    EXPECT_EQ(origin_fetches[digest(0)], 1);
    EXPECT_THAT(publish(), Each(true));
    world.run_for(1500ms);
    EXPECT_EQ(fetch("edge-1", newest_url["edge-1"]).body.view(), bytes(0, next - 1));
  }
  EXPECT_THAT(origin_fetches, Each(testing::Pair(testing::_, 1)));
}

TEST_F(Announcements, ReleaseNothingToASiteThatLacksTheBytes) {
  begin();
  const auto pipe = std::make_shared<Pipe>(Pipe{kSize / 1.5});
  for (const std::string& shield : tree.shields()) {
    for (const std::string edge : {"edge-0", "edge-1"})
      world.link(tree.host(shield), tree.host(edge)).pipe = pipe;
  }
  upload_segments();
  world.run_for(200ms);
  EXPECT_THAT(publish(), ElementsAre(false, true));
}

TEST_F(Announcements, ReleaseNothingThatWasNotAnnounced) {
  begin();
  // Only two uploads are taken for one segment.
  for (const int attempt : {1, 2}) put(file(0, next + 1), bytes(0, next + 1, attempt));
  upload_segments();
  world.run_for(200ms);
  EXPECT_THAT(publish(), Each(false));
  world.run_for(1500ms);
  EXPECT_EQ(fetch("edge-1", newest_url["edge-1"]).body.view(), bytes(0, next - 1));
}

TEST_F(Announcements, CostNoFetchOfARenditionThatNobodyWatches) {
  begin();
  upload_segments();
  world.run_for(1s);
  EXPECT_TRUE(asked_by_edges.contains(digest(0).prefix()));
  EXPECT_FALSE(asked_by_edges.contains(digest(1).prefix()));
  EXPECT_FALSE(origin_fetches.contains(digest(1)));
}

TEST_F(Announcements, CostNoFetchOfASourceThatStandsBy) {
  begin();
  for (int round = 0; round < 5; ++round) {
    upload_segments("backup.1", 1);
    upload_playlists("backup.1");
    await_puts();
    const Digest standing_by = digest(0, 1);
    upload_segments();
    world.run_for(200ms);
    EXPECT_THAT(publish(), Each(true));
    world.run_for(1s);
    EXPECT_FALSE(origin_fetches.contains(standing_by));
  }
}

TEST_F(Announcements, OfUploadsThatAreNeverListedCostTwoFetchesAndReachNoViewer) {
  begin();
  origin_fetches.clear();
  for (int attempt = 1; attempt <= 12; ++attempt) put(file(0, next), bytes(0, next, attempt));
  EXPECT_EQ(origin_fetches.size(), 2);
  ASSERT_TRUE(asked_by_edges.contains(digest(0, 1).prefix()));

  const std::string listed = newest_url["edge-1"];
  const timeline::ObjectName name{0, next, digest(0, 1).prefix()};
  for (const std::string edge : {"edge-0", "edge-1"}) {
    EXPECT_EQ(fetch(edge, listed).status, 200);
    EXPECT_EQ(fetch(edge, listed.substr(0, listed.rfind('/') + 1) + name.text()).status, 404);
  }
}

TEST_F(Announcements, OfAnOriginThatHangsCostOneFetchAndHoldUpNoOther) {
  begin();
  start_put(file(0, next), bytes(0, next));
  ASSERT_TRUE(world.run_until([this] { return asked_by_edges.contains(digest(0).prefix()); }, 1s));
  tree.host(origin_name(0)).pause();
  world.run_for(5s);
  EXPECT_LE(origin_fetches[digest(0)], 1);

  tree.kill(origin_name(0));
  origin = 1;
  const Digest announced = digest(0);
  play_round();
  EXPECT_EQ(fetch("edge-1", newest_url["edge-1"]).body.view(), bytes(0, next - 1));
  EXPECT_LE(origin_fetches[announced], 2);
}

// The site has not fetched that rendition for a while, so its link has yet to be tried.
TEST_F(Announcements, DoNotReleaseTheRoundAfterARaise) {
  begin();
  set_ceiling("400000");
  for (int round = 0; round < 10; ++round) play_round();
  set_ceiling("0");
  upload_segments();
  world.run_for(200ms);
  EXPECT_THAT(publish(), ElementsAre(false, true));
}

}  // namespace
}  // namespace tidewave::sim
