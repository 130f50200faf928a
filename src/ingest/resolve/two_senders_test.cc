// Two processes of one source whose requests are interleaved.
#include <gmock/gmock.h>

#include "support/known_issue.h"
#include "support/mishap_fixture.h"
#include "support/segments.h"

namespace tidewave::ingest {
namespace {

class TwoSenders : public MishapFixture {
 protected:
  struct Outcome {
    std::string listed;
    std::map<char, http::Response> last_reply;  // By sender.
  };

  TwoSenders() { a.window = b.window = 5; }

  // As start_push(), and expect_unmixed() judges what became of it.
  std::shared_ptr<Reply> offer(const Encoder& encoder, int number) {
    return offers.emplace_back(encoder.body(number), encoder.start_push(number)).second;
  }

  void offer_all(const Encoder& encoder, int from, int to) {
    for (int number = from; number < to; ++number) {
      wait(2s);
      await(offer(encoder, number));
    }
  }

  void push_copies(const Encoder& encoder, int number, OriginIndex copies) {
    for (OriginIndex origin = 0; origin < kOrigins; ++origin) {
      if (origin < copies) offer(encoder.at(origin), number);
      wait(10ms);
    }
  }

  void broadcast_copies(int from, int to, OriginIndex copies) {
    for (int number = from; number < to; ++number) {
      wait(2s);
      for (OriginIndex origin = 0; origin < copies; ++origin) EXPECT_EQ(a.at(origin).push(number), 200);
    }
  }

  static auto mixes() { return testing::ContainsRegex("a[0-9]+ (gap )*b|b[0-9]+ (gap )*a"); }

  // Plays with a second encoder that is another start, and with one that passes for the first's start.
  // Either way, a discontinuity parts their segments, and each has its sender's init segment.
  std::vector<Outcome> expect_unmixed(const std::function<void(const Encoder&)>& play) {
    std::vector<Outcome> outcomes;
    for (const Encoder& second : {b, odd}) {
      channel = fmt::format("play{}", plays_++);
      offers.clear();
      play(second);
      wait(5s);
      EXPECT_THAT(listed(0), testing::Not(mixes())) << channel;
      EXPECT_THAT(with_inits(), testing::Not(testing::ContainsRegex("a[0-9]+:b|b[0-9]+:a"))) << channel;
      judge_offers(second.label == odd.label);
      Outcome& outcome = outcomes.emplace_back(listed(0));
      for (const auto& [body, reply] : offers) outcome.last_reply[body[0]] = reply->response;
    }
    return outcomes;
  }

  static void expect_refusal(const http::Response& reply, const std::string& cause) {
    EXPECT_EQ(reply.status, 409);
    EXPECT_THAT(reply.body.view(), testing::HasSubstr(cause));
  }

  // A second encoder with a higher number takes over. Any other closes the run.
  void expect_first_stopped_after_one_segment(const std::function<void(const Encoder&)>& play) {
    const std::vector<Outcome> outcomes = expect_unmixed(play);
    const Outcome& two_starts = outcomes.front();
    if (is_appliance()) {
      EXPECT_EQ(two_starts.listed, "a0 | b0");
      expect_refusal(two_starts.last_reply.at('a'), "clause 2");
      expect_refusal(two_starts.last_reply.at('b'), "at the same time (ingest contract, clause 4)");
    } else {
      std::string all = "a0 |";
      for (const auto& [body, reply] : offers) all += body.starts_with('b') ? ' ' + body : "";
      EXPECT_EQ(two_starts.listed, all);
      expect_refusal(two_starts.last_reply.at('a'), "clause 6");
      EXPECT_EQ(two_starts.last_reply.at('b').status, 200);
    }
    const Outcome& one_start = outcomes.back();
    EXPECT_EQ(one_start.listed, "a0");
    for (const char sender : {'a', 'b'})
      expect_refusal(one_start.last_reply.at(sender),
                     "v0.ts has had two contents (ingest contract, clause 4)");
  }

  // The first process dies with its second playlist still on the way.
  void restart() {
    broadcast({a}, 0, 1);
    wait(2s);
    a.upload(1);
    wait(1s);
    broadcast({b}, 0, 1);
  }

  std::vector<std::pair<std::string, std::shared_ptr<Reply>>> offers;
  const Encoder odd{.rig = this, .content = "b", .window = 5};
  const Encoder w{.rig = this, .name = "w", .window = 5};

