// Bodies that encoders have sent to this origin, for peers that offer the same by checksum. A peer's offer
// and the encoder's own upload take different ways, so either may come first.
#pragma once

#include <map>

#include "origin/storage/object_store.h"

namespace tidewave::origin {

class Arrivals {
 public:
  // What an upload loses, beside a round trip, if no other origin gets it after all.
  static constexpr Duration kLongestWait = 150ms;

  explicit Arrivals(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Gives the body to those who await it, and to those who ask while the handle lives.
  [[nodiscard]] Handle add(const VerifiedBody& body);
  // Calls back once, perhaps at once: with the body, or with none after kLongestWait.
  void await(const Digest& digest, Found found);

 private:
  using Bodies = std::multimap<Digest, VerifiedBody>;
  class Loan;
  struct Waiter {
    Found found;
    Handle timer;
  };

  Scheduler& scheduler_;
  std::shared_ptr<Bodies> bodies_ = std::make_shared<Bodies>();  // A request may outlive this.
  std::multimap<Digest, Waiter> waiters_;
};

}  // namespace tidewave::origin
