#include "ingest/regrouping.h"

#include <algorithm>

#include "ingest/breaks.h"
#include "ingest/families.h"
#include "ingest/feeds.h"
#include "ingest/limits.h"
#include "ingest/placing.h"
#include "ingest/renumbering.h"

namespace tidewave::ingest {
namespace {

constexpr FamilyId kNoFamily = std::numeric_limits<FamilyId>::max();

// As if the family had made no rows from `end` on.
void take_back(ChannelDraft& channel, Family& family, Number end) {
  while (family.next() > end) {
    const Row row = family.rows.back();
    family.rows.pop_back();
    if (Run* run = find_note(channel.runs, row.run); run != nullptr && row.position)
      run->next[family.id] = *row.position;
    family.period = family.rows.empty() ? row.period : family.rows.back().period;
    family.reach = family.rows.empty() ? row.start : family.rows.back().end();
    family.broke_at.reset();
  }
}

// A family's rows say nothing of where it is in a run in which none of its tracks has a feed, nor of anything
// if none has published.
void forget_leavers(ChannelDraft& channel, Family& family) {
  std::set<RunId> fed;
  Number end = family.first;
  bool has_published = false;
  for (const auto& [path, track] : channel.tracks) {
    if (track.family != family.id) continue;
    for (const auto& [id, run] : channel.runs) {
      if (run.feeds.contains(path)) fed.insert(id);
    }
    end = std::max(end, track.number);
    has_published |= track.id.has_value();
  }
  // Nor need audio or subtitles fit rows that only the leavers have come to.
  if (!family.rows.empty() && (!fed.contains(family.rows.back().run) || !has_variants(channel, family.id)))
    take_back(channel, family, end);
  for (auto& [id, run] : channel.runs) {
    if (!fed.contains(id)) run.next.erase(family.id);
  }
  for (Row& row : family.rows) row.position = fed.contains(row.run) ? row.position : std::nullopt;
  for (Period& period : channel.note.periods) {
    if (period.family == family.id && !fed.contains(period.run)) period.family = kNoFamily;
  }
  if (has_published || family.next() > end) return;
  if (!family.rows.empty()) family.period = family.rows.front().period;
  family.reach = channel.note.periods.at(family.period - channel.note.periods.front().id).from;
  family.first = end;
  family.rows.clear();
  for (auto& [path, track] : channel.tracks) track.number = track.family == family.id ? end : track.number;
}

// The positions that audio or subtitles have passed in other runs were those of the tracks that they have
// parted from. Their own times will tell what is left of those runs.
void forget_positions(ChannelDraft& channel, const Family& family) {
  const auto period = std::ranges::find(channel.note.periods, family.period, &Period::id);
  if (period == channel.note.periods.end() || has_variants(channel, family.id)) return;
  for (auto& [id, run] : channel.runs) {
    if ((id == period->run && !family.rows.empty()) || !run.is_named()) continue;
    for (auto& [path, feed] : run.feeds) {
      if (channel.tracks.at(path).family != family.id || is_out_of_place(channel, path, feed)) continue;
      const Position first = feed.cells.empty() ? feed.high + 1 : feed.cells.begin()->first;
      feed.floor = std::min(feed.floor, first);
      run.next[family.id] = std::min(run.next_of(family.id), first);
    }
  }
}

// Moves tracks into a copy of their family. The first must be the furthest on.
Family& split_off(ChannelDraft& channel, const std::vector<std::string>& paths) {
  const Track& first = channel.tracks.at(paths.front());
  Family& old = channel.families.at(first.family);
  Family& family = add_family(channel, old.first);
  const FamilyId id = family.id;
  family = old;
  family.id = id;
  for (auto& [run_id, run] : channel.runs) run.next[id] = run.next_of(old.id);
  take_back(channel, family, first.number);
  for (const std::string& path : paths) channel.tracks.at(path).family = id;
  for (Family* each : {&family, &old}) {
    forget_leavers(channel, *each);
    forget_positions(channel, *each);
  }
  return family;
}

// One track, against the rows of its family up to its next.
class Fitting {
 public:
  Fitting(ChannelDraft& channel, const std::string& path, Track& track)
      : channel_(channel), path_(path), track_(track), family_(channel.families.at(track.family)) {}

