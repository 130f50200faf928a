#include "net/direct/tcp/receiver.h"

#include <algorithm>
#include <cassert>

namespace tidewave::net::tcp {
namespace {

// An emptied buffer keeps its memory up to this size, which holds a usual request.
constexpr std::size_t kKeptInputCapacity = 2048;
constexpr std::uint8_t kReportedBlocks = 3;

}  // namespace

bool Receiver::accept(const Segment& segment) {
  const std::int64_t size = std::ssize(segment.payload);
  const std::int64_t ahead = distance(next_, segment.sequence);
  const bool is_plain = ahead == 0 && blocks_.empty() && size <= window() && !(segment.flags & kFin);
  const std::int64_t old = std::clamp<std::int64_t>(-ahead, 0, size);
  if (old > 0) duplicate_ = {segment.sequence, static_cast<std::uint32_t>(segment.sequence + old)};
  if (is_finished_) return false;

  const std::int64_t fitting = std::min(size, window() - ahead);
  if (fitting > old) store(ahead + old, segment.payload.substr(old, fitting - old));
  // A FIN beyond a hole is not kept. The peer repeats it.
  if ((segment.flags & kFin) && distance(segment.sequence, next_) == size) {
    is_finished_ = true;
    ++next_;
    blocks_.clear();
  }
  return is_plain;
}

void Receiver::store(std::int64_t ahead, std::string_view bytes) {
  std::int64_t from = ahead;
  std::int64_t to = ahead + std::ssize(bytes);
  std::erase_if(blocks_, [&](const SackBlock& block) {
    if (distance(next_, block.from) > to || distance(next_, block.to) < from) return false;
    from = std::min(from, distance(next_, block.from));
    to = std::max(to, distance(next_, block.to));
    return true;
  });
  if (from > 0 && blocks_.size() == kMaxBlocks) return;

  buffer_.erase(0, consumed_);
  ready_ -= consumed_;
  consumed_ = 0;
  buffer_.resize(std::max<std::size_t>(buffer_.size(), ready_ + to));
  bytes.copy(buffer_.data() + ready_ + ahead, bytes.size());
  if (from > 0) {
    blocks_.insert(blocks_.begin(), SackBlock{static_cast<std::uint32_t>(next_ + from),
                                              static_cast<std::uint32_t>(next_ + to)});
  } else {
    ready_ += to;
    next_ += to;
  }
}

bool Receiver::consume(std::size_t size) {
  assert(size <= input().size());
  consumed_ += size;
  freed_ += size;
  if (consumed_ == std::ssize(buffer_) && buffer_.capacity() > kKeptInputCapacity) {
    std::string().swap(buffer_);
    consumed_ = ready_ = 0;
  }
  return freed_ >= kCapacity / 4 && !is_finished_;
}

void Receiver::report(Segment& segment, bool with_sacks) {
  segment.acknowledgement = reported_ = next_;
  segment.window = window() >> scale_;
  freed_ = 0;
  if (!with_sacks) return;
  if (duplicate_) segment.sacks[segment.sack_count++] = *duplicate_;
  duplicate_.reset();
  for (const SackBlock& block : blocks_) {
    if (segment.sack_count < kReportedBlocks) segment.sacks[segment.sack_count++] = block;
  }
}

}  // namespace tidewave::net::tcp
