// Plays clients against a pretend tree in pretend time, and plants each violation that they must see.
#include "audience/player.h"

#include <gmock/gmock.h>

#include <functional>
#include <set>

#include "audience/pretend_tree_test.h"
#include "audience/probe.h"

namespace tidewave::audience {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr Duration kLatency = 10ms;
constexpr int kNoReply = 0;
constexpr int kConnectionRefused = -1;

class Play : public testing::Test, public Link {
 protected:
  using Fault = std::function<void(Exchange&)>;

  Figures watch(Duration length, const Fault& fault = {}, Viewer viewer = {.rendition = 1}) {
    Player player(shared_.emplace(plan_, 1), *this, viewer, 0s);
    return play(player, length, fault);
  }

  Figures probe(Duration length, const Fault& fault = {}) {
    Probe probe(shared_.emplace(plan_, 1), *this, 0, 0, 1);
    return play(probe, length, fault);
  }

  Figures play(Client& client, Duration length, const Fault& fault) {
    log_.clear();
    for (now_ = 0s; now_ < length;) {
      const Duration next = client.step(now_);
      if (std::exchange(asked_, false)) {
        answer_rightly(log_.back());
        if (fault) fault(log_.back());
        if (log_.back().status != kNoReply) deliver(client, log_.back());
      } else {
        now_ = next;
      }
    }
    client.finish(length);
    return tally().total();
  }

  void deliver(Client& client, const Exchange& exchange) {
    now_ += kLatency;
    if (exchange.status == kConnectionRefused) return client.settle(now_, Outcome::kEdgeGone);
    client.session().on_head(now_, exchange.status,
                             "Retry-After: 3\r\nLocation: " + exchange.location + "\r\n");
    client.session().on_body(now_, exchange.body);
    client.settle(now_, client.session().on_complete(now_));
  }

  void get(std::size_t edge, std::string_view target, std::size_t pace) override {
    log_.push_back({now_, edge, std::string(target), pace});
    asked_ = true;
  }
  void send_copy(std::size_t /*edge*/, std::string_view /*target*/) override { ++copies_; }
  void hang_up() override {}

  Tally& tally() { return shared_.value().tally; }  // NOLINT(bugprone-unchecked-optional-access)
  std::string first_violation() { return tally().violations.empty() ? "none" : tally().violations[0].detail; }

  std::vector<std::int64_t> times_in_ms(Exchange::For what) const {
    std::vector<std::int64_t> times;
    for (const Exchange& exchange : log_) {
      if (exchange.what == what) times.push_back(exchange.at / 1ms);
    }
    return times;
  }

