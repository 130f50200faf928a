// Random broadcasts with parts, ceilings, gaps and restarts, read as low-latency players read them.
#include "manifest/low_latency.h"

#include <gmock/gmock.h>

#include "support/known_issue.h"
#include "timeline/parts.h"
#include "timeline/random_broadcast_fixture.h"

namespace tidewave::timeline {
namespace {

class BroadcastWithParts : public Broadcast {
 public:
  explicit BroadcastWithParts(bool is_random = true, Level level = kLevel)
      : Broadcast({.live_window = is_random ? one_of(6s, 30s) : 30s,
                   .rewind_window = 0s,
                   .retention = 0s,
                   .awaits_release = true,
                   .part_target = 550ms},
                  level),
        is_random_(is_random) {
    for (TrackId track = 0; track < 3; ++track) close(track);
  }

  // The tracks stay within a segment or two of each other.
  void step() {
    auto track = one_of<TrackId, TrackId, TrackId>(0, 1, 2);
    for (TrackId other = 0; other < 3; ++other) {
      if (event().tracks[other]->next + 1 < event().tracks[track]->next) track = other;
    }
    clock += 100ms;
    if (one_in(15)) return commit({SetCeiling{"north", one_of(0UL, 1UL, 2'000'000UL)}});
    if (one_in(20)) return expire();
    const Track& slots = *event().tracks[track];
    const SegmentParts* open = open_segment(slots);
    if (one_in(12)) {
      const AddStandIn gap = next_gap(track);
      AddStandIn stand_in = gap;
      stand_in.source = (track + 1) % 3;
      return commit({one_in(2) && attempt({stand_in}) ? stand_in : gap});
    }
    if (slots.newest().kind != Slot::Kind::kSegment || one_in(open == nullptr ? 5 : 2)) return close(track);
    add_part(track, 500ms);
  }

  AddStandIn next_gap(TrackId track) const {
    const Track& slots = *event().tracks[track];
    return {.track = track, .number = slots.next, .duration = 2s, .placement = slots.newest().placement};
  }

  void add_part(TrackId track, Duration length) {
    const Track& slots = *event().tracks[track];
    const SegmentParts* open = open_segment(slots);
    const Object object = object_of(std::to_string(state.position()), Format::kMp4);
    commit({AddPart{track,
                    slots.next,
                    static_cast<std::uint32_t>(open == nullptr ? 0 : open->parts.size()),
                    {object, Digest::of(object.digest.view()), length, open == nullptr},
                    date_of(slots.next)}});
  }

  void close(TrackId track) {
    const Track& slots = *event().tracks[track];
    AddSegment segment = next_segment(track, kLength);
    segment.object.format = Format::kMp4;
    segment.date = date_of(slots.next);
    segment.placement.discontinuity_sequence = slots.newest().placement.discontinuity_sequence;
    segment.placement.closing = is_random_ && one_in(20);
    if (const SegmentParts* open = open_segment(slots)) {
      segment.object = open->joined();
    } else if (segment.placement.discontinuity_sequence < discontinuity_sequence ||
               (is_random_ && one_in(8))) {
      discontinuity_sequence = std::max(discontinuity_sequence, ++segment.placement.discontinuity_sequence);
    }
    segment.decoding = {
        object_of(fmt::format("{}/{}", track, segment.placement.discontinuity_sequence), Format::kInit)};
    commit({segment});
  }

 private:
  static constexpr Duration kLength = 2'005'333us;  // As of AAC, so that dates are rounded.
  static WallTime date_of(Number number) { return WallTime(1h + number * kLength); }

