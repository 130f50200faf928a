#include "edge/serve/replies.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace tidewave::edge {
namespace {

constexpr std::string_view kContent = "0123456789";

RequestOptions options_of(const std::vector<http::Header>& headers, std::string_view target = "/") {
  RequestOptions options;
  EXPECT_TRUE(read_options({http::Method::kGet, target, headers}, options));
  return options;
}

http::Response segment(const std::vector<http::Header>& headers) {
  const VerifiedBody body = VerifiedBody::check(Bytes(nullptr, kContent), Digest::of(kContent)).value();
  return ObjectReplies(body, timeline::Format::kTs, "hit").reply(options_of(headers));
}

TEST(ObjectReplies, FollowRangesAndIgnoreThoseTheyCannot) {
  const std::vector<std::tuple<std::string_view, int, std::string_view>> cases{
      {"bytes=2-4", 206, "bytes 2-4/10"},
      {"bytes=7-", 206, "bytes 7-9/10"},
      {"bytes=-3", 206, "bytes 7-9/10"},
      {"bytes=8-99", 206, "bytes 8-9/10"},
      {"bytes=-99", 206, "bytes 0-9/10"},
      {"bytes=10-", 416, "bytes */10"},
      {"bytes=-0", 416, "bytes */10"},
      {"bytes=4-2", 200, ""},
      {"bytes=0-1,4-5", 200, ""},
      {"bytes=-", 200, ""},
      {"bytes=3", 200, ""},
      {"lines=1-2", 200, ""}};
  for (const auto& [range, status, content_range] : cases) {
    const http::Response reply = segment({{"range", range}});
    EXPECT_EQ(reply.status, status) << range;
    EXPECT_EQ(reply.header("Content-Range"), content_range) << range;
  }
}

RC_GTEST_PROP(ObjectReplies, APartIsWhatItsHeadSays, ()) {
  const auto first = *rc::gen::inRange(0, 10);
  const auto last = first + *rc::gen::inRange(0, 20);
  const std::string range = fmt::format("bytes={}-{}", first, last);
  const http::Response reply = segment({{"Range", range}});
  RC_ASSERT(reply.body.view() == kContent.substr(first, last - first + 1));
  RC_ASSERT(reply.header("Repr-Digest") == segment({}).header("Repr-Digest"));
}

TEST(ObjectReplies, HonourConditions) {
  const std::string etag(segment({}).header("ETag"));
  EXPECT_EQ(segment({{"If-None-Match", "\"x\", W/" + etag}}).status, 304);
  EXPECT_EQ(segment({{"If-None-Match", "\"x\""}}).status, 200);
  EXPECT_EQ(segment({{"Range", "bytes=1-"}, {"If-Range", etag}}).status, 206);
  EXPECT_EQ(segment({{"Range", "bytes=1-"}, {"If-Range", "W/" + etag}}).status, 200);
}

TEST(TextReplies, AreMadeOnceForEachCoding) {
  TextReplies replies(kPlaylistType, Bytes(nullptr, kContent), "");
  const http::Response zipped = replies.reply({.gzip = true});
  EXPECT_EQ(replies.reply({.gzip = true}).body.data(), zipped.body.data());
  EXPECT_EQ(replies.reply({.gzip = true}).headers.data(), zipped.headers.data());
  const std::string etag(zipped.header("ETag"));
  EXPECT_EQ(replies.reply({.gzip = true, .if_none_match = etag}).status, 304);
  EXPECT_EQ(replies.reply({.range = ByteRange{2, 3}, .if_none_match = etag}).body.view(), kContent);
}

TEST(RequestOptions, WeighCodings) {
  for (const char* yes : {"gzip", "br, GZIP;q=0.5", "*", "deflate , gzip ; q=1"}) {
    EXPECT_TRUE(options_of({{"Accept-Encoding", yes}}).gzip) << yes;
  }
  for (const char* no : {"", "identity", "gzip;q=0", "*, gzip;q=0.000", "gzipped"}) {
    EXPECT_FALSE(options_of({{"Accept-Encoding", no}}).gzip) << no;
  }
}

TEST(RequestOptions, ReadClientDataFromHeadersOrTheQuery) {
  const ClientData in_query = options_of({}, "/a.ts?CMCD=bl%3D1200%2Cbs%2Csid%3D%22x%22").client;
  EXPECT_TRUE(in_query.starved);
  EXPECT_EQ(in_query.buffer_ms, 1200);
  EXPECT_EQ(options_of({{"CMCD-Request", "bl=(2100;v 1800;a),su"}}).client.buffer_ms, 2100);
  EXPECT_FALSE(options_of({}, "/a.ts?CMCD=%zz").client.present);
}

}  // namespace
}  // namespace tidewave::edge
