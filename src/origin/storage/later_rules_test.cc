// Which rules a restore keeps of the histories that it gives up.
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <random>

#include "base/codec.h"
#include "ingest/ledger/decide.h"
#include "ingest/ledger/rule_dates.h"
#include "origin/storage/backup.h"

namespace tidewave::origin {
namespace {

class RulesAtARestore : public testing::Test {
 protected:
  using Order = ingest::Order;

  // One entry by a new leader, a day after the last in any history.
  template <class... What>
  CommittedLog after(CommittedLog log, What... what) {
    now_ += 24h;
    std::vector<ingest::IngestRequest> facts{fact_of(std::move(what))...};
    for (ingest::IngestRequest& fact : facts) fact.stamp = {.boot = 1, .serial = ++serial_};
    const timeline::StreamClock clock = log.state().clock() + 2h;
    const ingest::ClockNote clocks{.lost = now_.time_since_epoch() - clock, .wall_offsets = {0s, 0s, 0s}};
    LogEntry entry{.record = ingest::decide(log.ledger(), facts, clock, now_, clocks)
                                 .record.value_or(ingest::empty_record(log.ledger(), clock, now_)),
                   .leader = lasting_leader.value_or(++serial_)};
    entry.record.clocks = clocks;
    last_entry_ = Bytes(codec::encode(entry));
    EXPECT_TRUE(log.append(last_entry_));
    return log;
  }

  // The journal of an origin that has only voted for that next entry.
  template <class... What>
  std::string with_vote(const CommittedLog& log, What... what) {
    after(log, std::move(what)...);
    return encode_journal(header_, log.checkpoint({.proposal = last_entry_}));
  }

  VotedLog read(const std::string& journal) const { return log_in(journal, header_).value(); }

  // An origin's log, with or without a vote.
  struct GivenUp : VotedLog {
    GivenUp(CommittedLog log) : VotedLog{std::move(log)} {}  // NOLINT(google-explicit-constructor)
    GivenUp(VotedLog log) : VotedLog(std::move(log)) {}      // NOLINT(google-explicit-constructor)
  };

  CommittedLog restored(const std::string& backup, const std::vector<GivenUp>& given_up) {
    const auto journal =
        restored_journal(backup, header_, now_ += 1h, serial_ += 100, {given_up.begin(), given_up.end()});
    met_other_history = journal.value().met_other_history;
    return read(journal->bytes).committed;
  }

  CommittedLog restored(const CommittedLog& backup, const std::vector<GivenUp>& given_up) {
    return restored(encode_journal(header_, backup.checkpoint({})), given_up);
  }

  CommittedLog denied(const CommittedLog& log) {
    return after(log, Order::kTakeDown, timeline::Restrict{timeline::Revoke{{{kPirate, 1000h}}}},
                 blackout({"PT"}), settings(log, "strict"));
  }

  CommittedLog allowed(const CommittedLog& log) {
    return after(log, Order::kAllow, timeline::Restrict{timeline::LiftRevocation{{kPirate}}}, blackout({}),
                 settings(log, ""));
  }

  static timeline::Restrict revoke(timeline::RevocationKey key) { return {timeline::Revoke{{{key, 8000h}}}}; }
  static timeline::Restrict lift(timeline::RevocationKey key) { return {timeline::LiftRevocation{{key}}}; }

  // Of the keys from 1 to 9.
  static std::string revoked_in(const CommittedLog& log) {
    std::string keys;
    for (timeline::RevocationKey key = 1; key < 10; ++key) {
      if (log.state().restrictions().is_revoked(key, log.state().clock())) keys += std::to_string(key);
    }
    return keys;
  }

  static timeline::Restrict blackout(std::vector<std::string> countries) {
    return {timeline::SetBlackout{std::move(countries)}};
  }

  static ingest::IngestRequest fact_of(auto what) { return {.channel = "match", .what = std::move(what)}; }
  static ingest::IngestRequest fact_of(ingest::IngestRequest fact) { return fact; }

