#include "config/joined_edges.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "cache/topology/cell.h"
#include "config/folder.h"
#include "config/join_token.h"

namespace tidewave::config {
namespace {

using cache::Cell;
using testing::HasSubstr;

class JoinedEdges : public testing::Test {
 protected:
  JoinedEdges() {
    for (const Role role : kRoles) cluster.settings.try_emplace(role);
    for (int nth = 0; nth < 40; ++nth) {
      cluster.nodes.push_back({.name = fmt::format("edge-{}", nth),
                               .host = fmt::format("192.0.2.{}", nth),
                               .site = "north",
                               .port = 80,
                               .peer_port = 81});
    }
    change({timeline::Invitation{.id = "token",
                                 .site = "north",
                                 .admin_key = cluster.admin_key.hex(),
                                 .serial = "AB",
                                 .max_edges = 1000,
                                 .lease = 1min}});
  }

  void change(const timeline::ChangeMembership& what) {
    ASSERT_TRUE(membership.apply(what));
    set_joined_edges(cluster, membership);
  }

  void join(const std::string& host) {
    change({timeline::JoinedEdge{
        joined_edge_name("north", host, 80), "token", host, {.port = 80, .peer_port = 81}}});
  }

  Cluster cluster;
  timeline::Membership membership;
};

TEST_F(JoinedEdges, AJoinMovesNobodyAndALeaveOnlyClosesUpItsOwnCell) {
  std::mt19937 random(1);
  std::map<std::string, Cell> before;
  for (int step = 0; step < 160; ++step) {
    std::optional<Cell> left;
    if (step > 40 && random() % 4 == 0) {
      const std::string name = cluster.nodes[40 + random() % (cluster.nodes.size() - 40)].name;
      left = before.at(name);
      change({timeline::ExpireLeases{{{name, ""}}}});
    } else {
      join(fmt::format("10.0.0.{}", step));
    }
    const Fleet fleet = cluster.fleet();
    const SiteDirectory sites(fleet);
    for (const Member& edge : fleet.edges) {
      const Cell cell = Cell::of(fleet, edge.name);
      ASSERT_LT(cell.rank, Cell::kMostEdges);
      for (const Member& relay : cell.candidates)
        ASSERT_TRUE(sites.may_report({relay.name, Role::kEdge, "north"}, edge.name, "north"));
      if (const auto old = before.find(edge.name); old != before.end()) {
        const bool moves_up = left && left->index == cell.index && left->rank < old->second.rank;
        ASSERT_EQ(cell.index, old->second.index) << edge.name << " at step " << step;
        ASSERT_EQ(cell.rank, old->second.rank - (moves_up ? 1 : 0)) << edge.name << " at step " << step;
      }
      before[edge.name] = cell;
    }
  }
  EXPECT_EQ(Cell::count_in(cluster.fleet(), ""), 2 + 3);
  EXPECT_FALSE(SiteDirectory(cluster.fleet())
                   .may_report({cluster.nodes[40].name, Role::kEdge, "north"}, "edge-39", "north"));
}

TEST_F(JoinedEdges, ViewersCanBeSentToThemAndTheFileWins) {
  join("2001:db8::7");
  join("192.0.2.5");
  ASSERT_EQ(cluster.nodes.size(), 41);
  EXPECT_EQ(cluster.directory().at("north").edges.back().url, "http://[2001:db8::7]:80");
  EXPECT_EQ(
      public_url_of("https://{dashed-host}.example.net:{tls_port}/", {.host = "10.0.0.1", .ports = {1, 2}}),
      "https://10-0-0-1.example.net:2");
  EXPECT_TRUE(is_plain_name(
      joined_edge_name(std::string(64, 's'), "1111:2222:3333:4444:5555:6666:7777:8888", 65535)));
}

TEST(AccessRevision, CoversHowLongAndFromWhichPagesViewersMayWatch) {
  for (const char* setting : {"session_lifetime", "lease", "web_origins"})
    EXPECT_NE(access_revision({.channel_defaults = {{setting, std::string("1h")}}}), access_revision({}))
        << setting;
}

TEST(AccessRevision, CoversKeysAndNotWhatOnlyShapesDelivery) {
  const auto counts = [](const char* setting) {
    return access_revision({.channels = {{"match", {{setting, true}}}}}) != access_revision({});
  };
  for (const char* setting : {"require_entry", "entry_audience", "ingest_key_sha256", "revoke_key_sha256"})
    EXPECT_TRUE(counts(setting)) << setting;
  for (const char* setting : {"max_sites", "retention"}) EXPECT_FALSE(counts(setting)) << setting;
}

TEST_F(JoinedEdges, RevokingShutsTheTokensCertificateOutAndLooksLikeNoEditOfTheFile) {
  const std::string revision = access_revision(cluster);
  join("10.0.0.1");
  EXPECT_EQ(access_revision(cluster), revision);
  change({timeline::RevokeInvitation{"token"}});
  EXPECT_EQ(cluster.nodes.size(), 40);
  EXPECT_TRUE(cluster.revoked.contains("AB"));
  EXPECT_EQ(access_revision(cluster), revision);
}

TEST(JoinToken, SurvivesWrappingAndShowsDamage) {
  const JoinToken token{"id", "secret", "admin", "authority", "certificate", "key", true};
  std::string text = token.text();
  EXPECT_EQ(JoinToken::parse("\r\n" + text.substr(0, 40) + "\r\n  " + text.substr(40) + "\r\n")->text(),
            text);
  for (std::size_t size = 0; size < text.size(); ++size) EXPECT_FALSE(JoinToken::parse(text.substr(0, size)));
  text[30] = text[30] == 'A' ? 'B' : 'A';
  EXPECT_THAT(JoinToken::parse(text).error().message, HasSubstr("cut short or altered"));
}

TEST(JoinToken, AloneOpensItsFiles) {
  const JoinToken token{"id", "secret"};
  const JoinToken::Files files{{"session.keys", "a session key"}};
  const Bytes encrypted = token.encrypt(files);
  EXPECT_EQ(token.decrypt(encrypted.view()).value(), files);
  EXPECT_FALSE((JoinToken{"id", "other"}.decrypt(encrypted.view())));
  EXPECT_FALSE(token.decrypt(""));
}

}  // namespace
}  // namespace tidewave::config
