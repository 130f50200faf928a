// Keys and init segments that are replaced under their name. That closes the run.
#include <gmock/gmock.h>

#include "base/text.h"
#include "support/encrypted.h"
#include "support/ingest_rig.h"
#include "support/known_issue.h"

namespace tidewave::ingest {
namespace {

// The parameter is the URL's label.
class KeyChanges : public testing::TestWithParam<std::string>, public Rig {
 protected:
  static std::string key(int number) { return fmt::format("{:16}", fmt::format("k{}", number)); }
  void put_key(int number, OriginIndex origin = 0) { put("k.key", key(number), origin, GetParam()); }

  // Such as "v0:k0 v1:k1".
  std::string pairs() const {
    std::map<Digest, int> numbers;
    for (int number = 0; number < 100; ++number) numbers[Digest::of(encoder.body(number))] = number;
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
  const Encoder encoder{
      .rig = this,
      .head = "#EXT-X-KEY:METHOD=AES-128,URI=\"k.key\"\n",
      .label = GetParam(),
      .bytes_of = [this](int number) { return sealed(fmt::format("{:188}", number), key(key_of(number))); }};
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
  put("k.key", "0123456789abcdef", 0, GetParam());
  wait(2s);
  put(encoder.segment_path(0), sealed(std::string(188, 'G'), "another key, too"), 0, GetParam());
  const http::Response response = await(start_put(encoder.path(), encoder.playlist(0), 0, GetParam()));
  EXPECT_EQ(response.status, 412);
  EXPECT_THAT(std::string(response.body.view()), testing::HasSubstr("v0.ts is opened by no upload of k.key"));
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

    put("next.key", key(1), 0, GetParam());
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

INSTANTIATE_TEST_SUITE_P(, KeyChanges, testing::Values("@main.1"));

}  // namespace
}  // namespace tidewave::ingest
