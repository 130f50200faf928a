// Two starts of an encoder, `a` and then `b`, in both accepted forms and at a URL that must be refused.
#pragma once

#include "support/url_forms.h"

namespace tidewave::ingest {

class MishapFixture : public InBothForms {
 protected:
  // Each upload also goes to a URL that does not identify its start, at other origins.
  MishapFixture() {
    rewrite_put = [this, in_form = rewrite_put](std::string& label, std::string& path, std::string& body) {
      bare.wait(std::max<Duration>(world.elapsed() - bare.world.elapsed(), 0s));
      bare.channel = channel;
      EXPECT_EQ(
          bare.await(bare.send(http::Method::kPut, fmt::format("/ingest/{}/{}", channel, path), body)).status,
          400);
      EXPECT_FALSE(bare.has_event());
      if (in_form) in_form(label, path, body);
    };
  }

  // Such as "a0:x a1:x".
  std::string with_inits() const {
    std::vector<std::string> all;
    if (!has_event()) return "";
    for (Number number = event().tracks[0]->first; number < event().tracks[0]->next; ++number) {
      const timeline::Slot& slot = event().tracks[0]->at(number);
      if (!slot.decoding) continue;
      slot.decoding->for_each_object([&](const timeline::Object& init) {
        all.push_back(publisher.contents.at(slot.object.digest) + ":" + publisher.contents.at(init.digest));
      });
    }
    return fmt::format("{}", fmt::join(all, " "));
  }

  // On a connection that was opened `open` ago, with its last byte `age` ago.
  std::shared_ptr<Reply> put_slowly(const std::string& path, const std::string& body, Duration open,
                                    Duration age = {}) {
    struct Slow : Reply {
      http::SocketCounters socket_counters() const override { return {.input_age = age, .output_age = open}; }
      Duration open{};
    };
    const auto connection = std::make_shared<Slow>();
    connection->open = open;
    next_connection = connection;
    next_age = age;
    return start_put(path, body);
  }

  // Gives the playlist's reply.
  http::Response push_from(std::string_view address, bool via_proxy, const Encoder& encoder, int number) {
    const std::string bearer = fmt::format("Bearer {}", kToken);
    const std::vector<http::Header> headers{{"Authorization", bearer}};
    http::Response response;
    for (auto [path, body] :
         {std::pair{encoder.segment_path(number), encoder.content + std::to_string(number)},
          {encoder.path(), encoder.playlist(number)}}) {
      const auto reply = std::make_shared<Reply>();
      std::string label = encoder.label.empty() ? "@main.1" : encoder.label;
      rewrite_put(label, path, body);
      const std::string target = fmt::format("/ingest/{}{}/{}", channel, label, path);
      gateways.at(encoder.origin)
          ->handle({http::Method::kPut, target, headers, Bytes(body), nullptr,
                    IpAddress::parse(address).value_or(IpAddress{}), false, via_proxy},
                   {reply, 0});
      response = await(reply);
    }
    return response;
  }

  std::shared_ptr<Reply> start_list(const Encoder& encoder, int number) {
    auto reply = start_put(encoder.path(), encoder.playlist(number), encoder.origin, encoder.label);
    wait(200ms);
    return reply;
  }

  Encoder with_init(Encoder encoder) const {
    encoder.head = mp4.head;
    return encoder;
  }

  void send_init(const Encoder& encoder) { put("init.mp4", encoder.content, encoder.origin, encoder.label); }
  std::string last_init() const { return with_inits().substr(with_inits().rfind(':') + 1); }

  Rig bare;
  Encoder a{.rig = this, .content = "a"};
  Encoder b = a.holding("b").as("@main.5");
  Encoder mp4{.rig = this, .content = "a", .head = "#EXT-X-MAP:URI=\"init.mp4\"\n"};
};

}  // namespace tidewave::ingest