  bool regroup() {
    const bool is_misfit = find_misfit();
    if (!is_misfit && has_overtaken()) {
      split_off(channel_, {path_});
      return true;
    }
    if (const auto length = is_misfit ? std::nullopt : own_length()) {
      Family& family = split_off(channel_, {path_});
      if (family.rows.empty()) return true;
      family.usual = family.rows.back().duration = *length;
      family.reach = family.rows.back().end();
      return true;
    }
    if (size_of(channel_, family_.id) == 1 || !(is_misfit || breaks_first())) return false;
    Renumbering renumbering(channel_, *run_, path_);
    if (is_misfit && (feed_->own_numbers || has_other_date(cell(), row())) && renumbering.by_rows())
      return true;
    feed_->own_numbers |= is_misfit && !track_.id && run_->is_named() && has_other_date(cell(), row());
    if (feed_->own_numbers && renumbering.awaits_row()) return renumbering.by_cells();
    if (feed_->own_numbers && renumbering.may_only_be_held_up()) return false;
    if (feed_->own_numbers && renumbering.after_last_row()) return true;
    if (!join_another()) found_family();
    feed_->floor = std::min(feed_->floor, position_);
    return true;
  }

 private:
  const Row& row() const { return family_.rows.at(number_ - family_.first); }
  const Cell& cell() const { return feed_->cells.at(position_); }

  // The track's first cell that has a row and does not fit it.
  bool find_misfit() {
    for (number_ = family_.first; number_ < family_.next() && number_ <= track_.number; ++number_) {
      run_ = find_note(channel_.runs, row().run);
      feed_ = run_ == nullptr ? nullptr : find_note(run_->feeds, path_);
      const std::optional<Position> position = row().position;
      if (feed_ == nullptr || !position || feed_->cells.empty()) continue;
      position_ = feed_->cells.begin()->first;
      if (feed_->own_numbers && (number_ == track_.number || number_ + 1 == family_.next())) return true;
      if (feed_->own_numbers) continue;
      if (!feed_->cells.contains(*position)) {
        if (shares_no_position(*position)) return true;
        continue;
      }
      position_ = *position;
      if (!(fits(*feed_, cell(), row()) || is_like_a_siblings()) || !breaks_alike()) return true;
      if (is_guess(*feed_, cell(), row())) move_in_time(*feed_, row().start - cell().start);
      feed_->estimated = false;
    }
    return false;
  }

  // The row may be that of audio or subtitles which drift away, and which a sibling has fitted all the same.
  bool is_like_a_siblings() const {
    const timeline::Event* event = channel_.event();
    const ListedSegment& own = cell().segment;
    return event != nullptr && own.date && std::ranges::any_of(channel_.tracks, [&](const auto& each) {
             if (!is_sibling(each.second) || !each.second.id ||
                 !event->tracks.at(*each.second.id)->has(number_))
               return false;
             const timeline::Slot& slot = event->tracks.at(*each.second.id)->at(number_);
             return slot.kind == timeline::Slot::Kind::kSegment && slot.date &&
                    std::chrono::abs(*slot.date - *own.date) <= kLongestFrame &&
                    std::chrono::abs(slot.duration - own.duration) <= kLongestFrame;
           });
  }

  // A feed that is doubted, and leads only because the others are held up, must not put its discontinuity
  // into their rows.
  bool breaks_first() {
    run_ = channel_.air();
    feed_ = run_ == nullptr ? nullptr : find_note(run_->feeds, path_);
    if (feed_ == nullptr || !feed_->doubted || !track_.id || track_.number != family_.next()) return false;
    position_ = run_->next_of(family_.id);
    const auto breaks = [&](const Feed& feed) {
      const Cell* cell = find_note(feed.cells, position_);
      return cell != nullptr && cell->segment.discontinuity;
    };
    return breaks(*feed_) && std::ranges::none_of(run_->feeds, [&](const auto& each) {
             return channel_.tracks.at(each.first).family == family_.id && !each.second.doubted &&
                    (breaks(each.second) || channel_.now() < each.second.due());
           });
  }

  // A run that is cut otherwise may have none in common with the rows, however long it goes on.
  bool shares_no_position(Position position) const {
    const auto [shorter, longer] = std::minmax(feed_->segment, family_.usual);
    // A variant's only segment may be a short one. Its ladder shows better how the run is cut.
    const auto has_fitted = [&](const auto& each) {
      const Cell* theirs = find_note(each.second.cells, position);
      return is_sibling(channel_.tracks.at(each.first)) &&
             (each.second.published_to != kNoPosition ||
              (theirs != nullptr && fits(each.second, *theirs, row())));
    };
    return std::ranges::none_of(run_->feeds, has_fitted) && number_ == track_.number && feed_->estimated &&
           !feed_->ended && feed_->published_to == kNoPosition && std::abs(feed_->high - position) > 1 &&
           !feed_->doubted && track_.id && longer - shorter > longer / 4;
  }

