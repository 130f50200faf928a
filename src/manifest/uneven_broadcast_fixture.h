// For tests and a fuzzer: a broadcast whose renditions are cut unequally, lag, have gaps, restart, join and
// leave. All that an edge can write of it is written, and what holds for any timeline is checked.
#pragma once

#include <stdexcept>

#include "base/text.h"
#include "manifest/clip_master.h"
#include "manifest/low_latency.h"
#include "manifest/mpd.h"
#include "timeline/air_time.h"
#include "timeline/archive_fixture.h"
#include "timeline/broadcast_fixture.h"
#include "timeline/earlier_masters.h"

namespace tidewave::timeline {

class UnevenBroadcast {
 public:
  // Gives a number below the one that it is given.
  using Pick = std::function<std::size_t(std::size_t)>;

  // With `runs_on`, timestamps and dates go on through discontinuities, which each track has at its own time.
  // Without `states_times`, its entries are as those of 0.4.0.
  explicit UnevenBroadcast(Pick pick, bool runs_on = false, bool states_times = true)
      : pick_(std::move(pick)), runs_on_(runs_on), states_times_(states_times) {
    archive_.rule = {.margin = 4s, .pages = 1};
    commit(OpenEvent{{.target_duration = any_of({2U, 7U}),
                      .live_window = any_of({6s, 30s}),
                      .rewind_window = any_of({600s, 60s}),
                      .retention = 60s,
                      .part_target = any_of({0ms, 500ms})}});
    for (const bool is_video : {true, true, false}) join(is_video);
  }

  // Makes a change, or asks for something. Throws std::logic_error if the answer is wrong.
  void step() {
    const auto track = static_cast<TrackId>(pick_(encoders_.size()));
    if (once_in(4)) return ask(track);
    if (once_in(8)) return age();
    if (event().ended) return;
    clock_ += any_of({500ms, 0ms, 1500ms});
    if (once_in(256)) return commit(EndEvent{});
    if (once_in(60) && encoders_.size() < 6) return join(once_in(2));
    if (once_in(40)) return offer();
    if (once_in(30)) return commit(SetCeiling{"north", any_of({0UL, 1UL, 2'000'000UL})});
    if (once_in(50)) return runs_.push_back(runs_on_ ? kDawn : kDawn + clock_ + any_of({0s, -20s, 100s}));
    const auto last = std::ranges::min_element(
        encoders_, {}, [](const Encoder& each) { return std::pair(each.run, each.time); });
    publish(once_in(3) ? track : static_cast<TrackId>(last - encoders_.begin()));
  }

  int replays_written = 0;

 private:
  struct Encoder {
    bool is_video = false;
    Duration date_error{};
    std::uint64_t run = 0;
    Duration time{};
  };
  struct Watched {
    TimeRange range;
    Number expired = 0;
    std::map<TrackId, manifest::Bounds> bounds;
    std::map<std::pair<TrackId, Number>, std::uint64_t> sequences;
    Master master;
    std::string mpd;
  };
  static constexpr WallTime kDawn{1'000'000s};

  template <class T>
  T any_of(std::initializer_list<T> values) {
    return values.begin()[pick_(values.size())];
  }
  bool once_in(std::size_t times) { return pick_(times) == times - 1; }
  static void require(bool holds, std::string_view what, std::string_view text = {}) {
    if (!holds) throw std::logic_error(fmt::format("{}\n{}", what, text));
  }

  const Event& event() const { return state_.channel("match")->newest(); }
  void commit(Broadcast::What what) {
    const ClockReadings now{clock_, clock_, kDawn + clock_};
    if (auto* segment = std::get_if<AddSegment>(&what); segment != nullptr && states_times_)
      segment->aired = air_time(event(), *segment, clock_, now, air_clock_);
    if (auto* gap = std::get_if<AddStandIn>(&what); gap != nullptr && states_times_)
      gap->aired = air_time(event(), *gap, now);
    state_ = state_.apply(state_.next_entry(clock_, kDawn + clock_, {{"match", what}})).value();
  }

