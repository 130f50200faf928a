#include "edge/auth/access_token.h"
#include "edge/auth/grant.h"
#include "edge/auth/networks.h"
#include "edge/auth/session.h"
#include "edge/edge_fixture.h"
#include "edge/serve/route.h"
#include "support/known_issue.h"

namespace tidewave::edge {
namespace {

using testing::Each;
using testing::HasSubstr;
using timeline::Restrict;
using timeline::Revoke;

// "match" is paid, under a key pair as a new cluster has.
class PaidChannel : public EdgeFixture {
 protected:
  PaidChannel() {
    is_behind_tls_proxy = true;
    configure_all([&](Configuration& configuration) {
      configuration.channels["match"].require_entry = true;
      configuration.keys.access = {pair.public_line};
    });
  }

  void configure_all(const std::function<void(Configuration&)>& change) {
    for (current = edges.size(); current-- > 0;) reconfigure(change);
    current = 0;
  }

  std::string token(const std::string& subject, const std::string& sid = "",
                    std::optional<IpAddress> ip = {}) {
    return make_access_token(JwsKey::read_private(pair.private_pem).value(),
                             {"match", here().host.wall_time() + 10min, "", subject, sid, ip});
  }
  static std::string master(const std::string& token) { return fmt::format("{}?entry={}", kMaster, token); }

  std::vector<int> statuses_everywhere(const std::vector<std::string>& targets) {
    std::vector<int> statuses;
    for (current = edges.size(); current-- > 0;) {
      for (const std::string& target : targets) statuses.push_back(get(target).status);
    }
    current = 0;
    return statuses;
  }

  int status_from(std::string_view address, const std::string& target) {
    client = IpAddress::parse(address).value();
    return get(target).status;
  }

  void commit(const Restrict& change) {
    shield.commit({change});
    world.run_for(200ms);
  }

  // As whoever holds an edge's folder can.
  std::string forge(std::string playlist, const std::function<void(Session&)>& change) {
    const SessionTokens stolen(here().configuration.keys.session);
    const std::string old(parse_route(playlist).token);
    Session session = stolen.read("match", old).value();
    change(session);
    return playlist.replace(playlist.find(old), old.size(), stolen.write("match", session));
  }