  // Discontinuities show whether a feed that is doubted only lags.
  bool breaks_alike() const {
    if (number_ != track_.number || !track_.id) return true;
    const Period& period = channel_.note.periods.at(row().period - channel_.note.periods.front().id);
    const bool has_break = track_.period < row().period;
    if (!cell().segment.discontinuity) return !feed_->doubted || !has_break || !period.tagged;
    return has_break || (!feed_->doubted && can_break_before(channel_, family_, number_));
  }

  bool is_sibling(const Track& other) const { return are_siblings(track_, other); }

  // Audio or subtitles that have no segment for a position, which another track that lags is yet to bring. In
  // one family, either would have to wait for long or the other lose it.
  bool has_overtaken() {
    Run* run = channel_.air();
    const Feed* feed = run == nullptr ? nullptr : find_note(run->feeds, path_);
    if (feed == nullptr || !track_.is_alternative || feed->own_numbers || feed->doubted ||
        channel_.note.periods.empty())
      return false;
    const Position next = run->next_of(family_.id);
    const auto whole = std::find_if(feed->cells.lower_bound(next), feed->cells.end(),
                                    [](const auto& each) { return each.second.is_whole(); });
    return whole != feed->cells.end() && whole->first > next &&
           has_laggard(channel_, *run, family_.id, whole->first) &&
           channel_.reached(whole->second.whole.value_or(kNever) + kPatience);
  }

  // Of the first segment of audio that is more than a frame from the video's, though near enough to share its
  // row. If it then stopped, gaps of the video's lengths would put it out of place.
  std::optional<Duration> own_length() const {
    const timeline::Event* event = channel_.event();
    if (event == nullptr || !track_.is_alternative || !track_.id || track_.number <= family_.first ||
        track_.number >= family_.next())
      return std::nullopt;
    const timeline::Track& own = *event->tracks.at(*track_.id);
    const Row& next = family_.rows.at(track_.number - family_.first);
    const Run* run = find_note(channel_.runs, next.run);
    const Feed* feed = run == nullptr ? nullptr : find_note(run->feeds, path_);
    if (feed == nullptr || !feed->cells.empty() || feed->published_to != feed->published_from + 1 ||
        next.position != feed->published_to || next.period != track_.period ||
        channel_.now() < feed->due() + kSilence || !own.has(track_.number - 1))
      return std::nullopt;
    const auto differs = [&](const auto& each) {
      const Track& other = each.second;
      if (other.is_alternative || other.family != family_.id || !other.id) return false;
      const timeline::Track& slots = *event->tracks.at(*other.id);
      return slots.has(track_.number - 1) &&
             std::chrono::abs(slots.at(track_.number - 1).duration - own.newest().duration) > kLongestFrame;
    };
    return std::ranges::any_of(channel_.tracks, differs) ? std::optional(own.newest().duration)
                                                         : std::nullopt;
  }

  // Into a family that has just the row for it, as when a whole ladder leaves its audio.
  bool join_another() {
    if (feed_->own_numbers || feed_->doubted) return false;
    const bool goes_with_others = leavers().size() > 1;
    for (const auto& [id, family] : channel_.families) {
      const auto is_its_ladders = [&, id = id](const auto& each) {
        return each.second.family == id && share_ladder(track_, each.second);
      };
      if (goes_with_others && std::ranges::none_of(channel_.tracks, is_its_ladders)) continue;
      const auto row = std::ranges::find_if(
          family.rows, [&](const Row& each) { return each.run == run_->id && each.position == position_; });
      if (id == family_.id || row == family.rows.end() || !fits(*feed_, cell(), *row)) continue;
      const Number number = family.first + (row - family.rows.begin());
      const bool keeps_step = number == track_.number && row->period >= track_.period &&
                              (row->period > track_.period || !cell().segment.discontinuity);
      if (track_.id && !keeps_step) continue;
      track_.family = id;
      track_.number = number;
      forget_leavers(channel_, family_);
      return true;
    }
    return false;
  }

