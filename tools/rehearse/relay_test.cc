#include "rehearse/relay.h"

#include <gtest/gtest.h>

#include <boost/asio.hpp>
#include <thread>

namespace tidewave::rehearse {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr std::size_t kCaller = 3;
constexpr std::size_t kCallee = 1;

class RelayTest : public testing::Test {
 protected:
  RelayTest() {
    const auto loopback = asio::ip::address_v4::loopback();
    tcp::acceptor acceptor(context_, {loopback, 0});
    caller_.bind({asio::ip::address_v4(Relay::source_address(kCaller)), 0});
    caller_.connect({loopback, relay_.open(kCallee, acceptor.local_endpoint().port())});
    acceptor.accept(callee_);
  }

  static std::string receive(tcp::socket& socket, std::size_t size) {
    std::string bytes(size, '\0');
    asio::read(socket, asio::buffer(bytes));
    return bytes;
  }

  // Only lower limits are asserted of this, which a busy machine cannot break.
  Duration time_to_pass(const std::string& bytes) {
    const auto began = std::chrono::steady_clock::now();
    asio::write(callee_, asio::buffer(bytes));
    EXPECT_EQ(receive(caller_, bytes.size()), bytes);
    return std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - began);
  }

  asio::io_context context_;
  Relay relay_;
  tcp::socket caller_{context_, tcp::v4()};
  tcp::socket callee_{context_};
};

TEST_F(RelayTest, ADropHoldsOneDirectionUntilItEnds) {
  auto fault = relay_.impose({.senders = {kCaller}, .receivers = {kCallee}, .drop = true});
  asio::write(caller_, asio::buffer(std::string("held")));
  time_to_pass("the other way");
  std::this_thread::sleep_for(100ms);
  EXPECT_EQ(callee_.available(), 0);
  fault.reset();
  EXPECT_EQ(receive(callee_, 4), "held");
}

TEST_F(RelayTest, AFaultSparesOtherNodes) {
  const auto fault = relay_.impose({.senders = {kCallee}, .receivers = {kCaller + 1}, .drop = true});
  time_to_pass("spared");
}

TEST_F(RelayTest, Delays) {
  const auto fault = relay_.impose({.senders = {kCallee}, .receivers = {kCaller}, .delay = 80ms});
  EXPECT_GE(time_to_pass("late"), 80ms);
}

TEST_F(RelayTest, Trickles) {
  const auto fault = relay_.impose({.senders = {kCallee}, .receivers = {kCaller}, .trickle = 10'000});
  EXPECT_GE(time_to_pass(std::string(4000, 'x')), 250ms);
}

TEST_F(RelayTest, PassesACloseOnAfterTheLastBytes) {
  asio::write(callee_, asio::buffer(std::string("last")));
  callee_.close();
  EXPECT_EQ(receive(caller_, 4), "last");
  EXPECT_THROW(receive(caller_, 1), boost::system::system_error);
}

}  // namespace
}  // namespace tidewave::rehearse
