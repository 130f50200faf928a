// What no real client can be made to send. tls_test.cc checks the record layer against OpenSSL and GnuTLS.
#include "net/tls/tls13_records.h"

#include <gtest/gtest.h>

#include "support/tls13_record.h"

namespace tidewave::net {
namespace {

using namespace std::string_literals;
using State = TlsEngine::State;

const std::uint64_t kRecordsPerKey = TlsServerOptions().records_per_key;

TrafficKeys keys(char secret, std::uint64_t sequence = 0) {
  return {Cipher::kAes128Gcm, std::string(32, secret), sequence};
}

struct Link {
  State give(std::string_view records) { return server.open(records, plain, wire); }
  State give_inner(std::string_view inner) { return give(record_of(client, inner)); }

  // The content and type of the one record that the server has written.
  std::string answer() const {
    TrafficKeys reading = keys('s');
    std::string inner(wire.size() - 5 - Aead::kTagSize, '\0');
    EXPECT_TRUE(reading.aead().open(reading.take_nonce(), wire.view().substr(0, 5), wire.view().substr(5),
                                    inner.data()));
    return inner;
  }

  TrafficKeys client = keys('c');
  Tls13Records server{keys('c'), keys('s'), kRecordsPerKey};
  Buffer plain;
  Buffer wire;
};

TEST(Tls13Records, AnswersEachViolationWithItsAlert) {
  const std::vector<std::pair<std::vector<std::string>, char>> cases{
      {{"\0\0\0"s}, 10},                             // Only padding.
      {{"\1\x14"}, 10},                              // ChangeCipherSpec.
      {{"\x16"}, 10},                                // An empty handshake record.
      {{"\1\0\0\0\x16"s}, 10},                       // ClientHello.
      {{"\x18\0\0\2\0\0\x16"s}, 50},                 // A KeyUpdate of the wrong length,
      {{"\x18\0\0\1\2\x16"s}, 47},                   // with a wrong value,
      {{"\x18\0\0\1\0\x18\x16"s}, 10},               // with more behind it,
      {{"\x18\0\x16"s, "a\x17"}, 10},                // or with data inside it.
      {{"\1\x15"}, 50},                              // Half an alert.
      {{std::string(16385, 'a') + "\x17"}, 22},      // Too much content.
      {{std::string(17000, 'a') + "\x17"}, 22},      // Too long a record.
      {std::vector<std::string>(33, "\x17"s), 10}};  // Empty records without end.
  for (const auto& [inners, alert] : cases) {
    Link link;
    for (const std::string& inner : inners) {
      ASSERT_EQ(link.give_inner(inner), &inner == &inners.back() ? State::kFailed : State::kOpen);
    }
    EXPECT_EQ(link.answer(), std::string({2, alert, 21}));
    EXPECT_TRUE(link.plain.empty());
  }
}

TEST(Tls13Records, RefusesAReplayAndAnyFlippedBit) {
  Link link;
  const std::string record = record_of(link.client, "GET\x17");
  EXPECT_EQ(link.give(record + record), State::kFailed);
  EXPECT_EQ(link.plain.view(), "GET");
  for (std::size_t bit = 0; bit < record.size() * 8; ++bit) {
    std::string forged = record + std::string(1 << 16, '\0');
    forged[bit / 8] ^= static_cast<char>(1 << bit % 8);
    Link fresh;
    EXPECT_EQ(fresh.give(forged), State::kFailed);
    EXPECT_TRUE(fresh.plain.empty());
  }
}

TEST(Tls13Records, FollowsAKeyUpdateSplitOverRecordsAndAnswersIt) {
  Link link;
  EXPECT_EQ(link.give_inner("\x18\0\x16"s), State::kOpen);
  EXPECT_EQ(link.give_inner("\0\1\1\x16"s), State::kOpen);
  link.client.update();
  EXPECT_EQ(link.give_inner("new\x17\0\0"s), State::kOpen);
  EXPECT_EQ(link.give_inner("\1\0\x15"s), State::kInputClosed);
  EXPECT_EQ(link.plain.view(), "new");

  SendQueue queue;
  queue.push(Bytes("a"));
  ASSERT_TRUE(link.server.seal(queue, link.wire));
  TrafficKeys expected = keys('s');
  const std::string update = record_of(expected, "\x18\0\0\1\0\x16"s);
  expected.update();
  EXPECT_EQ(link.wire.view(), update + record_of(expected, "a\x17"));
}

TEST(Tls13Records, ChangesKeyAtTheRecordLimit) {
  constexpr std::uint64_t kLast = (1 << 24) - 1;
  Tls13Records server(keys('c'), keys('s', kLast), kRecordsPerKey);
  SendQueue queue;
  Buffer wire;
  for (const char* content : {"a", "b"}) {
    queue.push(Bytes(content));
    ASSERT_TRUE(server.seal(queue, wire));
  }
  TrafficKeys expected = keys('s', kLast);
  std::string records = record_of(expected, "a\x17");
  records += record_of(expected, "\x18\0\0\1\0\x16"s);
  expected.update();
  EXPECT_EQ(wire.view(), records + record_of(expected, "b\x17"));
}

}  // namespace
}  // namespace tidewave::net
