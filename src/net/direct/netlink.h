// Questions to the kernel over netlink(7), each with one short answer or none.
#pragma once

#include <linux/rtnetlink.h>

#include <array>
#include <map>
#include <optional>
#include <string>

#include "base/ip.h"
#include "net/io/socket.h"

namespace tidewave::net::direct {

template <class Value>
std::string_view raw_bytes(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

template <class Value>
Value from_raw(std::string_view bytes) {
  Value value{};
  bytes.copy(reinterpret_cast<char*>(&value), sizeof value);
  return value;
}

inline std::string_view packed_address(const IpAddress& address) {
  return raw_bytes(address.bytes).substr(address.is_v4() ? 12 : 0);
}

using NetlinkAttributes = std::map<std::uint16_t, std::string>;

inline std::string encode_attributes(const NetlinkAttributes& attributes) {
  std::string bytes;
  for (const auto& [name, value] : attributes) {
    bytes.append(raw_bytes(rtattr{static_cast<std::uint16_t>(RTA_LENGTH(value.size())), name})).append(value);
    bytes.resize(RTA_ALIGN(bytes.size()));
  }
  return bytes;
}

template <class Head>
struct NetlinkMessage {
  Head head{};
  NetlinkAttributes attributes;
};

// The kernel has answered by the time that the question is sent.
template <class Head>
std::optional<NetlinkMessage<Head>> ask_netlink(const Socket& netlink, std::uint16_t type,
                                                const NetlinkMessage<Head>& question) {
  std::string body = std::string(raw_bytes(question.head)) + encode_attributes(question.attributes);
  const nlmsghdr header{static_cast<std::uint32_t>(NLMSG_LENGTH(body.size())), type, NLM_F_REQUEST};
  netlink.send(body.insert(0, raw_bytes(header)));

  std::array<char, 2048> buffer;
  std::string_view rest(buffer.data(), netlink.receive(buffer).bytes);
  if (rest.size() < NLMSG_SPACE(sizeof(Head)) || from_raw<nlmsghdr>(rest).nlmsg_type == NLMSG_ERROR)
    return std::nullopt;
  NetlinkMessage<Head> answer{from_raw<Head>(rest.substr(sizeof header))};
  rest.remove_prefix(NLMSG_SPACE(sizeof(Head)));
  while (rest.size() >= sizeof(rtattr)) {
    const auto attribute = from_raw<rtattr>(rest);
    if (attribute.rta_len < sizeof attribute) break;
    answer.attributes[attribute.rta_type] = rest.substr(0, attribute.rta_len).substr(sizeof attribute);
    rest.remove_prefix(std::min<std::size_t>(rest.size(), RTA_ALIGN(attribute.rta_len)));
  }
  return answer;
}

}  // namespace tidewave::net::direct