  static nlohmann::json stored_in(const CommittedLog& log) {
    const auto& channels = log.state().stored_settings().channels;
    return nlohmann::json::parse(channels.empty() ? "{}" : channels.at("match").json.view());
  }

  // Patches one setting. An empty value removes it.
  static ingest::IngestRequest settings(const CommittedLog& log, const std::string& value,
                                        const std::string& name = "access") {
    nlohmann::json all = stored_in(log);
    all[name] = value;
    if (value.empty()) all.erase(name);
    ingest::IngestRequest fact = fact_of(timeline::StoreSettings{
        Bytes(all.empty() ? "" : all.dump()), log.state().stored_settings().version_of("match")});
    fact.settings_given = {name};
    return fact;
  }

  static const ingest::ChannelNote* note_in(const CommittedLog& log) {
    return ingest::find_note(log.ledger().notes().tables().channels, "match");
  }

  static std::string rules_in(const CommittedLog& log) {
    const timeline::State& state = log.state();
    std::string rules;
    if (note_in(log) != nullptr && note_in(log)->taken_down) rules += "down ";
    if (state.restrictions().is_revoked(kPirate, state.clock())) rules += "revoked ";
    for (const auto& [channel, countries] : state.restrictions().blackouts) rules += countries.at(0) + ' ';
    for (const nlohmann::json& value : stored_in(log)) rules += value.get<std::string>();
    return rules;
  }

  // As 0.3.0 would have left it.
  CommittedLog undated(CommittedLog log) {
    ingest::NoteEdits edits;
    for (const auto& [rule, date] : log.ledger().notes().tables().rule_dates) edits.rule_dates[rule];
    const LogEntry entry{
        .record = {log.state().next_entry(log.state().clock(), now_, {}), ingest::encode_notes(edits)},
        .leader = ++serial_};
    EXPECT_TRUE(log.append(Bytes(codec::encode(entry))));
    return log;
  }

  // As when all nodes have started, and no shield has vouched for the origins.
  CommittedLog renamed(CommittedLog log) {
    const timeline::TimelineEntry renaming{
        log.position() + 1, log.state().chain(), log.state().clock(), now_, {}, /*names_history=*/true};
    const LogEntry entry{.record = {codec::encode(renaming), ingest::encode_notes({})}, .leader = ++serial_};
    EXPECT_TRUE(log.append(Bytes(codec::encode(entry))));
    return log;
  }

  CommittedLog begun() { return after(CommittedLog(0)); }

  static constexpr const char* kAllDenied = "down revoked PT strict";
  std::optional<Incarnation> lasting_leader;
  bool met_other_history = false;  // At the last restore.