  const bool is_random_;
};

// Remembers all that one session was told.
class LowLatencyReader {
 public:
  void read(const State& state) {
    const Event& event = state.channel("match")->newest();
    const View view{.track = 2, .site = state.site("north"), .low_latency = true};
    const std::string text = write_media_playlist(event, view);
    Place place{first_listed(event, view), 0};
    RC_ASSERT(place.first >= std::exchange(first_, place.first));
    std::uint64_t discontinuity = 0;
    std::string_view init;
    std::string_view date;
    for (std::string_view rest = text; !rest.empty();) {
      std::string_view line = take_until(rest, '\n');
      const auto all_of = [&] { return fmt::format("{} {} {} {}", line, discontinuity, init, date); };
      if (take_prefix(line, "#EXT-X-DISCONTINUITY-SEQUENCE:")) {
        discontinuity = parse_number<std::uint64_t>(line).value_or(0);
      } else if (line == "#EXT-X-DISCONTINUITY") {
        ++discontinuity;
      } else if (line.starts_with("#EXT-X-MAP:")) {
        init = line;
      } else if (line.starts_with("#EXT-X-PROGRAM-DATE-TIME:")) {
        date = line;
      } else if (line.starts_with("#EXT-X-PRELOAD-HINT:")) {
        stays(fmt::format("init of {}", uri_in(line)), init);
        RC_ASSERT(find(event, view, uri_in(line)).may_come);
        hinted_.emplace(uri_in(line));
      } else if (line.starts_with("#EXT-X-PART:")) {
        stays(fmt::format("part {}.{}", place.first, place.second++), all_of());
        stays(fmt::format("init of {}", uri_in(line)), init);
        const ObjectName object = find(event, view, uri_in(line)).object.value_or(ObjectName());
        RC_ASSERT(locate(event, object).has_value());
        RC_ASSERT(line.ends_with(fmt::format("\"{:016x}\"", object.checksum_prefix)));
        stays(fmt::format("source of {}", place.first), std::to_string(object.track));
        hinted_.erase(std::string(uri_in(line)));
      } else if (!line.starts_with('#')) {
        stays(fmt::format("segment {}", place.first), all_of());
        const ObjectName name = ObjectName::parse(line).value_or(ObjectName());
        RC_ASSERT(locate(event, name) || gap_body(event, name));
        if (const SegmentParts* parts = parts_of(*event.tracks[name.track], place.first);
            parts != nullptr && told_.contains(fmt::format("part {}.0", place.first)))
          RC_ASSERT(name.checksum_prefix == parts->joined().digest.prefix());
        stays(fmt::format("source of {}", place.first), take_until(line, '-'));
        place = {place.first + 1, 0};
        date = {};
      }
    }
    RC_ASSERT(place >= std::exchange(end_, place));
    // A hint never gives bytes that were not listed under it, unless a segment without parts came at once
    // after their own.
    std::erase_if(hinted_, [&](const std::string& uri) {
      const manifest::FoundPart found = find(event, view, uri);
      if (found.object) {
        const Number number = found.object->number.value_or(0);
        Number without_parts = number + 1;
        while (without_parts < place.first && !listed_parts(event, view, without_parts).empty())
          ++without_parts;
        RC_ASSERT(without_parts < place.first);
        RC_ASSERT(told_.at(fmt::format("source of {}", number)) == std::to_string(found.object->track));
        RC_ASSERT(told_.at(fmt::format("segment {}", number)).find(told_.at("init of " + uri)) !=
                  std::string::npos);
      }
      return !found.may_come;
    });
    RC_ASSERT(hinted_.size() <= 1U);
  }

 private:
  using Place = std::pair<Number, std::size_t>;

  static std::string_view uri_in(std::string_view line) {
    take_until(line, '"');
    return take_until(line, '"');
  }
  static manifest::FoundPart find(const Event& event, const View& view, std::string_view uri) {
    const auto name = manifest::PartName::parse(uri).value_or(manifest::PartName());
    return find_part(event, view, name.number, name.index);
  }
  void stays(const std::string& what, std::string_view now) {
    const std::string& was = told_.try_emplace(what, now).first->second;
    if (was != now) RC_FAIL(fmt::format("{} was {} and is {}", what, was, now));
  }

