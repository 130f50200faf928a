// Random broadcasts whose key or init segment changes, while requests lag, roam or are lost. Under new names
// that costs nothing. Under one name it must close the run, and its packager must hear why.
//
// TIDEWAVE_FIRST_SEED and TIDEWAVE_SEEDS choose the seeds. TIDEWAVE_TRACE=1 tells each broadcast's story.
#include <gmock/gmock.h>

#include "ingest/limits.h"
#include "support/dice.h"
#include "support/encrypted.h"
#include "support/ingest_rig.h"
#include "support/seeds.h"
#include "support/url_forms.h"

namespace tidewave::ingest {
namespace {

enum class Way : std::uint8_t { kOneOrigin, kCopies, kRoaming, kFailingOver };
constexpr std::array<std::string_view, 4> kWayNames = {"one_origin", "copies", "roaming", "failing_over"};
// Of the packager. With one for each copy, all go to the same origin.
enum class Addresses : std::uint8_t { kOne, kPool, kOneForEachCopy };
constexpr int kSegments = 16;

struct Findings {
  int wrong = 0;
  int twins = 0;  // Wrong, but the same requests can come from a broadcast in which it is right.
  int listable = 0;
  int refused = 0;
  bool is_untold = false;  // The packager broke the contract, and no reply says so.
};

class Rotation {
 public:
  Rotation(std::uint64_t seed, Way way, bool has_one_name, bool is_lossy, UrlForm form = UrlForm::kNumbered)
      : roll_(seed, "rotation"), way_(way), has_one_name_(has_one_name) {
    if (form == UrlForm::kAppliance) send_as_appliance(rig_);
    for (int number = 0, turn = 0, left = 1 + roll_.below(4); number < kSegments; ++number) {
      if (left-- == 0) std::tie(turn, left) = std::tuple(turn + 1, roll_.below(4));
      turns_.push_back(turn);
    }
    for (int copy = 0, copies = way == Way::kCopies ? 2 + roll_.below(2) : 1; copy < copies; ++copy)
      plan(copy, is_lossy);
    std::ranges::stable_sort(requests_, {}, &Request::at);
  }

  Findings play(Addresses addresses = Addresses::kOne) {
    const bool shares_origin = addresses == Addresses::kOneForEachCopy;
    for (const Request& each : requests_) {
      rig_.wait(each.at - rig_.world.elapsed());
      if (addresses != Addresses::kOne)
        rig_.client =
            IpAddress::from_bytes(fmt::format("{:4}", shares_origin ? each.origin : roll_.below(8)));
      replies_.push_back(rig_.start_put(each.path, each.body, shares_origin ? 0 : each.origin));
      story += fmt::format("{} o{} {}\n", each.at / 1ms, each.origin, each.what);
      came_.try_emplace(each.what, each.at);
    }
    rig_.wait(10s);
    Findings found;
    std::set<int> listed;
    for (Number at = rig_.has_event() ? rig_.event().tracks[0]->first : 0;
         rig_.has_event() && at < rig_.event().tracks[0]->next; ++at) {
      const timeline::Slot& slot = rig_.event().tracks[0]->at(at);
      if (slot.kind != timeline::Slot::Kind::kSegment) continue;
      int number = 0;
      while (Digest::of(segment(number)) != slot.object.digest) ++number;
      listed.insert(number);
      slot.decoding->for_each_object([&](const timeline::Object& object) {
        const std::string& given = rig_.publisher.contents.at(object.digest);
        story +=
            fmt::format("segment {} of turn {} at {}: {}\n", number, turns_[number], slot.added / 1ms, given);
        if (given == content(turns_[number])) return;
        const Duration whole = std::max(came("segment", number), listed_at(number));
        const bool had_come = came("turn", turns_[number]) < whole;
        ++(had_come || is_sealed_ ? found.wrong : found.twins);
      });
    }
    const Duration wait_for_copies = way_ == Way::kCopies ? kDoubt : 0s;
    Duration replaced = kNever;
    for (int turn = 1; turn <= turns_.back(); ++turn) replaced = std::min(replaced, came("turn", turn));
    for (int number = 0; number < kSegments; ++number) {
      if (std::max({came("segment", number), came("playlist", number), came("turn", turns_[number])}) ==
              kNever ||
          (has_one_name_ && (turns_[number] > 0 ||
                             std::max({came("segment", number), came("playlist", number), came("turn", 0)}) +
                                     wait_for_copies >=
                                 replaced)))
        continue;
      ++found.listable;
      found.refused += listed.contains(number) ? 0 : 1;
    }
    found.is_untold = has_one_name_ && std::ranges::none_of(replies_, [](const auto& reply) {
                        return reply->response.body.view().find("clause 4") != std::string_view::npos;
                      });
    return found;
  }

