// One receive queue of the servers' card, whose interrupts one core takes.
//
//   forwarder -> tap "feedN" -> XDP redirect -> veth "outN" -> ring of veth "inN" -> server
//
// The ring holds raw frames, as a card's does. So that core pays for XDP, and for all that follows it.
#pragma once

#include <memory>
#include <mutex>

#include "base/time.h"
#include "path/namespace.h"

namespace tidewave::path {

class ReceiveQueue {
 public:
  struct Options {
    std::size_t index = 0;
    int core = 0;
    Duration between_interrupts{};
  };

  static Result<std::unique_ptr<ReceiveQueue>> make(const Namespace& servers, const Namespace& viewers,
                                                    const Options& options);

  // The servers' device that has it.
  static std::string card(std::size_t index) { return "in" + std::to_string(index); }

  // Takes an IP packet, unless the ring is full. May be called on any thread.
  bool send(std::string_view packet);

 private:
  bool take_place();

  Descriptor tap_;
  Descriptor redirect_;
  Descriptor statistics_;  // How many frames have left the ring.
  std::mutex mutex_;
  std::uint64_t sent_ = 0;
  std::uint64_t received_ = 0;
};

}  // namespace tidewave::path
