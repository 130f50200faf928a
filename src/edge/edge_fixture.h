// For tests: real edges in a simulated world, under one stand-in shield that is its own origin.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "base/text.h"
#include "cache/replication/log_publisher.h"
#include "cache/store/object_ref.h"
#include "edge/edge.h"
#include "sim/world/world.h"

namespace tidewave::edge {

// The channel "match", with variants of 1, 2 and 4 Mbit/s.
class StandInShield : public http::Handler {
 public:
  using What = decltype(timeline::Change::what);
  static constexpr timeline::TrackId kTracks = 3;

  explicit StandInShield(timeline::StreamClock begins_at = {}, bool names_history = true);

  static std::string content(timeline::TrackId track, timeline::Number number);

  void commit(const std::vector<What>& whats);
  void rename_history();

  timeline::EventId newest_event() const { return feed_.state().channel("match")->newest().id; }

  const timeline::State& state() const { return feed_.state(); }

  void publish(int rounds = 1, const timeline::Decoding& decoding = {});

  void handle(const http::Request& request, http::Responder responder) override;

  timeline::StreamClock clock{};
  WallTime wall_time;
  std::function<Duration()> age = [] { return 0s; };
  std::function<Instant()> now = [] { return Instant(); };
  overload::PlacesTable places;                        // Tells of no edge until it is given the fleet.
  std::map<std::uint64_t, std::string> other_objects;  // Than content() gives, by their checksums' prefixes.
  int fills = 0;
  bool gives_segments = true;
  std::vector<overload::Report> reports;

 private:
  cache::LogPublisher feed_;
  timeline::Number next_ = 0;
};

struct Answer : http::ReplySink {
  void reply(std::uint64_t /*ticket*/, http::Response given) override { response = std::move(given); }
  bool wants(std::uint64_t /*ticket*/) const override { return !response; }
  void limit_output(std::uint64_t /*ticket*/, std::optional<std::size_t> bytes) override { limit = bytes; }

  std::optional<http::Response> response;
  std::optional<std::size_t> limit;
};

class EdgeFixture : public testing::Test {
 protected:
  using Headers = std::vector<http::Header>;
  static constexpr std::string_view kMaster = "/live/match/master.m3u8";

  struct TestEdge {
    explicit TestEdge(sim::Host& host) : host(host) {}

    sim::Host& host;
    Configuration configuration;
    metrics::Registry metrics;
    overload::Vitals vitals;
    overload::LoopTotals totals;
    CloseReason close_reason = CloseReason::kNone;
    bool awaits_settings = false;
    std::unique_ptr<Edge> edge;
  };

  EdgeFixture();
  ~EdgeFixture() override;

  // Each edge has two workers, which share the clock and so the loop of its host.
  void add_edge(const Member& member, const std::optional<std::string>& name = std::nullopt);
  // Calls each edge of the fleet http://NAME, and waits until they have heard of each other.
  void give_public_names();

  TestEdge& here() { return *edges[current]; }

  void reconfigure(const std::function<void(Configuration&)>& change);

  void command(const std::string& name);

  // Successive requests take turns on the edge's loops.
  std::shared_ptr<Answer> ask(std::string_view target, const Headers& headers = {},
                              http::Method method = http::Method::kGet);

  // Has status 0 if there is no reply within 20 s.
  http::Response get(std::string_view target, const Headers& headers = {},
                     http::Method method = http::Method::kGet);

  static std::vector<std::string> uris(const http::Response& playlist);

  static std::string beside(std::string_view path, std::string_view file);

  // Starts a session, and gives the path of its highest variant's playlist.
  std::string join(std::string_view master = kMaster, const Headers& headers = {});
  std::string newest_segment(const std::string& playlist);

  void publish(int rounds = 1, const timeline::Decoding& decoding = {});

  sim::World world;
  sim::Host& shield_host = world.add_host("shield");
  StandInShield shield;
  Fleet fleet;
  decltype(Configuration::settings) first_settings;  // Of the edges that are added from now on.
  std::vector<std::unique_ptr<TestEdge>> edges;
  std::size_t current = 0;
  IpAddress client;
  bool is_behind_tls_proxy = false;

 private:
  std::size_t asked_ = 0;
};

}  // namespace tidewave::edge
