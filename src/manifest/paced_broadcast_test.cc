// Under lags, outages, takeovers, wrong clocks and changing ladders, a range gives what was on air then. The
// judge knows that from the encoders, and reads only the texts that viewers get.
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "base/text.h"
#include "manifest/paced_broadcast_fixture.h"
#include "support/seeds.h"

namespace tidewave::timeline {
namespace {

using Listing = std::map<TrackId, std::set<Number>>;

// Where no right clock has dated a segment, its publication tells its time.
constexpr Duration kDoubt = 1s;
constexpr Duration kLongestSegment = 10s;

Number attribute(std::string_view line, std::string_view name) {
  const std::size_t at = line.find(fmt::format(" {}=\"", name));
  if (at == std::string_view::npos) return 0;
  line.remove_prefix(at + name.size() + 3);
  return parse_number<Number>(take_until(line, '"')).value_or(0);
}

Listing read_mpd(std::string_view text) {
  Listing listing;
  TrackId track = 0;
  for (Number number = 0; !text.empty();) {
    const std::string_view line = take_until(text, '\n');
    if (line.starts_with("<Representation ")) track = static_cast<TrackId>(attribute(line, "id"));
    if (line.starts_with("<SegmentTemplate ")) number = attribute(line, "startNumber");
    if (!line.starts_with("<S ")) continue;
    for (const Number last = number + attribute(line, "r"); number <= last; ++number)
      listing[track].insert(number);
  }
  return listing;
}

class JudgedBroadcast : PacedBroadcast {
 public:
  explicit JudgedBroadcast(std::uint64_t seed) : random_(seed) {}

  void play() {
    if (pick(2) == 0) encoders_error.reset();
    feeds[kAudio].length = any_of({2s, 2s, 3s, 6s});
    archive.rule = {.margin = 30s, .slots = 8, .pages = 1};
    run_for(12s);
    for (int turn = 0; turn < 10; ++turn) {
      meet_mishap();
      for (int look = 0; look < 6; ++look) {
        run_for(any_of({2500ms, 3500ms, 6000ms}));
        if (pick(3) == 0) ask();
        for (Asked& asked : asked_) {
          if (!asked.is_over) check(asked);
        }
      }
    }
    run_for(2min);
    for (Asked& asked : asked_) {
      check(asked);
      EXPECT_TRUE(asked.is_over);
    }
  }

 private:
  struct Asked {
    Span span;
    bool is_over = false;
    std::map<TrackId, std::string> playlists;
    std::string mpd;
  };

  std::size_t pick(std::size_t below) { return random_() % below; }
  template <class T>
  T any_of(std::initializer_list<T> values) {
    return values.begin()[pick(values.size())];
  }

  void meet_mishap() {
    // The first variant always comes on time, as something must tell the time of an event without dates.
    Feed& other = feeds[1 + pick(feeds.size() - 1)];
    switch (pick(7)) {
      case 0:
        other.lag = any_of({0s, 1s, 4s, 8s});
        return;
      case 1: {
        const Duration outage = any_of({2s, 8s, 40s});
        now += outage;
        without_leader += outage;
        backlogs_.push_back(now);
        return;
      }
      case 2:
        return cut_one_long(static_cast<TrackId>(pick(feeds.size())));
      case 3:
        return lose_some(other);
      case 4:
        return change_ladder();
      default:
        now += any_of({0s, 3s, 45s});
        if (encoders_error) encoders_error = any_of<Duration>({0s, 0s, 2min, -1h, 48h});
        return restart();
    }
  }

  void cut_one_long(TrackId id) {
    const Duration usual = std::exchange(feeds[id].length, kLongestSegment);
    for (const Duration start = feeds[id].time; feeds[id].time == start;) run_for(500ms);
    feeds[id].length = usual;
    // Meanwhile a variant that lags was the first to publish that time.
    const auto is_lagging_variant = [](const Feed& feed) { return feed.is_video && feed.lag > 0s; };
    if (id == kVideo && std::ranges::any_of(feeds, is_lagging_variant)) backlogs_.push_back(now);
  }

  void lose_some(Feed& feed) {
    const bool had_stopped = std::exchange(feed.has_stopped, true);
    run_for(any_of({2s, 6s}));
    feed.has_stopped = had_stopped;
  }

  void change_ladder() {
    restart();
    if (feeds.size() < 5) feeds.push_back({.is_video = pick(3) > 0});
    std::vector<TrackId> ladder;
    for (TrackId id = 0; std::size_t{id} < feeds.size(); ++id) {
      feeds[id].has_stopped = id > kAudio && id < event().tracks.size() && pick(2) == 0;
      if (!feeds[id].has_stopped) ladder.push_back(id);
    }
    run_for(2s);
    offer(ladder);
  }

  void ask() {
    const Duration start = std::max<Duration>(now - pick(any_of({100, 1000})) * 250ms, 0s);
    asked_.push_back({{start, start + any_of({3s, 10s, 60s})}});
  }

  void check(Asked& asked) {
    const auto [start, end] = asked.span;
    SCOPED_TRACE(
        fmt::format("from {} to {} s, at {} s", to_seconds(start), to_seconds(end), to_seconds(now)));
    const bool was_over =
        std::exchange(asked.is_over, progress_of(event(), range(start, end)) == Progress::kOver);
    EXPECT_GE(asked.is_over, was_over);
    Listing hls;
    // `tidewave save` takes these.
    for (const TrackId id : offered(manifest::whole_clip_master, start, end))
      hls[id] = read_playlist(asked, id);
    if (!asked.is_over) return;
    const std::string text = mpd(start, end);
    EXPECT_EQ(was_over ? asked.mpd : text, text);
    asked.mpd = text;
    expect_all_that_was_on_air(hls, asked.span);
    expect_same_in_dash(hls, read_mpd(text));
  }

