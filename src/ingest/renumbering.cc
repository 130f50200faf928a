#include "ingest/renumbering.h"

#include <algorithm>

#include "ingest/families.h"
#include "ingest/feeds.h"
#include "ingest/limits.h"
#include "ingest/placing.h"

namespace tidewave::ingest {
namespace {

// What gives a feed the numbers that another has for the same dates, once both have listed one moment.
std::optional<Position> shift_between(const Feed& feed, const Feed& other) {
  const auto position_ending_at = [](const Feed& each, WallTime date) -> std::optional<Position> {
    for (const auto& [position, cell] : each.cells) {
      if (cell.segment.date &&
          std::chrono::abs(*cell.segment.date + cell.segment.duration - date) <= kTolerance)
        return position;
    }
    return std::nullopt;
  };
  if (!feed.end_date || !other.end_date) return std::nullopt;
  if (const auto theirs = position_ending_at(other, *feed.end_date)) return *theirs - feed.high;
  if (const auto own = position_ending_at(feed, *other.end_date)) return other.high - *own;
  return std::nullopt;
}

void give_numbers(Feed& feed, Position by) {
  shift_positions(feed, by);
  if (!feed.cells.empty()) feed.floor = feed.cells.begin()->first;
  feed.own_numbers = feed.doubted = false;
}

}  // namespace

Renumbering::Renumbering(ChannelDraft& channel, Run& run, const std::string& path)
    : channel_(channel),
      run_(run),
      feed_(run.feeds.at(path)),
      track_(channel.tracks.at(path)),
      family_(channel.families.at(track_.family)) {}

bool Renumbering::by_rows() {
  if (!has_sibling_in_place(channel_, run_, track_)) return false;
  for (const auto& [position, cell] : feed_.cells) {
    const auto row = std::ranges::find_if(family_.rows, [&, &cell = cell](const Row& each) {
      if (each.run != run_.id || !each.position || !each.date || !cell.segment.date) return false;
      const bool is_same_time =
          std::chrono::abs(cell.start - each.start) <= 2 * kTolerance ||
          (feed_.estimated && std::chrono::abs(*cell.segment.date - *each.date) <= kTolerance);
      return is_same_time && fits(feed_, cell, each);
    });
    if (row == family_.rows.end()) continue;
    const Position by = row->position.value_or(position) - position;
    if (by == 0 ? !feed_.own_numbers : !run_.is_named()) return false;
    if (!track_.id) track_.number = family_.first + (row - family_.rows.begin());
    give_numbers(feed_, by);
    return true;
  }
  return false;
}

bool Renumbering::by_cells() {
  return run_.is_named() && std::ranges::any_of(run_.feeds, [&](const auto& each) {
           if (!are_siblings(track_, channel_.tracks.at(each.first)) || each.second.own_numbers) return false;
           const std::optional<Position> by = shift_between(feed_, each.second);
           if (by) give_numbers(feed_, *by);
           return by.has_value();
         });
}

bool Renumbering::after_last_row() {
  const auto& [position, first] = *feed_.cells.begin();
  const Row& last = family_.rows.back();
  if (!run_.is_named() || !has_sibling_in_place(channel_, run_, track_) || last.run != run_.id ||
      !last.position || !last.date || !first.segment.date ||
      std::chrono::abs(*last.date + last.duration - *first.segment.date) > kTolerance)
    return false;
  give_numbers(feed_, *last.position + 1 - position);
  return true;
}

bool Renumbering::awaits_row() {
  const Cell& first = feed_.cells.begin()->second;
  const auto is_past = [&](const Row& each) {
    return each.run == run_.id && each.position &&
           (!each.date || (each.end() >= first.middle() && each.start + kTolerance < feed_.end));
  };
  // The row may be that of audio or subtitles.
  const auto has_got_there = [&](const auto& each) {
    const Feed& other = each.second;
    return are_siblings(track_, channel_.tracks.at(each.first)) && !other.own_numbers &&
           (!other.end_date || other.end >= first.middle());
  };
  if (!first.segment.date || !has_sibling_in_place(channel_, run_, track_) ||
      (std::ranges::any_of(family_.rows, is_past) && std::ranges::any_of(run_.feeds, has_got_there)))
    return false;
  return (run_.is_named() && run_.id != channel_.note.air) || !channel_.reached(first.listed + kPatience);
}

bool Renumbering::may_only_be_held_up() {
  const Cell& first = feed_.cells.begin()->second;
  if (first.segment.date || !feed_.by_arrival || feed_.published_to != kNoPosition ||
      !has_sibling_in_place(channel_, run_, track_))
    return false;
  const auto is_on_time = [&](const auto& each) {
    const Feed& other = each.second;
    return are_siblings(track_, channel_.tracks.at(each.first)) && !other.own_numbers &&
           other.due() + kSilence > first.listed && other.made - other.end < other.zero + kPatience;
  };
  const auto is_ahead = [&](const auto& each) {
    return are_siblings(track_, channel_.tracks.at(each.first)) && each.second.high >= feed_.high;
  };
  const bool has_old_numbers = feed_.cells.begin()->first + feed_.shift == run_.first_sequence ||
                               std::ranges::any_of(run_.feeds, is_ahead);
  if (!has_old_numbers || channel_.reached(first.listed + kLongestAwaited)) return false;
  const auto has_had_trouble = [&](const auto& each) {
    const Feed& other = each.second;
    return are_siblings(track_, channel_.tracks.at(each.first)) && !other.own_numbers &&
           !(is_on_time(each) && other.published_from + other.shift == run_.first_sequence &&
             other.published_to == other.high + 1);
  };
  const Cell& newest = feed_.cells.rbegin()->second;
  // Its second playlist may be waiting behind the reply to its first.
  if (newest.listed == first.listed && std::ranges::none_of(run_.feeds, has_had_trouble))
    return !channel_.reached(first.listed + kPatience);
  // One that is held up comes in a rush or after a pause, and its second playlist may be overdue already.
  const Duration length = newest.segment.duration;
  const bool may_be_overdue = !feed_.ended && feed_.due() + kDoubt <= first.listed + kPatience &&
                              first.listed < run_.heard.value_or(kLongAgo) + kMostLag;
  const bool keeps_pace =
      &newest == &first
          ? !may_be_overdue
          : std::chrono::abs(newest.listed - std::next(feed_.cells.rbegin())->second.listed - length) <
                length / 2;
  return !keeps_pace || std::ranges::none_of(run_.feeds, is_on_time) ||
         !channel_.reached(first.listed + kPatience);
}

}  // namespace tidewave::ingest
