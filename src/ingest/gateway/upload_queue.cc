#include "ingest/gateway/upload_queue.h"

#include <algorithm>

namespace tidewave::ingest {
namespace {

// A window beyond what an origin can do in a commit's time gains nothing, and a burst would fill it.
constexpr double kStepsPerSecond = 16'000;
constexpr std::size_t kAlwaysUseful = 64;
// A commit may wait for the entry that is under way, and then for a sync that is. Beyond that it has queued.
constexpr int kCommitTimes = 3;
constexpr Duration kLongestQueueing = 50ms;
constexpr Duration kLittleWork = kLongestQueueing / 2;
constexpr int kBusyOverIdle = 3;
constexpr Duration kLongestStoring = 1500ms;  // Half of the time after which copies are given up.
// A request that comes this soon after a reply was waiting for it.
constexpr Duration kFollowUp = 250ms;
constexpr std::size_t kUploadsPerTurn = 64;
constexpr Duration kRestAfterTurn = 1s;
// A channel that has had one turn is not yet on time again.
constexpr Duration kRememberedWait = 5s;

}  // namespace

void UploadWindow::measure(const Sample& upload) {
  round_.storing += upload.submitted - upload.admitted;
  round_.committing += upload.committed - upload.submitted;
  ++round_.uploads;
  if (upload.admitted < round_.began) return;

  const bool stores_slowly = round_.storing / round_.uploads > kLongestStoring;
  is_congested_ = stores_slowly || round_.committing / round_.uploads >
                                       kCommitTimes * upload.usual_commit_time + kLongestQueueing;
  // Fewer uploads save work. They shorten no wait for a disk, a peer or a core.
  const Duration work = upload.time_running - round_.time_running;
  // Between distant origins even a light load adds up to much work in a round, so the loop must also be busy.
  // Waits beyond what the distance explains are for other origins' work.
  const Duration length =
      upload.committed - (round_.began == Instant::min() ? upload.admitted : round_.began);
  const Duration idle = std::min(length - work, kCommitTimes * upload.usual_commit_time);
  const bool holds_much_work = work > upload.usual_commit_time + kLittleWork && work > kBusyOverIdle * idle;
  const bool narrows = stores_slowly || (is_congested_ && holds_much_work);
  const auto useful = static_cast<std::size_t>(kStepsPerSecond *
                                               to_seconds(upload.usual_commit_time + upload.batch_interval));
  size_ = std::clamp(narrows ? size_ / 2 : size_ + size_ / 4, kSmallest,
                     std::clamp(useful, kAlwaysUseful, kLargest));
  round_ = {.began = upload.committed, .time_running = upload.time_running};
}

void UploadWindow::note_timeout(Instant admitted, Instant now) {
  if (admitted < round_.began) return;
  is_congested_ = true;
  size_ = std::max(size_ / 2, kSmallest);
  round_ = {.began = now, .time_running = round_.time_running};
}

bool UploadQueue::Channel::is_active(Instant now) const {
  return admitted > 0 || now - finished_at < kFollowUp;
}

void UploadQueue::add(const std::string& channel, Rank rank, Id id, Instant now) {
  if (!is_overloaded()) calm_at_ = now;
  auto& [name, own] = *channels_.try_emplace(channel).first;
  own.rank = {rank, name};
  if (own.waiting.empty()) own.waiting_since = now;
  if (own.waiting.empty()) (own.left_of_turn > 0 && own.is_active(now) ? in_turn_ : in_line_).push_back(&own);
  own.waiting.push_back(id);
}

void UploadQueue::remove(const std::string& channel, Id id) {
  Channel& own = channels_.at(channel);
  std::erase(own.waiting, id);
  if (!own.waiting.empty()) return;
  std::erase(in_turn_, &own);
  std::erase(in_line_, &own);
}

bool UploadQueue::is_passed_over(const std::string& channel, Instant now) const {
  const auto own = is_overloaded() ? channels_.find(channel) : channels_.end();
  return own != channels_.end() && (own->second.has_waited_long(now) || now < own->second.passed_over_until);
}

// Puts the channel whose upload is next at the front of those in turn.
void UploadQueue::choose_channel(Instant now) {
  auto in_line = in_line_.begin();
  if (overloaded_for(now) > kLongestBurst) {
    const auto rank = [now](const Channel* one) {
      return std::pair(std::max(one->rests_until, now), one->rank);
    };
    in_line = std::ranges::min_element(in_line_, {}, rank);
    if (!in_turn_.empty()) {
      std::iter_swap(in_turn_.begin(), std::ranges::min_element(in_turn_, {}, rank));
      if (in_line == in_line_.end() || rank(in_turn_.front()) < rank(*in_line)) return;
    }
  } else if (!in_turn_.empty()) {
    return;
  }
  (*in_line)->left_of_turn = kUploadsPerTurn;
  in_turn_.push_front(*in_line);
  in_line_.erase(in_line);
}

std::optional<UploadQueue::Id> UploadQueue::admit(Instant now) {
  if (admitted_ >= window_.size() || !has_backlog()) return std::nullopt;
  choose_channel(now);
  Channel& next = *in_turn_.front();
  if (next.has_waited_long(now)) next.passed_over_until = now + kRememberedWait;
  const Id id = next.waiting.front();
  next.waiting.pop_front();
  ++next.admitted;
  ++admitted_;
  next.waiting_since = now;
  if (--next.left_of_turn == 0) next.rests_until = now + kRestAfterTurn;
  if (next.left_of_turn == 0 || next.waiting.empty()) {
    in_turn_.pop_front();
    if (!next.waiting.empty()) in_line_.push_back(&next);
  }
  return id;
}

void UploadQueue::leave(const std::string& channel, Instant now) {
  Channel& own = channels_.at(channel);
  --own.admitted;
  --admitted_;
  own.finished_at = now;
  if (now - swept_at_ < kFollowUp) return;
  swept_at_ = now;
  std::erase_if(channels_, [&](const auto& each) {
    const Channel& one = each.second;
    return one.waiting.empty() && !one.is_active(now) && now >= one.passed_over_until;
  });
}

}  // namespace tidewave::ingest