  void join(bool is_video) {
    const auto track = static_cast<TrackId>(encoders_.size());
    const Encoder beside = encoders_.empty() ? Encoder() : encoders_.front();
    encoders_.push_back({is_video, any_of({0ms, 40ms, -3000ms}), beside.run, beside.time});
    commit(AddTrack{track, event().frontier()});
    publish(track);
    if (track >= 2) offer();
  }

  void offer() {
    Master master;
    for (TrackId track = 0; std::size_t{track} < encoders_.size(); ++track) {
      if (track > 0 && once_in(6)) continue;
      if (encoders_[track].is_video) {
        master.variants.push_back({track, (track + 1) * 1'000'000UL});
      } else {
        master.alternatives.push_back({.track = track, .name = std::to_string(track)});
      }
    }
    commit(SetMaster{master});
  }

  void publish(TrackId track) {
    Encoder& encoder = encoders_[track];
    if (encoder.run + 1 < runs_.size())
      encoder = {encoder.is_video, encoder.date_error, encoder.run + 1, runs_on_ ? encoder.time : 0s};
    const Number number = event().tracks[track]->next;
    const Duration length = is_cut_unequally_ ? any_of({2000ms, 6000ms, 7000ms, 1960ms, 500ms, 150ms}) : 2s;
    const Duration start = std::exchange(encoder.time, encoder.time + length);
    // Equal numbers of one family have the same media.
    const auto family =
        static_cast<std::uint32_t>(is_cut_unequally_ ? track : 1000 * encoder.run + number - start / 2s);
    const Placement placement{.family = family, .discontinuity_sequence = encoder.run, .start = start};
    if (once_in(15))
      return commit(AddStandIn{.track = track, .number = number, .duration = length, .placement = placement});

    AddSegment segment{track, number, object_of(fmt::format("{}/{}", track, number), Format::kMp4), length};
    segment.object.key_frame_end = encoder.is_video ? 2 : 0;
    segment.placement = placement;
    segment.timing = {start / 1ms, static_cast<std::uint32_t>(length / 1ms), 1000};
    segment.decoding.init = object_of(fmt::format("init {} {}", track, encoder.run / 2), Format::kInit);
    segment.decoding.streams = {encoder.is_video ? media::Stream{media::Kind::kVideo, "avc1.64001f", 640, 360}
                                                 : media::Stream{media::Kind::kAudio, "mp4a.40.2"}};
    if (is_dated_) segment.date = runs_[encoder.run] + start + encoder.date_error;
    if (once_in(10)) segment.markers.push_back({"#EXT-X-CUE-OUT:10"});
    if (segment.date && once_in(10)) {
      const std::string id = std::to_string(pick_(4));
      segment.markers.push_back({fmt::format("#EXT-X-DATERANGE:ID=\"{}\"", id), *segment.date + 90s, id});
    }
    commit(segment);
  }

  void age() {
    while (const auto due = archive_.next_seal(state_, event())) commit(*due);
    if (!event().ended)
      state_ = state_.apply(state_.next_entry(clock_, {}, due_expiry(state_, clock_))).value();
  }

  // Mostly close to where a segment begins, since renditions disagree there.
  WallTime some_time() {
    const Track& track = *event().tracks[pick_(encoders_.size())];
    const Slot& slot = track.at(track.first + pick_(track.next - track.first));
    return slot.time().value_or(kDawn) + any_of<Duration>({0s, 1us, 20ms, -20ms, 1s, -100s});
  }

