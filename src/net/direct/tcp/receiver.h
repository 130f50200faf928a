// Puts the peer's bytes in order, and says what to acknowledge. Viewers send little, so the window is fixed.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "net/direct/tcp/segment.h"

namespace tidewave::net::tcp {

class Receiver {
 public:
  static constexpr std::int64_t kCapacity = 65535;
  // Runs of bytes beyond a hole. A segment that would begin one more is dropped.
  static constexpr std::size_t kMaxBlocks = 16;

  Receiver(std::uint32_t next, std::uint8_t scale) : next_(next), reported_(next), scale_(scale) {}

  std::uint32_t next() const { return next_; }
  // What our last segment acknowledged.
  std::uint32_t reported() const { return reported_; }
  std::int64_t window() const { return kCapacity - (ready_ - consumed_); }
  bool is_finished() const { return is_finished_; }

  // Takes the payload and the FIN. Gives false if they call for an acknowledgement at once.
  bool accept(const Segment& segment);
  std::string_view input() const { return {buffer_.data() + consumed_, buffer_.data() + ready_}; }
  // Gives true if the window has opened by enough to say so.
  bool consume(std::size_t size);
  // Fills in the acknowledgement and the window, and SACK blocks if the segment has room for them.
  void report(Segment& segment, bool with_sacks);
  bool has_sacks() const { return duplicate_ || !blocks_.empty(); }

 private:
  void store(std::int64_t ahead, std::string_view bytes);

  std::uint32_t next_;
  std::uint32_t reported_;
  std::uint8_t scale_;
  bool is_finished_ = false;
  std::int64_t consumed_ = 0;  // Positions in buffer_, where ready_ is that of next_.
  std::int64_t ready_ = 0;
  std::int64_t freed_ = 0;  // Since the last report.
  std::optional<SackBlock> duplicate_;
  std::vector<SackBlock> blocks_;  // The last changed comes first.
  std::string buffer_;
};

}  // namespace tidewave::net::tcp
