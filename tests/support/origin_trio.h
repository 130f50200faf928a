// Three origins in a simulated world, with a client that plays packager and shield.
#pragma once

#include <algorithm>
#include <deque>

#include "cache/replication/refresh.h"
#include "origin/consensus/vote.h"
#include "origin/origin.h"
#include "sim/world/world.h"
#include "support/packager_playlist.h"

namespace tidewave::origin {

class Trio {
 public:
  static constexpr std::uint16_t kPeerPort = 1;
  static constexpr std::uint16_t kIngestPort = 2;

  explicit Trio(std::uint64_t seed = 1) : world(seed) {
    for (std::size_t at = 0; at < kOrigins; ++at) {
      sim::Host& host = world.add_host(fmt::format("origin-{}", at));
      host.identity = {host.name(), Role::kOrigin};
      host.kill();
      fleet.origins.push_back({host.name(), {host.name(), kPeerPort}});
    }
    settings.ingest.token = {Digest::of("ingest")};
  }

  sim::Host& host(std::size_t at) { return *world.find_host(fleet.origins[at].name); }
  Origin& origin(std::size_t at) { return *processes_[at].origin; }
  double metric(std::size_t at, std::string_view name) { return processes_[at].metrics->total(name); }
  double figure(std::size_t at, const std::string& name) { return origin(at).status().figures[name]; }

  void start(std::size_t at) {
    Process& process = processes_[at];
    process.origin.reset();
    process.metrics = std::make_unique<metrics::Registry>();
    host(at).start();
    process.origin =
        Origin::start({host(at), host(at), host(at).disk(), *process.metrics}, fleet, at, settings);
    host(at).serve(kPeerPort, process.origin->peer_handler());
    host(at).serve(kIngestPort, process.origin->ingest_handler());
  }

  bool form() {
    for (std::size_t at = 0; at < kOrigins; ++at) start(at);
    return world.run_until([&] { return origin(0).ready() && origin(1).ready() && origin(2).ready(); }, 5s) &&
           world.run_until([&] { return leader() < kOrigins; }, 5s);
  }

  // kOrigins unless exactly one leads.
  std::size_t leader() {
    std::vector<std::size_t> leaders;
    for (std::size_t at = 0; at < kOrigins; ++at) {
      if (host(at).running() && figure(at, "leader") == 1) leaders.push_back(at);
    }
    return leaders.size() == 1 ? leaders[0] : kOrigins;
  }

  http::Response call_as(Role role, std::size_t at, Call request) {
    client.identity = {"caller", role};
    return call(at, kPeerPort, "", std::move(request));
  }

  // Status 0 if there was no reply.
  http::Response call(std::size_t at, std::uint16_t port, std::string_view token, Call call) {
    std::optional<http::Response> reply;
    call.headers += bearer_header(token);
    call.timeout = 1min;
    const Handle pending = client.send(
        {host(at).name(), port}, std::move(call),
        [&](Result<http::Response> result) { reply = result.value_or(http::Response{.status = 0}); });
    const auto answered = [&] {
      between_events();
      return reply.has_value();
    };
    world.run_until(answered, 2min);
    return reply.value_or(http::Response{.status = 0});
  }

  http::Response upload(std::size_t at, std::string_view path, std::string body) {
    const Call put{http::Method::kPut, fmt::format("/ingest/match/{}", path), "", Bytes(std::move(body))};
    for (std::size_t other = 0; other < kOrigins; ++other) {
      if (!to_all_three || other == at) continue;
      mirrors_[other].waiting.push_back(put);
      if (!mirrors_[other].call) push_mirror(other);
    }
    return call(at, kIngestPort, "ingest", put);
  }

  static std::string segment(std::size_t number) { return fmt::format("the bytes of segment {}", number); }
  static std::string file_of(std::size_t number) { return "objects/" + Digest::of(segment(number)).hex(); }

  // Uploads the next segment and then its playlist. Gives the first reply that is not a success, or the last.
  http::Response publish(std::size_t at) {
    http::Response reply = upload(at, fmt::format("{}.ts", published), segment(published));
    if (reply.status / 100 != 2) return reply;
    const int newest = static_cast<int>(published);
    reply = upload(at, "video.m3u8",
                   PackagerPlaylist{.first = std::max(newest - 2, 0), .next = newest + 1}.text());
    if (reply.status / 100 == 2) ++published;
    return reply;
  }

  // Publishes again and again for `span`. Gives the longest that a segment took, or an hour if one failed.
  Duration keep_publishing(std::size_t at, Duration span, Duration gap = 100ms) {
    Duration longest{};
    for (const Duration end = world.elapsed() + span; world.elapsed() < end; world.run_for(gap)) {
      const Duration begun = world.elapsed();
      if (publish(at).status / 100 != 2) return 1h;
      longest = std::max(longest, world.elapsed() - begun);
    }
    return longest;
  }

  Result<cache::Reply> refresh(std::size_t at, cache::Query query = {}) {
    query.cluster_id = fleet.cluster_id;
    return cache::read_reply(call_as(Role::kShield, at, cache::to_call(query)));
  }

  // Whether the origin lists every published segment, and a power cut would leave it a good copy of each.
  bool has_full_copies(std::size_t at) {
    sim::MemoryDisk::Image files = host(at).disk().synced_image();
    for (std::size_t number = 0; number < published; ++number) {
      if (files[file_of(number)] != segment(number)) return false;
    }
    const timeline::Channel* channel = origin(at).state().channel("match");
    return origin(at).ready() && channel != nullptr && channel->newest().frontier() == published;
  }

  bool repaired_within(Duration limit) {
    for (const Duration end = world.elapsed() + limit; world.elapsed() < end; world.run_for(500ms)) {
      if (has_full_copies(0) && has_full_copies(1) && has_full_copies(2)) return true;
    }
    return false;
  }

  std::string summary() {
    std::string text = fmt::format("{} published", published);
    for (std::size_t at = 0; at < kOrigins; ++at) {
      NodeStatus status = origin(at).status();
      text += fmt::format("\norigin-{}: position {}, last segment {}, {} copies missing", at,
                          status.figures["position"], status.channels["match"]["last_segment"],
                          status.figures["copies_missing"]);
      for (const Problem& problem : status.problems) text += "; " + problem.text;
    }
    return text;
  }

  sim::World world;
  sim::Host& client = world.add_host("client");
  Fleet fleet{.cluster_id = "harbor", .edges = {{"edge-0", {}, "pier"}}};
  Settings settings;
  std::size_t published = 0;
  bool to_all_three = false;  // Each upload also goes to the other origins, at their own pace.
  std::function<void()> between_events = [] {};  // Of the world, while a call is under way.

 private:
  struct Process {
    std::unique_ptr<metrics::Registry> metrics;
    std::unique_ptr<Origin> origin;
  };

  struct Mirror {
    std::deque<Call> waiting;
    Handle call;
  };

  void push_mirror(std::size_t at) {
    Mirror& mirror = mirrors_[at];
    if (mirror.waiting.empty()) return mirror.call.reset();
    Call put = std::move(mirror.waiting.front());
    mirror.waiting.pop_front();
    put.headers = bearer_header("ingest");
    mirror.call = client.send({host(at).name(), kIngestPort}, std::move(put),
                              [this, at](const Result<http::Response>&) { push_mirror(at); });
  }

  std::array<Process, kOrigins> processes_;
  std::array<Mirror, kOrigins> mirrors_;
};

}  // namespace tidewave::origin
