// Counts memory for as long as anybody holds it, on any thread.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

namespace tidewave {

class MemoryTally {
 public:
  // Its bytes count until its last copy is gone. It may outlive the tally.
  using Charge = std::shared_ptr<const void>;

  Charge charge(std::uint64_t bytes) {
    *bytes_ += bytes;
    return {bytes_.get(), [sum = bytes_, bytes](const void*) { *sum -= bytes; }};
  }
  std::uint64_t bytes() const { return *bytes_; }

 private:
  std::shared_ptr<std::atomic<std::uint64_t>> bytes_ = std::make_shared<std::atomic<std::uint64_t>>(0);
};

}  // namespace tidewave
