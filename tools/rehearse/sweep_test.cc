#include "rehearse/sweep.h"

#include <gtest/gtest.h>

#include "sim/world/world.h"
#include "timeline/names.h"

namespace tidewave::rehearse {
namespace {

// Its playlists have moved on past all that was acknowledged.
struct EdgeOfAStalledChannel : http::Handler {
  void handle(const http::Request& request, http::Responder responder) override {
    const auto file = files.find(std::string(request.path().substr(request.path().rfind('/') + 1)));
    responder.send(file == files.end() ? http::Response{.status = 404}
                                       : http::Response{.body = Bytes(file->second)});
  }

  std::map<std::string, std::string> files{
      {"master.m3u8", "#EXTM3U\n"},
      {"0.m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:40\n#EXTINF:2,\ngap.ts\n"}};
};

TEST(Sweep, JudgesEachSegmentOfAChannelThatListsNoneOfThem) {
  sim::World world;
  EdgeOfAStalledChannel edge;
  world.add_host("edge").serve(80, edge);
  rehearse::Run run;
  run.start = std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
  config::NodeConfig& node = run.cluster.nodes.emplace_back();
  node.role = config::Role::kEdge;
  run.cluster.settings[node.role] = {};
  node.host = "edge";
  node.port = 80;
  for (int track = 0; track < 6; ++track)
    edge.files["master.m3u8"] += fmt::format("#EXT-X-STREAM-INF:BANDWIDTH={}\n{}.m3u8\n", track + 1, track);

  std::vector<Acknowledgement> acknowledged;
  for (const std::string content : {"lost", "intact", "spoilt", "intact too"}) {
    const Acknowledgement sent{.rendition = 2, .number = acknowledged.size(), .digest = Digest::of(content)};
    acknowledged.push_back(sent);
    const timeline::ObjectName name{2, sent.number + 7, sent.digest.prefix()};
    if (content != "lost") edge.files[name.text()] = content == "spoilt" ? "other bytes" : content;
  }
  sim::Host& host = world.add_host("packager");
  const Sweeper sweeper(host, host, run, acknowledged);
  ASSERT_TRUE(world.run_until([&] { return sweeper.done(); }, 1min));
  EXPECT_EQ(sweeper.result().intact, 2);
  EXPECT_EQ(sweeper.result().wrong, 1);
  EXPECT_EQ(sweeper.result().missing, 1);
}

}  // namespace
}  // namespace tidewave::rehearse
