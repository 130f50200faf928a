// Keys and init segments that are replaced. Under one name that closes the run. Under new names it costs
// nothing.
#include <gmock/gmock.h>

#include "base/text.h"
#include "support/encrypted.h"
#include "support/ingest_rig.h"
#include "support/known_issue.h"
#include "support/url_forms.h"

namespace tidewave::ingest {
namespace {

class KeyChanges : public InBothForms {
 protected:
  static constexpr int kMostSegments = 100;

  static std::string key(int number) { return fmt::format("{:16}", fmt::format("k{}", number)); }
  void put_key(int number, OriginIndex origin = 0) { put("k.key", key(number), origin); }

  // Such as "v0:k0 v1:k1".
  std::string pairs() const {
    std::map<Digest, int> numbers;
    for (int number = 0; number < kMostSegments; ++number) numbers[Digest::of(encoder.body(number))] = number;
    std::vector<std::string> all;
    for (Number number = 0; number < event().tracks[0]->next; ++number) {
      const timeline::Slot& slot = event().tracks[0]->at(number);
      slot.decoding->for_each_object([&](const timeline::Object& shared) {
        all.push_back(fmt::format("v{}:{}", numbers.at(slot.object.digest),
                                  trim(publisher.contents.at(shared.digest))));
      });
    }
    return fmt::format("{}", fmt::join(all, " "));
  }

  void change_key_every(int segments) {
    key_of = [segments](int number) { return number / segments; };
  }

  static std::string expected(int count, int key_life) {
    std::vector<std::string> all(count);
    for (int number = 0; number < count; ++number)
      all[number] = fmt::format("v{}:k{}", number, number / key_life);
    return fmt::format("{}", fmt::join(all, " "));
  }

  std::function<int(int)> key_of = [](int) { return 0; };
  Encoder encoder{
      .rig = this, .head = "#EXT-X-KEY:METHOD=AES-128,URI=\"k.key\"\n", .bytes_of = [this](int number) {
        return sealed(fmt::format("{:188}", number), key(key_of(number)));
      }};
};

TEST_P(KeyChanges, ASegmentThatOneCopyLostIsNotGivenThatCopysNextKey) {
  change_key_every(3);
  for (const OriginIndex origin : {0, 1}) put_key(0, origin);
  broadcast({encoder, encoder.at(1)}, 0, 2);
  wait(2s);
  put_key(1);
  wait(200ms);
  EXPECT_EQ(encoder.at(1).push(2), 409);
  EXPECT_EQ(pairs(), expected(2, 3));
}

TEST_P(KeyChanges, ASegmentWhoseKeyHasReachedNoOriginIsRefused) {
  change_key_every(2);
  put_key(0);
  broadcast({encoder}, 0, 2);
  wait(2s);
  EXPECT_EQ(encoder.push(2), 412);
  EXPECT_EQ(pairs(), expected(2, 2));
}

TEST_P(KeyChanges, AFirstSegmentThatItsKeyDoesNotOpenIsRefusedForThatReason) {
  put("k.key", "0123456789abcdef");
  wait(2s);
  put(encoder.segment_path(0), sealed(std::string(188, 'G'), "another key, too"));
  const http::Response response = await(start_put(encoder.path(), encoder.playlist(0)));
  EXPECT_EQ(response.status, 412);
  EXPECT_THAT(std::string(response.body.view()),
              testing::ContainsRegex("v0.ts is opened by no upload of ([0-9]+_)?k.key"));
  EXPECT_FALSE(has_event());
}

TEST_P(KeyChanges, ACopyThatHasDivergedDoesNotLendItsKey) {
  for (const OriginIndex origin : kEveryOrigin) put_key(0, origin);
  broadcast({encoder, encoder.at(1), encoder.at(2)}, 0, 2);
  for (int number = 2; number < 6; ++number) {
    wait(2s);
    for (const OriginIndex origin : {0, 1}) encoder.at(origin).push(number);
    Encoder odd = encoder.at(2).holding("odd");
    odd.bytes_of = nullptr;
    odd.start_push(number);
    if (number == 3) put_key(1, 2);
  }
  EXPECT_EQ(pairs(), expected(6, 6));
}

TEST_P(KeyChanges, AReplacementClosesTheRun) {
  for (const std::string tag :
       {"#EXT-X-MAP:URI=", "#EXT-X-KEY:METHOD=SAMPLE-AES,URI=", "#EXT-X-KEY:METHOD=AES-128,URI="}) {
    channel = std::to_string(tag.size());
    Encoder other = encoder;
    other.head = tag + "\"k.key\"\n";
    put_key(0);
    broadcast({other}, 0, 2);
    put_key(1);
    wait(2s);
    const http::Response reply = await(other.start_push(2));
    EXPECT_EQ(reply.status, 409);
    const auto says_why = testing::AllOf(testing::HasSubstr("k.key has had two contents"),
                                         testing::HasSubstr("clause 4"), testing::HasSubstr("tidewave push"));
    EXPECT_THAT(reply.body.view(), says_why);
    NodeStatus status;
    gateways[0]->add_problems(status);
    EXPECT_THAT(status.problems, testing::Contains(testing::Field(&Problem::text, says_why)));

    put("next.key", key(1));
    other.head = tag + "\"next.key\"\n";
    broadcast({other}, 3, 5);
    EXPECT_EQ(pairs(), "v0:k0 v1:k0");
  }
}

// Its twin: the packager keeps its init segment, and sends these very requests.
TEST_P(KeyChanges, ASegmentIsNotGivenAnInitSegmentWhoseReplacementReachedNoOrigin) {
  Encoder mp4 = encoder;
  mp4.head = "#EXT-X-MAP:URI=\"k.key\"\n";
  put_key(0);
  broadcast({mp4}, 0, 3);
  EXPECT_KNOWN_ISSUE("replacement-never-came", pairs(), /*wanted=*/expected(2, 2), /*today=*/expected(3, 3));
}

// Each key has a name of its own. The same steps are then played with all keys under one name.
class NewKeys : public KeyChanges {
 protected:
  void in_both_namings(const std::function<void()>& play) {
    for (const bool one_name : {false, true}) {
      has_one_name = one_name;
      channel = one_name ? "one" : "own";
      sent_keys.clear();
      new_key_every(kMostSegments);
      play();
    }
  }

