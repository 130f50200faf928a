// What an edge tells the others about the newcomers who follow redirects to it.
#include "edge/auth/grant.h"
#include "edge/edge_fixture.h"

namespace tidewave::edge {
namespace {

class Arrivals : public EdgeFixture {
 protected:
  // What the edge reports after 50 requests a second have shown it one grant for 10 s.
  std::uint32_t reported_after(std::string_view channel, http::Method method, bool plays) {
    const std::string grant =
        Grants(here().configuration.keys.session).write(channel, {.hops = {1}}, here().host.wall_time());
    std::vector<std::shared_ptr<Answer>> masters;
    for (int i = 0; i < 500; ++i) {
      masters.push_back(ask(fmt::format("/live/{}/master.m3u8?grant={}", channel, grant), {}, method));
      world.run_for(20ms);
      if (!plays) continue;
      std::erase_if(masters, [&](const std::shared_ptr<Answer>& master) {
        if (!master->response) return false;
        const std::string playlist = beside(kMaster, uris(*master->response).back());
        if (segment_.empty()) segment_ = uris(get(playlist)).back();
        ask(beside(playlist, segment_));
        return true;
      });
    }
    return arriving_;
  }

  Arrivals() { shield_host.serve(80, listener_); }

 private:
  struct Listener : http::Handler {
    explicit Listener(Arrivals& test) : test(test) {}
    void handle(const http::Request& request, http::Responder responder) override {
      test.listen(request);
      test.shield.handle(request, std::move(responder));
    }
    Arrivals& test;
  };

  void listen(const http::Request& request) {
    if (cache::ShieldFill::parse(request)) return;
    const cache::Query query = cache::read_query(request, "").value();
    for (const overload::SitePlaces& site : query.places.heard) {
      for (const overload::EdgePlaces& edge : site.edges) {
        if (edge.id == overload::edge_id("a")) arriving_ = edge.arriving;
      }
    }
  }

  Listener listener_{*this};
  std::string segment_;
  std::uint32_t arriving_ = 0;
};

TEST_F(Arrivals, CountThoseWhoFollowARedirectAndPlay) {
  EXPECT_GE(reported_after("match", http::Method::kGet, true), 35);
}

TEST_F(Arrivals, LeaveOutAGrantThatIsShownByHead) {
  EXPECT_EQ(reported_after("match", http::Method::kHead, false), 0);
}

TEST_F(Arrivals, LeaveOutAGrantForAChannelThatIsNotOnTheAir) {
  EXPECT_EQ(reported_after("other", http::Method::kGet, false), 0);
}

TEST_F(Arrivals, LeaveOutSessionsThatNeverPlay) {
  EXPECT_EQ(reported_after("match", http::Method::kGet, false), 0);
}

}  // namespace
}  // namespace tidewave::edge
