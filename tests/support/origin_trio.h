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

  explicit Trio(std::uint64_t seed = 1);
  ~Trio();

  sim::Host& host(std::size_t at) { return *world.find_host(fleet.origins[at].name); }
  Origin& origin(std::size_t at) { return *processes_[at].origin; }
  double metric(std::size_t at, std::string_view name) { return processes_[at].metrics->total(name); }
  double figure(std::size_t at, const std::string& name) { return origin(at).status().figures[name]; }

  void start(std::size_t at);

  bool form();

  // kOrigins unless exactly one leads.
  std::size_t leader();

  http::Response call_as(Role role, std::size_t at, Call request);

  // Status 0 if there was no reply.
  http::Response call(std::size_t at, std::uint16_t port, std::string_view token, Call call);

  http::Response upload(std::size_t at, std::string_view path, std::string body);

  static std::string segment(std::size_t number) { return fmt::format("the bytes of segment {}", number); }
  static std::string file_of(std::size_t number) { return "objects/" + Digest::of(segment(number)).hex(); }

  // Uploads the next segment and then its playlist. Gives the first reply that is not a success, or the last.
  http::Response publish(std::size_t at);

  // Publishes again and again for `span`. Gives the longest that a segment took, or an hour if one failed.
  Duration keep_publishing(std::size_t at, Duration span, Duration gap = 100ms);

  Result<cache::Reply> refresh(std::size_t at, cache::Query query = {});

  // Whether the origin lists every published segment, and a power cut would leave it a good copy of each.
  bool has_full_copies(std::size_t at);

  bool repaired_within(Duration limit);

  std::string summary();

  sim::World world;
  sim::Host& client = world.add_host("client");
  Fleet fleet{.cluster_id = "harbor", .edges = {{"edge-0", {}, "pier"}}};
  Settings settings;
  std::size_t published = 0;
  bool shares_cores = false;  // A loop that is not running counts as waiting for a core.
  bool to_all_three = false;  // Each upload also goes to the other origins, at their own pace.
  std::function<bool(std::size_t)> awaits_settings = [](std::size_t) { return false; };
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

  void push_mirror(std::size_t at);

  std::array<Process, kOrigins> processes_;
  std::array<Mirror, kOrigins> mirrors_;
};

}  // namespace tidewave::origin
