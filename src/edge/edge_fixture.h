// For tests: real edges in a simulated world, under one stand-in shield that is its own origin.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "base/text.h"
#include "cache/replication/feed.h"
#include "cache/store/object_ref.h"
#include "edge/edge.h"
#include "sim/world/world.h"

namespace tidewave::edge {

// The channel "match", with variants of 1, 2 and 4 Mbit/s.
class StandInShield : public http::Handler {
 public:
  using What = decltype(timeline::Change::what);
  static constexpr timeline::TrackId kTracks = 3;

  explicit StandInShield(timeline::StreamClock begins_at = {}) : clock(begins_at) {
    commit({timeline::OpenEvent{{.format = kNewestFormat}}, timeline::AddTrack{0}, timeline::AddTrack{1},
            timeline::AddTrack{2}});
    publish();
    timeline::Master master;
    for (timeline::TrackId track = 0; track < kTracks; ++track) {
      const std::uint64_t bandwidth = 1'000'000UL << track;
      master.variants.push_back({track, bandwidth, fmt::format("BANDWIDTH={}", bandwidth)});
    }
    commit({timeline::SetMaster{master}});
  }

  static std::string content(timeline::TrackId track, timeline::Number number) {
    return fmt::format("the bytes of segment {} of track {}", number, track);
  }

  void commit(const std::vector<What>& whats) {
    std::vector<timeline::Change> changes;
    changes.reserve(whats.size());
    for (const What& what : whats) changes.push_back({"match", what});
    const Bytes entry(feed_.state().next_entry(clock, {}, changes));
    feed_.append(entry, feed_.state().apply(entry.view()).value());
  }

  timeline::EventId newest_event() const { return feed_.state().channel("match")->newest().id; }

  void publish(int rounds = 1, const timeline::Decoding& decoding = {}) {
    for (; rounds > 0; --rounds, ++next_) {
      for (timeline::TrackId track = 0; track < kTracks; ++track) {
        const std::string bytes = content(track, next_);
        const timeline::Object object{Digest::of(bytes), static_cast<std::uint32_t>(bytes.size())};
        commit({timeline::AddSegment{track, next_, object, 2s, std::nullopt, decoding}});
      }
    }
  }

  void handle(const http::Request& request, http::Responder responder) override {
    if (const auto fill = cache::ShieldFill::parse(request)) {
      ++fills;
      if (!gives_segments) return responder.send(http::text_response(503, "not now"));
      return responder.send({200, {}, Bytes(content(fill->name.track, fill->name.number.value_or(0)))});
    }
    const cache::Query query = cache::read_query(request, "").value();
    reports.insert(reports.end(), query.reports.begin(), query.reports.end());
    responder.send(cache::to_response({.update = feed_.since(query), .age = age()}));
  }

  timeline::StreamClock clock{};
  std::function<Duration()> age = [] { return 0s; };
  int fills = 0;
  bool gives_segments = true;
  std::vector<overload::Report> reports;

 private:
  cache::Feed feed_;
  timeline::Number next_ = 0;
};

struct Answer : http::ReplySink {
  void reply(std::uint64_t /*ticket*/, http::Response given) override { response = std::move(given); }
  bool wants(std::uint64_t /*ticket*/) const override { return !response; }

  std::optional<http::Response> response;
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
    std::unique_ptr<Edge> edge;
  };

  EdgeFixture() {
    shield_host.serve(80, shield);
    fleet.shields = {{"shield", {"shield", 80}}};
    for (const std::string name : {"a", "b", "c"}) fleet.edges.push_back({name, {name, 80}, "north"});
    for (const Member& member : fleet.edges) add_edge(member);
    world.run_for(3s);
  }

  // Each edge has two workers, which share the clock and so the loop of its host.
  void add_edge(const Member& member, const std::optional<std::string>& name = std::nullopt) {
    sim::Host& host = world.add_host(member.name);
    TestEdge& made = *edges.emplace_back(std::make_unique<TestEdge>(host));
    made.configuration = {
        .name = name.value_or(member.name), .site = member.site, .keys = {{"session key"}, {"entry key"}}};
    made.edge = Edge::start(
        {.loops = {&host, &host},
         .shields = host,
         .neighbours = host,
         .read_vitals = [&made] { return made.vitals; },
         .read_totals = [&made](std::size_t) { return made.totals; },
         .set_ports_closed = [&made](CloseReason close_reason) { made.close_reason = close_reason; }},
        fleet, made.configuration, made.metrics);
    host.serve(80, made.edge->worker(0));
  }

  TestEdge& here() { return *edges[current]; }

  void reconfigure(const std::function<void(Configuration&)>& change) {
    change(here().configuration);
    here().edge->reconfigure(fleet, here().configuration);
    world.run_for(100ms);
  }

  void command(const std::string& name) {
    here().edge->command({name}, [](const Result<std::string>& done) { EXPECT_TRUE(done); });
  }

  // Successive requests take turns on the edge's loops.
  std::shared_ptr<Answer> ask(std::string_view target, const Headers& headers = {},
                              http::Method method = http::Method::kGet) {
    auto answer = std::make_shared<Answer>();
    here().edge->worker(++asked_ % 2).handle({method, target, headers}, http::Responder(answer, 0));
    return answer;
  }

  // Has status 0 if there is no reply within 20 s.
  http::Response get(std::string_view target, const Headers& headers = {},
                     http::Method method = http::Method::kGet) {
    const auto answer = ask(target, headers, method);
    world.run_until([&] { return answer->response.has_value(); }, 20s);
    return answer->response.value_or(http::Response{0});
  }

  static std::vector<std::string> uris(const http::Response& playlist) {
    std::vector<std::string> found;
    for (std::string_view text = playlist.body.view(); !text.empty();) {
      if (const std::string_view line = take_until(text, '\n'); !line.starts_with('#'))
        found.emplace_back(line);
    }
    return found;
  }

  static std::string beside(std::string_view path, std::string_view file) {
    return fmt::format("{}{}", path.substr(0, path.rfind('/') + 1), file);
  }

  // Starts a session, and gives the path of its highest variant's playlist.
  std::string join(std::string_view master = kMaster, const Headers& headers = {}) {
    return beside(kMaster, uris(get(master, headers)).back());
  }
  std::string newest_segment(const std::string& playlist) {
    return beside(playlist, uris(get(playlist)).back());
  }

  void publish(int rounds = 1, const timeline::Decoding& decoding = {}) {
    shield.publish(rounds, decoding);
    world.run_for(1s);
  }

  sim::World world;
  sim::Host& shield_host = world.add_host("shield");
  StandInShield shield;
  Fleet fleet;
  std::vector<std::unique_ptr<TestEdge>> edges;
  std::size_t current = 0;

 private:
  std::size_t asked_ = 0;
};

}  // namespace tidewave::edge
