#include "edge/edge_fixture.h"

#include "base/codec.h"

namespace tidewave::edge {

StandInShield::StandInShield(timeline::StreamClock begins_at, bool names_history) : clock(begins_at) {
  timeline::TimelineEntry first{.position = 1,
                                .clock = clock,
                                .changes = {{"match", timeline::OpenEvent{}}},
                                .names_history = names_history};
  for (timeline::TrackId track = 0; track < kTracks; ++track)
    first.changes.push_back({"match", timeline::AddTrack{track}});
  const Bytes entry(codec::encode(first));
  feed_.append(entry, state().apply(entry.view()).value());
  publish();
  timeline::Master master;
  for (timeline::TrackId track = 0; track < kTracks; ++track) {
    const std::uint64_t bandwidth = 1'000'000UL << track;
    master.variants.push_back({track, bandwidth});
  }
  commit({timeline::SetMaster{master}});
}

std::string StandInShield::content(timeline::TrackId track, timeline::Number number) {
  return fmt::format("the bytes of segment {} of track {}", number, track);
}

void StandInShield::commit(const std::vector<What>& whats) {
  std::vector<timeline::Change> changes;
  changes.reserve(whats.size());
  for (const What& what : whats) changes.push_back({"match", what});
  const Bytes entry(feed_.state().next_entry(clock, wall_time, changes));
  feed_.append(entry, feed_.state().apply(entry.view()).value());
}

void StandInShield::rename_history() {
  const Bytes entry(codec::encode(timeline::TimelineEntry{
      state().position() + 1, state().chain(), clock, wall_time, {}, /*names_history=*/true}));
  feed_.append(entry, state().apply(entry.view()).value());
}

void StandInShield::publish(int rounds, const timeline::Decoding& decoding) {
  for (; rounds > 0; --rounds, ++next_) {
    for (timeline::TrackId track = 0; track < kTracks; ++track) {
      const std::string bytes = content(track, next_);
      const timeline::Object object{Digest::of(bytes), static_cast<std::uint32_t>(bytes.size())};
      commit({timeline::AddSegment{track, next_, object, 2s, std::nullopt, decoding}});
    }
  }
}

void StandInShield::handle(const http::Request& request, http::Responder responder) {
  if (const auto fill = cache::ShieldFill::parse(request)) {
    ++fills;
    if (!gives_segments) return responder.send(http::text_response(503, "not now"));
    if (const auto other = other_objects.find(fill->name.checksum_prefix); other != other_objects.end())
      return responder.send({200, {}, Bytes(other->second)});
    return responder.send({200, {}, Bytes(content(fill->name.track, fill->name.number.value_or(0)))});
  }
  const cache::Query query = cache::read_query(request, "").value();
  reports.insert(reports.end(), query.reports.begin(), query.reports.end());
  responder.send(cache::to_response({.update = feed_.since(query),
                                     .age = age(),
                                     .places = places.answer(query.places, now()),
                                     .made = now().time_since_epoch(),
                                     .proof_age = age()}));
}

EdgeFixture::EdgeFixture() {
  shield_host.serve(80, shield);
  shield.now = [this] { return shield_host.now(); };
  fleet.shields = {{"shield", {"shield", 80}}};
  for (const std::string name : {"a", "b", "c"}) fleet.edges.push_back({name, {name, 80}, "north"});
  for (const Member& member : fleet.edges) add_edge(member);
  world.run_for(3s);
}

EdgeFixture::~EdgeFixture() = default;

void EdgeFixture::give_public_names() {
  auto directory = std::make_shared<overload::Directory>();
  for (const Member& edge : fleet.edges)
    (*directory)[edge.site].edges.push_back({edge.name, "http://" + edge.name});
  shield.places.reconfigure(fleet);
  for (current = 0; current < edges.size(); ++current)
    reconfigure([&](Configuration& configuration) { configuration.directory = directory; });
  current = 0;
  world.run_for(4s);
}

void EdgeFixture::add_edge(const Member& member, const std::optional<std::string>& name) {
  sim::Host& host = world.add_host(member.name);
  TestEdge& made = *edges.emplace_back(std::make_unique<TestEdge>(host));
  made.configuration = {
      .name = name.value_or(member.name), .site = member.site, .keys = {{"session key"}, {"entry key"}}};
  made.configuration.settings = first_settings;
  made.edge = Edge::start(
      {.loops = {&host, &host},
       .shields = host,
       .neighbours = {host, host},
       .read_vitals = [&made] { return made.vitals; },
       .read_totals = [&made](std::size_t) { return made.totals; },
       .set_ports_closed = [&made](CloseReason close_reason) { made.close_reason = close_reason; },
       .awaits_settings = [&made] { return made.awaits_settings; }},
      fleet, made.configuration, made.metrics);
  host.serve(80, made.edge->worker(0));
}

void EdgeFixture::reconfigure(const std::function<void(Configuration&)>& change) {
  change(here().configuration);
  here().edge->reconfigure(fleet, here().configuration);
  world.run_for(100ms);
}

void EdgeFixture::command(const std::string& name) {
  here().edge->command({name}, [](const Result<std::string>& done) { EXPECT_TRUE(done); });
}

std::shared_ptr<Answer> EdgeFixture::ask(std::string_view target, const Headers& headers,
                                         http::Method method) {
  auto answer = std::make_shared<Answer>();
  here()
      .edge->worker(++asked_ % 2)
      .handle({.method = method,
               .target = target,
               .headers = headers,
               .client = client,
               .secure_at_proxy = is_behind_tls_proxy},
              http::Responder(answer, 0));
  return answer;
}

http::Response EdgeFixture::get(std::string_view target, const Headers& headers, http::Method method) {
  const auto answer = ask(target, headers, method);
  world.run_until([&] { return answer->response.has_value(); }, 20s);
  return answer->response.value_or(http::Response{0});
}

std::vector<std::string> EdgeFixture::uris(const http::Response& playlist) {
  std::vector<std::string> found;
  for (std::string_view text = playlist.body.view(); !text.empty();) {
    if (const std::string_view line = take_until(text, '\n'); !line.starts_with('#'))
      found.emplace_back(line);
  }
  return found;
}

std::string EdgeFixture::beside(std::string_view path, std::string_view file) {
  return fmt::format("{}{}", path.substr(0, path.rfind('/') + 1), file);
}

std::string EdgeFixture::join(std::string_view master, const Headers& headers) {
  return beside(kMaster, uris(get(master, headers)).back());
}

std::string EdgeFixture::newest_segment(const std::string& playlist) {
  return beside(playlist, uris(get(playlist)).back());
}

void EdgeFixture::publish(int rounds, const timeline::Decoding& decoding) {
  shield.publish(rounds, decoding);
  world.run_for(1s);
}

}  // namespace tidewave::edge