  std::string story;

 private:
  struct Request {
    Duration at{};
    OriginIndex origin = 0;
    std::string path, body, what;
  };

  std::string name(int turn) const { return has_one_name_ ? "shared" : fmt::format("shared{}", turn); }
  Duration listed_at(int number) const {
    return std::min({came("playlist", number), came("playlist", number + 1), came("playlist", number + 2)});
  }
  Duration came(std::string_view kind, int number) const {
    const Duration* at = find_note(came_, fmt::format("{} {}", kind, number));
    return at == nullptr ? kNever : *at;
  }
  std::string content(int turn) const { return fmt::format("content {:8}", alternates_ ? turn % 2 : turn); }
  std::string segment(int number) const {
    const std::string plain = fmt::format("segment {}", number);
    return is_sealed_ ? sealed(fmt::format("{:188}", plain), content(turns_[number])) : plain;
  }

  void plan(int copy, bool is_lossy) {
    const Duration lag = copy == 0 || roll_.percent(50) ? roll_.between(0s, 300ms) : roll_.between(0s, 12s);
    const int loss = is_lossy && roll_.percent(70) ? 15 : 0;
    Encoder encoder;
    for (int number = 0; number < kSegments; ++number) {
      encoder.tags[number] = fmt::format("#EXT-X-{}URI=\"{}\"",
                                         is_sealed_ ? "KEY:METHOD=AES-128," : "MAP:", name(turns_[number]));
    }
    auto origin = static_cast<OriginIndex>(copy);
    const auto send = [&](Duration at, std::string path, std::string body, std::string_view kind,
                          int number) {
      if (way_ == Way::kRoaming || (way_ == Way::kFailingOver && roll_.percent(10))) origin = roll_.below(3);
      if (roll_.percent(loss)) return;
      requests_.push_back(
          {at + lag, origin, std::move(path), std::move(body), fmt::format("{} {}", kind, number)});
    };
    for (int number = 0; number < kSegments; ++number) {
      const Duration made = 2s * (number + 1) + 200ms;
      if (number == 0 || turns_[number] != turns_[number - 1])
        send(made + sent_at_, name(turns_[number]), content(turns_[number]), "turn", turns_[number]);
      send(made, encoder.segment_path(number), segment(number), "segment", number);
      send(made + 40ms, encoder.path(), encoder.playlist(number), "playlist", number);
    }
  }

