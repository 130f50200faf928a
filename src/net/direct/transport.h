// The direct transport of one loop. The kernel opens a connection and carries its handshake. The loop then
// takes it over and speaks TCP itself, with no send buffer and no timer for each packet. On every tick it
// reads what the XDP program has set aside, and sends what is due. See journal/direct-transport.md.
#pragma once

#include <atomic>
#include <queue>
#include <vector>

#include "net/direct/breaker.h"
#include "net/direct/broker.h"
#include "net/direct/endpoint.h"
#include "net/direct/ingress.h"
#include "net/direct/redundant_acks.h"
#include "net/direct/tcp/ack_batch.h"
#include "net/io/card.h"
#include "net/io/stream.h"

namespace tidewave::net::direct {

// Belongs to its loop's thread, but may be made before the loop runs and destroyed after it has stopped.
class Transport {
 public:
  enum class Outcome : std::uint8_t { kTaken, kNotNow, kNever };

  // Loops are numbered from 0. `xdp` must outlive it.
  static Result<std::shared_ptr<Transport>> open(Loop& loop, std::uint32_t number, const Xdp& xdp,
                                                 const Broker& broker, std::shared_ptr<ResetGuard> guard);
  Transport(Loop& loop, const Xdp& xdp, BrokerChannel broker, std::shared_ptr<ResetGuard> guard, Wire wire);
  Transport(const Transport&) = delete;

  // If it takes the connection, it replaces `stream` by one that no longer uses the socket, and that must
  // not outlive this. Keep the socket open all the same, or the kernel would answer stray packets by resets.
  Outcome take_over(const Socket& socket, std::unique_ptr<Stream>& stream, OnEvents on_events);
  // What keeps new connections with the kernel that an operator could mend, or nothing. Safe on any thread.
  std::string obstacle() const;

  // For that stream.
  Instant now() const { return loop_.now(); }
  Endpoint& endpoint(std::uint32_t slot) const { return *slots_[slot].endpoint; }
  void run(std::uint32_t slot);

 private:
  struct alignas(64) Slot {
    std::unique_ptr<Endpoint> endpoint;
    ResetGuard::Entry* entry = nullptr;
    Instant due = Instant::max();
    Instant alarm = Instant::max();  // Its earliest place in `alarms_`, which is never after `due`.
    std::uint64_t hash = 0;  // For RedundantAcks.
    bool is_ready = false;
    tcp::AckBatch acks;
  };
  using Alarm = std::pair<Instant, std::uint32_t>;

  Handle begin_trial(std::uint32_t slot, const Socket& socket);
  bool has_free_slot();
  void on_packet(std::uint32_t slot, std::string_view packet, Instant arrived);
  void make_ready(std::uint32_t slot);
  void set_alarm(std::uint32_t slot);
  void run_ready();
  void tick();

  Loop& loop_;
  const Xdp& xdp_;
  BrokerChannel broker_;
  Breaker breaker_{loop_};
  // Why connections have stayed with the kernel since the last hand-over.
  std::atomic<int> unnamed_device_ = 0;
  std::atomic<bool> lacks_conntrack_ = false;
  std::atomic<bool> lacks_broker_ = false;
  std::shared_ptr<ResetGuard> guard_;
  Wire wire_;
  std::unique_ptr<Ingress> ingress_;
  RedundantAcks redundant_acks_;
  std::vector<Slot> slots_;
  std::vector<std::uint32_t> free_;
  std::vector<std::uint32_t> ready_;
  std::priority_queue<Alarm, std::vector<Alarm>, std::greater<>> alarms_;
  Handle ticker_;  // Only while it has connections.
};

}  // namespace tidewave::net::direct
