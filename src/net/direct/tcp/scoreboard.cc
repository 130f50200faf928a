#include "net/direct/tcp/scoreboard.h"

#include <algorithm>
#include <span>

#include "net/io/prefetch.h"

namespace tidewave::net::tcp {
namespace {

constexpr Delivery kNothingDelivered;

}  // namespace

void Scoreboard::prefetch() const {
  net::prefetch(entries_.data() + first_, 3 * sizeof(Entry));
  net::prefetch(entries_.data() + entries_.size(), 2 * sizeof(Entry));
}

std::size_t Scoreboard::index_of(std::int64_t offset) const {
  const auto ends_before = [offset](const Entry& entry) { return entry.to <= offset; };
  return std::partition_point(entries_.begin() + first_, entries_.end(), ends_before) - entries_.begin();
}

void Scoreboard::split(std::size_t index, std::int64_t offset) {
  entries_.insert(entries_.begin() + index, entries_[index]);
  entries_[index].to = offset;
  entries_[index + 1].from = offset;
}

// Makes one entry of those from `first` to `last`, which have one fate.
void Scoreboard::join(std::size_t first, std::size_t last) {
  entries_[first].to = entries_[last].to;
  entries_.erase(entries_.begin() + first + 1, entries_.begin() + last + 1);
}

void Scoreboard::set_fate(Entry& entry, Fate fate) {
  bytes_[entry.fate] -= entry.size();
  bytes_[fate] += entry.size();
  entry.fate = fate;
}

void Scoreboard::record_send(Extent extent, Instant now) {
  if (empty()) delivered_at_ = delivered_sent_at_ = now;
  const Transmission transmission{.serial = ++serial_,
                                  .at = now,
                                  .prior_sent_at = delivered_sent_at_,
                                  .prior_delivered_at = delivered_at_,
                                  .prior_total = total_,
                                  .is_repeat = extent.from < sent_,
                                  .app_limited = total_ < app_limited_until_};
  if (!transmission.is_repeat) {
    entries_.push_back({extent, transmission, kInFlight});
    bytes_[kInFlight] += extent.size();
    sent_ = extent.to;
    return;
  }
  const std::size_t first = index_of(extent.from);
  const std::size_t last = index_of(extent.to - 1);
  if (extent.to < entries_[last].to) split(last, extent.to);
  join(first, last);
  set_fate(entries_[first], kInFlight);
  entries_[first].sent = transmission;
}

Extent Scoreboard::next_lost() const {
  // The first entry goes in any case, since only its delivery is sure to make room.
  if (lost() == 0 || (entries() >= 2 * kMaxEntries && entries_[first_].fate != kLost)) return {};
  const auto is_lost = [](const Entry& entry) { return entry.fate == kLost; };
  const auto first = std::find_if(entries_.begin() + first_, entries_.end(), is_lost);
  return {first->from, std::prev(std::find_if_not(first, entries_.end(), is_lost))->to};
}

void Scoreboard::begin(Instant now, Duration min_rtt) {
  now_ = now;
  min_rtt_ = min_rtt;
  highest_before_ = highest_delivered_;
  newest_.serial = 0;
  delivery_ = kNothingDelivered;
  delivery_.in_flight_before = in_flight();
}

// The peer answers something that was sent by `sent_by`.
void Scoreboard::deliver(const Entry& entry, std::int64_t to, Instant sent_by) {
  const Transmission& sent = entry.sent;
  delivery_.delivered += to - entry.from;
  highest_delivered_ = std::max(highest_delivered_, to);
  const bool is_doubtful = sent.is_repeat && sent.at > sent_by;
  if (sent.serial > newest_.serial) {
    newest_ = sent;
    newest_is_doubtful_ = is_doubtful;
  }
  if (is_doubtful) return;
  if (!sent.is_repeat && to < highest_before_) has_seen_reordering_ = true;
  if (std::pair(sent.serial, to) > std::pair(rack_serial_, rack_end_)) {
    rack_serial_ = sent.serial;
    rack_end_ = to;
    rack_rtt_ = now_ - sent.at;
  }
}

void Scoreboard::acknowledge(std::int64_t offset, std::optional<Instant> echoed) {
  while (acknowledged_ < offset) {
    Entry& entry = entries_[first_];
    acknowledged_ = std::min(offset, entry.to);
    if (entry.fate != kSacked) deliver(entry, acknowledged_, echoed.value_or(latest_answerable()));
    bytes_[entry.fate] -= acknowledged_ - entry.from;
    entry.from = acknowledged_;
    if (entry.size() == 0) ++first_;
  }
  if (first_ > entries()) {
    entries_.erase(entries_.begin(), entries_.begin() + first_);
    first_ = 0;
  }
}

void Scoreboard::sack(Extent extent) {
  for (std::size_t i = index_of(extent.from); i < entries_.size() && entries_[i].from < extent.to; ++i) {
    if (entries_[i].fate == kSacked) continue;
    Entry& entry = entries_[i];
    if (i > first_ && entries_[i - 1].fate == kSacked && entry.from >= extent.from && entry.to > extent.to) {
      // Most SACKs only lengthen the last one.
      deliver(entry, extent.to, latest_answerable());
      bytes_[entry.fate] -= extent.to - entry.from;
      bytes_[kSacked] += extent.to - entry.from;
      entries_[i - 1].to = entry.from = extent.to;
      return;
    }
    if (is_full() && (entry.from < extent.from || entry.to > extent.to)) continue;
    if (entry.from < extent.from) split(i++, extent.from);
    if (entries_[i].to > extent.to) split(i, extent.to);
    deliver(entries_[i], entries_[i].to, latest_answerable());
    set_fate(entries_[i], kSacked);
    const std::size_t last = i + 1 < entries_.size() && entries_[i + 1].fate == kSacked ? i + 1 : i;
    if (i > first_ && entries_[i - 1].fate == kSacked) --i;
    join(i, last);
  }
}

std::optional<Instant> Scoreboard::detect_losses(Duration reordering_window) {
  std::optional<Instant> next;
  for (Entry& entry : std::span(entries_).subspan(first_)) {
    if (entry.fate != kInFlight) continue;
    if (std::pair(entry.sent.serial, entry.to) > std::pair(rack_serial_, rack_end_)) {
      if (entry.sent.is_repeat) continue;
      break;  // All higher bytes were sent later still.
    }
    const Instant due = entry.sent.at + rack_rtt_ + reordering_window;
    if (due <= now_) {
      set_fate(entry, kLost);
      delivery_.lost += entry.size();
    } else {
      next = std::min(due, next.value_or(due));
    }
  }
  return next;
}

const Delivery& Scoreboard::end() {
  total_ += delivery_.delivered;
  delivery_.total = total_;
  delivery_.in_flight = in_flight();
  if (delivery_.delivered > 0) delivered_at_ = now_;
  if (newest_.serial == 0) return delivery_;

  delivered_sent_at_ = newest_.at;
  delivery_.total_when_sent = newest_.prior_total;
  delivery_.app_limited = newest_.app_limited;
  if (newest_is_doubtful_ || now_ <= newest_.at) return delivery_;
  if (!newest_.is_repeat) delivery_.rtt = now_ - newest_.at;
  // Acknowledgements may come bunched, but nothing is delivered faster than it was sent.
  const Duration interval = std::max(newest_.at - newest_.prior_sent_at, now_ - newest_.prior_delivered_at);
  if (interval > 0us) delivery_.rate = static_cast<double>(total_ - newest_.prior_total) / interval.count();
  return delivery_;
}

std::int64_t Scoreboard::lose_all() {
  const std::int64_t before = lost();
  const bool has_reneged = !empty() && entries_[first_].fate == kSacked;
  for (Entry& entry : std::span(entries_).subspan(first_)) {
    if (entry.fate == kInFlight || has_reneged) set_fate(entry, kLost);
  }
  return lost() - before;
}

std::int64_t Scoreboard::lose_tail(std::int64_t size) {
  std::size_t i = entries_.size() - 1;
  while (entries_[i].fate != kInFlight) --i;
  const std::int64_t end = entries_[i].to;
  if (entries_[i].size() > size && !is_full()) split(i++, end - size);
  set_fate(entries_[i], kLost);
  return end;
}

void Scoreboard::undo_losses() {
  for (Entry& entry : std::span(entries_).subspan(first_)) {
    if (entry.fate == kLost) set_fate(entry, kInFlight);
  }
}

}  // namespace tidewave::net::tcp
