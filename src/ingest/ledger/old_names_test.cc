// Packed names against a plain map that is given the same edits.
#include "ingest/ledger/old_names.h"

#include <gmock/gmock.h>

#include <random>

#include "ingest/ledger/keeping.h"
#include "support/ingest_rig.h"

namespace tidewave::ingest {
namespace {

NameNote random_name(std::mt19937_64& random, StreamClock now) {
  const std::uint64_t content = random() | 1;
  NameNote name{.due = now + kFileMemory, .at_break = random() % 20 == 0};
  for (std::uint64_t copies = random() % 4; copies > 0; --copies) {
    const std::uint64_t own = random() % 10 == 0 ? random() : content;
    File& file = name.files.emplace_back(File{.object = {Digest::of(std::to_string(own))},
                                              .came = now,
                                              .kept_until = now + 1s * (random() % 900),
                                              .released = random() % 10 == 0});
    file.reading.content = own;
  }
  if (random() % 10 != 0) name.uses.push_back({.run = 1, .checksum = content, .bound = now});
  return name;
}

TEST(OldNames, AreNoDifferentFromTheOthers) {
  std::mt19937_64 random(1);
  Ledger ledger;
  OldNames::Names model;
  ChannelNote channel;
  std::size_t most_blocks = 0;
  const auto any_key = [&] { return fmt::format("match/@main.{}/{}.ts", random() % 2, random() % 3000); };
  for (StreamClock now = 1s; now < 30min; now += 1ms * (random() % 8000)) {
    NoteEdits edits;
    for (int count = 0; count < 3; ++count)
      edits.names[any_key()] = random() % 8 == 0 ? std::nullopt : std::optional(random_name(random, now));
    for (const auto& [key, name] : edits.names) name ? void(model[key] = *name) : void(model.erase(key));
    std::erase_if(model, [&](const auto& each) { return each.second.due <= now; });
    channel.active = now;
    if (random() % 200 == 0) channel.cleared = now - 2min;
    edits.channels["match"] = channel;
    ASSERT_TRUE(ledger.apply({ledger.state().next_entry(now, {}, {}), encode_notes(edits)}));
    if (random() % 10 == 0) ledger = Ledger::from_snapshot(ledger.snapshot()).value();
    most_blocks = std::max(most_blocks, ledger.notes().old_names().blocks().size());

    std::set<Digest> kept;
    for (const auto& [key, name] : model) {
      const NameNote* found = ledger.notes().name(key);
      ASSERT_TRUE(found != nullptr && *found == name) << key;
      for (const File& file : name.files) {
        if (is_kept(&channel, name, file, now)) kept.insert(file.object.digest);
      }
    }
    const std::string other = any_key();
    ASSERT_EQ(ledger.notes().name(other) != nullptr, model.contains(other));
    Draft draft{ledger.notes(), now, ledger.state()};
    ASSERT_TRUE(
        std::ranges::equal(ChannelDraft(draft, "match").all<NameNote>(), model,
                           [](const auto& a, const auto& b) { return b.first.substr(6) == a.first; }));
    std::set<Digest> visited;
    ledger.for_each_object([&](const timeline::Object& object) { visited.insert(object.digest); });
    ASSERT_EQ(visited, kept);
  }
  EXPECT_EQ(most_blocks, 2);
}

class PackedNames : public testing::Test, public Rig {};

TEST_F(PackedNames, AreMostOfThemAndStillTellALateCopy) {
  Encoder encoder{this};
  for (int number = 0; number < 200; ++number, wait(2s)) ASSERT_EQ(encoder.push(number), 200);
  const Notes& notes = publisher.ledger().notes();
  EXPECT_EQ(notes.all().names.size(), 200);
  EXPECT_LT(notes.tables().names.size(), 40);

  publisher.reload();
  const std::string before = listed(0);
  Encoder late = encoder;
  late.origin = 1;
  for (int number = 20; number < 30; ++number) EXPECT_EQ(late.push(number), 200);
  EXPECT_EQ(listed(0), before);
  EXPECT_EQ(encoder.push(200), 200);
}

}  // namespace
}  // namespace tidewave::ingest
