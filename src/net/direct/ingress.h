// One loop's end of the XDP program (take.bpf.h): claims connections, and reads their packets.
#pragma once

#include <functional>
#include <memory>

#include "base/time.h"
#include "net/direct/tcp/packet.h"
#include "net/io/bpf.h"
#include "net/io/socket.h"

struct ring_buffer;

namespace tidewave::net::direct {

class Ingress {
 public:
  // `packet` begins with its IP header. The slot may have had another connection when it arrived.
  using Receiver = std::function<void(std::uint32_t slot, std::string_view packet, Instant arrived)>;

  // `program` must outlive it.
  static Result<std::unique_ptr<Ingress>> open(const BpfObject& program, std::uint32_t loop,
                                               Receiver receiver);

  // False if there is no room for another.
  [[nodiscard]] bool claim(const tcp::Flow& flow, std::uint32_t slot) const;
  void release(const tcp::Flow& flow) const;
  // Gives the receiver what has arrived.
  void poll();

 private:
  static int on_entry(void* self, void* entry, std::size_t size);

  Receiver receiver_;
  std::uint32_t loop_ = 0;
  int flows_ = -1;
  int left_in_poll_ = 0;
  Socket ring_map_;
  std::shared_ptr<ring_buffer> ring_;
};

}  // namespace tidewave::net::direct
