// Tells the XDP program (take.bpf.h) which connections are one loop's. Whoever can do that can read any TCP
// connection of the host, so only the broker does.
#pragma once

#include <cstdint>
#include <map>

#include "net/direct/arrival.h"
#include "net/direct/tcp/packet.h"
#include "net/io/bpf.h"
#include "net/io/socket.h"

namespace tidewave::net::direct {

DirectKey key_of(const tcp::Flow& flow);

class Claims {
 public:
  // `program` must outlive it.
  Claims(const BpfObject& program, std::uint32_t loop);
  Claims(const Claims&) = delete;
  ~Claims();

  // The ring into which the loop's packets are then copied.
  Result<Socket> make_ring() const;
  // False if the slot or the connection is taken, or there is no room for another.
  [[nodiscard]] bool claim(const tcp::Flow& flow, std::uint32_t slot);
  void release(std::uint32_t slot);

 private:
  int flows_;
  int rings_;
  std::uint32_t loop_;
  std::map<std::uint32_t, tcp::Flow> slots_;
};

}  // namespace tidewave::net::direct