  // Whether the row is a sibling's, and not only that of audio or subtitles.
  bool is_ladders_row() const {
    if (feed_->own_numbers || feed_->doubted) return has_sibling_in_place(channel_, *run_, track_);
    return std::ranges::any_of(run_->feeds, [&](const auto& each) {
      const Track& other = channel_.tracks.at(each.first);
      if (!is_sibling(other) || each.second.own_numbers) return false;
      const Cell* theirs = find_note(each.second.cells, row().position.value_or(kNoPosition));
      return other.number > track_.number ||
             (theirs != nullptr && fits(each.second, *theirs, row()) && !cell().segment.discontinuity);
    });
  }

  // Variants leave audio together, as those that have yet to show their cuts most likely have the same.
  std::vector<std::string> leavers() const {
    std::vector<std::string> paths{path_};
    if (is_ladders_row()) return paths;
    for (const auto& [path, other] : channel_.tracks) {
      if (is_sibling(other) && (other.number <= track_.number || !other.id)) paths.push_back(path);
    }
    // With no other track to leave, a sibling that has no tag here would only make the same row again.
    if (paths.size() == size_of(channel_, family_.id) && cell().segment.discontinuity) paths.resize(1);
    return paths;
  }

  void found_family() {
    const std::vector<std::string> paths = leavers();
    for (const std::string& path : paths) {
      Number& number = channel_.tracks.at(path).number;
      number = std::min(number, track_.number);
    }
    Family& family = split_off(channel_, paths);
    // What it has passed of the run at these positions was not its own time.
    for (Row& passed : family.rows) {
      if (passed.run == run_->id &&
          (feed_->own_numbers ? &passed == &family.rows.back() : passed.position >= position_))
        passed.position.reset();
    }
    if (family.rows.empty() && !track_.id && paths.size() == 1 && feed_->own_numbers)
      track_.number = family.first = joining_number(family_);
    family.usual = std::max(feed_->segment, kTolerance);
    run_->next[family.id] = position_;
    if (feed_->doubted) undo_lag(family);
    feed_->own_numbers = feed_->doubted = false;
    for (const std::string& path : paths) {
      Feed* feed = find_note(run_->feeds, path);
      if (feed != nullptr && std::exchange(feed->own_numbers, false)) check_numbers(channel_, *run_, path);
    }
  }

  // It was taken to lag by its numbers, which have now proved to be its own.
  void undo_lag(Family& family) {
    if (!std::exchange(feed_->by_arrival, true) || feed_->estimated) return;
    move_in_time(channel_, *run_, family, live_end(channel_, *run_, *feed_) - feed_->end);
  }

  ChannelDraft& channel_;
  const std::string& path_;
  Track& track_;
  Family& family_;

  // Of the misfit.
  Number number_ = 0;
  Position position_ = 0;
  Run* run_ = nullptr;
  Feed* feed_ = nullptr;
};

}  // namespace

bool regroup(ChannelDraft& channel) {
  return std::ranges::any_of(channel.tracks,
                             [&](auto& each) { return Fitting(channel, each.first, each.second).regroup(); });
}

void regroup_standby(ChannelDraft& channel, Run& run, const std::string& path) {
  if (run.id == channel.note.air || channel.note.periods.empty()) return;
  const Track& track = channel.tracks.at(path);
  Feed& feed = run.feeds.at(path);
  for (auto& [other_path, other] : run.feeds) {
    const Track& mate = channel.tracks.at(other_path);
    if (&mate == &track || mate.family != track.family) continue;
    if (share_ladder(track, mate) && feed.own_numbers != other.own_numbers)
      Renumbering(channel, run, feed.own_numbers ? path : other_path).by_cells();
    // Rows will tell of variants whose lengths agree. Their places may have been guessed.
    if (share_ladder(track, mate) && std::chrono::abs(feed.segment - other.segment) <= kTolerance) continue;
    if (!is_cut_apart(channel, run, path, other_path)) continue;
    Family& family = split_off(channel, {mate.is_alternative ? other_path : path});
    // The run may have been on air, and have passed positions that were not the leaver's time.
    const Feed& leaver = mate.is_alternative ? other : feed;
    if (leaver.cells.empty()) continue;
    const Position first = leaver.cells.begin()->first;
    run.next[family.id] = std::min(run.next_of(family.id), first);
    for (Row& row : family.rows) {
      if (row.run == run.id && row.position >= first) row.position.reset();
    }
  }
}

}  // namespace tidewave::ingest