 private:
  // Each sender's segments are listed in order, with none left out between, and 200 is only for those. The
  // first's are listed until the second sends one, and at least one sender is refused in the end.
  void judge_offers(bool share_a_start) {
    SCOPED_TRACE(channel + ": " + listed(0));
    const std::string all = ' ' + listed(0) + ' ';
    EXPECT_THAT(all, testing::Not(testing::HasSubstr("gap")));
    std::map<char, std::size_t> last_at;
    std::map<char, int> last_status;
    for (const auto& [body, reply] : offers) {
      const std::size_t at = all.find(' ' + body + ' ');
      const bool is_listed = at != std::string::npos;
      const int status = last_status[body[0]] = reply->response.status;
      const bool inits_clash =
          share_a_start && reply->response.body.view().find("init.mp4 has had two") != std::string_view::npos;
      EXPECT_EQ(at, all.rfind(' ' + body + ' ')) << body;
      EXPECT_TRUE(is_listed || status > 200) << body;
      EXPECT_TRUE(is_listed || last_status.contains('b') || inits_clash) << body;
      if (!is_listed && !last_at.contains(body[0])) continue;
      EXPECT_LE(std::exchange(last_at[body[0]], at), at) << body;
    }
    EXPECT_TRUE(has_event() || share_a_start);
    EXPECT_THAT(last_status, testing::Contains(testing::Pair(testing::_, 409)));
  }

