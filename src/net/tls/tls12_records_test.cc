// What no real client can be made to show. tls_test.cc checks the record layer against OpenSSL and GnuTLS.
#include "net/tls/tls12_records.h"

#include <gtest/gtest.h>

namespace tidewave::net {
namespace {

TEST(Tls12Records, StopsWritingAtTheRecordLimit) {
  const std::string secret(48, 's');
  Tls12Records server(Cipher::kAes128Gcm, {secret, "server", "client"}, 2);
  SendQueue queue;
  Buffer wire;
  queue.push(Bytes(std::string(kRecordContentSize + 1, 'a')));
  EXPECT_TRUE(server.seal(queue, wire));
  const std::size_t written = wire.size();
  EXPECT_FALSE(server.seal(queue, wire));
  EXPECT_EQ(wire.size(), written);
}

}  // namespace
}  // namespace tidewave::net
