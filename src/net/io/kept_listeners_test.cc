#include "net/io/kept_listeners.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstdlib>

#include "net/io/shared_port.h"

namespace tidewave::net {
namespace {

class KeptListener : public testing::Test {
 protected:
  ~KeptListener() override { close_kept_listeners(); }

  // Closed if it is refused.
  Socket connection() const {
    Socket client(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const sockaddr_in to{AF_INET, htons(address_.port), {htonl(INADDR_LOOPBACK)}};
    if (connect(client.descriptor(), reinterpret_cast<const sockaddr*>(&to), sizeof to) != 0) return Socket();
    return client;
  }

  // Does to the descriptors what exec does.
  void restart() {
    keep_listeners();
    release_listener(address_, std::move(listener_));
    const int descriptor = bequeath_listeners().at(0);
    const Socket copy(dup(descriptor));
    close_kept_listeners();
    dup2(copy.descriptor(), descriptor);
    inherit_listeners();
  }

  Socket listener_ = Socket::listen({"127.0.0.1", 0}, false).value();
  Address address_{"127.0.0.1", listener_.local_port()};
};

TEST_F(KeptListener, ClosesUnlessARestartIsUnderWay) {
  release_listener(address_, std::move(listener_));
  EXPECT_FALSE(connection().is_open());
}

TEST_F(KeptListener, HoldsAClientForTheNextProgram) {
  restart();
  const Socket client = connection();
  const Socket next = open_listener(address_, false).value();
  IpAddress peer;
  EXPECT_TRUE(next.accept(peer).is_open());
  EXPECT_EQ(fcntl(next.descriptor(), F_GETFD), FD_CLOEXEC);
  EXPECT_EQ(std::getenv("TIDEWAVE_LISTENERS"), nullptr);
}

TEST_F(KeptListener, IsSharedByMoreLoopsThanBefore) {
  restart();
  std::shared_ptr<void> membership;
  const auto first = listen_on_shared_port(address_, membership);
  EXPECT_TRUE(first && listen_on_shared_port(address_, membership));
}

TEST_F(KeptListener, GivesWayToAnotherAddressOnItsPort) {
  restart();
  EXPECT_TRUE(open_listener({"0.0.0.0", address_.port}, false));
}

TEST_F(KeptListener, ClosesIfTheNextProgramHasNoUseForIt) {
  restart();
  close_kept_listeners();
  EXPECT_FALSE(connection().is_open());
}

TEST_F(KeptListener, IsNotMadeOfAnyOtherDescriptor) {
  setenv("TIDEWAVE_LISTENERS", "2 :: -4 x 99999999999 :: word", 1);
  inherit_listeners();
  EXPECT_TRUE(bequeath_listeners().empty());
}

}  // namespace
}  // namespace tidewave::net