 private:
  static constexpr timeline::RevocationKey kPirate = 7;
  const JournalHeader header_{.cluster_id = "cluster", .origin = "origin-0"};
  Bytes last_entry_;
  WallTime now_{};
  std::uint64_t serial_ = 0;
};

TEST_F(RulesAtARestore, LaterDenialsStayAndSoDoLaterLifts) {
  const CommittedLog sunday = begun();
  const CommittedLog monday = denied(sunday);
  EXPECT_EQ(rules_in(restored(sunday, {monday})), kAllDenied);
  EXPECT_EQ(rules_in(restored(monday, {allowed(monday)})), "");
}

TEST_F(RulesAtARestore, TheLaterClusterTomlStays) {
  const auto applied = [&](const CommittedLog& log, std::uint64_t number, const std::string& text) {
    return after(log, timeline::ChangeMembership{
                          timeline::PutEdition{{.number = number, .text = Bytes(text), .signature = text}}});
  };
  const CommittedLog sunday = applied(begun(), 1, "sunday");
  const CommittedLog tuesday = applied(applied(sunday, 2, "monday"), 3, "tuesday");
  for (const CommittedLog& log :
       {restored(sunday, {tuesday}), restored(tuesday, {sunday}), restored(tuesday, {})}) {
    EXPECT_EQ(log.state().membership()->editions.last->text.view(), "tuesday");
    EXPECT_EQ(log.state().membership()->editions.previous_text.view(), "monday");
  }
}

TEST_F(RulesAtARestore, TheLaterLevelStaysAndSoDoWithdrawnKeys) {
  const CommittedLog sunday = after(CommittedLog(0), ingest::RaiseLevel{kLevel - 1});
  ASSERT_EQ(sunday.state().level(), kLevel - 1);
  const timeline::PutEdition change{.edition = {.number = 1}, .withdraws = Bytes("0123456789ab")};
  const CommittedLog monday =
      after(after(sunday, ingest::RaiseLevel{kLevel}), timeline::ChangeMembership{change});
  const CommittedLog log = restored(sunday, {monday});
  EXPECT_EQ(log.state().level(), kLevel);
  EXPECT_EQ(log.state().membership()->editions.withdrawn.view(), "0123456789ab");
}

TEST_F(RulesAtARestore, AnOldDiskBringsNoOldRulesBackHoweverLongItRan) {
  const CommittedLog monday = denied(begun());
  const CommittedLog tuesday = allowed(monday);
  EXPECT_EQ(rules_in(restored(tuesday, {monday})), "");
  EXPECT_EQ(rules_in(restored(tuesday, {after(after(monday))})), "");
  EXPECT_EQ(rules_in(restored(tuesday, {after(restored(monday, {}))})), "");
}

TEST_F(RulesAtARestore, AnotherHistoryAddsOnlyWhatItWasGivenAfterTheBackup) {
  const CommittedLog monday = denied(begun());
  const CommittedLog tuesday = allowed(monday);
  EXPECT_EQ(rules_in(restored(tuesday, {after(monday, blackout({"ES"}))})), "ES ");
  EXPECT_EQ(rules_in(restored(tuesday, {denied(begun())})), kAllDenied);
  EXPECT_EQ(rules_in(restored(monday, {after(after(begun()))})), kAllDenied);
}

TEST_F(RulesAtARestore, ARuleKeepsItsDateThroughARestore) {
  const CommittedLog saturday = begun();
  const CommittedLog sunday = after(saturday);
  const CommittedLog monday = denied(sunday);
  const CommittedLog tuesday = allowed(monday);
  const CommittedLog mistake = after(restored(saturday, {monday}));
  EXPECT_EQ(rules_in(restored(sunday, {mistake})), kAllDenied);
  EXPECT_EQ(rules_in(restored(tuesday, {mistake})), "");
}

TEST_F(RulesAtARestore, SoDoesADeletionOfSettingsWhichMayHaveMadeAChannelPaid) {
  const CommittedLog saturday = begun();
  const CommittedLog sunday = after(saturday, settings(saturday, "free"));
  const CommittedLog monday = after(sunday);
  const CommittedLog tuesday = after(monday, settings(monday, ""));
  for (const CommittedLog* older : {&saturday, &sunday})
    EXPECT_EQ(rules_in(restored(monday, {restored(*older, {tuesday})})), "");
}

TEST_F(RulesAtARestore, AnotherHistoryChangesOnlyTheSettingsThatItWasGiven) {
  const CommittedLog saturday = begun();
  const CommittedLog sunday = after(saturday, settings(saturday, "free"));
  const CommittedLog monday = after(sunday, settings(sunday, "paid"));
  for (const CommittedLog& other : {begun(), sunday}) {
    const CommittedLog patched = after(other, settings(other, " 24h", "retention"));
    EXPECT_EQ(rules_in(restored(monday, {patched})), "paid 24h");
    EXPECT_EQ(rules_in(restored(monday, {after(patched, settings(patched, "", "retention"))})), "paid");
  }
  EXPECT_EQ(rules_in(restored(monday, {after(sunday, settings(sunday, ""))})), "");
}

TEST_F(RulesAtARestore, RulesWithoutADateLastThroughAnyNumberOfRestores) {
  const CommittedLog friday = begun();
  const CommittedLog saturday = after(friday);
  const CommittedLog sunday = after(saturday);
  CommittedLog log = undated(denied(sunday));
  for (const CommittedLog* backup : {&saturday, &friday, &sunday}) {
    log = after(restored(*backup, {log}));
    EXPECT_EQ(rules_in(log), kAllDenied);
  }
}

TEST_F(RulesAtARestore, AlsoIfAllBackupsAreOfOneTerm) {
  lasting_leader = 1000000;
  const CommittedLog friday = begun();
  const CommittedLog saturday = after(friday);
  const CommittedLog sunday = after(saturday);
  CommittedLog log = undated(denied(sunday));
  for (const CommittedLog* backup : {&saturday, &friday, &sunday}) log = restored(*backup, {log});
  EXPECT_EQ(rules_in(log), kAllDenied);
}

TEST_F(RulesAtARestore, ReplacingAllSettingsAlsoRemovesThoseThatOnlyTheBackupHas) {
  const CommittedLog saturday = begun();
  const CommittedLog sunday = after(saturday, settings(saturday, "free"));
  const CommittedLog afresh = begun();
  ingest::IngestRequest put = settings(afresh, "24h", "retention");
  put.settings_given.emplace_back();
  EXPECT_EQ(rules_in(restored(sunday, {after(afresh, put)})), "24h");
}

TEST_F(RulesAtARestore, ReplacingAllSettingsAlsoRemovesThoseOfAnotherHistory) {
  const CommittedLog sunday = after(begun());
  const CommittedLog afresh = begun();
  const CommittedLog other = after(afresh, settings(afresh, "free"));
  ingest::IngestRequest put = settings(sunday, "24h", "retention");
  put.settings_given.emplace_back();
  EXPECT_EQ(rules_in(restored(sunday, {after(sunday, put), other})), "24h");
}

TEST_F(RulesAtARestore, ASecondRestoreRepeatsATakeDownOnlyForABackupFromBeforeIt) {
  for (const bool is_dated : {true, false}) {
    const CommittedLog saturday = begun();
    const CommittedLog sunday = after(saturday);
    CommittedLog monday = allowed(denied(sunday));
    if (!is_dated) monday = undated(monday);
    const CommittedLog mistake = after(after(restored(saturday, {after(monday, Order::kAllow)})));
    const auto cleared_in = [](const CommittedLog& log) {
      return note_in(log) == nullptr ? ingest::kLongAgo : note_in(log)->cleared;
    };
    EXPECT_GT(cleared_in(restored(sunday, {mistake})), sunday.ledger().upload_time());
    EXPECT_EQ(cleared_in(restored(monday, {mistake})), cleared_in(monday));
  }
}

TEST_F(RulesAtARestore, NeitherALaggardNorAnOldDiskHidesWhatAnotherOriginKnows) {
  const CommittedLog saturday = begun();
  const CommittedLog sunday = after(saturday);
  const CommittedLog monday = denied(sunday);
  EXPECT_EQ(rules_in(restored(sunday, {monday, allowed(monday)})), "");
  EXPECT_EQ(rules_in(restored(sunday, {sunday, after(after(after(saturday))), monday})), kAllDenied);
}

TEST_F(RulesAtARestore, AVoteThatWasNeverChosenUndoesNoLift) {
  const CommittedLog sunday = begun();
  const CommittedLog monday = denied(sunday);
  const std::string cut_off = with_vote(monday);
  const CommittedLog later = allowed(after(monday));
  EXPECT_EQ(rules_in(restored(cut_off, {later})), "");
  EXPECT_EQ(rules_in(restored(cut_off, {restored(cut_off, {later})})), "");
  EXPECT_EQ(rules_in(restored(cut_off, {restored(sunday, {later})})), "");
  EXPECT_EQ(rules_in(restored(sunday, {read(cut_off), later})), "");
}

TEST_F(RulesAtARestore, AVoteForARuleCountsAsItMayHaveBeenAcknowledged) {
  const CommittedLog sunday = begun();
  const std::vector<ingest::IngestRequest> rules{fact_of(Order::kTakeDown), fact_of(blackout({"PT"})),
                                                 settings(sunday, "strict")};
  for (const ingest::IngestRequest& rule : rules) {
    const std::string voter = with_vote(sunday, rule);
    const std::string wanted = rules_in(after(sunday, rule));
    EXPECT_EQ(rules_in(restored(sunday, {sunday, read(voter)})), wanted);
    EXPECT_EQ(rules_in(restored(voter, {after(restored(sunday, {}))})), wanted);
  }
}

TEST_F(RulesAtARestore, AVoteForARuleThatWasNeverChosenUndoesNoLift) {
  const CommittedLog monday = denied(begun());
  const std::string cut_off = with_vote(monday, blackout({"ES"}));
  EXPECT_EQ(rules_in(restored(cut_off, {allowed(after(monday))})), "");
  EXPECT_FALSE(met_other_history);
}

// The operator gave the rule again at the other origins, and later lifted it.
TEST_F(RulesAtARestore, ARuleThatWasOutvotedStaysOutThroughRestartsAndRestores) {
  const CommittedLog sunday = begun();
  const CommittedLog monday = denied(sunday);
  const std::vector<ingest::IngestRequest> rules{fact_of(Order::kTakeDown), fact_of(blackout({"ES"})),
                                                 settings(monday, "stricter")};
  for (const ingest::IngestRequest& rule : rules) {
    const std::string cut_off = with_vote(monday, rule);
    for (const CommittedLog& later : {allowed(after(monday, rule)), allowed(renamed(monday))}) {
      for (const CommittedLog& live : {later, after(restored(sunday, {later})),
                                       after(restored(monday, {later})), after(restored(cut_off, {later}))}) {
        EXPECT_EQ(rules_in(restored(cut_off, {live})), "");
        EXPECT_FALSE(met_other_history);
        EXPECT_EQ(rules_in(restored(sunday, {read(cut_off), live})), "");
        EXPECT_FALSE(met_other_history);
        EXPECT_EQ(rules_in(restored(live, {read(cut_off)})), "");
      }
    }
  }
}

TEST_F(RulesAtARestore, NorDoesALiftCountThatWasNeverChosen) {
  const CommittedLog monday = denied(begun());
  const std::string cut_off = with_vote(monday, Order::kAllow, blackout({}));
  EXPECT_EQ(rules_in(restored(cut_off, {after(monday)})), kAllDenied);
}

// Either may have been acknowledged.
TEST_F(RulesAtARestore, OneVoteDoesNotOutvoteAnother) {
  const CommittedLog sunday = begun();
  const std::string one = with_vote(sunday, Order::kTakeDown);
  const std::string other = with_vote(sunday, blackout({"PT"}));
  EXPECT_EQ(rules_in(restored(sunday, {read(one), read(other)})), "down PT ");
  EXPECT_EQ(rules_in(restored(one, {after(restored(sunday, {read(other)}))})), "down PT ");
}

TEST_F(RulesAtARestore, AVoteThatNoJournalContradictsUndoesNoLaterLift) {
  const CommittedLog monday = denied(begun());
  for (const ingest::IngestRequest& rule :
       {fact_of(Order::kTakeDown), fact_of(blackout({"ES"})), fact_of(revoke(7))}) {
    const std::string cut_off = with_vote(monday, rule);
    const CommittedLog later = allowed(restored(monday, {}));
    EXPECT_EQ(rules_in(restored(cut_off, {later})), "");
    EXPECT_EQ(rules_in(restored(monday, {read(cut_off), later})), "");
    EXPECT_EQ(rules_in(restored(monday, {read(cut_off), restored(monday, {later})})), "");
  }
}

TEST_F(RulesAtARestore, AnotherHistorysLiftsCountFromTheBackupOn) {
  const CommittedLog monday = denied(begun());
  const CommittedLog too_early = allowed(monday);
  const CommittedLog backup = after(monday);
  const CommittedLog other = allowed(monday);
  EXPECT_EQ(rules_in(restored(backup, {too_early})), kAllDenied);
  EXPECT_EQ(rules_in(restored(backup, {other})), "");
  EXPECT_EQ(rules_in(restored(backup, {other, denied(backup)})), kAllDenied);
  // The lifts keep their own dates, which are earlier than these denials.
  const CommittedLog third = denied(begun());
  EXPECT_EQ(rules_in(restored(backup, {restored(backup, {other}), third})), kAllDenied);
}

TEST_F(RulesAtARestore, AnotherHistorysMereVoteLiftsNothing) {
  const CommittedLog monday = denied(begun());
  const CommittedLog backup = restored(monday, {});
  const std::string cut_off = with_vote(monday, Order::kAllow, blackout({}), lift(7));
  EXPECT_EQ(rules_in(restored(backup, {read(cut_off)})), kAllDenied);
}

TEST_F(RulesAtARestore, TheLatestWordOnEachAccountHolds) {
  const CommittedLog sunday = after(begun(), revoke(1), revoke(2));
  const CommittedLog backup = after(sunday, lift(1));
  const CommittedLog other = after(sunday, revoke(3), revoke(4), lift(2));
  const CommittedLog sequel = after(backup, revoke(5), lift(4));
  EXPECT_EQ(revoked_in(restored(backup, {other})), "34");
  EXPECT_EQ(revoked_in(restored(backup, {other, sequel})), "35");
}

// Each order gives a subject and a verdict at random, in any of three histories.
TEST_F(RulesAtARestore, TheLatestWordHoldsHoweverHistoriesAreMerged) {
  for (unsigned seed = 1; seed <= 40; ++seed) {
    std::mt19937 random(seed);
    const CommittedLog sunday = denied(begun());
    std::vector<CommittedLog> logs{after(sunday), after(sunday), after(begun())};
    const CommittedLog backup = after(sunday);
    logs.push_back(backup);
    CommittedLog wanted = sunday;
    for (int step = 0; step < 12; ++step) {
      const timeline::RevocationKey key = 6 + random() % 3;
      const std::vector<ingest::IngestRequest> orders{fact_of(revoke(key)),      fact_of(lift(key)),
                                                      fact_of(Order::kTakeDown), fact_of(Order::kAllow),
                                                      fact_of(blackout({"ES"})), fact_of(blackout({}))};
      const ingest::IngestRequest& order = orders[random() % orders.size()];
      CommittedLog& log = logs[random() % logs.size()];
      log = after(log, order);
      wanted = after(wanted, order);
    }
    const CommittedLog at_once = restored(backup, {logs.begin(), logs.end()});
    const CommittedLog in_turn = restored(backup, {restored(backup, {logs[0], logs[3]}), logs[1], logs[2]});
    for (const CommittedLog* log : {&at_once, &in_turn})
      EXPECT_EQ(rules_in(*log) + revoked_in(*log), rules_in(wanted) + revoked_in(wanted)) << seed;
  }
}

TEST_F(RulesAtARestore, ARevocationWhoseDateIsForgottenStays) {
  const CommittedLog sunday = after(begun(), revoke(1));
  const CommittedLog backup = after(sunday, lift(1));
  CommittedLog other = after(sunday, revoke(2));
  timeline::Revoke many;
  for (timeline::RevocationKey nth = 1; nth <= ingest::kKeysInANote * 16; ++nth)
    many.durations[nth << 48] = 1000h;
  for (std::size_t notes = 0; notes < ingest::kNotesInARing; notes += 16)
    other = after(std::move(other), timeline::Restrict{many});
  EXPECT_LE(other.ledger().notes().tables().rule_dates.size(), ingest::kNotesInARing + 2);
  EXPECT_EQ(revoked_in(restored(backup, {other})), "12");
}

TEST_F(RulesAtARestore, LevelTwoDatesNoLiftAndKeepsEveryRevocation) {
  const CommittedLog sunday = after(CommittedLog(0), ingest::RaiseLevel{kLevelThree - 1});
  const CommittedLog other = after(sunday, revoke(1));
  const CommittedLog backup = after(sunday, revoke(2));
  const CommittedLog later = after(other, revoke(3));
  const CommittedLog sequel = after(backup, revoke(4), lift(2), Order::kAllow, blackout({}));
  const CommittedLog log = restored(backup, {later, sequel});
  EXPECT_EQ(revoked_in(log), "134");
  for (const CommittedLog* one : {&sequel, &log}) {
    for (const auto& [rule, date] : one->ledger().notes().tables().rule_dates)
      EXPECT_TRUE(rule == "revocations" || rule.starts_with(ingest::kTermRules)) << rule;
  }
}

TEST_F(RulesAtARestore, EdgesThatJoinedAfterTheBackupStayMembers) {
  const auto joins = [](const std::string& name, const std::string& key = "key") {
    return timeline::ChangeMembership{timeline::JoinedEdge{name, "token", name, {.port = 80}, key}};
  };
  const auto members_in = [](const CommittedLog& log) {
    std::set<std::string> members;
    for (const timeline::JoinedEdge& edge : *log.state().membership()->sites.at("pier"))
      members.insert(edge.name + ' ' + edge.key);
    return fmt::to_string(fmt::join(members, ", "));
  };
  const CommittedLog saturday = begun();
  const CommittedLog sunday =
      after(saturday, timeline::ChangeMembership{timeline::Invitation{
                          .id = "token", .site = "pier", .max_edges = 3, .lease = 1min}});
  const CommittedLog monday = after(sunday, joins("ann"), joins("bob"), joins("cy"));
  const CommittedLog tuesday =
      after(monday, timeline::ChangeMembership{timeline::ExpireLeases{{{"ann", "key"}}}}, joins("bob", "new"),
            joins("di"));
  for (const CommittedLog* backup : {&saturday, &sunday, &monday})
    EXPECT_EQ(members_in(restored(*backup, {tuesday})), "bob new, cy key, di key");
  // Another history's come as far as there is room, and replace nobody.
  EXPECT_EQ(members_in(restored(after(sunday, joins("bob"), joins("ed")), {tuesday})),
            "bob key, cy key, ed key");
}

TEST_F(RulesAtARestore, RemovalsMakeRoomInFullTables) {
  const auto store = [](const std::string& name) {
    return ingest::IngestRequest{name, timeline::StoreSettings{Bytes(R"({"access":"paid"})")}};
  };
  const auto invite = [](const std::string& id) {
    return timeline::ChangeMembership{timeline::Invitation{.id = id, .site = "pier", .lease = 1min}};
  };
  const auto revoke = [](const std::string& id) {
    return timeline::ChangeMembership{timeline::RevokeInvitation{id}};
  };
  CommittedLog full = begun();
  for (std::size_t nth = 0; nth < timeline::StoredSettings::kMostChannels; ++nth)
    full = after(std::move(full), store(fmt::format("old-{}", nth)));
  const ingest::IngestRequest removal{
      "old-7", timeline::StoreSettings{{}, full.state().stored_settings().version_of("old-7")}};
  EXPECT_NE(restored(full, {after(full, removal, store("new"))}).state().stored_settings().version_of("new"),
            0);

  full = begun();
  for (std::size_t nth = 0; nth < timeline::Membership::kMostInvitations; ++nth)
    full = after(std::move(full), invite(fmt::format("old-{}", nth)));
  const CommittedLog later = after(full, revoke("old-7"), invite("new"), revoke("new"));
  EXPECT_EQ(restored(full, {later}).state().membership()->revoked->size(), 2);
}

TEST_F(RulesAtARestore, ATakeDownIsRepeatedThoughItsChannelIsLongForgotten) {
  const CommittedLog sunday = begun();
  const CommittedLog later = after(after(allowed(denied(sunday))));
  ASSERT_EQ(note_in(later), nullptr);
  const CommittedLog result = restored(sunday, {later});
  ASSERT_NE(note_in(result), nullptr);
  EXPECT_GT(note_in(result)->cleared, sunday.ledger().upload_time());
  EXPECT_EQ(rules_in(result), "");
}

TEST_F(RulesAtARestore, ATakeDownFromBeforeTheBackupIsNotRepeated) {
  const CommittedLog backup = allowed(denied(begun()));
  const CommittedLog result = restored(backup, {after(backup, Order::kAllow)});
  EXPECT_EQ(note_in(result)->cleared, note_in(backup)->cleared);
}

}  // namespace
}  // namespace tidewave::origin