  bool is_replaced() const { return has_one_name && sent_keys.size() > 1; }
  void expect_taken(int status) const { EXPECT_EQ(status, is_replaced() ? 409 : 200); }

  // Under one name the run is closed, and each segment that was listed before has its own key.
  void expect_pairs(const testing::Matcher<std::string>& under_new_names) {
    const std::string all = has_event() ? pairs() : "";
    for (std::string_view rest = all; !rest.empty();) {
      const std::string pair(take_until(rest, ' '));
      const int number = std::stoi(pair.substr(1));
      EXPECT_EQ(pair, fmt::format("v{}:k{}", number, key_of(number)));
    }
    if (has_one_name) {
      EXPECT_EQ(encoder.push(0), 409);
    } else {
      EXPECT_THAT(all, under_new_names);
    }
  }

  std::string key_path(int number) const { return has_one_name ? "k.key" : fmt::format("k{}.key", number); }

  void put_new_key(int number, OriginIndex origin = 0) {
    sent_keys.insert(number);
    put(key_path(number), key(number), origin);
  }

  void new_key_every(int segments) {
    change_key_every(segments);
    name_keys();
  }
  void use_keys(const std::vector<int>& keys) {
    key_of = [keys](int number) { return keys[number % keys.size()]; };
    name_keys();
  }
  void name_keys() {
    encoder.head.clear();
    for (int number = 0; number < kMostSegments; ++number)
      encoder.tags[number] = fmt::format("#EXT-X-KEY:METHOD=AES-128,URI=\"{}\"", key_path(key_of(number)));
  }

  void step(OriginIndex origin, int number, int key_life) {
    if (number % key_life == 0) put_new_key(number / key_life, origin);
    encoder.at(origin).push(number);
  }

