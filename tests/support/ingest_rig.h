// Three gateways over one ledger, in simulated time, with agreement taken for granted.
#pragma once

#include <fmt/format.h>

#include <array>
#include <stdexcept>

#include "base/codec.h"
#include "ingest/gateway.h"
#include "ingest/notes.h"
#include "manifest/playlist.h"
#include "sim/world/world.h"
#include "support/packager_playlist.h"

namespace tidewave::ingest {

// Decides on every fact twice, as a proposer may, and passes each through its encoding.
class LocalPublisher : public Publisher {
 public:
  LocalPublisher(sim::World& world, sim::Host& host) : world_(world), host_(host) {}

  void store(std::string_view /*channel*/, VerifiedBody body,
             std::function<void(Result<std::uint8_t>)> done) override {
    world_.schedule(store_time, [this, body = std::move(body), done = std::move(done)] {
      if (down) return done(fail("only one origin answers"));
      contents[body.digest()] = body.bytes().view();
      stored_[body.digest()] = world_.elapsed();
      done(0b11);
    });
  }

  void submit(Fact fact, std::function<void(Result<Verdict>)> done) override {
    const Duration outage = clock() + lost_ - world_.elapsed();
    world_.schedule(outage + 1ms, [this, encoded = codec::encode(fact), done = std::move(done)] {
      if (down) return done(fail("only one origin answers"));
      facts.push_back(codec::decode<Fact>(encoded).value());
      const Verdict first = commit({&facts.back(), 1}).front();
      const Verdict second = decides_twice ? commit({&facts.back(), 1}).front() : first;
      const auto& what = facts.back().what;
      done(std::holds_alternative<Order>(what) || std::holds_alternative<Switch>(what) ? first : second);
    });
  }

  std::optional<UploadTime> upload_time(Instant instant) const override {
    return world_.elapsed() - (host_.now() - instant);
  }

  const Ledger& ledger() const override { return ledger_; }

  std::vector<Verdict> commit(std::span<const Fact> batch) {
    Decision decision =
        decide(ledger_, batch, clock(), {}, ledger_.clocks().moved_on(clock(), world_.elapsed()));
    if (decision.record) apply(*decision.record);
    for (const Notice& notice : decision.notices) {
      if (notice.kind == Notice::Kind::kFailed && !may_fail) throw std::logic_error(notice.detail);
      notices.push_back(notice.kind);
    }
    for (const Verdict& verdict : decision.verdicts) {
      if (verdict.kind == Verdict::Kind::kFailed) failures.push_back(verdict.message);
    }
    if (!decision.record) watch_deadline();
    return decision.verdicts;
  }

  void apply(const Record& record) {
    last_record_size = record.entry.size() + record.notes.size();
    largest_record = std::max(largest_record, last_record_size);
    most_changes = std::max(most_changes, timeline::decode_entry(record.entry).value().changes.size());
    if (const auto applied = ledger_.apply(record); !applied) throw std::logic_error(applied.error().message);
    watch_deadline();
    if (world_.elapsed() >= swept_ + 15s) sweep();
  }

  bool holds(std::string_view content) const { return stored_.contains(Digest::of(content)); }

  // No two origins are in touch for this long, so the stream clock stands still.
  void stand_still(Duration span) {
    ++turn_;
    outages_.emplace_back(clock(), span);
    lost_ += span;
    world_.run_for(span);
    commit({});
  }
  StreamClock clock() const {
    return std::max(world_.elapsed() - lost_, outages_.empty() ? 0s : outages_.back().first);
  }
  // When the stream clock last showed that.
  Duration real_time(StreamClock clock) const {
    Duration time = clock;
    for (const auto& [stopped, span] : outages_) time += stopped <= clock ? span : 0s;
    return time;
  }

  // What an origin does when it starts.
  void reload() { ledger_ = Ledger::from_snapshot(ledger_.snapshot()).value(); }

  bool down = false;
  bool decides_twice = true;
  bool may_fail = false;  // At a deadline.
  Duration store_time = 1ms;
  std::map<Digest, std::string> contents;
  std::vector<Fact> facts;
  std::vector<Notice::Kind> notices;
  std::vector<std::string> failures;
  std::size_t last_record_size = 0;
  std::size_t largest_record = 0;
  std::size_t most_changes = 0;  // In one record.

