// Every part of a rehearsal goes by the packager's clock, and learns it by round trips. The answer to a
// question was given after it was asked and before it came, which bounds the offset whatever the path is.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <memory>
#include <thread>

#include "base/fleet.h"
#include "base/result.h"
#include "rehearse/records.h"

namespace tidewave::rehearse {

// The packager's clock less this machine's. A part adds `most`, so that it never understates a delay.
struct ClockOffset {
  Duration least = Duration::min();
  Duration most = Duration::max();

  void narrow(WallTime asked, WallTime answer, WallTime received);
  // The error of a part that went by this offset, given another measurement at its end.
  ClockError error_until(const ClockOffset& end) const;
};

// Waits for up to `timeout` for the packager to start, and for a round trip under kClockSlack.
Result<ClockOffset> measure_clock_offset(const Address& packager, Duration timeout);

// Tells the time on a UDP port, from a thread of its own.
class ClockServer {
 public:
  static Result<std::unique_ptr<ClockServer>> start(const Address& address);
  ~ClockServer() { context_.stop(); }

 private:
  void answer_next();

  boost::asio::io_context context_;
  boost::asio::ip::udp::socket socket_{context_};
  boost::asio::ip::udp::endpoint caller_;
  std::array<std::int64_t, 2> datagram_{};
  std::jthread thread_;
};

}  // namespace tidewave::rehearse
