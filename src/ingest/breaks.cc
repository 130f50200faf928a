#include "ingest/breaks.h"

#include <algorithm>

#include "ingest/families.h"
#include "ingest/limits.h"
#include "ingest/placing.h"

namespace tidewave::ingest {
namespace {

// How far apart two renditions may put one discontinuity. Each that is placed by arrival may be so far out.
constexpr Duration kLeeway = kPatience;

}  // namespace

Crossing::Crossing(const ChannelDraft& channel, const Period& period, FamilyId family, const Row* last,
                   Ready ready)
    : channel_(channel),
      period_(period),
      run_(channel.runs.at(period.run)),
      family_(family),
      last_(last),
      ready_(ready),
      is_guess_(is_placed_by_arrival(channel, run_, family)) {}

// A segment that is listed with the tag tells of it, whether or not its bytes have come.
std::optional<Break> Crossing::first_tag() const {
  const bool has_media = last_ != nullptr && last_->position;
  const auto began_period = [&](const Cell& cell) {
    return !has_media &&
           (!period_.piece || cell.segment.piece <= period_.piece || cell.start <= period_.from + kTolerance);
  };
  std::optional<Break> first;
  for (const auto& [path, feed] : run_.feeds) {
    if (channel_.tracks.at(path).family != family_ || is_out_of_place(channel_, path, feed)) continue;
    if (feed.doubted && &feed != ready_.feed) continue;
    const auto end = feed.cells.upper_bound(first ? first->position : ready_.position);
    const Position from = std::min(run_.next_of(family_), first ? first->position : ready_.position);
    const auto tagged = std::find_if(feed.cells.lower_bound(from), end, [&](const auto& each) {
      return each.second.segment.discontinuity && !began_period(each.second);
    });
    if (tagged == end) continue;
    const Cell& cell = tagged->second;
    first = {tagged->first, is_direct() ? last_->end() : cell.start, cell.segment.piece, is_guess_};
  }
  return first;
}

std::optional<Break> Crossing::find_break() const {
  const std::optional<Break> tag = first_tag();
  const Cell& cell = *ready_.cell;
  if (tag || is_direct() || !period_.piece || cell.segment.piece != *period_.piece + 1) return tag;
  // The tag itself was in a playlist that never came, or from before the rendition began.
  if (cell.start <= period_.from + kTolerance) return std::nullopt;
  return Break{ready_.position, cell.start, cell.segment.piece, true};
}

bool Crossing::reaches(const Period& later) const {
  const Cell& cell = *ready_.cell;
  if (later.family == family_) return ready_.position >= later.position;
  if (is_direct() && first_tag()) return true;
  if (!later.tagged) return cell.middle() > later.from;
  const Duration doubt = is_guess_ || later.estimated ? kLeeway : 0s;
  if (is_direct()) return cell.start > later.from + kLeeway + doubt;
  // Near the discontinuity the packager's count of them decides, if it keeps one.
  if (later.piece <= period_.piece || cell.segment.piece < period_.piece) return cell.middle() > later.from;
  if (cell.segment.piece < later.piece) return cell.middle() > later.from + doubt;
  return cell.middle() > later.from - (later.estimated ? kMostLag : doubt);
}

void begin_break(ChannelDraft& channel, FamilyId family, const Break& at) {
  std::vector<Period>& periods = channel.note.periods;
  Period& before = periods.back();
  const Period period{.id = before.id + 1,
                      .run = before.run,
                      .from = at.start,
                      .reach = std::max(before.reach, at.start),
                      .opened = channel.now(),
                      .family = family,
                      .position = at.position,
                      .piece = at.piece,
                      .tagged = true,
                      .estimated = at.estimated};
  before.reach = at.start;
  periods.push_back(period);
}

void agree_on_break(ChannelDraft& channel, Family& family) {
  if (!family.broke_at) return;
  std::vector<Period>& periods = channel.note.periods;
  const std::size_t index = family.period - periods.front().id;
  Period& period = periods.at(index);
  Run& run = channel.runs.at(period.run);
  const bool is_guess = is_placed_by_arrival(channel, run, family.id);
  if (is_guess && period.estimated) return;
  const Duration error = period.from - *family.broke_at;
  family.broke_at.reset();
  if (period.estimated) {
    period.from -= error;
    period.estimated = false;
    if (index > 0) periods[index - 1].reach = std::min(periods[index - 1].reach - error, period.from);
  } else if (is_guess && std::chrono::abs(error) <= 2 * kLeeway) {
    move_in_time(channel, run, family, error);
    for (auto& [path, feed] : run.feeds) feed.by_arrival &= channel.tracks.at(path).family != family.id;
  }
}

bool can_break_before(const ChannelDraft& channel, const Family& family, Number number) {
  const Row& row = family.rows.at(number - family.first);
  const std::vector<Period>& periods = channel.note.periods;
  return row.period == family.period &&
         (row.period == periods.back().id || periods.at(row.period + 1 - periods.front().id).run == row.run);
}

void break_before(ChannelDraft& channel, Family& family, Number number, const Cell& cell) {
  const Row& row = family.rows.at(number - family.first);
  if (!row.position || !can_break_before(channel, family, number)) return;
  if (row.period == channel.note.periods.back().id) {
    const bool is_guess = is_placed_by_arrival(channel, channel.runs.at(row.run), family.id);
    begin_break(channel, family.id, {*row.position, row.start, cell.segment.piece, is_guess});
  }
  ++family.period;
  family.broke_at = row.start;
  for (; number < family.next(); ++number) family.rows[number - family.first].period = family.period;
}

}  // namespace tidewave::ingest
