#include "net/direct/pinned_stream.h"

#include <gtest/gtest.h>

#include <random>

#include "net/http/server_fixture.h"
#include "net/tls/tls12_records.h"
#include "net/tls/tls13_records.h"

namespace tidewave::net::direct {
namespace {

Tls13Records pinned_records(char reading, char writing, std::uint64_t records_per_key = 1000) {
  return {{Cipher::kAes128Gcm, std::string(32, reading), 0},
          {Cipher::kAes128Gcm, std::string(32, writing), 0},
          records_per_key};
}

std::optional<std::string> read_pinned(PinnedStream& stream, std::uint64_t offset, std::size_t size) {
  std::string out(size, '\0');
  const std::optional<std::size_t> read = stream.read(offset, out);
  return read ? std::optional(out.substr(0, *read)) : std::nullopt;
}

// Pushes `plain` in random pieces, while it reads, reads again and forgets at random. Gives the whole stream.
std::string send_at_random(PinnedStream& stream, std::string_view plain, unsigned seed) {
  std::mt19937 random(seed);
  const auto some_size = [&] { return 1 + random() % (std::size_t{2} << random() % 16); };
  std::string wire;
  std::size_t acknowledged = 0;
  while (!plain.empty() || wire.size() < stream.end()) {
    for (unsigned pieces = random() % 10; pieces > 0 && !plain.empty(); --pieces) {
      const std::string piece(plain.substr(0, some_size() / 4));
      stream.push(Bytes(piece));
      plain.remove_prefix(piece.size());
      if (plain.empty()) stream.finish();
    }
    wire += read_pinned(stream, wire.size(), some_size()).value();
    const std::size_t lost = acknowledged + random() % (wire.size() - acknowledged + 1);
    const std::string first_time = wire.substr(lost, some_size());
    EXPECT_TRUE(read_pinned(stream, lost, first_time.size()) == first_time) << "at " << lost;
    if (random() % 4 == 0) stream.forget(acknowledged = lost);
  }
  stream.forget(wire.size());
  EXPECT_EQ(stream.memory(), 0);
  return wire;
}

TEST(PinnedStream, GivesPlainBytesAsTheyAre) {
  const std::string plain = random_bytes(500'000);
  for (unsigned seed = 0; seed < 20; ++seed) {
    PinnedStream stream(nullptr);
    EXPECT_TRUE(send_at_random(stream, plain, seed) == plain) << seed;
  }
}

TEST(PinnedStream, SealsLostBytesAlikeAcrossKeyUpdates) {
  const std::string plain = random_bytes(500'000);
  for (unsigned seed = 0; seed < 100; ++seed) {
    Tls13Records server = pinned_records('c', 's', 1 + seed % 10);
    PinnedStream stream(&server);
    const std::string wire = send_at_random(stream, plain, seed);
    std::string_view input = wire;
    Buffer opened;
    Buffer answer;
    EXPECT_EQ(pinned_records('s', 'c').open(input, opened, answer), TlsEngine::State::kInputClosed) << seed;
    EXPECT_TRUE(opened.view() == plain && input.empty()) << seed;
  }
}

TEST(PinnedStream, GivesNothingOfARecordWhosePlaintextHasChanged) {
  // All of the second record, the changed byte alone, and an unchanged part.
  for (const auto& [offset, size] : {std::pair(1000, 1000), {1527, 1}, {1100, 100}}) {
    Tls13Records server = pinned_records('c', 's');
    PinnedStream stream(&server);
    std::string plain(5000, 'a');
    stream.push(Bytes(nullptr, plain));
    const auto first = read_pinned(stream, 0, 1000);
    ASSERT_TRUE(first && read_pinned(stream, 1000, 1000));
    plain[1500] = 'b';
    EXPECT_EQ(read_pinned(stream, 0, 1000), first);
    std::string out(size, '\0');
    EXPECT_EQ(stream.read(offset, out), std::nullopt);
    EXPECT_EQ(out, std::string(size, '\0'));
  }
}

TEST(PinnedStream, KeepsPlaintextAndKeyUntilTheWholeRecordIsAcknowledged) {
  auto server = std::make_unique<Tls13Records>(pinned_records('c', 's'));
  PinnedStream stream(server.get());
  const auto plain = std::make_shared<std::string>(5000, 'a');
  stream.push(Bytes(plain, *plain));
  const std::string wire = read_pinned(stream, 0, 9000).value();
  server.reset();
  stream.forget(wire.size() - 1);
  EXPECT_EQ(plain.use_count(), 2);
  EXPECT_GE(stream.memory(), plain->size() / 2);
  EXPECT_EQ(read_pinned(stream, wire.size() - 1, 1), wire.substr(wire.size() - 1));
  stream.forget(wire.size());
  EXPECT_EQ(plain.use_count(), 1);
}

TEST(PinnedStream, StopsAtTheRecordLimitOfTls12) {
  const std::string secret(48, 's');
  Tls12Records server(Cipher::kAes128Gcm, {secret, "server", "client"}, 2);
  PinnedStream stream(&server);
  stream.push(Bytes(std::string(5000, 'a')));
  EXPECT_TRUE(read_pinned(stream, 0, 1000));
  EXPECT_FALSE(read_pinned(stream, 1000, 1000));
}

}  // namespace
}  // namespace tidewave::net::direct