  int plays_ = 0;
};

TEST_P(TwoSenders, AreNotMixedWheneverTheSecondStarts) {
  for (const OriginIndex copies : {1, 3}) {
    for (Duration offset = 200ms; offset < 6s; offset += 300ms) {
      if (offset % 2s == 0s) continue;
      const int behind = static_cast<int>(offset / 2s);
      expect_unmixed([&](const Encoder& second) {
        for (int number = 0; number < 8; ++number) {
          if (number > behind) push_copies(second, number - behind - 1, copies);
          wait(2s - offset % 2s - 30ms);
          push_copies(a, number, copies);
          wait(offset % 2s - 30ms);
        }
      });
    }
  }
}

TEST_P(TwoSenders, AreNotMixedIfTheSecondTakesTheNumberThatIsDueFromTheClock) {
  a.first = 1'800'000'000;
  const auto play = [&](Encoder second) {
    second.first = a.first + 1;
    for (int index = 0; index < 3; ++index) {
      wait(1s);
      await(offer(a, a.first + index));
      wait(1s);
      offer(second, second.first + index);
    }
  };
  if (!is_appliance()) {
    expect_unmixed(play);
    return;
  }
  expect_unmixed([&](const Encoder& second) { play(second.as("@main").restarted("b")); });
  // Here its dates are a second ahead, and so go on from the first's.
  for (const Encoder& second : {b, odd}) {
    channel = fmt::format("ahead{}", second.label.size());
    play(second);
    wait(5s);
    EXPECT_KNOWN_ISSUE("gapless-restart-unseen", listed(0),
                       /*wanted=*/testing::Not(testing::HasSubstr("0 b")),
                       /*today=*/"a1800000000 b1800000001");
  }
}

// Shaka Packager and ffmpeg's dash muxer upload their init segments as they start.
TEST_P(TwoSenders, OneThatStartsWithinTheFirstSegmentDoesNotLendItsInitSegment) {
  for (const Duration offset : {400ms, 900ms, 1700ms}) {
    expect_unmixed([&](const Encoder& second) {
      send_init(a);
      wait(offset);
      send_init(second);
      for (int number = 0; number < 4; ++number) {
        wait(2s - offset);
        offer(with_init(a), number);
        wait(offset);
        offer(with_init(second), number);
      }
    });
  }
}

TEST_P(TwoSenders, AreNotMixedIfTheSecondOutlivesTheFirst) {
  for (const Duration phase : {300ms, 1200ms, 1900ms}) {
    expect_unmixed([&](const Encoder& second) {
      send_init(a);
      offer_all(with_init(a), 0, 8);
      send_init(second);
      for (int number = 0; number < 12; ++number) {
        wait(phase);
        offer(with_init(second), number);
        wait(2s - phase);
        await(offer(with_init(a), 8 + number));
      }
      offer_all(with_init(second), 12, 16);
    });
  }
}

TEST_P(TwoSenders, AreNotMixedIfTheSecondBeginsAgainAtAnotherOrigin) {
  expect_unmixed([&](const Encoder& second) {
    send_init(a);
    offer_all(mp4, 0, 3);
    send_init(second.at(1));
    for (int number = 0; number < 4; ++number) {
      wait(1s);
      offer(with_init(second).at(1), number);
      wait(1s);
      await(offer(mp4, number + 3));
    }
  });
}

TEST_P(TwoSenders, AreNotMixedIfTheSecondOnceUsesTheFirstsOrigin) {
  expect_first_stopped_after_one_segment([&](const Encoder& second) {
    for (int number = 0; number < 8; ++number) {
      wait(1400ms);
      offer(a, number);
      wait(600ms);
      offer(second.at(number == 3 ? 0 : 1), number);
    }
  });
}

TEST_P(TwoSenders, TheSecondsFileDoesNotStandForOneThatTheFirstHasLost) {
  expect_first_stopped_after_one_segment([&](const Encoder& second) {
    for (int number = 0; number < 7; ++number) {
      wait(1400ms);
      if (number != 3) a.upload(number);
      offers.emplace_back(a.body(number), start_put(a.path(), a.playlist(number)));
      wait(600ms);
      offer(second, number);
    }
  });
}

TEST_P(TwoSenders, AreNotMixedIfTheSecondStartsWithinTheFirstSegment) {
  expect_unmixed([&](const Encoder& second) {
    for (int number = 0; number < 8; ++number) {
      wait(1300ms);
      offer(a, number);
      wait(700ms);
      offer(second, number);
    }
  });
}

// The second is the quicker with the number that is due.
TEST_P(TwoSenders, AreNotMixedIfTheyAreInStep) {
  const auto play = [&](const Encoder& second) {
    broadcast({a}, 0, 3);
    wait(1980ms);
    second.start_push(3);
    wait(40ms);
    a.push(3);
    wait(5s);
    return listed(0);
  };
  EXPECT_THAT(play(b), testing::AllOf(testing::StartsWith("a0 a1 a2"), testing::Not(mixes())));
  channel = "one-start";
  EXPECT_KNOWN_ISSUE("unseen-breaches", play(odd), testing::Not(mixes()), "a0 a1 a2 b3");
}

TEST_P(TwoSenders, DoNotSwapFiles) {
  const auto play = [&](Encoder second) {
    broadcast({a}, 0, 3);
    second.first = 3;
    if (is_appliance()) second = second.as("@main").restarted("b");
    second.began -= 200ms;
    for (int number = 3; number < 5; ++number) {
      wait(1800ms);
      second.start_push(number);
      wait(200ms);
      EXPECT_EQ(a.push(number), 409);
    }
    wait(1800ms);
    second.list(5);
    wait(200ms);
    const auto reply = a.start_push(5);
    second.upload(5);
    wait(5s);
    const bool takes_over = second.label == b.label;
    EXPECT_EQ(listed(0), takes_over ? "a0 a1 a2 | b3 b4 b5" : "a0 a1 a2");
    const std::string closed_by = is_appliance() ? "two encoders" : "two lists of segments";
    expect_refusal(await(reply), takes_over ? "clause 6" : closed_by);
  };
  play(b);
  channel = "one-start";
  play(odd);
}

// The two are in step, and the first's playlist has overtaken its file. The next upload is either's.
TEST_P(TwoSenders, TheFirstsPlaylistDoesNotListTheSecondsFileThatFollowsIt) {
  for (const Encoder& second : {b, odd}) {
    const bool share_a_start = second.label == odd.label;
    for (const bool is_own : {true, false}) {
      channel = fmt::format("{}-{}", share_a_start ? "one" : "two", is_own ? "own" : "other");
      SCOPED_TRACE(channel);
      broadcast({a}, 0, 3);
      EXPECT_EQ(second.push(2), share_a_start ? 409 : 202);
      wait(2s);
      const auto reply = start_list(a, 3);
      (is_own ? a : second).upload(3);
      (is_own ? second : a).upload(3);
      wait(5s);
      EXPECT_EQ(listed(0), share_a_start ? "a0 a1 a2" : "a0 a1 a2 | b2");
      EXPECT_EQ(await(reply).status, share_a_start || is_appliance() ? 409 : 202);
    }
  }
}

TEST_P(TwoSenders, ThatAreInStepUnderOneNumberAreToldApartByTimestamps) {
  const auto media = [](int index, const std::string& payload) {
    return segments::ts_segment({{segments::Codec::kH264}, index * 2s, 2s, payload});
  };
  Encoder second = odd;
  a.window = second.window = 2;
  second.first = 3;
  a.bytes_of = [&](int number) { return media(number, "a"); };
  second.bytes_of = [&](int number) { return media(number - 3, "b"); };
  broadcast({a}, 0, 3);
  for (int number = 3; number < 9; ++number) {
    wait(1960ms);
    const bool is_quicker = number == 3 || number == 7;
    if (is_quicker) second.start_push(number);
    wait(20ms);
    EXPECT_EQ(a.push(number), 409) << number;
    wait(20ms);
    if (!is_quicker) second.start_push(number);
  }
  const timeline::Track& track = *event().tracks[0];
  for (int number = 0; number < 3; ++number)
    EXPECT_EQ(track.at(number).object.digest, Digest::of(a.body(number)));
  // At a fixed URL, a new list is a restart until the old one goes on.
  ASSERT_EQ(track.next, is_appliance() ? 4U : 3U);
  EXPECT_EQ(track.newest().breaks, is_appliance());
}

// One encoder lists only its newest segment, and its second is 150 ms early. In its twin, that is the first
// segment of another encoder, which has taken the next number from the clock.
TEST_P(TwoSenders, NoReceiverCanTellOneThatIsAloneWithTheRunsSecondNumber) {
  constexpr int kFirst = 1'800'000'000;
  std::vector<std::string> playlists;
  for (const bool is_another : {false, true}) {
    channel = is_another ? "two" : "one";
    a.first = kFirst;
    a.seconds = 1;
    a.window = is_another ? 5 : 1;
    Encoder next = a.holding("x");
    if (is_another) next.first = kFirst + 1;
    wait(1s);
    EXPECT_EQ(a.push(kFirst), 200);
    wait(850ms);
    EXPECT_EQ(next.push(kFirst + 1), 200);
    playlists.push_back(a.playlist(kFirst) + next.playlist(kFirst + 1));
    EXPECT_EQ(listed(0), "a1800000000 x1800000001");
  }
  EXPECT_EQ(playlists[0], playlists[1]);
}

TEST_P(TwoSenders, ARenditionsLateFirstSegmentIsNotTakenForARestarts) {
  put("master.m3u8",
      "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nw.m3u8\n");
  broadcast({a}, 0, 1);
  EXPECT_EQ(w.list(0), 202);
  wait(3s);
  EXPECT_EQ(w.push(0), 200);
  a.start_push(1);
  EXPECT_EQ(w.push(1), 200);
  EXPECT_EQ(listed(1), "w0 w1");
}

TEST_P(TwoSenders, APlaylistThatWasOvertakenDoesNotHoldARestartUp) {
  for (const bool is_overtaken : {false, true}) {
    channel = is_overtaken ? "proxied" : "direct";
    broadcast({a}, 0, 3);
    wait(1s);
    if (is_overtaken) a.list(1);
    wait(4s);
    EXPECT_EQ(await(b.start_push(0)).status, 200);
    EXPECT_EQ(listed(0), "a0 a1 a2 | b0");
  }
}

TEST_P(TwoSenders, ADeadProcesssEndMarkerDoesNotEndTheNext) {
  for (const Encoder& sender : {a, b}) {
    channel = sender.content;
    broadcast({a}, 0, 1);
    wait(1s);
    broadcast({b}, 0, 1);
    wait(1s);
    sender.end(0);
    wait(4s);
    EXPECT_EQ(static_cast<bool>(event().ended), channel == "b");
  }
}

TEST_P(TwoSenders, ADeadProcesssPlaylistDoesNotGiveTheNextSegmentsLength) {
  for (const Encoder& sender : {a, b}) {
    channel = sender.content;
    restart();
    wait(1900ms);
    put(sender.path(), sender.playlist(0, "#EXTINF:1.9,\nv1.ts\n"), 0, sender.label);
    b.upload(1);
    wait(10ms);
    EXPECT_EQ(listed(0), channel == "b" ? "a0 | b0 b1" : "a0 | b0");
    EXPECT_EQ(media_playlist(0).find("#EXTINF:1.9") != std::string::npos, channel == "b");
  }
}

TEST_P(TwoSenders, ADeadProcesssPlaylistIsNotOneThatIsAheadOfItsFile) {
  for (const Encoder& sender : {a, b}) {
    channel = sender.content;
    restart();
    wait(500ms);
    EXPECT_EQ(sender.list(1), channel == "b" ? 202 : 409);
  }
}

TEST_P(TwoSenders, ADeadProcesssPlaylistIsNoRetry) {
  for (const Encoder& sender : {a, b}) {
    channel = sender.content;
    a.upload(0);
    wait(3s);
    broadcast({b}, 0, 1);
    wait(700ms);
    // A lower number may be from a clock that was set back, and goes on air if it keeps sending.
    const int refusal = is_appliance() ? 409 : 503;
    EXPECT_EQ(sender.list(0), channel == "b" ? 202 : refusal);
    EXPECT_EQ(listed(0), "b0");
    wait(5min);
    EXPECT_EQ(listed(0), "b0");
  }
}

TEST_P(TwoSenders, ADeadProcesssFirstPlaylistDoesNotListARestartsFile) {
  const Encoder dead = a.holding("dead").as("@main.2");
  for (const Encoder& sender : {dead, b}) {
    channel = sender.content;
    broadcast({a}, 0, 1);
    wait(3s);
    dead.upload(0);
    wait(4s);
    const auto reply = start_put(sender.path(), sender.playlist(0), 0, sender.label);
    wait(100ms);
    b.upload(0);
    wait(1s);
    EXPECT_EQ(await(reply).status, channel == "b" ? 202 : 200);
    EXPECT_EQ(listed(0), "a0 | " + sender.body(0));
  }
}

// A playlist of the first process is held up until the second has begun, whose first playlist is of a
// rendition that the first never listed. The third process lasts.
TEST_P(TwoSenders, RenditionsThatACrashLoopHasPartedAreInStepAfterARestart) {
  constexpr int kClock = 1'800'000'000;
  put("master.m3u8",
      "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nw.m3u8\n");
  Encoder other = w.as("@main.2");
  a.window = b.window = other.window = 3;
  a.first = kClock;
  other.first = kClock + 17;
  a.start_push(kClock);
  for (int number = 1; number < 4; ++number) {
    wait(number < 3 ? 2s : 12s);
    start_put(a.path(), a.playlist(kClock + number));
  }
  wait(1s);
  start_put(other.path(), other.playlist(other.first), 0, other.label);
  wait(14s);
  b.first = other.first = kClock + 33;
  for (int number = 0; number < 25; ++number) {
    wait(2s);
    for (const Encoder& encoder : {b, other.as(b.label)}) encoder.start_push(b.first + number);
  }
  wait(1s);
  ASSERT_EQ(event().tracks.size(), 2U);
  EXPECT_EQ(event().tracks[0]->next, event().tracks[1]->next);
  EXPECT_THAT(listed(0), testing::EndsWith("b1800000057"));
  EXPECT_THAT(listed(1), testing::EndsWith("w1800000057"));
  EXPECT_EQ(event().tracks[0]->newest().placement.family, event().tracks[1]->newest().placement.family);
}

TEST_P(TwoSenders, ASegmentIsNotListedWithAKeyThatWasSentAfterItsPlaylist) {
  Encoder sealed = a;
  sealed.head = "#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"k.key\"\n";
  const auto connection = start_put("k.key", "own");
  wait(2s);
  sealed.list(0);
  wait(20ms);
  put("k.key", "next");
  wait(20ms);
  next_connection = connection;
  start_put("v0.ts", "a0");
  wait(1s);
  EXPECT_EQ(listed(0), "");
  EXPECT_EQ(sealed.push(1), 409);
}

TEST_P(TwoSenders, NoReceiverCanTellThatAPlaylistHasOvertakenACopyThatDiverges) {
  for (const bool diverges : {false, true}) {
    channel = diverges ? "diverges" : "lags";
    for (int number = 0; number < 2; ++number) {
      wait(2s);
      push_copies(a, number, 2);
    }
    EXPECT_EQ(a.at(2).push(0), 200);
    if (diverges) odd.at(2).upload(0);
    wait(1s);
    EXPECT_EQ(listed(0), "a0 a1");
  }
}

TEST_P(TwoSenders, ARestartAfterOneSegmentKeepsAFirstSegmentThatItsPlaylistOvertakes) {
  for (const Duration down : {100ms, 300ms, 700ms, 1500ms}) {
    channel = fmt::format("down{}", down / 1ms);
    put("master.m3u8",
        "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nw.m3u8\n");
    broadcast({a, w}, 0, 3);
    broadcast({b}, 0, 1);
    wait(2s + down);
    const Encoder c = a.holding("c").as("@main.6");
    const Encoder x = w.holding("x").as(c.label);
    EXPECT_EQ(x.list(0), 202) << channel;
    x.upload(0);
    EXPECT_EQ(c.push(0), 200) << channel;
    EXPECT_TRUE(broadcast({c, x}, 1, 3)) << channel;
    EXPECT_EQ(listed(0), "a0 a1 a2 | b0 | c0 c1 c2");
    EXPECT_EQ(listed(1), "w0 w1 w2 | b0 | x0 x1 x2");
  }
}

TEST_P(TwoSenders, APlaylistIsNotRefusedForAFileThatAnotherRenditionShowsToBeADeadProcesss) {
  for (const Encoder& encoder : {a, w}) encoder.upload(0);
  wait(2300ms);
  const Encoder x = w.holding("x").as(b.label);
  EXPECT_EQ(b.push(0), 200);
  EXPECT_EQ(x.list(0), 202);
  x.upload(0);
  EXPECT_EQ(listed(1), "x0");
}

TEST_P(TwoSenders, AShortFirstSegmentDoesNotMakeJitterARestart) {
  std::string playlist = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MAP:URI=\"init.mp4\"\n";
  put("init.mp4", "x");
  for (int number = 0; number < 3; ++number) {
    wait(number == 0 ? 400ms : 2500ms);
    put(fmt::format("{}.m4s", number), fmt::format("a{}", number));
    playlist += fmt::format("#EXTINF:{},\n{}.m4s\n", number == 0 ? 0.4 : 2, number);
    EXPECT_EQ(put("v.m3u8", playlist), 200) << number;
  }
  EXPECT_EQ(listed(0), "a0 a1 a2");
}

TEST_P(TwoSenders, NorDoesItMakeTheOtherRenditionsFirstSegmentOne) {
  put("master.m3u8",
      "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"en\",URI=\"en.m3u8\"\n#EXT-X-STREAM-INF:"
      "BANDWIDTH=1,AUDIO=\"a\"\nv.m3u8\n");
  std::string playlist = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n";
  for (int number = 0; number < 4; ++number) {
    wait(400ms);
    put(fmt::format("{}.aac", number), fmt::format("en{}", number));
    playlist += fmt::format("#EXTINF:{},\n{}.aac\n", number == 0 ? 0.4 : 2, number);
    start_put("en.m3u8", playlist);
    wait(1600ms);
    a.start_push(number);
  }
  wait(400ms);
  EXPECT_EQ(listed(0), "en0 en1 en2 en3");
  EXPECT_EQ(listed(1), "a0 a1 a2 a3");
}

TEST_P(TwoSenders, ARenditionOfTheNextStartDoesNotJoinTheRun) {
  put("master.m3u8",
      "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nw.m3u8\n");
  broadcast({a}, 0, 1);
  wait(2400ms);
  const http::Response reply = await(w.as(b.label).start_push(0));
  EXPECT_EQ(reply.status, 200);
  EXPECT_THAT(listed(1), testing::Not(testing::HasSubstr("a0 w0")));
  EXPECT_EQ(event().tracks.at(1)->newest().placement.discontinuity_sequence, 1U);
}

TEST_P(TwoSenders, ALaggingCopyThatGoesBackGetsNo200AheadOfItsFile) {
  broadcast_copies(0, 3, 2);
  EXPECT_EQ(a.at(2).push(0), 200);
  EXPECT_EQ(a.at(2).push(1), 200);
  wait(20ms);
  EXPECT_EQ(odd.at(2).list(1), 202);
  EXPECT_EQ(odd.at(2).list(0), 202);
}

TEST_P(TwoSenders, AShortOutageDoesNotMakeARestartWaitAWholeSegment) {
  broadcast({a}, 0, 3);
  wait(2500ms);
  publisher.stand_still(250ms);
  put("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n", 0, b.label);
  wait(600ms);
  b.start_push(0);
  wait(100ms);
  EXPECT_EQ(listed(0), "a0 a1 a2 | b0");
}

TEST_P(TwoSenders, NoReceiverCanTellThatACopyDivergesWithItsEndMarker) {
  for (const bool diverges : {false, true}) {
    channel = diverges ? "diverges" : "ends";
    broadcast_copies(0, 3, 3);
    wait(2s);
    EXPECT_EQ((diverges ? odd : a).end(2), 200);
    if (diverges) odd.upload(2);
    EXPECT_EQ(listed(0), "a0 a1 a2");
  }
}

INSTANTIATE_TEST_SUITE_P(, TwoSenders, both_forms(), form_name);

}  // namespace
}  // namespace tidewave::ingest