  Plan plan_{.edges = {{"a", {"a", 80}}, {"b", {"b", 80}}, {"far", {"far", 80}, "other"}},
             .channels = {{"match"}}};
  std::optional<SharedState> shared_;
  std::vector<Exchange> log_;
  Duration now_{};
  bool asked_ = false;
  int copies_ = 0;
};

TEST_F(Play, StartsThreeBehindLiveAndBuffersSixSeconds) {
  const Figures seen = watch(7s);
  EXPECT_EQ(log_[2].number, newest_at(0s) - 2);
  EXPECT_THAT(times_in_ms(Exchange::For::kSegment), ElementsAre(20, 30, 40, 2030, 4030, 6030));
  EXPECT_THAT(times_in_ms(Exchange::For::kPlaylist), ElementsAre(10, 2010, 4010, 6010));
  EXPECT_EQ(seen.start_up.max(), 30ms);
  EXPECT_EQ(tally().during({1s, 7s}).segment_wait.max(), kLatency);
  EXPECT_EQ(first_violation(), "none");
}

TEST_F(Play, ReloadsSoonerIfNothingWasNewAndStallsWhenTheBufferIsEmpty) {
  const Figures seen = watch(6500ms, [](Exchange& it) {
    if (it.is_playlist()) it.body = playlist(1, 8);
  });
  EXPECT_THAT(times_in_ms(Exchange::For::kPlaylist), ElementsAre(10, 2010, 3010, 4010, 5010, 6010));
  ASSERT_EQ(seen.stalls, 1);
  EXPECT_EQ(tally().violations[0].at, 6030ms);
}

TEST_F(Play, AQuitterNeverAsksAgainAfterARefusal) {
  plan_.quitters = 1;
  const Figures seen = watch(20s, [](Exchange& it) { it.status = 503; });
  EXPECT_EQ(log_.size(), 1);
  EXPECT_EQ(seen.turned_away, 1);
}

TEST_F(Play, WithTheLibraryComesBackToTheSamePlaceAfterARefusal) {
  plan_.quitters = 1;
  const Figures seen = watch(5s, [](Exchange& it) { it.status = it.at < 1s ? 503 : 200; },
                             {.rendition = 1, .has_library = true});
  EXPECT_EQ(log_[1].edge, log_[0].edge);
  EXPECT_GT(log_[1].at, 3s + kLatency);
  EXPECT_LT(log_[1].at, 4s + kLatency);
  EXPECT_EQ(seen.library_admissions, 1);
  EXPECT_EQ(seen.library_wait.count(), seen.segments);
  EXPECT_EQ(seen.segment_wait.count(), 0);
}

TEST_F(Play, WithTheLibraryChangesNoEdgeItselfAndHasItsStallsCountedApart) {
  for (const Duration lost_at : {1s, 30s}) {
    plan_.site_losses = {{{"other"}, {lost_at, lost_at + 1s}}};
    const Figures seen = watch(9s, [](Exchange& it) { it.status = it.at < 1s ? 200 : kConnectionRefused; },
                               {.rendition = 1, .has_library = true});
    EXPECT_THAT(log_, testing::Each(testing::Field(&Exchange::edge, 0)));
    EXPECT_EQ(seen.stalls, 1);
    EXPECT_EQ(seen.library_stalls, 1);
    EXPECT_EQ(seen.library_stalls_in_a_loss, lost_at == 1s ? 1 : 0);
  }
}

TEST_F(Play, AsksARouterFirstAndFollowsItsRedirect) {
  plan_.edges.push_back({"router", {"router", 80}, std::string(kRouters)});
  const Figures seen = watch(5s, [](Exchange& it) {
    if (it.edge == 3) it.redirect(302, "http://far:80", "?grant=1");
  });
  EXPECT_EQ(log_[1].target, "/live/match/master.m3u8?grant=1");
  EXPECT_EQ(log_.back().edge, 2);
  EXPECT_EQ(seen.redirects, 1);
  EXPECT_EQ(seen.long_joins, 0);
  EXPECT_EQ(seen.start_up.max(), 40ms);
}

void offer_backup(Exchange& it) {
  if (it.what == Exchange::For::kMaster)
    it.body += "#EXT-X-STREAM-INF:BANDWIDTH=800000\nhttp://far:80/live/match/s/token/1.m3u8\n";
}

TEST_F(Play, GoesToItsBackupOnlyOnceTwoEdgesHaveFailed) {
  for (const std::size_t dead : {1, 2}) {
    const Figures seen = watch(12s, [&](Exchange& it) {
      offer_backup(it);
      if (it.at > 3s && it.edge < dead) it.status = kConnectionRefused;
    });
    EXPECT_EQ(log_.back().edge, dead);
    EXPECT_EQ(seen.backup_moves, dead - 1);
    EXPECT_EQ(seen.stalls, 0);
  }
}

TEST_F(Play, AStallCountsThoughItsSiteIsSilentAndItsRecoveryIsTimed) {
  const auto silence = [](Exchange& it) {
    if (it.at > 3s && it.edge < 2) it.status = kNoReply;
  };
  plan_.site_losses = {{{""}, {3s, 60s}}};
  EXPECT_EQ(watch(20s, silence).recovery.max(), 17s);
  const Figures seen = watch(20s, [&](Exchange& it) {
    offer_backup(it);
    silence(it);
  });
  EXPECT_EQ(seen.stalls, 1);
  EXPECT_EQ(seen.recovery.max(), 5130ms);
  EXPECT_EQ(seen.lost_site_stalls, 1);
  plan_.site_losses.clear();
  const Figures no_loss = watch(20s, silence);
  EXPECT_EQ(no_loss.stalls, 1);
  EXPECT_EQ(no_loss.lost_site_stalls, 0);
}

TEST_F(Play, IsCountedAsTurnedAwayWhereItArrivedWhoeverRefusesIt) {
  watch(1s, [](Exchange& it) {
    if (it.edge == 0) return it.redirect(302, "http://far:80", "?via=a");
    it.status = 503;
  });
  const SiteFigures& home = tally().sites[plan_.edges[0].site];
  EXPECT_EQ(home.arrivals, 1);
  EXPECT_EQ(home.turned_away, 1);
  EXPECT_EQ(tally().sites["other"].turned_away, 0);
}

TEST_F(Play, AMovedPlayerTakesItsSegmentsAlongWhicheverUrlItReloads) {
  for (const auto& [lot, reloads_at_first_edge] : {std::pair{0.0, 1}, {0.000'000'7, 4}}) {
    const auto move = [](Exchange& it) {
      if (it.is_playlist() && it.edge == 0 && it.at > 1s) it.redirect(307, "http://b:80", "?via=a");
    };
    const Figures seen = watch(9s, move, {.rendition = 1, .lot = lot});
    std::erase_if(log_, [](const Exchange& it) { return it.at < 1s || it.edge == 1; });
    EXPECT_THAT(times_in_ms(Exchange::For::kSegment), ElementsAre());
    EXPECT_EQ(log_.size(), reloads_at_first_edge);
    EXPECT_EQ(seen.moves, 1);
    EXPECT_EQ(seen.stalls, 0);
  }
}

TEST_F(Play, AProbeAsksToStayOnItsEdge) {
  const Figures seen = probe(5s, [](Exchange& it) {
    if (!it.is_segment() && !it.target.ends_with("?stay=1")) it.redirect(307, "http://b:80", "");
  });
  EXPECT_GT(seen.segments, 1);
  EXPECT_TRUE(std::ranges::all_of(log_, [](const Exchange& it) { return it.edge == 0; }));
}

TEST_F(Play, ASkippedSegmentIsAStall) {
  watch(5s, [](Exchange& it) {
    if (it.is_playlist() && it.at > 1s) it.body = playlist(1, 30);
  });
  EXPECT_THAT(first_violation(), HasSubstr("left the playlist"));
}

TEST_F(Play, GoesOnWhenAPlaylistComesAfterTheBufferRanOut) {
  Player player(shared_.emplace(plan_, 1), *this, {.rendition = 1}, 0s);
  const Figures seen = play(player, 70s, [&](Exchange& it) {
    if (!it.is_playlist() || it.at < 1s || it.at > 3s) return;
    now_ = 60s;
    it.body = playlist(1, newest_at(now_));
  });
  EXPECT_EQ(seen.stalls, 1);
  EXPECT_GT(tally().during({60s, 70s}).segments, 5);
}

TEST_F(Play, AHopperKeepsToAFewEdgesAtATimeButVisitsAll) {
  plan_.edges.assign(10, {});
  watch(300s, {}, {.habit = Habit::kHopper});
  std::vector<std::size_t> visits;
  for (const Exchange& exchange : log_) {
    if (exchange.is_playlist()) visits.push_back(exchange.edge);
  }
  std::size_t to_new_edge = 0;
  for (std::size_t i = 3; i < visits.size(); ++i) {
    ASSERT_NE(visits[i], visits[i - 1]);
    to_new_edge += visits[i] != visits[i - 2] && visits[i] != visits[i - 3] ? 1 : 0;
  }
  EXPECT_LT(to_new_edge, visits.size() / 8);
  EXPECT_EQ(std::set(visits.begin(), visits.end()).size(), 10);
}

TEST_F(Play, ASessionThatNeverStartsIsAStall) {
  EXPECT_EQ(watch(15s, [](Exchange& it) { it.status = it.is_segment() ? 500 : 200; }).stalls, 1);
}

TEST_F(Play, ChangesEdgeWithinTheSiteAndKeepsThePath) {
  for (const auto& [status, failed_requests] : {std::pair{kNoReply, 1}, {kConnectionRefused, 1}, {502, 2}}) {
    const Figures seen = watch(20s, [bad = status](Exchange& it) {
      if (it.edge == 0 && it.at > 1s) it.status = bad;
    });
    const Exchange& failed = log_[5];
    const Exchange& moved = log_[5 + failed_requests];
    EXPECT_EQ(log_[4 + failed_requests].edge, 0);
    EXPECT_EQ(moved.edge, 1);
    EXPECT_EQ(moved.target, failed.target);
    EXPECT_EQ(moved.at - failed.at == 2s, status == kNoReply);
    EXPECT_EQ(seen.failovers, 1);
    EXPECT_EQ(seen.stalls, 0);
  }
}

TEST_F(Play, CountsWaitsApartOnlyForAnEdgeThatIsOut) {
  const Fault freeze = [](Exchange& it) {
    if (it.edge == 0 && it.at > 1s && it.is_segment()) it.status = kNoReply;
  };
  EXPECT_GT(watch(10s, freeze).segment_wait.max(), 2s);
  plan_.edges[0].outages = {{1s, 10s}};
  const Figures seen = watch(10s, freeze);
  EXPECT_LT(seen.segment_wait.max(), 100ms);
  EXPECT_GT(seen.stopped_edge_wait.max(), 2s);
}

TEST_F(Play, WaitsAsARefusalSaysAndTakesAShorterLadder) {
  const Figures seen = watch(10s, [](Exchange& it) { it.status = it.at < 5s ? 503 : 200; }, {.rendition = 2});
  EXPECT_THAT(times_in_ms(Exchange::For::kMaster), ElementsAre(0, 3010, 6020));
  EXPECT_EQ(seen.refusals, 2);
  EXPECT_EQ(seen.turned_away, 1);
  EXPECT_EQ(seen.start_up.max(), 30ms);
  EXPECT_EQ(seen.received_kbit * 2, seen.wanted_kbit);
}

TEST_F(Play, AViewerAdmittedLateHasNotStalled) {
  const Figures seen = watch(30s, [](Exchange& it) { it.status = it.at < 20s ? 503 : 200; });
  EXPECT_EQ(seen.admissions, 1);
  EXPECT_EQ(seen.stalls, 0);
}

TEST_F(Play, SeesEveryKindOfWrongSegment) {
  Label other_channel = label(1, 9);
  other_channel.channel = channel_id("side");
  std::string flipped = make_segment(label(1, 9));
  flipped[400] ^= 1;
  for (const bool checksums : {true, false}) {
    plan_.urls_hold_checksums = checksums;
    for (const std::string& bytes : {flipped, flipped.substr(0, 300), make_segment(other_channel),
                                     make_segment(label(0, 9)), make_segment(label(1, 8))}) {
      const Figures seen = watch(5s, [&](Exchange& it) {
        if (it.number == 9 && it.at < 2035ms) it.body = bytes;
      });
      EXPECT_EQ(seen.wrong_segments, 1) << first_violation();
    }
  }
}

TEST_F(Play, AcceptsALowerRenditionThatIsListedAsSuch) {
  const Figures seen = watch(3s, [](Exchange& it) {
    if (it.is_playlist()) it.body = playlist(0, newest_at(it.at));
  });
  EXPECT_EQ(first_violation(), "none");
  EXPECT_EQ(seen.substitutes, 4);
}

TEST_F(Play, SeesEveryKindOfBadPlaylist) {
  const auto replaced = [](std::string text, const std::string& from, const std::string& to) {
    return text.replace(text.rfind(from), from.size(), to);
  };
  const std::string good = playlist(1, 8);
  const std::string last_entry = "#EXTINF:2.000,\n" + name_of(label(1, 8)) + "\n";
  const std::vector<std::array<std::string, 3>> cases{
      {good, playlist(1, 7), "went back"},
      {good, replaced(good, last_entry, ""), "went back"},
      {good, playlist(0, 9), "changed"},
      {good, replaced(good, "2.000", "1.900"), "changed"},
      {good, replaced(good, last_entry, "#EXT-X-DISCONTINUITY\n" + last_entry), "changed"},
      {good + "#EXT-X-ENDLIST\n", good, "end marker"},
      {good, "<html>", "unreadable"}};
  for (const auto& texts : cases) {
    watch(3s, [&](Exchange& it) {
      if (it.is_playlist()) it.body = texts[it.at < 1s ? 0 : 1];
      if (it.number == 8) it.status = 500;  // Keeps the player from reaching an end marker.
    });
    EXPECT_THAT(first_violation(), HasSubstr(texts[2]));
    EXPECT_GT(tally().total().bad_playlists, 0);
  }
}

TEST_F(Play, PlaysToAnEndMarkerWithoutAStall) {
  const Figures seen = watch(30s, [](Exchange& it) {
    if (it.is_playlist() && it.at > 1s) it.body += "#EXT-X-ENDLIST\n";
  });
  EXPECT_EQ(seen.ends, 1);
  EXPECT_EQ(first_violation(), "none");
}

TEST_F(Play, ARewinderFindsLossesInsideTheWindowOnly) {
  const auto keep_for = [](Duration kept) {
    return [kept](Exchange& it) {
      if (it.is_segment() && it.at - label(1, it.number).sent.time_since_epoch() > kept) it.status = 404;
    };
  };
  const Viewer rewinder{.rendition = 1, .habit = Habit::kRewinder};
  const Figures seen = watch(1500s, keep_for(600s), rewinder);
  EXPECT_GT(seen.rewinds, 700);
  EXPECT_EQ(seen.errors, 0);
  EXPECT_GT(watch(1500s, keep_for(540s), rewinder).lost_segments, 0);
}

TEST_F(Play, AHopperReloadsOnAnotherEdgeAndSeesOneThatLags) {
  const Fault lag = [](Exchange& it) {
    if (it.is_playlist() && it.edge == 1) it.body = playlist(1, newest_at(it.at - 600ms));
  };
  EXPECT_EQ(watch(10s, lag).bad_playlists, 0);
  EXPECT_GT(watch(10s, lag, {.rendition = 1, .habit = Habit::kHopper}).bad_playlists, 0);
  EXPECT_NEAR(times_in_ms(Exchange::For::kPlaylist).size(), 40, 1);
}

TEST_F(Play, StormersTripleFailedRequestsAndAStormTriplesAll) {
  watch(3s, [&](Exchange& it) { it.status = log_.size() == 2 ? 500 : 200; }, {.habit = Habit::kStormer});
  EXPECT_EQ(std::exchange(copies_, 0), 2);
  plan_.surges = {{Surge::Kind::kStorm, {1s, 3s}}};
  watch(5s);
  EXPECT_EQ(copies_, 4);
}

TEST_F(Play, ASlowReaderIsPacedAndExempt) {
  const Figures seen = watch(30s, [](Exchange& it) { it.status = it.number > 8 ? kNoReply : 200; },
                             {.habit = Habit::kSlowReader});
  EXPECT_EQ(log_[2].pace, 100);
  EXPECT_EQ(seen.stalls, 0);
  EXPECT_EQ(seen.segment_wait.count(), 0);
}

TEST_F(Play, AProbeTimesEachNewSegment) {
  probe(5s);
  ASSERT_EQ(tally().spreads.size(), 3);
  for (const auto& [segment, spread] : tally().spreads) {
    EXPECT_GT(spread.delay.max(), 300ms);
    EXPECT_LT(spread.delay.max(), 370ms);
  }
}

TEST_F(Play, AProbeReportsASegmentThatNeverComesUnlessItsEdgeIsOut) {
  const Fault stuck = [](Exchange& it) {
    if (it.is_playlist()) it.body = playlist(1, 8);
  };
  probe(10s, stuck);
  EXPECT_EQ((tally().spreads[{"match", 9}].delay.max()), 10s);
  plan_.edges[0].outages = {{0s, 10s}};
  EXPECT_EQ(probe(10s, stuck).unprobed, 1);
  EXPECT_TRUE(tally().spreads.empty());
}

TEST_F(Play, AnOutageDoesNotExcuseAnEdgeThatStaysStuckAfterIt) {
  plan_.edges[0].outages = {{0s, 5s}};
  probe(20s, [](Exchange& it) {
    if (it.is_playlist()) it.body = playlist(1, 8);
  });
  EXPECT_EQ((tally().spreads[{"match", 12}].delay.max()), 14s);
}

TEST_F(Play, AnEdgeThatClosesItsPortForNoReasonIsLate) {
  const Fault shut = [](Exchange& it) { it.status = it.at > 1s && it.at < 9s ? kConnectionRefused : 200; };
  probe(10s, shut);
  EXPECT_GT((tally().spreads[{"match", 10}].delay.max()), 4s);
  plan_.edges_may_stop = true;
  EXPECT_EQ(probe(10s, shut).unprobed, 4);
}

TEST_F(Play, AProbeReportsAnEdgeThatBeginsToServeLate) {
  const Fault late = [](Exchange& it) { it.status = it.at < 6s ? 500 : 200; };
  EXPECT_EQ(probe(10s, late).dark_edges, 1);
  plan_.edges[0].outages = {{0s, 5s}};
  EXPECT_EQ(probe(10s, late).dark_edges, 0);
}

TEST_F(Play, AProbeReportsAnEdgeThatNeverServesItUnlessItIsRefused) {
  for (const int status : {404, 500, kNoReply, kConnectionRefused}) {
    for (const auto what : {Exchange::For::kMaster, Exchange::For::kPlaylist, Exchange::For::kSegment}) {
      EXPECT_EQ(probe(10s, [&](Exchange& it) { it.status = it.what == what ? status : 200; }).dark_edges, 1);
    }
  }
  EXPECT_EQ(probe(10s, [](Exchange& it) { it.status = 503; }).dark_edges, 0);
  EXPECT_EQ(probe(10s).dark_edges, 0);
}

TEST_F(Play, AMasterThatFailsCountsAgainstStartUpAndThenAgainstAdmission) {
  for (const int status : {404, 500, kNoReply, kConnectionRefused}) {
    const auto until = [&](Duration end) {
      return [=](Exchange& it) { it.status = it.at < end ? status : 200; };
    };
    const Figures slow = watch(20s, until(3s));
    EXPECT_GT(slow.start_up.max(), 3s);
    EXPECT_EQ(slow.turned_away, 0);
    const Figures failed = watch(20s, until(15s));
    EXPECT_EQ(failed.turned_away, 1);
    EXPECT_EQ(failed.stalls, 0);
  }
}

class PlayParts : public Play {
 protected:
  // Parts are counted across segments. Part 39 ends number 9, and so is sent at time 0.
  static std::string part(std::uint64_t count) {
    Label part = label(1, count / 4);
    part.first_part = count % 4;
    part.parts = 1;
    return make_segment(part);
  }

