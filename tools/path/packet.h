// TCP over IPv4 as a tun device gives and takes it, and what a network card does to it.
#pragma once

#include <netinet/ip.h>
#include <netinet/tcp.h>

#include <array>
#include <cstdint>
#include <span>

namespace tidewave::path {

// struct virtio_net_hdr, whose header file does not compile as C++.
struct Offloads {
  std::uint8_t flags;
  std::uint8_t segmentation;
  std::uint16_t header_size;
  std::uint16_t segment_size;  // 0 for a single segment.
  std::uint16_t checksum_start;
  std::uint16_t checksum_offset;
  std::uint16_t padding;  // Aligns what follows.
};

struct Headers {
  Offloads offloads;
  iphdr ip;
  tcphdr tcp;
  std::array<char, 40> options;

  // Of a packet that was `read` bytes long.
  bool is_tcp(long read) const;
  // With the offloads.
  std::size_t size() const { return sizeof offloads + sizeof ip + 4 * std::size_t{tcp.doff}; }
  std::size_t payload_size() const { return sizeof offloads + ntohs(ip.tot_len) - size(); }
  // Those of a packet that holds only this part of the payload.
  Headers of_part(std::size_t offset, std::size_t length) const;
};

// Up to 64 KB of segments, as the sender's TCP hands them to a card.
struct Packet {
  Headers headers;
  std::array<char, 64 << 10> rest;

  char* payload() { return reinterpret_cast<char*>(this) + headers.size(); }
};

}  // namespace tidewave::path