  std::set<Number> read_playlist(Asked& asked, TrackId id) {
    const auto part = manifest::excerpt_for(event(), {.track = id}, range(asked.span.start, asked.span.end),
                                            archive.source());
    const std::string text = part ? write_media_playlist(part->event, part->view) : "";
    const std::string before = std::exchange(asked.playlists[id], text);
    EXPECT_EQ(before.ends_with("#EXT-X-ENDLIST\n") ? before : text, text);
    EXPECT_GE(text.ends_with("#EXT-X-ENDLIST\n"), asked.is_over) << "track " << +id;
    std::set<Number> numbers;
    for (std::string_view rest = text; !rest.empty();) {
      const std::optional<ObjectName> name = ObjectName::parse(take_until(rest, '\n'));
      if (!name || !name->number || !asked.is_over) continue;
      const Archived old = find_archived(event(), *name, archive.source());
      if (!on_air[id].contains(*name->number)) {
        EXPECT_TRUE(locate(old.excerpt, *name) || gap_body(old.excerpt, *name)) << name->text();
        continue;
      }
      EXPECT_EQ(locate(old.excerpt, *name).value_or(Located()).object.digest,
                Digest::of(fmt::format("{}/{}", id, *name->number)));
      numbers.insert(*name->number);
    }
    return numbers;
  }

  static bool overlaps(Span one, Span other, Duration by = 0s) {
    return std::min(one.end, other.end - by) > std::max(one.start, other.start + by);
  }

  // Without dates a range goes by the time of publication, which for the end of a backlog is up to 5 s late.
  Duration earliest_meant_by(Duration time) const {
    const auto is_near = [&](Duration sent) {
      return sent - kLongestSegment - 5s < time && time < sent + kDoubt;
    };
    return !encoders_error && std::ranges::any_of(backlogs_, is_near) ? time - 5s : time;
  }

  void expect_all_that_was_on_air(Listing& hls, Span asked) {
    const Span least{asked.start, earliest_meant_by(asked.end)};
    const Span most{earliest_meant_by(asked.start), asked.end};
    // Whole segments of video are taken, and the sound that goes with them.
    Span widest = most;
    for (const auto& [id, segments] : on_air) {
      for (const auto& [number, span] : segments) {
        if (feeds[id].is_video && overlaps(span, most, -kDoubt))
          widest = {std::min(widest.start, span.start), std::max(widest.end, span.end)};
      }
    }
    for (const auto& [id, segments] : on_air) {
      for (const auto& [number, span] : segments) {
        const bool is_listed = hls[id].contains(number);
        EXPECT_TRUE(is_listed ? overlaps(span, widest) : !overlaps(span, least, kDoubt))
            << fmt::format("{}/{}, on air from {} s, is {}", id, number, to_seconds(span.start),
                           is_listed ? "listed" : "missing");
      }
    }
  }

  Duration most_sound_in(const Listing& listing, Span span) {
    Duration most{};
    for (const auto& [id, numbers] : listing) {
      Duration sum{};
      for (const Number number : numbers) {
        const Span sound = on_air[id][number];
        sum += std::max<Duration>(std::min(sound.end, span.end) - std::max(sound.start, span.start), 0s);
      }
      if (!feeds[id].is_video) most = std::max(most, sum);
    }
    return most;
  }

  // DASH leaves out the time that has no sound.
  void expect_same_in_dash(Listing& hls, Listing dash) {
    for (const auto& [id, numbers] : dash)
      ASSERT_TRUE(std::ranges::includes(hls[id], numbers)) << "track " << +id;
    for (const auto& [id, numbers] : hls) {
      for (const Number number : numbers) {
        const Span span = on_air[id][number];
        if (!feeds[id].is_video || most_sound_in(hls, span) < span.end - span.start) continue;
        EXPECT_TRUE(dash[id].contains(number) && most_sound_in(dash, span) == span.end - span.start)
            << fmt::format("DASH lacks {}/{}, on air from {} s, or its sound", id, number,
                           to_seconds(span.start));
      }
    }
  }

  std::mt19937_64 random_;
  std::vector<Asked> asked_;
  std::vector<Duration> backlogs_;  // When each was published.
};

TEST(PacedBroadcasts, AnyRangeGivesWhatWasOnAirInHlsAndDashAndNeverChangesOnceFinished) {
  for (const std::uint64_t seed : seeds(100)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    JudgedBroadcast(seed).play();
    if (HasFailure()) return;
  }
}

TEST(PacedBroadcasts, DashKeepsALongSegmentThatLiesMostlyBeforeTheRange) {
  JudgedBroadcast(7002754).play();
}

TEST(PacedBroadcasts, ARangeThatALaggingVariantsTimesSkipHasTheOthersSegment) {
  for (const std::uint64_t seed : {9001132, 9005220}) JudgedBroadcast(seed).play();
}

TEST(PacedBroadcasts, AwaitARenditionThatOnlyARangesSealedBeginningHas) {
  JudgedBroadcast(10005021).play();
}

}  // namespace
}  // namespace tidewave::timeline
