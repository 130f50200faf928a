// A loop's end of the table of redundant acknowledgements (redundant_acks.bpf.h). The XDP program drops those
// before it looks their connection up. See journal/thinning-acks.md.
#pragma once

#include <cstdint>
#include <memory>

#include "base/result.h"
#include "net/direct/tcp/ack_batch.h"
#include "net/direct/tcp/packet.h"
#include "net/io/socket.h"

struct DirectAckRange;

namespace tidewave::net::direct {

class RedundantAcks {
 public:
  // `table` is the map direct_redundant. The broker of 0.5.0 gives none, and then nothing is dropped.
  static Result<RedundantAcks> open(const Socket& table);
  static std::uint64_t hash_of(const tcp::Flow& flow);

  // Replaces what was said of that connection before.
  void set(std::uint64_t hash, const tcp::AckRange& range) const;
  void prefetch(std::uint64_t hash) const;

 private:
  std::shared_ptr<DirectAckRange> table_;
};

}  // namespace tidewave::net::direct