  static std::string playlist_to(std::uint64_t last) {
    std::string text = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-SERVER-CONTROL:PART-HOLD-BACK=1.8\n";
    for (std::uint64_t count = 0; count <= last; ++count) {
      text += fmt::format("#EXT-X-PART:DURATION=0.5,URI=\"1-{}\",X-CHECKSUM=\"{}\"\n", count,
                          Digest::of(part(count)).hex());
      if (count % 4 == 3) text += fmt::format("#EXTINF:2,\nwhole-{}\n", count / 4);
    }
    return text;
  }

  // Each part is listed 50 ms after it was sent, but part 45 comes `pause` later still.
  Figures watch_parts(Duration pause, const Fault& fault = {}) {
    return watch(6s, [&](Exchange& it) {
      if (it.is_segment()) it.body = part(it.number);
      if (it.is_playlist()) {
        std::int64_t number = 9;
        std::int64_t index = 3;
        sscanf(it.target.c_str(), "%*[^?]?_HLS_msn=%ld&_HLS_part=%ld", &number, &index);
        it.number = 4 * number + index;
        now_ = std::max<Duration>(now_,
                                  (4 * number + index - 39) * 500ms + 50ms + (it.number == 45 ? pause : 0s));
        it.body = playlist_to(it.number);
      }
      if (fault) fault(it);
    });
  }
};

TEST_F(PlayParts, FollowsEachPartAndHasTheHoldBackLessOnePartToSpare) {
  const Figures seen = watch_parts(1250ms);
  EXPECT_EQ(first_violation(), "none");
  EXPECT_EQ(log_[2].number, 36);
  EXPECT_EQ(seen.parts, 15);
  EXPECT_EQ(seen.part_delay.max(), 1320ms);
  const Figures stalled = watch_parts(1350ms);
  EXPECT_EQ(stalled.low_latency_stalls, 1);
  EXPECT_EQ(stalled.stalls, 1);
}

TEST_F(PlayParts, SeesAWrongPartALostOneAndOneThatIsWithdrawn) {
  const auto at_42 = [&](Exchange::For what, const Fault& fault) {
    return watch_parts(0s, [&](Exchange& it) {
      if (it.what == what && it.number == 42) fault(it);
    });
  };
  EXPECT_GT(at_42(Exchange::For::kSegment, [](Exchange& it) { it.body = part(41); }).wrong_segments, 0);
  EXPECT_GT(at_42(Exchange::For::kSegment, [](Exchange& it) { it.body = part(46); }).wrong_segments, 0);
  EXPECT_GT(at_42(Exchange::For::kSegment, [](Exchange& it) { it.status = 404; }).lost_segments, 0);
  EXPECT_GT(at_42(Exchange::For::kPlaylist, [](Exchange& it) { it.body = playlist_to(40); }).bad_playlists,
            0);
}

}  // namespace
}  // namespace tidewave::audience
