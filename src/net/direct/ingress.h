// One loop's end of the XDP program (take.bpf.h): reads the packets of the connections that it has claimed.
#pragma once

#include <functional>
#include <memory>

#include "base/time.h"
#include "net/io/socket.h"

struct ring_buffer;

namespace tidewave::net::direct {

class Ingress {
 public:
  // `packet` begins with its IP header. The slot may have had another connection when it arrived.
  using Receiver = std::function<void(std::uint32_t slot, std::string_view packet, Instant arrived)>;

  // `ring` is from Claims::make_ring().
  static Result<std::unique_ptr<Ingress>> open(Socket ring, Receiver receiver);

  // Gives the receiver what has arrived.
  void poll();

 private:
  static int on_entry(void* self, void* entry, std::size_t size);

  Receiver receiver_;
  int left_in_poll_ = 0;
  Socket ring_map_;
  std::shared_ptr<ring_buffer> ring_;
};

}  // namespace tidewave::net::direct
