#include "audience/dialer.h"
#include "net/tls/tls_fixture.h"

namespace tidewave::audience {
namespace {

class Http2Viewer : public net::TlsFixture, public net::ReplyReader {
 protected:
  void on_head(const net::ReplyHead& head) override { status = head.status; }
  void on_body(std::string_view piece) override { body += piece; }
  void on_complete() override { outcome = "complete"; }
  void on_failure(const net::ClientFailure& /*failure*/) override { outcome = "failed"; }

  std::unique_ptr<ViewerConnection> dial() {
    start_tls();
    dialer.emplace(Dialer::make(loop, authority_file, 0).value()).speak_http2();
    return dialer->dial_viewer({"127.0.0.1", server->port()}, false, false);
  }

  std::string await_outcome() {
    EXPECT_TRUE(eventually([&] { return !outcome.empty(); }));
    return std::exchange(outcome, {});
  }

  std::optional<Dialer> dialer;
  int status = 0;
  std::string body;
  std::string outcome;
};

TEST_F(Http2Viewer, FetchesMoreThanItsWindowsHold) {
  const auto connection = dial();
  for (const std::size_t size : {10, 8'000'000, 100, 8'000'000}) {
    connection->send({.target = fmt::format("/bytes/{}", size)}, *this);
    ASSERT_EQ(await_outcome(), "complete");
    EXPECT_EQ(status, 200);
    EXPECT_TRUE(std::exchange(body, {}) == net::random_bytes(size));
    EXPECT_TRUE(connection->usable());
  }
}

TEST_F(Http2Viewer, FailsWhenTheServerGoes) {
  const auto connection = dial();
  connection->send({.target = "/hold"}, *this);
  ASSERT_TRUE(eventually([&] { return !handler.held.empty(); }));
  server.reset();
  EXPECT_EQ(await_outcome(), "failed");
  EXPECT_FALSE(connection->usable());
  connection->send({.target = "/bytes/1"}, *this);
  EXPECT_EQ(await_outcome(), "failed");
}

}  // namespace
}  // namespace tidewave::audience