  void ask(TrackId track) {
    write_master_playlist(*offered_master(event(), once_in(2)),
                          {.pathways = {{}},
                           .max_bandwidth = any_of({0UL, 1UL}),
                           .i_frame_variants = manifest::i_frame_variants(event(), *event().master)});
    const std::string_view site = any_of({"north", "south"});
    const manifest::Presentation live = manifest::live_presentation(state_, event(), site);
    if (!live.periods.empty()) check_mpd(event(), live);

    View view{track, state_.site(site)};
    view.*any_of({&View::rewind, &View::keeps_its_init, &View::skips_gaps, &View::stops_at_gaps,
                  &View::i_frames_only}) = true;
    check_playlist(manifest::excerpt_for(event(), view, std::nullopt, archive_.source()));
    if (manifest::check_low_latency(event()))
      check_playlist(manifest::Excerpt{event(), {.track = track, .site = view.site, .low_latency = true}});

    const TimeRange range{once_in(3) ? WallTime() : some_time(), some_time()};
    if (range.start >= range.end) return;
    check_playlist(manifest::excerpt_for(event(), view, range, archive_.source()));
    if (watched_.size() == 3) watched_.erase(watched_.begin() + static_cast<std::ptrdiff_t>(pick_(3)));
    watched_.push_back({{std::max(range.start, event().expired_until), range.end + any_of({0s, 5s, 60s})}});
    for (Watched& each : watched_) check_range(each);
  }

  // Until some of it expires, a range only grows, and once it is over it stays the same.
  void check_range(Watched& watched) {
    const TimeRange range = watched.range;
    const std::optional<Clip> clip = clip_of(event(), range, archive_.source());
    if (!clip || range.start >= range.end) return;
    Number expired = 0;
    for (TrackId id = 0; std::size_t{id} < encoders_.size(); ++id) expired += event().oldest_number(id);
    if (watched.expired != expired) watched = {range, expired};
    const bool is_over = progress_of(event(), range) == Progress::kOver;
    const Master master = manifest::whole_clip_master(event(), *clip);
    require(!manifest::clip_master(event(), *clip).variants.empty(), "a range has no variant");
    for (TrackId id = 0; std::size_t{id} < encoders_.size(); ++id) {
      if (!master.names(id)) continue;
      const auto part = manifest::excerpt_for(event(), {.track = id}, range, archive_.source());
      const auto now = part ? part->view.bounds.value_or(manifest::Bounds()) : manifest::Bounds();
      const manifest::Bounds before = std::exchange(watched.bounds[id], now);
      require(before.next == 0 ||
                  (before.is_closed ? now == before : now.first == before.first && now.next >= before.next),
              fmt::format("track {} listed {}-{}, and then {}-{}", id, before.first, before.next, now.first,
                          now.next));
      for (Number number = now.first; number < now.next; ++number) {
        const std::uint64_t sequence = part->event.tracks[id]->at(number).place().discontinuity_sequence;
        if (watched.sequences.try_emplace({id, number}, sequence).first->second != sequence)
          require(false, fmt::format("track {} has moved {} across a discontinuity", id, number));
      }
      if (!is_over) continue;
      require(!part || now.is_closed || event().ended, "a range is over, and its playlist goes on");
      check_media(*clip, range, id, now);
    }
    const auto part = manifest::replay_excerpt(event(), range, archive_.source());
    const std::string mpd = part ? check_mpd(part->event, manifest::replay_presentation(*part)) : "";
    // A master may follow its run's first segments.
    if (std::exchange(watched.master, master) == master && !watched.mpd.empty())
      require(mpd == watched.mpd, "a replay's MPD has changed from\n" + watched.mpd, mpd);
    watched.mpd = mpd;
    replays_written += part ? 1 : 0;
  }