  bool has_one_name = false;
  std::set<int> sent_keys;
};

TEST_P(NewKeys, TheNextKeyMayFollowThePlaylistAtOnce) {
  in_both_namings([&] {
    new_key_every(1);
    put_new_key(0);
    for (int number = 0; number < 6; ++number) {
      wait(2s);
      publisher.store_time = 100ms;
      const auto reply = encoder.start_push(number);
      publisher.store_time = 1ms;
      wait(number % 2 * 10ms);
      put_new_key(number + 1);
      expect_taken(await(reply).status);
    }
    expect_pairs(expected(6, 1));
  });
}

TEST_P(NewKeys, ACopyThatLagsBringsNoOldKeyBack) {
  in_both_namings([&] {
    for (const auto& [lag, key_life] : {std::pair{4, 3}, {61, 2}}) {
      channel = fmt::format("{}-{}", channel, lag);
      new_key_every(key_life);
      for (int number = 0; number < 100; ++number) {
        wait(1s);
        if (number >= lag) step(1, number - lag, key_life);
        wait(1s);
        step(0, number, key_life);
      }
      expect_pairs(expected(100, key_life));
    }
  });
}

TEST_P(NewKeys, AKeyThatOneCopyLostIsTakenFromAnother) {
  in_both_namings([&] {
    new_key_every(2);
    for (int number = 0; number < 6; ++number) {
      wait(2s);
      if (number % 2 == 0) put_new_key(number / 2, 1);
      if (number == 0) put_new_key(0, 0);
      for (const OriginIndex origin : {0, 1}) encoder.at(origin).push(number);
    }
    expect_pairs(expected(6, 2));
  });
}

TEST_P(NewKeys, APackagerThatRoamsMayGoBackToAnEarlierKey) {
  in_both_namings([&] {
    use_keys({0, 0, 0, 1, 0, 2, 1});
    int number = 0;
    for (const int key : {0, 0, 0, 1, 0, 2, 1}) {
      wait(2s);
      put_new_key(key, (number + 1) % 3);
      expect_taken(encoder.at(number % 3).push(number));
      ++number;
    }
    expect_pairs("v0:k0 v1:k0 v2:k0 v3:k1 v4:k0 v5:k2 v6:k1");
  });
}

TEST_P(NewKeys, ASegmentHasItsOwnKeyThoughItsPlaylistWasLostAndTheKeyChanged) {
  in_both_namings([&] {
    new_key_every(3);
    put_new_key(0);
    broadcast({encoder}, 0, 2);
    wait(2s);
    encoder.upload(2);
    wait(200ms);
    put_new_key(1);
    wait(1800ms);
    expect_taken(encoder.push(3));
    expect_pairs("v0:k0 v1:k0 v2:k0 v3:k1");
  });
}

TEST_P(NewKeys, ALostPlaylistCostsNothingWhileTheKeyStays) {
  in_both_namings([&] {
    new_key_every(2);
    put_new_key(0);
    broadcast({encoder}, 0, 2);
    put_new_key(1);
    wait(2s);
    encoder.upload(2);
    wait(2s);
    expect_taken(encoder.push(3));
    expect_pairs(expected(4, 2));
  });
}

TEST_P(NewKeys, ARoamersKeyMayGoToAnOriginThatHasHadNoPlaylist) {
  in_both_namings([&] {
    new_key_every(2);
    put_new_key(0);
    broadcast({encoder}, 0, 2);
    wait(2s);
    put_new_key(1, 2);
    encoder.at(1).upload(2);
    expect_taken(encoder.list(2));
    expect_pairs(expected(3, 2));
  });
}

TEST_P(NewKeys, AnOriginThatHasHadNoPlaylistBringsNoOlderUploadBack) {
  in_both_namings([&] {
    use_keys({0, 1, 0});
    int number = 0;
    for (const auto& [key, origin] : {std::pair{0, 0}, {1, 1}, {0, 0}}) {
      wait(2s);
      put_new_key(key, origin);
      encoder.at(origin).upload(number);
      expect_taken(encoder.list(number++));
    }
    expect_pairs("v0:k0 v1:k1 v2:k0");
  });
}

TEST_P(NewKeys, ACopyThatLagsDoesNotPutAKeyThatTheOtherLostAfterNewerOnes) {
  in_both_namings([&] {
    new_key_every(2);
    for (int number = 0; number < 12; ++number) {
      wait(1s);
      if (number >= 5) step(1, number - 5, 2);
      wait(1s);
      if (number % 2 == 0 && number != 2) put_new_key(number / 2);
      encoder.push(number);
    }
    expect_pairs(testing::EndsWith("v4:k2 v5:k2 v6:k3 v7:k3 v8:k4 v9:k4 v10:k5 v11:k5"));
  });
}

TEST_P(NewKeys, ASegmentThatOnlyALaggingCopyHasIsNotGivenTheNextKey) {
  in_both_namings([&] {
    new_key_every(3);
    for (int number = 0; number < 8; ++number) {
      wait(1s);
      if (number >= 2) step(1, number - 2, 3);
      wait(1s);
      if (number % 3 == 0) put_new_key(number / 3);
      if (number != 2) encoder.start_push(number);
    }
    wait(5s);
    expect_pairs(testing::EndsWith("v3:k1 v4:k1 v5:k1 v6:k2 v7:k2"));
  });
}

TEST_P(NewKeys, ASegmentHasItsOwnKeyThoughItsPlaylistWasLostAndTheKeyChangedAndChangedBack) {
  in_both_namings([&] {
    put_new_key(0);
    broadcast({encoder}, 0, 2);
    wait(2s);
    encoder.upload(2);
    put_new_key(1);
    wait(2s);
    put_new_key(0);
    expect_taken(encoder.push(3));
    expect_pairs("v0:k0 v1:k0 v2:k0 v3:k0");
  });
}

INSTANTIATE_TEST_SUITE_P(, NewKeys, both_forms(), form_name);
INSTANTIATE_TEST_SUITE_P(, KeyChanges, both_forms(), form_name);

}  // namespace
}  // namespace tidewave::ingest
