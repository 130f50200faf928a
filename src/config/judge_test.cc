// What the origins refuse of a cluster.toml, and of an edition.
#include "config/judge.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/level.h"
#include "support/cluster_text.h"

namespace tidewave::config {
namespace {

using testing::HasSubstr;

class Judging : public testing::Test {
 protected:
  Judging() { start_at(kLevel); }

  void start_at(Level level) { state = timeline::State().preview(level).value(); }

  void commit(const std::string& channel, decltype(timeline::Change::what) what) {
    state = state.preview(state.clock(), {channel, std::move(what)}).value();
  }

  static Cluster file(const std::string& tables, std::string_view token = "first") {
    return parse("/nowhere/cluster.toml", cluster_text(tables, token)).value();
  }

  static std::string keyed(std::string_view table, std::string_view setting, std::string_view key) {
    return fmt::format("[{}]\n{} = \"{}\"\n", table, setting, Digest::of(key).hex());
  }

  // Gives the objection, if any.
  std::string put(const Cluster& next, bool reinstates = false) {
    const timeline::Edition edition{
        .number = ++number_, .text = next.text, .signature = std::to_string(number_)};
    const auto judged = judge_edition({edition}, state, file(""), reinstates);
    if (judged) commit("", timeline::ChangeMembership{*judged});
    return judged ? "" : judged.error().message;
  }

  timeline::State state;

 private:
  std::uint64_t number_ = 0;
};

TEST_F(Judging, AWithdrawnKeyOfAnyKindStaysOutUnlessTheOperatorInsists) {
  for (const auto& [table, setting] :
       {std::pair("channels.final", "ingest_key_sha256"), std::pair("channels", "revoke_key_sha256"),
        std::pair("cdns.other", "key_sha256"),
        std::pair("channels]\nrequire_entry = true\n[origin", "api_key_sha256")}) {
    for (const char* key : {"old", "new", "newest"}) ASSERT_EQ(put(file(keyed(table, setting, key))), "");
    EXPECT_THAT(put(file(keyed(table, setting, "old"))), HasSubstr("was withdrawn")) << setting;
    EXPECT_EQ(put(file(keyed(table, setting, "old")), true), "");
    EXPECT_EQ(put(file(keyed(table, setting, "old") + "# It is in force again.")), "");
  }
}

TEST_F(Judging, ARetiredIngestTokenNeverComesBack) {
  ASSERT_EQ(put(file("", "second")), "");
  EXPECT_THAT(put(file("", "first"), true), HasSubstr("an ingest token that was withdrawn"));
}

TEST_F(Judging, ARevokedCertificateStaysSoAtEitherLevel) {
  for (const Level level : {kLevel - 1, kLevel}) {
    start_at(level);
    ASSERT_EQ(put(file(to_toml(Revoked{{"0A", "stolen"}}))), "");
    EXPECT_THAT(put(file("")), HasSubstr("[[revoked]]"));
  }
}

TEST_F(Judging, NothingIsStoredThatTheReleaseBeforeWouldLose) {
  start_at(kLevelThree - 1);
  ASSERT_EQ(put(file("", "second")), "");
  EXPECT_TRUE(state.membership()->editions.withdrawn.empty());
}

TEST_F(Judging, ASettingOfALaterLevelWaitsForThat) {
  start_at(kLevel - 1);
  Cluster next = file("");
  next.text = Bytes("[edge]\na_later_setting = true");
  EXPECT_THAT(judge_file(next, state).error().message, HasSubstr("needs level"));
}

TEST_F(Judging, EveryEdgeNeedsTheDatabaseForABlackoutOrForCountries) {
  const std::string database = "[edge]\ncountry_database = \"a.mmdb\"\n";
  const std::string countries = "[channels.final]\ncountries = [\"PT\"]\n";
  EXPECT_THAT(put(file(countries)), HasSubstr("final has `countries`"));
  ASSERT_EQ(put(file(database + countries)), "");
  commit("match", timeline::Restrict{timeline::SetBlackout{{"ES"}}});
  const Cluster running = file(database);
  EXPECT_THAT(judge_file(file(""), state, &running).error().message, HasSubstr("match has a blackout"));
}

TEST_F(Judging, AFaultThatIsAlreadyInForceHoldsUpNoOtherChange) {
  commit("match", timeline::Restrict{timeline::SetBlackout{{"ES"}}});
  EXPECT_EQ(put(file("[channels.final]\nrequire_entry = true")), "");
}

}  // namespace
}  // namespace tidewave::config
