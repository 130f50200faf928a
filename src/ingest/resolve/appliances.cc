#include "ingest/resolve/appliances.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "ingest/limits.h"
#include "ingest/resolve/runs.h"

namespace tidewave::ingest::resolve {
namespace {

// Dates that are nearer than this are one moment: a frame or two.
constexpr Duration kSameDate = 50ms;

// A start may go on with the last one's playlists. Its own entries then follow a discontinuity at which the
// dates skip ahead.
Sequence first_own_entry(const MediaPlaylist& playlist) {
  Sequence at = playlist.next() - 1;
  for (; at > playlist.first; --at) {
    const ListedSegment& before = playlist.at(at - 1);
    const WallTime due = before.date.value_or(WallTime()) + before.duration;
    if (playlist.at(at).discontinuity && playlist.at(at).date > due + kSameDate) break;
  }
  return at;
}

class StartFinder {
 public:
  using Found = tl::expected<Start, IngestResult>;

  StartFinder(ChannelDraft& channel, const Arrival& arrival, const MediaPlaylist& playlist)
      : channel_(channel), arrival_(arrival), playlist_(playlist), runs_(runs_of(channel, arrival.label)) {
    std::erase_if(runs_, [](const Run* run) { return !run->first_date; });
    named_ = run_by_names(first_, playlist_.next());
    dated_ = run_by_date(named_ == nullptr ? end_ - kSameDate : middle_of(playlist_.next() - 1));
  }

  Found find() {
    return find_run().map([&](Start start) {
      if (first_ == playlist_.first) return start;
      start.floor = std::max(start.floor, first_);
      if (const Run* before = run_by_names(playlist_.first, first_)) start.continues = before->id;
      return start;
    });
  }

  std::optional<Start> find_known() const {
    if (runs_.empty()) return std::nullopt;
    if (named_ != nullptr && (dated_ == nullptr || dated_->id <= named_->id))
      return Start{named_->id, std::max(own_floor(), floor_before(*named_))};
    // The run may have been heard of by a later playlist first.
    if (named_ == nullptr && leads_into(*runs_.back())) return Start{runs_.back()->id, own_floor()};
    if (dated_ == nullptr) return std::nullopt;
    const Sequence floor = floor_in(dated_->id);
    if (floor == playlist_.next() || !fits(*dated_, std::max(floor, first_))) return std::nullopt;
    return Start{dated_->id, std::max(floor, own_floor())};
  }

  // Whether it is a start's that has sent its last file here, but none of whose playlists has come.
  bool is_unheard() const {
    const NameNote& name = channel_.name(arrival_.label, playlist_.segments.back().path);
    return !name.files.empty() && name.uses.empty() &&
           (runs_.empty() || date_of(first_) + kSameDate >= end_of(*runs_.back()));
  }
  Sequence own_floor() const { return first_ == playlist_.first ? 0 : first_; }

 private:
  Found find_run() {
    if (runs_.empty()) return Start{};
    if (const std::optional<Start> known = find_known()) return *known;
    if (dated_ != runs_.back() || floor_in(dated_->id) == playlist_.next()) return from_the_past();
    return after(*dated_);
  }

  WallTime date_of(Sequence sequence) const { return playlist_.at(sequence).date.value_or(WallTime()); }
  WallTime middle_of(Sequence sequence) const {
    return date_of(sequence) + playlist_.at(sequence).duration / 2;
  }
  const UploadedPlaylist* feed_of(const Run& run) const { return channel_.feed(run.id, playlist_.path); }
  static WallTime end_of(const UploadedPlaylist* feed) {
    return feed == nullptr ? WallTime() : feed->end_date.value_or(WallTime());
  }
  WallTime end_of(const Run& run) const {
    WallTime end;
    for (const auto& [key, feed] : channel_.all<UploadedPlaylist>(feed_key(run.id, "")))
      end = std::max(end, end_of(feed));
    return end;
  }

  const Run* run_by_names(Sequence from, Sequence to) const {
    const std::uint32_t track = short_checksum(playlist_.path);
    for (Sequence sequence = to - 1; sequence >= from; --sequence) {
      const ListedSegment& segment = playlist_.at(sequence);
      const NameNote& name =
          channel_.name(arrival_.label, segment.gap ? name_for_gaps(playlist_) : segment.path);
      for (const Run* run : runs_ | std::views::reverse) {
        const Use* use = name.use_at(run->id, track, sequence);
        // Two starts may have one slate, or a gap, at the same number.
        if (use != nullptr &&
            (!(name.at_break || name.reusable || segment.gap) || use->date == date_of(sequence)))
          return run;
      }
    }
    return nullptr;
  }

  const Run* run_by_date(WallTime date) const {
    const auto found =
        std::find_if(runs_.rbegin(), runs_.rend(), [&](const Run* run) { return run->first_date < date; });
    return found == runs_.rend() ? nullptr : *found;
  }

  bool leads_into(const Run& run) const {
    return std::chrono::abs(end_ - run.first_date.value_or(WallTime())) <= kSameDate &&
           (runs_.size() == 1 || date_of(first_) + kSameDate > end_of(*runs_[runs_.size() - 2]));
  }

  // What is dated before that time is left out.
  Sequence floor_at(WallTime date) const {
    Sequence floor = first_;
    while (floor < playlist_.next() && middle_of(floor) < date) ++floor;
    return floor == first_ ? 0 : floor;
  }

  // A playlist that was held up can reach back into the time of the run before.
  Sequence floor_before(const Run& run) const {
    const auto at = std::ranges::find(runs_, &run);
    if (at == runs_.begin() || date_of(first_) >= run.first_date) return 0;
    return floor_at(std::min(run.first_date.value_or(WallTime()), end_of(**std::prev(at))));
  }

