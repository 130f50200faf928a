#include "ingest/gateway/read_queue.h"

#include <algorithm>

namespace tidewave::ingest {
namespace {

constexpr std::size_t kMostBytesOnLoop = 16 << 10;  // About a millisecond.

}  // namespace

void ReadQueue::add(const std::string& channel, std::size_t bytes, Scheduler::Work read) {
  if (bytes <= kMostBytesOnLoop && !last_marks_.contains(channel)) return read()();
  std::uint64_t& mark = last_marks_[channel];
  mark = std::max(mark, progress_) + bytes + 1;
  waiting_.emplace(mark, Read{channel, bytes, std::move(read)});
  if (!busy_) start_next();
}

void ReadQueue::start_next() {
  busy_ = !waiting_.empty();
  if (!busy_) return;
  auto next = waiting_.extract(waiting_.begin());
  progress_ = std::max(progress_, next.key() - next.mapped().bytes);
  scheduler_.offload(Scheduler::Lane::kShort, [this, mark = next.key(), read = std::move(next.mapped())] {
    return [this, mark, channel = read.channel, deliver = read.work()] {
      if (last_marks_.at(channel) == mark) last_marks_.erase(channel);
      start_next();
      deliver();
    };
  });
}

}  // namespace tidewave::ingest