  const JwsKey::Pair pair = JwsKey::make_pair();
};

TEST_F(PaidChannel, ARevokedAccountGetsNothingAnywhereUntilItIsLifted) {
  const std::string pirate = join(master(token("pirate")));
  const std::string fan = join(master(token("fan")));
  const std::vector all{master(token("pirate")), pirate, newest_segment(pirate)};
  const timeline::RevocationKey key = timeline::subject_key("match", "pirate");
  commit({Revoke{{{key, 1h}, {timeline::subject_key("other", "fan"), 1h}}}});
  EXPECT_THAT(statuses_everywhere(all), Each(403));
  EXPECT_THAT(statuses_everywhere({master(token("fan")), fan, newest_segment(fan)}), Each(200));
  commit({timeline::LiftRevocation{{key}}});
  EXPECT_THAT(statuses_everywhere(all), Each(200));
}

TEST_F(PaidChannel, AnEdgeThatHasJustStartedServesNoRevokedSession) {
  const std::string playlist = join(master(token("fan", "tv")));
  const std::vector all{master(token("fan", "tv")), playlist, newest_segment(playlist)};
  commit({Revoke{{{timeline::session_keys("match", "tv").at(0), 1h}}}});
  const Configuration paid = here().configuration;
  add_edge({"restarted", {"restarted", 80}, "north"}, paid.name);
  current = edges.size() - 1;
  here().edge->reconfigure(fleet, paid);
  std::vector<std::shared_ptr<Answer>> answers;
  for (const std::string& target : all) {
    // Only the first loop has the configuration yet.
    answers.push_back(std::make_shared<Answer>());
    here().edge->worker(0).handle({.target = target}, http::Responder(answers.back(), 0));
    ASSERT_FALSE(answers.back()->response);
  }
  world.run_for(3s);
  for (const auto& answer : answers) EXPECT_THAT(answer->response.value().body.view(), HasSubstr("revoked"));
}

TEST_F(PaidChannel, ASidIsOneViewerHoweverOftenItStartsAndIsRevokedAlone) {
  std::vector<std::string> television;
  for (int i = 0; i < 3; ++i) get(newest_segment(television.emplace_back(join(master(token("fan", "tv"))))));
  const std::string phone = join(master(token("fan", "phone")));
  world.run_for(200ms);
  EXPECT_EQ(here().edge->status().figures.at("viewers"), 1);
  commit({Revoke{{{timeline::session_keys("match", "tv").at(0), 1h}}}});
  EXPECT_THAT(statuses_everywhere(television), Each(403));
  EXPECT_THAT(statuses_everywhere({phone}), Each(200));
}

TEST_F(PaidChannel, AnIdRevokesItsSessionAndCannotBeAimedAtAKey) {
  const std::string playlist =
      forge(join(master(token("fan"))), [](Session& session) { session.id = 0xabc; });
  const auto keys = timeline::session_keys("match", "0000000000000abc");
  ASSERT_EQ(keys.size(), 1);
  EXPECT_NE(keys[0], timeline::session_key("match", 0xabc)) << "that checksum can be inverted";
  commit({Revoke{{{keys[0], 1h}}}});
  EXPECT_EQ(get(playlist).status, 403);
}

TEST_F(PaidChannel, AnEdgeWithNoDatabaseKeepsABlackoutByServingNobody) {
  const std::string playlist = join(master(token("fan")));
  commit({timeline::SetBlackout{{"ES"}}});
  EXPECT_THAT(statuses_everywhere({playlist, master(token("fan"))}), Each(403));
}

TEST_F(PaidChannel, ATokenMayBePercentEscaped) {
  std::string escaped;
  for (const char letter : token("fan")) escaped += letter == '.' ? "%2E" : std::string(1, letter);
  EXPECT_EQ(get(join(master(escaped))).status, 200);
  EXPECT_EQ(get(master(escaped + "%2")).status, 403);
}

TEST_F(PaidChannel, SettingsUnderAnotherCaseCloseTheChannel) {
  const std::string playlist = join(master(token("fan")));
  configure_all([](Configuration& configuration) {
    configuration.channels = {{"Match", {.require_entry = true}}, {"last", {}}, {"Next", {}}};
    configuration.channel_defaults.require_entry = false;
  });
  EXPECT_THAT(statuses_everywhere({playlist, std::string(kMaster)}), Each(503));
  const std::vector<Problem> problems = here().edge->status().problems;
  ASSERT_EQ(problems.size(), 1);
  EXPECT_EQ(problems[0].severity, Problem::Severity::kCritical);
  EXPECT_THAT(problems[0].text, testing::ContainsRegex("^keeps match closed.*upper and lower case"));
  configure_all([](Configuration& configuration) { configuration.channels["match"] = {}; });
  EXPECT_TRUE(here().edge->status().problems.empty());
  EXPECT_EQ(get(playlist).status, 200);
}

TEST_F(PaidChannel, TakesNoAccessTokenThatCrossedANetworkInTheClear) {
  const std::string target = master(token("fan"));
  is_behind_tls_proxy = false;
  EXPECT_EQ(status_from("192.0.2.1", target), 403);
  EXPECT_THAT(get(target).body.view(), HasSubstr("only HTTPS"));
  EXPECT_EQ(status_from("127.0.0.2", target), 200);
  is_behind_tls_proxy = true;
  EXPECT_EQ(status_from("192.0.2.1", target), 200);

  // A balancer that ends TLS need not say so, unless the edge has HTTPS too.
  is_behind_tls_proxy = false;
  configure_all(
      [](Configuration& configuration) { configuration.settings.proxy_protocol_from = "10.0.0.1"; });
  EXPECT_EQ(status_from("192.0.2.1", target), 200);
  configure_all([](Configuration& configuration) { configuration.tls_port = 443; });
  EXPECT_EQ(status_from("192.0.2.1", target), 403);
}

TEST_F(PaidChannel, BindingHoldsForSessionsThatBeganBeforeIt) {
  client = IpAddress::parse("192.0.2.1").value();
  const std::string playlist = join(master(token("fan")));
  configure_all(
      [](Configuration& configuration) { configuration.channels["match"].bind_session = "network"; });
  EXPECT_EQ(status_from("192.0.2.1", playlist), 200);
  EXPECT_EQ(status_from("192.0.3.1", playlist), 403);
}

TEST_F(PaidChannel, ARedirectByASlowClockCarriesTheTokenUntilThatExpires) {
  const std::string redirected =
      fmt::format("{}?grant={}", kMaster,
                  Grants(here().configuration.keys.session)
                      .write("match", {.access_token = token("fan")}, here().host.wall_time() - 1h));
  EXPECT_EQ(get(redirected).status, 200);
  here().host.wall_offset += 11min;
  EXPECT_EQ(get(redirected).status, 403);
  EXPECT_EQ(get(redirected, {{"Authorization", "Bearer " + token("fan")}}).status, 200);
}

TEST_F(PaidChannel, ANewAudienceEndsSessionsUnderASharedSecretToo) {
  const std::string secret(32, 's');
  configure_all([&](Configuration& configuration) { configuration.keys.access = {secret}; });
  const std::string playlist = join(master(
      make_access_token(JwsKey::read_line(secret).value(), {"match", here().host.wall_time() + 10min})));
  EXPECT_THAT(statuses_everywhere({playlist}), Each(200));
  configure_all([](Configuration& configuration) { configuration.channels["match"].entry_audience = "new"; });
  EXPECT_THAT(statuses_everywhere({playlist}), Each(403));
}

TEST_F(PaidChannel, ARetiredKeyProvesSessionsForOneLifetimeAndBeginsNone) {
  const std::string playlist = join(master(token("fan")));
  const auto retire = [&](Duration ago) {
    configure_all([&](Configuration& configuration) {
      configuration.keys.access = {JwsKey::make_pair().public_line};
      configuration.keys.retired_access = {{pair.public_line, here().host.wall_time() - ago}};
    });
  };
  shield.wall_time = here().host.wall_time();
  publish();
  retire(23h);
  EXPECT_THAT(statuses_everywhere({playlist}), Each(200));
  EXPECT_THAT(statuses_everywhere({master(token("fan"))}), Each(403));
  retire(25h);
  EXPECT_THAT(statuses_everywhere({playlist}), Each(403));
}

TEST_F(PaidChannel, NoSharedCacheMayKeepItsSegments) {
  const std::string segment = newest_segment(join(master(token("fan"))));
  EXPECT_EQ(get(segment).header("Cache-Control"), "private, max-age=600, immutable");
  configure_all([](Configuration& configuration) { configuration.channels.clear(); });
  EXPECT_EQ(get(segment).header("Cache-Control"), "max-age=600, immutable");
}

TEST_F(PaidChannel, ABoundSessionWorksOnlyInItsNetwork) {
  configure_all(
      [](Configuration& configuration) { configuration.channels["match"].bind_session = "network"; });
  for (const auto& [home, near, far] : {std::array{"192.0.2.1", "192.0.2.200", "192.0.3.1"},
                                        std::array{"2001:db8::1", "2001:db8:0:ff::2", "2001:db8:0:100::1"}}) {
    client = IpAddress::parse(home).value();
    const std::string playlist = join(master(token("fan")));
    for (const std::string& target : {playlist, newest_segment(playlist), master(token("fan", "", client))}) {
      current = (current + 1) % edges.size();
      EXPECT_EQ(status_from(near, target), 200);
      EXPECT_EQ(status_from(far, target), 403);
    }
  }
}

TEST_F(PaidChannel, AStolenEdgesKeysMakeNoSessionThatTheBackendDidNotGrant) {
  const std::string seen = join(master(token("fan", "tv")));
  const WallTime now = here().host.wall_time();
  const std::string own = make_access_token(JwsKey::shared(pair.public_line), {"match", now + 1h});
  const Grants grants(here().configuration.keys.session);
  const auto redirected = [&](const Grant& grant) {
    return fmt::format("{}?grant={}", kMaster, grants.write("match", grant, now));
  };
  EXPECT_THAT(statuses_everywhere({forge(seen, [](Session&) {}), redirected({{}, true, true, token("fan")})}),
              Each(200));
  EXPECT_THAT(
      statuses_everywhere({master(own), redirected({{}, true, true}), redirected({{}, true, true, own}),
                           forge(seen, [](Session& session) { session.access_token = ""; }),
                           forge(seen, [&](Session& session) { session.access_token = own; }),
                           forge(seen, [](Session& session) { ++session.id; })}),
      Each(403));
}

TEST_F(PaidChannel, ACopiedSessionKeepsItsAccountAndItsEnd) {
  const std::string copy = forge(join(master(token("fan"))), [](Session& session) {
    session.subject = "somebody else";
    session.expiry.time += 1000h;
  });
  const timeline::RevocationKey key = timeline::subject_key("match", "fan");
  commit({Revoke{{{key, 1h}}}});
  EXPECT_EQ(get(copy).status, 403);
  commit({timeline::LiftRevocation{{key}}});
  EXPECT_EQ(get(copy).status, 200);

  const std::string of_last_week = forge(copy, [&](Session& session) {
    session.access_token = make_access_token(JwsKey::read_private(pair.private_pem).value(),
                                             {"match", here().host.wall_time() - 7 * 24h});
  });
  EXPECT_EQ(get(of_last_week).status, 200) << "one edge's wall clock alone ends no session";
  shield.wall_time = here().host.wall_time();
  publish();
  EXPECT_EQ(get(of_last_week).status, 403);
  EXPECT_EQ(get(copy).status, 200);
}

TEST_F(PaidChannel, CountriesAndBlackoutsHoldForPlayingViewersToo) {
  configure_all([](Configuration& configuration) {
    configuration.channels["match"].countries = {"PT", "ES"};
    configuration.country_of = [](const IpAddress& address) {
      return std::array{"", "PT", "ES", "FR"}.at(address.bytes.back());
    };
  });
  client = IpAddress::parse("192.0.2.1").value();
  const std::string playlist = join(master(token("fan")));
  const std::vector all{master(token("fan")), playlist, newest_segment(playlist)};
  const auto expect = [&](const std::array<int, 4>& statuses) {
    for (const std::string& target : all) {
      for (std::size_t i = 0; i < statuses.size(); ++i)
        EXPECT_EQ(status_from(fmt::format("192.0.2.{}", i), target), statuses[i]) << i << target;
    }
  };
  expect({403, 200, 200, 403});
  commit({timeline::SetBlackout{{"ES"}}});
  expect({403, 200, 403, 403});
  commit({timeline::SetBlackout{}});
  expect({403, 200, 200, 403});
}

TEST_F(PaidChannel, AStolenEdgesKeysNeitherMoveASessionNorMakeOneUnderASharedSecret) {
  configure_all(
      [](Configuration& configuration) { configuration.channels["match"].bind_session = "network"; });
  const std::string seen = join(master(token("fan")));
  ASSERT_EQ(status_from("192.0.2.1", seen), 403);
  const std::string moved =
      forge(seen, [&](Session& session) { session.network = network_of(client, session.id); });
  EXPECT_KNOWN_ISSUE("stolen-edge-makes-sessions", get(moved).status, /*wanted=*/403, /*today=*/200);
  configure_all([](Configuration& configuration) { configuration.keys.access = {std::string(32, 's')}; });
  const std::string made = forge(moved, [](Session& session) { session.access_token = ""; });
  EXPECT_KNOWN_ISSUE("stolen-edge-makes-sessions", get(made).status, /*wanted=*/403, /*today=*/200);
}

}  // namespace
}  // namespace tidewave::edge
