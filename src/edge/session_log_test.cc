#include "edge/session_log.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "edge/serve/player.h"

namespace tidewave::edge {
namespace {

class SessionLogging : public testing::Test {
 protected:
  std::uint64_t send(SessionId session, std::size_t bytes, Duration at, std::string_view cmcd = "",
                     std::string_view channel = "final") {
    std::vector<http::Header> headers{{"User-Agent", "Roku/DVP-9.10"}};
    if (!cmcd.empty()) headers.push_back({"CMCD-Session", cmcd});
    RequestOptions options{.is_logged = true};
    EXPECT_TRUE(read_options({http::Method::kGet, "/", headers}, options));
    return log_.note({session, channel, "an\"a\n\xff", {}, options, bytes, 2s}, {}, WallTime(at));
  }

  std::vector<std::uint64_t> bytes_taken(Duration at) {
    std::vector<std::uint64_t> all;
    for (const SessionRecord& record : log_.take(WallTime(at)).records) all.push_back(record.bytes);
    return all;
  }

  SessionLog log_;
};

TEST_F(SessionLogging, HasOneRecordForEachSessionChannelAndMinuteLessWhatWasCutShort) {
  send(1, 100, 60s);
  const std::uint64_t cut = send(1, 1000, 119s);
  send(2, 7, 61s);
  send(2, 8, 61s, "", "cup");
  send(1, 5, 120s);
  log_.take_back(cut, 600);
  EXPECT_THAT(bytes_taken(129s), testing::IsEmpty());
  EXPECT_THAT(bytes_taken(130s), testing::UnorderedElementsAre(500, 7, 8));
  log_.take_back(cut, 3);
  // The clock has stepped back.
  EXPECT_THAT(bytes_taken(30s), testing::ElementsAre(5));
}

TEST_F(SessionLogging, ALineIsTypedAndStaysOneLineWhateverAClientSays) {
  send(0xab, 100, 60s, R"(bl=900,br=3000,cid="a,bs,\"b",mtp=(25000;v),sid="s")");
  send(0xab, 100, 62s, "bl=4000,br=128,bs");
  const std::string line = to_json_line(log_.take(std::nullopt).records.at(0), "edge-0", "north");
  EXPECT_EQ(line.find('\n'), line.size() - 1);
  EXPECT_EQ(nlohmann::json::parse(line), nlohmann::json::parse(R"({
    "minute": "1970-01-01T00:01:00Z", "session": "00000000000000ab", "account": "an\"a\n\ufffd", "channel": "final",
    "site": "north", "edge": "edge-0", "asn": null, "isp": null, "country": null, "device": "tv", "bytes": 200,
    "requests": 2, "media_ms": 4000,
    "cmcd": {"sid": "s", "cid": "a,bs,\"b", "br": 3000, "mtp": 25000, "bl": 900, "bs": 1}})"));
}

TEST_F(SessionLogging, AFloodOfSessionsIsBoundedAndCounted) {
  for (SessionId session = 1; session <= 450'000; ++session) send(session, 1, 60s);
  const auto [records, left_out] = log_.take(std::nullopt);
  EXPECT_EQ(records.size(), SessionLog::kMostInAMinute);
  EXPECT_EQ(left_out, 50'000);
}

TEST(Device, IsGuessedFromTheUserAgent) {
  EXPECT_EQ(device_of("Mozilla/5.0 (SMART-TV; Linux; Tizen 6.0) AppleWebKit/537.36"), "tv");
  EXPECT_EQ(device_of("AppleCoreMedia/1.0.0.20K71 (Apple TV; U; CPU OS 16_1 like Mac OS X; en_us)"), "tv");
  EXPECT_EQ(device_of("Mozilla/5.0 (iPad; CPU OS 12_2 like Mac OS X) Mobile/15E148"), "tablet");
  EXPECT_EQ(device_of("Mozilla/5.0 (Linux; Android 10; K) Chrome/120.0.0.0 Mobile Safari/537.36"), "phone");
  EXPECT_EQ(device_of("Mozilla/5.0 (Windows NT 10.0; Win64; x64) Chrome/120.0.0.0"), "computer");
  EXPECT_EQ(device_of("Lavf/59.27.100"), "other");
}

TEST(ClientDataInAQuery, HasAPlusForASpace) {
  RequestOptions options{.is_logged = true};
  ASSERT_TRUE(read_options({http::Method::kGet, "/1.ts?CMCD=cid%3D%22Cup+final%20U21%2B%22", {}}, options));
  EXPECT_EQ(options.client.content_id, "Cup final U21+");
}

}  // namespace
}  // namespace tidewave::edge
