// Three gateways over one ledger, in simulated time, with agreement taken for granted.
#pragma once

#include <fmt/format.h>

#include <array>
#include <stdexcept>

#include "base/codec.h"
#include "ingest/gateway/gateway.h"
#include "ingest/ledger/notes.h"
#include "manifest/playlist.h"
#include "sim/world/world.h"
#include "support/packager_playlist.h"

namespace tidewave::ingest {

// Decides on every fact twice, as a proposer may, and passes each through its encoding.
class LocalPublisher : public Publisher {
 public:
  LocalPublisher(sim::World& world, sim::Host& host) : world_(world), host_(host) {}

  void store(std::string_view channel, VerifiedBody body, const CopyHints& hints,
             std::function<void(Result<std::uint8_t>)> done) override;

  void submit(IngestRequest fact, std::function<void(Result<IngestResult>)> done) override;

  void catch_up(std::function<void(Result<>)> done) override {
    host_.post([done = std::move(done)] { done({}); });
  }

  std::optional<UploadTime> upload_time(Instant instant) const override;

  Duration least_commit_time() const override { return 100ms; }
  const Ledger& ledger() const override { return ledger_; }

  std::vector<IngestResult> commit(std::span<const IngestRequest> batch);

  void apply(const Record& record);

  bool holds(std::string_view content) const { return stored_.contains(Digest::of(content)); }

  // No two origins are in touch for this long, so the stream clock stands still.
  void stand_still(Duration span);
  StreamClock clock() const;
  // When the stream clock last showed that.
  Duration real_time(StreamClock clock) const;

  // What an origin does when it starts.
  void reload() { ledger_ = Ledger::from_snapshot(ledger_.snapshot()).value(); }

  bool down = false;
  bool decides_twice = true;
  bool may_fail = false;  // At a deadline.
  Duration store_time = 1ms;
  std::map<Digest, std::string> contents;
  std::vector<IngestRequest> facts;
  std::vector<Notice::Kind> notices;
  std::vector<std::string> failures;
  std::size_t last_record_size = 0;
  std::size_t largest_record = 0;
  std::size_t most_changes = 0;  // In one record.

 private:
  // Deletes as an origin does. `contents` stays, for the tests to read.
  void sweep();

  void watch_deadline();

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

  explicit Rig(std::uint64_t seed = 1);

  // Only while it has nothing in flight.
  void restart_origin(OriginIndex origin);

  void reconfigure();

  // Does not wait for the reply, just as ffmpeg does not.
  std::shared_ptr<Reply> send(http::Method method, std::string_view target, std::string body,
                              OriginIndex origin = 0, std::vector<http::Header> headers = {});

  std::shared_ptr<Reply> start_put(std::string_view path, std::string body, OriginIndex origin = 0,
                                   std::string_view label = "");

  http::Response await(const std::shared_ptr<Reply>& reply);

  int put(std::string_view path, std::string body, OriginIndex origin = 0, std::string_view label = "");

  Result<std::string> command(const Command& command);

  void wait(Duration span) { world.run_for(span); }

  const timeline::State& state() const { return publisher.ledger().state(); }
  bool has_event() const { return state().channel(channel) != nullptr; }
  const timeline::Event& event() const;

  // What a track lists: each segment's bytes, "|" for a discontinuity and "gap".
  std::string listed(timeline::TrackId track) const { return has_event() ? listed(event(), track) : ""; }
  std::string listed(const timeline::Event& from, timeline::TrackId track) const;

  std::string media_playlist(timeline::TrackId track) const;
  std::string master_playlist() const;

  sim::World world;
  sim::Host& host = world.add_host("origins");
  LocalPublisher publisher{world, host};
  metrics::Registry metrics;
  Settings settings{.token = {Digest::of(kToken)}};
  std::array<std::unique_ptr<Gateway>, kOrigins> gateways;
  std::string channel = "match";
  int start_number = 1;  // An empty label stands for this run of "main".
  IpAddress client;
  Duration next_age{};                     // How long the next request has been held up.
  std::shared_ptr<Reply> next_connection;  // An earlier request's, for the next to use again.
  std::function<void(std::string& label, std::string& path, std::string& body)> rewrite_put;
};

// One media playlist of a packager. Its segment 7 is "<name>7.ts", and holds "<content>7". Under a label
// with no number it sends as an appliance does, with dates, and with the time in its names.
struct Encoder {
  std::string path() const { return name + ".m3u8"; }
  std::string segment_path(int number) const;
  bool has_fixed_url() const { return !label.empty() && label.find('.') == std::string::npos; }

  std::string playlist(int last, std::string_view tail = "") const;

  std::string body(int number) const {
    return bytes_of ? bytes_of(number) : content + std::to_string(number);
  }
  int upload(int number) const;
  int list(int last) const { return rig->put(path(), playlist(last), origin, label); }
  int end(int last) const { return rig->put(path(), playlist(last, "#EXT-X-ENDLIST\n"), origin, label); }

  // Gives the playlist's status.
  int push(int number) const;

  // The same, but gives the reply to come.
  std::shared_ptr<Rig::Reply> start_push(int number) const;

  Encoder at(OriginIndex other) const;

  Encoder as(std::string other) const;

  Encoder holding(std::string other) const;

  // Another start of it, whose media begin now.
  Encoder restarted(std::string other) const;

  Rig* rig = nullptr;
  std::string name = "v";
  std::string content = name;
  OriginIndex origin = 0;
  int first = 0;
  int window = 3;
  int seconds = 2;
  std::string head;                          // Whole lines.
  std::map<int, std::string> tags;           // Before the segments of these numbers.
  std::string label;                         // Such as "@main.1".
  std::function<std::string(int)> bytes_of;  // In place of `content`.
  Duration began{};                          // Its first media did, for the dates at a fixed URL.
};

// Pushes segments [from, to) of each, at the pace of a broadcast. False if any playlist got other than 200.
bool broadcast(const std::vector<Encoder>& encoders, int from, int to);

}  // namespace tidewave::ingest
