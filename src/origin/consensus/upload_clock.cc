#include "origin/consensus/upload_clock.h"

#include <algorithm>
#include <vector>

#include "ingest/limits.h"

namespace tidewave::origin {
namespace {

constexpr Duration kInterval = 50ms;
constexpr std::size_t kLongestHistory = 4096;
// An instant this soon after the last contact is dated without waiting for the next.
constexpr Duration kRunsOn = 500ms;
// Real clocks drift apart by less than ingest's slack in this time.
constexpr Duration kSureFor = 5min;

}  // namespace

UploadClock::UploadClock(const ingest::Ledger& ledger, ingest::OriginIndex self, Instant now,
                         WallTime wall_time)
    : ledger_(ledger), self_(self), zero_(now - ledger.upload_time()) {
  zero_ = std::min(zero_, zero_by_wall(now, wall_time).value_or(zero_));
}

std::optional<Instant> UploadClock::zero_by_wall(Instant now, WallTime wall_time) const {
  const std::optional<Duration> offset = ledger_.clocks().wall_offsets.at(self_);
  return offset ? std::optional(now - (wall_time.time_since_epoch() + *offset)) : std::nullopt;
}

ingest::UploadTime UploadClock::count(Instant now) const {
  return std::max(now - zero_, ledger_.upload_time());
}

bool UploadClock::is_sure(Instant now) const {
  return !history_.empty() && now < history_.back().at + kSureFor;
}

// A reading may have been long on its way, so a count that it allows is better than its own.
void UploadClock::hear(ingest::OriginIndex peer, const Reading& reading, Duration age, Instant now,
                       WallTime wall_time) {
  if (reading.is_sure) wall_offsets_.at(peer) = reading.time - reading.wall_time.time_since_epoch();
  const Instant zero = now - reading.time;
  Bounds bounds{zero - age, zero, now};
  if (is_sure(now)) {
    if (reading.is_sure) zero_ = std::min(zero_, zero);
  } else if (reading.is_sure) {
    if (told_) {
      bounds.latest = std::min(bounds.latest, told_->latest);
      bounds.earliest = std::min(std::max(bounds.earliest, told_->earliest), bounds.latest);
      bounds.since = told_->since;
    }
    told_ = bounds;
    const std::optional<Instant> own = zero_by_wall(now, wall_time);
    zero_ = own && bounds.allow(*own) ? *own : bounds.latest;
    history_.clear();
  } else {
    guesses_.at(peer) = bounds.allow(zero_) ? zero_ : zero;
  }
}

// A count that is behind makes a run seem older than it is, and a dead process's files its own. So where
// readings are all that it has, it gives a fresher one time to come.
bool UploadClock::awaits_better(Instant now) const {
  if (!told_ || zero_ != told_->latest) return false;
  const Duration doubt = told_->latest - told_->earliest;
  return doubt > ingest::kSlack && now < told_->since + 2 * doubt;
}

// The middle of three guesses, or the lower count of two.
void UploadClock::settle_guesses() {
  std::vector<Instant> zeros{zero_};
  for (const std::optional<Instant>& guess : guesses_) {
    if (guess) zeros.push_back(*guess);
  }
  std::ranges::sort(zeros);
  const Instant agreed = zeros[zeros.size() / 2];
  if (std::exchange(zero_, agreed) < agreed) history_.clear();
}

void UploadClock::in_touch(Instant now) {
  if (awaits_better(now)) return;
  if (!is_sure(now) && !told_) settle_guesses();
  guesses_ = {};
  told_.reset();
  zero_ = now - count(now);
  if (!history_.empty() && now < history_.back().at + kInterval) return;
  if (history_.size() == kLongestHistory) history_.pop_front();
  history_.push_back({now, now - zero_});
}

// Between two contacts, what this origin's own clock lost is spread evenly.
std::optional<ingest::UploadTime> UploadClock::at(Instant instant) const {
  if (history_.empty() || instant > history_.back().at + kRunsOn) return std::nullopt;
  const auto after = std::ranges::upper_bound(history_, instant, {}, &Past::at);
  if (after == history_.begin()) return after->time - (after->at - instant);
  const Past& before = *std::prev(after);
  if (after == history_.end()) return before.time + (instant - before.at);
  const double share = to_seconds(instant - before.at) / to_seconds(after->at - before.at);
  return before.time + from_seconds(share * to_seconds(after->time - before.time));
}

ingest::ClockNote UploadClock::note_after(const ingest::ClockNote& last, timeline::StreamClock clock,
                                          Instant now, WallTime wall_time) const {
  ingest::ClockNote note = last.moved_on(clock, count(now));
  for (const ingest::OriginIndex origin : ingest::kEveryOrigin) {
    if (wall_offsets_.at(origin)) note.wall_offsets.at(origin) = wall_offsets_.at(origin);
  }
  note.wall_offsets.at(self_) = count(now) - wall_time.time_since_epoch();
  return note;
}

}  // namespace tidewave::origin
