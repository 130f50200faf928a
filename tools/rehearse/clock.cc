// A datagram holds two times in microseconds, big-endian: the caller's, and in a reply the packager's.
#include "rehearse/clock.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

namespace tidewave::rehearse {
namespace {

using boost::asio::ip::udp;

constexpr int kClockSamples = 10;

std::int64_t to_wire(WallTime time) {
  return boost::endian::native_to_big(time.time_since_epoch().count());
}

WallTime from_wire(std::int64_t time) {
  return WallTime(Duration(boost::endian::big_to_native(time)));
}

// Returns the address, for whose protocol it has opened the socket.
Result<udp::endpoint> open_for(udp::socket& socket, const Address& address) {
  boost::system::error_code error;
  const auto found =
      udp::resolver(socket.get_executor()).resolve(address.host, std::to_string(address.port), {}, error);
  if (error || socket.open(found.begin()->endpoint().protocol(), error))
    return fail("cannot use the clock's host {}: {}", address.host, error.message());
  return found.begin()->endpoint();
}

}  // namespace

void ClockOffset::narrow(WallTime asked, WallTime answer, WallTime received) {
  least = std::max(least, answer - received);
  most = std::min(most, answer - asked);
}

ClockError ClockOffset::error_until(const ClockOffset& end) const {
  return {.offset = std::chrono::abs(most),
          .ahead = most - std::min(least, end.least),
          .behind = std::max(end.most - most, Duration{})};
}

Result<ClockOffset> measure_clock_offset(const Address& packager, Duration timeout) {
  boost::asio::io_context context;
  udp::socket socket(context);
  const Result<udp::endpoint> server = open_for(socket, packager);
  if (!server) return fail(server.error());

  ClockOffset offset;
  int samples = 0;
  std::array<std::int64_t, 2> reply{};
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (samples < kClockSamples || offset.most - offset.least >= kClockSlack) {
    if (run_abandoned()) return interrupted();
    if (std::chrono::steady_clock::now() > deadline) {
      return fail("the packager's clock at {}, UDP port {}, did not answer within {} ms", packager.host,
                  packager.port, kClockSlack / 1ms);
    }
    boost::system::error_code lost;
    const std::array<std::int64_t, 2> question{to_wire(wall_time())};
    socket.send_to(boost::asio::buffer(question), *server, 0, lost);
    socket.async_receive(boost::asio::buffer(reply), [&](boost::system::error_code, std::size_t size) {
      if (size != sizeof reply) return;
      offset.narrow(from_wire(reply[0]), from_wire(reply[1]), wall_time());
      ++samples;
    });
    context.restart();
    context.run_for(kClockSlack);
  }
  return offset;
}

Result<std::unique_ptr<ClockServer>> ClockServer::start(const Address& address) {
  auto server = std::make_unique<ClockServer>();
  const Result<udp::endpoint> own = open_for(server->socket_, address);
  if (!own) return fail(own.error());
  if (boost::system::error_code error; server->socket_.bind(*own, error))
    return fail("cannot tell the time at {}, UDP port {}: {}", address.host, address.port, error.message());
  server->answer_next();
  server->thread_ = std::jthread([&context = server->context_] { context.run(); });
  return server;
}

void ClockServer::answer_next() {
  const auto answer = [this](boost::system::error_code lost, std::size_t size) {
    datagram_[1] = to_wire(wall_time());
    if (size == sizeof datagram_) socket_.send_to(boost::asio::buffer(datagram_), caller_, 0, lost);
    answer_next();
  };
  socket_.async_receive_from(boost::asio::buffer(datagram_), caller_, answer);
}

}  // namespace tidewave::rehearse
