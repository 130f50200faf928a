#include "base/codec.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "base/digest.h"
#include "base/time.h"

namespace tidewave::codec {
namespace {

enum class Colour : std::uint8_t { kRed, kBlue };
struct Nothing {};
struct Old {
  std::string name;
};
struct New {
  std::string name;
  int added = 7;
};
struct Everything {
  Digest digest;
  Duration span{};
  Colour colour = Colour::kRed;
  Bytes bytes;
  std::optional<Old> maybe;
  std::vector<std::variant<Nothing, Old, New>> choices;
  std::map<std::string, std::shared_ptr<const New>, std::less<>> shared;
};

TEST(Codec, RoundTripsEveryKindOfField) {
  const Everything sent{Digest::of("x"),
                        3s,
                        Colour::kBlue,
                        Bytes("raw"),
                        Old{"a"},
                        {Nothing{}, New{"b", 1}},
                        {{"key", std::make_shared<New>(New{"c", 2})}}};
  const auto got = decode<Everything>(encode(sent));
  ASSERT_TRUE(got);
  EXPECT_EQ(encode(*got), encode(sent));
  EXPECT_EQ(got->digest, sent.digest);
  EXPECT_EQ(got->shared.at("key")->added, 2);
}

TEST(Codec, AddedFieldsAreReadByOldAndNewPrograms) {
  EXPECT_EQ(decode<New>(encode(Old{"a"}))->added, 7);
  EXPECT_EQ(decode<Old>(encode(New{"a", 1}))->name, "a");
}

struct Start {
  int at = 0;

  TIDEWAVE_TAGS(Start, (1, at));
  static constexpr Tag kAlternativeTag = 1;
};
struct Pause {
  static constexpr Tag kAlternativeTag = 2;
};
struct Stop {
  static constexpr Tag kAlternativeTag = 5;
};
struct Before {
  std::string name;
  std::string dropped;
  std::variant<Start, Pause, Stop> what;

  TIDEWAVE_TAGS(Before, (1, name), (2, dropped), (4, what));
};
struct After {
  int added = 7;
  std::variant<Stop, Start> what;
  std::string renamed;

  TIDEWAVE_TAGS(After, (1, renamed), (3, added), (4, what));
};

TEST(Codec, TagsAreWhatIsWritten) {
  EXPECT_EQ(encode(After{1, Start{2}, "a"}),
            "\x0a\x01"
            "a"
            "\x18\x02\x22\x04\x0a\x02\x08\x04");
}

TEST(Codec, TaggedFieldsAndAlternativesMayBeRemovedAndReordered) {
  const After after = decode<After>(encode(Before{"a", "b", Start{3}})).value();
  EXPECT_EQ(after.renamed, "a");
  EXPECT_EQ(after.added, 7);
  EXPECT_EQ(std::get<Start>(after.what).at, 3);
  EXPECT_TRUE(std::holds_alternative<Stop>(decode<After>(encode(Before{.what = Stop{}}))->what));
  EXPECT_FALSE(decode<After>(encode(Before{.what = Pause{}})));
}

TEST(Codec, RefusesFieldsOutOfOrder) {
  EXPECT_FALSE(decode<Old>(encode(Old{"a"}) + encode(Old{"b"})));
  EXPECT_FALSE(decode<After>(encode(After{}) + encode(Old{"b"})));
}

// The long field is of pages that are never touched.
TEST(Codec, AFieldMayBeLongerThanFourGibibytes) {
  struct Pair {
    Old first;
    Old second;
  };
  constexpr std::uint64_t kLength = (std::uint64_t{4} << 30) + 5;
  std::string inner = encode(Old{"a"});
  detail::write_length(inner, 2, kLength);
  std::string head;
  detail::write_length(head, 1, inner.size() + kLength);
  head += inner;
  std::string tail;
  detail::write_field(tail, 2, Old{"b"});

  const std::size_t size = head.size() + kLength + tail.size();
  void* pages =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  ASSERT_NE(pages, MAP_FAILED);
  char* bytes = static_cast<char*>(pages);
  std::ranges::copy(head, bytes);
  std::ranges::copy(tail, bytes + size - tail.size());
  const auto got = decode<Pair>({bytes, size});
  munmap(pages, size);
  ASSERT_TRUE(got) << got.error().message;
  EXPECT_EQ(got->first.name + got->second.name, "ab");
}

TEST(Codec, RefusesMalformedBytes) {
  struct Wide {
    std::uint64_t value;
  };
  struct Narrow {
    std::uint8_t value;
  };
  EXPECT_FALSE(decode<Old>("\x0a\xff\xff\xff\x7f"));
  EXPECT_FALSE(decode<Old>("\x0a\x81\x80\x80\x80\x10x"));  // Its length is 1 in 32 bits.
  EXPECT_FALSE(decode<Old>(encode(Old{"a"}) + "x"));
  EXPECT_FALSE(decode<Old>(encode(Wide{5})));
  EXPECT_FALSE(decode<Narrow>(encode(Wide{256})));
  EXPECT_FALSE(decode<std::variant<Old>>(encode(std::variant<Old, New>(New{}))));
}

}  // namespace
}  // namespace tidewave::codec
