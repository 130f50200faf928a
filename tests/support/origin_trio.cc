#include "support/origin_trio.h"

namespace tidewave::origin {

Trio::Trio(std::uint64_t seed) : world(seed) {
  for (std::size_t at = 0; at < kOrigins; ++at) {
    sim::Host& host = world.add_host(fmt::format("origin-{}", at));
    host.identity = {host.name(), Role::kOrigin};
    host.kill();
    fleet.origins.push_back({host.name(), {host.name(), kPeerPort}});
  }
  settings.ingest.token = {Digest::of("ingest")};
}

Trio::~Trio() = default;

void Trio::start(std::size_t at) {
  Process& process = processes_[at];
  process.origin.reset();
  process.metrics = std::make_unique<metrics::Registry>();
  host(at).start();
  process.origin = Origin::start(
      {host(at), host(at), host(at).disk(), *process.metrics,
       [this, &host = host(at)] { return shares_cores ? world.elapsed() : host.time_computed(); },
       [&host = host(at)] { return host.time_computed(); }, [this, at] { return awaits_settings(at); }},
      fleet, at, settings);
  host(at).serve(kPeerPort, process.origin->peer_handler());
  host(at).serve(kIngestPort, process.origin->ingest_handler());
}

bool Trio::form() {
  for (std::size_t at = 0; at < kOrigins; ++at) start(at);
  return world.run_until([&] { return origin(0).ready() && origin(1).ready() && origin(2).ready(); }, 5s) &&
         world.run_until([&] { return leader() < kOrigins; }, 5s);
}

std::size_t Trio::leader() {
  std::vector<std::size_t> leaders;
  for (std::size_t at = 0; at < kOrigins; ++at) {
    if (host(at).running() && figure(at, "leader") == 1) leaders.push_back(at);
  }
  return leaders.size() == 1 ? leaders[0] : kOrigins;
}

http::Response Trio::call_as(Role role, std::size_t at, Call request) {
  client.identity = {"caller", role};
  return call(at, kPeerPort, "", std::move(request));
}

http::Response Trio::call(std::size_t at, std::uint16_t port, std::string_view token, Call call) {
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

http::Response Trio::upload(std::size_t at, std::string_view path, std::string body) {
  const Call put{http::Method::kPut, fmt::format("/ingest/match@main.1/{}", path), "",
                 Bytes(std::move(body))};
  for (std::size_t other = 0; other < kOrigins; ++other) {
    if (!to_all_three || other == at) continue;
    mirrors_[other].waiting.push_back(put);
    if (!mirrors_[other].call) push_mirror(other);
  }
  return call(at, kIngestPort, "ingest", put);
}

http::Response Trio::publish(std::size_t at) {
  http::Response reply = upload(at, fmt::format("{}.ts", published), segment(published));
  if (reply.status / 100 != 2) return reply;
  const int newest = static_cast<int>(published);
  reply =
      upload(at, "video.m3u8", PackagerPlaylist{.first = std::max(newest - 2, 0), .next = newest + 1}.text());
  if (reply.status / 100 == 2) ++published;
  return reply;
}

Duration Trio::keep_publishing(std::size_t at, Duration span, Duration gap) {
  Duration longest{};
  for (const Duration end = world.elapsed() + span; world.elapsed() < end; world.run_for(gap)) {
    const Duration begun = world.elapsed();
    if (publish(at).status / 100 != 2) return 1h;
    longest = std::max(longest, world.elapsed() - begun);
  }
  return longest;
}

Result<cache::Reply> Trio::refresh(std::size_t at, cache::Query query) {
  query.cluster_id = fleet.cluster_id;
  return cache::read_reply(call_as(Role::kShield, at, cache::to_call(query)));
}

bool Trio::has_full_copies(std::size_t at) {
  sim::MemoryDisk::Image files = host(at).disk().synced_image();
  for (std::size_t number = 0; number < published; ++number) {
    if (files[file_of(number)] != segment(number)) return false;
  }
  const timeline::Channel* channel = origin(at).state().channel("match");
  return origin(at).ready() && channel != nullptr && channel->newest().frontier() == published;
}

bool Trio::repaired_within(Duration limit) {
  for (const Duration end = world.elapsed() + limit; world.elapsed() < end; world.run_for(500ms)) {
    if (has_full_copies(0) && has_full_copies(1) && has_full_copies(2)) return true;
  }
  return false;
}

std::string Trio::summary() {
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

void Trio::push_mirror(std::size_t at) {
  Mirror& mirror = mirrors_[at];
  if (mirror.waiting.empty()) return mirror.call.reset();
  Call put = std::move(mirror.waiting.front());
  mirror.waiting.pop_front();
  put.headers = bearer_header("ingest");
  mirror.call = client.send({host(at).name(), kIngestPort}, std::move(put),
                            [this, at](const Result<http::Response>&) { push_mirror(at); });
}

}  // namespace tidewave::origin