 private:
  // Deletes as an origin does. `contents` stays, for the tests to read.
  void sweep() {
    swept_ = world_.elapsed();
    std::map<Digest, Duration> kept;
    ledger_.for_each_object([&](const timeline::Object& object) {
      kept.insert(stored_.extract(object.digest));
      if (!kept.contains(object.digest) && contents.contains(object.digest))
        throw std::logic_error("an object is in use after it was deleted: " + contents.at(object.digest));
    });
    std::erase_if(stored_, [&](const auto& each) { return each.second + 60s < swept_; });
    stored_.merge(kept);
  }

  void watch_deadline() {
    const auto deadline = ledger_.next_deadline();
    if (!deadline) return;
    if (*deadline <= clock()) throw std::logic_error("the deadline did not move on");
    world_.schedule(*deadline - clock(), [this, turn = ++turn_] {
      if (turn == turn_) commit({});
    });
  }

  sim::World& world_;
  sim::Host& host_;
  Ledger ledger_;
  std::uint64_t turn_ = 0;
  std::vector<std::pair<StreamClock, Duration>> outages_;
  Duration lost_{};
  std::map<Digest, Duration> stored_;
  Duration swept_{};
};

class Rig {
 public:
  // Holds no response until the gateway has answered.
  struct Reply : http::ReplySink {
    void reply(std::uint64_t /*ticket*/, http::Response given) override {
      response = std::move(given);
      if (on_reply) on_reply(response);
    }
    bool wants(std::uint64_t /*ticket*/) const override { return true; }
    http::SocketCounters socket_counters() const override {
      return {.input_age = age, .output_age = age, .peer_closed = has_closed};
    }

    Duration age{};
    bool has_closed = false;
    http::Response response{.status = 0};
    std::function<void(const http::Response&)> on_reply;
  };
  static constexpr std::string_view kToken = "the-ingest-token";

  explicit Rig(std::uint64_t seed = 1) : world(seed) {
    for (OriginIndex origin = 0; origin < kOrigins; ++origin) restart_origin(origin);
  }

  // Only while it has nothing in flight.
  void restart_origin(OriginIndex origin) {
    gateways[origin] = std::make_unique<Gateway>(origin, settings, host, publisher, metrics);
  }

  void reconfigure() {
    for (const auto& gateway : gateways) gateway->reconfigure(settings);
  }

  // Does not wait for the reply, just as ffmpeg does not.
  std::shared_ptr<Reply> send(http::Method method, std::string_view target, std::string body,
                              OriginIndex origin = 0, std::vector<http::Header> headers = {}) {
    const std::string bearer = fmt::format("Bearer {}", kToken);
    headers.insert(headers.end(), {{"Authorization", bearer}, {"Host", "origin.test:8000"}});
    auto reply = next_connection ? std::move(next_connection) : std::make_shared<Reply>();
    reply->age = std::exchange(next_age, {});
    gateways[origin]->handle({method, target, headers, Bytes(std::move(body)), nullptr, client}, {reply, 0});
    return reply;
  }

  std::shared_ptr<Reply> start_put(std::string_view path, std::string body, OriginIndex origin = 0,
                                   std::string_view label = "") {
    return send(http::Method::kPut, fmt::format("/ingest/{}{}/{}", channel, label, path), std::move(body),
                origin);
  }

  http::Response await(const std::shared_ptr<Reply>& reply) {
    world.run_until([&] { return reply->response.status != 0; }, 1min);
    return reply->response;
  }

  int put(std::string_view path, std::string body, OriginIndex origin = 0, std::string_view label = "") {
    return await(start_put(path, std::move(body), origin, label)).status;
  }

  Result<std::string> command(const Command& command) {
    std::optional<Result<std::string>> outcome;
    gateways[0]->command(command, [&](Result<std::string> result) { outcome = std::move(result); });
    world.run_until([&] { return outcome.has_value(); }, 1min);
    return outcome.value_or(fail("no answer"));
  }

  void wait(Duration span) { world.run_for(span); }

