#include "net/direct/tcp/packet.h"

#include <gtest/gtest.h>

#include "base/text.h"

namespace tidewave::net::tcp {
namespace {

// Two SYNs as Linux sent them.
const std::string kSynV4 = *from_hex(
    "4500003c3cbc4000400679fcc0000201c0000202"
    "bed401bb4a09799300000000a002faf016610000020405b40402080aabc782b3000000000103030a");
const std::string kSynV6 = *from_hex(
    "60068d0d0028064020010db800000000000000000000000120010db8000000000000000000000002"
    "83ea01bbd072df2200000000a002fd20590a0000020405a00402080acc8594b0000000000103030a");

Flow reversed(const Flow& flow) {
  return {flow.remote, flow.local, flow.remote_port, flow.local_port};
}

TEST(TcpPacket, ReadsWhatLinuxSends) {
  const std::string padded = kSynV4 + "padding";
  const Incoming v4 = parse_ip(padded).value();
  EXPECT_EQ(v4.flow, (Flow{*IpAddress::parse("192.0.2.2"), *IpAddress::parse("192.0.2.1"), 443, 48852}));
  EXPECT_EQ(parse_segment(v4.tcp), (Segment{.sequence = 0x4a097993,
                                            .window = 64240,
                                            .flags = kSyn,
                                            .has_timestamps = true,
                                            .timestamp = 0xabc782b3}));
  EXPECT_TRUE(has_valid_checksum(v4));
  const Incoming v6 = parse_ip(kSynV6).value();
  EXPECT_EQ(v6.flow, (Flow{*IpAddress::parse("2001:db8::2"), *IpAddress::parse("2001:db8::1"), 443, 33770}));
  EXPECT_TRUE(has_valid_checksum(v6));
}

TEST(TcpPacket, RefusesWhatIsCutShortFragmentedOrCorrupt) {
  for (const std::string& packet : {kSynV4, kSynV6}) {
    for (std::size_t size = 0; size < packet.size(); ++size) EXPECT_FALSE(parse_ip(packet.substr(0, size)));
    for (std::size_t at = packet.size() - 48; at < packet.size(); ++at) {
      std::string corrupt = packet;
      corrupt[at] ^= 4;
      EXPECT_FALSE(has_valid_checksum(parse_ip(corrupt).value()));
    }
  }
  const auto with = [](std::size_t at, char byte) { return std::string(kSynV4).replace(at, 1, 1, byte); };
  EXPECT_FALSE(parse_ip(with(6, 0x20)));
  EXPECT_FALSE(parse_ip(with(7, 1)));
  EXPECT_FALSE(parse_ip(with(9, 17)));
  for (const char option_size : {0, 1, 21}) EXPECT_FALSE(parse_segment(with(41, option_size).substr(20)));
}

TEST(TcpPacket, WritesWhatItReads) {
  const Segment segment{1, 2, 3, kAck | kPsh, true, 4, 5, 3, {{{6, 7}, {8, 9}, {10, 11}}}, "odd"};
  for (const std::string& syn : {kSynV4, kSynV6}) {
    const Flow flow = parse_ip(syn)->flow;
    std::string packet(headers_size(flow, segment), '?');
    write_headers(flow, segment, segment.payload.size(), packet.data());
    packet += segment.payload;
    EXPECT_TRUE(has_valid_checksum(parse_ip(packet).value()));
    finish_checksum(std::span(packet).subspan(ip_header_size(flow)));
    const Incoming read = parse_ip(packet).value();
    EXPECT_EQ(read.flow, reversed(flow));
    EXPECT_EQ(parse_segment(read.tcp), segment);
    EXPECT_TRUE(has_valid_checksum(read));
  }
}

TEST(TcpPacket, WritesTheIpv4HeaderOfLinuxWithoutItsIdentification) {
  std::string packet(40, '?');
  write_headers(reversed(parse_ip(kSynV4)->flow), {}, 20, packet.data());
  // The checksum grows by the identification: 79fc + 3cbc.
  EXPECT_EQ(to_hex(packet.substr(0, 20)), "4500003c000040004006b6b8c0000201c0000202");
}

TEST(TcpPacket, KeepsNothingOfAnEarlierSackOption) {
  const std::string tcp = *from_hex(
      "0001000200000000000000008010000000000000"
      "050a0000000100000002"
      "0502");
  EXPECT_EQ(parse_segment(tcp).value(), Segment{.flags = kAck});
}

TEST(TcpPacket, ReadsTooBig) {
  const std::string v4 =
      *from_hex("450000380000000040010000c0000209c00002010304000000000578") + kSynV4.substr(0, 28);
  const std::string v6 =
      *from_hex("6000000000583a40") + kSynV6.substr(8, 32) + *from_hex("0200000000000578") + kSynV6;
  EXPECT_EQ(parse_too_big(v4).value().flow, reversed(parse_ip(kSynV4)->flow));
  EXPECT_EQ(parse_too_big(v4)->sequence, 0x4a097993);
  EXPECT_EQ(parse_too_big(v4)->tcp_size, 1380);
  EXPECT_EQ(parse_too_big(v6).value().flow, reversed(parse_ip(kSynV6)->flow));
  EXPECT_EQ(parse_too_big(v6)->tcp_size, 1360);
  EXPECT_FALSE(parse_too_big(v4.substr(0, v4.size() - 1)));
  EXPECT_FALSE(parse_too_big(kSynV4));
  EXPECT_TRUE(parse_too_big(std::string(v6).replace(46, 2, *from_hex("0500"))));
  EXPECT_FALSE(parse_too_big(std::string(v6).replace(46, 2, *from_hex("04ff"))));
}

}  // namespace
}  // namespace tidewave::net::tcp
