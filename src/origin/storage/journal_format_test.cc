#include "origin/storage/journal_format.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace tidewave::origin {
namespace {

const JournalHeader kHeader{.cluster_id = "harbor", .origin = "origin-0"};

// Frame i + 2 commits entries[i], and has accepted position i + 1.
struct Written {
  explicit Written(const std::vector<std::string>& entries) {
    for (const std::string& entry : entries) {
      last_frame = file.size();
      file += encode_update({{Bytes(entry)}, {.vote = {.accepted = ends.size()}}});
      ends.push_back(file.size());
    }
  }

  std::string file = encode_journal(kHeader, {.snapshot = Bytes("snapshot")});
  std::vector<std::size_t> ends{file.size()};
  std::size_t last_frame = 0;
};

rc::Gen<std::vector<std::string>> some_entries() {
  return rc::gen::nonEmpty<std::vector<std::string>>();
}

RC_GTEST_PROP(JournalFormat, ACutFileKeepsEveryWholeFrame, ()) {
  const auto entries = *some_entries();
  const Written written(entries);
  const std::size_t cut = *rc::gen::inRange(written.ends.front(), written.file.size() + 1);
  const std::size_t kept = std::ranges::upper_bound(written.ends, cut) - written.ends.begin() - 1;

  const JournalContent content = decode_journal(written.file.substr(0, cut), kHeader).value();
  RC_ASSERT(content.whole);
  RC_ASSERT(content.hard_state.vote.accepted == kept);
  RC_ASSERT(content.committed.size() == kept);
  for (std::size_t at = 0; at < kept; ++at)
    RC_ASSERT(std::string(content.committed[at].view()) == entries[at]);
}

RC_GTEST_PROP(JournalFormat, AFlippedBitIsNeverReadAsDataNorAsAnotherCluster, ()) {
  const auto entries = *some_entries();
  Written written(entries);
  const std::size_t at = *rc::gen::resize(100, rc::gen::inRange<std::size_t>(0, written.file.size()));
  written.file[at] = static_cast<char>(written.file[at] ^ (1 << *rc::gen::inRange(0, 8)));

  RC_ASSERT_FALSE(frames_intact(written.file));
  const JournalContent content = decode_journal(written.file, kHeader).value();
  RC_ASSERT(content.whole == (at >= written.last_frame));
  RC_ASSERT(content.committed.size() < entries.size());
}

TEST(JournalFormat, RefusesAnotherClusterOrVersionByName) {
  const auto error_for = [](const JournalHeader& header) {
    return decode_journal(encode_journal(header, {}), kHeader).error().message;
  };
  EXPECT_THAT(error_for({.cluster_id = "other"}), testing::HasSubstr("cluster \"other\""));
  EXPECT_THAT(error_for({.version = 2, .cluster_id = "harbor"}), testing::HasSubstr("has storage version 2"));
  EXPECT_THAT(error_for({.version = 5, .cluster_id = "harbor"}), testing::HasSubstr("has storage version 5"));
}

TEST(JournalFormat, AFileThatWasEmptiedUnderItsOriginIsDamagedAndNotAnotherReleases) {
  for (const Update& update : {Update{}, Update{{Bytes("entry")}, {.vote = {.accepted = 1}}}}) {
    const auto content = decode_journal(encode_update(update) + encode_update(update), kHeader);
    ASSERT_TRUE(content) << content.error().message;
    EXPECT_FALSE(content->whole);
    EXPECT_TRUE(content->committed.empty());
  }
}

TEST(JournalFormat, TakesNoVotesFromAnotherOriginsFolder) {
  EXPECT_FALSE(
      decode_journal(encode_journal({.cluster_id = "harbor", .origin = "origin-1"}, {}), kHeader)->whole);
}

}  // namespace
}  // namespace tidewave::origin
