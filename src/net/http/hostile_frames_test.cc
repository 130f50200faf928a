// Every type of HTTP/2 frame, in every state of its stream. CI also runs these under Valgrind, which alone
// sees what nghttp2 does to memory.
#include <gtest/gtest.h>

#include "net/http/http2_fixture.h"
#include "net/http/protocol.h"
#include "support/garble.h"
#include "support/seeds.h"

namespace tidewave::net {
namespace {

constexpr ServerLimits kSmallLimits{.head_size = 1000, .body_size = 100, .streams = 8};

// Answers "/hold" when it is told to, refuses a body for "/secret", and answers the rest at once.
class HoldingHandler final : public http::Handler {
 public:
  std::optional<http::Response> screen(const http::Request& request) override {
    if (request.target != "/secret") return std::nullopt;
    return http::text_response(401, "no");
  }

  void handle(const http::Request& request, http::Responder responder) override {
    ++requests;
    if (request.target == "/paced") responder.limit_output(10);
    if (request.target != "/hold") responder.send({.body = request.target == "/" ? small_ : large_});
    responders_.push_back(std::move(responder));
  }

  void finish_all() {
    for (const http::Responder& responder : std::exchange(responders_, {})) {
      responder.limit_output(std::nullopt);
      responder.send({.body = small_});
    }
  }

  int requests = 0;

