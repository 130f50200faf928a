// The memory that clients make this process hold, summed over all its servers, and the limit on that.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tidewave::net {

// What one connection holds, in bytes.
struct Footprint {
  std::size_t requests = 0;  // Handshake and protocol state, heads, bodies, and input that was sent ahead.
  std::size_t replies = 0;   // Its share of what it has still to take.

  std::size_t total() const { return requests + replies; }
  Footprint operator+(const Footprint& more) const {
    return {requests + more.requests, replies + more.replies};
  }
};

struct ConnectionMemory {
  std::size_t held = 0;
  std::size_t limit = 0;
  std::uint64_t shed = 0;  // Connections closed for holding too much.
};

// Both are safe on any thread. There is no limit until one is set.
void limit_connection_memory(std::size_t bytes);
ConnectionMemory connection_memory();

// One server's part of the sum. Belongs to its loop, and touches the sum only when it has moved far.
class MemoryAccount {
 public:
  MemoryAccount();
  MemoryAccount(const MemoryAccount&) = delete;
  ~MemoryAccount();

  void change(std::size_t from, std::size_t to) {
    held_ += to - from;
    if (held_ > published_ + kStep || held_ + kStep < published_) publish();
  }
  void publish();
  static void note_shed();

  // Whether the process is over its limit, and this server has grown since it last shed.
  bool must_shed() const { return must_shed_; }
  // How much this server should free now. One within an equal share of the limit keeps all that it has.
  std::size_t excess() const;
  void done_shedding();

 private:
  static constexpr std::size_t kStep = 64 << 10;

  std::size_t held_ = 0;
  std::size_t published_ = 0;
  std::size_t held_after_shedding_ = 0;
  bool must_shed_ = false;
};

}  // namespace tidewave::net
