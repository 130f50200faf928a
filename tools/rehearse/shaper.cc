#include "rehearse/shaper.h"

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "path/namespace.h"

namespace tidewave::rehearse {
namespace {

constexpr double kUncapped = 100e9;
// A port's queue holds this much of its rate, and at least a few of loopback's 64 KiB packets.
constexpr double kQueueSeconds = 0.1;
constexpr double kLeastQueue = 256 << 10;
// Apart from the root, which is 1:, a port's class and queue are numbered as the port is.
constexpr std::string_view kRoot = "qdisc add dev lo root handle 1: htb direct_qlen 100000\n";

Result<> traffic_control(std::string_view commands) {
  return path::run_iproute("tc", commands).map([](const std::string&) {});
}

std::string limit(std::string_view verb, std::uint16_t port, double rate) {
  const double burst = std::max(rate / 8 / 500, 16e3);
  return fmt::format(
      "class {0} dev lo parent 1: classid 1:{1:x} htb rate {2:.0f}bit burst {3:.0f} cburst {3:.0f} quantum "
      "65536\n"
      "qdisc {0} dev lo parent 1:{1:x} handle {1:x}: bfifo limit {4:.0f}\n",
      verb, port, rate, burst, std::max(rate / 8 * kQueueSeconds, kLeastQueue));
}

}  // namespace

Result<Shaper> Shaper::in_private_network() {
  return path::enter_private_network().map([] { return Shaper(); });
}

Result<> Shaper::attach(const Links& links) const {
  std::string commands(kRoot);
  for (const auto& [port, addresses] : links) {
    commands += limit("add", port, kUncapped);
    const auto filter = [&, id = port](const std::string& match) {
      commands += fmt::format("filter add dev lo parent 1: protocol ip prio 1 u32 match {} flowid 1:{:x}\n",
                              match, id);
    };
    if (addresses.empty()) filter(fmt::format("ip sport {} 0xffff", port));
    for (const std::uint32_t address : addresses) filter(fmt::format("u32 {:#x} 0xffffffff at 16", address));
  }
  return traffic_control(commands);
}

Result<std::map<std::uint16_t, double>> Shaper::bytes_sent() const {
  return path::run_iproute("tc", "qdisc show dev lo\n").map([](const std::string& printed) {
    std::map<std::uint16_t, double> sent;
    for (const auto& queue : nlohmann::json::parse(printed)) {
      std::string_view handle = queue.at("handle").get_ref<const std::string&>();
      sent[parse_number<std::uint16_t>(take_until(handle, ':'), 16).value_or(0)] = queue.at("bytes");
    }
    return sent;
  });
}

Result<> Shaper::cap(const std::map<std::uint16_t, double>& rates) const {
  std::string commands;
  for (const auto& [port, rate] : rates) commands += limit("change", port, rate > 0 ? rate : kUncapped);
  return traffic_control(commands);
}

}  // namespace tidewave::rehearse