  const timeline::State& state() const { return publisher.ledger().state(); }
  bool has_event() const { return state().channel(channel) != nullptr; }
  const timeline::Event& event() const {
    if (!has_event()) throw std::logic_error("the channel has no event");
    return state().channel(channel)->newest();
  }

  // What a track lists: each segment's bytes, "|" for a discontinuity and "gap".
  std::string listed(timeline::TrackId track) const { return has_event() ? listed(event(), track) : ""; }
  std::string listed(const timeline::Event& from, timeline::TrackId track) const {
    std::vector<std::string> words;
    const timeline::Track& slots = *from.tracks.at(track);
    for (Number number = slots.first; number < slots.next; ++number) {
      if (from.breaks_before(track, number)) words.emplace_back("|");
      const timeline::Slot& slot = slots.at(number);
      words.push_back(slot.kind == timeline::Slot::Kind::kGap ? "gap"
                                                              : publisher.contents.at(slot.object.digest));
    }
    return fmt::format("{}", fmt::join(words, " "));
  }

  std::string media_playlist(timeline::TrackId track) const {
    return manifest::write_media_playlist(event(), {track});
  }
  std::string master_playlist() const {
    return has_event() && event().master ? manifest::write_master_playlist(*event().master, {{{}}}) : "";
  }

  sim::World world;
  sim::Host& host = world.add_host("origins");
  LocalPublisher publisher{world, host};
  metrics::Registry metrics;
  Settings settings{.token = {Digest::of(kToken)}};
  std::array<std::unique_ptr<Gateway>, kOrigins> gateways;
  std::string channel = "match";
  IpAddress client;
  Duration next_age{};                     // How long the next request has been held up.
  std::shared_ptr<Reply> next_connection;  // An earlier request's, for the next to use again.
};

// One media playlist of a packager. Its segment 7 is "<name>7.ts", and holds "<content>7".
struct Encoder {
  std::string path() const { return name + ".m3u8"; }
  std::string segment_path(int number) const { return fmt::format("{}{}.ts", name, number); }

  std::string playlist(int last, std::string_view tail = "") const {
    const PackagerPlaylist playlist{
        .first = std::max(first, last + 1 - window),
        .next = last + 1,
        .target = seconds,
        .duration = std::to_string(seconds),
        .head = head,
        .file = [this](int number) { return segment_path(number); },
        .tags = [this](int number) { return tags.contains(number) ? tags.at(number) + "\n" : ""; }};
    return playlist.text().append(tail);
  }

  int upload(int number) const {
    return rig->put(segment_path(number), content + std::to_string(number), origin, label);
  }
  int list(int last) const { return rig->put(path(), playlist(last), origin, label); }
  int end(int last) const { return rig->put(path(), playlist(last, "#EXT-X-ENDLIST\n"), origin, label); }

  // Gives the playlist's status.
  int push(int number) const {
    upload(number);
    return list(number);
  }

  // The same, but gives the reply to come.
  std::shared_ptr<Rig::Reply> start_push(int number) const {
    rig->start_put(segment_path(number), content + std::to_string(number), origin, label);
    return rig->start_put(path(), playlist(number), origin, label);
  }

  Encoder at(OriginIndex other) const {
    Encoder copy = *this;
    copy.origin = other;
    return copy;
  }

  Encoder as(std::string other) const {
    Encoder copy = *this;
    copy.label = std::move(other);
    return copy;
  }

  Encoder holding(std::string other) const {
    Encoder copy = *this;
    copy.content = std::move(other);
    return copy;
  }

  Rig* rig = nullptr;
  std::string name = "v";
  std::string content = name;
  OriginIndex origin = 0;
  int first = 0;
  int window = 3;
  int seconds = 2;
  std::string head;                 // Whole lines.
  std::map<int, std::string> tags;  // Before the segments of these numbers.
  std::string label;                // Such as "@main.1".
};

// Pushes segments [from, to) of each, at the pace of a broadcast. False if any playlist got other than 200.
inline bool broadcast(const std::vector<Encoder>& encoders, int from, int to) {
  bool published = true;
  for (int number = from; number < to; ++number) {
    encoders.front().rig->wait(std::chrono::seconds(encoders.front().seconds));
    for (const Encoder& encoder : encoders) published &= encoder.push(number) == 200;
  }
  return published;
}

}  // namespace tidewave::ingest