  Dice roll_;
  const Way way_;
  const bool has_one_name_;
  const bool is_sealed_ = roll_.percent(25);
  const bool alternates_ = roll_.percent(30);
  // Just after the last playlist, just before its segment, or just after that.
  const Duration sent_at_ = roll_.among<Duration>({-1940ms, -20ms, 20ms});
  std::vector<int> turns_;  // Of each segment.
  std::vector<Request> requests_;
  Table<Duration> came_;
  Rig rig_;
  std::vector<std::shared_ptr<Rig::Reply>> replies_;
};

class Rotations : public testing::TestWithParam<std::tuple<Way, bool, bool, UrlForm>> {};

TEST_P(Rotations, ListEachSegmentWithItsOwnContentOrNotAtAll) {
  const auto [way, has_one_name, is_lossy, form] = GetParam();
  Findings all;
  for (const std::uint64_t seed : seeds(100)) {
    Rotation rotation(seed, way, has_one_name, is_lossy, form);
    const Findings found = rotation.play();
    if (std::getenv("TIDEWAVE_TRACE") != nullptr) fmt::print("{}", rotation.story);
    EXPECT_EQ(found.wrong, 0) << "seed " << seed;
    EXPECT_FALSE(found.is_untold && !is_lossy) << "seed " << seed;
    all = {all.wrong + (found.wrong > 0), all.twins + (found.twins > 0), all.listable + found.listable,
           all.refused + found.refused};
  }
  fmt::print("total: wrong {} twins {} listable {} refused {}\n", all.wrong, all.twins, all.listable,
             all.refused);
  const bool keeps_to_its_origins = way == Way::kOneOrigin || (way == Way::kCopies && !is_lossy);
  if (!is_lossy || !has_one_name) {
    EXPECT_EQ(all.twins, 0);
  }
  EXPECT_LE(all.refused, keeps_to_its_origins ? 0 : all.listable / (way == Way::kCopies ? 15 : 100));
}

TEST(AddressesOfCopies, DoNotCountInAPool) {
  Findings all;
  for (const std::uint64_t seed : seeds(40)) {
    const Findings found = Rotation(seed, Way::kCopies, true, false).play(Addresses::kPool);
    EXPECT_EQ(found.wrong + found.twins, 0) << "seed " << seed;
    all.listable += found.listable;
    all.refused += found.refused;
  }
  fmt::print("total: listable {} refused {}\n", all.listable, all.refused);
  EXPECT_LE(all.refused, all.listable / 50);
}

TEST(AddressesOfCopies, DoNotCountBeforeThePoolHasShown) {
  const Findings found = Rotation(100, Way::kCopies, true, false).play(Addresses::kPool);
  EXPECT_EQ(found.refused, 0);
}

TEST(AddressesOfCopies, DoNotCountInAPoolUnderNewNames) {
  for (const auto& [way, form] : {std::pair{Way::kOneOrigin, UrlForm::kNumbered},
                                  {Way::kCopies, UrlForm::kNumbered},
                                  {Way::kOneOrigin, UrlForm::kAppliance},
                                  {Way::kCopies, UrlForm::kAppliance}}) {
    Findings all;
    for (const std::uint64_t seed : seeds(60)) {
      const Findings found = Rotation(seed, way, false, false, form).play(Addresses::kPool);
      EXPECT_EQ(found.wrong + found.twins, 0) << "seed " << seed;
      all.listable += found.listable;
      all.refused += found.refused;
    }
    fmt::print("total: listable {} refused {}\n", all.listable, all.refused);
    EXPECT_LE(all.refused, all.listable / 50);
  }
}

TEST(AddressesOfCopies, TellThemApartAtOneOrigin) {
  for (const std::uint64_t seed : seeds(100))
    EXPECT_EQ(Rotation(seed, Way::kCopies, true, true).play(Addresses::kOneForEachCopy).wrong, 0) << seed;
}

// Each kind is too rare for the sweep above to meet it.
TEST(RareRotations, ListEachSegmentWithItsOwnContentOrNotAtAll) {
  for (const auto& [kind, seed] : {
           std::pair{"one copy has lost its first segment, and the other its first playlist", 301817},
           {"one has lost two segments, and the other two playlists", 506622},
           {"a key fails to open a segment, before any has opened one", 303820},
           {"only the second key has come when the first segments are listed", 301121},
           {"a copy that lags brings a change that the other has lost", 301282},
           {"a copy that is a moment behind has lost a playlist", 411385},
           {"a copy that lags is first heard with the first content", 300176},
           {"that content is then given to the first segment", 403050},
           {"the copy then loses its playlists", 405073},
           {"the other had lost that content", 408604},
           {"that content is not known to be old, and its copy is silent for some segments", 602165},
           {"a segment comes after a later one has been listed", 300918},
           {"the first copy has replaced the content before any playlist has come", 408078},
           {"only a copy that has listed nothing brings the second content", 651000561},
           {"that copy has brought the segment too", 651003798},
           {"a lagging copy's first playlist is decided after the other's next", 77000191},
           {"so it is with a content that never comes back", 77000446},
           {"a lagging copy's first upload hides a change just after a segment", 77002077},
       }) {
    for (const bool has_one_name : {true, false})
      EXPECT_EQ(Rotation(seed, Way::kCopies, has_one_name, true).play().wrong, 0) << kind;
  }
}

// The copy that is ahead has lost its first segment and playlists, and replaced the content.
TEST(RareRotations, ACopyThatLagsIsNotGivenTheContentOfOneThatHasListedNothing) {
  for (const int seed : {413286, 513905}) {
    EXPECT_EQ(Rotation(seed, Way::kCopies, true, true).play().wrong, 0) << seed;
    EXPECT_EQ(Rotation(seed, Way::kCopies, false, true).play().wrong, 0) << seed;
  }
}

// Its first three playlists are lost, and its first two contents come to different origins.
TEST(RareRotations, AFirstSegmentOfAPackagerThatRoamsIsNotGivenAContentThatWasReplaced) {
  EXPECT_EQ(Rotation(81001363, Way::kRoaming, true, true).play().wrong, 0);
}

INSTANTIATE_TEST_SUITE_P(, Rotations,
                         testing::Combine(testing::Values(Way::kOneOrigin, Way::kCopies, Way::kRoaming,
                                                          Way::kFailingOver),
                                          testing::Bool(), testing::Bool(), both_forms()),
                         [](const auto& info) {
                           return fmt::format(
                               "{}_{}_{}{}", kWayNames.at(static_cast<int>(std::get<0>(info.param))),
                               std::get<1>(info.param) ? "one_name" : "new_names",
                               std::get<2>(info.param) ? "lossy" : "healthy",
                               std::get<3>(info.param) == UrlForm::kAppliance ? "_appliance" : "");
                         });

}  // namespace
}  // namespace tidewave::ingest
