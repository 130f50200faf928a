#include "path/packet.h"

#include <bit>
#include <numeric>

namespace tidewave::path {
namespace {

std::uint16_t checksum_of(iphdr ip) {
  ip.check = 0;
  const auto words = std::bit_cast<std::array<std::uint16_t, sizeof ip / 2>>(ip);
  std::uint32_t sum = std::accumulate(words.begin(), words.end(), 0U);
  while (sum > UINT16_MAX) sum = (sum & UINT16_MAX) + (sum >> 16);
  return ~sum;
}

}  // namespace

bool Headers::is_tcp(long read) const {
  return read >= static_cast<long>(offsetof(Headers, options)) && ip.version == 4 && ip.ihl == 5 &&
         ip.protocol == IPPROTO_TCP && read >= static_cast<long>(size());
}

// TCP's checksum stays unfinished, and marked so. The receiver does not check such a one.
Headers Headers::of_part(std::size_t offset, std::size_t length) const {
  Headers part = *this;
  if (length <= offloads.segment_size) part.offloads.segmentation = part.offloads.segment_size = 0;
  part.offloads.header_size = size() - sizeof offloads;
  part.ip.tot_len = htons(part.offloads.header_size + length);
  part.ip.check = checksum_of(part.ip);
  part.tcp.seq = htonl(ntohl(tcp.seq) + offset);
  if (offset + length < payload_size()) part.tcp.fin = part.tcp.psh = 0;
  return part;
}

}  // namespace tidewave::path
