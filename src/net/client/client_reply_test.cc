#include "net/client/client_reply.h"

#include <gtest/gtest.h>

namespace tidewave::net {
namespace {

struct Transcript final : ReplyReader {
  void on_head(const ReplyHead& head) override { text += fmt::format("{}|{}|", head.status, head.headers); }
  void on_body(std::string_view piece) override { text += piece; }
  void on_complete() override {}
  void on_failure(const ClientFailure& /*failure*/) override {}

  std::string text;
};

std::string parse(std::initializer_list<std::string_view> reads) {
  ReplyParser parser(http::Method::kGet);
  Transcript transcript;
  std::string unparsed;
  for (const std::string_view read : reads) {
    unparsed += read;
    std::string_view input = unparsed;
    while (!input.empty() && !parser.is_done()) {
      const Result<bool> advanced = parser.advance(input, transcript);
      if (!advanced) return advanced.error().message;
      if (!*advanced) break;
    }
    unparsed = std::string(input);
  }
  return parser.is_done() ? transcript.text : "unfinished";
}

TEST(ReplyParser, GivesTheSameWhereverTheReplyIsCut) {
  for (const auto& [framing, body] :
       {std::pair{"Content-Length: 3", "abc"},
        {"Transfer-Encoding: chunked", "2;x=y\r\nab\r\n1\r\nc\r\n0\r\nT: u\r\n\r\n"}}) {
    const std::string headers = fmt::format("A: b\r\n{}\r\nRetry-After: 7\r\n", framing);
    const std::string text = fmt::format("HTTP/1.1 503 Busy\r\n{}\r\n{}", headers, body);
    const std::string_view reply = text;
    for (std::size_t first = 0; first < reply.size(); ++first) {
      for (std::size_t second = first; second < reply.size(); ++second) {
        ASSERT_EQ(parse({reply.substr(0, first), reply.substr(first, second - first), reply.substr(second)}),
                  fmt::format("503|{}|abc", headers))
            << "cut at " << first << " and " << second;
      }
    }
  }
}

TEST(ReplyParser, TakesAnEmptyChunkedBodyByteByByte) {
  EXPECT_EQ(parse({"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n", "0", "\r", "\n", "\r", "\n"}),
            "200|Transfer-Encoding: chunked\r\n|");
}

TEST(ReplyParser, RefusesAHeadWithoutEnd) {
  EXPECT_EQ(parse({"HTTP/1.1 200 OK\r\nA: ", std::string(70'000, 'x')}), "the reply's head is too long");
}

}  // namespace
}  // namespace tidewave::net
