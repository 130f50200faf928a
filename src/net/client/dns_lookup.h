// One lookup of a host's addresses, in /etc/hosts and DNS. c-ares makes it on the loop, with no thread.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/address.hpp>
#include <functional>
#include <string>
#include <vector>

#include "base/ports.h"

namespace tidewave::net {

struct DnsAnswer {
  std::vector<boost::asio::ip::address> addresses;
  boost::system::error_code error;  // Why there are none.
};

// Calls `done` on the loop, never before it returns, and not once the handle is gone. `servers` is a list
// like "192.0.2.1:53,192.0.2.2:53", or empty for those of /etc/resolv.conf.
[[nodiscard]] Handle look_up(boost::asio::io_context& context, const std::string& host,
                             const std::string& servers, std::function<void(DnsAnswer)> done);

}  // namespace tidewave::net