  // A clip that ends at a discontinuity names no timestamp. It is that of the first lead's slot to tell of
  // it. One that had the tag so early that it is over when the clip begins counts only if no other tells.
  MediaPlace with_timestamp(MediaPlace until, MediaPlace from, const TimeRange& range) {
    if (until.time != Duration::min()) return until;
    std::pair best{true, kNoEnd};
    for (const LeadTrack& lead : lead_tracks(event())) {
      const auto track = excerpt(event(), lead.track, 0, kNoEnd, archive_.source()).tracks[lead.track];
      for (Number number = track->first; number < track->next; ++number) {
        const Slot& slot = track->at(number);
        const std::pair rank{!slot.goes_beyond({until.discontinuity_sequence, from.time}),
                             std::max(slot.position, lead.since)};
        if (slot.breaks && slot.place().discontinuity_sequence == until.discontinuity_sequence &&
            slot.time() >= range.end && rank < best)
          std::tie(best, until) = std::pair(rank, slot.place());
      }
    }
    return until;
  }

  // It lists all of the track's segments between the cuts, and no other.
  void check_media(const Clip& clip, const TimeRange& range, TrackId id, const manifest::Bounds& bounds) {
    const Event whole = excerpt(event(), id, 0, kNoEnd, archive_.source());
    const MediaPlace until = with_timestamp(clip.until.value_or(MediaPlace()), clip.from, range);
    for (Number number = whole.tracks[id]->first; number < whole.tracks[id]->next; ++number) {
      const Slot& slot = whole.tracks[id]->at(number);
      // The event has ended with its variants short of the range's end.
      if (!clip.until && number >= bounds.next && slot.end_time() > range.end) break;
      const bool belongs = slot.goes_beyond(clip.from) && (!clip.until || slot.begins_before(*clip.until));
      // Where tracks' tags differ, a slot can belong by its tag and not by its timestamps, or the other way
      // round.
      const auto beside = [&](MediaPlace cut) {
        return MediaPlace{slot.place().discontinuity_sequence, cut.time};
      };
      const bool is_in_time =
          slot.goes_beyond(beside(clip.from)) && (!clip.until || slot.begins_before(beside(until)));
      if (runs_on_ && belongs != is_in_time) continue;
      const bool is_listed = bounds.first <= number && number < bounds.next;
      require(
          slot.kind == Slot::Kind::kGap || belongs == is_listed,
          fmt::format("track {} lists {}-{}, which is wrong of {}", id, bounds.first, bounds.next, number));
    }
  }

  void check_playlist(const std::optional<manifest::Excerpt>& part) {
    if (!part) return;
    const std::string text = write_media_playlist(part->event, part->view, once_in(3));
    for (std::string_view rest = text; !rest.empty();) {
      const std::optional<ObjectName> name = ObjectName::parse(take_until(rest, '\n'));
      if (!name || locate(event(), *name) || gap_body(event(), *name)) continue;
      const Archived old = find_archived(event(), *name, archive_.source());
      require(old.located || gap_body(old.excerpt, *name), name->text() + " cannot be fetched", text);
    }
  }

  static std::string check_mpd(const Event& event, const manifest::Presentation& presentation) {
    require(!presentation.periods.empty(), "an MPD has no period");
    std::string text = manifest::write_mpd(event, presentation);
    for (std::size_t index = 1; index < presentation.periods.size(); ++index) {
      const DashPeriod& before = presentation.periods[index - 1];
      const WallTime start = presentation.periods[index].start.presentation_time;
      require(start >= before.start.presentation_time + 1ms, "two periods have one id", text);
      require(start >= before.intervals.back().end_time() - 100ms, "periods overlap", text);
    }
    require(std::min(text.find("=\"-"), text.find("PT-")) == std::string::npos, "a time is negative", text);
    return text;
  }

  Pick pick_;
  const bool runs_on_;
  const bool states_times_;
  const bool is_dated_ = once_in(2);
  const bool is_cut_unequally_ = !once_in(4);
  State state_;
  StreamClock clock_{};
  AirClock air_clock_;
  TestArchive archive_;
  std::vector<Encoder> encoders_;
  std::vector<Watched> watched_;
  std::vector<WallTime> runs_{kDawn};  // The dates at which timestamps begin at zero.
};

}  // namespace tidewave::timeline