  // So that the rendition lists no time twice.
  Sequence floor_in(RunId id) const {
    for (const Run* run : runs_ | std::views::reverse) {
      if (run->id < id && feed_of(*run) != nullptr && run->first_date < end_ &&
          run->fed + kClockStep > channel_.run(id)->heard)
        return floor_at(end_of(feed_of(*run)));
    }
    return 0;
  }

  // Whether it goes on from its rendition's last entry, or has a time that only the run's others have listed.
  bool fits(const Run& run, Sequence from) const {
    const WallTime begin = date_of(from);
    const UploadedPlaylist* feed = feed_of(run);
    if (feed != nullptr && (from < feed->next || begin + kSameDate < end_of(feed))) return false;
    // One process neither skips a number in no time, nor drops its list.
    if (feed != nullptr && begin <= end_of(feed) + kSameDate &&
        (from > feed->next || feed->is_dropped_by(playlist_)))
      return false;
    // A rendition that begins where the run leaves off is the run's only if that goes on. One that begins
    // later may have lost its first playlists.
    const auto keeps_pace = [&](const auto& each) {
      return from > each.second->next && follows_lost_playlists(*each.second, from);
    };
    if (feed == nullptr) {
      return begin < end_of(run) - kSameDate || begin < run.first_date.value_or(begin) + kSameDate ||
             std::ranges::any_of(channel_.all<UploadedPlaylist>(feed_key(run.id, "")), keeps_pace);
    }
    return begin < end_of(run) + kSameDate || follows_lost_playlists(*feed, from);
  }

  // Whether its numbers have risen with its dates. What is missing between becomes a discontinuity anyway.
  bool follows_lost_playlists(const UploadedPlaylist& feed, Sequence from) const {
    if (from == feed.next || playlist_.window() < kShortestWindow) return false;
    // It shows a restart itself.
    if (playlist_.first < first_) return false;
    const Duration each = (date_of(from) - end_of(&feed)) / (from - feed.next);
    const Duration shortest = std::ranges::min(playlist_.segments, {}, &ListedSegment::duration).duration;
    return shortest - kSameDate < each &&
           each < std::max(feed.usual, playlist_.longest_segment()) + kSameDate;
  }

  Found after(const Run& run) {
    const bool is_alive = channel_.now() < run.fed + run.target + kSilence - 2 * kSlack;
    const UploadedPlaylist* feed = feed_of(run);
    const WallTime end = end_of(run);
    const Sequence floor = floor_at(end);
    if (date_of(first_) + kSameDate >= end) {
      const bool may_join = feed == nullptr || (first_ >= feed->next && end_of(feed) + run.target < end);
      // What was held up on its way here shows only that the run lived when it was sent.
      const bool was_alive = arrival_.times.sent < run.made + run.target + kSilence;
      if (!may_join || !is_alive || !was_alive) return Start{};
      return refuse(IngestResult::Kind::kOutOfOrder, "the other renditions have yet to reach its dates");
    }
    // Only this rendition has restarted.
    if (feed != nullptr && date_of(first_) + kSameDate >= end_of(feed)) return Start{};
    if (!is_alive && floor < playlist_.next()) return Start{0, floor};
    if (is_alive && end_ + run.target > end_of(feed)) channel_.edit<Run>(run_key(run.id)).is_contested = true;
    return from_the_past();
  }

  Found from_the_past() const {
    if (channel_.now() > runs_.back()->fed + kClockStep && !playlist_.ended) return Start{};
    return refuse(
        IngestResult::Kind::kLate,
        fmt::format("{} is left out, as this source has listed later dates under other names (ingest "
                    "contract, clause 2): check the encoder's clock, and give each encoder a source "
                    "name of its own",
                    playlist_.segments.back().path));
  }

  static Found refuse(IngestResult::Kind kind, std::string why) {
    return tl::unexpected(IngestResult{kind, std::move(why)});
  }

  ChannelDraft& channel_;
  const Arrival& arrival_;
  const MediaPlaylist& playlist_;
  const Sequence first_ = first_own_entry(playlist_);
  const WallTime end_ = date_of(playlist_.next() - 1) + playlist_.segments.back().duration;
  std::vector<const Run*> runs_;  // Those that have dates, oldest first.
  const Run* named_ = nullptr;    // The one that has listed one of its names,
  const Run* dated_ = nullptr;    // and the one that has its dates.
};

}  // namespace

tl::expected<Start, IngestResult> start_at_fixed_url(ChannelDraft& channel, const Arrival& arrival,
                                                     const MediaPlaylist& playlist) {
  return StartFinder(channel, arrival, playlist).find();
}

std::optional<ReadBack> unheard_read_back(ChannelDraft& channel, const Arrival& arrival,
                                          const MediaPlaylist& playlist) {
  const Sequence own = arrival.label.start ? playlist.first : first_own_entry(playlist);
  if (own == playlist.first) return std::nullopt;
  MediaPlaylist earlier = playlist;
  earlier.segments.resize(own - playlist.first);
  earlier.ended = earlier.is_making = earlier.sender_has_more = false;
  earlier.outlook.reset();
  const StartFinder finder(channel, arrival, earlier);
  const std::optional<Start> start = finder.find_known();
  if (!start && finder.is_unheard()) return ReadBack{{.floor = finder.own_floor()}, std::move(earlier)};
  if (!start) return std::nullopt;
  const UploadedPlaylist* feed = channel.feed(start->run, playlist.path);
  if (feed != nullptr && feed->next >= own) return std::nullopt;
  return ReadBack{*start, std::move(earlier)};
}

}  // namespace tidewave::ingest::resolve