 private:
  std::vector<http::Responder> responders_;
  Bytes small_{std::string(20, 'a')};
  Bytes large_{std::string(100'000, 'a')};  // More than a new stream's window.
};

// A connection with no socket.
class FrameWire final : public Protocol::Carrier {
 public:
  explicit FrameWire(Service& service) : protocol(make_http2(service, *this)) {
    send(NGHTTP2_CLIENT_MAGIC + frame(NGHTTP2_SETTINGS, 0, 0) + frame(NGHTTP2_SETTINGS, NGHTTP2_FLAG_ACK, 0));
  }
  ~FrameWire() override { protocol->detach(); }

  bool is_open() const { return protocol->phase() != Phase::kClose; }
  void receive(const std::string& frames) const {
    if (is_open()) protocol->receive(frames);
  }
  void send(const std::string& frames) const {
    receive(frames);
    for (protocol->produce(); !protocol->output().empty(); protocol->produce())
      protocol->output().consume(protocol->output().size());
  }

  void wake() override {}
  void limit_output(std::optional<std::size_t> /*bytes*/) override {}
  const IpAddress& peer() const override { return address_; }

  const std::shared_ptr<Protocol> protocol;

 private:
  IpAddress address_ = *IpAddress::parse("192.0.2.1");
};

std::string cancel_frame(int stream) {
  return frame(NGHTTP2_RST_STREAM, 0, stream, big_endian(NGHTTP2_CANCEL));
}

// What takes a stream from idle to each state that a server's can have.
std::vector<std::string> ways_into_each_state(int stream) {
  return {"",
          frame(NGHTTP2_HEADERS, 0, stream, "\x82\x87"),
          head(stream, "/", {}, true),
          head(stream, "/", {{"expect", "100-continue"}}, true),
          head(stream, "/secret", {}, true),
          head(stream, "/hold"),
          head(stream, "/paced"),
          head(stream, "/large", {{"priority", "u=1"}}),
          head(stream, "/"),
          head(stream, "/hold") + cancel_frame(stream),
          head(stream, "/", {{"Upper", "a"}}),
          head(stream + 2, "/hold")};
}

std::vector<std::string> frames_of_each_type(int stream) {
  constexpr int kWhole = NGHTTP2_FLAG_END_HEADERS | NGHTTP2_FLAG_END_STREAM;
  const std::string get_root = "\x82\x87\x84\1\1a";
  const auto setting = [](int id, std::uint32_t value) {
    return frame(NGHTTP2_SETTINGS, 0, 0, big_endian(id, 2) + big_endian(value));
  };
  return {
      frame(NGHTTP2_DATA, 0, stream, "ab"),
      frame(NGHTTP2_DATA, 0, stream, std::string(200, 'a')),
      frame(NGHTTP2_DATA, NGHTTP2_FLAG_END_STREAM | NGHTTP2_FLAG_PADDED, stream, "\1ab"),
      frame(NGHTTP2_HEADERS, kWhole, stream, get_root),
      frame(NGHTTP2_HEADERS, kWhole, stream, "@\1a\1b"),
      frame(NGHTTP2_HEADERS, kWhole | NGHTTP2_FLAG_PRIORITY, stream, big_endian(stream + 2) + "a" + get_root),
      frame(NGHTTP2_PRIORITY, 0, stream, big_endian(0) + "a"),
      frame(NGHTTP2_PRIORITY, 0, stream, big_endian(1U << 31 | (stream + 2)) + "a"),
      frame(NGHTTP2_PRIORITY, 0, stream, big_endian(stream) + "a"),
      cancel_frame(stream),
      setting(NGHTTP2_SETTINGS_HEADER_TABLE_SIZE, 0),
      setting(NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, 0),
      setting(NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, NGHTTP2_MAX_WINDOW_SIZE),
      setting(NGHTTP2_SETTINGS_MAX_FRAME_SIZE, 1 << 20),
      setting(NGHTTP2_SETTINGS_NO_RFC7540_PRIORITIES, 1),
      frame(NGHTTP2_PUSH_PROMISE, NGHTTP2_FLAG_END_HEADERS, stream, big_endian(2) + get_root),
      frame(NGHTTP2_PING, 0, 0, "12345678"),
      frame(NGHTTP2_PING, NGHTTP2_FLAG_ACK, 0, "12345678"),
      frame(NGHTTP2_GOAWAY, 0, 0, big_endian(0) + big_endian(NGHTTP2_NO_ERROR)),
      frame(NGHTTP2_WINDOW_UPDATE, 0, 0, big_endian(200'000)),
      frame(NGHTTP2_WINDOW_UPDATE, 0, stream, big_endian(200'000)),
      frame(NGHTTP2_WINDOW_UPDATE, 0, stream, big_endian(NGHTTP2_MAX_WINDOW_SIZE)),
      frame(NGHTTP2_CONTINUATION, NGHTTP2_FLAG_END_HEADERS, stream, "\x84\1\1a"),
      frame(NGHTTP2_ALTSVC, 0, stream, big_endian(0, 2) + "clear"),
      frame(NGHTTP2_ORIGIN, 0, 0, big_endian(1, 2) + "a"),
      frame(NGHTTP2_PRIORITY_UPDATE, 0, 0, big_endian(stream) + "u=2"),
      frame(NGHTTP2_PRIORITY_UPDATE, 0, 0, big_endian(stream) + "u=7, i"),
      frame(0xfa, 0, stream, "unknown")};
}

class HostileFrames : public testing::TestWithParam<SwappedArena::Blocks> {
 protected:
  HostileFrames() { service.http2_memory = std::make_shared<SwappedArena>(GetParam()); }

  bool is_served(const FrameWire& wire, int stream) {
    const int before = handler.requests;
    wire.send(head(stream, "/") + cancel_frame(stream));
    return handler.requests == before + 1;
  }

  Loop loop;
  HoldingHandler handler;
  Service service{loop, handler, {.limits = kSmallLimits}};
};

INSTANTIATE_TEST_SUITE_P(, HostileFrames,
                         testing::Values(SwappedArena::Blocks::kSwapped, SwappedArena::Blocks::kOnHeap));

// Three streams meet the same fate in turn, since what one leaves behind harms only the next.
TEST_P(HostileFrames, NoFrameInAnyStateHarmsAnotherConnection) {
  const FrameWire bystander(service);
  int next_of_bystander = -1;
  for (std::size_t state = 0; state < ways_into_each_state(1).size(); ++state) {
    for (std::size_t type = 0; type < frames_of_each_type(1).size(); ++type) {
      for (const bool is_one_write : {false, true}) {
        const FrameWire wire(service);
        for (int stream = 1; stream < 12 && wire.is_open(); stream += 4) {
          const std::string way = ways_into_each_state(stream)[state];
          is_one_write ? wire.receive(way) : wire.send(way);
          wire.send(frames_of_each_type(stream)[type]);
          if (way.empty()) wire.send(head(stream, "/hold"));
          handler.finish_all();
          wire.send(cancel_frame(stream));
        }
      }
      ASSERT_TRUE(is_served(bystander, next_of_bystander += 2)) << "state " << state << ", frame " << type;
      handler.finish_all();
    }
  }
}

TEST_P(HostileFrames, NorDoesARandomRunOfThem) {
  for (const std::uint64_t seed : seeds(100)) {
    Dice dice(seed, "frames");
    const auto one_of = [&](const std::vector<std::string>& all) {
      return all[dice.below(static_cast<int>(all.size()))];
    };
    const FrameWire bystander(service);
    std::optional<FrameWire> wire;
    int newest = 0;
    for (int step = 0; step < 100; ++step) {
      if (!wire || !wire->is_open()) {
        wire.emplace(service);
        newest = 1;
      }
      const int near = std::max(0, newest + dice.among({-4, -2, -2, 0, 0, 0, 0, 1, 2, 4}));
      std::string frames =
          one_of(dice.percent(40) ? ways_into_each_state(newest += 2) : frames_of_each_type(near));
      if (dice.percent(3)) frames = garbled(frames, dice);
      dice.percent(50) ? wire->receive(frames) : wire->send(frames);
      if (dice.percent(15)) handler.finish_all();
      if (dice.percent(1)) wire->protocol->announce_close();
      if (step % 10 == 0) {
        ASSERT_TRUE(is_served(bystander, step + 1)) << "seed " << seed;
      }
    }
  }
}

}  // namespace
}  // namespace tidewave::net