  std::map<std::string, std::string> told_;
  std::set<std::string> hinted_;  // And not listed since.
  Number first_ = 0;
  Place end_;
};

RC_GTEST_PROP(LowLatencyPlaylist, NeverGoesBackwardsOrChangesWhatItListedOrHinted, ()) {
  BroadcastWithParts match;
  LowLatencyReader reader;
  for (int step = 0; step < 400; ++step) {
    match.step();
    reader.read(match.state);
  }
  if (const auto ended = match.attempt({EndEvent{}})) reader.read(*ended);
}

TEST(LowLatencyPlaylist, ItsLastHintIsToldFromOtherMissingParts) {
  BroadcastWithParts match(false);
  const View view{.low_latency = true};
  const Number number = match.event().tracks[0]->next;
  match.add_part(0, 500ms);
  match.close(0);
  EXPECT_FALSE(find_part(match.event(), view, number, 1).follows_last);
  match.commit({EndEvent{}});
  EXPECT_TRUE(find_part(match.event(), view, number, 1).follows_last);
  EXPECT_FALSE(find_part(match.event(), view, number, 2).follows_last);
}

TEST(LowLatencyPlaylist, AloneListsATornSegmentThatIsTooShortForItsSlot) {
  for (const bool has_stand_in : {false, true}) {
    BroadcastWithParts match(false);
    match.add_part(0, 500ms);
    match.close(1);
    AddStandIn filler = match.next_gap(0);
    if (has_stand_in) filler.source = 1;
    const Object joined = open_segment(*match.event().tracks[0])->joined();
    match.commit({filler});
    const ObjectName torn = ObjectName::of(0, filler.number, joined);
    EXPECT_THAT(match.playlist({.low_latency = true}), testing::HasSubstr(torn.text()));
    for (int more = 0; more < 12; ++more) {
      match.clock += 2s;
      match.close(0);
    }
    match.commit({EndEvent{}});
    ASSERT_EQ(parts_of(*match.event().tracks[0], filler.number), nullptr);

    const std::string with_parts = match.playlist({.low_latency = true});
    EXPECT_THAT(with_parts, testing::HasSubstr(torn.text()));
    EXPECT_THAT(with_parts, testing::Not(testing::HasSubstr("#EXT-X-GAP")));
    EXPECT_THAT(match.playlist({}), testing::Not(testing::HasSubstr(torn.text())));
    EXPECT_THAT(match.playlist({}),
                testing::HasSubstr(has_stand_in ? match.name(1, filler.number) : "#EXT-X-GAP"));
    EXPECT_TRUE(locate(match.event(), torn));
    bool is_kept = false;
    match.event().tracks[0]->for_each_object([&](const Object& object) { is_kept |= object == joined; });
    EXPECT_TRUE(is_kept);
  }
}

TEST(LowLatencyPlaylist, GetsNoFillerAfterPartsInAnEventOfTheLevelBefore) {
  BroadcastWithParts match(false, kLevelThree - 1);
  match.add_part(0, 500ms);
  EXPECT_FALSE(match.attempt({match.next_gap(0)}));
}

TEST(LowLatencyPlaylist, ListsNoPartOfAForbiddenLength) {
  for (const Duration length : {667ms, 300ms}) {
    BroadcastWithParts match(false);
    const View view{.low_latency = true};
    const Number number = match.event().tracks[0]->next;
    const auto has = [&](std::string_view text) {
      return write_media_playlist(match.event(), view).find(text) != std::string::npos;
    };
    for (const Duration each : {Duration(500ms), length, Duration(500ms)}) match.add_part(0, each);
    EXPECT_EQ(listed_parts(match.event(), view, number).size(), 1);
    EXPECT_TRUE(has(fmt::format(R"(TYPE=PART,URI="p0-{}.1.m4s")", number)));
    match.close(0);
    EXPECT_KNOWN_ISSUE("parts-withdrawn", has("#EXT-X-PART:"), true, false);
    match.add_part(0, 500ms);
    EXPECT_TRUE(has(fmt::format(R"(#EXT-X-PART:DURATION=0.50000,URI="p0-{}.3.m4s")", number)));
    for (const std::size_t index : {0, 1, 3}) {
      const ObjectName object = find_part(match.event(), view, number, index).object.value_or(ObjectName());
      EXPECT_EQ(object.number, index == 3 ? number + 1 : number);
    }
  }
}

}  // namespace
}  // namespace tidewave::timeline
